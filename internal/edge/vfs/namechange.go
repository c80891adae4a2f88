package vfs

// A call that changes names logs its records first, and then waits until they are durable in two places. If that
// wait fails, the call must have no effect, so its records cannot commit meanwhile and are then withdrawn.

import (
	"fmt"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
)

// nameChange is what such a call needs for the withdrawal.
type nameChange struct {
	checkpoint *oplog.Checkpoint
	names      []formerName
	knowledge  []replica.Record
}

// formerName is the state of a name before the call.
type formerName struct {
	*lockedName
	node     *node // may be nil
	inode    *api.Inode
	writers  []*handle // of the edit session
	replaced *api.Inode
}

// beginNameChange precedes the change of locked names. The caller must finish or release it before it releases the mutex.
func (fs *FileSystem) beginNameChange(op *operation, names ...*lockedName) *nameChange {
	change := &nameChange{}
	var keys []namespace.Key
	for _, name := range names {
		former := formerName{lockedName: name, node: fs.linkedNodes[name.key]}
		if former.node != nil {
			fs.publishFlushed(former.node) // it is acknowledged already
			former.inode = former.node.inode
		}
		if session := fs.getSession(name.key); session != nil {
			former.writers, former.replaced = slices.Clone(session.writers), session.replaced
		}
		if name.directory != nil { // the root has none
			recordKeys := listKnowledgeKeys(op.UID, name.directory, name.key.Name)
			stored, _ := fs.findKnowledge(recordKeys)
			change.knowledge = append(change.knowledge, replica.Record{Key: recordKeys.formatKey(0), Value: stored.Value, Delete: stored.Key == ""})
		}
		change.names, keys = append(change.names, former), append(keys, name.key)
	}
	change.checkpoint = fs.log.NewCheckpoint(keys...)
	for _, record := range change.checkpoint.Supersedable {
		if record.Draft != nil {
			fs.config.Content.Retain(record.Draft)
		}
	}
	return change
}

func (fs *FileSystem) releaseNameChange(change *nameChange) {
	for _, record := range change.checkpoint.Supersedable {
		if record.Draft != nil {
			fs.config.Content.Release(record.Draft)
		}
	}
}

// finishNameChange blocks until the change at position is durable in two places, or has been withdrawn.
// It returns ErrOutcomeUnknown if it is neither.
func (fs *FileSystem) finishNameChange(op *operation, change *nameChange, position uint64) error {
	defer fs.releaseNameChange(change)
	fs.log.Hold(change.checkpoint)
	err := fs.waitDurable(position)
	if fs.isClosed {
		return err
	}
	defer fs.workDue.Broadcast()
	if err == nil || !fs.log.CanWithdraw(change.checkpoint) || slices.ContainsFunc(change.names, fs.hasAcknowledgedSuccessor) {
		if fs.log.Confirm(change.checkpoint); err != nil {
			return fmt.Errorf("%w: %w", filesystem.ErrOutcomeUnknown, err)
		}
		return nil
	}
	fs.lastPosition = fs.log.Withdraw(change.checkpoint, change.knowledge...)
	fs.restoreNames(op, change.names)
	_ = fs.waitDurable(fs.lastPosition) // even if it fails, this machine's disk has the withdrawal
	return err
}

// hasAcknowledgedSuccessor reports whether a flush record builds on the change of a name.
func (fs *FileSystem) hasAcknowledgedSuccessor(former formerName) bool {
	linked := fs.linkedNodes[former.key]
	return linked != nil && linked.flushed != nil
}

// restoreNames gives the names of a withdrawn change their former nodes and handles.
func (fs *FileSystem) restoreNames(op *operation, names []formerName) {
	for _, former := range names {
		if linked := fs.linkedNodes[former.key]; linked != nil && linked != former.node {
			fs.unlinkNode(linked, linkRemoved)
		}
	}
	for _, former := range names {
		session, current := fs.getSession(former.key), fs.getView(former.key)
		if restored := former.node; restored != nil && fs.nodes[restored.id] == restored {
			restored.inode, restored.versionID, restored.orphanSessionID = former.inode, current.versionID, ""
			fs.linkNode(restored, former.directory, former.key)
		}
		if session == nil {
			continue
		}
		session.replaced = former.replaced
		for _, writer := range former.writers {
			if fs.handles[writer.id] == writer && writer.node == former.node {
				fs.attachHandle(writer, session, editsession.OpenToWrite)
			}
		}
		for _, writer := range slices.Clone(session.writers) {
			if writer.node != former.node && !slices.Contains(former.writers, writer) {
				fs.releaseSession(session, writer)
			}
		}
		kind := editsession.Save
		if fs.isDocumentMissing(session) { // an earlier step of the same save has removed it
			kind = editsession.Remove
		}
		fs.stepSession(session, editsession.Event{Kind: kind, UID: op.UID, Facts: editsession.Facts{IsLeaseValid: true, IsDirectory: isDirectory(current.inode)}})
	}
}
