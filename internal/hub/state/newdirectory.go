package state

import (
	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

// Offices that make one name in one generation derive the same directory ID, so that their directories merge. Once that
// directory has left the name, a mkdir with its ID would fill an unrelated directory. The office must derive another.

// findNewDirectory returns the mkdir that is the only mutation of request, or nil. It returns nil before revision 5.
func findNewDirectory(request *api.CommitRequest) *mutation {
	if len(request.GetMutations()) != 1 {
		return nil
	}
	m := &mutation{Mutation: request.Mutations[0], key: namespace.DecodeKey(request.Mutations[0].Key)}
	if m.Revision < 5 || m.BaseVersionId != "" || m.CachedCommitPosition != 0 || m.key == namespace.RootKey || !m.isNewDirectory(nil) {
		return nil
	}
	return m
}

// checkDirectoryGeneration returns EXISTS if request is a mkdir of a passed generation that the shard has never taken with that ID.
// A restore may have lost the record of that.
func (c *committer) checkDirectoryGeneration(request *api.CommitRequest) *api.HubError {
	m := findNewDirectory(request)
	if m == nil || request.Outcome != nil || c.precedesRestore(m.Fence) {
		return nil
	}
	head, edits := c.getName(m.key).Head, editTable{change: c.change}
	if !m.isNewDirectory(head.Inode) || m.DirectoryGeneration >= head.DirectoryGeneration || edits.hasNewDirectory(m) {
		return nil
	}
	return NewError(api.HubError_EXISTS, "directory_generation %d of %q has passed; the name has %d", m.DirectoryGeneration, m.key, head.DirectoryGeneration)
}

func (t *editTable) hasNewDirectory(m *mutation) bool {
	version := t.findVersion(m.key, m.VersionId)
	return version != nil && version.Inode.FileId == m.Inode.FileId || t.getEdit(newDirectoryMarker(m)) != nil
}

// recordNewDirectory remembers a mkdir that is no version of its name, because it has been merged or linked under a conflict name.
func (t *editTable) recordNewDirectory(request *api.CommitRequest) {
	if m := findNewDirectory(request); m != nil && !t.hasNewDirectory(m) {
		t.updateEdit(newDirectoryMarker(m), func(edit *api.EditRecord) { edit.Sequence = 1 })
	}
}

func newDirectoryMarker(m *mutation) *mutation {
	return &mutation{Mutation: &api.Mutation{EditSessionId: identifier.Derive("mkdir", m.VersionId, m.Inode.FileId)}, key: m.key}
}
