package sim

import (
	"slices"
	"time"

	"leasefs/internal/testing/sim/simnet"
)

const maxTriggeredFaults = 4

// faultInjector starts the faults of a simulation.
type faultInjector struct {
	simulation     *simulation
	target         *office // valid until the fault that is starting first blocks
	activeCount    int
	hasHubLostDisk bool
}

// faultKinds inject one fault, block while it lasts, and undo it.
var faultKinds = map[string]func(f *faultInjector){
	"wan-cut": func(f *faultInjector) { f.cutLinks(f.listOfficeLinks(f.target, true, true), f.drawFaultDuration()) },
	"wan-outage": func(f *faultInjector) {
		f.cutLinks(f.listOfficeLinks(f.target, true, true), f.drawOutageDuration())
	},
	"wan-one-way": (*faultInjector).cutOneWay,
	"wan-flap":    (*faultInjector).flapWAN,
	"wan-machine": func(f *faultInjector) {
		f.cutLinks(f.simulation.listWANLinks(f.pickEdge(), true, true), f.drawFaultDuration())
	},
	"wan-lossy": func(f *faultInjector) { f.degradeLinks(f.listOfficeLinks(f.target, true, true)) },
	"lan-cut":   func(f *faultInjector) { f.cutLinks(f.pickLANLinks(), f.drawFaultDuration()) },
	"lan-lossy": func(f *faultInjector) { f.degradeLinks(f.pickLANLinks()) },

	"edge-crash": func(f *faultInjector) { f.crashMachine(f.pickEdge().machine, nil) },
	"edge-pause": func(f *faultInjector) { f.pauseMachine(f.pickEdge().machine) },
	"edge-starvation": func(f *faultInjector) {
		e := f.pickEdge()
		if f.simulation.isOneIn(2) {
			f.startFault(func() { f.starveMachine(e.partner.machine) })
		}
		f.starveMachine(e.machine)
	},
	"edge-disk-stall":     func(f *faultInjector) { f.stallDisk(f.pickEdge().machine) },
	"edge-disk-loss":      func(f *faultInjector) { f.loseEdgeDisk(f.pickEdge()) },
	"edge-freeze":         (*faultInjector).freezeEdge,
	"edge-clock-step":     (*faultInjector).stepEdgeClock,
	"edge-isolated-crash": (*faultInjector).crashIsolatedEdge,
	"office-power-disk-loss": func(f *faultInjector) {
		e := f.pickEdge()
		f.crashTogether(e.partner.machine)
		f.loseEdgeDisk(e)
	},
	"office-power": func(f *faultInjector) {
		o := f.target
		f.crashTogether(o.edges[0].machine, o.edges[1].machine)
	},

	"hub-crash":      func(f *faultInjector) { f.crashMachine(f.pickHub(), nil) },
	"hub-pause":      func(f *faultInjector) { f.pauseMachine(f.pickHub()) },
	"hub-disk-stall": func(f *faultInjector) { f.stallDisk(f.pickHub()) },
	"hub-disk-loss":  (*faultInjector).loseHubDisk,
	"hub-destroy":    (*faultInjector).destroyHub,
	"store-outage":   (*faultInjector).stopObjectStore,
	"hub-freeze":     func(f *faultInjector) { f.freezeClock(f.pickHub()) },
	"hub-partition":  (*faultInjector).partitionHub,
	"hub-power":      func(f *faultInjector) { f.crashTogether(f.simulation.listMachines()[:len(f.simulation.hubs)]...) },

	"wall-clock-step": func(f *faultInjector) {
		m, step := pick(f.simulation.random, f.simulation.listMachines()...), f.simulation.drawDuration(pick(f.simulation.random, 48*time.Hour, 48*time.Hour, 400*24*time.Hour))*pick[time.Duration](f.simulation.random, -1, 1)
		f.noteFault("%s: wall clock steps by %s", m.name, step)
		m.clock.StepWallClock(step)
	},
	"drift-change": func(f *faultInjector) {
		if m := pick(f.simulation.random, f.simulation.listMachines()...); !m.isFaulty {
			m.drawClockRate()
			f.noteFault("%s: clock rate %.3f", m.name, m.clockRate)
		}
	},
}

func (f *faultInjector) runFaults() {
	for _, m := range f.simulation.listMachines() {
		m.images = append(m.images, m.copyDisk())
	}
	for len(f.simulation.scenario.Faults) > 0 {
		// Bursts reach the states in which one fault interrupts the recovery from another.
		if f.simulation.isOneIn(3) {
			f.simulation.world.Sleep(f.simulation.drawDuration(time.Second))
		} else {
			f.simulation.world.Sleep(time.Duration(f.simulation.random.ExpFloat64() * float64(f.simulation.scenario.FaultInterval)))
		}
		if !f.simulation.isLoadRunning {
			return
		}
		if f.simulation.scenario.HasSingleTarget {
			f.startRandomFault(f.simulation.offices[0])
		} else {
			f.startRandomFault(pick(f.simulation.random, f.simulation.offices...))
		}
	}
}

// triggerFault sometimes starts a fault in an office at or just after an acknowledgement or a release.
// Faults at random times would seldom hit the milliseconds in which only one copy may be durable.
func (f *faultInjector) triggerFault(target *office) {
	if f.simulation.isLoadRunning && len(f.simulation.scenario.Faults) > 0 && f.activeCount < maxTriggeredFaults && f.simulation.random.Float64() < f.simulation.scenario.TriggerFraction {
		f.simulation.world.After(f.simulation.drawDuration(time.Second)*pick[time.Duration](f.simulation.random, 0, 1), func() {
			if f.simulation.isLoadRunning {
				f.startRandomFault(target)
			}
		})
	}
}

func (f *faultInjector) startRandomFault(target *office) {
	m, kind := pick(f.simulation.random, target.edges[0].machine, target.edges[1].machine, f.pickHub()), pick(f.simulation.random, f.simulation.scenario.Faults...)
	m.images = append(m.images, m.copyDisk())
	f.simulation.counts["fault "+kind]++
	f.startFault(func() {
		f.noteFault("%s", kind)
		f.target = target
		faultKinds[kind](f)
	})
}

func (f *faultInjector) startFault(run func()) {
	f.activeCount++
	f.simulation.world.Root().Go(func() {
		run()
		f.activeCount--
	})
}

func (f *faultInjector) noteFault(format string, arguments ...any) {
	f.simulation.tracef("FAULT", format, arguments...)
}

func (f *faultInjector) pickEdge() *edge { return pick(f.simulation.random, f.target.edges[:]...) }

func (f *faultInjector) pickHub() *machine {
	return pick(f.simulation.random, f.simulation.hubs...).machine
}

func (f *faultInjector) drawFaultDuration() time.Duration {
	return time.Duration(f.simulation.random.Int64N(int64(pick(f.simulation.random, time.Second, 4*time.Second, 2*f.simulation.scenario.LeaseTerm))))
}

// drawOutageDuration returns a duration that outlasts the lease term.
func (f *faultInjector) drawOutageDuration() time.Duration {
	return f.simulation.scenario.LeaseTerm + time.Duration(f.simulation.random.Int64N(int64(f.simulation.scenario.LeaseTerm+8*time.Second)))
}

func (f *faultInjector) listOfficeLinks(o *office, includesUp, includesDown bool) []*simnet.Link {
	f.noteFault("%s: WAN up=%t down=%t", o.name, includesUp, includesDown)
	return slices.Concat(f.simulation.listWANLinks(o.edges[0], includesUp, includesDown), f.simulation.listWANLinks(o.edges[1], includesUp, includesDown))
}

// pickLANLinks returns one or both directions between the machines of a pair.
func (f *faultInjector) pickLANLinks() []*simnet.Link {
	e := f.pickEdge()
	links := []*simnet.Link{f.simulation.network.Link(e.name, e.partner.name), f.simulation.network.Link(e.partner.name, e.name)}[:pick(f.simulation.random, 1, 2, 2)]
	f.noteFault("%s: LAN, %d directions", e.name, len(links))
	return links
}

func (f *faultInjector) cutLinks(links []*simnet.Link, duration time.Duration) {
	f.noteFault("cut until %.4f", (f.simulation.world.Now() + duration).Seconds())
	for _, link := range links {
		link.CutCount++
	}
	f.simulation.world.Sleep(duration)
	for _, link := range links {
		link.CutCount--
	}
}

func (f *faultInjector) cutOneWay() {
	isUp := f.simulation.isOneIn(2)
	f.cutLinks(f.listOfficeLinks(f.target, isUp, !isUp), f.drawFaultDuration())
}

func (f *faultInjector) flapWAN() {
	links := f.listOfficeLinks(f.target, true, true)
	for end := f.simulation.world.Now() + f.drawFaultDuration(); f.simulation.world.Now() < end; f.simulation.world.Sleep(f.simulation.drawDuration(time.Second)) {
		f.cutLinks(links, f.simulation.drawDuration(3*time.Second))
	}
}

func (f *faultInjector) degradeLinks(links []*simnet.Link) {
	loss, jitter, duration := pick(f.simulation.random, 0, 0.02, 0.2), f.simulation.drawDuration(2*time.Second), f.drawFaultDuration()
	f.noteFault("loss %.2f and jitter %s until %.4f", loss, jitter, (f.simulation.world.Now() + duration).Seconds())
	for _, link := range links {
		link.LossFraction, link.DuplicateFraction, link.Jitter = loss, 0.2, link.Jitter+jitter
	}
	f.simulation.world.Sleep(duration)
	for _, link := range links {
		link.LossFraction, link.DuplicateFraction, link.Jitter = 0, 0, link.Jitter-jitter
	}
}

// partitionHub separates one hub node from the others. The offices still reach it.
func (f *faultInjector) partitionHub() {
	var links []*simnet.Link
	isolated := f.pickHub()
	f.noteFault("%s: isolated", isolated.name)
	for _, other := range f.simulation.hubs {
		links = append(links, f.simulation.network.Link(isolated.name, other.name), f.simulation.network.Link(other.name, isolated.name))
	}
	if f.simulation.isOneIn(3) {
		links = []*simnet.Link{pick(f.simulation.random, links...)}
	}
	f.cutLinks(links, f.drawFaultDuration())
}

// holdMachine runs inject and then undo, unless the machine is in another such fault.
func (f *faultInjector) holdMachine(m *machine, description string, inject, undo func()) {
	if m.isFaulty {
		return
	}
	duration := f.drawFaultDuration()
	f.noteFault("%s: %s until %.4f", m.name, description, (f.simulation.world.Now() + duration).Seconds())
	m.isFaulty = true
	inject()
	f.simulation.world.Sleep(duration)
	undo()
	m.isFaulty = false
}

func (f *faultInjector) crashMachine(m *machine, changeDisk func()) {
	isPowerLoss := changeDisk != nil || f.simulation.isOneIn(2)
	f.holdMachine(m, map[bool]string{false: "killed", true: "without power"}[isPowerLoss], func() {
		if m.stop(isPowerLoss); changeDisk != nil {
			changeDisk()
		}
	}, m.start)
}

func (f *faultInjector) crashTogether(machines ...*machine) {
	for _, m := range machines {
		f.startFault(func() { f.crashMachine(m, nil) })
	}
}

// crashIsolatedEdge restarts a process whose last writes have reached neither its disk nor its partner,
// although the hub may have heard of them, and then cuts the office off.
func (f *faultInjector) crashIsolatedEdge() {
	e, window := f.pickEdge(), time.Duration(f.simulation.random.Int64N(int64(time.Second)))
	wanLinks := f.listOfficeLinks(e.office, true, true)
	e.stallEnd = max(e.stallEnd, f.simulation.world.Now()+window)
	f.noteFault("%s: no disk and no LAN", e.name)
	f.cutLinks([]*simnet.Link{f.simulation.network.Link(e.name, e.partner.name)}, window-window/10)
	if !e.isFaulty {
		f.noteFault("%s: restarted", e.name)
		e.stop(false)
		e.start()
	}
	f.cutLinks(wanLinks, f.drawOutageDuration())
}

func (f *faultInjector) pauseMachine(m *machine) {
	f.holdMachine(m, "paused", m.process.Pause, m.resume)
}

// starveMachine lets the process run only for moments, as an overloaded host does.
func (f *faultInjector) starveMachine(m *machine) {
	if m.isFaulty {
		return
	}
	end := f.simulation.world.Now() + f.drawFaultDuration()
	f.noteFault("%s: starved until %.4f", m.name, end.Seconds())
	for m.isFaulty = true; f.simulation.world.Now() < end; f.simulation.world.Sleep(50 * time.Microsecond) {
		m.process.Pause()
		f.simulation.world.Sleep(300*time.Millisecond + time.Duration(f.simulation.random.Int64N(int64(1700*time.Millisecond))))
		m.resume()
	}
	m.isFaulty = false
}

func (f *faultInjector) stallDisk(m *machine) {
	duration := f.drawFaultDuration()
	m.stallEnd = max(m.stallEnd, f.simulation.world.Now()+duration)
	f.noteFault("%s: disk stalls until %.4f", m.name, m.stallEnd.Seconds())
	f.simulation.world.Sleep(duration)
}

// freezeClock stops the clock, and sometimes the process with it, as when a virtual machine is suspended.
func (f *faultInjector) freezeClock(m *machine) {
	isSuspended := f.simulation.isOneIn(2)
	f.holdMachine(m, map[bool]string{false: "clock frozen", true: "suspended with a frozen clock"}[isSuspended], func() {
		if m.clock.SetClockRate(0); isSuspended {
			m.process.Pause()
		}
	}, func() {
		m.clock.SetClockRate(m.clockRate)
		m.resume()
	})
}

// freezeEdge affects only one machine of each pair: the promises allow one faulty clock in an office.
func (f *faultInjector) freezeEdge() {
	e := f.pickEdge()
	if e.office.frozenEdge == nil {
		e.office.frozenEdge = e
	}
	f.freezeClock(e.office.frozenEdge.machine)
}

func (f *faultInjector) stepEdgeClock() {
	e, step := f.pickEdge(), f.simulation.drawDuration(3*f.simulation.scenario.LeaseTerm)
	f.noteFault("%s: monotonic clock steps by %s", e.name, step)
	e.clock.StepClock(step)
	e.office.clockStepTime = f.simulation.world.Now()
}

// loseDisk replaces the disk by an empty one or by an earlier image.
func (f *faultInjector) loseDisk(m *machine) {
	f.crashMachine(m, func() {
		index := f.simulation.random.IntN(len(m.images) + 1)
		if index == len(m.images) {
			f.noteFault("%s: empty disk", m.name)
			m.wipeDisk()
			return
		}
		f.noteFault("%s: disk image %d of %d", m.name, index, len(m.images))
		m.disk = m.images[index]
		m.disk = m.copyDisk()
		m.disk.fingerprint = f.simulation.random.Int()
	})
}

func (f *faultInjector) loseEdgeDisk(e *edge) {
	isPaired := e.office.findPairedMount() != nil && e.office.hasFinishedSalvage()
	if o := e.office; !o.hasLostDisk && !e.isFaulty && (isPaired || !f.simulation.isResynchronizing()) {
		if !isPaired {
			o.unpairedLossTime = f.simulation.world.Now()
		}
		o.hasLostDisk = true
		f.loseDisk(e.machine)
		f.simulation.world.Sleep(time.Second)
		f.simulation.waitUntil(time.Hour, func() bool {
			return !f.simulation.isLoadRunning || o.findPairedMount() != nil && o.hasFinishedSalvage()
		})
		o.hasLostDisk = !f.simulation.isLoadRunning
	}
}

func (f *faultInjector) loseHubDisk() {
	if m := f.pickHub(); len(f.simulation.hubs) >= 3 && !f.hasHubLostDisk && !m.isFaulty {
		f.hasHubLostDisk = true
		f.loseDisk(m)
	}
}

func (m *machine) resume() {
	m.pauseTime = m.simulation.world.Now()
	m.process.Resume()
}
