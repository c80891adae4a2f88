package sim

import (
	"fmt"
	"math"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namepattern"
	"leasefs/internal/edge/outbox/replay"
	"leasefs/internal/edge/pair"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/vfs"
	"leasefs/internal/testing/sim/simcontent"
	"leasefs/internal/testing/sim/simnet"
	"leasefs/internal/testing/sim/simsched"
)

type office struct {
	simulation *simulation
	name       string
	edges      [2]*edge
	// hasLostDisk keeps a second disk from being lost until every save is in two places again.
	hasLostDisk       bool
	unpairedLossTime  time.Duration // when a disk was last lost while the pair was not in sync
	slowUploadEndTime time.Duration // of the latest transfer that stands for a large file
	expectedHolds     expectedHolds
	disruptions
}

type edge struct {
	*machine
	office         *office
	partner        *edge
	pair           *pair.Machine
	mount          *mount          // nil while the machine does not serve
	termStartTimes []time.Duration // of its primary terms
	salvageTime    time.Duration   // when the last attempt ended; in the future during one
}

// mount is the file system of one primary term.
type mount struct {
	edge        *edge
	process     *simsched.Process
	primaryTerm *pair.PrimaryTerm
	holds       *holdRecorder
	fs          *vfs.FileSystem
	patterns    *namepattern.Patterns
	// isPathInUse stands for the share modes by which Samba keeps the users of one office apart.
	isPathInUse map[string]bool
	pageCache   map[cachedVersion][]byte
	content     *simcontent.Store
}

func (m *mount) hasEnded() bool { return m.process.IsKilled() || m.primaryTerm.HasEnded() }

// edgeServer is what a machine's partner can call.
type edgeServer struct {
	pair    *pair.Machine
	content *simcontent.Store
}

type pairPeer struct {
	host    *simnet.Host
	partner string
}

func (p pairPeer) Call(request *api.PairRequest, timeout time.Duration) (*api.PairResponse, error) {
	return callRemote(p.host, p.partner, request, timeout, func(server edgeServer, request *api.PairRequest) *api.PairResponse {
		return server.pair.Handle(request)
	})
}

func (p pairPeer) CancelCalls() { p.host.CancelCalls(p.partner) }

func (p pairPeer) callContent(serve func(*simcontent.Store) error) error {
	result, err := p.host.Call(p.partner, 3*time.Second, func(server any) any { return serve(server.(edgeServer).content) })
	if result != nil {
		return result.(error)
	}
	return err
}

func (s *simulation) newOffice(name string) *office {
	o := &office{simulation: s, name: name, disruptions: disruptions{renewalTimes: make([]time.Duration, s.scenario.ShardCount), contactTimes: make([]time.Duration, s.scenario.ShardCount)}}
	delay := pick[time.Duration](s.random, 15, 50, 125) * time.Millisecond
	for index, suffix := range []string{"-a", "-b"} {
		e := &edge{machine: s.newMachine(name + suffix), office: o}
		e.start, e.beforeStop, o.edges[index] = e.startEdge, e.noteExpectedHolds, e
		for _, link := range s.listWANLinks(e, true, true) {
			link.Delay, link.Jitter = delay, delay/4
		}
	}
	o.edges[0].partner, o.edges[1].partner = o.edges[1], o.edges[0]
	return o
}

func (s *simulation) listWANLinks(e *edge, includesUp, includesDown bool) (links []*simnet.Link) {
	for _, node := range s.hubs {
		if includesUp {
			links = append(links, s.network.Link(e.name, node.name))
		}
		if includesDown {
			links = append(links, s.network.Link(node.name, e.name))
		}
	}
	return links
}

// startEdge wires one process as the edge command does.
func (e *edge) startEdge() {
	s := e.simulation
	e.startProcess()
	e.mount, e.pair, e.office.restartTime = nil, nil, s.world.Now()
	process, host := e.process, e.host
	caller, peer := &hubCaller{edge: e, host: host, hubIndex: s.random.IntN(len(s.hubs))}, pairPeer{host, e.partner.name}
	store := simcontent.NewStore(s.universe, e.disk.content, simcontent.Environment{
		Scheduler: process, WaitForDisk: e.waitForDisk, TransferWithHub: caller.transferContent, CallPartner: peer.callContent,
		Records: e.disk.store, IsSmall: func() bool { return !s.isOneIn(3) },
	})
	config := vfs.Config{
		Office: e.office.name, Machine: e.name, Scheduler: process, Hub: caller, Content: store, Logger: s.newLogger(e.name),
		GetUserName: func(uid uint32) string { return fmt.Sprint("user", uid) }, Patterns: e.startPolicy(),
	}
	pairConfig := pair.Config{
		Machine: e.name, Partner: e.partner.name, Scheduler: process, Store: fingerprintedStore{e.disk.store, e.disk.fingerprint},
		Content: store, Peer: peer, Hub: caller, Logger: config.Logger, GetSalvageUnit: replay.GetSalvageUnit, GetSaveID: replay.GetSaveID,
		Salvage: func(records []replica.Record, abandonedSessionID string) error {
			e.salvageTime = math.MaxInt64
			defer func() { e.salvageTime = s.world.Now() }()
			return replay.RecoverLog(config, records, abandonedSessionID)
		},
	}
	process.Go(func() {
		machine, err := pair.New(pairConfig)
		if err != nil {
			s.fail("start", "%s: %v", e.name, err)
		}
		e.pair, host.Server = machine, edgeServer{machine, store}
		for primaryTerm := machine.WaitForPrimaryTerm(); primaryTerm != nil; primaryTerm = machine.WaitForPrimaryTerm() {
			e.servePrimaryTerm(config, process, primaryTerm)
		}
	})
}

func (e *edge) servePrimaryTerm(config vfs.Config, process *simsched.Process, primaryTerm *pair.PrimaryTerm) {
	s := e.simulation
	e.checkHolds(primaryTerm)
	holds := newHoldRecorder(primaryTerm)
	config.PrimaryTerm = holds
	fs, err := vfs.New(config)
	for ; err != nil; fs, err = vfs.New(config) {
		if process.Sleep(250 * time.Millisecond); primaryTerm.HasEnded() {
			return
		}
	}
	s.tracef(e.name, "primary term begins: %+v, lease session %s", primaryTerm.State(), primaryTerm.LeaseSessionID())
	s.counts["primary terms"]++
	e.office.failoverTime, e.termStartTimes = s.world.Now(), append(e.termStartTimes, s.world.Now())
	e.mount = &mount{
		edge: e, process: process, primaryTerm: primaryTerm, holds: holds, fs: fs, isPathInUse: map[string]bool{}, patterns: config.Patterns,
		pageCache: map[cachedVersion][]byte{}, content: config.Content.(*simcontent.Store),
	}
	primaryTerm.WaitForEnd()
	s.tracef(e.name, "primary term ends")
	e.mount = nil
	fs.Close()
}

func (e *edge) getStatus() pair.Status {
	if e.pair == nil || e.process.IsKilled() {
		return pair.Status{}
	}
	return e.pair.Status()
}

// findPairedMount returns nil unless one machine serves and the other is its standby, in sync.
func (o *office) findPairedMount() *mount {
	for _, e := range o.edges {
		own, partner := e.getStatus(), e.partner.getStatus()
		if own.Role == pair.RolePrimary && own.Mode == replica.ModePaired && own.Epoch != 0 &&
			partner.Role == pair.RoleStandby && partner.Mode == replica.ModePaired {
			return e.mount
		}
	}
	return nil
}

// selectMount returns any machine that serves, also one that has been replaced and does not know it yet.
func (o *office) selectMount() *mount {
	var mounts []*mount
	for _, e := range o.edges {
		if e.mount != nil && !e.mount.hasEnded() {
			mounts = append(mounts, e.mount)
		}
	}
	if len(mounts) == 0 {
		return nil
	}
	return pick(o.simulation.random, mounts...)
}
