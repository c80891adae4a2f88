package segment

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"leasefs/api"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/task"
)

const (
	peerTimeout       = 10 * time.Second // includes the partner's fsync on a busy disk
	peerRetryInterval = time.Second
	streamBlockCount  = 64 // unsent blocks that start streaming
	maxDropBatch      = 10_000
	maxDroppedCount   = 1_000_000 // the partner frees any more at its next change of role
	maxRewindCount    = 3
)

var errNoPartner = errors.New("there is no partner")

// SetRole releases what the partner held here, and starts or stops streaming.
func (s *Store) SetRole(role content.Role) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.role = role
	if role == content.RoleSolo {
		s.cancelPeer()
		s.peerContext, s.cancelPeer = context.WithCancel(s.config.Tasks.Context())
	}
	for id := range s.segments {
		s.dropHoldLocked(id)
	}
	task.Notify(s.dropSignal)
}

// GetRole returns the argument of the last SetRole.
func (s *Store) GetRole() content.Role {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.role
}

func (s *Store) dropHoldLocked(id string) {
	if segment := s.segments[id]; segment != nil && segment.isHeld {
		segment.isHeld = false
		s.releaseLocked(id)
	}
}

// CallPeer sends request to the partner, with a timeout.
func (s *Store) CallPeer(request *api.SegmentRequest) (*api.SegmentResponse, error) {
	if s.config.Peer == nil {
		return nil, errNoPartner
	}
	s.mutex.Lock()
	ctx, cancel := context.WithTimeout(s.peerContext, peerTimeout)
	s.mutex.Unlock()
	defer cancel()
	response, err := s.config.Peer.CallSegment(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("call the partner: %w", err)
	}
	if response.GetIsFull() {
		return nil, fmt.Errorf("%w: the partner's disk is full", content.ErrNoSpace)
	}
	return response, nil
}

// Replicate makes refs durable on the partner.
func (s *Store) Replicate(refs []*api.SegmentRef) error {
	return s.visitInParallel(refs, func(segment *Segment, blockCount uint64) error {
		if err := segment.flush(); err != nil {
			return err
		}
		return segment.push(blockCount, true)
	})
}

// push sends the blocks before end. It always makes a call, because only a reply proves what the partner has.
func (s *Segment) push(end uint64, shouldSync bool) error {
	s.pushMutex.Lock()
	defer s.pushMutex.Unlock()
	s.updateState(func() { s.wasPushed = true })
	for rewindCount := 0; rewindCount <= maxRewindCount; {
		first := min(s.getState().pushedCount, end)
		next := min(first+batchBlockCount, end)
		// Not pooled: the transport may still read the request after a timeout.
		write := &api.SegmentWrite{SegmentId: s.id, FirstBlock: first, Blocks: make([]byte, (next-first)*BlockSize), Sync: shouldSync && next == end}
		if next > first {
			if err := s.readBlocks(first, write.Blocks); err != nil {
				return err
			}
		}
		response, err := s.store.CallPeer(&api.SegmentRequest{Operation: &api.SegmentRequest_Write{Write: write}})
		if err != nil {
			return fmt.Errorf("replicate segment %s from block %d: %w", s.id, first, err)
		}
		s.updateState(func() { s.pushedCount = response.GetBlockCount() })
		if response.GetBlockCount() < next {
			rewindCount++
		} else if next == end {
			return nil
		}
	}
	return fmt.Errorf("replicate segment %s: the partner lost its copy %d times", s.id, maxRewindCount)
}

func (s *Segment) startStreaming() {
	if s.store.GetRole() != content.RolePrimary {
		return
	}
	s.runWhileDue(&s.isPushing,
		func() bool { return s.writtenCount >= s.pushedCount+streamBlockCount },
		func() error {
			err := s.push(s.getState().writtenCount, false)
			if err != nil {
				s.store.config.Tasks.Sleep(peerRetryInterval)
			}
			return err
		})
}

func (s *Store) reportDropped() {
	for s.config.Tasks.Wait(s.dropSignal) == nil {
		s.mutex.Lock()
		ids := s.droppedIDs[:min(len(s.droppedIDs), maxDropBatch)]
		isDue := len(ids) > 0 && s.role != content.RoleSolo
		s.mutex.Unlock()
		if !isDue {
			continue
		}
		if _, err := s.CallPeer(&api.SegmentRequest{DroppedSegmentIds: ids}); err != nil {
			s.config.Tasks.Sleep(peerRetryInterval)
		} else {
			s.mutex.Lock()
			s.droppedIDs = s.droppedIDs[len(ids):]
			s.mutex.Unlock()
		}
		task.Notify(s.dropSignal)
	}
}

// repairBlocks fills blocks from the partner's copy and from the valid local blocks, and rewrites them.
func (s *Segment) repairBlocks(first uint64, blocks []byte) error {
	count := uint64(len(blocks) / BlockSize)
	response, err := s.store.CallPeer(&api.SegmentRequest{Operation: &api.SegmentRequest_Read{
		Read: &api.SegmentRead{SegmentId: s.id, FirstBlock: first, BlockCount: count},
	}})
	if err != nil {
		return err
	}
	for index := range count {
		block, remote := blocks[index*BlockSize:][:BlockSize], response.GetBlocks()
		if s.countValidBlocks(first+index, block) == 0 {
			copy(block, remote[min(index*BlockSize, uint64(len(remote))):])
		}
	}
	if validCount := s.countValidBlocks(first, blocks); validCount < count {
		return fmt.Errorf("the partner has no valid block %d", first+validCount)
	}
	err = s.rewriteBlocks(first, blocks)
	if err == nil {
		err = s.modifyFile(vfs.File.SyncData)
	}
	if err != nil {
		s.updateState(func() { s.needsRewrite = true })
	}
	s.store.config.Logger.Warn("read damaged blocks from the partner", "segment", s.id, "block", first, "rewrite_error", err)
	return nil
}

// Serve handles the partner's drops, and its write or read if the request has one.
func (s *Store) Serve(request *api.SegmentRequest) (*api.SegmentResponse, error) {
	s.mutex.Lock()
	for _, id := range request.GetDroppedSegmentIds() {
		s.dropHoldLocked(id)
	}
	s.mutex.Unlock()
	if write := request.GetWrite(); write != nil {
		count, err := s.serveWrite(write)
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
	blocks := make([]byte, read.BlockCount*BlockSize)
	if validCount, err := segment.readLocalBlocks(read.FirstBlock, blocks); validCount == 0 && err != nil {
		return nil, fmt.Errorf("read block %d of segment %s: %w", read.FirstBlock, read.SegmentId, err)
	}
	return &api.SegmentResponse{Blocks: blocks}, nil
}

func (s *Store) serveWrite(write *api.SegmentWrite) (blockCount uint64, err error) {
	if err := validateRange(write.SegmentId, write.FirstBlock, uint64(len(write.Blocks)/BlockSize)); err != nil {
		return 0, err
	}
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
	if blockCount, err = segment.receiveBlocks(write.FirstBlock, write.Blocks); err != nil {
		return 0, err
	}
	if write.Sync {
		return blockCount, segment.sync(blockCount)
	}
	segment.startWriteback()
	return blockCount, nil
}

// receiveBlocks appends the part of blocks that continues the local copy, and returns the copy's block count.
func (s *Segment) receiveBlocks(first uint64, blocks []byte) (uint64, error) {
	if err := s.flush(); err != nil {
		return 0, err
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.scanOnce()
	current, end := s.getState(), first+uint64(len(blocks)/BlockSize)
	if current.isAppendable || first > current.writtenCount || end <= current.writtenCount {
		return current.writtenCount, nil
	}
	blocks = blocks[(current.writtenCount-first)*BlockSize:]
	if err := s.store.config.ReserveSpace(uint64(len(blocks))); err != nil {
		return 0, err
	}
	if err := s.writeBlocks(current.writtenCount, blocks); err != nil {
		return 0, err
	}
	s.advanceWrittenCount(end)
	return end, nil
}

// scanOnce finds the valid prefix that an earlier process left. The partner sends the rest again, which
// replaces a torn tail and flipped bits. It requires writeMutex.
func (s *Segment) scanOnce() {
	if s.getState().isScanned {
		return
	}
	buffer := buffers.Get().(*batchBuffer)
	defer buffers.Put(buffer)
	count := uint64(0)
	for validCount := uint64(batchBlockCount); validCount == batchBlockCount; count += validCount {
		validCount, _ = s.readLocalBlocks(count, buffer[:]) // an unreadable block ends the prefix
	}
	s.updateState(func() { s.writtenCount, s.isScanned = max(s.writtenCount, count), true })
}
