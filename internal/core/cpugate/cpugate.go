// Package cpugate gives deferrable work a low priority, which Go's scheduler does not offer.
//
// That scheduler is first come, first served, and a lease request is scheduled a dozen times on its way through
// the hub. So on a saturated node it waits a dozen times for all other work, unless that work waits here instead.
//
// Invariant: while goroutines wait for a processor, the run queues hold at most one that waits to pass each Gate.
package cpugate

import (
	"context"
	"runtime"
	"runtime/metrics"
)

// Gate is safe for concurrent use. A nil Gate never waits.
type Gate struct{ turn chan struct{} }

// New returns a Gate that, on a saturated node, lets one caller pass whenever a processor has gone through its run queue.
func New() *Gate { return &Gate{turn: make(chan struct{}, 1)} }

// Wait precedes about a millisecond of work, at most. It returns at once unless the processors are saturated,
// and otherwise to its callers in order. Its only error is that of ctx.
func (g *Gate) Wait(ctx context.Context) error {
	if g == nil || len(g.turn) == 0 && !isSaturated() {
		return nil
	}
	select {
	case g.turn <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	if isSaturated() {
		runtime.Gosched()
	}
	<-g.turn
	return nil
}

// isSaturated reports whether any goroutine waits for a processor while none is idle.
func isSaturated() bool {
	samples := []metrics.Sample{
		{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/gomaxprocs:threads"},
	}
	metrics.Read(samples)
	return samples[0].Value.Uint64()+samples[1].Value.Uint64() > samples[2].Value.Uint64()
}
