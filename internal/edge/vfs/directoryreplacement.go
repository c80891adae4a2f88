package vfs

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/oplog"
)

// The hub moves a directory only to a free name, so a rename onto an empty directory removes that first.
// A rename that fails must not have removed it.

// replaceDirectory blocks.
func (fs *FileSystem) replaceDirectory(op *operation, source, destination *lockedName, noReplace bool) error {
	if _, err := fs.checkEmptyDirectory(op, destination.key); err != nil {
		return err
	}
	if err := fs.probeMove(op, source, destination); errors.Is(err, filesystem.ErrOutcomeUnknown) {
		return filesystem.ErrUnavailable // the probe changes nothing
	} else if err != nil {
		return err
	}
	replaced := fs.getLiveInode(destination.key)
	if err := fs.removeDirectory(op, destination, true); err != nil {
		return err
	}
	// A restarted call would no longer know of the destination.
	op.IsNonblocking = false
	err := fs.moveDirectory(op, source, destination, noReplace)
	if err != nil && !fs.isClosed && !errors.Is(err, filesystem.ErrOutcomeUnknown) {
		if restoreErr := fs.restoreDirectory(op, destination, replaced); restoreErr != nil {
			fs.config.Logger.Warn("a failed rename has removed its empty destination", "name", destination.key.String(), "error", restoreErr)
			return fmt.Errorf("%w: %w", filesystem.ErrOutcomeUnknown, err)
		}
	}
	return err
}

// probeMove blocks, and returns the error with which a move of source would be refused now. It renames a committed directory to its own name.
func (fs *FileSystem) probeMove(op *operation, source, destination *lockedName) error {
	if source.intent = intentMake; fs.isOnlyLocal(source.key) {
		return fs.lockUnsentDirectory(op, source, destination)
	}
	if err := fs.lockCommitted(op, source, destination); err != nil {
		return err
	}
	moved := fs.getLiveInode(source.key)
	if !isDirectory(moved) {
		return filesystem.ErrStale
	}
	return fs.callDirectoryOperation(op, source, &api.HubRequest{Body: &api.HubRequest_MoveDirectory{MoveDirectory: &api.MoveDirectoryRequest{
		OperationId: fs.generateID(), Source: source.encodeLease(), Destination: source.encodeLease(),
		DestinationSpelling: moved.GetName(), DirectoryId: moved.GetFileId(), User: op.user,
	}}})
}

// restoreDirectory blocks. It makes an empty directory with the attributes of removed, unless name is taken.
func (fs *FileSystem) restoreDirectory(op *operation, name *lockedName, removed *api.Inode) error {
	if err := fs.lockForChange(op, name); err != nil || fs.getLiveInode(name.key) != nil {
		return err
	}
	inode, generation := proto.CloneOf(removed), fs.catalog.Get(name.key).GetDirectoryGeneration()
	inode.FileId = namespace.DeriveDirectoryID(name.key, generation)
	record := fs.newRecord(fs.joinSession(op, name), op.user, inode, nil)
	record.IsTemporary, record.Mutation.Companion, record.Mutation.DirectoryGeneration = false, false, generation
	fs.catalog.MarkListed(inode.GetFileId())
	return fs.waitDurable(fs.appendRecords([]*oplog.Record{record}, false))
}
