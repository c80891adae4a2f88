package collector

import (
	"hash/maphash"
	"slices"
)

const (
	// maxFilterBytes holds the chunks of about 40 TB.
	maxFilterBytes     = 1 << 30
	partitionCount     = 64
	firstLayerCapacity = 1 << 16
	filterBitsPerKey   = 12
	filterProbeCount   = 8
)

// filterKey is a chunk, or with a zero prefix its pack.
type filterKey struct {
	packID     string
	hashPrefix uint64
}

// liveSet has one filter for each of partitionCount random parts of the packs. Above its size limit it gives up
// parts, whose packs then count as wholly live, so a round collects a random sample of a large bucket.
type liveSet struct {
	seed                 maphash.Seed
	partitions           []*filter // those that remain
	byteCount, byteLimit int
}

func newLiveSet(byteLimit int) *liveSet {
	set := &liveSet{seed: maphash.MakeSeed(), byteLimit: byteLimit}
	for range partitionCount {
		set.partitions = append(set.partitions, newFilter())
	}
	return set
}

// findFilter returns nil if the set has given up the part of packID.
func (s *liveSet) findFilter(packID string) *filter {
	if index := int(maphash.String(s.seed, packID) % partitionCount); index < len(s.partitions) {
		return s.partitions[index]
	}
	return nil
}

func (s *liveSet) addChunk(key filterKey) {
	partition := s.findFilter(key.packID)
	if partition == nil {
		return
	}
	s.byteCount -= partition.byteCount
	partition.add(filterKey{packID: key.packID})
	partition.add(key)
	for s.byteCount += partition.byteCount; s.byteCount > s.byteLimit && len(s.partitions) > 1; {
		lastIndex := len(s.partitions) - 1
		s.byteCount -= s.partitions[lastIndex].byteCount
		s.partitions = slices.Delete(s.partitions, lastIndex, lastIndex+1)
	}
}

// filter is a Bloom filter that grows by layers, each with about 0.3% false positives when full. A false
// positive keeps a dead chunk until a later round, which has another seed. Exact sets of the two billion
// chunks in 120 TB would need over 16 GB.
type filter struct {
	seed      maphash.Seed
	layers    [][]uint64
	byteCount int
	freeCount int // in the last layer
}

func newFilter() *filter { return &filter{seed: maphash.MakeSeed()} }

func (f *filter) add(key filterKey) {
	if f.contains(key) {
		return
	}
	if f.freeCount == 0 {
		f.freeCount = firstLayerCapacity << len(f.layers)
		f.layers = append(f.layers, make([]uint64, f.freeCount*filterBitsPerKey/64))
		f.byteCount += f.freeCount * filterBitsPerKey / 8
	}
	f.freeCount--
	f.visitBits(f.layers[len(f.layers)-1], key, func(word *uint64, mask uint64) bool {
		*word |= mask
		return true
	})
}

func (f *filter) contains(key filterKey) bool {
	for _, layer := range f.layers {
		if f.visitBits(layer, key, func(word *uint64, mask uint64) bool { return *word&mask != 0 }) {
			return true
		}
	}
	return false
}

// visitBits returns false as soon as visit does.
func (f *filter) visitBits(layer []uint64, key filterKey, visit func(word *uint64, mask uint64) bool) bool {
	hash := maphash.Comparable(f.seed, key)
	step := maphash.Comparable(f.seed, hash)
	for range filterProbeCount {
		if bit := hash % uint64(len(layer)*64); !visit(&layer[bit/64], 1<<(bit%64)) {
			return false
		}
		hash += step
	}
	return true
}
