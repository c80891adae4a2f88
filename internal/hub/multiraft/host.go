package multiraft

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"leasefs/internal/sched"
)

const (
	tickInterval                = 100 * time.Millisecond
	defaultCheckpointEntryCount = 4096
)

// Host runs one node's replicas of all groups.
type Host struct {
	config      Config
	scheduler   sched.Scheduler
	logger      *slog.Logger
	groups      []*Group
	peers       []*peer
	nodesDigest uint64

	mutex     sync.Mutex
	identity  identity
	pipeline  pipeline
	lifecycle sched.Cond // signals isClosed and taskCount
	taskCount int
	isClosed  bool
}

// NewHost recovers the node's state and starts its tasks. It does not wait for other nodes.
func NewHost(config Config) (*Host, error) {
	config.Nodes = slices.Sorted(slices.Values(config.Nodes))
	if err := checkNodes(config.Node, config.Nodes); err != nil {
		return nil, err
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.CheckpointEntryCount == 0 {
		config.CheckpointEntryCount = defaultCheckpointEntryCount
	}
	h := &Host{config: config, scheduler: config.Scheduler, logger: config.Logger}
	h.nodesDigest = uint64(hashNode(strings.Join(config.Nodes, "\x00")))
	h.lifecycle = h.scheduler.NewCond(&h.mutex)
	h.pipeline.jobReady = h.scheduler.NewCond(&h.mutex)
	h.pipeline.syncChanged = h.scheduler.NewCond(&h.mutex)
	for index, stateMachine := range config.StateMachines {
		h.groups = append(h.groups, newGroup(h, GroupID(index), stateMachine))
	}
	for _, node := range config.Nodes {
		if node != config.Node {
			h.peers = append(h.peers, &peer{node: node, nodeHash: hashNode(node), cond: h.scheduler.NewCond(&h.mutex)})
		}
	}
	if err := h.loadIdentity(); err != nil {
		return nil, err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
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
	for _, p := range h.peers {
		h.startTaskLocked(func() { h.runSenderLocked(p) })
	}
	return h, nil
}

func checkNodes(self string, nodes []string) error {
	if !slices.Contains(nodes, self) {
		return fmt.Errorf("node %q is not among the hub nodes %q", self, nodes)
	}
	nodesByHash := map[uint32]string{}
	for _, node := range nodes {
		if other, found := nodesByHash[hashNode(node)]; found {
			return fmt.Errorf("hub node names %q and %q are equal or have the same hash; rename one", other, node)
		}
		nodesByHash[hashNode(node)] = node
	}
	return nil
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
	for !sched.WaitUntil(h.scheduler, h.lifecycle, tickInterval, func() bool { return h.isClosed }) {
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
