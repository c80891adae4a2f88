package logkv

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"leasefs/internal/storage/kv"
)

const (
	defaultFileBytes = 8 << 20
	// fillBytes is the size of the folios of a file, and the kernel counts a whole folio as written for each entry.
	fillBytes     = pageBytes
	maxSpareCount = 4
	// The full files may take twice the size of their payloads plus maxSurplusFileCount files before one is compacted.
	maxSurplusFileCount = 8
	// moveBatchLength bounds the time for which compaction delays a save.
	moveBatchLength = 16
)

func (s *Store) formatPath(number uint64) string {
	return s.config.FS.PathJoin(s.config.Directory, fmt.Sprintf("%012d%s", number, fileSuffix))
}

func (s *Store) openFile(number uint64) vfs.File {
	file, err := s.config.FS.OpenReadWrite(s.formatPath(number), vfs.WriteCategoryUnspecified)
	s.check("open a file", err)
	return file
}

// addSpare gives the next number to the unused file recycledNumber, or to a new file if that is 0.
func (s *Store) addSpare(recycledNumber uint64) {
	s.spareMutex.Lock()
	defer s.spareMutex.Unlock()
	if s.lastNumber++; recycledNumber != 0 {
		s.check("recycle a file", s.config.FS.Rename(s.formatPath(recycledNumber), s.formatPath(s.lastNumber)))
	} else {
		file := s.openFile(s.lastNumber)
		s.fillWithZeros(file)
		s.check("close a file", file.Close())
	}
	s.check("fsync the directory", s.directory.Sync())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.spares = append(s.spares, s.lastNumber)
}

// fillWithZeros spares each later fdatasync of file a change of its metadata, which fallocate(2) does not.
func (s *Store) fillWithZeros(file vfs.File) {
	zeros := make([]byte, min(s.config.FileBytes, fillBytes))
	for offset := 0; offset < int(s.config.FileBytes); offset += len(zeros) {
		if _, err := file.WriteAt(zeros, int64(offset)); err != nil {
			break // the disk may have room again when an entry needs it
		}
	}
	s.check("fsync a new file", file.Sync())
}

func (s *Store) countSpares() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.spares)
}

func (s *Store) rotateLocked() {
	if s.countSpares() == 0 {
		s.addSpare(0)
	}
	s.check("close a file", s.active.Close())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.next.FileNumber, s.next.Offset, s.spares = s.spares[0], 0, s.spares[1:]
	s.active, s.liveBytes[s.next.FileNumber] = s.openFile(s.next.FileNumber), 0
	s.hasRotated.Store(true)
	s.wakeCleanerLocked()
}

func (s *Store) wakeCleanerLocked() {
	if len(s.cleanDue) == 0 && !s.isClosed {
		s.cleanDue <- struct{}{}
	}
}

// runCleaner recycles the full files without payloads, compacts sparse ones, and keeps a spare file.
func (s *Store) runCleaner() {
	for range s.cleanDue {
		s.cleanFiles()
	}
}

// cleanFiles skips each file that has an unreadable payload. The next call retries it, because the error may be transient.
func (s *Store) cleanFiles() {
	isUnreadable := map[uint64]bool{}
	for {
		unusedNumbers, sparsestNumber := s.selectFiles(isUnreadable)
		if s.hasRotated.Swap(false) || len(unusedNumbers) > 0 { // the first bounds the replay after a crash
			s.config.Base.Sync()
		}
		for _, number := range unusedNumbers {
			if s.countSpares() < maxSpareCount {
				s.addSpare(number)
			} else if err := s.config.FS.Remove(s.formatPath(number)); err != nil {
				s.config.Logger.Warn("cannot delete a log file before the next start", "error", err)
			}
		}
		if s.countSpares() == 0 {
			s.addSpare(0)
		}
		if sparsestNumber == 0 || s.compactFile(sparsestNumber) {
			return
		}
		isUnreadable[sparsestNumber] = true
	}
}

// selectFiles takes the full files without payloads out of use, and returns the file to compact, or 0.
// The files in isUnreadable do not count as surplus, because compacting others cannot remove them.
func (s *Store) selectFiles(isUnreadable map[uint64]bool) (unusedNumbers []uint64, sparsestNumber uint64) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var fileCount, totalLiveBytes uint64
	for _, number := range slices.Sorted(maps.Keys(s.liveBytes)) {
		switch liveBytes := s.liveBytes[number]; {
		case number == s.next.FileNumber:
		case liveBytes == 0:
			delete(s.liveBytes, number)
			unusedNumbers = append(unusedNumbers, number)
		case !isUnreadable[number]:
			if fileCount, totalLiveBytes = fileCount+1, totalLiveBytes+liveBytes; sparsestNumber == 0 || liveBytes < s.liveBytes[sparsestNumber] {
				sparsestNumber = number
			}
		}
	}
	if fileCount <= 2*totalLiveBytes/s.config.FileBytes+maxSurplusFileCount {
		sparsestNumber = 0
	}
	return unusedNumbers, sparsestNumber
}

// compactFile appends the readable payloads of a file again. If that empties the file, it wakes the cleaner.
func (s *Store) compactFile(number uint64) (isEmpty bool) {
	var keys []string
	s.mutex.RLock()
	for key, stored := range s.payloads {
		if stored.FileNumber == number {
			keys = append(keys, key)
		}
	}
	s.mutex.RUnlock()
	for movedKeys := range slices.Chunk(keys, moveBatchLength) {
		s.movePayloads(movedKeys)
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.liveBytes[number] == 0
}

func (s *Store) movePayloads(keys []string) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	var batch []kv.Write
	for _, key := range keys {
		if value, isFound := s.Get(key); isFound {
			batch = append(batch, kv.Write{Key: key, Value: value})
		}
	}
	s.appendLocked(batch)
}
