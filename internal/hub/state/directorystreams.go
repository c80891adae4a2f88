package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/namespace"
)

// The conflict copy of a directory's named streams is an empty file with those streams, beside the directory.

// copiesDirectoryStreams reports whether m puts a directory that can have such a copy.
func (g *group) copiesDirectoryStreams(m *api.Mutation) bool {
	return g.revision >= 3 && namespace.IsDirectory(m.Inode) && m.Inode.FileId != namespace.RootID
}

// NewStreamFile returns an empty file with the named streams and the permissions of directory.
func NewStreamFile(directory *api.Inode) *api.Inode {
	file := proto.CloneOf(directory)
	file.Kind, file.Mode, file.Author = api.Kind_KIND_FILE, file.Mode&0o666, nil
	file.Xattrs = slices.DeleteFunc(file.Xattrs, func(xattr *api.Xattr) bool { return xattr.Name == access.DOSXattrName })
	return file
}

// keepDirectoryStreams copies the streams that the group has written to a directory, if that change was not applied.
func (g *group) keepDirectoryStreams() {
	for index, requested := range g.groupMutations {
		if !g.copiesDirectoryStreams(requested) || !namespace.HasStreamBytes(requested.Inode) {
			continue
		}
		m := &mutation{Mutation: requested, key: namespace.DecodeKey(requested.Key)}
		hasSameKey := func(other *api.Mutation) bool { return namespace.DecodeKey(other.Key) == m.key }
		isReplacedUnseen := slices.ContainsFunc(g.groupMutations, func(other *api.Mutation) bool { return other.Replaced.GetVersionId() == m.VersionId })
		if slices.ContainsFunc(g.groupMutations[index+1:], hasSameKey) && !isReplacedUnseen || g.isSuperseded(m) || g.isAlreadyKept(m) {
			continue
		}
		first := g.groupMutations[slices.IndexFunc(g.groupMutations, hasSameKey)]
		if g.hasUnappliedStream(m, first.BaseVersionId) {
			g.writeStreamCopy(m)
		}
	}
}

// hasUnappliedStream reports whether m has changed a stream of the version baseID, and its directory lacks those bytes.
func (g *group) hasUnappliedStream(m *mutation, baseID string) bool {
	head := g.getName(m.key).Head.Inode
	if conflict := g.getConflict(deriveDirectoryConflictID(m)); conflict != nil && head.GetFileId() != m.Inode.FileId {
		head = g.getName(namespace.DecodeKey(conflict.Copy)).Head.Inode
	}
	changed := namespace.ListChangedStreams(m.Inode, g.findVersion(m.key, baseID).GetInode())
	return slices.ContainsFunc(namespace.ListOverwrittenStreams(m.Inode, head), func(stream *api.Xattr) bool { return slices.Contains(changed, stream) })
}

func (g *group) writeStreamCopy(m *mutation) {
	version := m.newVersion(0)
	version.Inode = NewStreamFile(m.Inode)
	if head := g.getName(m.key).Head.Inode; head.GetFileId() == m.Inode.FileId {
		access.Restrict(version.Inode, NewStreamFile(head), m.User.GetUid())
	}
	conflict := &api.Conflict{Id: g.deriveConflictID(m), Original: m.Key, User: m.User, SaveTime: m.SaveTime, Cause: api.Conflict_LEASE_LOST}
	g.reportCopy(g.writeCopy(conflict, version))
	g.indexStreamCopy(m, conflict.Id)
}

// indexStreamCopy lets the later restrictions of the directory of m find the copy of conflictID.
func (g *group) indexStreamCopy(m *mutation, conflictID string) {
	g.putRecord(formatCopyIndexKey(&api.Conflict{Id: conflictID, Original: m.Key}), &api.EditRecord{ConflictId: conflictID, StreamDirectoryId: m.Inode.FileId})
}
