// Package task owns the background goroutines of a file store.
//
// Invariant: no goroutine that a Group started runs after Close returns.
package task

import (
	"context"
	"sync"
	"time"

	"leasefs/internal/core/channel"
)

// Group is a set of goroutines that may grow concurrently with Close.
type Group struct {
	ctx     context.Context
	cancel  context.CancelFunc
	mutex   sync.RWMutex // orders Go before Close
	running sync.WaitGroup
}

// NewGroup returns an empty Group.
func NewGroup() *Group {
	group := &Group{}
	group.ctx, group.cancel = context.WithCancel(context.Background())
	return group
}

// Context is canceled by Close.
func (g *Group) Context() context.Context { return g.ctx }

// Go runs function in a new goroutine. After Close it returns false instead.
func (g *Group) Go(function func()) (isStarted bool) {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	if isStarted = g.ctx.Err() == nil; isStarted {
		g.running.Go(function)
	}
	return isStarted
}

// Sleep waits for duration, and returns false if Close interrupts it.
func (g *Group) Sleep(duration time.Duration) bool {
	return channel.Sleep(g.ctx, duration) == nil
}

// Wait waits for a value from signal, and returns an error if Close interrupts it.
func (g *Group) Wait(signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-g.ctx.Done():
		return g.ctx.Err()
	}
}

// Close cancels the context and waits for the goroutines.
func (g *Group) Close() {
	g.mutex.Lock()
	g.cancel()
	g.mutex.Unlock()
	g.running.Wait()
}

// DrainQueue handles the items of queue until group closes.
func DrainQueue[Item any](group *Group, queue <-chan Item, handle func(Item)) {
	for {
		select {
		case item := <-queue:
			handle(item)
		case <-group.ctx.Done():
			return
		}
	}
}
