package upload

import (
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"leasefs/api"
	"leasefs/internal/core/chunk"
	"leasefs/internal/core/packstore"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/checkpoint"
	"leasefs/internal/edge/filestore/extent"
	"leasefs/internal/edge/filestore/fetch"
)

// upload turns one view into a manifest. It works in steps, each of which chunks a few MiB and hands the
// new chunks to the packer without waiting for them, so the limiter alone bounds what is in flight.
type upload struct {
	config    Config
	packer    *packer
	newChunks *lru.Cache[string, []uint64] // the Uploader's

	view      extent.View
	lineageID string
	previous  *checkpoint.Checkpoint // nil, or one with the same base
	transfer  *content.Transfer
	consumer  *fetch.Consumer
	// shouldStop is set for an early upload, whose view may grow, and is checked before each step.
	shouldStop    func() bool
	isSpeculative bool // nobody waits, and the bytes may never be saved

	// Used only by the goroutine that calls submit.
	baseStream   *fetch.Stream // fetches the chunks of the base that changed ranges cover in part
	builder      chunk.Builder
	shortcuts    shortcutSelector
	items        []planItem // not yet in a step
	changedBytes uint64     // in items
	chunkedBytes uint64     // in earlier steps

	mutex      sync.Mutex
	unfinished []*step // in file order
	err        error
	progress   chan struct{}
	isFinished atomic.Bool
}

func (u *upload) getPriority() packstore.Priority {
	priority := packstore.Priority{Class: packstore.ClassOrdinary, RemainingBytes: u.transfer.RemainingBytes.Load()}
	switch {
	case u.isSpeculative:
		priority.Class = packstore.ClassPrefetch
	case u.transfer.HasWaiter():
		priority.Class = packstore.ClassAwaited
	}
	return priority
}

// submit hands all new chunks to the packer, and returns the manifest. That of an early upload lacks the last chunk,
// whose end is not known yet.
func (u *upload) submit() (*api.Content, error) {
	defer u.config.Fetcher.EndConsumer(u.consumer)
	u.transfer.SetRemainingBytes(u.view.Size)
	if u.view.Base.GetDepth() > 1 && u.previous == nil {
		u.config.Tasks.Go(func() { u.config.Fetcher.StartIndex(u.view.Base, u.consumer) })
	}
	u.baseStream = u.config.Fetcher.NewStream(u.view.Base, u.listBaseRanges(), u.getPriority)
	defer u.baseStream.Stop()
	u.advanceBaseStream(0)
	var remainingBytes uint64
	if err := u.visitPlan(func(item planItem) error {
		if item.ref == nil {
			remainingBytes += item.end - item.start
		}
		return nil
	}); err != nil {
		return nil, err
	}
	u.transfer.SetRemainingBytes(remainingBytes)
	if err := u.visitPlan(u.addItem); err != nil {
		return nil, err
	}
	return u.runStep(true)
}

func (u *upload) advanceBaseStream(position uint64) {
	u.baseStream.AdvanceTo(position, u.chunkedBytes)
}

// addItem runs a step whenever enough has accumulated.
func (u *upload) addItem(item planItem) error {
	for item.start < item.end {
		stepSize := u.getStepSize()
		if u.changedBytes >= stepSize || len(u.items) >= maxStepItemCount {
			if _, err := u.runStep(false); err != nil {
				return err
			}
		}
		part := item
		if item.ref == nil {
			part.end = min(item.end, item.start+stepSize-u.changedBytes)
			u.changedBytes += part.end - part.start
		}
		if last := len(u.items) - 1; last >= 0 && item.ref == nil && u.items[last].ref == nil {
			u.items[last].end = part.end
		} else {
			u.items = append(u.items, part)
		}
		item.start = part.end
	}
	return nil
}

// getStepSize starts small, so that the first bytes reach the link early. A waiting office trails the upload by its largest step.
func (u *upload) getStepSize() uint64 {
	if u.transfer.HasWaiter() {
		return min(max(u.view.Size/awaitedStepCount, minAwaitedStepSize), maxStepSize)
	}
	return min(max(u.chunkedBytes/8, MinStepSize), maxStepSize)
}

func (u *upload) getError() error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.err
}

// waitUntilSettled is waitUntilDurable, but after a failure it also waits for the packs that are still in flight.
// A retry would share those, and with them a second failure of the same cause.
func (u *upload) waitUntilSettled() error {
	for {
		u.mutex.Lock()
		isPending, err := slices.ContainsFunc(u.unfinished, func(next *step) bool { return !next.isDurable && !next.hasFailed }), u.err
		u.mutex.Unlock()
		if !isPending {
			return err
		}
		if err := u.config.Tasks.Wait(u.progress); err != nil {
			return err
		}
	}
}

func (u *upload) waitUntilDurable() error {
	for {
		u.mutex.Lock()
		isDone, err := len(u.unfinished) == 0, u.err
		u.mutex.Unlock()
		if isDone || err != nil {
			return err
		}
		if err := u.config.Tasks.Wait(u.progress); err != nil {
			return err
		}
	}
}
