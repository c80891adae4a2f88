package state

import (
	"cmp"
	"hash/fnv"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
)

const (
	// FeedPrefix starts the keys that a restore does not need.
	FeedPrefix = prefixFeed
	// ImportOffice holds a lease only for the commit that checks its fence, so a restore does not wait for it.
	ImportOffice = namespace.ImportOffice
	// RestoreSessionID is no office's, because it has a NUL byte. A restore gives each office a session with
	// this ID, which stands for the leases that the archive lacks. It expires like any other, and is deleted
	// when the office has resynchronized.
	RestoreSessionID = "restore\x00"

	// ExpiringWait is the remaining wait with which a session is archived before it expires.
	ExpiringWait = 1

	// generationShift separates the counters of two generations by more than one can use.
	generationShift = 40
)

// Restore adapts an archived state to the loss of later log entries: counters continue above any lost
// value, every catalog is reset, and each office must open its lease sessions again and resynchronize.
func Restore(store Store, restoration *api.Restoration) {
	c := &change{View: NewView(store), store: store}
	base, regrantWait := restoration.Generation<<generationShift, restoration.RegrantWait
	shard := c.getShard()
	previousBase, archivedPosition := shard.LastFence>>generationShift<<generationShift, shard.FeedPosition
	shard.LastFence, shard.FeedPosition, shard.FeedStart, shard.FeedBytes, shard.RestoreTime = base, base, base, 0, restoration.Time
	shard.RestoreFence, shard.CollectionGeneration = base, max(shard.CollectionGeneration, restoration.CollectionGeneration)
	for _, session := range c.ListSessions() {
		if holder := lease.DecodeHolder(session.Holder); session.RemainingWait <= ExpiringWait { // a lost entry may have revoked any of them
			session.MinReclaimGeneration = max(session.Generation, previousBase) + 1
			for _, grant := range c.ListGrants(holder) {
				c.DeleteLease(namespace.DecodeKey(grant.Key), holder)
			}
		}
		session.Generation, regrantWait = base, max(regrantWait, session.RemainingWait)
		c.putSession(session)
	}
	template := &api.SessionRecord{MinReclaimGeneration: previousBase + 1, ArchivedPosition: archivedPosition, RemainingWait: regrantWait}
	offices := c.ListOffices()
	if isBackup := restoration.CollectionGeneration != 0; isBackup {
		shard.UnknownOfficeSession, shard.EpochStart, shard.EpochId = template, base, restoration.CollectionGeneration
	} else if !slices.ContainsFunc(offices, c.MustResynchronize) {
		shard.UnknownOfficeSession = nil
	}
	c.putRecord(keyShard, shard)
	for _, office := range offices {
		holder := newRestoreHolder(office)
		session := cmp.Or(c.GetSession(holder), proto.CloneOf(template))
		session.Holder, session.RemainingWait = holder.Encode(), regrantWait
		c.putSession(session)
	}
}

// ListOffices returns the registered offices in ascending order.
func (v View) ListOffices() (offices []string) {
	v.scanKeys(prefixRegistration, func(key string) bool {
		offices = append(offices, strings.TrimSuffix(key[len(prefixRegistration):], terminator))
		return true
	})
	return offices
}

// SelectUnknownOffices returns those of offices that a restored backup lacks.
func (v View) SelectUnknownOffices(offices []string) []string {
	if v.getShard().UnknownOfficeSession == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(offices), func(office string) bool { return v.hasKey(joinParts(prefixRegistration, office)) })
}

// awaitUnknownOffices treats offices as if the backup had them. A wait that has ended does not start again.
func (c *change) awaitUnknownOffices(offices []string) {
	isWaiting := slices.ContainsFunc(c.ListOffices(), c.IsAwaited)
	for _, office := range c.SelectUnknownOffices(offices) {
		session := proto.CloneOf(c.shard.UnknownOfficeSession)
		if session.Holder = newRestoreHolder(office).Encode(); !isWaiting {
			session.RemainingWait = 0
		}
		c.putSession(session)
		c.putRecord(joinParts(prefixRegistration, office), &api.OfficeRegistration{})
	}
}

// extendRestoreWait starts the wait of a restored backup again, if the lost hub had a longer regrantWait. An office
// reports that before its first grant, so only a grant to another office can make it too late.
func (c *change) extendRestoreWait(regrantWait int64) {
	template := c.shard.UnknownOfficeSession
	if template == nil || regrantWait <= template.RemainingWait || !c.MustResynchronize(c.holder.Office) ||
		c.shard.LastFence > c.shard.RestoreFence && !slices.ContainsFunc(c.ListOffices(), c.IsAwaited) {
		return
	}
	c.shard.UnknownOfficeSession = proto.CloneOf(template)
	c.shard.UnknownOfficeSession.RemainingWait = regrantWait
	for _, session := range c.ListSessions() {
		if session.Holder.LeaseSessionId == RestoreSessionID {
			session.Serial, session.RemainingWait = session.Serial+1, regrantWait
			c.putSession(session)
		}
	}
}

func newRestoreHolder(office string) lease.Holder {
	return lease.Holder{Office: office, SessionID: RestoreSessionID}
}

// IsOfficeArchived reports whether a restore would wait for office.
func (v View) IsOfficeArchived(office string) bool {
	return getRecord[api.OfficeRegistration](v, joinParts(prefixRegistration, office)).GetIsArchived()
}

func (c *change) registerOffice(registration *api.OfficeRegistration) {
	defer c.reportOffices()
	if registration.UnknownOffices != nil {
		c.awaitUnknownOffices(registration.UnknownOffices)
	} else if !c.IsOfficeArchived(c.holder.Office) {
		c.putRecord(joinParts(prefixRegistration, c.holder.Office), registration)
	}
}

// GetOfficeList returns the registered offices with their hash.
func (v View) GetOfficeList() *api.OfficeList {
	offices, hash := v.ListOffices(), fnv.New64a()
	hash.Write([]byte(strings.Join(offices, terminator)))
	closureCount := v.countClosures()
	return &api.OfficeList{Offices: offices, Hash: hash.Sum64() + closureCount, ClosureCount: closureCount}
}

func (c *change) reportOffices() { c.result.OfficeList = c.GetOfficeList() }

// MustResynchronize reports whether office has yet to resynchronize after a restore.
func (v View) MustResynchronize(office string) bool {
	return v.GetSession(newRestoreHolder(office)) != nil
}

// FindUnsynchronizedOffice returns an office that has yet to resynchronize after a restore later than since, or "".
func (v View) FindUnsynchronizedOffice(since time.Time) string {
	if v.getShard().RestoreTime > since.UnixNano() {
		for _, session := range v.ListSessions() {
			if session.Holder.LeaseSessionId == RestoreSessionID {
				return session.Holder.Office
			}
		}
	}
	return ""
}

func (c *change) resynchronizeOffice(generation uint64) *api.HubError {
	if _, err := c.getActiveSession(generation); err != nil {
		return err
	}
	c.endRestoreSession()
	return nil
}

func (c *change) endRestoreSession() {
	holder := newRestoreHolder(c.holder.Office)
	if session := c.GetSession(holder); session != nil {
		session.RemainingWait = 0
		c.result.Sessions = append(c.result.Sessions, session)
		c.deleteKey(joinHolder(prefixSession, holder))
	}
}

// precedesRestore reports whether fence was granted by a hub that has since been lost.
func (c *change) precedesRestore(fence uint64) bool {
	return fence != 0 && fence < c.shard.RestoreFence
}

// GetRestorePosition returns the first feed position after the last restore, or 0.
func (v View) GetRestorePosition() uint64 { return v.getShard().RestoreFence }

// GetBackupRestorePosition is GetRestorePosition if the last restore was that of a backup, and otherwise 0.
func (v View) GetBackupRestorePosition() uint64 {
	if v.getShard().UnknownOfficeSession == nil {
		return 0
	}
	return v.GetRestorePosition()
}

// IsAwaited reports whether the shard has granted nothing since a restore, because it waits for office.
func (v View) IsAwaited(office string) bool { return !v.IsExpired(newRestoreHolder(office)) }

// IsTrusted reports whether request is resent with fences that need no check: no name can have been
// granted since its last outcome without knowledge of that outcome.
func (v View) IsTrusted(office string, request *api.CommitRequest) bool {
	// Feed positions and session generations start from the same base after a restore.
	return request.Resent && v.IsAwaited(office) &&
		(request.Outcome == nil || request.Outcome.LastPosition >= v.GetSession(newRestoreHolder(office)).MinReclaimGeneration)
}

// MayReclaim reports whether holder's lease table, as of previousGeneration, is more current than the archive's.
func (v View) MayReclaim(holder lease.Holder, previousGeneration uint64) bool {
	return v.IsAwaited(holder.Office) && previousGeneration >= v.GetSession(holder).GetMinReclaimGeneration() &&
		previousGeneration >= v.GetSession(newRestoreHolder(holder.Office)).GetMinReclaimGeneration()
}

// reclaimLeases replaces archived leases with lower fences, whose releases were lost.
func (c *change) reclaimLeases(request *api.ReclaimRequest) *api.HubError {
	if _, err := c.getActiveSession(request.Generation); err != nil || !c.IsAwaited(c.holder.Office) {
		return err
	}
	for _, reclaimed := range request.Leases {
		key := namespace.DecodeKey(reclaimed.Key)
		held, _ := lease.Find(c, key)
		isLatest := reclaimed.Fence > held.Fence || reclaimed.Fence == held.Fence && held.Holder == c.holder
		if !isLatest || !c.precedesRestore(reclaimed.Fence) || reclaimed.Fence < c.getName(key).Head.Fence {
			continue
		}
		lease.Release(c, key, held.Holder, held.Fence, nil)
		c.PutLease(key, lease.Lease{Holder: c.holder, Fence: reclaimed.Fence, User: &api.User{Office: c.holder.Office}})
		record := getRecord[api.LeaseRecord](c.View, joinKey(prefixLease, key))
		record.ReclaimedHeadVersionId = reclaimed.HeadVersionId
		c.putRecord(joinKey(prefixLease, key), record)
		c.result.Grants = append(c.result.Grants, &api.Grant{Key: reclaimed.Key, Fence: reclaimed.Fence})
	}
	return nil
}

// releaseOutdatedLease ends another office's lease on key that the lost hub had replaced by fence.
func (g *group) releaseOutdatedLease(key namespace.Key, fence uint64) {
	if held, isHeld := g.GetLease(key); isHeld && g.revision > 1 && held.Fence < fence && held.Holder.Office != g.holder.Office {
		lease.Release(g, key, held.Holder, held.Fence, nil)
	}
}

// skipLostVersions rebases each mutation whose base is a commit that the restored shard lacks. Its fence shows that
// the head is older than that base. The head is kept as a conflict copy unless it is the same file,
// because the missing commit may have renamed it.
func (g *group) skipLostVersions() {
	for index, m := range g.mutations {
		if !g.precedesRestore(m.Fence) || !m.isFenceCurrent || m.isCompanion ||
			slices.ContainsFunc(g.mutations[:index], func(earlier *mutation) bool { return earlier.key == m.key }) {
			continue
		}
		head := g.getName(m.key).Head
		if head.VersionId == m.BaseVersionId || head.Fence >= m.Fence || !g.isResent && !g.isBasedOnReclaimedHead(m) {
			continue
		}
		m.Mutation = proto.CloneOf(m.Mutation)
		if m.BaseVersionId = head.VersionId; head.Inode.GetFileId() != m.Inode.GetFileId() {
			m.skippedVersionID = head.VersionId
		}
	}
}

func (g *group) isBasedOnReclaimedHead(m *mutation) bool {
	record := getRecord[api.LeaseRecord](g.View, joinKey(prefixLease, m.key))
	return record != nil && record.ReclaimedHeadVersionId != nil && record.GetReclaimedHeadVersionId() == m.BaseVersionId
}

// getFirstPosition returns the feed position at which an office could first learn of version.
func getFirstPosition(version *api.Entry) uint64 {
	return cmp.Or(version.FirstPosition, version.Position)
}

// isWitnessed reports whether restoreWitnessedHeads has written version. The rest of its group is then still missing.
func isWitnessed(version *api.Entry) bool { return version.FirstPosition != 0 && version.User == nil }

// restoreWitnessedHeads applies the mutations with a WitnessedPosition that are newer than the heads.
// A witness has no proof, so each replaced head is kept. As in skipLostVersions, the copy of another file is visible.
// After the wait it only adds them to the history, from which the copy of the witness's file set takes them.
func (g *group) restoreWitnessedHeads() {
	mutations := slices.Concat(g.groupMutations, g.listWitnessedAbsences())
	for _, set := range g.requestedSets {
		g.restoreSubdirectories(set)
	}
	g.requestedSets = nil // they do not select the members of a copy
	for _, witnessed := range mutations {
		m := &mutation{Mutation: proto.CloneOf(witnessed), key: namespace.DecodeKey(witnessed.Key)}
		m.User = nil // the witness's office has not made it
		if m.WitnessesMove {
			g.restoreWitnessedMove(m)
			continue
		}
		if !g.isResent && g.revision >= 3 && namespace.HasContents(m.Inode) && g.findVersion(m.key, m.VersionId) == nil {
			version := m.newVersion(g.getName(m.key).Head.Fence) // the fences in a history never fall
			version.FirstPosition = m.WitnessedPosition
			g.appendHistory(m.key, version)
		}
		head := g.getName(m.key).Head
		isNewer := cmp.Or(cmp.Compare(m.Fence, head.Fence), cmp.Compare(m.WitnessedPosition, getFirstPosition(head))) > 0
		if !g.isResent || !isNewer || !m.canReplace(head.Inode) || g.findVersion(m.key, m.VersionId) != nil || g.canAuthorRepeat(m) {
			continue
		}
		g.mutations = []*mutation{m}
		g.applyMutation(m, m.Fence)
		g.keepIfDifferent(m, head.VersionId, head.Inode.GetFileId() != m.Inode.GetFileId())
	}
}

// listWitnessedAbsences returns a deletion for each file that a set of the group lacks, although its feed position is later.
func (g *group) listWitnessedAbsences() (deletions []*api.Mutation) {
	if g.revision < 3 {
		return nil
	}
	for _, message := range g.requestedSets {
		isKnown := map[string]bool{}
		for _, member := range message.Members {
			isKnown[member.Name] = true
		}
		for _, key := range g.listSetKeys(prefixName, &fileSet{FileSet: message, id: namespace.SetID{DirectoryID: message.DirectoryId, Stem: message.Stem}}) {
			if head := g.getName(key).Head; !isKnown[key.Name] && namespace.HasContents(head.Inode) && head.ConflictId == "" && g.precedesRestore(getFirstPosition(head)) {
				deletions = append(deletions, &api.Mutation{Key: key.Encode(), Fence: head.Fence, WitnessedPosition: message.FeedPosition})
			}
		}
	}
	return deletions
}

// canAuthorRepeat reports whether the office that made m has resent its commits without m, and still has the lease.
// It has then had no response from the lost hub, and commits m again. A backup also lacks commits that the author has forgotten.
func (g *group) canAuthorRepeat(m *mutation) bool {
	if g.revision >= 3 && g.GetBackupRestorePosition() != 0 {
		return false
	}
	held, isHeld := lease.Find(g, m.key)
	return isHeld && held.Fence == m.Fence && !g.MustResynchronize(held.Holder.Office) && !g.hasKey(formatCopiedVersionKey(m))
}

// restoreWitnessedMove applies a mutation with WitnessesMove. The leader has looked for a link in the other shards.
func (g *group) restoreWitnessedMove(m *mutation) {
	if g.getName(m.key).Head.DirectoryGeneration < m.DirectoryGeneration {
		g.setDirectoryGeneration(m.key, m.DirectoryGeneration)
	}
	if namespace.IsDirectory(m.Inode) && g.GetLink(m.Inode.FileId) == nil {
		g.isResent = false // no conflict copy is repeated
		removal := &api.DirectoryRemoval{Key: m.Key, Directory: m.Inode, RestoringUser: &api.User{Office: g.holder.Office}, RestoreTime: m.SaveTime}
		g.writeRestoredLink(m.key, removal, m.VersionId)
	}
}
