package multiraft

import (
	"log/slog"
	"sync"
	"time"

	"leasefs/internal/core/sched"
)

const (
	tickInterval                = 100 * time.Millisecond
	defaultCheckpointEntryCount = 4096
)

// Host runs one node's replicas of all groups.
type Host struct {
	config    Config
	scheduler sched.Scheduler
	logger    *slog.Logger
	groups    []*Group

	mutex       sync.Mutex
	nodes       []string // sorted, without those that are leaving
	nodesDigest uint64
	peers       []*peer
	demand      demandMeter
	slowUntil   time.Duration // see slownessMemory
	identity    identity
	pipeline    pipeline
	lifecycle   sched.Cond // signals isClosed and taskCount
	taskCount   int
	isClosed    bool
}

// NewHost recovers the node's state and starts its tasks. It does not wait for other nodes.
func NewHost(config Config) (*Host, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.CheckpointEntryCount == 0 {
		config.CheckpointEntryCount = defaultCheckpointEntryCount
	}
	h := &Host{config: config, scheduler: config.Scheduler, logger: config.Logger}
	h.lifecycle = h.scheduler.NewCond(&h.mutex)
	h.pipeline.jobReady = h.scheduler.NewCond(&h.mutex)
	h.pipeline.syncChanged = h.scheduler.NewCond(&h.mutex)
	for index, stateMachine := range config.StateMachines {
		h.groups = append(h.groups, newGroup(h, GroupID(index), stateMachine))
	}
	if err := h.loadIdentity(); err != nil {
		return nil, err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err := h.setNodesLocked(config.Nodes, config.LeavingNodes); err != nil {
		return nil, err
	}
	if h.identity.record.GetMemberId() == 0 {
		h.replaceMemberLocked()
	}
	h.advanceIdentityLocked()
	h.startTaskLocked(h.runWorkerLocked)
	h.startTaskLocked(h.runSyncerLocked)
	h.startTaskLocked(h.runTickerLocked)
	for _, g := range h.groups {
		h.startTaskLocked(func() { h.runApplierLocked(&g.applier) })
	}
	return h, nil
}

// Close fails the calls in progress and waits for the Host's tasks.
func (h *Host) Close() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isClosed = true
	h.stopReplicasLocked()
	h.lifecycle.Broadcast()
	h.pipeline.jobReady.Broadcast()
	h.pipeline.syncChanged.Broadcast()
	for _, g := range h.groups {
		g.applier.jobReady.Broadcast()
	}
	for _, p := range h.peers {
		p.cond.Broadcast()
	}
	for h.taskCount > 0 {
		h.lifecycle.Wait()
	}
}

// Group returns the handle of a group.
func (h *Host) Group(id GroupID) *Group { return h.groups[id] }

// startTaskLocked starts a task that runs with the mutex held, except while it blocks.
func (h *Host) startTaskLocked(runLocked func()) {
	h.taskCount++
	h.scheduler.Go(func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		runLocked()
		h.taskCount--
		h.lifecycle.Broadcast()
	})
}

func (h *Host) runTickerLocked() {
	for startTime := h.scheduler.Now(); !sched.WaitUntil(h.scheduler, h.lifecycle, tickInterval, func() bool { return h.isClosed }); startTime = h.scheduler.Now() {
		h.tickPeersLocked(h.scheduler.Now() - startTime - tickInterval)
		h.demand.tick()
		for _, g := range h.groups {
			if g.replica != nil {
				g.replica.tickLocked()
			}
		}
	}
}

func (h *Host) stopReplicasLocked() {
	for _, g := range h.groups {
		if g.replica != nil {
			g.replica.failRequestsLocked()
			g.replica = nil
		}
		g.publishStatusLocked()
		g.cond.Broadcast()
	}
}
