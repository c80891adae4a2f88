package segment

import (
	"cmp"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
)

// The file of a deleted segment becomes a spare, which the next segment renames and overwrites. Its disk blocks and
// cached pages already exist, so a write allocates neither, and an fdatasync changes no metadata.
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
	mutex  sync.Mutex // never held across I/O
	spares []spare    // ascending by size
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

// DeleteSpare frees disk space. It returns false if there is no spare file.
func (s *Store) DeleteSpare() bool {
	largest, isFound := s.spares.takeLargest()
	if isFound {
		s.removeFile(largest.path)
	}
	return isFound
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

// adoptSpare gives the segment a spare file unless it has a file. It requires writeMutex.
func (s *Segment) adoptSpare() {
	if s.getState().hasFile {
		return
	}
	var seeds []uint32
	fileSystem, path := s.store.config.FS, s.store.getPath(s.id)
	if _, err := fileSystem.Stat(path); errors.Is(err, fs.ErrNotExist) {
		seeds = []uint32{s.seed}
		if largest, isFound := s.store.spares.takeLargest(); isFound {
			if seeds = append(seeds, largest.seeds...); slices.Contains(largest.seeds, s.seed) || fileSystem.Rename(largest.path, path) != nil {
				s.store.removeFile(largest.path)
			}
		}
	}
	s.updateState(func() { s.state.hasFile, s.state.fileSeeds = true, seeds })
}
