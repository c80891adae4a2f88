// Package simnet carries unary calls between simulated processes.
//
// Requests and responses are delayed, reordered and lost independently, and requests are duplicated.
// That is more than TCP allows, but a caller that reconnects and retries can produce all of it.
package simnet

import (
	"errors"
	"slices"
	"time"

	"leasefs/internal/core/sched"
	"leasefs/internal/testing/sim/simsched"
)

// Errors of Call. After either, the outcome is unknown.
var (
	ErrTimeout        = errors.New("simnet: timeout")
	ErrConnectionLost = errors.New("simnet: connection lost")
)

const (
	// A caller learns of a lost message between one and two times this long afterwards, as from a keepalive.
	detectionDelay = time.Second
	// heldFraction of the messages that meet a cut arrive if it heals within maxHoldTime, as retransmissions do.
	heldFraction = 0.25
	maxHoldTime  = 2 * time.Minute
)

// Link is one direction between two hosts.
type Link struct {
	Delay             time.Duration
	Jitter            time.Duration // the limit of a random extra delay
	LossFraction      float64
	DuplicateFraction float64
	CutCount          int // the link is cut while this is positive, so that faults can overlap
}

// Network holds the hosts and links of one World.
type Network struct {
	world *simsched.World
	hosts map[string]*Host
	links map[[2]string]*Link
}

// Host is one process's attachment to the Network.
type Host struct {
	network *Network
	name    string
	process *simsched.Process
	// Server is passed to the serve function of each call. Calls are refused while it is nil.
	Server any
	// IsSilent makes a killed host ignore calls, as after a power loss, instead of refusing them.
	IsSilent bool
	calls    []*call // in progress
}

// New returns a Network whose links take 100 to 200 µs until they are changed.
func New(world *simsched.World) *Network {
	return &Network{world: world, hosts: map[string]*Host{}, links: map[[2]string]*Link{}}
}

// Link returns the link from one host to another, which the caller may change at any time.
func (n *Network) Link(from, to string) *Link {
	link := n.links[[2]string{from, to}]
	if link == nil {
		link = &Link{Delay: 100 * time.Microsecond, Jitter: 100 * time.Microsecond}
		n.links[[2]string{from, to}] = link
	}
	return link
}

// Attach makes process the receiver of the calls to name.
func (n *Network) Attach(name string, process *simsched.Process) *Host {
	n.hosts[name] = &Host{network: n, name: name, process: process}
	return n.hosts[name]
}

// noLocker suffices for a condition variable because only one task runs at a time.
type noLocker struct{}

func (noLocker) Lock()   {}
func (noLocker) Unlock() {}

type call struct {
	network  *Network
	cond     sched.Cond
	to       string
	isDone   bool
	response any
	err      error
}

// Call runs serve in a task of the host named to, and returns its result.
func (h *Host) Call(to string, timeout time.Duration, serve func(server any) any) (any, error) {
	n := h.network
	if h.process.IsKilled() {
		return nil, ErrConnectionLost
	}
	c := &call{network: n, to: to, cond: h.process.NewCond(noLocker{})}
	h.calls = append(h.calls, c)
	defer func() { h.calls = slices.DeleteFunc(h.calls, func(other *call) bool { return other == c }) }()
	forward, backward := n.Link(h.name, to), n.Link(to, h.name)
	deliver := func() {
		target := n.hosts[to]
		if target == nil || target.process.IsKilled() || target.Server == nil {
			c.reset(target, backward)
			return
		}
		target.process.Go(func() {
			defer func() {
				if target.process.IsKilled() {
					c.reset(target, backward)
				}
			}()
			response := serve(target.Server)
			c.transmit(backward, func() { c.finish(response, nil) })
		})
	}
	c.transmit(forward, deliver)
	if n.happens(forward.DuplicateFraction) {
		n.world.After(n.drawDuration(detectionDelay), func() { c.transmit(forward, deliver) })
	}
	if !sched.WaitUntil(h.process, c.cond, timeout, func() bool { return c.isDone }) {
		return nil, ErrTimeout
	}
	return c.response, c.err
}

// CancelCalls fails the calls in progress to the host named to. Their requests may still arrive.
func (h *Host) CancelCalls(to string) {
	for _, c := range h.calls {
		if c.to == to {
			c.finish(nil, ErrConnectionLost)
		}
	}
}

func (c *call) transmit(link *Link, deliver func()) {
	n := c.network
	n.world.After(link.Delay+n.drawDuration(link.Jitter), func() {
		if link.CutCount == 0 && !n.happens(link.LossFraction) {
			deliver()
			return
		}
		c.failLater()
		if link.CutCount > 0 && n.happens(heldFraction) {
			n.retransmit(link, 200*time.Millisecond, deliver)
		}
	})
}

func (n *Network) retransmit(link *Link, backoff time.Duration, deliver func()) {
	n.world.After(backoff, func() {
		if link.CutCount == 0 {
			deliver()
		} else if backoff < maxHoldTime/2 {
			n.retransmit(link, 2*backoff, deliver)
		}
	})
}

func (c *call) reset(target *Host, backward *Link) {
	if target != nil && target.IsSilent {
		c.failLater()
		return
	}
	c.transmit(backward, func() { c.finish(nil, ErrConnectionLost) })
}

func (c *call) failLater() {
	c.network.world.After(detectionDelay+c.network.drawDuration(detectionDelay), func() { c.finish(nil, ErrConnectionLost) })
}

func (c *call) finish(response any, err error) {
	if !c.isDone {
		c.isDone, c.response, c.err = true, response, err
		c.cond.Broadcast()
	}
}

func (n *Network) happens(fraction float64) bool {
	return fraction > 0 && n.world.Random().Float64() < fraction
}

func (n *Network) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(n.world.Random().Int64N(int64(limit) + 1))
}
