// Package committer takes the groups of an office's operation log to the hub. It decides when each may commit, uploads
// its bytes, remembers it until the hub's archive has it, and sends the saves of a machine that has left its pair.
//
// Invariants:
//   - A group starts only after its predecessors have left the log, or behind them in one save.
//   - The members of a file set that were saved together start together, as one group or as the parts of one save.
//   - A waiting group is examined when it changes, when its predecessor commits or when its own timer expires. No call
//     visits the whole backlog.
package committer

import (
	"maps"
	"slices"
	"time"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/oplog"
)

const (
	// commitDelay lets the chmod and utimes that follow a save join its version.
	commitDelay = 10 * time.Millisecond
	// pollInterval is how often a group is examined while it waits for an application.
	pollInterval = 100 * time.Millisecond
	// awaitedQueue is the index of the queue with the groups that a user waits for.
	awaitedQueue = sizeClassCount
)

// Office is what a Dispatcher needs of the file system. No method blocks.
type Office interface {
	// IsShardReady reports whether a shard accepts commits.
	IsShardReady(shard uint32) bool
	// IsFeedBehind reports whether the catalog has a change of key that a connected shard's change feed has yet to deliver.
	IsFeedBehind(key namespace.Key) bool
	// IsDeferred reports whether record is a step of a save that other offices must not see by itself.
	IsDeferred(record *oplog.Record) bool
	// HasSharedWriter reports whether record is of a shared set that a participant is still changing. That also holds back a sealed group.
	HasSharedWriter(record *oplog.Record) bool
	// IsOpen reports whether a user has the name of record open for writing.
	IsOpen(record *oplog.Record) bool
	// IsBeingReplaced reports whether new contents for the name of record are being written.
	IsBeingReplaced(record *oplog.Record) bool
	// IsBehindEarlierSaves reports whether record is deferred until other groups have committed, which therefore must not wait for it.
	IsBehindEarlierSaves(record *oplog.Record) bool
	// GetSetActivity returns what the user of record is doing with the other members of its file set.
	GetSetActivity(record *oplog.Record) SetActivity
	// MaySaveContinue reports whether the user of record has saved a member of its set so recently that another may follow.
	MaySaveContinue(record *oplog.Record) bool
	// AwaitsRepeatedSave reports whether record precedes a failed member of its set, which its user may still save.
	AwaitsRepeatedSave(record *oplog.Record) bool
	// StartUpload begins to upload the bytes of record, whose commit is delayed.
	StartUpload(record *oplog.Record)
	// CanDelayCommit reports whether saves of byteCount bytes may stay uncommitted for longer than maxSetDelay.
	CanDelayCommit(byteCount uint64) bool
	// FindSaveKey returns the lease key under which group can commit as a part of a larger save.
	FindSaveKey(group *oplog.Group) (leaseKey namespace.Key, isFound bool)
	// EstimateUploadWindow returns the bytes that the link carries in a round trip and hubTime, or 0 if it is not measured.
	EstimateUploadWindow(hubTime time.Duration) uint64
	// StartCommit starts a task that takes claimed groups out of the log or unclaims them, and then calls Dispatcher.Finish for the first.
	// Several are the parts of one save, in order.
	StartCommit(groups []*oplog.Group)
}

// Dispatcher decides when the groups of a log commit. It never blocks, and the caller serializes all calls.
type Dispatcher struct {
	office Office // of the running Dispatch
	log    *oplog.Log
	states map[*oplog.Group]*groupState
	// queues has the groups to examine, by shard. Those of awaitedQueue do not wait for the budget; the others are by size class.
	queues    [][sizeClassCount + 1][]*oplog.Group
	nextShard int
	// young, polled and quiet have the timers of commitDelay, pollInterval and quietPollInterval, each in the order of expiry.
	young, polled, quiet []timer
	successors           map[*oplog.Group][]*oplog.Group

	setsByDocument map[namespace.Key][]namespace.SetID
	// waitingSaves has the lease keys of the sets with many groups and an incomplete save. One group is examined for all of them.
	waitingSaves map[namespace.Key]timer

	started map[*oplog.Group]startedCommit
	budget  commitBudget // has those of them that are not paused
	paused  map[*oplog.Group]bool
	blocked blockedGroups
}

type groupState struct {
	isQueued                   [sizeClassCount + 1]bool // the group is in that queue
	isYoung, isPolled, isQuiet bool                     // it has that timer
	predecessor                *oplog.Group
	setDeadline                time.Duration // 0 until the group first waits for its file set
	setWaitTime                time.Duration // the start of that wait
	memberCount                int           // the most dependent members that have waited with the group
	uploadedSequence           uint64        // of the last record that was passed to Office.StartUpload
}

type timer struct {
	group  *oplog.Group
	expiry time.Duration
}

// NewDispatcher returns the dispatcher of log.
func NewDispatcher(log *oplog.Log, shardCount uint32) *Dispatcher {
	return &Dispatcher{
		log: log, states: map[*oplog.Group]*groupState{}, successors: map[*oplog.Group][]*oplog.Group{},
		started: map[*oplog.Group]startedCommit{}, paused: map[*oplog.Group]bool{}, setsByDocument: map[namespace.Key][]namespace.SetID{},
		queues: make([][sizeClassCount + 1][]*oplog.Group, shardCount), waitingSaves: map[namespace.Key]timer{},
		budget:  commitBudget{unconfirmed: make([][]startedCommit, shardCount)},
		blocked: blockedGroups{queues: map[Blocker][]*oplog.Group{}, blockers: map[*oplog.Group]Blocker{}, retried: map[*oplog.Group]Blocker{}},
	}
}

// Dispatch starts the commits that are ready. It returns the time until it is due again, at most maxDelay.
func (d *Dispatcher) Dispatch(office Office, now, maxDelay time.Duration) time.Duration {
	d.office = office
	d.budget.updateLimits(office, now)
	defer func() { d.office = nil }()
	maps.DeleteFunc(d.waitingSaves, func(_ namespace.Key, wait timer) bool { return wait.expiry <= now })
	for _, group := range d.log.TakeChanged() {
		d.indexDocumentSets(group)            // an outage or a backlog delays its examination
		if d.Wake(group); group.IsClaimed() { // it may have been dropped, or merged into another
			d.wakeSuccessors(group)
		}
		if len(group.Records) == 0 {
			d.endBlocking(group)
		}
	}
	d.retryBlockedGroups(now)
	d.expireTimers(&d.young, now, func(state *groupState) { state.isYoung = false })
	d.expireTimers(&d.polled, now, func(state *groupState) { state.isPolled = false })
	d.expireTimers(&d.quiet, now, func(state *groupState) { state.isQuiet = false })
	// The shards take turns. Nothing is sealed while its shard is unreachable, so that saves coalesce in an outage.
	for idleCount := 0; idleCount < len(d.queues); d.nextShard = (d.nextShard + 1) % len(d.queues) {
		if idleCount++; d.examineNext(d.nextShard, now) {
			idleCount = 0
		}
	}
	for _, timers := range [][]timer{d.young, d.polled, d.quiet} {
		if len(timers) > 0 {
			maxDelay = min(maxDelay, timers[0].expiry-now)
		}
	}
	if len(d.blocked.timers) > 0 {
		maxDelay = min(maxDelay, d.blocked.timers[0].expiry-now)
	}
	return maxDelay
}

// Wake makes the next Dispatch examine group.
func (d *Dispatcher) Wake(group *oplog.Group) {
	state := d.getState(group)
	if state == nil {
		return
	}
	switch _, isBlocked := d.blocked.blockers[group]; {
	case group.Transfer.IsAwaited.Load():
		d.enqueueGroup(group, state, awaitedQueue)
	case !isBlocked && !slices.Contains(state.isQueued[:sizeClassCount], true):
		d.enqueueGroup(group, state, selectSizeClass(group))
	}
}

func (d *Dispatcher) enqueueGroup(group *oplog.Group, state *groupState, queueIndex int) {
	if !state.isQueued[queueIndex] {
		queue := &d.queues[namespace.SelectShard(group.Records[0].Key().DirectoryID, uint32(len(d.queues)))][queueIndex]
		*queue, state.isQueued[queueIndex] = append(*queue, group), true
	}
}

// Prioritize records that a user waits for group, and so for its predecessors.
func (d *Dispatcher) Prioritize(group *oplog.Group) {
	if group.Transfer.IsAwaited.Swap(true) {
		return
	}
	d.Wake(group)
	for _, predecessor := range d.log.ListPredecessors(group) {
		d.Prioritize(predecessor)
	}
}

// Finish records that a started group has left the log, or waits again.
func (d *Dispatcher) Finish(group *oplog.Group) {
	finished := d.started[group]
	delete(d.started, group)
	if d.budget.releaseShare(finished); group.IsClaimed() {
		d.budget.holdUntilConfirmed(finished)
	}
	d.pruneDocumentSets()
	if _, isBlocked := d.blocked.blockers[group]; !isBlocked {
		d.wakeSuccessors(group)
	}
}

func (d *Dispatcher) wakeSuccessors(group *oplog.Group) {
	for _, successor := range d.successors[group] {
		if state := d.getState(successor); state != nil {
			state.predecessor = nil
			d.Wake(successor)
		}
	}
	delete(d.successors, group)
}

// HasSuccessors reports whether another group has been found to wait for group.
func (d *Dispatcher) HasSuccessors(group *oplog.Group) bool { return len(d.successors[group]) > 0 }

// IsCommitting reports whether a group has started and not finished.
func (d *Dispatcher) IsCommitting() bool { return len(d.started) > 0 }

// Pause lets another group start while a started one waits for long, until resume is called.
func (d *Dispatcher) Pause(group *oplog.Group) (resume func()) {
	started := d.started[group]
	d.paused[group] = true
	d.budget.releaseShare(started)
	return func() {
		delete(d.paused, group)
		d.budget.reserveShare(started)
	}
}

// IsPaused reports whether group is between Pause and resume, or has not started since Block.
func (d *Dispatcher) IsPaused(group *oplog.Group) bool {
	_, isBlocked := d.blocked.blockers[group]
	_, isRetried := d.blocked.retried[group]
	return d.paused[group] || isBlocked || isRetried && !group.IsClaimed()
}

// getState returns nil for a group that no longer waits.
func (d *Dispatcher) getState(group *oplog.Group) *groupState {
	if group.IsClaimed() {
		delete(d.states, group)
	} else if d.states[group] == nil {
		d.states[group] = &groupState{}
	}
	return d.states[group]
}

func (d *Dispatcher) expireTimers(timers *[]timer, now time.Duration, clearFlag func(*groupState)) {
	for len(*timers) > 0 && (*timers)[0].expiry <= now {
		if group := popFront(timers).group; d.getState(group) != nil {
			clearFlag(d.states[group])
			d.Wake(group)
		}
	}
}

func popFront[T any](queue *[]T) T {
	first := (*queue)[0]
	clear((*queue)[:1])
	*queue = (*queue)[1:]
	return first
}

// examineNext reports whether a shard had a group to examine.
func (d *Dispatcher) examineNext(shard int, now time.Duration) bool {
	queues, queueIndex := &d.queues[shard], awaitedQueue
	for sizeClass := 0; len(queues[queueIndex]) == 0; sizeClass++ {
		if sizeClass == sizeClassCount {
			return false
		} else if len(queues[sizeClass]) > 0 && d.budget.hasRoom(sizeClass) {
			queueIndex = sizeClass
		}
	}
	if !d.office.IsShardReady(uint32(shard)) {
		return false
	}
	group := popFront(&queues[queueIndex])
	if state := d.getState(group); state != nil {
		// The group may have grown since it was queued.
		if state.isQueued[queueIndex] = false; queueIndex != awaitedQueue && selectSizeClass(group) > queueIndex {
			d.Wake(group)
		} else {
			d.examineGroup(group, state, now)
		}
	}
	return true
}

// examineGroup starts group, or arranges for its next examination.
func (d *Dispatcher) examineGroup(group *oplog.Group, state *groupState, now time.Duration) {
	d.indexDocumentSets(group)
	isAwaited := group.Transfer.IsAwaited.Load()
	if predecessors := d.log.ListPredecessors(group); len(predecessors) > 0 {
		if predecessor := predecessors[0]; state.predecessor != predecessor {
			state.predecessor, d.successors[predecessor] = predecessor, append(d.successors[predecessor], group)
		}
		if isAwaited {
			d.Prioritize(predecessors[0])
		}
		return
	}
	if group.HasTentativeRecord() {
		return // the log reports the change
	}
	// An rmdir seals the deletions beneath it, which must still follow the saves that replace their files.
	isEarlyDeletion := func(record *oplog.Record) bool {
		return group.IsSealed && record.IsDeletion() && record.RemovedDirectoryID == "" && d.office.IsBehindEarlierSaves(record)
	}
	if slices.ContainsFunc(group.Records, d.office.HasSharedWriter) || slices.ContainsFunc(group.Records, isEarlyDeletion) {
		d.poll(group, state, now)
		return
	}
	if expiry := getAppendTime(group) + commitDelay; !group.IsSealed && now < expiry && !isAwaited {
		if !state.isYoung {
			state.isYoung, d.young = true, append(d.young, timer{group, expiry})
		}
		return
	}
	switch parts := d.sealIfComplete(group, state, now); {
	case parts == nil:
		d.poll(group, state, now)
	case len(parts) == 1 && (len(d.log.ListPredecessors(parts[0])) > 0 || parts[0].HasTentativeRecord() || slices.ContainsFunc(parts[0].Records, d.office.HasSharedWriter)):
		d.examineGroup(parts[0], d.getState(parts[0]), now) // it has been merged with a group that must wait
	default:
		for _, part := range parts {
			d.log.Claim(part)
			delete(d.states, part)
			delete(d.blocked.blockers, part)
		}
		d.started[parts[0]] = measureCommit(parts[0])
		d.budget.reserveShare(d.started[parts[0]])
		d.office.StartCommit(parts)
	}
}

// poll arranges for an examination of group after pollInterval.
func (d *Dispatcher) poll(group *oplog.Group, state *groupState, now time.Duration) {
	if !state.isPolled && !state.isQuiet {
		state.isPolled, d.polled = true, append(d.polled, timer{group, now + pollInterval})
	}
}

func getAppendTime(group *oplog.Group) time.Duration {
	return group.Records[len(group.Records)-1].AppendTime
}
