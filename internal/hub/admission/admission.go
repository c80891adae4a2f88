// Package admission bounds the work that is on its way through a shard's log, and the memory of requests, and shares both between offices.
//
// The log applies entries in order, so whatever has entered it delays every later request. The work that
// waits here can still be overtaken. The package follows the discipline of package sched.
//
// Invariant: an office's oldest waiting request is admitted after at most one request of each other office.
package admission

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"leasefs/internal/core/sched"
)

const (
	// maxWaitersPerOffice is far above the commits that a filer has in progress.
	maxWaitersPerOffice = 2048
	// minAdmittedCount requests are admitted whatever their cost, so that one replicates while the other is applied.
	minAdmittedCount = 2
)

// Errors of Gate.Admit.
var (
	ErrQueueFull = fmt.Errorf("the office already has %d waiting requests", maxWaitersPerOffice)
	ErrTimeout   = errors.New("the timeout passed before the request was admitted")
)

// Gate admits requests up to a total cost, and serves the offices that wait in round-robin order.
type Gate struct {
	scheduler sched.Scheduler
	maxCost   int

	mutex                       sync.Mutex // guards the fields below
	admittedCount, admittedCost int
	waiters                     map[string][]*waiter // by office, oldest first
	offices                     []string             // the keys of waiters, the next to be served first
}

type waiter struct {
	cost       int
	isAdmitted bool
	admitted   sched.Cond
}

// NewGate returns a Gate that admits requests while the cost of those in progress is below maxCost.
func NewGate(scheduler sched.Scheduler, maxCost int) *Gate {
	return &Gate{scheduler: scheduler, maxCost: maxCost, waiters: map[string][]*waiter{}}
}

// Admit blocks until the request may start. After success the caller calls Release with the same cost.
func (g *Gate) Admit(office string, cost int, timeout time.Duration) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.hasCapacityLocked() {
		g.admittedCount, g.admittedCost = g.admittedCount+1, g.admittedCost+cost
		return nil
	}
	switch len(g.waiters[office]) {
	case maxWaitersPerOffice:
		return ErrQueueFull
	case 0:
		g.offices = append(g.offices, office)
	}
	w := &waiter{cost: cost, admitted: g.scheduler.NewCond(&g.mutex)}
	g.waiters[office] = append(g.waiters[office], w)
	if sched.WaitUntil(g.scheduler, w.admitted, timeout, func() bool { return w.isAdmitted }) {
		return nil
	}
	if g.waiters[office] = slices.DeleteFunc(g.waiters[office], func(other *waiter) bool { return other == w }); len(g.waiters[office]) == 0 {
		delete(g.waiters, office)
		g.offices = slices.DeleteFunc(g.offices, func(other string) bool { return other == office })
	}
	return ErrTimeout
}

// Release ends an admitted request.
func (g *Gate) Release(cost int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.admittedCount, g.admittedCost = g.admittedCount-1, g.admittedCost-cost
	for len(g.offices) > 0 && g.hasCapacityLocked() {
		office := g.offices[0]
		next, rest := g.waiters[office][0], g.waiters[office][1:]
		if g.offices = g.offices[1:]; len(rest) > 0 {
			g.offices, g.waiters[office] = append(g.offices, office), rest
		} else {
			delete(g.waiters, office)
		}
		g.admittedCount, g.admittedCost, next.isAdmitted = g.admittedCount+1, g.admittedCost+next.cost, true
		next.admitted.Broadcast()
	}
}

func (g *Gate) hasCapacityLocked() bool {
	return g.admittedCost < g.maxCost || g.admittedCount < minAdmittedCount
}
