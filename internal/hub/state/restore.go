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
	a := newApplier(Machine{}, store, nil)
	base, regrantWait := restoration.Generation<<generationShift, restoration.RegrantWait
	shard := a.shard
	previousBase, archivedPosition := shard.LastFence>>generationShift<<generationShift, shard.FeedPosition
	shard.LastFence, shard.FeedPosition, shard.FeedStart, shard.FeedBytes, shard.RestoreTime = base, base, base, 0, restoration.Time
	shard.RestoreFence, shard.CollectionGeneration = base, max(shard.CollectionGeneration, restoration.CollectionGeneration)
	for _, session := range a.ListSessions() {
		if holder := lease.DecodeHolder(session.Holder); session.RemainingWait <= ExpiringWait { // a lost entry may have revoked any of them
			session.MinReclaimGeneration = max(session.Generation, previousBase) + 1
			for _, grant := range a.Leases().ListGrants(holder) {
				a.leases.DeleteLease(namespace.DecodeKey(grant.Key), holder)
			}
		}
		session.Generation, regrantWait = base, max(regrantWait, session.RemainingWait)
		a.sessions.putSession(session)
	}
	template := &api.SessionRecord{MinReclaimGeneration: previousBase + 1, ArchivedPosition: archivedPosition, RemainingWait: regrantWait}
	offices := a.Offices().ListOffices()
	if isBackup := restoration.CollectionGeneration != 0; isBackup {
		shard.UnknownOfficeSession, shard.EpochStart, shard.EpochId = template, base, restoration.CollectionGeneration
	} else if !slices.ContainsFunc(offices, a.Offices().MustResynchronize) {
		shard.UnknownOfficeSession = nil
	}
	a.putRecord(keyShard, shard)
	for _, office := range offices {
		holder := newRestoreHolder(office)
		session := cmp.Or(a.GetSession(holder), proto.CloneOf(template))
		session.Holder, session.RemainingWait = holder.Encode(), regrantWait
		a.sessions.putSession(session)
	}
}

// ListOffices returns the registered offices in ascending order.
func (v OfficeView) ListOffices() (offices []string) {
	v.scanKeys(prefixRegistration, func(key string) bool {
		offices = append(offices, strings.TrimSuffix(key[len(prefixRegistration):], terminator))
		return true
	})
	return offices
}

// SelectUnknownOffices returns those of offices that a restored backup lacks.
func (v OfficeView) SelectUnknownOffices(offices []string) []string {
	if v.getShard().UnknownOfficeSession == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(offices), func(office string) bool { return v.hasKey(joinParts(prefixRegistration, office)) })
}

// awaitUnknownOffices treats offices as if the backup had them. A wait that has ended does not start again.
func (t *sessionTable) awaitUnknownOffices(offices []string) {
	isWaiting := slices.ContainsFunc(t.Offices().ListOffices(), t.Offices().IsAwaited)
	for _, office := range t.Offices().SelectUnknownOffices(offices) {
		session := proto.CloneOf(t.shard.UnknownOfficeSession)
		if session.Holder = newRestoreHolder(office).Encode(); !isWaiting {
			session.RemainingWait = 0
		}
		t.putSession(session)
		t.putRecord(joinParts(prefixRegistration, office), &api.OfficeRegistration{})
	}
}

// extendRestoreWait starts the wait of a restored backup again, if the lost hub had a longer regrantWait. An office
// reports that before its first grant, so only a grant to another office can make it too late.
func (t *sessionTable) extendRestoreWait(regrantWait int64) {
	template := t.shard.UnknownOfficeSession
	if template == nil || regrantWait <= template.RemainingWait || !t.Offices().MustResynchronize(t.holder.Office) ||
		t.shard.LastFence > t.shard.RestoreFence && !slices.ContainsFunc(t.Offices().ListOffices(), t.Offices().IsAwaited) {
		return
	}
	t.shard.UnknownOfficeSession = proto.CloneOf(template)
	t.shard.UnknownOfficeSession.RemainingWait = regrantWait
	for _, session := range t.ListSessions() {
		if session.Holder.LeaseSessionId == RestoreSessionID {
			session.Serial, session.RemainingWait = session.Serial+1, regrantWait
			t.putSession(session)
		}
	}
}

func newRestoreHolder(office string) lease.Holder {
	return lease.Holder{Office: office, SessionID: RestoreSessionID}
}

// IsOfficeArchived reports whether a restore would wait for office.
func (v OfficeView) IsOfficeArchived(office string) bool {
	return getRecord[api.OfficeRegistration](v.View, joinParts(prefixRegistration, office)).GetIsArchived()
}

func (t *sessionTable) registerOffice(registration *api.OfficeRegistration) {
	defer t.reportOffices()
	if registration.UnknownOffices != nil {
		t.awaitUnknownOffices(registration.UnknownOffices)
	} else if !t.Offices().IsOfficeArchived(t.holder.Office) {
		t.putRecord(joinParts(prefixRegistration, t.holder.Office), registration)
	}
}

// GetOfficeList returns the registered offices with their hash.
func (v OfficeView) GetOfficeList() *api.OfficeList {
	offices, hash := v.ListOffices(), fnv.New64a()
	hash.Write([]byte(strings.Join(offices, terminator)))
	closureCount := v.countClosures()
	return &api.OfficeList{Offices: offices, Hash: hash.Sum64() + closureCount, ClosureCount: closureCount}
}

func (t *sessionTable) reportOffices() { t.result.OfficeList = t.Offices().GetOfficeList() }

// MustResynchronize reports whether office has yet to resynchronize after a restore.
func (v OfficeView) MustResynchronize(office string) bool {
	return v.GetSession(newRestoreHolder(office)) != nil
}

// FindUnsynchronizedOffice returns an office that has yet to resynchronize after a restore later than since, or "".
func (v OfficeView) FindUnsynchronizedOffice(since time.Time) string {
	if v.getShard().RestoreTime > since.UnixNano() {
		for _, session := range v.ListSessions() {
			if session.Holder.LeaseSessionId == RestoreSessionID {
				return session.Holder.Office
			}
		}
	}
	return ""
}

func (t *sessionTable) resynchronizeOffice(generation uint64) *api.HubError {
	if _, err := t.getActiveSession(generation); err != nil {
		return err
	}
	t.endRestoreSession()
	return nil
}

func (t *sessionTable) endRestoreSession() {
	holder := newRestoreHolder(t.holder.Office)
	if session := t.GetSession(holder); session != nil {
		session.RemainingWait = 0
		t.result.Sessions = append(t.result.Sessions, session)
		t.deleteKey(joinHolder(prefixSession, holder))
	}
}

// GetRestorePosition returns the first feed position after the last restore, or 0.
func (v OfficeView) GetRestorePosition() uint64 { return v.getShard().RestoreFence }

// GetBackupRestorePosition is GetRestorePosition if the last restore was that of a backup, and otherwise 0.
func (v OfficeView) GetBackupRestorePosition() uint64 {
	if v.getShard().UnknownOfficeSession == nil {
		return 0
	}
	return v.GetRestorePosition()
}

// IsAwaited reports whether the shard has granted nothing since a restore, because it waits for office.
func (v OfficeView) IsAwaited(office string) bool { return !v.IsExpired(newRestoreHolder(office)) }

// IsTrusted reports whether request is resent with fences that need no check: no name can have been
// granted since its last outcome without knowledge of that outcome.
func (v OfficeView) IsTrusted(office string, request *api.CommitRequest) bool {
	// Feed positions and session generations start from the same base after a restore.
	return request.Resent && v.IsAwaited(office) &&
		(request.Outcome == nil || request.Outcome.LastPosition >= v.GetSession(newRestoreHolder(office)).MinReclaimGeneration)
}

// MayReclaim reports whether holder's lease table, as of previousGeneration, is more current than the archive's.
func (v OfficeView) MayReclaim(holder lease.Holder, previousGeneration uint64) bool {
	return v.IsAwaited(holder.Office) && previousGeneration >= v.GetSession(holder).GetMinReclaimGeneration() &&
		previousGeneration >= v.GetSession(newRestoreHolder(holder.Office)).GetMinReclaimGeneration()
}

// reclaimLeases replaces archived leases with lower fences, whose releases were lost.
func (t *leaseTable) reclaimLeases(request *api.ReclaimRequest) *api.HubError {
	if _, err := t.getActiveSession(request.Generation); err != nil || !t.Offices().IsAwaited(t.holder.Office) {
		return err
	}
	for _, reclaimed := range request.Leases {
		key := namespace.DecodeKey(reclaimed.Key)
		held, _ := lease.Find(t, key)
		isLatest := reclaimed.Fence > held.Fence || reclaimed.Fence == held.Fence && held.Holder == t.holder
		if !isLatest || !t.precedesRestore(reclaimed.Fence) || reclaimed.Fence < t.getName(key).Head.Fence {
			continue
		}
		lease.Release(t, key, held.Holder, held.Fence, nil)
		t.PutLease(key, lease.Lease{Holder: t.holder, Fence: reclaimed.Fence, User: &api.User{Office: t.holder.Office}})
		record := getRecord[api.LeaseRecord](t.View, joinKey(prefixLease, key))
		record.ReclaimedHeadVersionId = reclaimed.HeadVersionId
		t.putRecord(joinKey(prefixLease, key), record)
		t.result.Grants = append(t.result.Grants, &api.Grant{Key: reclaimed.Key, Fence: reclaimed.Fence})
	}
	return nil
}

// skipLostVersions rebases each mutation whose base is a commit that the restored shard lacks. Its fence shows that
// the head is older than that base. The head is kept as a conflict copy unless it is the same file,
// because the missing commit may have renamed it.
func (a *groupApplier) skipLostVersions() {
	for index, m := range a.group.mutations {
		if !a.change.precedesRestore(m.Fence) || !m.isFenceCurrent || m.isCompanion ||
			slices.ContainsFunc(a.group.mutations[:index], func(earlier *mutation) bool { return earlier.key == m.key }) {
			continue
		}
		head := a.change.getName(m.key).Head
		if head.VersionId == m.BaseVersionId || head.Fence >= m.Fence || !a.change.isResent && !a.isBasedOnReclaimedHead(m) {
			continue
		}
		m.Mutation = proto.CloneOf(m.Mutation)
		if m.BaseVersionId = head.VersionId; head.Inode.GetFileId() != m.Inode.GetFileId() {
			m.skippedVersionID = head.VersionId
		}
	}
}

func (a *groupApplier) isBasedOnReclaimedHead(m *mutation) bool {
	record := getRecord[api.LeaseRecord](a.change.View, joinKey(prefixLease, m.key))
	return record != nil && record.ReclaimedHeadVersionId != nil && record.GetReclaimedHeadVersionId() == m.BaseVersionId
}

// getFirstPosition returns the feed position at which an office could first learn of version.
func getFirstPosition(version *api.Entry) uint64 {
	return cmp.Or(version.FirstPosition, version.Position)
}
