package state

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
)

// isUncontended reports whether the head is the base of first, the group's first mutation of a name, and no other lease session holds it.
// A name with a file that was saved beneath a rejected restriction is always contended.
func (g *group) isUncontended(first *mutation) bool {
	held, isHeld := lease.Find(g, first.key)
	isFree := !isHeld || held.Holder == g.holder && (!g.salvaged || g.isReplay())
	if g.isResent { // the lease table may be older than the first outcome
		isFree = first.Fence != 0
	}
	return isFree && g.getName(first.key).Head.VersionId == first.BaseVersionId &&
		!slices.ContainsFunc(g.mutations, func(m *mutation) bool { return m.key == first.key && m.FollowsRejectedRestriction })
}

func (g *group) keepSavesOfKey(key namespace.Key, mutations []*mutation) (isLastApplied bool) {
	base := mutations[0].BaseVersionId
	head := g.getName(key).Head
	held, isHeld := lease.Find(g, key)
	if g.isResent {
		held.Fence, isHeld = mutations[0].Fence, true
	}
	// Offices may have files in a directory that a lost hub linked here. If the holder makes it too, the two merge.
	isUncontended := g.isUncontended(mutations[0]) || head.Inode == nil && g.precedesRestore(mutations[0].Fence) && mutations[0].isNewDirectory(nil)
	cause := api.Conflict_LEASE_LOST
	if base == "" && mutations[0].Mode != api.Mutation_RECOVERY {
		g.freezeCopies(mutations, nil)
		if head.Inode != nil {
			cause = api.Conflict_NAME_COLLISION
		}
	}
	lastAppliedIndex := -1
	for index, m := range mutations {
		current := g.getName(key).Head
		isLastApplied = false
		if m.Inode == nil && m.Replaced != nil { // no later save derives from what this client has removed unseen
			g.freezeCopies([]*mutation{m}, nil)
		}
		isNewDirectory := m.isNewDirectory(current.Inode) && m.DirectoryGeneration >= current.DirectoryGeneration
		if !isNewDirectory && (!m.isSave || g.isAlreadyKept(m)) {
			continue
		}
		isLastApplied = isUncontended && m.Mode != api.Mutation_RECOVERY && m.canReplace(current.Inode)
		if m.isSave {
			g.writeSessionCopy(m, base, cause, isLastApplied)
		} else if !isLastApplied && key != namespace.RootKey {
			g.linkUnderConflictName(m)
		}
		if isLastApplied {
			// The caller's own grant stays current, so that the fences in a history never fall.
			if !isHeld && lastAppliedIndex < 0 {
				held.Fence = g.AllocateFence()
			}
			g.applyMutation(m, held.Fence)
			lastAppliedIndex = index
		}
	}
	if last := mutations[len(mutations)-1]; !last.isSave {
		g.freezeCopies(mutations, last.Inode)
	}
	for index, m := range mutations {
		hasReplaced := index <= lastAppliedIndex || g.revision == 0 && lastAppliedIndex >= 0
		// The hub may have applied m before it was restored from the archive, so later versions may derive from m.
		if hasReplaced || g.precedesRestore(m.Fence) || g.isResent && len(g.outcome.Copies) < len(g.resentCopies) {
			g.preserveVersions(m)
		}
	}
	return isLastApplied
}

func (g *group) linkUnderConflictName(m *mutation) {
	g.reportCopy(g.writeCopy(&api.Conflict{
		Id: deriveDirectoryConflictID(m), Original: m.Key,
		User: m.User, SaveTime: m.SaveTime, Cause: api.Conflict_NAME_COLLISION,
	}, m.newVersion(0)))
	g.setDirectoryGeneration(m.key, m.DirectoryGeneration+1)
}

// setDirectoryGeneration keeps the first position of a directory from a backup, which restoreSubdirectories needs.
func (g *group) setDirectoryGeneration(key namespace.Key, generation uint64) {
	g.updateHead(key, func(record *api.NameRecord) {
		if record.Head.DirectoryGeneration = generation; g.isResent && g.GetBackupRestorePosition() != 0 && namespace.IsDirectory(record.Head.Inode) {
			record.Head.FirstPosition = getFirstPosition(record.Head)
		}
	})
}

func deriveDirectoryConflictID(m *mutation) string {
	return identifier.Derive("directory", m.Inode.FileId)
}
