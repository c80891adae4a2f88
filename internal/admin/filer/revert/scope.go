package revert

import (
	"errors"
	"maps"
	"path"
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/filer/history"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/namespace"
)

// foldPath returns sharePath with folded names and a leading slash.
func foldPath(sharePath string) string { return "/" + namespace.FoldName(share.CleanPath(sharePath)) }

// findCommonAncestor takes and returns folded paths.
func findCommonAncestor(first, second string) string {
	for first != "/" && !strings.HasPrefix(second+"/", first+"/") {
		first = path.Dir(first)
	}
	return first
}

// findSetKey returns the lease key of the name at sharePath. Folded paths stand for the IDs of directories.
func findSetKey(rules *namespace.SetRules, sharePath string) namespace.Key {
	var keys []namespace.Key
	for rest := foldPath(sharePath); len(keys) == 0 || rest != "/"; rest = path.Dir(rest) {
		keys = append(keys, namespace.Key{DirectoryID: path.Dir(rest), Name: path.Base(rest)})
	}
	return rules.GetLeaseKey(keys[0], keys[1:])
}

// scope has the present paths of all that has been beneath the path of a request during its period, folded.
type scope map[string]bool

func (s scope) containsPath(sharePath string) bool {
	rest := foldPath(sharePath)
	for !s[rest] && rest != "/" {
		rest = path.Dir(rest)
	}
	return s[rest]
}

// containsRow reports whether s has one of the names of row.
func (s scope) containsRow(row *api.Activity) bool {
	return s.containsPath(row.Path) || row.Destination != nil && s.containsPath(row.DestinationPath)
}

// addPath reports whether s lacked sharePath.
func (s scope) addPath(sharePath string) (isAdded bool) {
	if isAdded = !s.containsPath(sharePath); isAdded {
		s[foldPath(sharePath)] = true
	}
	return isAdded
}

func (s scope) listRoots() []string { return slices.Sorted(maps.Keys(s)) }

func (s scope) findAncestor() string {
	roots := s.listRoots()
	ancestor := roots[0]
	for _, root := range roots {
		ancestor = findCommonAncestor(ancestor, root)
	}
	return ancestor
}

// scanRows visits the rows of request beneath ancestor, newest first.
func scanRows(view *share.View, ancestor string, request *api.ActivityRequest, visit func(*api.Activity) error) error {
	request.Limit = admin.MaxPageLength
	reader := history.ActivityReader{View: view, Target: &share.Location{Path: share.CleanPath(ancestor)}}
	return reader.ScanRows(request, func(row *api.Activity) (bool, error) { return true, visit(row) })
}

// readDirectoryChanges returns all users' rows with action for directories in the whole tree.
func readDirectoryChanges(view *share.View, action api.Activity_Action, startTime int64) (rows []*api.Activity, err error) {
	err = scanRows(view, "/", &api.ActivityRequest{StartTime: startTime, Action: action}, func(row *api.Activity) error {
		if row.DirectoryId != "" {
			rows = append(rows, row)
		}
		return nil
	})
	return rows, err
}

// readScope follows the directories that have left the path of target, or have had the path of its parent, by their IDs.
func readScope(view *share.View, reader *history.Reader, target *share.Location, moves []*api.Activity, startTime int64) (scope, error) {
	s := scope{foldPath(target.Path): true}
	if target.Parent == nil {
		return s, nil
	}
	view.ForgetDirectories()
	parents, err := reader.ListDirectories(target.Parent)
	if err != nil && !errors.Is(err, history.ErrNeverExisted) {
		return nil, err
	}
	for _, parent := range parents {
		if parent.EndTime >= startTime && parent.ID != namespace.RootID {
			located, err := view.LocateDirectory(parent.ID)
			if err != nil {
				return nil, err
			}
			s.addPath(path.Join(located.Path, target.Name))
		}
	}
	lastMoves := map[string]*api.Activity{}
	for _, move := range slices.Backward(moves) {
		lastMoves[move.DirectoryId] = move
	}
	for hasGrown := true; hasGrown; {
		hasGrown = false
		for _, move := range moves {
			if s.containsPath(move.Path) && s.addPath(lastMoves[move.DirectoryId].DestinationPath) {
				hasGrown = true
			}
		}
	}
	return s, nil
}
