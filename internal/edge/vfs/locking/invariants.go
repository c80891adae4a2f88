package locking

import (
	"errors"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/attachment"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/invariants"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/replica"
)

// lockedState is what the names of an operation held when it had locked them.
type lockedState struct {
	lockSerial uint64
	names      []*call.Name
	inodes     []*api.Inode
	wereUnsent []bool // the name had a directory that only this office can change
}

// noteLockedState follows the locking of names.
func (l *Locker) noteLockedState(op *call.Operation, names []*call.Name) {
	state := attachment.Get[lockedState](&op.Attachments)
	*state = lockedState{lockSerial: l.nameLocks.LockSerial()}
	for _, name := range names {
		if l.nameLocks.CountNameLocks(name.Key) == 1 {
			state.names, state.inodes = append(state.names, name), append(state.inodes, l.tree.GetView(name.Key).Inode)
			state.wereUnsent = append(state.wereUnsent, l.tree.IsOnlyLocal(name.Key))
		}
	}
}

// CheckRefusal panics if err says that op was not applied, although op has made or removed a name, or changed its permissions.
// It checks nothing if another operation has locked a name meanwhile.
func (l *Locker) CheckRefusal(op *call.Operation, err error) {
	isRefusal := call.IsRefusal(err) || errors.Is(err, filesystem.ErrCutOff) || errors.Is(err, replica.ErrNoQuorum)
	if !isRefusal || errors.Is(err, filesystem.ErrOutcomeUnknown) || op.Attachments.IsEmpty() || l.monitor.IsClosed() {
		return
	}
	state := attachment.Get[lockedState](&op.Attachments)
	if state.lockSerial != l.nameLocks.LockSerial() {
		return
	}
	for index, name := range state.names {
		before, after, last := state.inodes[index], l.tree.GetView(name.Key).Inode, l.log.GetLast(name.Key)
		isChanged := (before == nil) != (after == nil) || namespace.IsDirectory(before) && !access.HaveEqualPermissions(before, after)
		isOwnChange := last != nil && last.Mutation.GetUser() == op.User && !last.Mutation.GetIsSave() ||
			state.wereUnsent[index] && !name.HasLostDirectory() && !l.hub.GetShard(name.Key.DirectoryID).IsConnected()
		isRestored := last != nil && last.IsNewDirectory() && len(op.Names) > 1 // a failed rename puts its empty destination back
		if isChanged && isOwnChange && !isRestored {
			invariants.Failf("a call has changed %q, and is refused with %q", name.Key, err)
		}
	}
}
