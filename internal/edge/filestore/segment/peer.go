package segment

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"leasefs/api"
	"leasefs/internal/core/channel"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/freelist"
)

const (
	peerTimeout       = 10 * time.Second // includes the partner's fsync on a busy disk
	peerRetryInterval = time.Second
	dropInterval      = 20 * time.Millisecond // gathers the deletions of a burst into one call
	streamBlockCount  = 64                    // unsent blocks that start streaming
	maxDropBatch      = 10_000
	maxDroppedCount   = 1_000_000 // the partner frees any more at its next change of role
	maxRewindCount    = 3

	pushBlockCount     = 256 // blocks per call
	maxParallelPushes  = 4   // per segment
	maxPushCount       = 8
	maxRoundBatchCount = 16
)

var (
	errNoPartner = errors.New("there is no partner")
	pushBuffers  = freelist.New[pushBuffer](maxPushCount)
)

type pushBuffer = [pushBlockCount * BlockSize]byte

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
	channel.Notify(s.dropSignal)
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
	return s.pushLocked(end, shouldSync)
}

// pushLocked is push with pushMutex.
func (s *Segment) pushLocked(end uint64, shouldSync bool) error {
	var gapEnd uint64 // the partner may have kept what a round sent beyond the end of its copy
	for rewindCount := 0; rewindCount <= maxRewindCount; {
		current := s.getState()
		first := min(current.pushedCount, end)
		next := min(first+maxRoundBatchCount*pushBlockCount, end)
		if first < gapEnd {
			next = min(next, gapEnd)
		}
		if !current.wasPushed { // the partner may have most of it already
			next = min(first+pushBlockCount, end)
			s.updateState(func() { s.state.wasPushed = true })
		}
		// An fsync covers only what has arrived, so it travels in a round of its own or with the only batch.
		isSyncRound := shouldSync && next == end && end-first <= pushBlockCount
		blockCount, err := s.pushRound(first, next, isSyncRound)
		if err != nil {
			return fmt.Errorf("replicate segment %s from block %d: %w", s.id, first, err)
		}
		s.updateState(func() { s.state.pushedCount = blockCount })
		if blockCount < next {
			rewindCount, gapEnd = rewindCount+1, first
		} else if next == end && isSyncRound == shouldSync {
			return nil
		}
	}
	return fmt.Errorf("replicate segment %s: the partner lost its copy %d times", s.id, maxRewindCount)
}

// pushRound sends [first, end) in overlapping calls, at least one, and returns the partner's block count.
func (s *Segment) pushRound(first, end uint64, shouldSync bool) (uint64, error) {
	calls, ctx := errgroup.WithContext(context.Background())
	calls.SetLimit(maxParallelPushes)
	blockCounts := make([]uint64, max((end-first+pushBlockCount-1)/pushBlockCount, 1))
	for index := range blockCounts {
		start := first + uint64(index)*pushBlockCount
		calls.Go(func() (err error) {
			if len(blockCounts) > 1 { // a small save does not queue behind large ones
				s.store.pushSlots <- struct{}{}
				defer func() { <-s.store.pushSlots }()
			}
			if ctx.Err() == nil {
				blockCounts[index], err = s.pushBatch(start, min(start+pushBlockCount, end), shouldSync)
			}
			return err
		})
	}
	err := calls.Wait()
	return slices.Max(blockCounts), err
}

func (s *Segment) pushBatch(first, end uint64, shouldSync bool) (uint64, error) {
	buffer := pushBuffers.Get()
	write := &api.SegmentWrite{SegmentId: s.id, FirstBlock: first, Blocks: buffer[:(end-first)*BlockSize], Sync: shouldSync}
	if err := s.readBlocks(first, write.Blocks); err != nil {
		return 0, err
	}
	response, err := s.store.CallPeer(&api.SegmentRequest{Operation: &api.SegmentRequest_Write{Write: write}})
	if err == nil { // after a timeout the transport may still read the buffer
		pushBuffers.Put(buffer)
	}
	return response.GetBlockCount(), err
}

func (s *Segment) startStreaming() {
	if s.store.GetRole() != content.RolePrimary {
		return
	}
	s.runWhileDue(&s.state.isPushing,
		func() bool { return s.state.writtenCount >= s.state.pushedCount+streamBlockCount },
		func() error {
			var err error
			s.pushMutex.Lock()
			if current := s.getState(); current.writtenCount > current.pushedCount { // unless Push has sent them meanwhile
				err = s.pushLocked(current.writtenCount, false)
			}
			s.pushMutex.Unlock()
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
		channel.Notify(s.dropSignal)
		s.config.Tasks.Sleep(dropInterval)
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
		err = errors.Join(s.modifyFile(vfs.File.SyncData), s.store.directory.Sync()) // the repair may have created the file
	}
	if err != nil {
		s.updateState(func() { s.state.needsRewrite = true })
	}
	s.store.config.Logger.Warn("read damaged blocks from the partner", "segment", s.id, "block", first, "rewrite_error", err)
	return nil
}
