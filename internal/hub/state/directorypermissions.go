package state

import (
	"cmp"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

// listRejectedPermissions lists a change of permissions that its group has neither applied nor copied, unless the file has them anyway.
func (k *permissionKeeper) listRejectedPermissions(m *api.Mutation) {
	key := namespace.DecodeKey(m.Key)
	if k.findVersion(key, m.VersionId) != nil || slices.ContainsFunc(k.groupMutations, func(later *api.Mutation) bool {
		return later.Sequence > m.Sequence && later.Inode.GetFileId() == m.Inode.FileId && (later.ChangesPermissions || later.IsSave)
	}) {
		return
	}
	version := &api.Entry{Inode: m.Inode, VersionId: m.VersionId, Fence: k.getName(key).Head.Fence, SaveTime: m.SaveTime, User: m.User}
	if !namespace.IsDirectory(m.Inode) {
		isCopied := slices.ContainsFunc(k.group.mutations, func(other *mutation) bool { return other.Sequence == m.Sequence && (other.isSave || other.isCompanion) })
		if head := k.getName(key).Head.Inode; !isCopied && (head == nil || !access.HaveEqualPermissions(head, m.Inode)) {
			k.names.appendHistory(key, version)
			k.copies.listVersion(key, version, api.Conflict_PERMISSIONS)
		}
		return
	}
	presentKey := key
	if link := k.GetLink(m.Inode.FileId); link != nil {
		presentKey = k.newKey(link.ParentId, link.Spelling)
	}
	if head := k.getName(presentKey).Head.Inode; head.GetFileId() != m.Inode.FileId {
		k.names.appendHistory(key, version) // see restrictRestoredDirectory
		k.listDirectoryConflict(key, m)
	} else if !access.HaveEqualPermissions(head, m.Inode) {
		k.listDirectoryConflict(presentKey, m)
	}
}

// mergeDirectoryPermissions gives effect to the permissions of a mkdir that merged, or before revision 4 of a rejected change to a directory.
// The office's files go into that directory either way, so this cannot wait for a lease or an administrator.
// If nobody else has set its permissions, they become those of m. Otherwise both apply, and a conflict is listed.
func (k *permissionKeeper) mergeDirectoryPermissions(m *api.Mutation) {
	key := namespace.DecodeKey(m.Key)
	if k.findVersion(key, m.VersionId) != nil {
		return
	}
	base := k.findVersion(key, m.BaseVersionId).GetInode()
	if link := k.GetLink(m.Inode.FileId); link != nil {
		key = k.newKey(link.ParentId, link.Spelling)
		base = cmp.Or(base, k.findVersion(key, m.BaseVersionId).GetInode())
	}
	head := k.getName(key).Head
	version := &api.Entry{Inode: m.Inode, VersionId: m.VersionId, Fence: head.Fence, SaveTime: m.SaveTime, User: m.User}
	if head.GetInode().GetFileId() != m.Inode.FileId || key != namespace.DecodeKey(m.Key) && k.isLocked(key) {
		if last := k.History().findLastOfDirectory(key, m.Inode.FileId); last == nil || !access.IsWithin(last, m.Inode) {
			k.names.appendHistory(namespace.DecodeKey(m.Key), version) // see restrictRestoredDirectory
			k.listDirectoryConflict(namespace.DecodeKey(m.Key), m)
		}
		return
	}
	version.Inode = proto.CloneOf(head.Inode)
	switch isHeadWithin, isWithinHead := access.IsWithin(head.Inode, m.Inode), access.IsWithin(m.Inode, head.Inode); {
	case base != nil && access.HaveEqualPermissions(base, head.Inode) && !isForbiddenWidening(m, head.Inode):
		access.CopyPermissions(version.Inode, m.Inode)
	case isHeadWithin && isWithinHead:
	default:
		if isWithinHead {
			access.CopyPermissions(version.Inode, m.Inode)
		} else if !isHeadWithin {
			access.Restrict(version.Inode, m.Inode, access.RootUID)
		}
		// The office's later changes were made without knowing the other permissions, so they must not find their base.
		version.VersionId = identifier.Derive("restricted", head.VersionId, m.VersionId)
		k.listDirectoryConflict(key, m)
	}
	if !access.HaveEqualPermissions(version.Inode, head.Inode) {
		k.names.writeHubVersion(key, version)
	}
}

// isForbiddenWidening reports whether m has MustNotWiden, and would let more users search the directory head.
func isForbiddenWidening(m *api.Mutation, head *api.Inode) bool {
	return m.MustNotWiden && namespace.IsDirectory(head) && head.FileId == m.Inode.GetFileId() && access.WidensSearch([]*api.Inode{head}, []*api.Inode{m.Inode})
}

// findLastOfDirectory returns the newest version of a directory in the history of key, or nil.
func (v HistoryView) findLastOfDirectory(key namespace.Key, directoryID string) (last *api.Inode) {
	remaining := maxLimitingVersions
	v.ScanVersions(key, 0, func(version *api.Entry, _ bool) bool {
		if remaining--; version.GetInode().GetFileId() == directoryID {
			last = version.Inode
		}
		return last == nil && remaining > 0
	})
	return last
}

// restrictRestoredDirectory returns a removed directory with any restriction that arrived after its removal.
func (v DirectoryView) restrictRestoredDirectory(removal *api.DirectoryRemoval) *api.Inode {
	directory := proto.CloneOf(removal.Directory)
	access.Restrict(directory, v.History().findLastOfDirectory(namespace.DecodeKey(removal.Key), directory.FileId), access.RootUID)
	return directory
}

// listDirectoryConflict records one conflict per directory and user. Its copy is an empty directory with the permissions of m.
func (k *permissionKeeper) listDirectoryConflict(key namespace.Key, m *api.Mutation) {
	copied := proto.CloneOf(m.Inode)
	if key == namespace.RootKey { // the root has no directory to hold a copy
		key, copied.Name = namespace.NewKey(namespace.RootID, "root"), "root"
	} else if head := k.getName(key).Head; head.GetInode().GetFileId() == copied.FileId {
		copied.Name = head.Inode.Name
	}
	var conflict *api.Conflict
	for id := identifier.Derive("permissions", copied.FileId, k.holder.Office, strconv.Itoa(int(m.User.GetUid()))); conflict == nil; id = identifier.Derive("permissions", id) {
		if conflict = k.sessionCopies.findGrowingConflict(id); k.getConflict(id) == nil {
			conflict = &api.Conflict{Id: id, Original: key.Encode(), Cause: api.Conflict_PERMISSIONS}
		}
	}
	conflict.User, conflict.SaveTime, conflict.Resolved, copied.FileId = m.User, m.SaveTime, false, conflict.Id
	k.group.reportCopy(k.copies.writeCopy(conflict, &api.Entry{Inode: copied, VersionId: m.VersionId, SaveTime: m.SaveTime, User: m.User}))
}
