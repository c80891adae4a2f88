package directory

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/oplog"
)

// The hub moves a directory only to a free name, so a rename onto an empty directory removes that first.
// A rename that fails must not have removed it.

// replaceDirectory blocks.
func (m *Mover) replaceDirectory(op *call.Operation, source, destination *call.Name, noReplace bool) error {
	if _, err := m.remover.checkEmptyDirectory(op, destination.Key); err != nil {
		return err
	}
	if err := m.probeMove(op, source, destination); errors.Is(err, filesystem.ErrOutcomeUnknown) {
		return filesystem.ErrUnavailable // the probe changes nothing
	} else if err != nil {
		return err
	}
	replaced := m.tree.GetLiveInode(destination.Key)
	if err := m.remover.RemoveDirectory(op, destination, true); err != nil {
		return err
	}
	// A restarted call would no longer know of the destination.
	op.IsNonblocking = false
	err := m.MoveDirectory(op, source, destination, noReplace)
	if err != nil && !m.monitor.IsClosed() && !errors.Is(err, filesystem.ErrOutcomeUnknown) {
		if restoreErr := m.restoreDirectory(op, destination, replaced); restoreErr != nil {
			m.config.Logger.Warn("a failed rename has removed its empty destination", "name", destination.Key.String(), "error", restoreErr)
			return fmt.Errorf("%w: %w", filesystem.ErrOutcomeUnknown, err)
		}
	}
	return err
}

// probeMove blocks, and returns the error with which a move of source would be refused now. It renames a committed directory to its own name.
func (m *Mover) probeMove(op *call.Operation, source, destination *call.Name) error {
	if source.Intent = call.IntentMake; m.tree.IsOnlyLocal(source.Key) {
		return m.rewriter.lockUnsentDirectory(op, source, destination)
	}
	if err := m.locker.LockCommitted(op, source, destination); err != nil {
		return err
	}
	moved := m.tree.GetLiveInode(source.Key)
	if !namespace.IsDirectory(moved) {
		return filesystem.ErrStale
	}
	return m.remover.callDirectoryOperation(op, source, &api.HubRequest{Body: &api.HubRequest_MoveDirectory{MoveDirectory: &api.MoveDirectoryRequest{
		OperationId: m.monitor.GenerateID(), Source: source.EncodeLease(), Destination: source.EncodeLease(),
		DestinationSpelling: moved.GetName(), DirectoryId: moved.GetFileId(), User: op.User,
	}}})
}

// restoreDirectory blocks. It makes an empty directory with the attributes of removed, unless name is taken.
func (m *Mover) restoreDirectory(op *call.Operation, name *call.Name, removed *api.Inode) error {
	if err := m.locker.LockForChange(op, name); err != nil || m.tree.GetLiveInode(name.Key) != nil {
		return err
	}
	return m.monitor.WaitDurable(m.appendEmptyCopy(op, name, proto.CloneOf(removed)))
}

// appendEmptyCopy logs the creation of a directory at name, and gives inode its ID.
func (m *Mover) appendEmptyCopy(op *call.Operation, name *call.Name, inode *api.Inode) (position uint64) {
	generation := m.tree.GetNextDirectoryGeneration(name.Key)
	inode.FileId = namespace.DeriveDirectoryID(name.Key, generation)
	record := m.lifecycle.NewRecord(m.lifecycle.JoinSession(op, name), op.User, inode, nil)
	record.IsTemporary, record.Mutation.Companion, record.Mutation.DirectoryGeneration = false, false, generation
	m.catalog.MarkListed(inode.GetFileId())
	return m.appender.AppendRecords([]*oplog.Record{record}, false)
}
