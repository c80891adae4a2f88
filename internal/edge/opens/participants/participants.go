// Package participants keeps the clients that have the log of a shared set open, and the holds with which they use its lease.
//
// A hold decides only how long a recall waits and who may proceed meanwhile. Edit sessions and reader locks keep the lease.
//
// Invariant: a log handle or a hold that is lost stays so until it is removed.
package participants

import (
	"slices"
	"sync/atomic"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
)

const (
	// MaxHoldWait is the age of a hold from which recalls are refused. It is below the timeout of an SMB request.
	MaxHoldWait = 40 * time.Second
	// MaxWriterIdleTime without a write lets a set commit beside a handle that a user keeps open all day.
	MaxWriterIdleTime = 10 * time.Minute
)

// Table has the shared sets that are in use in this office.
type Table struct {
	config     *host.Config
	leaseTable *leaseclient.Table
	monitor    *monitor.Monitor
	opens      *opens.Table
	leases     *leases.Manager
	fileSets   *filesets.Index

	sets     map[namespace.Key]*sharedSet // by lease key
	handles  map[filesystem.HandleID]*Use
	useCount atomic.Int64
}

// New returns a Table with its collaborators.
func New(
	config *host.Config, leaseTable *leaseclient.Table, monitor *monitor.Monitor, opens *opens.Table, leases *leases.Manager,
	fileSets *filesets.Index,
) *Table {
	return &Table{
		config: config, leaseTable: leaseTable, monitor: monitor, opens: opens, leases: leases, fileSets: fileSets,
		sets: map[namespace.Key]*sharedSet{}, handles: map[filesystem.HandleID]*Use{},
	}
}

type sharedSet struct {
	uses          []*Use // oldest first
	heldUntil     time.Duration
	turnFence     uint64        // that of the last confirmed hold
	turnStart     time.Duration // of the first hold with turnFence
	areLogsLocked bool
	primaryFetch  content.Fetch // or nil
}

// IsEmpty reports whether no set is in use. It needs no mutex.
func (t *Table) IsEmpty() bool { return t.useCount.Load() == 0 }

// IsInUse reports whether the set with leaseKey has participants.
func (t *Table) IsInUse(leaseKey namespace.Key) bool { return t.sets[leaseKey] != nil }

// FindSet returns the lease key of the shared set that has key as a member, and whether key is one of its logs.
func (t *Table) FindSet(key namespace.Key) (leaseKey namespace.Key, isLog, isShared bool) {
	leaseKey = t.fileSets.FindLeaseKey(key)
	set, _, _ := t.config.Patterns.GetSetRules().FindSetProfile(leaseKey)
	return leaseKey, key != leaseKey && set.IsLog(key.Name), set.IsShared()
}

// DescribeSet returns what a record of member says of its shared set. It returns nil unless the set has participants or
// filesets.Index.IsSharedModel is true.
func (t *Table) DescribeSet(member namespace.Key) *api.SharedSet {
	if !t.config.Patterns.GetSetRules().MayBeShared(member.Name) {
		return nil
	}
	if leaseKey := t.fileSets.FindLeaseKey(member); t.sets[leaseKey] != nil || t.fileSets.IsSharedModel(leaseKey) {
		return t.fileSets.DescribeSharedSet(leaseKey)
	}
	return nil
}

// HasWriter reports whether a participant has a member other than a log open for writing, so that the set may be half changed.
// leaseKey may be nil.
func (t *Table) HasWriter(leaseKey *api.Key) bool {
	return leaseKey != nil && slices.ContainsFunc(t.listUses(namespace.DecodeKey(leaseKey)), func(use *Use) bool {
		open := t.opens.Get(use.handle)
		return open != nil && open.IsWriter() && t.isActiveHold(use) &&
			min(t.monitor.Now()-use.startTime, time.Duration(t.monitor.ReadWallTime()-open.Node().WriteTime())) < MaxWriterIdleTime
	})
}

// isActiveHold is false for a log handle, and for a hold whose changes can no longer reach the set: it is lost, or its edit session has been ended.
func (t *Table) isActiveHold(use *Use) bool {
	open := t.opens.Get(use.handle)
	return !use.isLog && !t.IsLost(use) && (open == nil || open.Node().Link() != nodes.LinkOrphaned)
}

// GetBurstEnd returns when the participants' present burst of calls counts as finished, if no hold follows. It is zero without participants.
func (t *Table) GetBurstEnd(leaseKey namespace.Key) time.Duration {
	set := t.sets[leaseKey]
	if set == nil {
		return 0
	}
	if t.HasConfirmedHold(leaseKey) {
		return t.monitor.Now() + idletime.HandOffDelay
	}
	return set.heldUntil
}

// AddLogHandle makes caller a participant of a set until Remove. The handle keeps no lease.
// The write handles that caller already has on other members become holds.
func (t *Table) AddLogHandle(leaseKey namespace.Key, caller filesystem.Caller, handle filesystem.HandleID) {
	log := t.addUse(leaseKey, caller, true)
	t.AttachHandle(log, handle)
	for _, writer := range t.opens.ListHandles(func(open *opens.Handle) bool {
		return open.IsWriter() && log.belongsTo(filesystem.Caller{UID: open.UID(), Client: open.Client()}) && t.handles[open.ID()] == nil
	}) {
		if ownKey, isLog, _ := t.FindSet(writer.Node().Key()); ownKey == leaseKey && !isLog {
			hold := t.AddHold(leaseKey, caller)
			t.ConfirmHold(hold)
			t.AttachHandle(hold, writer.ID())
		}
	}
}

// AddHold precedes an open, a lock or a log write by caller.
func (t *Table) AddHold(leaseKey namespace.Key, caller filesystem.Caller) *Use {
	return t.addUse(leaseKey, caller, false)
}

func (t *Table) addUse(leaseKey namespace.Key, caller filesystem.Caller, isLog bool) *Use {
	if t.sets[leaseKey] == nil {
		t.sets[leaseKey] = &sharedSet{}
	}
	added := &Use{
		leaseKey: leaseKey, caller: filesystem.Caller{UID: caller.UID, GID: caller.GID, Client: caller.Client}, isLog: isLog,
		startTime: t.monitor.Now(),
	}
	t.sets[leaseKey].uses = append(t.sets[leaseKey].uses, added)
	t.useCount.Add(1)
	return added
}

// ConfirmHold records that hold has begun under the office's present lease on its set.
func (t *Table) ConfirmHold(hold *Use) {
	hold.fence, hold.startTime = t.leaseTable.GetFence(hold.leaseKey), t.monitor.Now()
	if set := t.sets[hold.leaseKey]; set.turnFence != hold.fence {
		set.turnFence, set.turnStart = hold.fence, hold.startTime
	}
}

// AttachHandle makes Get return use for handle.
func (t *Table) AttachHandle(use *Use, handle filesystem.HandleID) {
	use.handle, t.handles[handle] = handle, use
}

// Get returns the use of a handle, or nil.
func (t *Table) Get(handle filesystem.HandleID) *Use { return t.handles[handle] }

// Remove ends a use.
func (t *Table) Remove(removed *Use) {
	t.IsLost(removed) // the other uses of its client must learn of a loss
	set := t.sets[removed.leaseKey]
	for _, use := range set.uses {
		if !removed.isLog && removed.hasRead.Load() && use.fence == removed.fence && use.belongsTo(removed.caller) {
			use.NoteRead()
		}
	}
	if set.uses = slices.DeleteFunc(set.uses, func(use *Use) bool { return use == removed }); len(set.uses) == 0 {
		delete(t.sets, removed.leaseKey)
	} else if removed.fence != 0 {
		set.heldUntil = t.monitor.Now() + idletime.HandOffDelay
	}
	delete(t.handles, removed.handle)
	t.useCount.Add(-1)
	t.monitor.Changed().Broadcast()
}

func (t *Table) listUses(leaseKey namespace.Key) []*Use {
	if set := t.sets[leaseKey]; set != nil {
		return set.uses
	}
	return nil
}

// FindLogHandle returns the oldest handle that makes caller a participant of a set, or nil.
func (t *Table) FindLogHandle(leaseKey namespace.Key, caller filesystem.Caller) *Use {
	for _, use := range t.listUses(leaseKey) {
		if use.isLog && use.belongsTo(caller) {
			return use
		}
	}
	return nil
}

// IsLost reports whether another office may have used the set without seeing what was done through use.
// A hold that has outlasted its lease loses all uses of its client, whose next calls would continue the same work.
func (t *Table) IsLost(use *Use) bool {
	uses := t.listUses(use.leaseKey)
	if slices.ContainsFunc(uses, func(hold *Use) bool {
		return hold.fence != 0 && !hold.isLost && hold.belongsTo(use.caller) && !t.leases.IsFenceValid(hold.leaseKey, hold.fence)
	}) {
		for _, own := range uses {
			own.isLost = own.isLost || own.belongsTo(use.caller)
		}
	}
	return use.isLost
}

// HasReadSet reports whether the client of caller has read from the set of member during a hold that has not ended.
func (t *Table) HasReadSet(member namespace.Key, caller filesystem.Caller) bool {
	return !t.IsEmpty() && slices.ContainsFunc(t.listUses(t.fileSets.FindLeaseKey(member)), func(use *Use) bool {
		return !use.isLog && use.hasRead.Load() && use.belongsTo(caller) && !t.IsLost(use)
	})
}

// NoteRejection follows a change of member that was acknowledged and cannot commit. Each participant may have relied on it.
func (t *Table) NoteRejection(member namespace.Key) {
	if t.IsEmpty() {
		return
	}
	for _, use := range t.listUses(t.fileSets.FindLeaseKey(member)) {
		use.isLost = true
	}
}

// DelaysRecall reports whether a recall of leaseKey should wait for the participants, instead of being served or refused.
func (t *Table) DelaysRecall(leaseKey namespace.Key) bool {
	for _, use := range t.listUses(leaseKey) {
		if t.isActiveHold(use) {
			return t.monitor.Now()-use.startTime < MaxHoldWait
		}
	}
	return t.sets[leaseKey] != nil && t.monitor.Now() < t.sets[leaseKey].heldUntil
}

// MustYield reports whether a new hold of caller must wait behind another office. A client that has a hold never does,
// because it would wait for itself. The office's turn lasts at least MaxHandOffDelay from its first use of the lease.
func (t *Table) MustYield(leaseKey namespace.Key, caller filesystem.Caller) bool {
	recall, set := t.leases.GetRecall(leaseKey), t.sets[leaseKey]
	if recall == nil || set == nil || slices.ContainsFunc(set.uses, func(use *Use) bool { return !use.isLog && use.belongsTo(caller) }) {
		return false
	}
	return recall.IsAccepted() ||
		set.turnFence == t.leaseTable.GetFence(leaseKey) && t.monitor.Now()-max(recall.StartTime(), set.turnStart) > edits.MaxHandOffDelay
}

// HasConfirmedHold reports whether a hold keeps the lease of a set in this office.
func (t *Table) HasConfirmedHold(leaseKey namespace.Key) bool {
	return slices.ContainsFunc(t.listUses(leaseKey), func(use *Use) bool { return use.fence != 0 && t.isActiveHold(use) })
}

// TryLockLogs reports whether hold has become the only one that changes a log of its set, until UnlockLogs.
func (t *Table) TryLockLogs(hold *Use) bool {
	set := t.sets[hold.leaseKey]
	wasFree := !set.areLogsLocked
	set.areLogsLocked = true
	return wasFree
}

// UnlockLogs precedes the removal of hold.
func (t *Table) UnlockLogs(hold *Use) { t.sets[hold.leaseKey].areLogsLocked = false }
