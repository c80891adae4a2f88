// Package names has the calls that look up, make, remove and rename names.
//
// Invariant: a change that fails has no effect, unless it returns ErrOutcomeUnknown.
package names

import (
	"errors"
	"fmt"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/conflicts/verdict"
	"leasefs/internal/edge/edits/lifecycle"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/kernelcompat"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox/appender"
	"leasefs/internal/edge/outbox/ordering"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/vfs/changefeed"
	"leasefs/internal/edge/vfs/directory"
	"leasefs/internal/edge/vfs/files"
	"leasefs/internal/edge/vfs/listing"
	"leasefs/internal/edge/vfs/locking"
	"leasefs/internal/edge/vfs/runner"
	"leasefs/internal/edge/vfs/saving"
	"leasefs/internal/edge/vfs/shares"
)

// Operations implements filesystem.NameCalls.
type Operations struct {
	config     *host.Config
	catalog    *catalog.Catalog
	monitor    *monitor.Monitor
	nodes      *nodes.Table
	hub        *hubsession.Sessions
	tree       *tree.Tree
	retries    *kernelcompat.Retries
	listings   *listing.Lister
	ordering   *ordering.Order
	lifecycle  *lifecycle.Driver
	appender   *appender.Appender
	judge      *verdict.Judge
	changeFeed *changefeed.Receiver
	resolver   *locking.Resolver
	locker     *locking.Locker
	runner     *runner.Runner
	saver      *saving.Saver
	remover    *directory.Remover
	opener     *files.Opener
	shares     *shares.Table
}

// New returns an Operations with its collaborators.
func New(
	config *host.Config, catalog *catalog.Catalog, monitor *monitor.Monitor, nodes *nodes.Table, hub *hubsession.Sessions, tree *tree.Tree,
	retries *kernelcompat.Retries, listings *listing.Lister, ordering *ordering.Order, lifecycle *lifecycle.Driver,
	appender *appender.Appender, judge *verdict.Judge, changeFeed *changefeed.Receiver, resolver *locking.Resolver, locker *locking.Locker,
	runner *runner.Runner, saver *saving.Saver, remover *directory.Remover, opener *files.Opener, shares *shares.Table,
) *Operations {
	return &Operations{
		config: config, catalog: catalog, monitor: monitor, nodes: nodes, hub: hub, tree: tree, retries: retries, listings: listings,
		ordering: ordering, lifecycle: lifecycle, appender: appender, judge: judge, changeFeed: changeFeed, resolver: resolver, locker: locker,
		runner: runner, saver: saver, remover: remover, opener: opener, shares: shares,
	}
}

// MakeDirectory implements filesystem.FileSystem.
func (o *Operations) MakeDirectory(caller filesystem.Caller, parent filesystem.NodeID, spelling string, mode uint32) (filesystem.Attributes, error) {
	return o.MakeName(caller, parent, spelling, func(op *call.Operation, name *call.Name, mutation *api.Mutation) {
		o.FillNewDirectory(op, name, mutation, mode)
	})
}

// FillNewDirectory gives mutation the inode of a new, empty directory at name.
func (o *Operations) FillNewDirectory(op *call.Operation, name *call.Name, mutation *api.Mutation, mode uint32) {
	mutation.DirectoryGeneration = o.tree.GetNextDirectoryGeneration(name.Key)
	mutation.Inode = o.opener.NewInode(op, api.Kind_KIND_DIRECTORY, name.Spelling, mode)
	access.Inherit(mutation.Inode, o.tree.GetCurrentInode(name.Directory))
	mutation.Inode.FileId = namespace.DeriveDirectoryID(name.Key, mutation.GetDirectoryGeneration())
	o.catalog.MarkListed(mutation.GetInode().GetFileId())
}

// MakeSymlink implements filesystem.FileSystem.
func (o *Operations) MakeSymlink(caller filesystem.Caller, parent filesystem.NodeID, spelling, target string) (filesystem.Attributes, error) {
	if len(target) > namespace.MaxSymlinkBytes {
		return filesystem.Attributes{}, fmt.Errorf("%w: symlink target of %d bytes", namespace.ErrNameTooLong, len(target))
	}
	return o.MakeName(caller, parent, spelling, func(op *call.Operation, name *call.Name, mutation *api.Mutation) {
		mutation.Inode = o.opener.NewInode(op, api.Kind_KIND_SYMLINK, spelling, 0o777)
		mutation.Replaced = o.judge.JudgeSymlink(op, name, mutation.GetInode())
		mutation.Inode.SymlinkTarget, mutation.IsSave = []byte(target), true
	})
}

// MakeName creates a name whose inode fill puts in the mutation.
func (o *Operations) MakeName(
	caller filesystem.Caller, parent filesystem.NodeID, spelling string, fill func(*call.Operation, *call.Name, *api.Mutation),
) (attributes filesystem.Attributes, err error) {
	err = o.runner.RunChange(caller, func(op *call.Operation) error {
		name, err := o.resolver.ResolveName(op, parent, spelling, call.IntentMake)
		if err != nil {
			return err
		}
		if o.tree.GetLiveInode(name.Key) != nil && o.hub.GetShard(name.Key.DirectoryID).IsCatalogFresh() {
			return filesystem.ErrExists
		}
		if err := o.locker.AcquireInMergingDirectory(op, name); err != nil {
			return err
		}
		if err := o.locker.LockForChange(op, name); err != nil {
			return err
		}
		if o.tree.GetLiveInode(name.Key) != nil {
			return filesystem.ErrExists
		}
		change := o.saver.BeginNameChange(op, name)
		record := o.lifecycle.NewRecord(o.lifecycle.JoinSession(op, name), op.User, &api.Inode{}, nil)
		record.IsTemporary, record.Mutation.Companion = false, false
		fill(op, name, record.Mutation)
		position := o.appender.AppendRecords([]*oplog.Record{record}, false)
		made := o.tree.GetLinkedNode(name.Directory, name.Key)
		made.AddReference()
		o.nodes.NoteCachedEntry(made)
		attributes = o.nodes.ExportAttributes(made)
		return o.saver.FinishNameChange(op, change, position)
	})
	return attributes, err
}

// Unlink implements filesystem.FileSystem.
func (o *Operations) Unlink(caller filesystem.Caller, parent filesystem.NodeID, spelling string) error {
	return o.runner.RunChange(caller, func(op *call.Operation) error {
		name, err := o.resolver.ResolveName(op, parent, spelling, call.IntentChange)
		if err == nil && op.IsDeletionPending != nil && namespace.IsDirectory(o.tree.GetLiveInode(name.Key)) {
			if err := o.shares.CheckRemoval(o.tree.GetLiveInode(name.Key)); err != nil {
				return err
			}
			return o.remover.PrepareDirectoryDeletion(op, name)
		}
		if err == nil {
			err = checkRemovable(o.tree.GetLiveInode(name.Key))
		}
		if err == nil {
			err = o.saver.CheckReplacement(caller, name.Key)
		}
		if err == nil {
			err = o.locker.LockForChange(op, name)
		}
		if err == nil {
			err = checkRemovable(o.tree.GetLiveInode(name.Key))
		}
		if err != nil {
			return err
		}
		session := o.lifecycle.JoinSession(op, name)
		change := o.saver.BeginNameChange(op, name)
		o.saver.DisplaceName(op, name, session, false)
		o.lifecycle.ReportUnlink(op, session)
		if o.tree.GetView(name.Key).Inode == nil {
			o.saver.ReleaseNameChange(change)
			return nil // created and never saved
		}
		record := o.lifecycle.NewRecord(session, op.User, nil, nil)
		if record.Mutation.Replaced, _ = o.judge.JudgeRemoval(op, name); record.Mutation.Replaced != nil {
			o.judge.RecordUnderFormerPaths(op, name)
		}
		record.Mutation.Client = uint64(op.Client)
		o.ordering.OrderObjectDeletion(op.UID, name)
		record.DiscardsPrevious = record.Mutation.Replaced == nil && (session.State().IsTemporary() || session.State().IsCompanion() && o.config.Patterns.IsOwnerFile(name.Key.Name))
		return o.saver.FinishNameChange(op, change, o.appender.AppendRecords([]*oplog.Record{record}, false))
	})
}

func checkRemovable(inode *api.Inode) error {
	switch {
	case inode == nil:
		return filesystem.ErrNotFound
	case namespace.IsDirectory(inode):
		return filesystem.ErrIsDirectory
	}
	return nil
}

// RemoveDirectory implements filesystem.FileSystem.
func (o *Operations) RemoveDirectory(caller filesystem.Caller, parent filesystem.NodeID, spelling string) error {
	return o.runner.RunChange(caller, func(op *call.Operation) error {
		name, err := o.resolver.ResolveName(op, parent, spelling, call.IntentMake)
		if err == nil {
			err = o.shares.CheckRemoval(o.tree.GetLiveInode(name.Key))
		}
		if err != nil {
			return err
		}
		removed := o.nodes.GetDirectoryByID(o.tree.GetLiveInode(name.Key).GetFileId())
		if err = o.remover.RemoveDirectory(op, name, false); errors.Is(err, filesystem.ErrCutOff) && o.tree.IsOnlyLocal(name.Key) {
			err = o.remover.RemoveDirectory(op, name, false) // the outage has begun, or been noticed, during the call
		}
		if err == nil && removed != nil {
			o.changeFeed.KeepVersionsUnderFormerPaths(op, removed.JoinPath(""), observed.ListKnownPaths(removed))
		}
		return err
	})
}

// Forget implements filesystem.FileSystem.
func (o *Operations) Forget(id filesystem.NodeID, referenceCount uint64) {
	o.monitor.Run(func() {
		if forgotten := o.nodes.Find(id); forgotten != nil && id != filesystem.RootNode {
			o.nodes.RemoveReferences(forgotten, referenceCount)
		}
	})
}
