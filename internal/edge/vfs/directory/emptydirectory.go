package directory

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/oplog"
)

// A cut-off office logs the removal of an empty directory that it has made before the outage, and renames one by making another.
// Other offices may have put files in it meanwhile. The hub then refuses the removal, and the directory stays with those files.

// canRemoveInOutage reports whether the office is cut off, has the lease of the directory that was made at name,
// and has no change in it that the hub must learn of first.
func (r *Remover) canRemoveInOutage(name *call.Name, directoryID string) bool {
	isUnusual := func(record *oplog.Record) bool { return record.Mutation.GetMode() != api.Mutation_NORMAL }
	if r.hub.GetShard(name.Key.DirectoryID).IsConnected() {
		return false
	}
	inside := r.log.ListRecordsIn(directoryID)
	return r.leases.IsLeaseValid(name.Key) && r.tree.IsDirectoryMadeAt(name.Key) &&
		r.log.GetNewDirectory(directoryID) == nil && !r.locker.HasRecordsToBeRejected(name.Key) && !r.ordering.HasPrunedObjects(directoryID) &&
		!slices.ContainsFunc(inside, isUnusual) && !r.appender.RestrictsEarlierVersions(name, inside)
}

// lockInOutage blocks until op may log the removal of the directory directoryID at names[0], and change the other names.
func (r *Remover) lockInOutage(op *call.Operation, directoryID string, names ...*call.Name) error {
	name := names[0]
	op.EndsSessions = true
	if err := r.locker.LockForChange(op, names...); err != nil {
		return err
	}
	presentID, err := r.checkEmptyDirectory(op, name.Key)
	if err != nil {
		return err
	}
	for _, inside := range r.edits.ListSessions(editsession.Beneath(directoryID)) {
		r.lifecycle.EndSessionIfUnused(inside.Key())
	}
	if edited := r.edits.FindSession(editsession.Beneath(directoryID), nil); edited != nil {
		return &filesystem.BusyError{Refusal: edited.NewRefusal()}
	}
	if ended := r.edits.GetSession(name.Key); ended != nil {
		r.lifecycle.EndSession(ended)
	}
	if name.Fence = r.leaseTable.GetFence(name.Key); presentID != directoryID || !r.canRemoveInOutage(name, directoryID) {
		return filesystem.ErrCutOff
	}
	return nil
}

// removeInOutage blocks.
func (r *Remover) removeInOutage(op *call.Operation, name *call.Name, directoryID string) error {
	if err := r.lockInOutage(op, directoryID, name); err != nil {
		return err
	}
	return r.finishRemoval(op, name, directoryID, r.saver.BeginNameChange(op, name))
}

// moveEmptyDirectory blocks. It returns ErrCutOff unless the directory at source is empty.
func (m *Mover) moveEmptyDirectory(op *call.Operation, source, destination *call.Name) error {
	directoryID, err := m.remover.checkEmptyDirectory(op, source.Key)
	if err != nil || namespace.IsDocumentDirectory(source.Key.Name) {
		return filesystem.ErrCutOff
	}
	destination.Intent = call.IntentMake
	if err := m.remover.lockInOutage(op, directoryID, source, destination); err != nil {
		return err
	}
	if m.tree.GetLiveInode(destination.Key) != nil {
		return filesystem.ErrExists
	}
	change, inode := m.remover.saver.BeginNameChange(op, source, destination), proto.CloneOf(m.tree.GetLiveInode(source.Key))
	inode.Name, inode.LinkTime = destination.Spelling, m.monitor.ReadWallTime()
	m.appendEmptyCopy(op, destination, inode)
	moved, former := m.nodes.GetDirectoryByID(directoryID), m.tree.GetLiveInode(source.Key)
	if moved != nil { // the kernel keeps the node of a directory that it has renamed
		m.tree.LinkNode(moved, destination.Directory, destination.Key)
		moved.ForgetFormerName()
		m.nodes.ReplaceDirectoryInode(moved, inode)
	}
	err = m.remover.finishRemoval(op, source, directoryID, change)
	if moved != nil && moved.Key() == source.Key { // the change has been withdrawn
		m.nodes.ForgetDirectoryID(inode.GetFileId())
		m.nodes.ReplaceDirectoryInode(moved, former)
	}
	return err
}
