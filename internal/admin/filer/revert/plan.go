package revert

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/filer/history"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/namespace"
)

const (
	maxRevertBytes = 512 << 20
	// maxShardSkew bounds how far the commit time of a new row can lie before that of a known row of another shard.
	maxShardSkew = time.Minute
)

// userKey identifies the author of a version. An import has an office of its own.
type userKey struct {
	uid    uint32
	office string
}

// rowKey identifies a row of the activity log.
type rowKey struct {
	key           namespace.Key
	versionNumber uint64
}

func getRowKey(row *api.Activity) rowKey {
	return rowKey{namespace.DecodeKey(row.Key), row.VersionNumber}
}

// revertPlan has what one user has changed in a scope, and the others' changes that limit its reversion.
type revertPlan struct {
	view      *share.View
	user      string
	startTime int64
	scope     scope

	rows       []*api.Activity // the user's, newest first
	earlyRows  []*api.Activity // see excludeEarlySaves
	isPlanned  map[rowKey]bool
	users      map[userKey]bool
	names      []*revertedName // of files and symlinks, newest first
	namesByKey map[namespace.Key]*revertedName
	sets       []*revertedSet
	setsByKey  map[namespace.Key]*revertedSet

	directories  map[string]revertedDirectory
	directoryIDs []string // by their first changes, newest first
	// otherDirectoryChanges has the others' moves and changes of permissions in the whole tree, by directory ID.
	otherDirectoryChanges map[string][]*api.Activity
	// lastOtherSaves has the others' last save beneath each of directories, by its folded path.
	lastOtherSaves map[string]*api.Activity
}

func newRevertPlan(view *share.View, request admin.RevertRequest, s scope) *revertPlan {
	return &revertPlan{
		view: view, user: request.User, startTime: share.ConvertStartTime(request.Since), scope: s,
		isPlanned: map[rowKey]bool{}, users: map[userKey]bool{}, namesByKey: map[namespace.Key]*revertedName{}, setsByKey: map[namespace.Key]*revertedSet{},
		directories: map[string]revertedDirectory{}, otherDirectoryChanges: map[string][]*api.Activity{}, lastOtherSaves: map[string]*api.Activity{},
	}
}

// readPlan widens s to the whole file sets that it has members of. directoryChanges are those of all users.
func readPlan(view *share.View, reader *history.Reader, request admin.RevertRequest, s scope, directoryChanges []*api.Activity) (p *revertPlan, err error) {
	for isWidened := true; isWidened && err == nil; {
		p = newRevertPlan(view, request, s)
		if err = p.readRows(); err != nil {
			break
		}
		unfiltered := newRevertPlan(view, request, s)
		unfiltered.rows, unfiltered.isPlanned, unfiltered.users = slices.Clone(p.rows), p.isPlanned, p.users
		if isWidened, err = false, p.excludeEarlySaves(reader); err == nil && len(p.earlyRows) > 0 {
			// The rest of such a save may be outside s, and within the period.
			unfiltered.groupRows()
			isWidened, err = unfiltered.readOtherChanges()
		}
		if err == nil && !isWidened {
			p.groupRows()
			isWidened, err = p.readOtherChanges()
		}
	}
	if err != nil {
		return nil, err
	}
	for _, row := range directoryChanges {
		if !p.isUser(row.User) {
			p.otherDirectoryChanges[row.DirectoryId] = append(p.otherDirectoryChanges[row.DirectoryId], row)
		}
	}
	for _, set := range p.sets {
		set.selectRows()
	}
	for _, name := range p.names {
		if name.keptReason == "" && name.last.Head.GetConflictId() != "" && name.getEarlier() == nil && name.first.SaveTime < p.startTime {
			name.keptReason = "is a conflict copy of a save at " + admin.FormatTime(share.ConvertTime(name.first.SaveTime))
		}
	}
	return p, p.followDocuments()
}

func (p *revertPlan) isUser(user *api.User) bool {
	return p.users[userKey{user.GetUid(), user.GetOffice()}]
}

// isUserVersion reports whether the user alone has made version during the period.
func (p *revertPlan) isUserVersion(version *api.Entry) bool {
	return p.isUser(version.GetUser()) && len(version.GetCoauthors()) == 0 && version.GetCommitTime() >= p.startTime && !version.GetHidden()
}

// scanScope visits the user's rows in the scope, with their versions.
func (p *revertPlan) scanScope(startTime int64, visit func(*api.Activity) error) error {
	return scanRows(p.view, p.scope.findAncestor(), &api.ActivityRequest{StartTime: startTime, User: p.user, IncludesVersions: true}, func(row *api.Activity) error {
		if !p.scope.containsRow(row) {
			return nil
		}
		return visit(row)
	})
}

func (p *revertPlan) readRows() error {
	byteCount := 0
	return p.scanScope(p.startTime, func(row *api.Activity) error {
		if byteCount += proto.Size(row); byteCount > maxRevertBytes {
			return fmt.Errorf("the changes exceed the limit of %d MiB; revert one subdirectory at a time", maxRevertBytes>>20)
		}
		if row.Previous != nil {
			row.Previous.Key = row.Key // the hub stores a version without it
		}
		p.rows, p.isPlanned[getRowKey(row)], p.users[userKey{row.User.GetUid(), row.User.GetOffice()}] = append(p.rows, row), true, true
		admin.ReportProgress(p.view.Ctx, fmt.Sprintf("Found %d changes.", len(p.rows)))
		return nil
	})
}

// groupRows sorts the rows into directories, names and sets.
func (p *revertPlan) groupRows() {
	for _, row := range p.rows {
		if row.DirectoryId != "" && row.Action != api.Activity_ARRIVAL {
			p.directories[row.DirectoryId] = append(p.directories[row.DirectoryId], row)
		}
		key := namespace.DecodeKey(row.Key)
		if p.namesByKey[key] == nil {
			p.namesByKey[key] = &revertedName{last: row}
			p.names = append(p.names, p.namesByKey[key])
		}
		name := p.namesByKey[key]
		name.rows, name.first = append(name.rows, row), row
	}
	p.directoryIDs = slices.SortedFunc(maps.Keys(p.directories), func(first, second string) int {
		one, other := p.directories[first].getFirst(), p.directories[second].getFirst()
		return cmp.Or(cmp.Compare(other.SaveTime, one.SaveTime), cmp.Compare(len(other.Path), len(one.Path)), cmp.Compare(first, second))
	})
	for _, rows := range p.directories {
		p.lastOtherSaves[rows.getPresentPath()] = nil
	}
	p.names = slices.DeleteFunc(p.names, func(name *revertedName) bool {
		isDirectory := name.first.DirectoryId != "" && name.last.DirectoryId != "" && name.getEarlier() == nil
		if isDirectory {
			delete(p.namesByKey, namespace.DecodeKey(name.last.Key))
		}
		return isDirectory
	})
	for _, name := range p.names {
		key := findSetKey(p.view.Companions.GetSetRules(), name.last.Path)
		if p.setsByKey[key] == nil {
			p.setsByKey[key] = &revertedSet{key: key}
			p.sets = append(p.sets, p.setsByKey[key])
		}
		name.set = p.setsByKey[key]
		name.set.members, name.set.isInScope = append(name.set.members, name), name.set.isInScope || p.scope.containsPath(name.last.Path)
		p.addOtherVersions(name)
	}
}

// addOtherVersions records the versions of name that are not among its rows. One that only changes the attributes of the
// user's contents, such as the archive bit, does not count. A change of permissions has a row of its own.
func (p *revertPlan) addOtherVersions(name *revertedName) {
	head := name.last.Head
	if !p.isUserVersion(head) {
		for _, row := range name.rows {
			if (row == name.getOldest() || head.GetUser().GetUid() == p.view.Caller.UID) && hasPreviousState(row, name.getPresent()) {
				name.equalRow = row
				break
			}
		}
	}
	next := head
	if name.endsWithDirectory() {
		next = nil
	}
	for _, row := range name.rows {
		hasUserContents := !isDeparture(row) && !next.GetHidden() && p.isUser(omitDirectory(next.GetInode()).GetAuthor())
		if next != nil && next.VersionNumber != row.VersionNumber && !p.isUserVersion(next) && !hasUserContents {
			name.addOtherChange(convertVersion(next, row))
		}
		next = row.Previous
	}
}

// readOtherChanges records the rows that are not planned, and those that have a colleague's writes too. It reports whether it has added a member of a set to the scope.
func (p *revertPlan) readOtherChanges() (isWidened bool, err error) {
	if len(p.rows) == 0 {
		return false, nil
	}
	ancestor, plannedPaths := p.scope.findAncestor(), map[string]bool{}
	for _, set := range p.sets {
		ancestor = findCommonAncestor(ancestor, set.key.DirectoryID)
	}
	for _, row := range p.rows {
		plannedPaths[foldPath(row.Path)] = true
	}
	err = scanRows(p.view, ancestor, &api.ActivityRequest{StartTime: p.startTime}, func(row *api.Activity) error {
		if p.isPlanned[getRowKey(row)] && len(row.Coauthors) == 0 || row.DirectoryId != "" {
			return nil
		}
		if len(row.Coauthors) > 0 && p.isUser(row.User) {
			row.User = row.Coauthors[0]
		}
		isWidened = p.addOtherRow(row, row.Path, plannedPaths) || isWidened
		if destination := row.Destination; destination != nil {
			arrival := &api.Activity{
				Key: namespace.NewKey(destination.DirectoryId, destination.Name).Encode(), Spelling: destination.Name, Action: api.Activity_ARRIVAL,
				User: row.User, CommitTime: row.CommitTime, SaveTime: row.SaveTime, VersionNumber: math.MaxUint64,
			}
			if !p.isUser(row.User) {
				p.addOtherRow(arrival, row.DestinationPath, plannedPaths)
			}
		}
		return nil
	})
	return isWidened, err
}

// addOtherRow records a change of the name at sharePath. It reports whether it has added that to the scope instead.
func (p *revertPlan) addOtherRow(row *api.Activity, sharePath string, plannedPaths map[string]bool) (isWidened bool) {
	name, set := p.namesByKey[namespace.DecodeKey(row.Key)], p.setsByKey[findSetKey(p.view.Companions.GetSetRules(), sharePath)]
	isUserChange := p.isUser(row.User)
	// An earlier revert has restored the files of a removed directory in a new one, under other keys.
	isEarlierRevert := row.User.GetUid() == p.view.Caller.UID && plannedPaths[foldPath(sharePath)]
	switch {
	case isUserChange && set != nil && set.isInScope:
		return p.scope.addPath(sharePath)
	case name != nil:
		name.addOtherChange(row)
	case set != nil && !isEarlierRevert && row.Action != api.Activity_PERMISSIONS && !namespace.IsSharedMemoryName(row.Key.Name):
		set.otherChange = selectLater(row, set.otherChange)
	}
	for rest := foldPath(sharePath); rest != "/" && !isUserChange && !isEarlierRevert && !isDeparture(row); {
		rest = path.Dir(rest)
		if last, isPlanned := p.lastOtherSaves[rest]; isPlanned {
			p.lastOtherSaves[rest] = selectLater(row, last)
		}
	}
	return false
}

// findNewChange returns a row of the user in the scope that p lacks, or nil.
func (p *revertPlan) findNewChange() (found *api.Activity, err error) {
	startTime := p.startTime
	if len(p.rows) > 0 {
		startTime = max(startTime, p.rows[0].CommitTime-int64(maxShardSkew))
	}
	err = p.scanScope(startTime, func(row *api.Activity) error {
		// A revert of the caller's own changes must not undo itself.
		if !p.isPlanned[getRowKey(row)] && row.User.GetUid() != p.view.Caller.UID {
			found = row
		}
		return nil
	})
	return found, err
}
