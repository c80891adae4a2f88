package state

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
)

// isUncontended reports whether the head is the base of first, the group's first mutation of a name, and no other lease session holds it.
// A name that the office has marked as contested is always contended, and so is each name in a group with a shared set.
func (r *rejection) isUncontended(first *mutation) bool {
	held, isHeld := lease.Find(r, first.key)
	isFree := !isHeld || held.Holder == r.holder && (!r.group.salvaged || r.group.isReplay)
	if r.isResent { // the lease table may be older than the first outcome
		isFree = first.Fence != 0
	}
	return isFree && !r.hasLostSharedSet() && r.getName(first.key).Head.VersionId == first.BaseVersionId &&
		!slices.ContainsFunc(r.group.mutations, func(m *mutation) bool { return m.key == first.key && m.isMarkedContested() })
}

// changesSharedSet reports whether the group changes a shared set for the first time, and so may only take effect whole.
func (r *rejection) changesSharedSet() bool {
	return !r.group.isReplay && !r.isResent && !r.group.mustTakeEffect && slices.ContainsFunc(r.group.mutations, func(m *mutation) bool { return m.SharedSet != nil })
}

// hasLostSharedSet reports whether another office has taken a shared set that the group changes, and may have relied on any member as it was.
// A group from before a restore is rejected for another reason, but its part in another shard may have been contested.
func (r *rejection) hasLostSharedSet() bool {
	return r.changesSharedSet() && slices.ContainsFunc(r.group.mutations, func(m *mutation) bool {
		return m.SharedSet != nil && (r.group.isPart || !r.precedesRestore(m.Fence) && !r.hasKeptSharedSet(m))
	})
}

// hasKeptSharedSet reports whether the lease under which m has changed its shared set is still current, and no earlier change
// under it has gone to a copy. Only the shard of the primary knows that.
func (r *rejection) hasKeptSharedSet(m *mutation) bool {
	set := m.SharedSet
	return r.group.revision >= 5 && !r.group.salvaged && r.containsDirectory(set.Key.DirectoryId) &&
		lease.IsCurrent(r, namespace.DecodeKey(set.Key), r.holder, set.Fence) &&
		!r.hasKey(joinParts(prefixCopied, "primary", deriveSharedCopyID(m.Mutation)))
}

func (r *rejection) keepSavesOfKey(key namespace.Key, mutations []*mutation) (isLastApplied bool) {
	base := mutations[0].BaseVersionId
	head := r.getName(key).Head
	held, isHeld := lease.Find(r, key)
	if r.isResent {
		held.Fence, isHeld = mutations[0].Fence, true
	}
	// Offices may have files in a directory that a lost hub linked here. If the holder makes it too, the two merge.
	isUncontended := r.isUncontended(mutations[0]) || head.Inode == nil && r.precedesRestore(mutations[0].Fence) && mutations[0].isNewDirectory(nil)
	cause := api.Conflict_LEASE_LOST
	if base == "" && mutations[0].Mode != api.Mutation_RECOVERY {
		r.sessionCopies.freezeCopies(mutations, nil)
		if head.Inode != nil {
			cause = api.Conflict_NAME_COLLISION
		}
	}
	lastAppliedIndex := -1
	for index, m := range mutations {
		current := r.getName(key).Head
		isLastApplied = false
		if m.Inode == nil && m.Replaced != nil { // no later save derives from what this client has removed unseen
			r.sessionCopies.freezeCopies([]*mutation{m}, nil)
		}
		isNewDirectory := m.isNewDirectory(current.Inode) && m.DirectoryGeneration >= current.DirectoryGeneration
		if !isNewDirectory && (!m.isSave || r.sessionCopies.isAlreadyKept(m)) {
			continue
		}
		isLastApplied = isUncontended && m.Mode != api.Mutation_RECOVERY && m.canReplace(current.Inode)
		if m.isSave {
			r.sessionCopies.writeSessionCopy(m, base, cause, isLastApplied)
		} else if !isLastApplied && key != namespace.RootKey {
			r.sessionCopies.linkUnderConflictName(m)
		}
		if isLastApplied {
			// The caller's own grant stays current, so that the fences in a history never fall.
			if !isHeld && lastAppliedIndex < 0 {
				held.Fence = r.AllocateFence()
			}
			r.writer.applyMutation(m, held.Fence)
			lastAppliedIndex = index
		}
	}
	if last := mutations[len(mutations)-1]; !last.isSave {
		r.sessionCopies.freezeCopies(mutations, last.Inode)
	}
	for index, m := range mutations {
		hasReplaced := index <= lastAppliedIndex || r.group.revision == 0 && lastAppliedIndex >= 0
		// The hub may have applied m before it was restored from the archive, so later versions may derive from m.
		if hasReplaced || r.precedesRestore(m.Fence) || r.isResent && len(r.group.outcome.Copies) < len(r.copies.listResentCopies()) {
			r.preserver.preserveVersions(m)
		}
	}
	return isLastApplied
}

func (s *sessionCopier) linkUnderConflictName(m *mutation) {
	s.group.reportCopy(s.copies.writeCopy(&api.Conflict{
		Id: deriveDirectoryConflictID(m), Original: m.Key,
		User: m.User, SaveTime: m.SaveTime, Cause: api.Conflict_NAME_COLLISION,
	}, m.newVersion(0)))
	s.writer.setDirectoryGeneration(m.key, m.DirectoryGeneration+1)
}

func deriveDirectoryConflictID(m *mutation) string {
	return identifier.Derive("directory", m.Inode.FileId)
}
