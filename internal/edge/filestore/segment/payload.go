package segment

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"slices"

	"leasefs/api"
	"leasefs/internal/storage/kv"
)

// The leading blocks of a small segment are a payload: a value in Config.Log, which becomes durable in the same
// fsync as the record that needs it. Later blocks are in the segment's file, at their usual offsets.
const (
	maxPayloadBlockCount = 64
	// maxTrimmedBlockCount bounds the payloads whose padding is worth a copy to remove.
	maxTrimmedBlockCount = 8
	// maxPayloadSegmentCount bounds the segments of a draft that is logged.
	maxPayloadSegmentCount = 4
	// maxBufferedCount bounds the segments that keep more than flushThreshold in memory to become payloads.
	maxBufferedCount = 256
)

func (s *Segment) formatPayloadKey() string { return kv.PayloadPrefix + s.id }

// removePadding returns the stored form of payload. In a short one, the zeros before the last checksum are left out.
func removePadding(payload []byte) []byte {
	if len(payload) == 0 || len(payload) > maxTrimmedBlockCount*BlockSize {
		return payload
	}
	start := len(payload) - BlockSize
	usedBytes := len(bytes.TrimRight(payload[start:][:PayloadSize], "\x00"))
	return slices.Concat(payload[:start+usedBytes], payload[start+PayloadSize:])
}

// restorePadding reverses removePadding.
func restorePadding(stored []byte) []byte {
	lastBytes := len(stored) % BlockSize
	if lastBytes < crc32.Size {
		return stored
	}
	checksumOffset := len(stored) - crc32.Size
	return slices.Concat(stored[:checksumOffset], make([]byte, BlockSize-lastBytes), stored[checksumOffset:])
}

// listPayloads finds the segments that an earlier process logged.
func (s *Store) listPayloads() {
	s.config.Log.Scan(kv.PayloadPrefix, kv.ComputePrefixEnd(kv.PayloadPrefix), func(key string, _ []byte) bool {
		segment := s.Acquire(key[len(kv.PayloadPrefix):])
		segment.state.hasPayload = true
		segment.Release()
		return true
	})
}

// readPayload returns the segment's payload without verifying it. The caller must not modify it.
func (s *Segment) readPayload() []byte {
	if !s.getState().hasPayload {
		return nil
	}
	stored, _ := s.store.config.Log.Get(s.formatPayloadKey())
	payload := restorePadding(stored)
	s.updateState(func() { s.state.loggedCount = max(s.state.loggedCount, uint64(len(payload)/BlockSize)) })
	return payload
}

// writePayload requires writeMutex. It calls update under mutex, before the blocks count as written.
func (s *Segment) writePayload(payload []byte, update func()) {
	s.store.config.Log.Apply([]kv.Write{{Key: s.formatPayloadKey(), Value: removePadding(payload)}})
	s.updateState(func() {
		update()
		s.state.hasPayload, s.state.loggedCount = true, uint64(len(payload)/BlockSize)
	})
}

// keepInMemory reports whether the pending blocks may still become a payload, and reserves the memory for that.
func (s *Segment) keepInMemory() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.canLogLocked(len(s.state.pending)) {
		return false
	}
	if !s.state.isBuffered && s.store.bufferedCount.Load() < maxBufferedCount {
		s.store.bufferedCount.Add(1)
		s.state.isBuffered = true
	}
	return s.state.isBuffered
}

func (s *Segment) canLogLocked(pendingBytes int) bool {
	return s.store.config.Log != nil && s.state.isAppendable && s.state.writtenCount == s.state.loggedCount &&
		s.state.loggedCount*BlockSize+uint64(pendingBytes) <= maxPayloadBlockCount*BlockSize
}

func (s *Segment) releaseBufferLocked() {
	if s.state.isBuffered {
		s.store.bufferedCount.Add(-1)
		s.state.isBuffered = false
	}
}

// Log implements content.Staging.Log for refs.
func (s *Store) Log(refs []*api.SegmentRef) bool {
	return len(refs) <= maxPayloadSegmentCount && !slices.ContainsFunc(refs, func(ref *api.SegmentRef) bool {
		segment := s.Acquire(ref.GetId())
		defer segment.Release()
		return ref.GetBlockCount() > maxPayloadBlockCount || !segment.logBlocks(ref.GetBlockCount())
	})
}

// logBlocks reports whether the payload has, or now gets, the first blockCount blocks.
func (s *Segment) logBlocks(blockCount uint64) bool {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.mutex.Lock()
	current, canLog := s.state, s.canLogLocked(len(s.state.pending))
	s.mutex.Unlock()
	if min(current.loggedCount, current.writtenCount) >= blockCount {
		return true
	}
	if !canLog {
		return false
	}
	previous, blocks := s.readPayload(), current.pending[:len(current.pending)/BlockSize*BlockSize]
	if s.countValidBlocks(0, previous) != current.loggedCount || current.loggedCount+uint64(len(blocks)/BlockSize) < blockCount {
		return false
	}
	payload := blocks
	if len(previous) > 0 {
		payload = slices.Concat(previous, blocks)
	}
	s.writePayload(payload, func() { s.dropPendingLocked(len(blocks)) })
	return true
}

// ReadPayloads implements content.Staging.ReadPayloads for refs.
func (s *Store) ReadPayloads(refs []*api.SegmentRef) (payloads []*api.SegmentWrite, err error) {
	for _, ref := range refs {
		segment := s.Acquire(ref.GetId())
		segment.updateState(func() { segment.state.wasPushed = true })
		blocks := segment.readPayload()
		validCount := segment.countValidBlocks(0, blocks)
		if segment.Release(); validCount < ref.GetBlockCount() {
			return nil, fmt.Errorf("the payload of segment %s has %d valid blocks, expected %d", ref.GetId(), validCount, ref.GetBlockCount())
		}
		payloads = append(payloads, &api.SegmentWrite{SegmentId: ref.GetId(), Blocks: blocks[:ref.GetBlockCount()*BlockSize]})
	}
	return payloads, nil
}

// StorePayloads implements content.Staging.StorePayloads.
func (s *Store) StorePayloads(payloads []*api.SegmentWrite) error {
	for _, payload := range payloads {
		if _, err := s.serveWrite(&api.SegmentWrite{SegmentId: payload.GetSegmentId(), Blocks: payload.GetBlocks()}, true); err != nil {
			return err
		}
	}
	return nil
}

// receivePayload logs the verified leading blocks of the partner's segment, and returns the length of the local copy.
func (s *Segment) receivePayload(blocks []byte) (uint64, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	defer s.dropWrittenEntries()
	markReceived := func() { s.addReceivedRangeLocked(blockRange{0, uint64(len(blocks) / BlockSize)}) }
	previous, payload := s.readPayload(), blocks
	if bytes.HasPrefix(previous, blocks) {
		s.updateState(markReceived)
		return s.getState().writtenCount, nil
	}
	if err := s.store.config.ReserveSpace(uint64(len(blocks))); err != nil {
		return 0, err
	}
	if len(previous) > len(blocks) {
		payload = slices.Concat(blocks, previous[len(blocks):])
	}
	s.writePayload(payload, markReceived)
	return s.getState().writtenCount, nil
}

// readLocalBlocks fills blocks from the payload and the file, and returns how many leading ones are valid.
func (s *Segment) readLocalBlocks(first uint64, blocks []byte) (validCount uint64, err error) {
	var logged []byte
	if first < maxPayloadBlockCount {
		logged = s.readPayload()
		logged = logged[min(int(first)*BlockSize, len(logged)):]
		logged = logged[:min(len(logged), len(blocks))]
	}
	if validCount = s.countValidBlocks(first, logged); validCount*BlockSize == uint64(len(blocks)) {
		copy(blocks, logged)
		return validCount, nil
	}
	length, err := s.readFile(first, blocks)
	for offset := 0; offset+BlockSize <= len(logged); offset += BlockSize {
		// The file has a logged block only after a repair.
		if err = nil; offset+BlockSize > length || s.countValidBlocks(first+uint64(offset/BlockSize), blocks[offset:][:BlockSize]) == 0 {
			copy(blocks[offset:], logged[offset:][:BlockSize])
		}
	}
	return s.countValidBlocks(first, blocks[:max(length, len(logged))]), err
}
