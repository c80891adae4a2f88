package hub

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/storage/kv/memkv"
	"leasefs/internal/testing/sim/simnet"
	"leasefs/internal/testing/sim/simsched"
)

const (
	testShardCount = 4
	testTerm       = 30 * time.Second
	testOneWay     = 50 * time.Millisecond
)

var (
	testWait      = lease.ComputeRegrantWait(testTerm)
	discardLogger = slog.New(slog.DiscardHandler)
)

// testCluster is three hub nodes and their offices in virtual time.
type testCluster struct {
	t             *testing.T
	world         *simsched.World
	network       *simnet.Network
	nodes         []*testNode
	storedPackIDs []string
	offices       []*testOffice
	config        Config // the template of the nodes that start from now on
	idCount       int
	// interceptForward runs on the sending node, before a forwarded request is sent and after its response.
	interceptForward func(sender *testNode, request *api.ForwardRequest, isResponse bool)
}

type testNode struct {
	cluster  *testCluster
	name     string
	machine  *simsched.Machine
	process  *simsched.Process
	host     *simnet.Host
	store    *memkv.Store
	node     *Node // nil while stopped
	stallEnd time.Duration
	// reportedVersion, unless 0, replaces the control version in the node's responses to its peers.
	reportedVersion uint32
}

func runCluster(t *testing.T, body func(c *testCluster)) { runSeededCluster(t, 1, body) }

func runSeededCluster(t *testing.T, seed uint64, body func(c *testCluster)) {
	world := simsched.NewWorld(seed)
	defer world.Close()
	c := &testCluster{t: t, world: world, network: simnet.New(world)}
	c.config = Config{ShardCount: testShardCount, LeaseTerm: testTerm, Logger: discardLogger}
	for index := range 3 {
		node := &testNode{cluster: c, name: fmt.Sprintf("hub%d", index)}
		node.machine, node.store = world.NewMachine(node.name), memkv.New(node.waitForDisk)
		c.nodes, c.config.Nodes = append(c.nodes, node), append(c.config.Nodes, node.name)
	}
	world.Run(func() {
		for _, node := range c.nodes {
			node.start()
		}
		world.Sleep(10 * time.Second) // until each group has its preferred leader
		body(c)
	})
}

func (n *testNode) waitForDisk() {
	world := n.cluster.world
	world.Sleep(time.Millisecond)
	for world.Now() < n.stallEnd {
		world.Sleep(n.stallEnd - world.Now())
	}
}

type testPeers struct {
	node *testNode
	host *simnet.Host
}

func (p testPeers) Call(node string, request *api.RaftRequest, timeout time.Duration) (*api.RaftResponse, error) {
	response, err := p.host.Call(node, timeout, func(server any) any { return server.(*Node).HandleRaft(request) })
	typed, _ := response.(*api.RaftResponse)
	for _, peer := range p.node.cluster.nodes {
		if peer.name == node && peer.reportedVersion != 0 && typed != nil {
			typed.ControlVersion = peer.reportedVersion
		}
	}
	return typed, err
}

func (p testPeers) Forward(node string, request *api.ForwardRequest, timeout time.Duration) (*api.ForwardResponse, error) {
	intercept := func(isResponse bool) {
		if p.node.cluster.interceptForward != nil {
			p.node.cluster.interceptForward(p.node, request, isResponse)
		}
	}
	intercept(false)
	response, err := p.host.Call(node, timeout, func(server any) any { return server.(*Node).HandleForward(request) })
	intercept(true)
	typed, _ := response.(*api.ForwardResponse)
	return typed, err
}

func (n *testNode) start() {
	n.process = n.machine.StartProcess()
	n.host = n.cluster.network.Attach(n.name, n.process)
	config := n.cluster.config
	config.Node, config.Scheduler, config.Store = n.name, n.process, n.store
	config.RaftTransport, config.Forwarder = testPeers{n, n.host}, testPeers{n, n.host}
	config.HasPack = func(packID string) (bool, error) { return slices.Contains(n.cluster.storedPackIDs, packID), nil }
	node, err := NewNode(config)
	require.NoError(n.cluster.t, err)
	n.node, n.host.Server = node, node
}

// crash is a power loss.
func (n *testNode) crash() {
	n.store, n.node = n.store.CloneAfterCrash(n.cluster.world.Random(), n.waitForDisk), nil
	n.machine.Reboot()
}

// changeCuts cuts (1) or heals (-1) the node's links to the other nodes.
func (n *testNode) changeCuts(change int) {
	for _, other := range n.cluster.nodes {
		n.cluster.network.Link(n.name, other.name).CutCount += change
		n.cluster.network.Link(other.name, n.name).CutCount += change
	}
}

func (c *testCluster) restartAll() {
	for _, node := range c.nodes {
		node.crash()
	}
	for _, node := range c.nodes {
		node.start()
	}
}

func (c *testCluster) waitUntil(timeout time.Duration, description string, isDone func() bool) {
	c.t.Helper()
	for deadline := c.world.Now() + timeout; !isDone(); c.world.Sleep(10 * time.Millisecond) {
		require.Less(c.t, c.world.Now(), deadline, "timeout waiting for %s", description)
	}
}

func (c *testCluster) waitForLeader(shard uint32) (leader *testNode) {
	c.t.Helper()
	c.waitUntil(time.Minute, "a leader", func() bool {
		var highestTerm uint64
		for _, node := range c.nodes {
			if node.node != nil {
				if status := node.node.GroupStatuses()[shard]; status.IsLeader && status.Term > highestTerm {
					leader, highestTerm = node, status.Term
				}
			}
		}
		return leader != nil
	})
	return leader
}

// measure returns the true time that work takes.
func (c *testCluster) measure(work func()) time.Duration {
	start := c.world.Now()
	work()
	return c.world.Now() - start
}

// startTask runs work concurrently, and returns a function that waits for it.
func (c *testCluster) startTask(work func()) (wait func()) {
	isDone := false
	c.world.Root().Go(func() {
		work()
		isDone = true
	})
	return func() { c.waitUntil(time.Hour, "a task", func() bool { return isDone }) }
}

func (c *testCluster) newID(prefix string) string {
	c.idCount++
	return fmt.Sprintf("%s%d", prefix, c.idCount)
}

func selectTestShard(directoryID string) uint32 {
	return namespace.SelectShard(directoryID, testShardCount)
}

func newRootKey(spelling string) namespace.Key { return namespace.NewKey(namespace.RootID, spelling) }

// findDirectoryKey returns a name in the root whose directory will be in shard.
func findDirectoryKey(prefix string, shard uint32) namespace.Key {
	for index := 0; ; index++ {
		if key := newRootKey(fmt.Sprint(prefix, index)); selectTestShard(namespace.DeriveDirectoryID(key, 0)) == shard {
			return key
		}
	}
}
