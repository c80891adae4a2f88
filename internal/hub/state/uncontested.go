package state

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
)

// isUncontested reports whether a rejected group can take effect whole. Of the salvaged requests only a replay can,
// because the others lack the deletions of their groups.
func (g *group) isUncontested(byKey map[namespace.Key][]*mutation) bool {
	if g.revision < 2 || g.isPart || g.isSetContested || g.salvaged && g.known == nil && (!g.isReplay() || g.hasSkippedCopy()) {
		return false
	}
	for key, mutations := range byKey {
		head := g.getName(key).Head.Inode
		if slices.ContainsFunc(mutations, func(m *mutation) bool { return m.Mode == api.Mutation_RECOVERY }) ||
			!isTransient(mutations) && (!g.isUncontended(mutations[0]) || slices.ContainsFunc(mutations, func(m *mutation) bool { return !m.canReplace(head) })) {
			return false
		}
	}
	return true
}

// isReplay reports whether the group is salvaged whole, on behalf of the lease session that it was made in.
// No other salvaged group is part of a transaction.
func (g *group) isReplay() bool { return g.salvaged && g.command.GetCommit() == nil }

// hasSkippedCopy reports whether an earlier salvage has taken a put of the group, and has not applied it to its name.
func (g *group) hasSkippedCopy() bool {
	return len(g.mutations) > 0 && slices.ContainsFunc(g.groupMutations, func(requested *api.Mutation) bool {
		put := &mutation{Mutation: requested, key: namespace.DecodeKey(requested.Key)}
		// The salvage of a flush record has another edit session, so only its version identifies it.
		isTaken := !slices.ContainsFunc(g.mutations, func(m *mutation) bool { return m.Mutation == requested }) || g.revision >= 4 && g.hasKey(g.formatCopiedKey(put))
		return namespace.HasContents(requested.Inode) && isTaken && g.findVersion(put.key, requested.VersionId) == nil
	})
}

// isTransient reports whether the mutations of a name create it and remove it again, and so need nothing of its head.
func isTransient(mutations []*mutation) bool {
	return mutations[0].BaseVersionId == "" && mutations[len(mutations)-1].Inode == nil
}

// applyUncontested applies a rejected group like an accepted one, and also keeps its saves as applied copies.
func (g *group) applyUncontested(keys []namespace.Key, byKey map[namespace.Key][]*mutation) {
	for _, key := range keys {
		mutations := byKey[key]
		if g.isUncontended(mutations[0]) {
			g.applyUncontestedName(key, mutations)
			continue
		}
		last := mutations[len(mutations)-1]
		if findAppliedSet(g, last) != nil { // a journal that the group has created and deleted
			continue
		}
		for _, m := range mutations {
			m.isSave = m.isSave || m != last && m.MustBeKept
		}
		g.keepSavesOfKey(key, mutations)
	}
}

func (g *group) applyUncontestedName(key namespace.Key, mutations []*mutation) {
	base := mutations[0].BaseVersionId
	if base == "" {
		g.freezeCopies(mutations, nil)
	}
	// The caller's own grant stays current, so that the fences in a history never fall.
	held, isHeld := lease.Find(g, key)
	if g.isResent {
		held.Fence = mutations[0].Fence
	} else if !isHeld {
		held.Fence = g.AllocateFence()
	}
	for _, m := range mutations {
		if m.Inode == nil && m.Replaced != nil { // no later save derives from what this client has removed unseen
			g.freezeCopies([]*mutation{m}, nil)
		}
		if m.Inode != nil && g.findVersion(key, m.VersionId) != nil { // the office's other machine has sent it
			continue
		}
		if m.isSave && !g.isAlreadyKept(m) {
			g.writeSessionCopy(m, base, api.Conflict_LEASE_LOST, true)
		}
		g.applyMutation(m, held.Fence)
		g.preserveVersions(m)
	}
	if last := mutations[len(mutations)-1]; !last.isSave {
		g.freezeCopies(mutations, last.Inode)
	}
}
