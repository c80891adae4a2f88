package state

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
)

// isUncontested reports whether a rejected group can take effect whole. Of the salvaged requests only a replay can,
// because the others lack the deletions of their groups.
func (r *rejection) isUncontested(byKey map[namespace.Key][]*mutation) bool {
	if r.group.mustTakeEffect {
		return true
	}
	if r.group.revision < 2 || r.group.isPart || r.sets.hasContestedSet() || r.group.salvaged && r.group.known == nil && (!r.group.isReplay || r.hasSkippedCopy()) {
		return false
	}
	for key, mutations := range byKey {
		head := r.getName(key).Head.Inode
		if slices.ContainsFunc(mutations, func(m *mutation) bool { return m.Mode == api.Mutation_RECOVERY }) ||
			!isTransient(mutations) && (!r.isUncontended(mutations[0]) || slices.ContainsFunc(mutations, func(m *mutation) bool { return !m.canReplace(head) })) {
			return false
		}
	}
	return true
}

// hasSkippedCopy reports whether an earlier salvage has taken a put of the group, and has not applied it to its name.
func (r *rejection) hasSkippedCopy() bool {
	return len(r.group.mutations) > 0 && slices.ContainsFunc(r.groupMutations, func(requested *api.Mutation) bool {
		put := &mutation{Mutation: requested, key: namespace.DecodeKey(requested.Key)}
		// The salvage of a flush record has another edit session, so only its version identifies it.
		isTaken := !slices.ContainsFunc(r.group.mutations, func(m *mutation) bool { return m.Mutation == requested }) || r.group.revision >= 4 && r.hasKey(r.sessionCopies.formatCopiedKey(put))
		return namespace.HasContents(requested.Inode) && isTaken && r.findVersion(put.key, requested.VersionId) == nil
	})
}

// isTransient reports whether the mutations of a name create it and remove it again, and so need nothing of its head.
func isTransient(mutations []*mutation) bool {
	return mutations[0].BaseVersionId == "" && mutations[len(mutations)-1].Inode == nil
}

// applyUncontested applies a rejected group like an accepted one, and also keeps its saves as applied copies.
func (r *rejection) applyUncontested(keys []namespace.Key, byKey map[namespace.Key][]*mutation) {
	for _, key := range keys {
		mutations := byKey[key]
		if r.isUncontended(mutations[0]) {
			r.applyUncontestedName(key, mutations)
			continue
		}
		last := mutations[len(mutations)-1]
		if r.group.findAppliedSet(last) != nil { // a journal that the group has created and deleted
			continue
		}
		for _, m := range mutations {
			m.isSave = m.isSave || m != last && m.MustBeKept
		}
		r.keepSavesOfKey(key, mutations)
	}
}

func (r *rejection) applyUncontestedName(key namespace.Key, mutations []*mutation) {
	base := mutations[0].BaseVersionId
	if base == "" {
		r.sessionCopies.freezeCopies(mutations, nil)
	}
	// The caller's own grant stays current, so that the fences in a history never fall.
	held, isHeld := lease.Find(r, key)
	if r.isResent {
		held.Fence = mutations[0].Fence
	} else if !isHeld {
		held.Fence = r.AllocateFence()
	}
	for _, m := range mutations {
		if m.Inode == nil && m.Replaced != nil { // no later save derives from what this client has removed unseen
			r.sessionCopies.freezeCopies([]*mutation{m}, nil)
		}
		if m.Inode != nil && r.findVersion(key, m.VersionId) != nil { // the office's other machine has sent it
			continue
		}
		if m.isSave && !r.sessionCopies.isAlreadyKept(m) {
			r.sessionCopies.writeSessionCopy(m, base, api.Conflict_LEASE_LOST, true)
		}
		r.writer.applyMutation(m, held.Fence)
		r.preserver.preserveVersions(m)
	}
	if last := mutations[len(mutations)-1]; !last.isSave {
		r.sessionCopies.freezeCopies(mutations, last.Inode)
	}
}
