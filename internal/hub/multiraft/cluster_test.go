package multiraft

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/storage/kv"
	"leasefs/internal/storage/kv/memkv"
	"leasefs/internal/testing/sim/simnet"
	"leasefs/internal/testing/sim/simsched"
)

const testGroupCount = 3

// appendMachine stores each command under the next position and returns that position.
type appendMachine struct{ node *testNode }

func (m appendMachine) Apply(transaction Transaction, command []byte) any {
	if m.node.applyDelay > 0 {
		m.node.cluster.world.Sleep(m.node.applyDelay)
	}
	position := readUint64(transaction, "count") + 1
	transaction.Set("count", binary.BigEndian.AppendUint64(nil, position))
	transaction.Set(appendUint64("item", position), command)
	return position
}

type fingerprintedStore struct {
	kv.Store
	fingerprint string
}

func (s fingerprintedStore) Fingerprint() string { return s.fingerprint }

type testNode struct {
	cluster     *testCluster
	name        string
	machine     *simsched.Machine
	process     *simsched.Process
	store       *memkv.Store
	fingerprint string
	host        *Host // nil while stopped
	stallEnd    time.Duration
	applyDelay  time.Duration // of each command
	trustDisk   bool
	region      string
	lostPeers   []string // as reported
}

type testTransport struct {
	host *simnet.Host
	node *testNode
}

func (t testTransport) Call(node string, request *api.RaftRequest, timeout time.Duration) (*api.RaftResponse, error) {
	if t.node.cluster.observeRequest != nil {
		t.node.cluster.observeRequest(request)
	}
	response, err := t.host.Call(node, timeout, func(server any) any { return server.(*Host).Handle(request) })
	if err != nil {
		return nil, err
	}
	return response.(*api.RaftResponse), nil
}

type testCluster struct {
	t            *testing.T
	world        *simsched.World
	network      *simnet.Network
	nodes        []*testNode
	names        []string
	acknowledged [testGroupCount]map[uint64]string
	commandCount int

	observeRequest func(*api.RaftRequest) // optional
}

// runCluster starts nodeCount nodes and runs body as a task.
func runCluster(t *testing.T, seed uint64, nodeCount int, body func(c *testCluster)) {
	world := simsched.NewWorld(seed)
	defer world.Close()
	c := &testCluster{t: t, world: world, network: simnet.New(world)}
	for group := range c.acknowledged {
		c.acknowledged[group] = map[uint64]string{}
	}
	for range nodeCount {
		c.addNode()
	}
	world.Run(func() {
		for _, node := range c.nodes {
			node.start()
		}
		body(c)
	})
}

func (c *testCluster) addNode() *testNode {
	name := fmt.Sprintf("hub%d", len(c.nodes))
	node := &testNode{cluster: c, name: name, machine: c.world.NewMachine(name)}
	node.wipe()
	c.nodes, c.names = append(c.nodes, node), append(c.names, name)
	return node
}

func (n *testNode) waitForDisk() {
	world := n.cluster.world
	world.Sleep(time.Duration(1+world.Random().IntN(3)) * time.Millisecond)
	for world.Now() < n.stallEnd {
		world.Sleep(n.stallEnd - world.Now())
	}
}

func (n *testNode) newConfig() Config {
	c := n.cluster
	config := Config{
		Node: n.name, Nodes: c.names, Scheduler: n.process, Store: fingerprintedStore{n.store, n.fingerprint},
		StateMachines: slices.Repeat([]StateMachine{appendMachine{n}}, testGroupCount), CheckpointEntryCount: 10, TrustDisk: n.trustDisk,
		Region: n.region, ReportPeerLoss: func(node string) { n.lostPeers = append(n.lostPeers, node) },
	}
	if os.Getenv("LEASEFS_TRACE") != "" {
		config.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration(n.name, c.world.Now())
			}
			return attribute
		}}))
	}
	return config
}

func (n *testNode) start() {
	n.process = n.machine.StartProcess()
	attachment := n.cluster.network.Attach(n.name, n.process)
	config := n.newConfig()
	config.Transport = testTransport{attachment, n}
	host, err := NewHost(config)
	require.NoError(n.cluster.t, err)
	n.host, attachment.Server = host, host
}

func (n *testNode) crash() {
	n.store, n.host = n.copyDisk(), nil
	n.machine.Reboot()
}

func (n *testNode) copyDisk() *memkv.Store {
	return n.store.CloneAfterCrash(n.cluster.world.Random(), n.waitForDisk)
}

func (n *testNode) wipe() { n.store = memkv.New(n.waitForDisk) }

// changeCuts cuts (1) or heals (-1) all links of the node.
func (n *testNode) changeCuts(change int) {
	for _, other := range n.cluster.names {
		n.cluster.network.Link(n.name, other).CutCount += change
		n.cluster.network.Link(other, n.name).CutCount += change
	}
}

func (c *testCluster) findLeader(group GroupID) (leader *testNode) {
	for _, node := range c.nodes {
		if node.host != nil && node.host.Group(group).Status().IsLeader &&
			(leader == nil || node.host.Group(group).Status().Term > leader.host.Group(group).Status().Term) {
			leader = node
		}
	}
	return leader
}

func (c *testCluster) waitUntil(timeout time.Duration, description string, isDone func() bool) {
	c.t.Helper()
	for deadline := c.world.Now() + timeout; !isDone(); c.world.Sleep(10 * time.Millisecond) {
		require.Less(c.t, c.world.Now(), deadline, "timed out waiting for %s", description)
	}
}

// tryWrite proposes a new command on node and reports whether it was acknowledged.
func (c *testCluster) tryWrite(node *testNode, group GroupID, paddingBytes int) bool {
	if node == nil || node.host == nil {
		return false
	}
	c.commandCount++
	command := fmt.Sprintf("%d%*s", c.commandCount, paddingBytes, "")
	result, err := node.host.Group(group).Propose([]byte(command), 0, 300*time.Millisecond)
	if err != nil {
		return false
	}
	require.NotContains(c.t, c.acknowledged[group], result, "two commands were acknowledged at one position")
	c.acknowledged[group][result.(uint64)] = command
	return true
}

// writeAll commits count commands in every group.
func (c *testCluster) writeAll(count int) {
	c.t.Helper()
	for range count {
		for group := range GroupID(testGroupCount) {
			c.waitUntil(time.Minute, "a commit", func() bool { return c.tryWrite(c.findLeader(group), group, 0) })
		}
	}
}

// isConverged reports whether every group has exactly its intended voters, all up to date, and its preferred leader.
func (c *testCluster) isConverged() bool {
	for group := range GroupID(testGroupCount) {
		leader := c.findLeader(group)
		names := selectReplicas(slices.Sorted(slices.Values(c.names)), nil, group)
		if leader == nil || leader.name != names[0] {
			return false
		}
		confState := leader.host.groups[group].replica.confState
		if len(confState.GetVoters()) != len(names) || len(confState.GetLearners()) > 0 {
			return false
		}
		for _, node := range c.nodes {
			if slices.Contains(names, node.name) && (!slices.Contains(confState.GetVoters(), node.host.identity.getMemberID()) ||
				node.host.Group(group).Status().AppliedIndex != leader.host.Group(group).Status().AppliedIndex) {
				return false
			}
		}
	}
	return true
}

// requireConvergence waits for isConverged, then finds every acknowledged command on every replica.
func (c *testCluster) requireConvergence() {
	c.t.Helper()
	c.waitUntil(2*time.Minute, "convergence", c.isConverged)
	for _, node := range c.nodes {
		for group := range GroupID(testGroupCount) {
			if !slices.Contains(selectReplicas(slices.Sorted(slices.Values(c.names)), nil, group), node.name) {
				continue
			}
			snapshot := node.host.Group(group).NewSnapshot()
			for position, expected := range c.acknowledged[group] {
				actual, _ := snapshot.Get(appendUint64("item", position))
				require.True(c.t, expected == string(actual), "%s lacks position %d of group %d", node.name, position, group)
			}
			snapshot.Close()
		}
	}
}

// requireNoLeader fails if any group elects a leader within a minute.
func (c *testCluster) requireNoLeader() {
	c.t.Helper()
	c.world.Sleep(3 * time.Second)
	for range 60 {
		c.world.Sleep(time.Second)
		for group := range GroupID(testGroupCount) {
			require.Nil(c.t, c.findLeader(group), "group %d has a leader", group)
		}
	}
}
