package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/internal/core/lease"
	"leasefs/internal/net/wire"
	"leasefs/internal/storage/kv/memkv"
	"leasefs/internal/testing/sim/simcontent"
	"leasefs/internal/testing/sim/simnet"
	"leasefs/internal/testing/sim/simsched"
)

const maxDrift = lease.ClockDriftPercent / 100.0

// machine is what hub nodes and edge machines have in common.
type machine struct {
	simulation *simulation
	name       string
	clock      *simsched.Machine
	clockRate  float64
	disk       disk
	images     []disk // earlier states of disk
	stallEnd   time.Duration
	syncTime   time.Duration

	start      func()
	beforeStop func() // may be nil
	process    *simsched.Process
	host       *simnet.Host
	// isFaulty keeps a second process or clock fault away while one is in progress.
	isFaulty  bool
	pauseTime time.Duration // the end of the last pause
}

type disk struct {
	store       *memkv.Store
	content     *simcontent.Disk
	fingerprint int
}

// fingerprintedStore lets a restored image look like a restored file copy.
type fingerprintedStore struct {
	*memkv.Store
	fingerprint int
}

func (s fingerprintedStore) Fingerprint() string { return fmt.Sprint(s.fingerprint) }

func (s *simulation) newMachine(name string) *machine {
	m := &machine{simulation: s, name: name, clock: s.world.NewMachine(name), syncTime: pick[time.Duration](s.random, 1, 4, 20) * time.Millisecond}
	m.drawClockRate()
	m.wipeDisk()
	return m
}

func (m *machine) drawClockRate() {
	s := m.simulation
	if m.clockRate = 1; s.scenario.HasDrift {
		m.clockRate += maxDrift * pick(s.random, -1, 1, 2*s.random.Float64()-1)
	}
	m.clock.SetClockRate(m.clockRate)
}

func (m *machine) wipeDisk() {
	m.disk = disk{store: memkv.New(m.waitForDisk), content: simcontent.NewDisk()}
}

func (m *machine) copyDisk() disk {
	random := m.simulation.random
	return disk{m.disk.store.CloneAfterCrash(random, m.waitForDisk), m.disk.content.CloneAfterCrash(random), m.disk.fingerprint}
}

func (m *machine) waitForDisk() {
	world := m.simulation.world
	world.Sleep(time.Duration(world.Random().Int64N(int64(m.syncTime))))
	for world.Now() < m.stallEnd {
		world.Sleep(m.stallEnd - world.Now())
	}
}

func (m *machine) startProcess() {
	m.process = m.clock.StartProcess()
	m.host = m.simulation.network.Attach(m.name, m.process)
}

// stop ends the process. After a power loss the machine has a new boot ID and ignores the network.
func (m *machine) stop(isPowerLoss bool) {
	if m.beforeStop != nil {
		m.beforeStop()
	}
	m.disk = m.copyDisk()
	m.process.Kill()
	if m.host.IsSilent = isPowerLoss; isPowerLoss {
		m.clock.Reboot()
	}
}

// callRemote sends request to the server of another machine. Both messages pass through their wire format.
func callRemote[Server any, Request, Response proto.Message](
	from *simnet.Host, to string, request Request, timeout time.Duration, serve func(Server, Request) Response,
) (response Response, err error) {
	encoded := wire.MustMarshal(request)
	result, err := from.Call(to, timeout, func(server any) any {
		return wire.MustMarshal(serve(server.(Server), decodeMessage[Request](encoded)))
	})
	if err != nil {
		return response, err
	}
	return decodeMessage[Response](result.([]byte)), nil
}

func decodeMessage[Message proto.Message](encoded []byte) (message Message) {
	return wire.MustUnmarshal("network", encoded, message.ProtoReflect().Type().New().Interface().(Message))
}

func listNames[V any](table map[string]V) []string { return slices.Sorted(maps.Keys(table)) }

func (s *simulation) startCluster() {
	for index := range s.scenario.HubCount {
		s.hubs = append(s.hubs, s.newHubNode(fmt.Sprintf("hub%d", index)))
	}
	for index := range s.scenario.OfficeCount {
		s.offices = append(s.offices, s.newOffice(fmt.Sprintf("office%d", index)))
	}
	for _, m := range s.listMachines() {
		m.start()
	}
	s.waitForPairs("start")
}

func (s *simulation) listMachines() (machines []*machine) {
	for _, node := range s.hubs {
		machines = append(machines, node.machine)
	}
	for _, o := range s.offices {
		machines = append(machines, o.edges[0].machine, o.edges[1].machine)
	}
	return machines
}
