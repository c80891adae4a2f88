package segment

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"leasefs/internal/edge/content"
)

// sync makes the first blockCount blocks durable.
func (s *Segment) sync(blockCount uint64) error {
	if s.getState().syncedCount >= blockCount {
		return nil
	}
	s.store.syncCount.Add(1)
	defer s.store.syncCount.Add(-1)
	defer s.store.recordUse()
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if s.getState().syncedCount >= blockCount {
		return nil
	}
	if err := s.flush(); err != nil {
		return err
	}
	// Blocks that an earlier process wrote count only after verification.
	if err := s.visitBatches(s.getState().writtenCount, blockCount, func(first uint64, blocks []byte) error {
		s.advanceWrittenCount(first + uint64(len(blocks)/BlockSize))
		return nil
	}); err != nil {
		return err
	}
	if s.getState().needsRewrite {
		s.writeMutex.Lock()
		s.updateState(func() { s.state.earlyRanges = nil }) // the rewrite does not cover them
		s.writeMutex.Unlock()
	}
	current := s.getState()
	if current.loggedCount > current.syncedCount {
		s.store.config.Log.Sync()
	}
	if current.writtenCount <= current.loggedCount && !current.needsRewrite {
		s.updateState(func() { s.state.syncedCount = current.writtenCount })
		return nil
	}
	if current.needsRewrite {
		if err := s.visitBatches(current.syncedCount, current.writtenCount, s.rewriteBlocks); err != nil {
			return err
		}
	}
	err := s.modifyFile(vfs.File.SyncData)
	if err == nil && !current.isLinked {
		err = wrapDiskError("sync the segment directory", s.store.directory.Sync())
	}
	s.updateState(func() {
		if s.state.needsRewrite = err != nil; err == nil {
			s.state.syncedCount, s.state.isLinked = current.writtenCount, true
		}
	})
	return err
}

func (s *Segment) advanceWrittenCount(count uint64) {
	s.updateState(func() { s.state.writtenCount = max(s.state.writtenCount, count) })
}

func (s *Segment) rewriteBlocks(first uint64, blocks []byte) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.writeBlocks(first, blocks)
}

// visitBatches reads the verified blocks in [first, end).
func (s *Segment) visitBatches(first, end uint64, visit func(first uint64, blocks []byte) error) error {
	for ; first < end; first += batchBlockCount {
		buffer := buffers.Get()
		blocks := buffer[:min(end-first, batchBlockCount)*BlockSize]
		err := s.readBlocks(first, blocks)
		if err == nil {
			err = visit(first, blocks)
		}
		buffers.Put(buffer)
		if err != nil {
			return err
		}
	}
	return nil
}

// startWriteback keeps the disk busy during a long write, so that the final fsync is short and
// the directory's is done. The steps grow with the segment.
func (s *Segment) startWriteback() {
	s.runWhileDue(&s.state.isSyncing,
		func() bool {
			return s.state.writtenCount >= s.state.syncedCount+min(max(s.state.syncedCount/2, minWritebackBlockCount), writebackBlockCount)
		},
		func() error { return s.sync(s.getState().writtenCount) })
}

// runWhileDue repeats step in one background goroutine until it fails or isDue, which runs under mutex,
// returns false. A failure needs no report, because the caller that depends on the step repeats it.
func (s *Segment) runWhileDue(isRunning *bool, isDue func() bool, step func() error) {
	var shouldRun bool
	s.updateState(func() {
		if shouldRun = !*isRunning && isDue(); shouldRun {
			*isRunning = true
		}
	})
	if !shouldRun {
		return
	}
	s.Retain()
	s.store.config.Tasks.Go(func() {
		defer s.Release()
		for shouldRun {
			err := step()
			s.updateState(func() {
				shouldRun = err == nil && isDue()
				*isRunning = shouldRun
			})
		}
	})
}

func wrapDiskError(operation string, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		return fmt.Errorf("%w: %s: %w", content.ErrNoSpace, operation, err)
	default:
		return fmt.Errorf("%s: %w", operation, err)
	}
}
