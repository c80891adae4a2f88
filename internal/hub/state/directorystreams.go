package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/namespace"
)

// The conflict copy of a directory's named streams is an empty file with those streams, beside the directory.

// streamKeeper keeps the named streams of a directory that a group does not apply.
type streamKeeper struct {
	*change
	copies        *copyWriter
	group         *group
	edits         *editTable
	sessionCopies *sessionCopier
}

// copiesDirectoryStreams reports whether m puts a directory that can have such a copy.
func (k *streamKeeper) copiesDirectoryStreams(m *api.Mutation) bool {
	return k.group.revision >= 3 && namespace.IsDirectory(m.Inode) && m.Inode.FileId != namespace.RootID
}

// NewStreamFile returns an empty file with the named streams and the permissions of directory.
func NewStreamFile(directory *api.Inode) *api.Inode {
	file := proto.CloneOf(directory)
	file.Kind, file.Mode, file.Author = api.Kind_KIND_FILE, file.Mode&0o666, nil
	file.Xattrs = slices.DeleteFunc(file.Xattrs, func(xattr *api.Xattr) bool { return xattr.Name == access.DOSXattrName })
	return file
}

// keepDirectoryStreams copies the streams that the group has written to a directory, if that change was not applied.
func (k *streamKeeper) keepDirectoryStreams() {
	for index, requested := range k.groupMutations {
		if !k.copiesDirectoryStreams(requested) || !namespace.HasStreamBytes(requested.Inode) {
			continue
		}
		m := &mutation{Mutation: requested, key: namespace.DecodeKey(requested.Key)}
		hasSameKey := func(other *api.Mutation) bool { return namespace.DecodeKey(other.Key) == m.key }
		isReplacedUnseen := slices.ContainsFunc(k.groupMutations, func(other *api.Mutation) bool { return other.Replaced.GetVersionId() == m.VersionId })
		if slices.ContainsFunc(k.groupMutations[index+1:], hasSameKey) && !isReplacedUnseen || k.edits.isSuperseded(m) || k.sessionCopies.isAlreadyKept(m) {
			continue
		}
		first := k.groupMutations[slices.IndexFunc(k.groupMutations, hasSameKey)]
		if k.hasUnappliedStream(m, first.BaseVersionId) {
			k.writeStreamCopy(m)
		}
	}
}

// hasUnappliedStream reports whether m has changed a stream of the version baseID, and its directory lacks those bytes.
func (k *streamKeeper) hasUnappliedStream(m *mutation, baseID string) bool {
	head := k.getName(m.key).Head.Inode
	if conflict := k.getConflict(deriveDirectoryConflictID(m)); conflict != nil && head.GetFileId() != m.Inode.FileId {
		head = k.getName(namespace.DecodeKey(conflict.Copy)).Head.Inode
	}
	changed := namespace.ListChangedStreams(m.Inode, k.findVersion(m.key, baseID).GetInode())
	return slices.ContainsFunc(namespace.ListOverwrittenStreams(m.Inode, head), func(stream *api.Xattr) bool { return slices.Contains(changed, stream) })
}

func (k *streamKeeper) writeStreamCopy(m *mutation) {
	version := m.newVersion(0)
	version.Inode = NewStreamFile(m.Inode)
	if head := k.getName(m.key).Head.Inode; head.GetFileId() == m.Inode.FileId {
		access.Restrict(version.Inode, NewStreamFile(head), m.User.GetUid())
	}
	conflict := &api.Conflict{Id: k.sessionCopies.deriveConflictID(m), Original: m.Key, User: m.User, SaveTime: m.SaveTime, Cause: api.Conflict_LEASE_LOST}
	k.group.reportCopy(k.copies.writeCopy(conflict, version))
	k.indexStreamCopy(m, conflict.Id)
}

// indexStreamCopy lets the later restrictions of the directory of m find the copy of conflictID.
func (k *streamKeeper) indexStreamCopy(m *mutation, conflictID string) {
	k.putRecord(formatCopyIndexKey(&api.Conflict{Id: conflictID, Original: m.Key}), &api.EditRecord{ConflictId: conflictID, StreamDirectoryId: m.Inode.FileId})
}
