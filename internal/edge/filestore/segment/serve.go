package segment

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/edge/content"
)

// Serve handles the partner's drops, and its write or read if the request has one.
func (s *Store) Serve(request *api.SegmentRequest) (*api.SegmentResponse, error) {
	s.mutex.Lock()
	for _, id := range request.GetDroppedSegmentIds() {
		s.dropHoldLocked(id)
	}
	s.mutex.Unlock()
	if write := request.GetWrite(); write != nil {
		if write.Sync && len(write.Blocks) <= maxPayloadBlockCount*BlockSize { // the log would keep the caller's buffer
			write = proto.CloneOf(write)
		}
		count, err := s.serveWrite(write, write.GetSync())
		if errors.Is(err, content.ErrNoSpace) {
			return &api.SegmentResponse{IsFull: true}, nil
		}
		return &api.SegmentResponse{BlockCount: count}, err
	}
	if read := request.GetRead(); read != nil {
		return s.serveRead(read)
	}
	return &api.SegmentResponse{}, nil
}

func validateRange(id string, first, count uint64) error {
	if !validID.MatchString(id) || count > batchBlockCount || first > 1<<40 {
		return fmt.Errorf("invalid range of %d blocks at block %d of segment %.40q", count, first, id)
	}
	return nil
}

// serveRead returns raw blocks, because the caller may need only the valid ones among them.
func (s *Store) serveRead(read *api.SegmentRead) (*api.SegmentResponse, error) {
	if err := validateRange(read.SegmentId, read.FirstBlock, read.BlockCount); err != nil {
		return nil, err
	}
	segment := s.Acquire(read.SegmentId)
	defer segment.Release()
	_ = segment.flush() // the blocks that stay queued read as absent
	blocks := make([]byte, read.BlockCount*BlockSize)
	if validCount, err := segment.readLocalBlocks(read.FirstBlock, blocks); validCount == 0 && err != nil {
		return nil, fmt.Errorf("read block %d of segment %s: %w", read.FirstBlock, read.SegmentId, err)
	}
	return &api.SegmentResponse{Blocks: blocks}, nil
}

// serveWrite logs the blocks if they are few, and isComplete says that none are about to follow.
func (s *Store) serveWrite(write *api.SegmentWrite, isComplete bool) (blockCount uint64, err error) {
	if err := validateRange(write.SegmentId, write.FirstBlock, uint64(len(write.Blocks)/BlockSize)); err != nil {
		return 0, err
	}
	s.recordUse()
	segment := s.Acquire(write.SegmentId)
	defer segment.Release()
	if validCount := segment.countValidBlocks(write.FirstBlock, write.Blocks); validCount*BlockSize != uint64(len(write.Blocks)) {
		return 0, fmt.Errorf("received block %d of segment %s fails its checksum", write.FirstBlock+validCount, write.SegmentId)
	}
	s.mutex.Lock()
	if !segment.isHeld {
		segment.isHeld = true
		segment.referenceCount++
	}
	s.mutex.Unlock()
	isSmall := write.FirstBlock == 0 && len(write.Blocks) > 0 && len(write.Blocks) <= maxPayloadBlockCount*BlockSize
	switch isOwn := segment.getState().isAppendable; {
	case isComplete && isSmall && s.config.Log != nil && !isOwn:
		blockCount, err = segment.receivePayload(write.Blocks)
	case write.Sync || isOwn:
		blockCount, err = segment.receiveBlocks(write.FirstBlock, write.Blocks)
	default:
		blockCount, err = segment.queueBlocks(write.FirstBlock, write.Blocks)
	}
	if segment.signalArrival(); err != nil {
		return 0, err
	}
	if write.Sync {
		return blockCount, segment.sync(blockCount)
	}
	segment.startWriteback()
	return blockCount, nil
}

// receiveBlocks writes the part of blocks that the local copy lacks, and returns the length of the copy's
// prefix without gaps.
func (s *Segment) receiveBlocks(first uint64, blocks []byte) (uint64, error) {
	if err := s.flush(); err != nil {
		return 0, err
	}
	if err := s.store.config.ReserveSpace(uint64(len(blocks))); err != nil && first+uint64(len(blocks)/BlockSize) > s.countReceived() {
		return 0, err
	}
	buffer := buffers.Get()
	defer buffers.Put(buffer)
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	err := s.writeMissing(first, append(buffer[:0], blocks...))
	return s.getState().writtenCount, err
}

// writeMissing writes the part of blocks that the file lacks. blocks is aligned to a page, as every large allocation is. It requires writeMutex.
func (s *Segment) writeMissing(first uint64, blocks []byte) error {
	s.scanOnce()
	current, end := s.getState(), first+uint64(len(blocks)/BlockSize)
	start := max(first, current.writtenCount)
	for _, early := range current.earlyRanges { // a round that failed in part is sent again
		if early.first <= start {
			start = max(start, early.end)
		} else if early.end >= end {
			end = min(end, early.first)
		}
	}
	if current.isAppendable || start >= end || start > current.writtenCount+maxRoundBatchCount*pushBlockCount {
		return nil
	}
	if err := s.writeUncached(start, blocks[(start-first)*BlockSize:(end-first)*BlockSize]); err != nil {
		return err
	}
	s.updateState(func() { s.addReceivedRangeLocked(blockRange{start, end}) })
	return nil
}

func (s *Segment) addReceivedRangeLocked(received blockRange) {
	s.state.earlyRanges = append(s.state.earlyRanges, received)
	slices.SortFunc(s.state.earlyRanges, func(a, b blockRange) int { return cmp.Compare(a.first, b.first) })
	for len(s.state.earlyRanges) > 0 && s.state.earlyRanges[0].first <= s.state.writtenCount {
		s.state.writtenCount, s.state.earlyRanges = max(s.state.writtenCount, s.state.earlyRanges[0].end), s.state.earlyRanges[1:]
	}
	s.state.earlyRanges = s.state.earlyRanges[:min(len(s.state.earlyRanges), 2*maxRoundBatchCount)]
}

// scanOnce finds the valid prefix that an earlier process left. The partner sends the rest again, which
// replaces a torn tail and flipped bits. It requires writeMutex.
func (s *Segment) scanOnce() {
	if s.getState().isScanned {
		return
	}
	buffer := buffers.Get()
	defer buffers.Put(buffer)
	count := uint64(0)
	for validCount := uint64(batchBlockCount); validCount == batchBlockCount; count += validCount {
		validCount, _ = s.readLocalBlocks(count, buffer[:]) // an unreadable block ends the prefix
	}
	s.updateState(func() { s.state.writtenCount, s.state.isScanned = max(s.state.writtenCount, count), true })
}
