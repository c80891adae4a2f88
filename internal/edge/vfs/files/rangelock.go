package files

import (
	"fmt"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/verdict"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
)

// A byte-range lock needs the lease of its file's set, so one office at a time has any, and its adapter arbitrates them.
// A write handle keeps that lease through its edit session, or is on a branch that no other office sees. A read-only handle keeps it here.

// LockRange implements filesystem.FileSystem.
func (o *Opener) LockRange(caller filesystem.Caller, id filesystem.HandleID) (result filesystem.RangeLock, err error) {
	err = o.runner.RunChange(caller, func(op *call.Operation) (err error) {
		locker := o.opens.Get(id)
		if locker == nil || locker.Node().Link() == nodes.LinkHistoric {
			return nil // a computed file or an earlier version has no writer
		}
		defer func() { o.markers.NoteLockResult(locker, err) }()
		if err := o.checkDatabaseVersion(locker); err != nil {
			return err
		}
		if !locker.IsWriter() {
			if result.Release, err = o.holdLease(op, locker); err != nil {
				return err
			}
		}
		o.judge.NoteRangeLock(locker)
		for _, other := range o.judge.ListSiblingHandles(locker) {
			if other.Node() != locker.Node() && other.Node().Link() == nodes.LinkSuperseded &&
				other.Node().Inode().GetFileId() == locker.Node().Inode().GetFileId() {
				result.SupersededHandles = append(result.SupersededHandles, filesystem.NodeHandle{Node: other.Node().ID(), Handle: other.ID()})
			}
		}
		return nil
	})
	return result, err
}

// holdLease blocks until the office has the lease for a lock through reader. release is nil if no other office can reach the file.
func (o *Opener) holdLease(op *call.Operation, reader *opens.Handle) (release func(), err error) {
	file := reader.Node()
	if err := o.hubCalls.PreloadNode(file); err != nil {
		return nil, err
	}
	refusal, fence := &api.Refusal{User: op.User, OpenTime: o.monitor.ReadWallTime()}, uint64(0)
	o.tree.RefreshNode(file)
	if last := o.readerLocks.FindRangeLockHolder(file); last != nil && o.leases.IsFenceValid(file.Key(), last.Fence()) {
		if fence = last.Fence(); last.Refusal().GetUser().GetUid() == op.UID {
			refusal = last.Refusal()
		}
	}
	for isLocked := fence != 0; !isLocked && file.Link() == nodes.LinkCurrent; o.tree.RefreshNode(file) {
		o.locker.UnlockNames(op)
		name := call.NewOwnName(file, call.IntentAttributes)
		if err := o.locker.LockName(op, name); err != nil {
			return nil, err
		}
		if name.HasLostDirectory() {
			return nil, newSupersededLockError(file)
		}
		if err := o.checkBranchReader(op, reader); err != nil {
			return nil, err
		}
		fence, isLocked = name.Fence, name.Key == file.Key() && !o.locker.HasLockLapsed(name)
		if held := o.leaseTable.Get(name.Key); held != nil {
			held.UseTime, held.ReservedUntil, held.HasRangeLock = o.monitor.Now(), 0, true
			if o.leases.IsLeaseValid(name.Key) { // an edit session may have admitted op
				fence = held.Fence
			}
		}
		o.sets.NoteSetStep(name.Key)
	}
	if file.Link() == nodes.LinkSuperseded {
		return nil, newSupersededLockError(file)
	} else if file.Link() != nodes.LinkCurrent {
		return nil, nil
	}
	holder := o.readerLocks.AddRangeLockHolder(file, refusal, fence)
	return func() {
		o.monitor.Lock()
		defer o.monitor.Unlock()
		o.readerLocks.RemoveRangeLockHolder(file, holder)
	}, nil
}

// checkBranchReader refuses a lock on a file whose edit has outlasted the lease, except to its editor.
// Any other program would take the office's own version for the current one.
func (o *Opener) checkBranchReader(op *call.Operation, reader *opens.Handle) error {
	key := reader.Node().Key()
	edited := o.edits.GetSession(key)
	if !o.tree.IsOnBranch(key) && (edited == nil || !edited.State().IsBranch() && (edited.State().Fence == 0 || o.hub.GetShard(key.DirectoryID).IsTermValid())) {
		return nil
	}
	if edited == nil {
		return &filesystem.BusyError{}
	} else if !edited.State().HasMember(op.UID) || !edited.HasWriterOf(reader.Client()) && apppolicy.GetEvidence(edited).Editor() != reader.Client() {
		return &filesystem.BusyError{Refusal: edited.NewRefusal()}
	}
	return nil
}

// checkDatabaseVersion refuses a lock on a journal to a client whose read-only lock on the database has outlasted the lease.
// A connection in WAL mode locks the database once, and each of its transactions locks only the log's index.
func (o *Opener) checkDatabaseVersion(locker *opens.Handle) error {
	database, isJournal := namespace.GetDatabaseKey(verdict.GetTrackedHandle(locker).OpenedKey())
	if !isJournal {
		return nil
	}
	handles := o.judge.ListClientHandles(locker.UID(), locker.Client(), verdict.GetTrackedHandle(locker).OpenedParent(), database.Name)
	if slices.ContainsFunc(handles, (*opens.Handle).IsWriter) {
		return nil // its edit session continues on a branch
	}
	for _, reader := range handles {
		if holder := o.readerLocks.FindRangeLockHolder(reader.Node()); holder != nil && holder.Fence() != 0 &&
			!o.leases.IsFenceValid(reader.Node().Key(), holder.Fence()) {
			return fmt.Errorf("the lease on %q has ended since it was locked; open it again: %w", reader.Node().Inode().GetName(), filesystem.ErrStale)
		}
	}
	return nil
}

func newSupersededLockError(file *nodes.Node) error {
	return fmt.Errorf("another office has changed %q since it was opened; open it again: %w", file.Inode().GetName(), filesystem.ErrStale)
}
