package state

import (
	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
)

// groupApplier has the components that apply one commit group. Each refers only to those of applier, and to those that are listed before it.
type groupApplier struct {
	change *change
	names  *nameTable
	leases *leaseTable
	copies *copyWriter

	group         *group
	edits         editTable
	writer        mutationWriter
	sessionCopies sessionCopier
	sets          setChecker
	placer        setPlacer
	streams       streamKeeper
	preserver     preserver
	setCopies     setCopier
	sharedCopies  sharedCopier
	rejection     rejection
	permissions   permissionKeeper
	witnesses     cachedCommitRestorer
}

// applyGroup returns the group with its outcome.
func (c *committer) applyGroup(request *api.CommitRequest, otherShard verdict) *group {
	g := &group{
		salvaged: request.Salvaged, isPart: otherShard == verdictContested, outcome: &api.OutcomeRecord{}, known: request.Outcome, requestedSets: request.FileSets,
		mustTakeEffect: request.MustTakeEffect,
		sharedSaves:    request.SharedSaves, isReplay: request.Salvaged && c.command.GetCommit() == nil, // no other salvaged group is part of a transaction
	}
	c.isResent, c.groupMutations, c.stems = c.Offices().IsTrusted(c.holder.Office, request), request.Mutations, selectStemRule(request.Mutations)
	c.copies.beginGroup(request)
	a := c.newGroupApplier(g)
	a.applyRequest(request, otherShard)
	a.edits.recordNewDirectory(request)
	return g
}

func (c *committer) newGroupApplier(g *group) *groupApplier {
	a := &groupApplier{change: c.change, names: c.names, leases: c.leases, copies: c.copies, group: g}
	a.edits = editTable{change: c.change}
	a.writer = mutationWriter{change: c.change, names: c.names, leases: c.leases, group: g}
	a.sessionCopies = sessionCopier{change: c.change, copies: c.copies, group: g, edits: &a.edits, writer: &a.writer}
	a.sets = setChecker{change: c.change, group: g, sessionCopies: &a.sessionCopies}
	a.placer = setPlacer{change: c.change, names: c.names, copies: c.copies, directories: c.directories, group: g, sessionCopies: &a.sessionCopies, sets: &a.sets}
	a.streams = streamKeeper{change: c.change, copies: c.copies, group: g, edits: &a.edits, sessionCopies: &a.sessionCopies}
	a.preserver = preserver{change: c.change, names: c.names, copies: c.copies, group: g, placer: &a.placer, streams: &a.streams}
	a.setCopies = setCopier{change: c.change, names: c.names, copies: c.copies, group: g, edits: &a.edits, sessionCopies: &a.sessionCopies, sets: &a.sets, placer: &a.placer, preserver: &a.preserver}
	a.sharedCopies = sharedCopier{change: c.change, names: c.names, copies: c.copies, directories: c.directories, group: g, sessionCopies: &a.sessionCopies, preserver: &a.preserver}
	a.rejection = rejection{change: c.change, copies: c.copies, group: g, writer: &a.writer, sessionCopies: &a.sessionCopies, sets: &a.sets, preserver: &a.preserver, setCopies: &a.setCopies, sharedCopies: &a.sharedCopies}
	a.permissions = permissionKeeper{change: c.change, names: c.names, copies: c.copies, restrictions: c.restrictions, group: g, sessionCopies: &a.sessionCopies}
	a.witnesses = cachedCommitRestorer{change: c.change, names: c.names, copies: c.copies, directories: c.directories, group: g, writer: &a.writer, preserver: &a.preserver}
	return a
}

func (a *groupApplier) applyRequest(request *api.CommitRequest, otherShard verdict) {
	if len(request.Mutations) > 0 {
		if a.group.revision = request.Mutations[0].Revision; request.Mutations[0].CachedCommitPosition != 0 {
			a.witnesses.restoreCachedHeads()
			return
		}
	}
	for _, requested := range request.Mutations {
		m := &mutation{Mutation: requested, key: namespace.DecodeKey(requested.Key)}
		if m.carriesOnlyDisplacedVersion() {
			a.preserver.keepDisplacedVersion(m)
			continue
		}
		m.isCompanion = m.Companion && !namespace.IsDirectory(m.Inode)
		m.isSave = m.IsSave && m.Inode != nil && !namespace.IsDirectory(m.Inode)
		m.isFenceCurrent = a.checkFence(m)
		if (!a.edits.isSuperseded(m) || a.setCopies.continuesSalvagedJournal(m)) && !a.isDirectoryKnown(m) && !isForbiddenWidening(requested, a.change.getName(m.key).Head.Inode) {
			a.group.mutations = append(a.group.mutations, m)
		}
	}
	a.skipLostVersions()
	a.permissions.mergeImposedRestrictions()
	a.sets.loadFileSets(request.FileSets)
	a.group.outcome.Rejected = otherShard != verdictOpen || a.sets.hasContestedSet() || a.change.isResent && a.group.salvaged || !a.isAcceptable() || a.hasOutdatedResolution()
	if a.group.outcome.Rejected {
		a.group.discardResolution()
		a.permissions.promoteRestrictions()
		tookEffect := a.rejection.keepSaves() && !a.group.isPart
		a.group.outcome.AppliedWhole = a.group.isWhole
		for _, m := range a.group.mutations {
			if m.isCompanion {
				a.applyCompanion(m, tookEffect)
			}
		}
	} else {
		for _, m := range a.group.mutations {
			if m.isCompanion {
				a.applyCompanion(m, true)
			} else {
				a.applyAccepted(m)
				a.preserver.preserveVersions(m)
				a.recordResolution(m)
			}
		}
	}
	a.streams.keepDirectoryStreams()
	for _, m := range a.group.mutations {
		a.edits.recordSequence(m)
	}
	if a.group.revision > 0 && (a.group.outcome.Rejected || a.group.known != nil) {
		a.setCopies.completeSetCopies()
	}
	a.permissions.keepPermissions()
	a.listDiscardedDeletions()
}

// checkFence reports whether the fence of m is current, or was when the group was first applied or prepared.
func (a *groupApplier) checkFence(m *mutation) bool {
	if a.change.isResent { // companions are resent in any order
		return m.Fence != 0 && (!m.isCompanion || m.Fence >= a.change.getName(m.key).Head.Fence)
	}
	// A restore can drop the leases of a prepared transaction.
	return !a.group.salvaged && lease.Materialize(a.leases, m.key, a.change.holder, m.Fence) || a.change.result.FinishedID != "" && !m.isCompanion
}

// isDirectoryKnown reports whether m creates a directory that has been linked before.
func (a *groupApplier) isDirectoryKnown(m *mutation) bool {
	if !namespace.IsDirectory(m.Inode) {
		return false
	}
	head := a.change.getName(m.key).Head
	if head.GetInode().GetFileId() == m.Inode.FileId {
		return m.BaseVersionId == ""
	}
	return m.isNewDirectory(head.Inode) && m.DirectoryGeneration < head.DirectoryGeneration
}

func (a *groupApplier) isAcceptable() bool {
	heads := map[namespace.Key]*api.Entry{}
	for _, m := range a.group.mutations {
		head := heads[m.key]
		if head == nil {
			head = a.change.getName(m.key).Head
		}
		isAuthorized := m.isAuthorized(head.Inode) || m.isFenceCurrent && m.displaces(head.Inode)
		if isAuthorized && (m.isCompanion || m.Mode == api.Mutation_NORMAL && m.BaseVersionId == head.VersionId && !m.isMarkedContested()) {
			heads[m.key] = m.newVersion(m.Fence)
		} else if !m.isCompanion {
			return false
		}
	}
	return true
}
