package vfs

import (
	"cmp"
	"fmt"
	"slices"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/oplog"
)

// SetAttributes implements filesystem.FileSystem.
func (fs *FileSystem) SetAttributes(
	caller filesystem.Caller, id filesystem.NodeID, handleID filesystem.HandleID, change filesystem.Change,
) (filesystem.Attributes, error) {
	isResized := change.Size != nil
	if isResized {
		if err := fs.truncate(caller, id, handleID, *change.Size); err != nil {
			return filesystem.Attributes{}, err
		}
	}
	if change.Size = nil; change != (filesystem.Change{}) {
		err := fs.changeInode(caller, id, inodeChange{isResized: isResized}, func(inode *api.Inode) error {
			applyChange(inode, change)
			return nil
		})
		if err != nil {
			return filesystem.Attributes{}, err
		}
	}
	return fs.GetAttributes(id)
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
func (fs *FileSystem) truncate(caller filesystem.Caller, id filesystem.NodeID, handleID filesystem.HandleID, size uint64) error {
	if size > namespace.MaxFileBytes {
		return filesystem.ErrTooLarge
	}
	isDone := false
	err := fs.run(caller, func(*operation) error {
		truncated, err := fs.getNode(id)
		if err != nil {
			return err
		}
		// open(2) with O_TRUNC sends no handle, and must not publish the empty file.
		index := slices.IndexFunc(truncated.writers, func(writer *handle) bool {
			return writer.id == handleID || handleID == 0 && writer.uid == caller.UID && writer.client == caller.Client && writer.flushTime == 0
		})
		if isDone = index >= 0; isDone {
			return fs.resizeFile(truncated.writers[index], size)
		}
		return nil
	})
	if err != nil || isDone {
		return err
	}
	opened, err := fs.Open(caller, id, filesystem.OpenFlags{Write: true, Append: true, Truncate: size == 0})
	if err != nil {
		return err
	}
	defer fs.Release(opened.Handle)
	return fs.runOnHandle(opened.Handle, func(writer *handle) error {
		fs.truncateFile(writer, size)
		return fs.saveThrough(writer, true)
	})
}

// SetXattr implements filesystem.FileSystem.
func (fs *FileSystem) SetXattr(caller filesystem.Caller, id filesystem.NodeID, name string, value []byte, mode filesystem.XattrMode) error {
	if name == "" || len(name) > namespace.MaxNameBytes || !utf8.ValidString(name) {
		return fmt.Errorf("%w: extended attribute name %q", filesystem.ErrInvalid, name)
	}
	if id == filesystem.RootNode && namespace.IsStreamName(name) { // no directory could hold its conflict copy
		return fmt.Errorf("%w: the root directory cannot have the named stream %q", filesystem.ErrInvalid, name)
	}
	return fs.changeInode(caller, id, inodeChange{isStream: namespace.IsStreamName(name)}, func(inode *api.Inode) error {
		index, isFound := findXattr(inode, name)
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
func (fs *FileSystem) RemoveXattr(caller filesystem.Caller, id filesystem.NodeID, name string) error {
	return fs.changeInode(caller, id, inodeChange{}, func(inode *api.Inode) error {
		index, isFound := findXattr(inode, name)
		if !isFound {
			return filesystem.ErrNoXattr
		}
		inode.Xattrs = slices.Delete(inode.Xattrs, index, index+1)
		return nil
	})
}

func findXattr(inode *api.Inode, name string) (index int, isFound bool) {
	return slices.BinarySearchFunc(inode.GetXattrs(), name, func(xattr *api.Xattr, name string) int { return cmp.Compare(xattr.GetName(), name) })
}

// inodeChange describes a call that changes an inode.
type inodeChange struct {
	isResized bool // the call has also changed the size
	isStream  bool // the call writes a named stream
}

// changeInode applies edit to a copy of a node's inode and stores the result under the name's lease.
func (fs *FileSystem) changeInode(caller filesystem.Caller, id filesystem.NodeID, change inodeChange, edit func(*api.Inode) error) error {
	isResized := change.isResized
	return fs.runChange(caller, func(op *operation) error {
		changed, err := fs.loadNode(id)
		if err != nil {
			return err
		}
		if fs.now() < changed.formerNameUntil && fs.isOrphanOfLinkedFile(changed) &&
			!slices.ContainsFunc(changed.writers, func(writer *handle) bool { return writer.client == op.Client }) {
			return filesystem.ErrStale // the call has come through the kernel's cached name
		}
		fs.refreshNode(changed)
		// A change that fails does not move the lease.
		inode, err := fs.applyEdit(changed, edit)
		if err != nil || inode == nil && (fs.isLeaseValid(changed.key) || changed.isAheadOfLog()) {
			return err
		}
		var name *lockedName
		if !changed.isAheadOfLog() || fs.applyToSavedVersion(op, changed, inode, isResized) != nil {
			if change.isStream && op.IsChecked != nil { // judgeStreamChange keeps a stream that has changed since the check
				op.IsChecked = func(revision filesystem.Revision) bool {
					return caller.IsChecked(revision) || changed.findCheckedStreams(caller) != nil
				}
			}
			_, name, err = fs.lockNode(op, id, intentAttributes)
			if op.IsChecked = caller.IsChecked; err != nil {
				return err
			}
			if err := fs.waitForRenewal(name.key.DirectoryID); err != nil {
				return err
			}
			if fs.isOutdated(changed) && !changed.isAheadOfLog() || name.key != changed.key {
				return filesystem.ErrStale
			}
			if inode, err = fs.applyEdit(changed, edit); err != nil || inode == nil {
				return err
			}
		}
		if changed.isAheadOfLog() {
			return fs.changeWorkingInode(op, changed, name, inode, isResized)
		}
		session, withdrawable := fs.joinSession(op, name), fs.beginNameChange(op, name)
		changed.inode, inode.Content = inode, nil
		fs.restrictEmptiedVersion(changed)
		fs.logRestrictionFirst(session, inode)
		record := fs.newRecord(session, session.selectAuthor(op), inode, fs.getView(name.key).draft)
		record.Mutation.Replaced = fs.judgeStreamChange(op, changed, inode)
		return fs.finishNameChange(op, withdrawable, fs.appendRecords([]*oplog.Record{record}, false))
	})
}

// applyEdit returns the node's inode after edit, or nil if edit changes nothing.
func (fs *FileSystem) applyEdit(changed *node, edit func(*api.Inode) error) (*api.Inode, error) {
	current := changed.getAttributes().Inode
	inode := proto.CloneOf(current)
	if err := edit(inode); err != nil || proto.Equal(inode, current) {
		return nil, err
	}
	// A name from an office whose clock is ahead must not override the times that are set here.
	inode.ChangeTime = max(fs.readWallTime(), changed.times.record.GetLinkTime())
	return inode, nil
}

// selectAuthor returns the user to whom a change of attributes by op is credited. Samba makes some of an editor's calls as root.
func (s *editSession) selectAuthor(op *operation) *api.User {
	if op.UID == access.RootUID {
		return s.user
	}
	return op.user
}
