package vfs

import (
	"fmt"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/editsession"
)

// EndSession implements filesystem.FileSystem.
func (fs *FileSystem) EndSession(key *api.Key) error {
	return fs.run(filesystem.Caller{}, func(*operation) error {
		edited := fs.getSession(namespace.DecodeKey(key))
		if edited == nil && fs.endReaderLocks(namespace.DecodeKey(key)) {
			return nil
		} else if edited == nil {
			return fmt.Errorf("%w: this office has no edit session on %q", filesystem.ErrNotFound, key.GetName())
		}
		members := fs.listSessionsOfSameEdit(edited)
		var orphans []*node
		for _, member := range members {
			for _, key := range append(fs.listCompanionKeys(member.Key), member.Key) {
				if ended := fs.getSession(key); ended != nil && (key == member.Key || ended.IsCompanion()) {
					if linked := fs.linkedNodes[key]; key == member.Key && linked != nil && len(linked.writers) > 0 {
						orphans = append(orphans, linked)
					}
					fs.orphanWriters(ended)
					fs.endSession(ended)
				}
			}
		}
		fs.joinOrphans(orphans...)
		for _, orphan := range orphans {
			if fs.isDependentMember(orphan.key) {
				fs.endedWriters = append(fs.endedWriters, orphan.writers...)
			}
		}
		fs.endReaderLocks(edited.Key)
		return nil
	})
}

// listSessionsOfSameEdit returns edited, and the edit sessions that its users have on the other members of its file set.
// A program that kept one of them would go on changing the set that other users get.
func (fs *FileSystem) listSessionsOfSameEdit(edited *editSession) []*editSession {
	sessions := []*editSession{edited}
	if edited.IsCompanion() {
		return sessions
	}
	for _, other := range fs.listDocumentSessions(namespace.NewSetID(edited.Key, fs.findDocumentDirectory(edited.Key.DirectoryID) != nil)) {
		if other != edited && slices.ContainsFunc(edited.Members, func(member editsession.Member) bool { return other.HasMember(member.UID) }) {
			sessions = append(sessions, other)
		}
	}
	return sessions
}

// orphanWriters takes an edit session from its handles. Their files get a new generation, so that the share
// modes and locks of those handles no longer apply to whoever opens the name.
func (fs *FileSystem) orphanWriters(ended *editSession) {
	for _, writer := range slices.Clone(ended.writers) {
		if writer.node.link == linkCurrent {
			fs.orphanCurrentFile(writer.node)
		}
		fs.detachHandle(writer)
	}
}

// orphanCurrentFile orphans a node whose name keeps its last acknowledged version.
func (fs *FileSystem) orphanCurrentFile(file *node) {
	fs.settleFlushed(file)
	fs.orphanNode(file)
	fs.endGeneration(file.inode.GetFileId())
}
