package segment

import (
	"cmp"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"leasefs/internal/core/channel"
)

// The file of a deleted segment becomes a spare, which the next segment renames and overwrites. Its disk blocks and
// cached pages already exist, so a write allocates neither, and an fdatasync changes no metadata.
// The segment may stay shorter than that file. At most maxSpareCount segments keep such a tail, and none if space is short.
const (
	spareSuffix   = ".spare"
	maxSpareCount = 4
	maxSpareBytes = 40 << 20 // above the first segments of any file
	maxReuseCount = 1024
)

// spare is an unused file. Its blocks fail verification in any segment whose seed is not among seeds, because two
// CRCs of the same bytes are equal only if their initial values are.
type spare struct {
	path  string
	size  int64
	seeds []uint32 // of the segments that have used the file
}

type spareList struct {
	mutex    sync.Mutex // never held across I/O
	spares   []spare    // ascending by size
	adopters []*Segment // have adopted a spare and are not truncated, oldest first
}

// add returns the smallest spare if there are then too many.
func (l *spareList) add(added spare) (surplus spare, hasSurplus bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.spares = append(l.spares, added)
	slices.SortFunc(l.spares, func(a, b spare) int { return cmp.Compare(a.size, b.size) })
	if hasSurplus = len(l.spares) > maxSpareCount; hasSurplus {
		surplus, l.spares = l.spares[0], l.spares[1:]
	}
	return surplus, hasSurplus
}

func (l *spareList) takeLargest() (largest spare, isFound bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isFound = len(l.spares) > 0; isFound {
		largest, l.spares = l.spares[len(l.spares)-1], l.spares[:len(l.spares)-1]
	}
	return largest, isFound
}

func (l *spareList) addAdopter(adopter *Segment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.adopters = append(l.adopters, adopter)
}

func (l *spareList) removeAdopter(adopter *Segment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.adopters = slices.DeleteFunc(l.adopters, func(listed *Segment) bool { return listed == adopter })
}

// truncateOldestAdopter blocks. It returns false unless there were more than maxCount adopters. It skips those that are being
// written, because its caller may hold the writeMutex of one.
func (s *Store) truncateOldestAdopter(maxCount int) bool {
	s.spares.mutex.Lock()
	index := -1
	if len(s.spares.adopters) > maxCount {
		index = slices.IndexFunc(s.spares.adopters, func(adopter *Segment) bool { return adopter.writeMutex.TryLock() })
	}
	if index < 0 {
		s.spares.mutex.Unlock()
		return false
	}
	oldest := s.spares.adopters[index]
	s.spares.adopters = slices.Delete(s.spares.adopters, index, index+1)
	s.spares.mutex.Unlock()
	defer oldest.writeMutex.Unlock()
	oldest.truncateTail()
	return true
}

// truncateTail frees the part of an adopted file that the segment has not written. It requires writeMutex.
func (s *Segment) truncateTail() {
	size := int64(s.getState().fileEnd * BlockSize) // 0 if the segment is deleted
	if info, err := s.store.config.FS.Stat(s.store.getPath(s.id)); size == 0 || err != nil || info.Size() <= size {
		return
	}
	if err := s.modifyFile(func(file vfs.File) error { return unix.Ftruncate(int(file.Fd()), size) }); err != nil {
		s.store.config.Logger.Warn("cannot truncate a segment to its blocks", "segment", s.id, "error", err)
	}
}

// DeleteSpare frees the disk space of a spare file, or else of the tail of an adopted one. It returns false if there is neither.
func (s *Store) DeleteSpare() bool {
	largest, isFound := s.spares.takeLargest()
	if isFound {
		s.removeFile(largest.path)
	}
	return isFound || s.truncateOldestAdopter(0)
}

func (s *Store) removeFile(path string) {
	if err := s.config.FS.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.config.Logger.Warn("cannot delete a segment before the next start", "path", path, "error", err)
	}
}

// retireFile deletes the file of segment id or makes it a spare. seeds is nil if an earlier process has written it.
func (s *Store) retireFile(id string, seeds []uint32) {
	path := s.getPath(id)
	if len(seeds) > 0 && len(seeds) < maxReuseCount {
		// The suffix is new each time, because the partner may send a deleted segment again.
		sparePath := path + "-" + strconv.FormatUint(rand.Uint64(), 36) + spareSuffix
		if info, err := s.config.FS.Stat(path); err == nil && info.Size() <= maxSpareBytes && s.config.FS.Rename(path, sparePath) == nil {
			if surplus, hasSurplus := s.spares.add(spare{sparePath, info.Size(), seeds}); hasSurplus {
				s.removeFile(surplus.path)
			}
			return
		}
	}
	s.removeFile(path)
}

// adoptSpare precedes a write of the blocks before end. It gives the segment a spare file unless it has a file, and requires writeMutex.
func (s *Segment) adoptSpare(end uint64) {
	if s.updateState(func() { s.state.fileEnd = max(s.state.fileEnd, end) }); s.getState().hasFile {
		return
	}
	var seeds []uint32
	fileSystem, path := s.store.config.FS, s.store.getPath(s.id)
	if _, err := fileSystem.Stat(path); errors.Is(err, fs.ErrNotExist) {
		seeds = []uint32{s.seed}
		if largest, isFound := s.store.spares.takeLargest(); isFound {
			if seeds = append(seeds, largest.seeds...); slices.Contains(largest.seeds, s.seed) || fileSystem.Rename(largest.path, path) != nil {
				s.store.removeFile(largest.path)
			} else {
				s.store.spares.addAdopter(s)
				channel.Notify(s.store.deleteSignal)
			}
		}
	}
	s.updateState(func() { s.state.hasFile, s.state.fileSeeds = true, seeds })
}
