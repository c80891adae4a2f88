package tree

import (
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/nodes"
)

const maxRenamedFiles = 1 << 16

// NoteRemoteRename remembers the name under which the change feed has last shown a renamed file.
func (t *Tree) NoteRemoteRename(entry *api.Entry) {
	if entry.GetInode().GetOrigin() != nil {
		t.renamedFiles.Add(entry.GetInode().GetFileId(), namespace.DecodeKey(entry.GetKey()))
	}
}

// FindPresentKey returns the name to which another office has renamed the file of a node, or else the node's own.
func (t *Tree) FindPresentKey(opened *nodes.Node) namespace.Key {
	if fileID := opened.Inode().GetFileId(); t.GetLiveInode(opened.Key()).GetFileId() != fileID {
		if key, isRenamed := t.renamedFiles.Peek(fileID); isRenamed && t.GetLiveInode(key).GetFileId() == fileID {
			return key
		}
	}
	return opened.Key()
}

func (t *Tree) initRenamedFiles() {
	t.renamedFiles, _ = simplelru.NewLRU[string, namespace.Key](maxRenamedFiles, nil) // fails only for a size below 1
}
