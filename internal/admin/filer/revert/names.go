package revert

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/access"
	"leasefs/internal/core/namespace"
)

// revertedName is a name that the user has changed.
type revertedName struct {
	// rows has the user's changes, newest first.
	rows []*api.Activity
	// first and last are the ends of the rows that follow all other changes of the set. Without such rows, first is the oldest row.
	first, last *api.Activity
	set         *revertedSet
	// equalRow is the row before which the name had the state that somebody else has given it again, as in an earlier revert.
	equalRow *api.Activity
	// otherChange is the last change of this name that the revert does not undo.
	otherChange *api.Activity
	// keptReason is set if the name must stay as it is, whatever happens to its set.
	keptReason string

	// sources has the names whose earlier files are now under this name. It changes only after they have been restored.
	sources []*revertedName
	// isMoved is set if the name is among the sources of another.
	isMoved bool
	// isChangedElsewhere is set if somebody else has changed the earlier file under a later name, and hasLeftScope if that is unknown.
	isChangedElsewhere, hasLeftScope bool
	limits                           *api.VersionLimits

	// group is set while a change of the name is pending.
	group *revertedGroup
	// isReverted is set once the name has its earlier state.
	isReverted bool
}

// revertedSet has the names of one file set, which return to the state of one time, or stay as they are.
type revertedSet struct {
	key     namespace.Key
	members []*revertedName
	// isInScope is false if the user has only moved files from the set into the scope.
	isInScope bool
	// otherChange is the last change of a member that the revert does not undo.
	otherChange *api.Activity
}

// compareRows orders two changes by their times.
func compareRows(first, second *api.Activity) int {
	if first.CommitTime == second.CommitTime && proto.Equal(first.Key, second.Key) {
		return cmp.Compare(first.VersionNumber, second.VersionNumber)
	}
	return cmp.Or(cmp.Compare(first.CommitTime, second.CommitTime), cmp.Compare(first.SaveTime, second.SaveTime))
}

// isAfter is true if other is nil.
func isAfter(row, other *api.Activity) bool { return other == nil || compareRows(row, other) > 0 }

// selectLater returns the later of two rows. The second may be nil.
func selectLater(row, other *api.Activity) *api.Activity {
	if isAfter(row, other) {
		return row
	}
	return other
}

func describeChange(row *api.Activity) string {
	return fmt.Sprintf("changed by %s at %s", share.ConvertUser(row.User), admin.FormatTime(share.ConvertTime(row.CommitTime)))
}

// convertVersion returns the row for a version of the name of row. The log has none for an import, or for the hub's own changes.
func convertVersion(version *api.Entry, row *api.Activity) *api.Activity {
	return &api.Activity{
		Key: row.Key, Spelling: row.Spelling, User: version.User, CommitTime: version.CommitTime, SaveTime: version.SaveTime, VersionNumber: version.VersionNumber,
	}
}

func omitDirectory(inode *api.Inode) *api.Inode {
	if namespace.IsDirectory(inode) {
		return nil
	}
	return inode
}

// hasExpiredPrevious reports whether retention has removed the version before row.
func hasExpiredPrevious(row *api.Activity) bool {
	isNew := row.Action == api.Activity_CREATE || row.Action == api.Activity_ARRIVAL
	return row.Previous == nil && row.PreviousVersionNumber != 0 && !isNew
}

func isDeparture(row *api.Activity) bool {
	return row.Action == api.Activity_DELETE || row.Action == api.Activity_RENAME
}

// hasPreviousState reports whether the name had the state of inode before row.
func hasPreviousState(row *api.Activity, inode *api.Inode) bool {
	previous := omitDirectory(row.Previous.GetInode())
	if previous == nil || inode == nil {
		return previous == inode && !hasExpiredPrevious(row)
	}
	return previous.Kind == inode.Kind && previous.Name == inode.Name && access.HaveEqualPermissions(previous, inode) &&
		namespace.HaveEqualStreams(previous, inode) && proto.Equal(previous.Content, inode.Content) && string(previous.SymlinkTarget) == string(inode.SymlinkTarget)
}

func (n *revertedName) getOldest() *api.Activity { return n.rows[len(n.rows)-1] }

// getEarlier returns nil if the name had no file or symlink.
func (n *revertedName) getEarlier() *api.Inode { return omitDirectory(n.first.Previous.GetInode()) }

func (n *revertedName) getPresent() *api.Inode { return omitDirectory(n.last.Head.GetInode()) }

func (n *revertedName) getPath() string { return share.CleanPath(n.last.Path) }

func (n *revertedName) isExpired() bool { return hasExpiredPrevious(n.first) }

// isUnchanged reports whether the name has its earlier state, as after an interrupted revert.
func (n *revertedName) isUnchanged() bool { return hasPreviousState(n.first, n.getPresent()) }

// isInterrupted reports whether some of the user's changes of the name precede somebody else's change of its set, and so remain.
func (n *revertedName) isInterrupted() bool {
	return n.first != n.getOldest() && !hasPreviousState(n.getOldest(), n.getEarlier())
}

// endsWithDirectory reports whether the user has put a directory under the name, and no file has followed it.
func (n *revertedName) endsWithDirectory() bool {
	return n.last.DirectoryId != "" && !isDeparture(n.last) && n.getPresent() == nil
}

// isReplacedByDirectory reports whether that directory has taken the name of a file.
func (n *revertedName) isReplacedByDirectory() bool {
	return n.endsWithDirectory() && n.getEarlier() != nil
}

// addOtherChange records a change of the name that is not among its rows, unless a later one has undone it.
func (n *revertedName) addOtherChange(row *api.Activity) {
	if n.equalRow == nil || !isAfter(row, n.last) {
		n.otherChange, n.set.otherChange = selectLater(row, n.otherChange), selectLater(row, n.set.otherChange)
	}
}

// selectRows chooses one time for all members: that of the last change that the revert does not undo.
func (s *revertedSet) selectRows() {
	for _, member := range s.members {
		if row := member.equalRow; row != nil && !isAfter(row, s.otherChange) && isAfter(member.last, s.otherChange) {
			member.equalRow = nil
			member.addOtherChange(convertVersion(member.last.Head, member.last))
		}
	}
	for _, member := range s.members {
		count := slices.IndexFunc(member.rows, func(row *api.Activity) bool { return !isAfter(row, s.otherChange) })
		switch {
		case count > 0:
			member.first = member.rows[count-1]
		case count == 0 && !isAfter(member.last, member.otherChange):
			member.keptReason = describeChange(member.otherChange)
		case count == 0:
			member.keptReason = fmt.Sprintf("belongs with %q, which was %s", s.otherChange.Spelling, describeChange(s.otherChange))
		}
	}
}
