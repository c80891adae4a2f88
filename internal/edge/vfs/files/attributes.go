package files

import (
	"fmt"
	"slices"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/verdict"
	"leasefs/internal/edge/edits/lifecycle"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox/appender"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/vfs/hubcall"
	"leasefs/internal/edge/vfs/listing"
	"leasefs/internal/edge/vfs/locking"
	"leasefs/internal/edge/vfs/runner"
	"leasefs/internal/edge/vfs/saving"
	"leasefs/internal/edge/workingcopy"
	"leasefs/internal/edge/workingcopy/records"
)

// AttributeEditor implements filesystem.AttributeCalls.
type AttributeEditor struct {
	monitor   *monitor.Monitor
	nodes     *nodes.Table
	tree      *tree.Tree
	hubCalls  *hubcall.Caller
	listings  *listing.Lister
	leases    *leases.Manager
	lifecycle *lifecycle.Driver
	appender  *appender.Appender
	flushes   *records.Flushes
	judge     *verdict.Judge
	locker    *locking.Locker
	runner    *runner.Runner
	saver     *saving.Saver
	opener    *Opener
}

// NewAttributeEditor returns an AttributeEditor with its collaborators.
func NewAttributeEditor(
	monitor *monitor.Monitor, nodes *nodes.Table, tree *tree.Tree, hubCalls *hubcall.Caller, listings *listing.Lister,
	leases *leases.Manager, lifecycle *lifecycle.Driver, appender *appender.Appender, flushes *records.Flushes, judge *verdict.Judge,
	locker *locking.Locker, runner *runner.Runner, saver *saving.Saver, opener *Opener,
) *AttributeEditor {
	return &AttributeEditor{
		monitor: monitor, nodes: nodes, tree: tree, hubCalls: hubCalls, listings: listings, leases: leases, lifecycle: lifecycle,
		appender: appender, flushes: flushes, judge: judge, locker: locker, runner: runner, saver: saver, opener: opener,
	}
}

// SetAttributes implements filesystem.FileSystem.
func (a *AttributeEditor) SetAttributes(
	caller filesystem.Caller, id filesystem.NodeID, handleID filesystem.HandleID, change filesystem.Change,
) (filesystem.Attributes, error) {
	isResized := change.Size != nil
	if isResized {
		if err := a.truncate(caller, id, handleID, *change.Size); err != nil {
			return filesystem.Attributes{}, err
		}
	}
	if change.Size = nil; change != (filesystem.Change{}) {
		err := a.changeInode(caller, id, inodeChange{isResized: isResized}, func(inode *api.Inode) error {
			applyChange(inode, change)
			return nil
		})
		if err != nil {
			return filesystem.Attributes{}, err
		}
	}
	return a.GetAttributes(id)
}

func applyChange(inode *api.Inode, change filesystem.Change) {
	if change.Mode != nil {
		inode.Mode = *change.Mode & 0o7777
	}
	if change.UID != nil {
		inode.Uid = *change.UID
	}
	if change.GID != nil {
		inode.Gid = *change.GID
	}
	if change.AccessTime != nil {
		inode.AccessTime = change.AccessTime.UnixNano()
	}
	if change.ModifyTime != nil {
		inode.ModifyTime = change.ModifyTime.UnixNano()
	}
}

// truncate sets a file's size through a write handle: the given one, one that the user has open, or a new one.
func (a *AttributeEditor) truncate(caller filesystem.Caller, id filesystem.NodeID, handleID filesystem.HandleID, size uint64) error {
	if size > namespace.MaxFileBytes {
		return filesystem.ErrTooLarge
	}
	isDone := false
	err := a.runner.Run(caller, func(*call.Operation) error {
		truncated, err := a.nodes.GetNode(id)
		if err != nil {
			return err
		}
		if size < truncated.GetAttributes().Size && truncated.Link() == nodes.LinkCurrent {
			if err := a.saver.CheckReplacement(caller, truncated.Key()); err != nil {
				return err
			}
		}
		// open(2) with O_TRUNC sends no handle, and must not publish the empty file.
		index := slices.IndexFunc(opens.ListWriters(truncated), func(writer *opens.Handle) bool {
			return writer.ID() == handleID || handleID == 0 && writer.UID() == caller.UID && writer.Client() == caller.Client && writer.FlushTime() == 0
		})
		if isDone = index >= 0; isDone {
			return a.saver.ResizeFile(opens.ListWriters(truncated)[index], size)
		}
		return nil
	})
	if err != nil || isDone {
		return err
	}
	opened, err := a.opener.Open(caller, id, filesystem.OpenFlags{Write: true, Append: true, Truncate: size == 0})
	if err != nil {
		return err
	}
	defer a.saver.Release(opened.Handle)
	return a.runner.RunOnHandle(opened.Handle, func(writer *opens.Handle) error {
		a.saver.TruncateFile(writer, size)
		return a.saver.SaveThrough(writer, true)
	})
}

// SetXattr implements filesystem.FileSystem.
func (a *AttributeEditor) SetXattr(caller filesystem.Caller, id filesystem.NodeID, name string, value []byte, mode filesystem.XattrMode) error {
	if name == "" || len(name) > namespace.MaxNameBytes || !utf8.ValidString(name) {
		return fmt.Errorf("%w: extended attribute name %q", filesystem.ErrInvalid, name)
	}
	if id == filesystem.RootNode && namespace.IsStreamName(name) { // no directory could hold its conflict copy
		return fmt.Errorf("%w: the root directory cannot have the named stream %q", filesystem.ErrInvalid, name)
	}
	return a.changeInode(caller, id, inodeChange{isStream: namespace.IsStreamName(name)}, func(inode *api.Inode) error {
		index, isFound := nodes.FindXattr(inode, name)
		switch {
		case isFound && mode == filesystem.XattrCreate:
			return filesystem.ErrExists
		case !isFound && mode == filesystem.XattrReplace:
			return filesystem.ErrNoXattr
		case !isFound:
			inode.Xattrs = slices.Insert(inode.Xattrs, index, nil)
		}
		inode.Xattrs[index] = &api.Xattr{Name: name, Value: slices.Clone(value)}
		totalBytes := 0
		for _, xattr := range inode.GetXattrs() {
			totalBytes += len(xattr.GetName()) + len(xattr.GetValue())
		}
		if len(value) > namespace.MaxXattrValueBytes || totalBytes > namespace.MaxXattrBytesPerInode {
			return fmt.Errorf("%w: extended attribute %q of %d bytes, %d in all", filesystem.ErrTooLarge, name, len(value), totalBytes)
		}
		return nil
	})
}

// RemoveXattr implements filesystem.FileSystem.
func (a *AttributeEditor) RemoveXattr(caller filesystem.Caller, id filesystem.NodeID, name string) error {
	return a.changeInode(caller, id, inodeChange{}, func(inode *api.Inode) error {
		index, isFound := nodes.FindXattr(inode, name)
		if !isFound {
			return filesystem.ErrNoXattr
		}
		inode.Xattrs = slices.Delete(inode.Xattrs, index, index+1)
		return nil
	})
}

// inodeChange describes a call that changes an inode.
type inodeChange struct {
	isResized bool // the call has also changed the size
	isStream  bool // the call writes a named stream
}

// changeInode applies edit to a copy of a node's inode and stores the result under the name's lease.
func (a *AttributeEditor) changeInode(caller filesystem.Caller, id filesystem.NodeID, change inodeChange, edit func(*api.Inode) error) error {
	isResized := change.isResized
	return a.runner.RunChange(caller, func(op *call.Operation) error {
		changed, err := a.hubCalls.LoadNode(id)
		if err != nil {
			return err
		}
		if a.monitor.Now() < changed.FormerNameUntil() && a.tree.IsOrphanOfLinkedFile(changed) &&
			!slices.ContainsFunc(opens.ListWriters(changed), func(writer *opens.Handle) bool { return writer.Client() == op.Client }) {
			return filesystem.ErrStale // the call has come through the kernel's cached name
		}
		a.tree.RefreshNode(changed)
		// A change that fails does not move the lease.
		inode, err := a.applyEdit(changed, edit)
		if err != nil || inode == nil && (a.leases.IsLeaseValid(changed.Key()) || workingcopy.Get(changed).IsAheadOfLog()) {
			return err
		}
		var name *call.Name
		if !workingcopy.Get(changed).IsAheadOfLog() || a.saver.ApplyToSavedVersion(op, changed, inode, isResized) != nil {
			if change.isStream && op.IsChecked != nil { // JudgeStreamChange keeps a stream that has changed since the check
				op.IsChecked = func(revision filesystem.Revision) bool {
					return caller.IsChecked(revision) || changed.FindCheckedStreams(caller) != nil
				}
			}
			_, name, err = a.locker.LockNode(op, id, call.IntentAttributes)
			if op.IsChecked = caller.IsChecked; err != nil {
				return err
			}
			if err := a.hubCalls.WaitForRenewal(name.Key.DirectoryID); err != nil {
				return err
			}
			if a.tree.IsOutdated(changed) && !workingcopy.Get(changed).IsAheadOfLog() || name.Key != changed.Key() {
				return filesystem.ErrStale
			}
			if inode, err = a.applyEdit(changed, edit); err != nil || inode == nil {
				return err
			}
		}
		if workingcopy.Get(changed).IsAheadOfLog() {
			return a.saver.ChangeWorkingInode(op, changed, name, inode, isResized)
		}
		session, withdrawable := a.lifecycle.JoinSession(op, name), a.saver.BeginNameChange(op, name)
		inode.Content = nil
		changed.SetInode(inode)
		a.flushes.RestrictEmptiedVersion(changed)
		a.appender.LogRestrictionFirst(session, inode)
		record := a.lifecycle.NewRecord(session, session.SelectAuthor(op), inode, a.tree.GetView(name.Key).GetDraft())
		record.Mutation.Replaced = a.judge.JudgeStreamChange(op, changed, inode)
		return a.saver.FinishNameChange(op, withdrawable, a.appender.AppendRecords([]*oplog.Record{record}, false))
	})
}

// applyEdit returns the node's inode after edit, or nil if edit changes nothing.
func (a *AttributeEditor) applyEdit(changed *nodes.Node, edit func(*api.Inode) error) (*api.Inode, error) {
	current := changed.GetAttributes().Inode
	inode := proto.CloneOf(current)
	if err := edit(inode); err != nil || proto.Equal(inode, current) {
		return nil, err
	}
	// A name from an office whose clock is ahead must not override the times that are set here.
	inode.ChangeTime = max(a.monitor.ReadWallTime(), changed.GetLastLinkTime())
	return inode, nil
}

// GetAttributes implements filesystem.FileSystem.
func (a *AttributeEditor) GetAttributes(id filesystem.NodeID) (attributes filesystem.Attributes, err error) {
	err = a.runner.Run(filesystem.Caller{}, func(op *call.Operation) error {
		found, err := a.hubCalls.LoadNode(id)
		if err != nil {
			return err
		}
		// The default mode of the root must not stand in for a stricter one that has not been fetched.
		if found == a.nodes.Root() && a.tree.GetView(found.Key()).Entry == nil {
			if err := a.listings.FetchEntry(op, found.Key()); err != nil {
				return call.ConvertReadError(err)
			}
		}
		a.tree.RefreshNode(found)
		attributes = a.nodes.ExportAttributes(found)
		return nil
	})
	return attributes, err
}
