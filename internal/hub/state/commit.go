package state

import (
	"cmp"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
)

// ListMutationKeys returns the distinct keys of mutations in order.
func ListMutationKeys(mutations []*api.Mutation) []namespace.Key {
	var keys []namespace.Key
	for _, mutation := range mutations {
		if key := namespace.DecodeKey(mutation.Key); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

func (c *change) commitGroup(command *api.CommitCommand) *api.HubError {
	request := command.Request
	keys := ListMutationKeys(request.Mutations)
	outcome := c.GetOutcome(c.holder.Office, request.OperationId)
	if outcome == nil {
		if err := c.checkEpoch(); err != nil && !request.Salvaged {
			return err
		}
		if err := c.checkVerified(request); err != nil {
			return err
		}
		if err := c.checkTreesAreDescribed(request); err != nil && !command.Reject {
			return err
		}
		apply := func() { outcome = c.applyGroup(request, selectVerdict(command.Reject)).outcome }
		if command.PreviousEpoch != nil {
			apply = func() { outcome = c.keepPreviousEpoch(command) }
		}
		if c.blockIfLocked(keys...) || c.runBehindBarrier(apply) == nil {
			return nil
		}
		c.putOutcome(request.OperationId, outcome)
	}
	c.result.Commit = &api.CommitResponse{Rejected: outcome.Rejected, AppliedWhole: outcome.AppliedWhole}
	for _, key := range outcome.Copies {
		keys = append(keys, namespace.DecodeKey(key))
	}
	for index, key := range keys {
		c.result.Commit.Entries = append(c.result.Commit.Entries, c.getCurrentEntry(key))
		if index == 0 || key.DirectoryID != keys[index-1].DirectoryID {
			c.reportRestoration(key.DirectoryID)
		}
	}
	return nil
}

func (c *change) getCurrentEntry(key namespace.Key) *api.Entry {
	if name := c.nameIndex[key]; name != nil {
		return name.after
	}
	return completeEntry(key, c.getName(key).Head, c.shard.FeedPosition)
}

func (c *change) putOutcome(operationID string, outcome *api.OutcomeRecord) {
	c.putRecord(joinParts(prefixOutcome, c.holder.Office, operationID), outcome)
}

// verdict is what the coordinator of a group knows of its other shard.
type verdict int

const (
	verdictOpen        verdict = iota // there is none, or it can accept its part
	verdictUncontested                // the group is rejected, and nobody contests the other part
	verdictContested                  // the group is rejected, and the other part may not take effect
)

func selectVerdict(isContested bool) verdict {
	if isContested {
		return verdictContested
	}
	return verdictOpen
}

// group is a commit group during its log entry.
type group struct {
	*change
	mutations []*mutation // without the skipped ones
	salvaged  bool
	isPart    bool // see verdictContested
	isWhole   bool // the group is rejected, and takes effect with its renames and deletions
	outcome   *api.OutcomeRecord
	revision  uint32            // see api.MutationRevision
	known     *api.KnownOutcome // nil unless the group is resent, trusted or not

	requestedSets  []*api.FileSet
	sets           []*fileSet // those of requestedSets that must be checked
	isSetContested bool
	lacksTreeSave  bool // the group is salvaged, and the hub has all its saves
}

type mutation struct {
	*api.Mutation
	key              namespace.Key
	isFenceCurrent   bool
	isCompanion      bool   // never a directory, whose entries would be lost with it
	isSave           bool   // a file or symlink that must survive a rejection
	skippedVersionID string // see skipLostVersions

	replacesUnknownHead bool // of a companion
}

func (m *mutation) isNewDirectory(head *api.Inode) bool {
	return head.GetFileId() != m.GetInode().GetFileId() && namespace.IsDerivedDirectory(m.key, m.Inode, m.DirectoryGeneration)
}

// canReplace reports whether m keeps directories linked exactly once if it replaces head.
// Only RemoveDirectory and MoveDirectory unlink one.
func (m *mutation) canReplace(head *api.Inode) bool {
	if namespace.IsDirectory(head) {
		return namespace.IsDirectory(m.Inode) && m.Inode.FileId == head.FileId
	}
	return !namespace.IsDirectory(m.Inode) || m.isNewDirectory(head)
}

// isAuthorized reports whether m may replace head, whatever its base.
func (m *mutation) isAuthorized(head *api.Inode) bool {
	return m.isFenceCurrent && m.Mode != api.Mutation_RECOVERY && m.canReplace(head)
}

func (m *mutation) newVersion(fence uint64) *api.Entry {
	return &api.Entry{
		Inode: m.Inode, VersionId: m.VersionId, Fence: fence, SaveTime: m.SaveTime, User: m.User, Client: m.Client,
		RenamedTo: m.RenamedTo, RemovedPermissions: m.RemovedPermissions,
	}
}

func (c *change) applyGroup(request *api.CommitRequest, otherShard verdict) *group {
	g := &group{change: c, salvaged: request.Salvaged, isPart: otherShard == verdictContested, outcome: &api.OutcomeRecord{}}
	g.isResent, g.resentCopies = c.IsTrusted(c.holder.Office, request), request.Outcome.GetCopies()
	g.groupMutations, g.known, g.requestedSets = request.Mutations, request.Outcome, request.FileSets
	g.copyLimits = request.CopyLimits
	if len(request.Mutations) > 0 {
		if g.revision = request.Mutations[0].Revision; request.Mutations[0].WitnessedPosition != 0 {
			g.restoreWitnessedHeads()
			return g
		}
	}
	for _, requested := range request.Mutations {
		m := &mutation{Mutation: requested, key: namespace.DecodeKey(requested.Key)}
		if m.carriesOnlyDisplacedVersion() {
			g.keepDisplacedVersion(m)
			continue
		}
		m.isCompanion = m.Companion && !namespace.IsDirectory(m.Inode)
		m.isSave = m.IsSave && m.Inode != nil && !namespace.IsDirectory(m.Inode)
		m.isFenceCurrent = g.checkFence(m)
		if (!g.isSuperseded(m) || g.continuesSalvagedJournal(m)) && !g.isDirectoryKnown(m) && !isForbiddenWidening(requested, g.getName(m.key).Head.Inode) {
			g.mutations = append(g.mutations, m)
		}
	}
	g.skipLostVersions()
	g.mergeImposedRestrictions()
	g.loadFileSets(request.FileSets)
	g.isSetContested = g.hasContestedSet()
	g.outcome.Rejected = otherShard != verdictOpen || g.isSetContested || g.isResent && g.salvaged || !g.isAcceptable() || g.hasOutdatedResolution()
	if g.outcome.Rejected {
		g.discardResolution()
		g.promoteRestrictions()
		tookEffect := g.keepSaves() && !g.isPart
		g.outcome.AppliedWhole = g.isWhole
		for _, m := range g.mutations {
			if m.isCompanion {
				g.applyCompanion(m, tookEffect)
			}
		}
	} else {
		for _, m := range g.mutations {
			if m.isCompanion {
				g.applyCompanion(m, true)
			} else {
				g.applyMutation(m, m.Fence)
				g.preserveVersions(m)
				g.recordResolution(m)
			}
		}
	}
	g.keepDirectoryStreams()
	for _, m := range g.mutations {
		g.recordSequence(m)
	}
	if g.revision > 0 && (g.outcome.Rejected || g.known != nil) {
		g.completeSetCopies()
	}
	g.keepPermissions()
	return g
}

// checkFence reports whether the fence of m is current, or was when the group was first applied or prepared.
func (g *group) checkFence(m *mutation) bool {
	if g.isResent { // companions are resent in any order
		return m.Fence != 0 && (!m.isCompanion || m.Fence >= g.getName(m.key).Head.Fence)
	}
	// A restore can drop the leases of a prepared transaction.
	return !g.salvaged && lease.Materialize(g, m.key, g.holder, m.Fence) || g.result.FinishedID != "" && !m.isCompanion
}

func (g *group) formatEditKey(editSessionID string, key namespace.Key) string {
	return joinParts(prefixEdit, g.holder.Office, editSessionID, key.DirectoryID, key.Name)
}

// getEdit returns nil if nothing is recorded for the edit session and key of m.
func (g *group) getEdit(m *mutation) *api.EditRecord {
	if m.EditSessionId == "" {
		return nil
	}
	return getRecord[api.EditRecord](g.View, g.formatEditKey(m.EditSessionId, m.key))
}

func (g *group) updateEdit(m *mutation, update func(*api.EditRecord)) {
	if m.EditSessionId == "" {
		return
	}
	edit := g.getEdit(m)
	if edit == nil {
		edit = &api.EditRecord{}
	}
	update(edit)
	g.putRecord(g.formatEditKey(m.EditSessionId, m.key), edit)
}

func (g *group) isSuperseded(m *mutation) bool {
	return slices.ContainsFunc([]string{m.EditSessionId, m.SalvagedSessionId}, func(editSessionID string) bool {
		if editSessionID == "" {
			return false
		}
		edit := getRecord[api.EditRecord](g.View, g.formatEditKey(editSessionID, m.key))
		return edit != nil && m.Sequence <= edit.Sequence
	})
}

// recordSequence makes the shard skip m and its predecessors when they are sent again, also as a salvaged flush record.
func (g *group) recordSequence(m *mutation) {
	flushed := &mutation{Mutation: &api.Mutation{EditSessionId: m.FlushSessionId, Sequence: m.FlushSequence}, key: m.key}
	for _, recorded := range []*mutation{m, flushed} {
		g.updateEdit(recorded, func(edit *api.EditRecord) { edit.Sequence = max(edit.Sequence, recorded.Sequence) })
	}
}

// isDirectoryKnown reports whether m creates a directory that has been linked before.
func (g *group) isDirectoryKnown(m *mutation) bool {
	if !namespace.IsDirectory(m.Inode) {
		return false
	}
	head := g.getName(m.key).Head
	if head.GetInode().GetFileId() == m.Inode.FileId {
		return m.BaseVersionId == ""
	}
	return m.isNewDirectory(head.Inode) && m.DirectoryGeneration < head.DirectoryGeneration
}

func (g *group) isAcceptable() bool {
	heads := map[namespace.Key]*api.Entry{}
	for _, m := range g.mutations {
		head := heads[m.key]
		if head == nil {
			head = g.getName(m.key).Head
		}
		if m.isAuthorized(head.Inode) && (m.isCompanion || m.Mode == api.Mutation_NORMAL && m.BaseVersionId == head.VersionId && !m.FollowsRejectedRestriction) {
			heads[m.key] = m.newVersion(m.Fence)
		} else if !m.isCompanion {
			return false
		}
	}
	return true
}

// isReplacedLater keeps the deletion in a save by rename out of the history.
func (g *group) isReplacedLater(m *mutation) bool {
	return slices.ContainsFunc(g.mutations[slices.Index(g.mutations, m)+1:], func(later *mutation) bool {
		return later.key == m.key && later.Inode != nil && later.isCompanion == m.isCompanion && later.Fence == m.Fence && later.Mode == m.Mode
	})
}

func (g *group) applyMutation(m *mutation, fence uint64) {
	g.recordMoves(m.key, m.Moves...)
	if m.Inode == nil && (g.getName(m.key).Head.Inode == nil || g.isReplacedLater(m)) {
		return
	}
	if g.precedesRestore(fence) { // its base may have been resent late, and applied under a new fence
		fence = max(fence, g.getName(m.key).Head.Fence)
	}
	version := m.newVersion(fence)
	if g.isResent && g.revision > 0 {
		version.FirstPosition = cmp.Or(m.WitnessedPosition, g.known.GetFirstPosition())
		g.releaseOutdatedLease(m.key, fence)
	}
	if namespace.IsDerivedDirectory(m.key, m.Inode, m.DirectoryGeneration) {
		version.DirectoryGeneration = m.DirectoryGeneration
	}
	g.splitFileID(m, version)
	g.writeHead(m.key, version)
}
