package revert

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/filer/history"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/access"
	"leasefs/internal/core/namespace"
)

const maxRevertBytes = 512 << 20

// revertedName is a name that the user has changed.
type revertedName struct {
	// first and last are the ends of the user's last series of changes that no other user's interrupts.
	first, last *api.Activity
	// isInterrupted is set if the user has also changed the name before somebody else's change.
	isInterrupted bool
	// isEarlierCopy is set if the name began as a conflict copy of a save from before the reverted period.
	isEarlierCopy bool
}

func omitDirectory(inode *api.Inode) *api.Inode {
	if namespace.IsDirectory(inode) {
		return nil
	}
	return inode
}

// getEarlier returns nil if the name had no file or symlink.
func (n *revertedName) getEarlier() *api.Inode { return omitDirectory(n.first.Previous.GetInode()) }

func (n *revertedName) getPresent() *api.Inode { return omitDirectory(n.last.Head.GetInode()) }

func (n *revertedName) getPath() string { return share.CleanPath(n.last.Path) }

// isExpired reports whether retention has removed the earlier version.
func (n *revertedName) isExpired() bool {
	isNew := n.first.Action == api.Activity_CREATE || n.first.Action == api.Activity_ARRIVAL
	return n.first.Previous == nil && n.first.PreviousVersionNumber != 0 && !isNew
}

// isUnchanged reports whether the name has its earlier state, as after an interrupted revert.
func (n *revertedName) isUnchanged() bool {
	earlier, present := n.getEarlier(), n.getPresent()
	if earlier == nil || present == nil {
		return earlier == present && !n.isExpired()
	}
	return earlier.Kind == present.Kind && earlier.Name == present.Name && access.HaveEqualPermissions(earlier, present) && namespace.HaveEqualStreams(earlier, present) &&
		proto.Equal(earlier.Content, present.Content) && string(earlier.SymlinkTarget) == string(present.SymlinkTarget)
}

// isReplacedByDirectory reports whether the user has put a directory where a file was, and no file has followed it.
func (n *revertedName) isReplacedByDirectory() bool {
	isPlaced := n.last.Action != api.Activity_DELETE && n.last.Action != api.Activity_RENAME
	return n.last.DirectoryId != "" && isPlaced && n.getEarlier() != nil && n.getPresent() == nil
}

// describeLaterChange returns "" if the name is unchanged, still has the user's version, or has had only a directory since.
func (n *revertedName) describeLaterChange() string {
	if head := n.last.Head; head.VersionNumber != n.last.VersionNumber && !n.isUnchanged() && !n.isReplacedByDirectory() {
		return describeChange(head)
	}
	return ""
}

func describeChange(head *api.Entry) string {
	return fmt.Sprintf("changed by %s at %s", share.ConvertUser(head.User), admin.FormatTime(share.ConvertTime(head.CommitTime)))
}

// findSetKey returns the lease key of the name in row. Folded paths stand for the IDs of directories.
func findSetKey(rules *namespace.SetRules, row *api.Activity) namespace.Key {
	var keys []namespace.Key
	for rest := "/" + namespace.FoldName(share.CleanPath(row.Path)); len(keys) == 0 || rest != "/"; rest = path.Dir(rest) {
		keys = append(keys, namespace.Key{DirectoryID: path.Dir(rest), Name: path.Base(rest)})
	}
	return rules.GetLeaseKey(keys[0], keys[1:])
}

// revertedSet has the names of one file set, which are reverted together or not at all.
type revertedSet struct {
	members []*revertedName
	// startTime is the commit time of the first change that the revert undoes.
	startTime int64
	// laterChange is somebody else's change, since startTime, of a name of the set that is not among members.
	laterChange *api.Activity
}

// revertPlan has what one user has changed.
type revertPlan struct {
	names        []*revertedName // of files and symlinks, newest first
	sets         []*revertedSet
	directories  map[string]revertedDirectory
	directoryIDs []string // by their first changes, newest first
}

func readPlan(r history.ActivityReader, request admin.RevertRequest) (plan revertPlan, err error) {
	namesByKey, byteCount := map[namespace.Key]*revertedName{}, 0
	plan.directories = map[string]revertedDirectory{}
	err = r.ScanRows(&api.ActivityRequest{
		StartTime: share.ConvertStartTime(request.Since), User: request.User, IncludesVersions: true, Limit: admin.MaxPageLength,
	}, func(row *api.Activity) (bool, error) {
		if byteCount += proto.Size(row); byteCount > maxRevertBytes {
			return false, fmt.Errorf("the changes exceed the limit of %d MiB; revert one subdirectory at a time", maxRevertBytes>>20)
		}
		if row.DirectoryId != "" && row.Action != api.Activity_ARRIVAL {
			plan.directories[row.DirectoryId] = append(plan.directories[row.DirectoryId], row)
		}
		key := namespace.DecodeKey(row.Key)
		switch name := namesByKey[key]; {
		case name == nil:
			namesByKey[key] = &revertedName{first: row, last: row}
			plan.names = append(plan.names, namesByKey[key])
			admin.ReportProgress(r.View.Ctx, fmt.Sprintf("Found %d changed names.", len(plan.names)))
		case !name.isInterrupted && name.first.PreviousVersionNumber == row.VersionNumber:
			name.first = row
		default:
			name.isInterrupted = true
		}
		return true, nil
	})
	plan.names = slices.DeleteFunc(plan.names, func(name *revertedName) bool {
		return name.first.DirectoryId != "" && name.last.DirectoryId != "" && name.getEarlier() == nil
	})
	for _, name := range plan.names {
		name.isEarlierCopy = name.last.Head.GetConflictId() != "" && name.getEarlier() == nil && name.first.SaveTime < share.ConvertStartTime(request.Since)
	}
	plan.directoryIDs = slices.SortedFunc(maps.Keys(plan.directories), func(first, second string) int {
		one, other := plan.directories[first].getFirst(), plan.directories[second].getFirst()
		return cmp.Or(cmp.Compare(other.SaveTime, one.SaveTime), cmp.Compare(len(other.Path), len(one.Path)), cmp.Compare(first, second))
	})
	if err == nil && len(plan.names) > 0 {
		plan.sets, err = readSets(r, plan.names)
	}
	return plan, err
}

// readSets groups names by their file sets, and finds the changes of their other members.
func readSets(r history.ActivityReader, names []*revertedName) (sets []*revertedSet, err error) {
	setsByKey, plannedPaths, startTime := map[namespace.Key]*revertedSet{}, map[string]bool{}, int64(math.MaxInt64)
	rules := r.View.Companions.GetSetRules()
	for _, name := range names {
		key := findSetKey(rules, name.last)
		if setsByKey[key] == nil {
			setsByKey[key] = &revertedSet{startTime: math.MaxInt64}
			sets = append(sets, setsByKey[key])
		}
		set := setsByKey[key]
		set.members, set.startTime = append(set.members, name), min(set.startTime, name.first.CommitTime)
		plannedPaths[namespace.FoldName(name.getPath())], startTime = true, min(startTime, set.startTime)
	}
	err = r.ScanRows(&api.ActivityRequest{StartTime: startTime, Limit: admin.MaxPageLength}, func(row *api.Activity) (bool, error) {
		set := setsByKey[findSetKey(rules, row)]
		changesContents := row.DirectoryId == "" && row.Action != api.Activity_PERMISSIONS && !namespace.IsSharedMemoryName(row.Key.Name)
		if set != nil && changesContents && row.CommitTime >= set.startTime && !plannedPaths[namespace.FoldName(share.CleanPath(row.Path))] {
			set.laterChange = cmp.Or(set.laterChange, row)
		}
		return true, nil
	})
	return sets, err
}
