package fetch

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"leasefs/internal/core/packstore"
)

// OrphanTimeout keeps a batch without demands in flight, at the lowest priority, for the read that follows a
// write-open and for a program that closes a file and opens it again.
const OrphanTimeout = 250 * time.Millisecond

var (
	// ErrCanceled ends a fetch that nobody needs any longer.
	ErrCanceled    = errors.New("the download was canceled")
	orphanPriority = packstore.Priority{Class: packstore.ClassPrefetch, RemainingBytes: 1 << 62}
)

// demand is one party's need for downloads: a read, a read-ahead, a prefetch or an upload.
type demand struct {
	getPriority  packstore.PriorityFunc
	ended        chan struct{}
	pendingBytes atomic.Int64 // the cost of the unfinished downloads in batches

	// Guarded by Fetcher.mutex.
	batches        map[*batch]struct{} // in flight
	joinCount      uint64
	requestedBytes uint64 // of the downloads that it began
	err            error  // of the first batch that failed, or ErrCanceled
}

func newDemand(getPriority packstore.PriorityFunc) *demand {
	return &demand{getPriority: getPriority, ended: make(chan struct{})}
}

func (d *demand) isEnded() bool {
	select {
	case <-d.ended:
		return true
	default:
		return false
	}
}

// batch is the downloads of one call to the hub. It has the priority of its most urgent demand.
type batch struct {
	ctx        context.Context
	cancel     context.CancelFunc
	isIndex    bool
	done       chan struct{}
	dependents atomic.Pointer[[]dependent] // replaced under Fetcher.mutex
	reserved   *reservation                // set before the request; nil if each chunk reserves its own memory

	// Guarded by Fetcher.mutex.
	unfinished map[*download]struct{}
	cost       int64 // of unfinished
}

type dependent struct {
	demand   *demand
	sequence uint64 // keeps the batches of one demand in order
}

func (f *Fetcher) newBatch(isIndex bool) *batch {
	b := &batch{isIndex: isIndex, done: make(chan struct{}), unfinished: map[*download]struct{}{}}
	b.ctx, b.cancel = context.WithCancel(f.config.Tasks.Context())
	b.dependents.Store(new([]dependent))
	return b
}

// getPriority puts index chunks first in their class: they are short, and show what else is missing.
func (b *batch) getPriority() packstore.Priority {
	best := orphanPriority
	for _, next := range *b.dependents.Load() {
		priority := next.demand.getPriority()
		if priority.RemainingBytes += next.sequence; b.isIndex {
			priority.RemainingBytes = 0
		}
		if priority.IsBefore(best) {
			best = priority
		}
	}
	return best
}

func (b *batch) joinLocked(joining *demand) {
	if _, isJoined := joining.batches[b]; isJoined {
		return
	}
	if joining.batches == nil {
		joining.batches = map[*batch]struct{}{}
	}
	joining.batches[b] = struct{}{}
	joining.joinCount++
	joining.pendingBytes.Add(b.cost)
	b.dependents.Store(new(append(slices.Clip(*b.dependents.Load()), dependent{joining, joining.joinCount})))
}

func (b *batch) addCostLocked(delta int64) {
	b.cost += delta
	for _, next := range *b.dependents.Load() {
		next.demand.pendingBytes.Add(delta)
	}
}

// endDemand cancels the batches that only ended needs. It does not block, and may be repeated.
func (f *Fetcher) endDemand(ended *demand) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if ended.isEnded() {
		return
	}
	close(ended.ended)
	for left := range ended.batches {
		remaining := slices.DeleteFunc(slices.Clone(*left.dependents.Load()), func(next dependent) bool { return next.demand == ended })
		if left.dependents.Store(&remaining); len(remaining) == 0 && len(left.unfinished) > 0 {
			f.config.Tasks.Go(func() { f.cancelOrphan(left, &remaining) })
		}
	}
	ended.batches, ended.err = nil, cmp.Or(ended.err, ErrCanceled)
}

// cancelOrphan cancels orphan unless a demand joins it, and so replaces dependents, within OrphanTimeout.
func (f *Fetcher) cancelOrphan(orphan *batch, dependents *[]dependent) {
	f.config.Tasks.Sleep(OrphanTimeout)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if orphan.dependents.Load() == dependents {
		orphan.cancel()
		for canceled := range orphan.unfinished {
			f.removeLocked(canceled) // nobody may join it
		}
	}
}

func (f *Fetcher) finishBatch(finished *batch, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, next := range *finished.dependents.Load() {
		delete(next.demand.batches, finished)
		next.demand.err = cmp.Or(next.demand.err, err)
	}
	finished.cancel()
	close(finished.done)
}

// getOutcome returns the bytes whose download owner began, and its first error.
func (f *Fetcher) getOutcome(owner *demand) (requestedBytes uint64, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return owner.requestedBytes, owner.err
}

// waitForBatches returns when owner has no batch in flight, has ended, or the store closes.
func (f *Fetcher) waitForBatches(owner *demand) error {
	for {
		var pending *batch
		f.mutex.Lock()
		for pending = range owner.batches {
			break
		}
		f.mutex.Unlock()
		if pending == nil {
			return nil
		}
		if err := f.waitForSignal(pending.done, owner); err != nil {
			return err
		}
	}
}

func (f *Fetcher) waitForSignal(signal <-chan struct{}, owner *demand) error {
	select {
	case <-signal:
		return nil
	case <-owner.ended:
		return ErrCanceled
	case <-f.config.Tasks.Context().Done():
		return f.config.Tasks.Context().Err()
	}
}
