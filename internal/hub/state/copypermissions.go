package state

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
)

// maxLimitingVersions bounds the versions that one copy's permissions are compared with.
const maxLimitingVersions = 4096

// restrictCopy decides the permissions of every copy of a file: its own, within the latest ones of the original.
func (w *copyWriter) restrictCopy(conflict *api.Conflict, copied *api.Inode) {
	if copied.Kind != api.Kind_KIND_FILE || conflict.TreeId == "" && !slices.ContainsFunc(w.groupMutations, (*api.Mutation).GetHasExactPermissions) {
		return
	}
	key := namespace.DecodeKey(conflict.Original)
	// An unchanged member of a file set has no mutation, and is its own base.
	matchesBase := func(version *api.Entry) bool { return version.Inode.ContentId == copied.ContentId }
	index := slices.IndexFunc(w.groupMutations, func(m *api.Mutation) bool { return namespace.DecodeKey(m.Key) == key })
	var baseID string
	if index >= 0 {
		baseID = w.groupMutations[index].BaseVersionId
		matchesBase = func(version *api.Entry) bool { return baseID == "" || version.VersionId == baseID }
	}
	indexed := &api.EditRecord{ConflictId: conflict.Id}
	if w.shard.HasLineage {
		indexed.OriginalVersionId = cmp.Or(getRecord[api.EditRecord](w.View, formatCopyIndexKey(conflict)).GetOriginalVersionId(), baseID)
	}
	w.putRecord(formatCopyIndexKey(conflict), indexed)
	if !conflict.Applied {
		limits := SelectCopyLimits(w.copyLimits, w.groupMutations, key.DirectoryID)
		access.RestrictToDirectories(copied, limits, nil, selectTrustedUID(conflict, copied))
	}
	if conflict.Applied || conflict.Cause == api.Conflict_NAME_COLLISION { // the head is this file, or an unrelated one
		return
	}
	var newer []*api.Entry
	hasFile := false
	w.ScanVersions(key, 0, func(version *api.Entry, wasHead bool) bool {
		if !wasHead {
			return true
		}
		isBase := version.Inode != nil && matchesBase(version)
		if !isBase || !hasFile || index < 0 {
			newer, hasFile = append(newer, version), hasFile || version.Inode != nil
		}
		return !isBase && len(newer) < maxLimitingVersions
	})
	access.RestrictByVersions(copied, newer, selectTrustedUID(conflict, copied))
}

// SelectCopyLimits returns those of limits that apply to a copy which mutations make in a directory.
// A directory without a mutation is part of a document directory, and gets all.
func SelectCopyLimits(limits []*api.CopyLimit, mutations []*api.Mutation, directoryID string) *api.VersionLimits {
	selected := &api.VersionLimits{}
	hasMutation := slices.ContainsFunc(mutations, func(m *api.Mutation) bool { return m.Key.DirectoryId == directoryID })
	for _, limit := range limits {
		if !hasMutation || limit.DirectoryId == directoryID {
			selected.Directories = access.AppendDirectoryLimit(selected.Directories, limit.Limit)
		}
	}
	return selected
}

// MayMakeCopy is false if the shard would now apply request without a visible copy.
func (v CopyView) MayMakeCopy(request *api.CommitRequest, holder lease.Holder) bool {
	if request.Resent {
		return len(request.Outcome.GetCopies()) > 0
	}
	isSeen := map[namespace.Key]bool{}
	return request.Salvaged || len(request.FileSets) > 0 || slices.ContainsFunc(request.Mutations, func(m *api.Mutation) bool {
		key := namespace.DecodeKey(m.Key)
		hasBase := isSeen[key] || m.BaseVersionId == v.getName(key).Head.VersionId
		isSeen[key] = true
		return m.Mode != api.Mutation_NORMAL || m.Replaced != nil || !m.Companion && (!hasBase || !lease.IsCurrent(v, key, holder, m.Fence))
	})
}

func formatCopyIndexKey(conflict *api.Conflict) string {
	return joinParts(joinKey(prefixCopyIndex, namespace.DecodeKey(conflict.Original)), conflict.Id)
}

// selectTrustedUID returns the user of conflict if that user wrote the contents of copied, and so has them anyway.
func selectTrustedUID(conflict *api.Conflict, copied *api.Inode) uint32 {
	if copied.Author.GetUid() == conflict.User.GetUid() {
		return conflict.User.GetUid()
	}
	return access.RootUID
}

// scanUnchangedCopies visits the copies of key that nobody has changed, and drops those that are gone from the index.
func (w *copyWriter) scanUnchangedCopies(key namespace.Key, visit func(conflict *api.Conflict, head *api.Entry)) {
	prefix := joinKey(prefixCopyIndex, key)
	for _, record := range listRecords[api.EditRecord](w.View, prefix, prefix) {
		conflict := w.getConflict(record.ConflictId)
		if head := w.getName(namespace.DecodeKey(conflict.GetCopy())).Head; head.ConflictId == record.ConflictId && head.Inode != nil {
			visit(conflict, head)
		} else if !w.shard.HasLineage || !w.Copies().isCopy(conflict, head) {
			w.deleteKey(joinParts(prefix, record.ConflictId))
		}
	}
}

// permissionKeeper keeps the restrictions of a group in force, whatever its outcome.
type permissionKeeper struct {
	*change
	names         *nameTable
	copies        *copyWriter
	restrictions  *restrictor
	group         *group
	sessionCopies *sessionCopier
}

// restrictExistingCopies takes the readers that m removes from a file off its copies too, except those in use.
// The leader follows up with the others; see restrictHead.
func (k *permissionKeeper) restrictExistingCopies(m *api.Mutation) {
	k.copies.scanUnchangedCopies(namespace.DecodeKey(m.Key), func(conflict *api.Conflict, head *api.Entry) {
		key, authorUID := namespace.DecodeKey(conflict.Copy), selectTrustedUID(conflict, head.Inode)
		isUnrelated := conflict.Cause == api.Conflict_NAME_COLLISION && conflict.User.GetOffice() != m.User.GetOffice()
		if isUnrelated || k.copies.isCopyNameLeased(key) || k.isLocked(key) || access.AdmitsOnlyReadersOf(head.Inode, m.Inode, authorUID) {
			return
		}
		restricted := proto.CloneOf(head)
		access.Restrict(restricted.Inode, m.Inode, authorUID)
		restricted.VersionId = identifier.Derive("restricted", head.VersionId, m.VersionId)
		k.names.writeHead(key, restricted)
	})
}

// promoteRestrictions makes a rejected restriction of a file a save, so that it is applied or becomes a conflict copy.
// It needs none if the head is as restricted, or if a visible copy has its contents and so receives it.
func (k *permissionKeeper) promoteRestrictions() {
	for _, m := range k.group.mutations {
		if m.isSave || !m.ChangesPermissions || m.GetInode().GetKind() != api.Kind_KIND_FILE {
			continue
		}
		current := k.getName(m.key).Head.Inode
		if current == nil {
			current = k.findVersion(m.key, m.BaseVersionId).GetInode()
		}
		m.isSave = current == nil || !access.IsWithin(current, m.Inode)
		k.copies.scanUnchangedCopies(m.key, func(conflict *api.Conflict, head *api.Entry) {
			m.isSave = m.isSave && (conflict.Applied || conflict.Resolved || head.Inode.ContentId != m.Inode.ContentId)
		})
	}
}

// keepPermissions runs after a group has been applied or rejected.
func (k *permissionKeeper) keepPermissions() {
	for _, m := range k.groupMutations {
		isPartOfMerge := m.CreationVersionId != "" && k.findVersion(namespace.DecodeKey(m.Key), m.CreationVersionId) == nil
		if m.Revision >= 4 && m.ChangesPermissions && m.BaseVersionId != "" && !isPartOfMerge {
			if k.listRejectedPermissions(m); namespace.IsDirectory(m.Inode) {
				continue
			}
		}
		if m.HasExactPermissions && namespace.IsDirectory(m.Inode) && (m.ChangesPermissions || m.BaseVersionId == "" && m.Inode.FileId != namespace.RootID) {
			k.mergeDirectoryPermissions(m)
		} else if m.ChangesPermissions && m.GetInode().GetKind() == api.Kind_KIND_FILE {
			k.restrictExistingCopies(m)
		}
	}
}
