package pair

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/pair/recordset"
	"leasefs/internal/edge/pair/registryclient"
	"leasefs/internal/edge/replica"
	"leasefs/internal/hub/registry"
	"leasefs/internal/hub/registry/registrytest"
	"leasefs/internal/net/wire"
	"leasefs/internal/storage/kv/memkv"
	"leasefs/internal/testing/sim/simcontent"
	"leasefs/internal/testing/sim/simnet"
	"leasefs/internal/testing/sim/simsched"
)

const (
	hubName     = "hub"
	officeName  = "leeds"
	lanDelay    = 100 * time.Microsecond
	wanDelay    = 125 * time.Millisecond
	syncLatency = 2 * time.Millisecond
	waitTimeout = 2 * time.Minute
)

// testOffice is a pair and a registry on simulated clocks, disks and links.
type testOffice struct {
	latenessReports []*api.HubRequest
	t               *testing.T
	world           *simsched.World
	network         *simnet.Network
	universe        *simcontent.Universe
	registry        *memkv.Store
	a, b            *testMachine
	// salvaged holds the contents of the records that were passed to Config.Salvage.
	salvaged           map[string]bool
	abandonedSessionID string // of the last such call
	// isPackCondemned makes the hub refuse records until an upload ignores the stored packs.
	isPackCondemned bool
	// isUpdateLost, if set, selects the updates that never reach the registry.
	isUpdateLost func(*api.RegistryUpdate) bool
	// hubByteRate, if set, limits the bytes per second of each request to the registry and each response.
	hubByteRate int
	// isDraftSmall, if set, selects the drafts that are logged.
	isDraftSmall func() bool
	// onPrimaryTerm, if set, runs in the machine's process for each primary term.
	onPrimaryTerm func(*testMachine, *PrimaryTerm)
}

type testDisk struct {
	store    *memkv.Store
	segments *simcontent.Disk
}

type fingerprintedStore struct {
	*memkv.Store
	fingerprint string
}

func (s fingerprintedStore) Fingerprint() string { return s.fingerprint }

type testMachine struct {
	*Machine
	office             *testOffice
	name               string
	partner            *testMachine
	clock              *simsched.Machine
	process            *simsched.Process
	host               *simnet.Host
	disk               testDisk
	content            *testContent
	isDiskHung         bool
	copyCount          int // of its data directory, by file
	witness            testWitness
	calls              callCounter
	cpu                testCPU
	syncError          error
	isDamaged          bool // Sync fails until it can read from a standby
	repairFailureCount int  // that many of those reads fail
	uploadDelay        func(*api.Draft) time.Duration
	isUploadLost       bool // no bytes reach the hub
	// lostAcknowledgementCount uploads fail after the hub has stored their bytes.
	lostAcknowledgementCount int
}

// testContent adds faults to a simcontent.Store.
type testContent struct {
	*simcontent.Store
	machine *testMachine
}

func convertMissingError(err error) error {
	if errors.Is(err, simcontent.ErrMissing) {
		return errors.Join(err, content.ErrCorrupt)
	}
	return err
}

func (c *testContent) Sync(draft *api.Draft) error {
	if c.machine.syncError != nil {
		return c.machine.syncError
	}
	if m := c.machine; m.isDamaged {
		if m.getSenderLocked() == nil {
			return content.ErrCorrupt
		}
		if m.repairFailureCount--; m.repairFailureCount >= 0 {
			return content.ErrCorrupt
		}
		m.isDamaged = false
	}
	return convertMissingError(c.Store.Sync(draft))
}

func (c *testContent) Replicate(draft *api.Draft) error {
	if err := c.machine.partner.syncError; err != nil {
		return fmt.Errorf("the partner cannot fsync: %w", err)
	}
	return convertMissingError(c.Store.Replicate(draft))
}

func (c *testContent) StorePayloads(payloads []*api.SegmentWrite) error {
	if c.machine.syncError != nil {
		return c.machine.syncError
	}
	return c.Store.StorePayloads(payloads)
}

func (c *testContent) UploadPipelined(draft *api.Draft, transfer *content.Transfer, onSent content.SentFunc) (*api.Content, error) {
	if c.machine.uploadDelay != nil {
		c.Scheduler.Sleep(c.machine.uploadDelay(draft))
	}
	stored, err := c.Store.UploadPipelined(draft, transfer, onSent)
	if m := c.machine; err == nil && m.lostAcknowledgementCount > 0 {
		c.Scheduler.Sleep(time.Second)
		m.lostAcknowledgementCount--
		return nil, content.ErrUnavailable
	}
	if err == nil && transfer.IgnoreStored {
		c.machine.office.isPackCondemned = false
	}
	return stored, convertMissingError(err)
}

type testServer struct {
	machine *Machine
	content *testContent
}

type callCounter struct {
	callCount, payloadCount int
	delayNextResponse       func() // may be nil
}

type testPeer struct {
	host    *simnet.Host
	partner string
	counter *callCounter
}

func (p testPeer) CancelCalls() { p.host.CancelCalls(p.partner) }

func (p testPeer) Call(request *api.PairRequest, timeout time.Duration) (*api.PairResponse, error) {
	p.counter.callCount++
	p.counter.payloadCount += len(request.GetAppend().GetPayloads())
	request = proto.CloneOf(request)
	response, err := p.host.Call(p.partner, timeout, func(server any) any {
		return proto.CloneOf(server.(testServer).machine.Handle(proto.CloneOf(request)))
	})
	if err != nil {
		return nil, err
	}
	if delayResponse := p.counter.delayNextResponse; delayResponse != nil {
		p.counter.delayNextResponse = nil
		delayResponse()
	}
	return response.(*api.PairResponse), nil
}

type testHubCaller struct {
	host   *simnet.Host
	office *testOffice
}

func (c testHubCaller) Call(request *api.HubRequest, timeout time.Duration) (*api.HubResponse, error) {
	if request.GetHeartbeat().GetIsFromStandby() {
		c.office.latenessReports = append(c.office.latenessReports, request)
		return &api.HubResponse{}, nil
	}
	if c.office.isPackCondemned && len(request.GetRegistry().GetUpdate().GetRecords()) > 0 {
		return &api.HubResponse{Error: &api.HubError{Code: api.HubError_UPLOAD_AGAIN}}, nil
	}
	if c.office.isUpdateLost != nil && c.office.isUpdateLost(request.GetRegistry().GetUpdate()) {
		c.office.sleep(timeout)
		return nil, os.ErrDeadlineExceeded
	}
	encoded := registry.EncodeCommand(officeName, request.GetRegistry())
	response, err := c.host.Call(hubName, timeout, func(server any) any {
		c.office.waitForTransfer(request)
		if list := request.GetRegistry().GetList(); list != nil {
			page := registry.ListRecords(server.(*memkv.Store), officeName, list)
			c.office.waitForTransfer(page)
			return page
		}
		// The hub waits for the packs and for the previous update.
		isInFlight := func(packID string) bool { return !c.office.universe.HasPack(packID) }
		for deadline := c.office.world.Now() + timeout; c.office.world.Now() < deadline; c.office.sleep(5 * time.Millisecond) {
			if slices.ContainsFunc(request.GetRegistry().GetUpdate().GetAwaitedPackIds(), isInFlight) {
				continue
			}
			if applied := registrytest.Apply(server.(*memkv.Store), encoded); applied != nil {
				return applied
			}
		}
		return (*api.RegistryResponse)(nil)
	})
	if err != nil {
		return nil, err
	} else if response.(*api.RegistryResponse) == nil {
		return nil, registry.ErrOutOfOrder
	}
	return &api.HubResponse{Registry: response.(*api.RegistryResponse)}, nil
}

func (o *testOffice) waitForTransfer(message proto.Message) {
	if o.hubByteRate != 0 {
		o.sleep(time.Duration(proto.Size(message)) * time.Second / time.Duration(o.hubByteRate))
	}
}

// runOffice runs test with both machines stopped and their disks empty.
func runOffice(t *testing.T, seed uint64, test func(*testOffice)) {
	world := simsched.NewWorld(seed)
	defer world.Close()
	o := &testOffice{
		t: t, world: world, network: simnet.New(world), universe: &simcontent.Universe{}, registry: memkv.New(nil), salvaged: map[string]bool{},
	}
	o.network.Attach(hubName, world.Root()).Server = o.registry
	o.a, o.b = o.newMachine("a"), o.newMachine("b")
	o.a.partner, o.b.partner = o.b, o.a
	world.Run(func() { test(o) })
}

// runPair runs test on a new pair whose primary is a, once for each of a few schedules.
func runPair(t *testing.T, test func(o *testOffice, a, b *testMachine)) {
	for seed := range uint64(4) {
		runOffice(t, seed, func(o *testOffice) {
			o.b.start()
			o.a.start()
			o.waitForPair(o.a)
			o.sleep(2 * time.Second)
			test(o, o.a, o.b)
		})
	}
}

func (o *testOffice) newMachine(name string) *testMachine {
	m := &testMachine{office: o, name: name, clock: o.world.NewMachine(name)}
	m.wipeDisk()
	for _, link := range o.listLinks(name, hubName) {
		link.Delay = wanDelay
	}
	return m
}

func (o *testOffice) listLinks(first, second string) []*simnet.Link {
	return []*simnet.Link{o.network.Link(first, second), o.network.Link(second, first)}
}

func cutLinks(links ...*simnet.Link) (heal func()) {
	for _, link := range links {
		link.CutCount++
	}
	return func() {
		for _, link := range links {
			link.CutCount--
		}
	}
}

func (o *testOffice) cutLAN() (heal func()) { return cutLinks(o.listLinks("a", "b")...) }

func (o *testOffice) cutWAN() (heal func()) {
	return cutLinks(append(o.listLinks("a", hubName), o.listLinks("b", hubName)...)...)
}

func (o *testOffice) sleep(duration time.Duration) { o.world.Sleep(duration) }

func (o *testOffice) waitUntil(description string, isDone func() bool) {
	for deadline := o.world.Now() + waitTimeout; !isDone(); o.sleep(10 * time.Millisecond) {
		if o.world.Now() > deadline {
			o.t.Fatalf("timeout waiting for %s: a=%+v b=%+v", description, o.a.getStatus(), o.b.getStatus())
		}
	}
}

func (m *testMachine) isPairedPrimary() bool {
	own, partner := m.getStatus(), m.partner.getStatus()
	return own.Role == RolePrimary && own.Mode == replica.ModePaired && partner.Role == RoleStandby && partner.Mode == replica.ModePaired
}

func (o *testOffice) waitForPair(primary *testMachine) {
	o.waitUntil("a pair with primary "+primary.name, primary.isPairedPrimary)
}

func (o *testOffice) waitForAnyPair() (primary *testMachine) {
	o.waitUntil("a pair", func() bool { return o.a.isPairedPrimary() || o.b.isPairedPrimary() })
	if o.a.isPairedPrimary() {
		return o.a
	}
	return o.b
}

func (m *testMachine) waitForMode(mode replica.Mode) {
	m.office.waitUntil(fmt.Sprintf("mode %s on %s", mode, m.name), func() bool {
		return m.isRunning() && m.primaryTerm != nil && m.primaryTerm.mode.current == mode && m.primaryTerm.State().Mode == mode
	})
}

func (m *testMachine) isRunning() bool { return m.process != nil && !m.process.IsKilled() }

func (m *testMachine) getStatus() Status {
	if !m.isRunning() {
		return Status{}
	}
	return m.Status()
}

func (m *testMachine) waitForDisk() {
	for m.process.Sleep(syncLatency); m.isDiskHung; {
		m.process.Sleep(100 * time.Millisecond)
	}
}

func (m *testMachine) wipeDisk() { m.disk = testDisk{memkv.New(m.waitForDisk), simcontent.NewDisk()} }

// copyDisk returns what a power loss would leave of the disk.
func (m *testMachine) copyDisk() testDisk {
	random := m.office.world.Random()
	return testDisk{m.disk.store.CloneAfterCrash(random, m.waitForDisk), m.disk.segments.CloneAfterCrash(random)}
}

// crash cuts the machine's power, so that its partner gets no resets.
func (m *testMachine) crash() {
	m.disk, m.host.IsSilent = m.copyDisk(), true
	m.clock.Reboot()
}

// kill ends the process. Its connections are reset, and the machine keeps its boot ID.
func (m *testMachine) kill() {
	m.disk = m.copyDisk()
	m.process.Kill()
}

func (m *testMachine) start() {
	o := m.office
	process := m.clock.StartProcess()
	host := o.network.Attach(m.name, process)
	store := &testContent{machine: m, Store: simcontent.NewStore(o.universe, m.disk.segments, simcontent.Environment{
		Scheduler: process, WaitForDisk: m.waitForDisk,
		Records: m.disk.store, IsSmall: func() bool { return o.isDraftSmall != nil && o.isDraftSmall() },
		TransferWithHub: func(bool) error {
			_, err := host.Call(hubName, registryclient.CallTimeout, func(any) any { return nil })
			if m.isUploadLost {
				return content.ErrUnavailable
			}
			return err
		},
		CallPartner: func(serve func(*simcontent.Store) error) error {
			result, err := host.Call(m.partner.name, 3*time.Second, func(server any) any { return serve(server.(testServer).content.Store) })
			if result != nil {
				return fmt.Errorf("partner: %s", result)
			}
			return err
		},
	})}
	m.process, m.host, m.content = process, host, store
	machine, err := New(Config{
		Machine: m.name, Partner: m.partner.name, Scheduler: process, Content: store, Witness: &m.witness, CPU: m,
		Store: fingerprintedStore{m.disk.store, fmt.Sprint(m.copyCount)},
		Peer:  testPeer{host, m.partner.name, &m.calls}, Hub: testHubCaller{host, o}, Logger: o.newLogger(m.name),
		Salvage: func(records []replica.Record, abandonedSessionID string) error {
			o.abandonedSessionID = abandonedSessionID
			saves := slices.DeleteFunc(slices.Clone(records), func(record replica.Record) bool { return record.Key == replica.KeyPartialLog })
			return o.uploadRecords(store, saves, o.salvaged)
		},
		GetSalvageUnit: func(record replica.Record) string {
			if strings.HasPrefix(record.Key, "s/set/") {
				return "set"
			}
			return ""
		},
	})
	require.NoError(o.t, err)
	m.Machine, host.Server = machine, testServer{machine, store}
	process.Go(func() {
		for primaryTerm := machine.WaitForPrimaryTerm(); primaryTerm != nil; primaryTerm = machine.WaitForPrimaryTerm() {
			if o.onPrimaryTerm != nil {
				o.onPrimaryTerm(m, primaryTerm)
			}
			primaryTerm.WaitForEnd()
		}
	})
}

// uploadRecords adds the content of each record's draft to contents. It skips drafts whose bytes are lost.
func (o *testOffice) uploadRecords(store *testContent, records []replica.Record, contents map[string]bool) error {
	for _, record := range records {
		stored, err := store.UploadPipelined(record.Draft, &content.Transfer{}, nil)
		if err == nil {
			contents[string(o.universe.GetBytes(stored))] = true
		} else if !errors.Is(err, content.ErrCorrupt) {
			return err
		}
	}
	return nil
}

// newLogger prints with simulated time if LEASEFS_TEST_LOG is set.
func (o *testOffice) newLogger(name string) *slog.Logger {
	if os.Getenv("LEASEFS_TEST_LOG") == "" {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(o.t.Output(), &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration(slog.TimeKey, o.world.Now())
		}
		return attribute
	}})).With("machine", name)
}

// newDraft returns a retained draft that holds data.
func (c *testContent) newDraft(data string) *api.Draft {
	file := c.Open(nil)
	defer file.Close()
	_, _ = file.WriteAt([]byte(data), 0)
	return file.Snapshot()
}

// saveInPrimaryTerm stores a record whose key and content are both name, as the file system would.
func saveInPrimaryTerm(store *testContent, primaryTerm *PrimaryTerm, name string) error {
	draft := store.newDraft(name)
	defer store.Release(draft)
	if err := primaryTerm.ReplicateDraft(draft); err != nil {
		return err
	}
	return primaryTerm.WaitDurable(primaryTerm.Apply(replica.Record{Key: replica.PrefixSave + name, Value: []byte(name), Draft: draft}))
}

func (m *testMachine) trySave(name string) error {
	if !m.isRunning() || m.primaryTerm == nil {
		return replica.ErrNoQuorum
	}
	return saveInPrimaryTerm(m.content, m.primaryTerm, name)
}

func (m *testMachine) save(name string) { require.NoError(m.office.t, m.trySave(name)) }

// requireSaves checks that the machine serves exactly these saves, with their bytes.
func (m *testMachine) requireSaves(expected ...string) {
	var names []string
	require.NotNil(m.office.t, m.primaryTerm)
	replica.ScanPrefix(m.primaryTerm, replica.PrefixSave, func(record replica.Record) {
		file := m.content.Open(record.Draft)
		defer file.Close()
		data, err := io.ReadAll(io.NewSectionReader(file, 0, int64(file.Size())))
		require.NoError(m.office.t, err)
		require.Equal(m.office.t, record.Value, data)
		names = append(names, string(data))
	})
	require.ElementsMatch(m.office.t, expected, names)
}

func (m *testMachine) putRecord(key string) uint64 {
	return m.primaryTerm.Apply(replica.Record{Key: key, Value: []byte(key)})
}

func (m *testMachine) hasRecord(key string) bool {
	return m.store.Records().ReadRecord(key) != nil
}

func (m *testMachine) listRecords() (records []string) {
	m.store.Records().ScanValues("", recordset.KeyLimit, func(key string, _ []byte) bool {
		records = append(records, fmt.Sprintf("%s %x", key, wire.MustMarshal(m.store.Records().ReadRecord(key))))
		return true
	})
	return records
}

// hasPartialSnapshot reports whether the machine follows a stream, and has stored some but not all pages of a snapshot.
func (m *testMachine) hasPartialSnapshot() bool {
	records, _ := m.store.BeginSnapshot().ReadPage("", recordset.KeyLimit)
	return m.following != nil && len(records) > 0
}

// requireEqualRecords waits until the standby has all batches, and compares the two machines.
func (o *testOffice) requireEqualRecords() {
	require.NoError(o.t, o.waitForAnyPair().primaryTerm.WaitDurable(max(o.a.store.Position(), o.b.store.Position())))
	require.Equal(o.t, o.a.listRecords(), o.b.listRecords())
}

func (o *testOffice) measure(action func()) time.Duration {
	startTime := o.world.Now()
	action()
	return o.world.Now() - startTime
}
