package vfs

// Another office can move a directory whose node an adapter keeps, for example as a working directory. This file
// takes that node, and the kernel's entry for it, to the new path.

import (
	"errors"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// formerEntry is where the adapter last found a directory that has since changed its parent.
type formerEntry struct {
	parent   filesystem.NodeID
	parentID string
	spelling string
}

// noteFormerEntry precedes the linking of key in directory. It returns the node of the directory that key holds, or nil.
func (fs *FileSystem) noteFormerEntry(directory *node, key namespace.Key) *node {
	moved := fs.directoryNodes[fs.getView(key).inode.GetFileId()]
	if moved != nil && moved.formerEntry == nil && moved.parent != nil && moved.parent != directory && !slices.Contains(directory.listAncestors(), moved) {
		moved.formerEntry = &formerEntry{parent: moved.parent.id, parentID: moved.key.DirectoryID, spelling: moved.inode.GetName()}
	}
	return moved
}

// awaitFormerEntry may block. It precedes the reply to a lookup of name, and returns the zero value unless that is a moved directory.
// The kernel moves an entry that is in use only if it can lock the former parent, and all renames between directories, without waiting.
func (fs *FileSystem) awaitFormerEntry(op *operation, name *lockedName) (former formerEntry) {
	moved := fs.noteFormerEntry(name.directory, name.key)
	if moved == nil || moved.formerEntry == nil {
		return former
	}
	defer func() { moved.formerEntry = nil }()
	if former = *moved.formerEntry; former.parent == name.directory.id { // it has been moved back
		return formerEntry{}
	}
	fs.countLockedWait(op, 1)
	defer fs.countLockedWait(op, -1)
	areLocksFree := func() bool {
		// Two such lookups can each hold the lock that the other waits for.
		return fs.renameCount == 0 && (fs.lockedWaitCounts[former.parentID] == 0 || fs.now()-op.start > maxRecallStall)
	}
	// After a signal, the kernel may return ESTALE.
	if !areLocksFree() && fs.waitUntil(op, nil, fs.changed, areLocksFree) == nil {
		fs.sleep(cacheTimeout) // the kernel keeps the locks of that call until it has processed the reply
		_ = fs.waitUntil(op, nil, fs.changed, areLocksFree)
	}
	return former
}

// beginRenameBetweenDirectories returns the function that must follow that rename.
func (fs *FileSystem) beginRenameBetweenDirectories() (end func()) {
	fs.renameCount++
	return func() {
		fs.renameCount--
		fs.changed.Broadcast()
	}
}

// relocateDirectory may block. It precedes a change in directory, whose ancestor unlinked has lost its name, and links the nodes
// of its present path. An edit session takes from them which directories no other office may move.
func (fs *FileSystem) relocateDirectory(op *operation, directory, unlinked *node) error {
	if op.user == nil || unlinked.link != linkSuperseded {
		return nil
	}
	// The hub may not know directory yet. Any name serves to ask for the path.
	key := namespace.Key{DirectoryID: unlinked.inode.GetFileId(), Name: directory.key.Name}
	request := &api.HubRequest{Body: &api.HubRequest_Lookup{Lookup: &api.LookupRequest{Key: key.Encode(), IncludePath: true}}}
	response, err := fs.call(op, fs.getShard(key.DirectoryID), request, callTimeout)
	path := response.GetLookup().GetPath()
	for index := 0; index < len(path) && err == nil; index++ {
		err = fs.fetchEntry(op, namespace.DecodeKey(path[index]))
	}
	if errors.Is(err, filesystem.ErrCutOff) {
		return nil // the hub refuses moves above the leases of an unreachable office
	} else if err != nil {
		return err
	}
	parent := fs.root
	for _, encoded := range path {
		if key = namespace.DecodeKey(encoded); parent.inode.GetFileId() != key.DirectoryID || !isDirectory(fs.getView(key).inode) {
			break // it has moved again
		}
		fs.noteFormerEntry(parent, key)
		parent = fs.getLinkedNode(parent, key)
	}
	return nil
}
