package writethrough

import (
	"cmp"
	"slices"
)

// Batches lists a primary term's batches with save records that are not in two places, by ascending position.
//
// A batch is blocked while the hub lacks the bytes of one of its records. Later batches overtake it, so those that
// remain at or below Writer.StoredPosition are all blocked. No method blocks.
type Batches struct {
	batches []*batch
}

type batch struct {
	position uint64
	keys     []string // of its save records
	isSent   bool     // an update in flight completes it
}

// Add follows the application of the batch at position.
func (b *Batches) Add(position uint64, keys []string) {
	b.batches = append(b.batches, &batch{position: position, keys: keys})
}

// RemoveThrough drops the batches up to position, which are in two places.
func (b *Batches) RemoveThrough(position uint64) {
	for len(b.batches) > 0 && b.batches[0].position <= position {
		b.batches[0], b.batches = nil, b.batches[1:]
	}
}

// LimitPosition returns the highest position up to limit that no listed batch precedes or has.
func (b *Batches) LimitPosition(limit uint64) uint64 {
	if len(b.batches) == 0 {
		return limit
	}
	return min(limit, b.batches[0].position-1)
}

// Contains reports whether the batch at position is listed.
func (b *Batches) Contains(position uint64) bool {
	_, isFound := slices.BinarySearchFunc(b.batches, position, func(listed *batch, position uint64) int { return cmp.Compare(listed.position, position) })
	return isFound
}

// FindLastPosition returns the position of the last listed batch that has key, or 0.
func (b *Batches) FindLastPosition(key string) uint64 {
	for _, listed := range slices.Backward(b.batches) {
		if slices.Contains(listed.keys, key) {
			return listed.position
		}
	}
	return 0
}

// removeStored drops the batches up to position, except blocked.
func (b *Batches) removeStored(position uint64, blocked map[*batch]bool) {
	b.batches = slices.DeleteFunc(b.batches, func(listed *batch) bool { return listed.position <= position && !blocked[listed] })
}

// markSent follows the selection of an update's records.
func (b *Batches) markSent(blocked map[*batch]bool) {
	for _, listed := range b.batches {
		listed.isSent = listed.isSent || !blocked[listed]
	}
}

// markUnsent follows the loss of all updates in flight.
func (b *Batches) markUnsent() {
	for _, listed := range b.batches {
		listed.isSent = false
	}
}

// findBlocked returns the batches that have a key in withheldKeys, which starts as the records whose bytes the hub lacks.
// It adds their deletions to withheldKeys, so the hub keeps each save until it has the successor. An earlier batch whose
// record is deleted in this way has no effect at the hub yet, and is blocked too.
func (b *Batches) findBlocked(withheldKeys map[string]bool, isDeletion func(key string) bool) map[*batch]bool {
	if len(withheldKeys) == 0 {
		return nil
	}
	blocked := map[*batch]bool{}
	for _, listed := range slices.Backward(b.batches) {
		if !slices.ContainsFunc(listed.keys, func(key string) bool { return withheldKeys[key] }) {
			continue
		}
		blocked[listed] = true
		for _, key := range listed.keys {
			if isDeletion(key) {
				withheldKeys[key] = true
			}
		}
	}
	return blocked
}
