package fuse

import (
	"sync/atomic"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/frontend/clientcache"
	"leasefs/internal/frontend/fuse/smbd"
)

// openFile is immutable, apart from its lock and its atomic flags.
type openFile struct {
	handle          filesystem.HandleID
	opener          filesystem.ClientID
	openerProcessID uint32
	samba           *smbd.File        // nil unless Samba opened the file for a user
	cached          *clientcache.File // likewise
	isWritable      bool
	releaseMachine  func() // of admitMachine
	// protectedBytes is the size at the open, if the user may only append. It is set before the reply to the open.
	protectedBytes       uint64
	lock                 fileLock
	isAccessed, isSynced atomic.Bool
}

// fileTable has the open files of one mount, by the numbers that the kernel has for them.
type fileTable struct {
	fileSystem filesystem.FileSystem
	clients    clientTable
	smbd       *smbd.Observer

	files        table[*openFile]
	sambaWriters writerTable // those that are modified, until their clients close them
	localWriters writerTable
}

func (t *fileTable) add(origin request, node filesystem.NodeID, handle filesystem.HandleID, isWritable bool, cached *clientcache.File, releaseMachine func()) uint64 {
	file := &openFile{handle: handle, opener: origin.caller.Client, openerProcessID: t.clients.getProcessID(origin.threadID), isWritable: isWritable, cached: cached}
	file.releaseMachine = releaseMachine
	if origin.isSamba {
		file.samba = t.smbd.NewFile(origin.threadID, origin.caller.UID)
	} else if isWritable {
		t.localWriters.add(node, file)
	}
	return t.files.add(file)
}

func (t *fileTable) get(number uint64) *openFile { return t.files.get(number) }

func (t *fileTable) findByHandle(handle filesystem.HandleID) (found *openFile, isFound bool) {
	return t.files.find(func(file *openFile) bool { return file.handle == handle })
}

func (t *fileTable) hasLocalWriter(node filesystem.NodeID) bool {
	return len(t.localWriters.list(node)) > 0
}

func (t *fileTable) remove(node filesystem.NodeID, number uint64) *openFile {
	file := t.files.remove(number)
	t.forgetSambaWriter(node, file)
	if file.isWritable {
		t.localWriters.remove(node, file)
	}
	return file
}

// removeAll follows the last request.
func (t *fileTable) removeAll() []*openFile { return t.files.removeAll() }

// getModifiedHandle returns the handle of an open file whose contents a request changes.
func (t *fileTable) getModifiedHandle(node filesystem.NodeID, number uint64) filesystem.HandleID {
	file := t.files.get(number)
	if t.prepareFirstAccess(node, file); file.samba.RecordModification() {
		t.sambaWriters.add(node, file)
	}
	return file.handle
}
