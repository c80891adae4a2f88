package segment

// This file copies blocks to the partner's memory. The partner writes them behind its answer.

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/edge/content"
)

const (
	// maxQueuedBytes bounds the received blocks that are only in memory. Beyond it, a call waits for the disk.
	maxQueuedBytes = 64 << 20
	// maxInlineBlockCount bounds the result of Push, and keeps a segment that may become a payload off the disk.
	maxInlineBlockCount = maxPayloadBlockCount
	// arrivalTimeout exceeds the time of one call with blocks on a LAN. After it the partner sends what is missing, with an fsync.
	arrivalTimeout = 100 * time.Millisecond
)

// queuedBlocks are verified blocks of the partner that are not written yet.
type queuedBlocks struct {
	first  uint64
	blocks []byte
	buffer *pushBuffer // has blocks, if they are many
}

// Push implements content.Staging.Push for refs.
func (s *Store) Push(refs []*api.SegmentRef) (writes []*api.SegmentWrite, err error) {
	remainingCount := uint64(maxInlineBlockCount)
	for _, ref := range refs {
		segment := s.Acquire(ref.GetId())
		write, err := segment.pushUnsynced(ref.GetBlockCount(), remainingCount)
		if segment.Release(); err != nil {
			return nil, err
		}
		if write != nil {
			writes, remainingCount = append(writes, write), remainingCount-uint64(len(write.Blocks)/BlockSize)
		}
	}
	return writes, nil
}

// startPendingPush sends the pending blocks from their buffer while they are written to the file, if the partner has all earlier ones.
func (s *Segment) startPendingPush() {
	if s.store.GetRole() != content.RolePrimary || !s.pushMutex.TryLock() {
		return
	}
	s.mutex.Lock()
	start, first := s.state.writtenCount, s.state.pushedCount
	end := min(start+uint64(len(s.state.pending)/BlockSize), first+pushBlockCount)
	if first < start || end < first+streamBlockCount {
		s.mutex.Unlock()
		s.pushMutex.Unlock()
		return
	}
	lent := s.state.pending[:(end-start)*BlockSize]
	s.state.lentBlocks, s.state.isLentDropped, s.state.sentCount, s.state.wasPushed = lent, false, end, true
	s.mutex.Unlock()
	s.Retain()
	isStarted := s.store.config.Tasks.Go(func() {
		defer s.Release()
		write := &api.SegmentWrite{SegmentId: s.id, FirstBlock: first, Blocks: lent[(first-start)*BlockSize:]}
		response, err := s.store.CallPeer(&api.SegmentRequest{Operation: &api.SegmentRequest_Write{Write: write}})
		s.updateState(func() {
			if s.state.pushedCount = max(s.state.pushedCount, end); err != nil {
				s.state.pushedCount = first
			} else if response.GetBlockCount() < end {
				s.state.pushedCount = min(response.GetBlockCount(), first)
			}
			if err == nil && s.state.isLentDropped { // after a timeout the transport may still read the buffer
				recycleBuffer(lent)
			}
			if s.state.sentCount = 0; err == nil || s.state.isLentDropped {
				s.state.lentBlocks, s.state.isLentDropped = nil, false
			}
		})
		s.pushMutex.Unlock()
		s.startStreaming()
	})
	if !isStarted {
		s.pushMutex.Unlock()
	}
}

// pushUnsynced starts to send the blocks before end, except for at most inlineCount last ones, which it returns.
func (s *Segment) pushUnsynced(end, inlineCount uint64) (*api.SegmentWrite, error) {
	if current := s.getState(); max(current.pushedCount, current.sentCount)+inlineCount < end {
		if err := s.pushAllButLast(end, inlineCount); err != nil {
			return nil, err
		}
	}
	s.mutex.Lock()
	first, writtenCount := max(s.state.pushedCount, s.state.sentCount, end-min(end, inlineCount)), s.state.writtenCount
	if first >= end {
		s.mutex.Unlock()
		return nil, nil
	}
	blocks := make([]byte, (end-first)*BlockSize)
	split := end
	if s.state.isAppendable && end > writtenCount {
		split = max(first, writtenCount)
		copy(blocks[(split-first)*BlockSize:], s.state.pending[(split-writtenCount)*BlockSize:])
	}
	s.state.pushedCount, s.state.wasPushed = end, true
	s.mutex.Unlock()
	return &api.SegmentWrite{SegmentId: s.id, FirstBlock: first, Blocks: blocks}, s.readBlocks(first, blocks[:(split-first)*BlockSize])
}

// pushAllButLast sends the blocks before end, except for at most inlineCount that are not written yet.
func (s *Segment) pushAllButLast(end, inlineCount uint64) error {
	s.pushMutex.Lock()
	defer s.pushMutex.Unlock()
	if s.getState().pushedCount+inlineCount >= end {
		return nil
	}
	if current := s.getState(); current.isAppendable && current.writtenCount+inlineCount >= end {
		return s.pushLocked(min(current.writtenCount, end), false)
	}
	if err := s.flush(); err != nil {
		return err
	}
	return s.pushLocked(end, false)
}

// Receive implements content.Staging.Receive for refs.
func (s *Store) Receive(refs []*api.SegmentRef, writes []*api.SegmentWrite) (isComplete bool, err error) {
	for _, write := range writes {
		if _, err := s.serveWrite(&api.SegmentWrite{SegmentId: write.GetSegmentId(), FirstBlock: write.GetFirstBlock(), Blocks: write.GetBlocks()}, false); err != nil {
			return false, err
		}
	}
	return !slices.ContainsFunc(refs, func(ref *api.SegmentRef) bool {
		segment := s.Acquire(ref.GetId())
		defer segment.Release()
		return !segment.waitForBlocks(ref.GetBlockCount())
	}), nil
}

// waitForBlocks reports whether the first blockCount blocks have arrived within arrivalTimeout. They travel on another connection.
func (s *Segment) waitForBlocks(blockCount uint64) bool {
	if s.countReceived() >= blockCount {
		return true
	}
	timeout := time.After(arrivalTimeout)
	for {
		var arrival chan struct{}
		s.updateState(func() {
			if s.state.arrival == nil {
				s.state.arrival = make(chan struct{})
			}
			arrival = s.state.arrival
		})
		if s.countReceived() >= blockCount {
			return true
		}
		select {
		case <-arrival:
		case <-timeout:
			return false
		}
	}
}

func (s *Segment) signalArrival() {
	s.updateState(func() {
		if s.state.arrival != nil {
			close(s.state.arrival)
			s.state.arrival = nil
		}
	})
}

// countReceived returns the number of leading blocks that are written or queued.
func (s *Segment) countReceived() uint64 {
	if !s.getState().isScanned {
		s.writeMutex.Lock()
		s.scanOnce()
		s.writeMutex.Unlock()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := s.state.writtenCount + uint64(len(s.state.pending)/BlockSize)
	for previous := count - 1; count != previous; {
		previous = count
		for _, early := range s.state.earlyRanges {
			count = early.extend(count)
		}
		for _, queued := range s.state.queue {
			count = blockRange{queued.first, queued.first + uint64(len(queued.blocks)/BlockSize)}.extend(count)
		}
	}
	return count
}

// extend returns the length of a prefix of count blocks together with r.
func (r blockRange) extend(count uint64) uint64 {
	if r.first <= count {
		return max(count, r.end)
	}
	return count
}

// queueBlocks is receiveBlocks without a wait for the disk, unless too much is queued or blocks are far beyond a gap.
func (s *Segment) queueBlocks(first uint64, blocks []byte) (blockCount uint64, err error) {
	count := s.countReceived()
	if first+uint64(len(blocks)/BlockSize) <= count || len(blocks) == 0 {
		return count, nil
	}
	if s.store.queuedBytes.Load() >= maxQueuedBytes || first > count+maxParallelPushes*pushBlockCount || len(blocks) > len(pushBuffer{}) {
		return s.receiveBlocks(first, blocks)
	}
	if err := s.store.config.ReserveSpace(uint64(len(blocks))); err != nil {
		return 0, err
	}
	queued := queuedBlocks{first: first}
	if len(blocks) > len(pushBuffer{})/2 {
		queued.buffer = pushBuffers.Get()
		queued.blocks = queued.buffer[:0]
	}
	queued.blocks = append(queued.blocks, blocks...)
	s.updateState(func() {
		s.state.queue = append(s.state.queue, queued)
		s.countQueuedLocked(len(blocks))
	})
	s.runWhileDue(&s.state.isDraining, func() bool { return s.state.queuedBytes > maxInlineBlockCount*BlockSize }, func() error {
		defer s.startWriteback()
		return s.flush()
	})
	return s.countReceived(), nil
}

func (s *Segment) countQueuedLocked(byteCount int) {
	s.state.queuedBytes += byteCount
	s.store.queuedBytes.Add(int64(byteCount))
}

// writeQueued writes the blocks that are queued now, and joins adjacent ones. After a failure they stay queued. It requires writeMutex.
func (s *Segment) writeQueued() error {
	for queue := s.getState().queue; len(queue) > 0; {
		first, blocks, entryCount := queue[0].first, queue[0].blocks, 1
		if queue[0].buffer == nil { // otherwise it is aligned already
			blocks = append(buffers.Get()[:0], blocks...)
			for ; entryCount < len(queue) && queue[entryCount].first == first+uint64(len(blocks)/BlockSize) &&
				queue[entryCount].buffer == nil && len(blocks)+len(queue[entryCount].blocks) <= cap(blocks); entryCount++ {
				blocks = append(blocks, queue[entryCount].blocks...)
			}
		}
		err := s.writeMissing(first, blocks)
		if recycleBuffer(blocks); err != nil {
			return err
		}
		s.dequeue(entryCount)
		queue = queue[entryCount:]
	}
	return nil
}

// dequeue forgets the first entryCount entries. It requires writeMutex.
func (s *Segment) dequeue(entryCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, queued := range s.state.queue[:entryCount] {
		if s.countQueuedLocked(-len(queued.blocks)); queued.buffer != nil {
			pushBuffers.Put(queued.buffer)
		}
	}
	s.state.queue = slices.Clone(s.state.queue[entryCount:])
}

// dropWrittenEntries forgets the leading queued blocks that a payload has brought again. It requires writeMutex.
func (s *Segment) dropWrittenEntries() {
	current, entryCount := s.getState(), 0
	for _, queued := range current.queue {
		if queued.first+uint64(len(queued.blocks)/BlockSize) > current.writtenCount {
			break
		}
		entryCount++
	}
	s.dequeue(entryCount)
}
