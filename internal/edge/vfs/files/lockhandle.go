package files

import (
	"errors"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/nodes"
)

// maxLockAttempts allows for a directory move, a rename and a newer version, each of which ends one attempt.
const maxLockAttempts = 6

// openLockHandle blocks until it has a write handle on the latest version of a node's file, or else on the file that has
// its name now. The caller has the node open and cannot walk its path again, so this does what the kernel does after ErrStale.
func (o *Opener) openLockHandle(caller filesystem.Caller, id filesystem.NodeID) (result filesystem.OpenResult, err error) {
	for range maxLockAttempts {
		err = o.runner.RunChange(caller, func(op *call.Operation) error {
			opened, err := o.nodes.GetNode(id)
			if err != nil {
				return err
			}
			name, err := o.lockPresentName(op, opened)
			if err != nil {
				return err
			}
			latest := o.tree.GetLinkedNode(name.Directory, name.Key)
			if latest == nil {
				return filesystem.ErrNotFound
			}
			defer o.nodes.DropNodeIfUnused(latest)
			if latest.Inode().GetKind() != opened.Inode().GetKind() {
				return filesystem.ErrNotFound
			}
			result.Handle = o.openForWriting(op, latest, name, filesystem.OpenFlags{Write: true, Append: true}).ID()
			result.IsOutdated = latest != opened && latest.Inode().GetFileId() == opened.Inode().GetFileId() &&
				latest.Inode().GetContentId() != opened.Inode().GetContentId()
			return nil
		})
		if !errors.Is(err, filesystem.ErrStale) {
			break
		}
	}
	return result, err
}

// lockPresentName blocks until op has locked FindPresentKey as a mutex. It returns ErrStale if a grant reveals a rename,
// or if no program of this office has reached the file's new directory.
func (o *Opener) lockPresentName(op *call.Operation, opened *nodes.Node) (*call.Name, error) {
	if opened.Link() == nodes.LinkHistoric {
		return nil, filesystem.ErrReadOnly
	}
	name := call.NewOwnName(opened, call.IntentOpen)
	if key := o.tree.FindPresentKey(opened); key != name.Key {
		directory := o.nodes.GetDirectoryByID(key.DirectoryID)
		if directory == nil {
			return nil, filesystem.ErrStale
		}
		name = call.NewName(directory, o.tree.GetLiveInode(key).GetName(), call.IntentOpen)
	}
	name.IsFileLock = true
	if err := o.locker.LockNames(op, name); err != nil {
		return nil, err
	}
	if o.tree.FindPresentKey(opened) != name.Key {
		return nil, filesystem.ErrStale
	}
	return name, nil
}
