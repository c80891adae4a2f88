package retention

import (
	"container/list"
	"sync"
	"time"

	"leasefs/api"
	"leasefs/internal/core/channel"
	"leasefs/internal/core/chunk"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/cache"
	"leasefs/internal/edge/filestore/fetch"
)

const (
	pinPollTime    = 250 * time.Millisecond
	pinWindowCount = 512 // files being fetched at once
	pinWindowSize  = 64 << 20
	// pinStallTime without progress sends a file to the back of the queue, so that it blocks no others.
	pinStallTime = 10 * time.Second
	// pinRecheckTime is how often complete files are checked for chunks that were dropped as damaged.
	pinRecheckTime = 10 * time.Minute
)

// pinner fetches the bases of pinned drafts and tells the cache to keep them. A standby fetches from the
// primary, so that pinned bytes cross the office's link once.
type pinner struct {
	config Config
	signal chan struct{}

	mutex       sync.Mutex
	pins        map[fetch.ContentKey]*pin
	pinnedSize  uint64            // of the admitted pins
	overLimit   list.List         // of *pin
	incomplete  list.List         // of *pin
	unmarked    map[*pin]struct{} // admitted, with chunks that are not in chunkCounts
	chunkCounts map[uint64]int32  // by hash prefix
}

type pin struct {
	root         *api.Content
	count        int
	isAdmitted   bool
	element      *list.Element // in overLimit or incomplete, or nil
	marked       []uint64      // counted in chunkCounts
	missingBytes uint64
	progressTime time.Time
}

func newPinner(config Config) *pinner {
	return &pinner{
		config: config, signal: make(chan struct{}, 1),
		pins: map[fetch.ContentKey]*pin{}, unmarked: map[*pin]struct{}{}, chunkCounts: map[uint64]int32{},
	}
}

func (p *pinner) getProgress(base *api.Content) (cachedBytes uint64, isOverLimit bool) {
	key := fetch.GetContentKey(base)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if found := p.pins[key]; found != nil {
		return base.GetSize() - min(found.missingBytes, base.GetSize()), !found.isAdmitted
	}
	return 0, false
}

func (p *pinner) getPinnedSize() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.pinnedSize
}

func (p *pinner) add(root *api.Content, delta int) {
	if root.GetSize() == 0 {
		return
	}
	key := fetch.GetContentKey(root)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	defer channel.Notify(p.signal)
	changed := p.pins[key]
	if changed == nil {
		changed = &pin{root: root, missingBytes: root.Size}
		p.pins[key], changed.element = changed, p.overLimit.PushBack(changed)
		p.admitLocked(changed)
	}
	if changed.count += delta; changed.count > 0 {
		return
	}
	delete(p.pins, key)
	delete(p.unmarked, changed)
	p.dequeueLocked(changed)
	p.replaceMarksLocked(changed, nil)
	if changed.isAdmitted {
		p.pinnedSize -= estimateCachedSize(changed.root)
	}
}

func (p *pinner) admitLocked(waiting *pin) {
	limit := p.config.PinLimit
	if size := estimateCachedSize(waiting.root); waiting.root.Size <= limit && p.pinnedSize+size <= limit+limit/16 { // with room for overhead
		p.dequeueLocked(waiting)
		p.pinnedSize += size
		p.unmarked[waiting] = struct{}{}
		waiting.isAdmitted, waiting.element = true, p.incomplete.PushBack(waiting)
	}
}

func (p *pinner) dequeueLocked(queued *pin) {
	if queued.element != nil { // Remove ignores an element of another list
		p.overLimit.Remove(queued.element)
		p.incomplete.Remove(queued.element)
	}
	queued.element, queued.progressTime = nil, time.Time{}
}

func (p *pinner) replaceMarksLocked(marked *pin, prefixes []uint64) {
	for _, prefix := range prefixes {
		p.chunkCounts[prefix]++
	}
	for _, prefix := range marked.marked {
		if p.chunkCounts[prefix]--; p.chunkCounts[prefix] == 0 {
			delete(p.chunkCounts, prefix)
		}
	}
	marked.marked = prefixes
}

// inspect marks the chunks of a pin that the cached part of its manifest reveals, and updates its progress.
func (p *pinner) inspect(inspected *pin) {
	var prefixes []uint64
	missingBytes, isManifestComplete := uint64(0), true
	visit := func(ref *api.ChunkRef) (isCached bool) {
		prefixes = append(prefixes, chunk.GetPrefix(ref.Hash))
		if isCached = p.config.Cache.Contains(chunk.GetPrefix(ref.Hash)); !isCached {
			missingBytes += ref.Length
		}
		return isCached
	}
	err := chunk.Walk(inspected.root, 0, inspected.root.Size, func(parent *api.Content, index int) (node *api.Content, _ error) {
		if visit(parent.Chunks[index]) {
			if node = p.config.Fetcher.GetLocalNode(parent.Chunks[index], cache.NoReader); node == nil {
				missingBytes += parent.Chunks[index].Length
			}
		}
		isManifestComplete = isManifestComplete && node != nil
		return node, nil
	}, func(_ uint64, ref *api.ChunkRef) error {
		if !chunk.IsHole(ref) {
			visit(ref)
		}
		return nil
	})
	if missingBytes == 0 && err == nil && p.config.Cache.SyncChunks(prefixes) != nil {
		missingBytes = inspected.root.Size // a pin is complete only if it survives a power loss; the next inspection tries again
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if inspected.count == 0 || err != nil {
		return // an invalid manifest never completes
	}
	if _, isUnmarked := p.unmarked[inspected]; isUnmarked {
		if p.replaceMarksLocked(inspected, prefixes); isManifestComplete {
			delete(p.unmarked, inspected)
		}
	}
	if missingBytes != inspected.missingBytes {
		inspected.missingBytes, inspected.progressTime = missingBytes, time.Time{}
	}
	if missingBytes == 0 {
		p.dequeueLocked(inspected)
	}
}

// inspectUnmarked marks new pins, so that not even the first eviction after a restart drops their chunks.
func (p *pinner) inspectUnmarked() {
	var unmarked []*pin
	p.mutex.Lock()
	for next := range p.unmarked {
		unmarked = append(unmarked, next)
	}
	p.mutex.Unlock()
	for _, next := range unmarked {
		p.inspect(next)
	}
}

func (p *pinner) isPinned(prefix uint64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.chunkCounts[prefix] > 0
}

func (p *pinner) run() {
	recheck := time.NewTicker(pinRecheckTime)
	defer recheck.Stop()
	for {
		for window := p.selectWindow(); len(window) > 0; window = p.selectWindow() {
			if !p.advance(window) && !p.config.Tasks.Sleep(pinPollTime) {
				return
			}
		}
		select {
		case <-p.signal:
		case <-recheck.C:
			p.requeueAll()
		case <-p.config.Tasks.Context().Done():
			return
		}
	}
}

func (p *pinner) requeueAll() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, next := range p.pins {
		if next.element == nil {
			next.element = p.incomplete.PushBack(next)
		}
	}
}

// selectWindow admits what now fits, and returns the incomplete pins to work on.
func (p *pinner) selectWindow() (window []*pin) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for element := p.overLimit.Front(); element != nil; {
		waiting := element.Value.(*pin)
		element = element.Next()
		p.admitLocked(waiting)
	}
	windowSize := uint64(0)
	for element := p.incomplete.Front(); element != nil && len(window) < pinWindowCount && windowSize < pinWindowSize; element = element.Next() {
		window = append(window, element.Value.(*pin))
		windowSize += window[len(window)-1].missingBytes
	}
	for _, selected := range window {
		if selected.progressTime.IsZero() {
			selected.progressTime = time.Now()
		} else if time.Since(selected.progressTime) > pinStallTime {
			selected.progressTime = time.Time{}
			p.incomplete.MoveToBack(selected.element)
		}
	}
	return window
}

// advance starts to fetch what window lacks, and reports whether that is nothing.
func (p *pinner) advance(window []*pin) (isComplete bool) {
	isComplete = true
	// What a full disk cannot keep would be fetched again and again.
	hasSpace := p.config.GetAvailableSpace() > 0 || p.getPinnedSize() <= p.config.Cache.GetSize()/4*3
	for _, next := range window {
		p.inspect(next)
		if cachedBytes, _ := p.getProgress(next.root); cachedBytes == next.root.Size {
			continue
		}
		isComplete = false
		switch {
		case !hasSpace:
		case p.config.Segments.GetRole() == content.RoleStandby:
			p.config.Warmer.CopyContent(next.root)
		default:
			p.config.Prefetcher.Prefetch(next.root, content.UrgencyIdle)
		}
	}
	return isComplete
}
