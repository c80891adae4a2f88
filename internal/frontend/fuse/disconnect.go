package fuse

import (
	"slices"
	"sync"

	"leasefs/internal/core/filesystem"
)

// writerTable has some open files of each node. The zero value is empty.
type writerTable struct {
	mutex       sync.Mutex
	filesByNode map[filesystem.NodeID][]*openFile
}

func (t *writerTable) add(node filesystem.NodeID, file *openFile) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.filesByNode == nil {
		t.filesByNode = map[filesystem.NodeID][]*openFile{}
	}
	t.filesByNode[node] = append(t.filesByNode[node], file)
}

func (t *writerTable) remove(node filesystem.NodeID, file *openFile) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if files := slices.DeleteFunc(t.filesByNode[node], func(other *openFile) bool { return other == file }); len(files) > 0 {
		t.filesByNode[node] = files
	} else {
		delete(t.filesByNode, node)
	}
}

func (t *writerTable) list(node filesystem.NodeID) []*openFile {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.filesByNode[node])
}

// forgetSambaWriter precedes the save of a file that its client has closed, which a later disconnect must not withdraw.
func (t *fileTable) forgetSambaWriter(node filesystem.NodeID, file *openFile) {
	if file.samba.IsModified() {
		t.sambaWriters.remove(node, file)
	}
}

// prepareFirstAccess precedes a read or a change. Samba checks share modes after open(2), so a writer may have disconnected in between.
func (t *fileTable) prepareFirstAccess(node filesystem.NodeID, file *openFile) {
	if file.samba != nil && !file.isAccessed.Load() {
		t.abandonDisconnectedWriters(node, file.opener)
		file.isAccessed.Store(true)
	}
}

// abandonDisconnectedWriters precedes an open. Samba frees the share mode of a client that has disconnected
// before it closes the file, and an open in between would get that client's half-written working copy.
func (t *fileTable) abandonDisconnectedWriters(node filesystem.NodeID, client filesystem.ClientID) {
	for _, file := range t.sambaWriters.list(node) {
		// The client may have closed the file and then disconnected since the list was made.
		if file.opener != client && file.samba.HasLostConnection() && slices.Contains(t.sambaWriters.list(node), file) {
			t.fileSystem.Abandon(file.handle)
		}
	}
}
