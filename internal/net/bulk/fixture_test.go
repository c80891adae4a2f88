package bulk

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/chunk"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/packstore"
	"leasefs/internal/dev/wanem"
	"leasefs/internal/hub/blob"
	"leasefs/internal/net/pki"
	"leasefs/internal/net/transport"
	"leasefs/internal/storage/objectstore"
	"leasefs/internal/testing/memnet"
)

const (
	testChunkBytes = 64 << 10
	testHubCount   = 2
)

// fixture is a Client, and hub nodes that share a store.
type fixture struct {
	*Client
	listeners []*memnet.Listener
	servers   []*transport.Server
	store     *hookedStore
	packets   packetFilter // of the hub nodes with real sockets
	dial      func(firstHubIndex int, isBulk bool) *transport.Conn
}

// hookedStore calls a hook before each Create and Get.
type hookedStore struct {
	objectstore.Store
	mutex sync.Mutex
	hook  func() error
}

func (s *hookedStore) setHook(hook func() error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hook = hook
}

func (s *hookedStore) callHook() error {
	s.mutex.Lock()
	hook := s.hook
	s.mutex.Unlock()
	return hook()
}

func (s *hookedStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if err := s.callHook(); err != nil {
		return nil, err
	}
	return s.Store.Get(ctx, key, offset, length)
}

func (s *hookedStore) Create(ctx context.Context, key string, data []byte) error {
	if err := s.callHook(); err != nil {
		return err
	}
	return s.Store.Create(ctx, key, data)
}

// newFixture connects in memory, so that a test can run on simulated time.
func newFixture(t testing.TB, conditions wanem.Conditions) *fixture {
	network := &memnet.Network{}
	var listeners []*memnet.Listener
	f := startHubs(t, network.Dial, func() (net.Listener, string) {
		listener := network.Listen(fmt.Sprint(len(listeners)), conditions.RTT, int(conditions.BitsPerSecond/8))
		listeners = append(listeners, listener)
		return listener, listener.Addr().String()
	})
	f.listeners = listeners
	f.startClient(t)
	return f
}

// startHubs calls listen for each hub node's listener and the address that leads to it.
func startHubs(t testing.TB, dial func(context.Context, string, string) (net.Conn, error), listen func() (net.Listener, string)) *fixture {
	store, err := objectstore.Open(t.TempDir())
	require.NoError(t, err)
	f := &fixture{store: &hookedStore{Store: store, hook: func() error { return nil }}}
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	var addresses []string
	for index := range testHubCount {
		credentials, err := authority.Issue(pki.Identity{Role: pki.RoleHub, Node: fmt.Sprint("hub", index)})
		require.NoError(t, err)
		listener, address := listen()
		server := transport.NewServer(credentials, transport.AnyEdge)
		api.RegisterBlobServer(server.Allow(transport.AnyEdge), blob.NewServer(blob.Options{
			GetWindowBytes: transport.GetWindowBytes,
			Datagrams:      f.packets.startServer(t, listener.Addr()),
			Store:          f.store, Logger: slog.New(slog.DiscardHandler),
			GetOffice: func(ctx context.Context) string { return transport.GetPeer(ctx).Office },
		}))
		go server.Serve(listener) //nolint:errcheck // a failure shows in the client
		t.Cleanup(server.Close)
		f.servers, addresses = append(f.servers, server), append(addresses, address)
	}
	credentials, err := authority.Issue(pki.Identity{Role: pki.RoleEdge, Office: "leeds", Node: "leeds-a"})
	require.NoError(t, err)
	path := &transport.Path{}
	f.dial = func(firstHubIndex int, isBulk bool) *transport.Conn {
		conn := transport.Dial(transport.DialOptions{
			Credentials: credentials, Peer: transport.AnyHub, IsWideArea: true, Path: path, IsBulk: isBulk, Dial: dial,
			Addresses: slices.Concat(addresses[firstHubIndex:], addresses[:firstHubIndex]),
		})
		t.Cleanup(conn.Close)
		return conn
	}
	return f
}

func (f *fixture) startClient(t testing.TB) {
	var connections []Connection
	for index := range ConnectionCount {
		connections = append(connections, f.dial(index%testHubCount, true))
	}
	f.startClientWith(t, connections...)
}

// startClientWith gives a client on real time the timeouts of a filer whose control connection works, because a busy
// machine can delay a handshake or a response for longer than stallTimeout. No test on real time has an outage.
func (f *fixture) startClientWith(t testing.TB, connections ...Connection) {
	options := Options{Connections: connections, Probe: f.dial(0, false)}
	if f.listeners == nil {
		options.Datagrams, options.MeasureOutage = startDatagramClient(t), func() time.Duration { return 0 }
	}
	f.Client = NewClient(options)
	t.Cleanup(f.Close)
}

func (f *fixture) setCut(isCut bool) {
	for _, listener := range f.listeners {
		listener.IsCut.Store(isCut)
	}
}

func (f *fixture) closeConnections() {
	for _, listener := range f.listeners {
		listener.CloseConnections()
	}
}

// testPack is a pack of random chunks.
type testPack struct {
	id       string
	data     [][]byte
	chunks   []*api.EncodedChunk
	requests []*api.ChunkRequest
}

func newTestPack(chunkCount int) *testPack {
	p := &testPack{id: identifier.Generate(rand.NewPCG(rand.Uint64(), 0))}
	random := rand.NewChaCha8(sha256.Sum256([]byte(p.id)))
	for range chunkCount {
		data := make([]byte, testChunkBytes)
		_, _ = random.Read(data) // never fails
		p.addChunk(data, chunk.Encode(sha256.Sum256(data), data))
	}
	return p
}

func (p *testPack) addChunk(data []byte, encoded *api.EncodedChunk) {
	p.data, p.chunks = append(p.data, data), append(p.chunks, encoded)
	p.requests = append(p.requests, &api.ChunkRequest{Chunk: &api.ChunkRef{Hash: encoded.Hash, Length: uint64(len(data)), PackId: p.id}})
}

func fixPriority(class packstore.Class, remainingBytes uint64) packstore.PriorityFunc {
	return func() packstore.Priority { return packstore.Priority{Class: class, RemainingBytes: remainingBytes} }
}

var ordinaryPriority = fixPriority(packstore.ClassOrdinary, 0)

// verifyRead returns an error unless each request is delivered exactly once, with the right bytes.
func (f *fixture) verifyRead(ctx context.Context, requests []*api.ChunkRequest, getPriority packstore.PriorityFunc, onChunk func(index int)) error {
	deliveryCounts := make([]int, len(requests))
	err := f.ReadChunks(ctx, requests, getPriority, func(index int, encoded *api.EncodedChunk) error {
		deliveryCounts[index]++
		if onChunk != nil {
			onChunk(index)
		}
		encoded.Hash = requests[index].Chunk.Hash
		_, err := chunk.Decode(encoded, nil)
		return err
	})
	if err == nil && (slices.Min(deliveryCounts) != 1 || slices.Max(deliveryCounts) != 1) {
		return fmt.Errorf("delivery counts are %v", deliveryCounts)
	}
	return err
}
