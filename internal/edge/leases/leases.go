// Package leases installs grants, derives name leases from directory leases, and releases fences.
//
// Invariant: a fence is durably marked as released before its release is sent, and is never used again.
package leases

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/vfs/hubcall"
)

// coverBatchNames is the number of names of a backlog that get a lease in each PollInterval.
const coverBatchNames = 32

// Manager changes the lease table, and has the recalls in progress.
type Manager struct {
	config      *host.Config
	primaryTerm replica.PrimaryTerm
	catalog     *catalog.Catalog
	log         *oplog.Log
	leaseTable  *leaseclient.Table
	dispatcher  *committer.Dispatcher
	monitor     *monitor.Monitor
	nodes       *nodes.Table
	hub         *hubsession.Sessions
	tree        *tree.Tree
	edits       *edits.Table
	hubCalls    *hubcall.Caller

	// releasedInFlight has, for each requested name, the fences of its directory that were given up while the request was in flight.
	// A recall can overtake its grant, and the late grant must then be unusable.
	releasedInFlight   map[namespace.Key][]leaseclient.Ref
	recalls            map[namespace.Key]*Recall
	loggedRemovals     map[string]*oplog.Record         // by the ID of the removed directory
	removedDirectories *simplelru.LRU[string, struct{}] // the IDs that the hub has reported as removed
}

// New returns a Manager with its collaborators.
func New(
	config *host.Config, primaryTerm replica.PrimaryTerm, catalog *catalog.Catalog, log *oplog.Log, leaseTable *leaseclient.Table,
	dispatcher *committer.Dispatcher, monitor *monitor.Monitor, nodes *nodes.Table, hub *hubsession.Sessions, tree *tree.Tree,
	edits *edits.Table, hubCalls *hubcall.Caller,
) *Manager {
	m := &Manager{
		config: config, primaryTerm: primaryTerm, catalog: catalog, log: log, leaseTable: leaseTable, dispatcher: dispatcher, monitor: monitor,
		nodes: nodes, hub: hub, tree: tree, edits: edits, hubCalls: hubCalls, releasedInFlight: map[namespace.Key][]leaseclient.Ref{},
		recalls: map[namespace.Key]*Recall{}, loggedRemovals: map[string]*oplog.Record{},
	}
	m.initRemovedDirectories()
	return m
}

// GetRecall returns the hand-off of key that is in progress, or nil.
func (m *Manager) GetRecall(key namespace.Key) *Recall { return m.recalls[key] }

// ResumeReleases sends the releases that the previous primary term has not finished.
func (m *Manager) ResumeReleases(releases []*api.LeaseRelease) {
	if len(releases) > 0 {
		m.startReleases(releases, m.primaryTerm.Apply())
	}
}

// addLease stores a name lease. A provisional edit session gets its fence, unless the name has
// changed since the session began.
func (m *Manager) addLease(held *leaseclient.Lease) {
	held.UseTime = m.monitor.Now()
	if last := m.log.GetLast(held.Key); (last != nil || m.edits.GetSession(held.Key) != nil) && m.catalog.Get(held.Key).GetInode() == nil {
		held.HasWriteOpen = m.tree.GetLiveInode(held.Key).GetOrigin() == nil // the one that created the file, before the grant
	}
	if last := m.log.GetLast(held.Key); last != nil {
		held.IsTransient = IsHiddenChange(last, nil)
	}
	m.leaseTable.AddNameLease(held)
	m.edits.NoteGrant(held.Key, held.Fence)
}

// CanInstall reports whether a grant is usable. It is not if this office has released its fence, possibly while the grant was in flight.
func (m *Manager) CanInstall(grant *api.Grant, releasedInFlight []leaseclient.Ref) bool {
	ref := leaseclient.DecodeRef(grant)
	return !m.leaseTable.IsReleased(ref) && !slices.Contains(releasedInFlight, ref) && m.leaseTable.GetFence(ref.Key) <= ref.Fence
}

// InstallGrant stores a grant for which CanInstall is true, once the catalog has its entry. requestedKey is the name that
// an application's call has asked for, which makes a new lease transient, or else the zero key.
func (m *Manager) InstallGrant(grant *api.Grant, releasedInFlight []leaseclient.Ref, requestedKey namespace.Key) {
	ref := leaseclient.DecodeRef(grant)
	if ref.Key.Name != "" {
		if held := m.leaseTable.Get(ref.Key); held == nil || held.Fence != ref.Fence || held.IsImplicit {
			m.addLease(&leaseclient.Lease{
				Ref: ref, IsShared: grant.GetShared(), FeedPosition: grant.GetFeedPosition(), GrantTime: m.monitor.Now(), RequestedKey: requestedKey,
				IsTransient: requestedKey.Name != "" && !filesystem.IsLockDirectoryID(ref.Key.DirectoryID) && (held == nil || held.IsTransient),
			})
			m.monitor.WorkDue().Broadcast()
		}
		return
	}
	isNew := !m.leaseTable.IsHeld(ref)
	if m.leaseTable.AddDirectoryLease(grant, releasedInFlight, m.monitor.Now()); isNew {
		m.leaseTable.SetTransient(ref.Key, requestedKey.Name != "")
	}
	m.monitor.WorkDue().Broadcast()
	m.StartCoveringLocalNames(ref.Key.DirectoryID)
}

// BeginRequest precedes each request for the lease on key.
func (m *Manager) BeginRequest(key namespace.Key) {
	m.releasedInFlight[key] = m.leaseTable.ListReleased(key.DirectoryID)
}

// ListReleasedInFlight returns the fences that the response to the last request for key must not bring back.
func (m *Manager) ListReleasedInFlight(key namespace.Key) []leaseclient.Ref {
	return m.releasedInFlight[key]
}

// DropUnlistedLeases precedes the installation of grants, which are all leases of the office in shard,
// apart from the directories whose element of isDigestEqual is set; see api.OpenSessionResponse.
func (m *Manager) DropUnlistedLeases(shard *hubsession.Shard, grants []*api.Grant, isDigestEqual []bool) {
	for _, grant := range grants {
		m.edits.AdoptReplacedFence(grant)
	}
	m.leaseTable.DropUnlisted(grants, func(directoryID string) bool {
		return m.hub.GetShard(directoryID) == shard && (len(isDigestEqual) == 0 || !isDigestEqual[lease.SelectDigest(directoryID, len(isDigestEqual))])
	})
}

// EndRequest follows the last request for key.
func (m *Manager) EndRequest(key namespace.Key) { delete(m.releasedInFlight, key) }

// CoverName returns the lease on key, taking it from the directory lease if that covers the name.
func (m *Manager) CoverName(key namespace.Key) *leaseclient.Lease {
	held, directory := m.leaseTable.Get(key), m.leaseTable.GetDirectoryLease(key.DirectoryID)
	if held != nil || directory == nil {
		return held
	}
	if m.leaseTable.IsExcluded(key) {
		return nil
	}
	// A name that was changed under this fence is covered whatever the catalog lacks.
	if !m.isUsingFence(leaseclient.Ref{Key: key, Fence: directory.Fence}) {
		entry := m.catalog.Get(key)
		if shard := m.hub.GetShard(key.DirectoryID); !shard.IsTermValid() || shard.Cursor() < directory.FeedPosition || entry == nil ||
			entry.GetConflictId() != "" || entry.GetFence() > directory.Fence {
			return nil
		}
	}
	directory.UseTime = m.monitor.Now()
	held = &leaseclient.Lease{Ref: leaseclient.Ref{Key: key, Fence: directory.Fence}, IsImplicit: true, GrantTime: directory.GrantTime}
	held.IsTransient = directory.IsTransient
	if set, _, isFound := m.config.Patterns.GetSetRules().FindSetProfile(directory.SetKey); isFound && set.ContainsChild(key.Name, 0) {
		held.SetKey = directory.SetKey
	}
	m.addLease(held)
	return held
}

// CoverRecalledName is CoverName for another office's request, which is no use of the directory lease.
func (m *Manager) CoverRecalledName(key namespace.Key) *leaseclient.Lease {
	if directory := m.leaseTable.GetDirectoryLease(key.DirectoryID); directory != nil {
		defer func(useTime time.Duration) { directory.UseTime = useTime }(directory.UseTime)
	}
	return m.CoverName(key)
}

// ExcludeConflictCopy keeps a conflict copy out of the directory lease for good. The hub grants its name
// to other offices without a recall, and their changes clear the entry's mark.
func (m *Manager) ExcludeConflictCopy(entry *api.Entry) {
	if entry.GetConflictId() != "" {
		m.leaseTable.Exclude(namespace.DecodeKey(entry.GetKey()))
	}
}

func (m *Manager) isUsingFence(ref leaseclient.Ref) bool {
	session, last := m.edits.GetSession(ref.Key), m.log.GetLast(ref.Key)
	return session != nil && session.State().Fence == ref.Fence || last != nil && last.Mutation.GetFence() == ref.Fence ||
		m.log.GetOldestSharedSet(ref.Key).GetFence() == ref.Fence
}

// coverLocalNames takes leases for the names that were created before the directory lease arrived.
func (m *Manager) coverLocalNames(directoryID string) {
	for _, name := range m.edits.ListLocalNames(directoryID) {
		if key := (namespace.Key{DirectoryID: directoryID, Name: name}); !m.edits.IsUnpublishedTemporary(key) {
			m.CoverName(key)
		}
	}
}

// StartCoveringLocalNames is coverLocalNames, except that a large backlog is covered in the background.
// A name that is opened, committed or recalled before its turn is covered then.
func (m *Manager) StartCoveringLocalNames(directoryID string) {
	for _, leaseKey := range m.log.ListSharedSetKeys(directoryID) { // it need not exist, and its members can be in another directory
		m.CoverName(leaseKey)
	}
	names := slices.Sorted(m.log.AllNames(directoryID))
	if len(names) <= 4*coverBatchNames {
		m.coverLocalNames(directoryID)
		return
	}
	for _, edited := range m.edits.ListSessions(editsession.InDirectory(directoryID)) {
		if !edited.State().IsTemporary() {
			m.CoverName(edited.Key())
		}
	}
	m.monitor.Spawn(func() { m.coverBacklog(directoryID, names) })
}

// coverBacklog blocks until the names of a directory that still have a record are covered.
func (m *Manager) coverBacklog(directoryID string, names []string) {
	examinedCount := 0
	for _, name := range names {
		key := namespace.Key{DirectoryID: directoryID, Name: name}
		if m.log.GetLast(key) == nil || m.leaseTable.Get(key) != nil {
			continue
		}
		if examinedCount++; examinedCount%coverBatchNames == 0 {
			m.monitor.Sleep(monitor.PollInterval)
		}
		if m.monitor.IsClosed() || m.hubCalls.PreloadName(key) != nil || m.leaseTable.GetDirectoryLease(directoryID) == nil {
			return
		}
		if m.log.GetLast(key) != nil && !m.edits.IsUnpublishedTemporary(key) {
			m.CoverName(key)
		}
	}
}

// IsLeaseValid reports whether the office holds key by this machine's clock and knows its head and the earlier commits in its directory.
func (m *Manager) IsLeaseValid(key namespace.Key) bool {
	shard, held := m.hub.GetShard(key.DirectoryID), m.leaseTable.Get(key)
	return held != nil && shard.IsTermValid() && shard.Cursor() >= max(shard.RequiredCursor(), held.FeedPosition) && m.catalog.Get(key) != nil
}

// NoteEditUse counts a call in an edit session as a use of the leases on its name and on its companions.
func (m *Manager) NoteEditUse(edited *edits.Session) {
	held := m.leaseTable.Get(edited.Key())
	if held == nil {
		return
	}
	held.UseTime, held.ReservedUntil = m.monitor.Now(), 0
	for _, companion := range edited.Companions() {
		if companionLease := m.leaseTable.Get(namespace.Key{DirectoryID: edited.Key().DirectoryID, Name: companion}); companionLease != nil {
			companionLease.UseTime = m.monitor.Now()
		}
	}
}

// IsHiddenChange reports whether record leaves a hidden file under its name, or deletes previous and that is one. File browsers
// keep their own state in such files. An owner file is hidden too, but belongs to an edit.
func IsHiddenChange(record *oplog.Record, previous *api.Inode) bool {
	return !record.Mutation.GetCompanion() && access.HasHiddenAttribute(cmp.Or(record.Mutation.GetInode(), previous))
}

// IsFenceValid reports whether the office holds key under fence, which may be 0, by this machine's clock.
func (m *Manager) IsFenceValid(key namespace.Key, fence uint64) bool {
	return fence != 0 && fence == m.leaseTable.GetFence(key) && m.hub.GetShard(key.DirectoryID).IsTermValid()
}

// IsCoveredByDirectoryLease reports whether key is no directory, and has or now gets a valid lease.
func (m *Manager) IsCoveredByDirectoryLease(key namespace.Key) bool {
	return !namespace.IsDirectory(m.catalog.Get(key).GetInode()) && m.CoverName(key) != nil && m.IsLeaseValid(key)
}

// GuardInheritedSaves follows the start of a primary term, which does not know who has held the mutexes of the former one.
func (m *Manager) GuardInheritedSaves() {
	uids := map[uint32]bool{}
	for record := range m.log.Records {
		uids[record.Mutation.GetUser().GetUid()] = true
	}
	if len(uids) == 0 {
		return
	}
	for _, held := range m.leaseTable.Select(func(held *leaseclient.Lease) bool {
		return filesystem.IsLockDirectoryID(held.Key.DirectoryID) || m.config.Patterns.IsMutex(held.Key.Name)
	}) {
		held.GuardSaves(slices.Sorted(maps.Keys(uids)), m.monitor.Now())
	}
}

// NoteUnlock follows the end of an edit session on key, or of a change of key.
func (m *Manager) NoteUnlock(key namespace.Key) {
	if held := m.leaseTable.Get(key); held != nil {
		held.UnlockTime = m.monitor.Now()
	}
}
