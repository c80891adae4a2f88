// Package hub assembles one hub node from injected parts, and validates and routes the control protocol.
//
// The same code runs in a process and in the simulation.
//
// Invariant: a request acts only as the office that the transport has authenticated.
package hub

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/sched"
	"leasefs/internal/hub/admission"
	"leasefs/internal/hub/archive"
	"leasefs/internal/hub/multiraft"
	"leasefs/internal/hub/registry"
	"leasefs/internal/hub/relay"
	"leasefs/internal/hub/router"
	"leasefs/internal/hub/shard"
	"leasefs/internal/hub/state"
	"leasefs/internal/storage/kv"
	"leasefs/internal/storage/objectstore"
)

// MaxShardCount bounds the work of a request that involves every shard.
const MaxShardCount = 1024

const shardCountKey = "hub/shard-count"

// Forwarder delivers a request to Node.HandleForward on another hub node.
type Forwarder = router.Forwarder

// Config describes one node.
type Config struct {
	Node          string   // this node's name
	Nodes         []string // all hub nodes, including Node
	LeavingNodes  []string // see multiraft.Host.SetNodes
	Region        string   // see multiraft.Config
	ShardCount    uint32   // fixed for the life of a deployment
	LeaseTerm     time.Duration
	FeedBytes     uint64 // retained per shard, equal on all nodes; 0 means state.DefaultFeedBytes
	TrustDisk     bool   // see multiraft.Config
	Scheduler     sched.Scheduler
	Store         kv.Store
	RaftTransport multiraft.Transport
	Forwarder     Forwarder
	Logger        *slog.Logger

	// The parts below are optional.
	Objects        objectstore.Store                 // holds the archive
	Audit          io.Writer                         // gets JSON lines of this node's grants, revocations and conflicts, concurrently
	Verifier       ContentVerifier                   // required if garbage is ever collected
	ReportPeerLoss func(node string)                 // see multiraft.Config
	HasPack        func(packID string) (bool, error) // blocks; required if a filer names packs that are in flight
	ReadChunks     ChunkReader                       // lets the grant of a shared set carry its small members
	// Each blocks while more urgent work waits for a processor. They precede a response of the feed, and a commit that nobody waits for.
	DeferFeed, DeferCommit func()
	UsageInterval          time.Duration // between a machine's reports of the contents that it uses
}

// Node is safe for concurrent use.
type Node struct {
	config         Config
	host           *multiraft.Host
	router         *router.Router
	paths          *router.PathFinder
	relay          *relay.Relay
	registry       *registry.Server
	renewals       *renewalBatcher
	shards         []*shard.Shard
	archivers      []*archive.Archiver // by group; nil without Config.Objects
	commitMemory   *admission.Budget
	tasks          *taskTracker
	bursts         burstList
	quotaSums      quotaSumCache
	archivedFloors sync.Map // by office: the last floorRound that is known to be archived
	// collectionGeneration is the highest that a shard has reported.
	collectionGeneration atomic.Uint64
}

// NewNode recovers the node's state and starts its tasks. It does not wait for other nodes.
func NewNode(config Config) (*Node, error) {
	if config.ShardCount == 0 || config.ShardCount > MaxShardCount {
		return nil, fmt.Errorf("shard count %d is not between 1 and %d", config.ShardCount, MaxShardCount)
	}
	if config.LeaseTerm <= 0 || config.LeaseTerm > lease.MaxTerm {
		return nil, fmt.Errorf("lease term %s is not positive and at most %s", config.LeaseTerm, lease.MaxTerm)
	}
	if err := recordShardCount(config.Store, config.ShardCount); err != nil {
		return nil, err
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	n := &Node{config: config, tasks: newTaskTracker(config.Scheduler), commitMemory: admission.NewBudget(maxCommitBytes)}
	n.router = router.New(router.Config{
		Node: config.Node, ShardCount: config.ShardCount, Scheduler: config.Scheduler,
		Forwarder: config.Forwarder, ServeLocal: n.serveGroup, ListPeers: func() []string { return n.host.ListLivePeers() },
	})
	n.paths = router.NewPathFinder(n.router)
	n.registry = registry.NewServer(n.tasks)
	n.relay = relay.New(n.tasks, n.router, config.ShardCount, config.DeferFeed)
	n.renewals = &renewalBatcher{scheduler: n.tasks, router: n.router, shardCount: config.ShardCount}
	n.createArchivers()
	var machines []multiraft.StateMachine
	for index := range config.ShardCount {
		n.shards = append(n.shards, shard.New(shard.Config{
			Machine:   state.Machine{Shard: index, ShardCount: config.ShardCount, FeedBytes: cmp.Or(config.FeedBytes, state.DefaultFeedBytes)},
			LeaseTerm: config.LeaseTerm, Scheduler: n.tasks, Router: n.router, Logger: config.Logger,
			Archive: n.getArchive(index), Audit: config.Audit, UsageInterval: config.UsageInterval,
		}, config.DeferCommit, n.listOlderNodes))
		machines = append(machines, n.wrapMachine(index, n.shards[index]))
	}
	machines = append(machines, n.wrapMachine(config.ShardCount, registry.StateMachine{}))
	var err error
	if n.host, err = multiraft.NewHost(multiraft.Config{
		Node: config.Node, Nodes: config.Nodes, LeavingNodes: config.LeavingNodes, Scheduler: config.Scheduler, Store: config.Store,
		Transport: config.RaftTransport, StateMachines: machines, Logger: config.Logger, TrustDisk: config.TrustDisk,
		ReportPeerLoss: config.ReportPeerLoss, Region: config.Region,
	}); err != nil {
		return nil, fmt.Errorf("start Raft groups: %w", err)
	}
	n.startGroups()
	return n, nil
}

func recordShardCount(store kv.Store, shardCount uint32) error {
	configured := strconv.FormatUint(uint64(shardCount), 10)
	recorded, found := store.Get(shardCountKey)
	if !found {
		store.Apply([]kv.Write{{Key: shardCountKey, Value: []byte(configured)}})
	} else if string(recorded) != configured {
		return fmt.Errorf("shard count is %s, but the stored data has %s shards", configured, recorded)
	}
	return nil
}

// routedMachine tells the router and the relay who leads the group of a state machine.
type routedMachine struct {
	multiraft.StateMachine
	group  uint32
	router *router.Router
	relay  *relay.Relay
}

func (m routedMachine) ObserveApplied(index uint64, result any) {
	if observer, ok := m.StateMachine.(multiraft.Observer); ok {
		observer.ObserveApplied(index, result)
	}
}

func (m routedMachine) ObserveLeadership(status multiraft.Status) {
	if observer, ok := m.StateMachine.(multiraft.Observer); ok {
		observer.ObserveLeadership(status)
	}
	m.router.ObserveLeadership(m.group, status)
	m.relay.ObserveLeaderChange(m.group)
}

// Handle serves a request of the authenticated office. It blocks for at most the request's wait plus 30 s.
// With an empty office it serves only reads.
func (n *Node) Handle(office string, request *api.HubRequest) *api.HubResponse {
	if err := n.tasks.admitRequest(office); err != nil {
		return &api.HubResponse{Error: err}
	}
	defer n.tasks.endRequest(office)
	if commit := request.GetCommit(); commit != nil {
		memory := n.commitMemory.NewReservation(office)
		defer memory.Release()
		if err := memory.Grow(proto.Size(commit) + requestOverheadBytes); err != nil {
			return &api.HubResponse{Error: state.NewError(api.HubError_UNAVAILABLE, "%v", err)}
		}
	}
	requester := &api.Requester{Office: office, Epoch: request.GetEpoch(), LeaseSessionId: request.GetLeaseSessionId()}
	if request.GetFormatVersion() > 1 {
		requester.ControlVersion = request.GetFormatVersion()
	}
	request, err := prepareRequest(office, request, n.config.ShardCount)
	if err != nil {
		return &api.HubResponse{Error: err}
	}
	response, err := n.dispatchVerified(requester, request)
	if err != nil {
		return &api.HubResponse{Error: err}
	}
	return response
}

// HandleForward serves a request from another hub node's Forwarder. It may block.
func (n *Node) HandleForward(request *api.ForwardRequest) *api.ForwardResponse {
	if request.FormatVersion > api.FormatVersion || request.ShardCount != n.config.ShardCount || request.Group > n.config.ShardCount {
		return router.NewErrorResponse(state.NewError(api.HubError_UNAVAILABLE,
			"node %s, with format version %d and %d shards, got a request with format version %d for group %d of %d shards",
			n.config.Node, api.FormatVersion, n.config.ShardCount, request.FormatVersion, request.Group, request.ShardCount))
	}
	if !n.tasks.beginTask() {
		return &api.ForwardResponse{Retry: true}
	}
	defer n.tasks.endTask()
	if request.IsIndirect {
		return n.router.PassOn(request)
	}
	return n.serveGroup(request)
}

func (n *Node) serveGroup(request *api.ForwardRequest) *api.ForwardResponse {
	if !n.isServing(request.Group) {
		return &api.ForwardResponse{Retry: true}
	}
	if request.Group < n.config.ShardCount {
		return n.shards[request.Group].Serve(request)
	}
	group, timeout := n.host.Group(multiraft.GroupID(request.Group)), time.Duration(request.Timeout)
	response := &api.ForwardResponse{Response: &api.HubResponse{}}
	var err error
	if request.GetAwaitCollectable() {
		err = n.archivers[request.Group].AwaitListed(timeout)
	} else if collect := request.GetCollect(); collect != nil {
		response.Collect, err = registry.ScanBases(group, collect.Cursor, timeout)
	} else {
		response.Response.Registry, err = n.registry.Serve(group, request.Requester.GetOffice(), request.GetRequest().GetRegistry(), timeout)
		if response.Response.Registry.GetIsAccepted() && !n.archiveFloor(request) {
			err = multiraft.ErrUnknown
		}
	}
	if errors.Is(err, registry.ErrOutOfOrder) {
		return router.NewErrorResponse(state.NewError(api.HubError_UNAVAILABLE, "%v", err))
	} else if err != nil {
		shouldRetry, hubError := shard.ConvertRaftError(err)
		return &api.ForwardResponse{Retry: shouldRetry, Response: &api.HubResponse{Error: hubError}}
	}
	return response
}

// HandleRaft serves a request from another hub node's RaftTransport. It may block.
func (n *Node) HandleRaft(request *api.RaftRequest) *api.RaftResponse { return n.host.Handle(request) }

// GroupStatuses returns this node's view of each shard, then of the registry.
func (n *Node) GroupStatuses() []multiraft.Status {
	statuses := make([]multiraft.Status, n.config.ShardCount+1)
	for index := range statuses {
		statuses[index] = n.host.Group(multiraft.GroupID(index)).Status()
		if statuses[index].IsLeader && !n.isServing(uint32(index)) {
			statuses[index].HasJoined = false
		}
	}
	return statuses
}

// CountQuorumPeers returns how many other nodes form a majority with this one.
func (n *Node) CountQuorumPeers() int { return n.host.CountQuorumPeers() }

// Close fails the calls in progress and waits for the tasks that use the Store.
func (n *Node) Close() {
	n.tasks.close()
	n.relay.Close()
	n.router.Close()
	for _, replica := range n.shards {
		replica.Close()
	}
	for _, archiver := range n.archivers {
		archiver.Close()
	}
	n.host.Close()
	n.tasks.waitIdle()
}
