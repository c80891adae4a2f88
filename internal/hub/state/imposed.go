package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
)

// A restriction cannot wait for a lease, whose holder may keep a file open for days. So the hub writes the restricted
// version itself, and merges the holder's later saves with it.

// restrictor applies the restrictions that a leader imposes on a head.
type restrictor struct {
	*change
	names *nameTable
}

func (r *restrictor) restrictHead(command *api.RestrictCommand) *api.HubError {
	key := namespace.DecodeKey(command.Key)
	operationID := identifier.Derive("restricted", key.String(), command.CauseId)
	if r.blockIfLocked(key) || r.GetOutcome(r.holder.Office, operationID) != nil {
		return nil
	}
	record := r.getName(key)
	head := record.Head
	if command.FileId != "" && head.Inode.GetFileId() != command.FileId {
		return r.restrictDepartedDirectory(key, command, operationID)
	}
	limits := slices.DeleteFunc(slices.Clone(command.Limits), func(limit *api.Inode) bool {
		return head.Inode.GetKind() != limit.Kind || access.IsWithin(head.Inode, limit) ||
			command.RemovesOnlyReaders && access.AdmitsOnlyReadersOf(head.Inode, limit, command.TrustedUid)
	})
	restricted := &api.Entry{
		Inode: access.ApplyLimits(head.Inode, limits, command.TrustedUid), VersionId: operationID, Fence: head.Fence,
		ConflictId: head.ConflictId, Hidden: head.Hidden, SaveTime: head.SaveTime, User: head.User,
	}
	if access.HaveEqualPermissions(restricted.Inode, head.Inode) {
		return nil
	}
	var imposed *api.ImposedRestriction
	if held, isHeld := lease.Find(r, key); isHeld && !namespace.IsDirectory(head.Inode) {
		if imposed = record.Imposed; imposed.GetVersionId() != head.VersionId || head.Fence != held.Fence {
			imposed = &api.ImposedRestriction{BaseVersionId: head.VersionId, Unrestricted: access.ExtractPermissions(head.Inode)}
		}
		imposed.VersionId, restricted.Fence = operationID, held.Fence
		for _, limit := range limits {
			imposed.Limits = access.AppendLimit(imposed.Limits, limit)
		}
	}
	r.names.writeHead(key, restricted)
	r.setImposed(key, imposed)
	r.putOutcome(operationID, &api.OutcomeRecord{})
	return nil
}

// restrictDepartedDirectory leaves the restriction of a directory that is no longer at key in the history of key,
// where restrictRestoredDirectory finds it. The error tells the caller to look for a directory that has moved.
func (r *restrictor) restrictDepartedDirectory(key namespace.Key, command *api.RestrictCommand, operationID string) *api.HubError {
	last := r.History().findLastOfDirectory(key, command.FileId)
	if !namespace.IsDirectory(last) {
		return nil
	}
	if restricted := access.ApplyLimits(last, command.Limits, command.TrustedUid); !access.HaveEqualPermissions(restricted, last) {
		r.names.appendHistory(key, &api.Entry{Inode: restricted, VersionId: operationID, SaveTime: r.command.Time})
	}
	return NewError(api.HubError_NOT_FOUND, "%q is no longer the directory %s", key, command.FileId)
}

func (r *restrictor) setImposed(key namespace.Key, imposed *api.ImposedRestriction) {
	record := r.getName(key)
	record.Imposed = imposed
	r.putRecord(joinKey(prefixName, key), record)
}

// mergeImposedRestrictions rebases the mutations whose office has not seen a restriction that restrictHead has written under
// its lease, and keeps that restriction in their saves. It ends with the lease, or with a change of permissions that knows of it.
func (k *permissionKeeper) mergeImposedRestrictions() {
	isUnaware := map[namespace.Key]bool{}
	for _, m := range k.group.mutations {
		record := k.getName(m.key)
		imposed, head := record.Imposed, record.Head
		if imposed == nil || !m.isFenceCurrent {
			continue
		}
		if _, isVisited := isUnaware[m.key]; !isVisited {
			// A rename would take the unrestricted file to another name.
			last := m
			for _, later := range k.group.mutations {
				if later.key == m.key {
					last = later
				}
			}
			isUnaware[m.key] = m.BaseVersionId == imposed.BaseVersionId && head.VersionId == imposed.VersionId
			if isUnaware[m.key] && (last.Inode != nil || !slices.ContainsFunc(last.Moves, func(move *api.Move) bool { return !move.IsArrival })) {
				m.Mutation = proto.CloneOf(m.Mutation)
				m.BaseVersionId = head.VersionId
			}
		}
		isInherited := m.Inode != nil && access.HaveEqualPermissions(m.Inode, imposed.Unrestricted) &&
			(!m.ChangesPermissions || m.Inode.ContentId != head.Inode.GetContentId())
		switch {
		case m.Fence != head.Fence, m.ChangesPermissions && !isUnaware[m.key] && !isInherited:
			k.restrictions.setImposed(m.key, nil)
		case m.Inode != nil && (isUnaware[m.key] || isInherited):
			m.Mutation = proto.CloneOf(m.Mutation)
			m.Inode = access.ApplyLimits(m.Inode, imposed.Limits, m.User.GetUid())
		}
	}
}
