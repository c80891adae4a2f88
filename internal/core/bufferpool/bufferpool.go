// Package bufferpool reuses the byte slices that file contents pass through, so that a transfer allocates almost nothing.
//
// Invariant: a buffer has one owner, who may Put it once and then uses no part of it. A buffer that is never put is only garbage.
package bufferpool

import (
	"math/bits"
	"sync"
)

const (
	minBytes, maxBytes = 4 << 10, 32 << 20
	// Each doubling has 1<<stepBits size classes, so a buffer is at most a quarter longer than requested.
	stepBits = 2
)

var pools [bits.UintSize << stepBits]sync.Pool

// selectClass returns the smallest size class with at least length bytes.
func selectClass(length int) (pool *sync.Pool, capacity int) {
	shift := bits.Len(uint(length-1)) - 1 - stepBits
	steps := (length - 1) >> shift
	return &pools[(shift-1)<<stepBits+steps], (steps + 1) << shift
}

// Get returns a buffer of length bytes with undefined contents.
func Get(length int) []byte {
	if length < minBytes || length > maxBytes {
		return make([]byte, length)
	}
	pool, capacity := selectClass(length)
	if buffer, isReused := pool.Get().(*[]byte); isReused {
		return (*buffer)[:length]
	}
	return make([]byte, length, capacity)
}

// Clone returns a copy of data in a buffer from Get.
func Clone(data []byte) []byte {
	buffer := Get(len(data))
	copy(buffer, data)
	return buffer
}

// Put takes any slice whose whole capacity the caller owns.
func Put(buffer []byte) {
	if cap(buffer) < minBytes || cap(buffer) > maxBytes {
		return
	}
	if pool, capacity := selectClass(cap(buffer)); capacity == cap(buffer) {
		if overwritesBuffers {
			clear(buffer[:capacity])
		}
		pool.Put(new(buffer))
	}
}

// Arena owns buffers that are released together. It is safe for concurrent use. A nil Arena leaves its buffers to the garbage collector.
type Arena struct {
	mutex   sync.Mutex
	buffers [][]byte
}

// Clone returns a copy of data that is valid until Release.
func (a *Arena) Clone(data []byte) []byte {
	buffer := Clone(data)
	if a != nil {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.buffers = append(a.buffers, buffer)
	}
	return buffer
}

// Release follows the last use of the buffers.
func (a *Arena) Release() {
	for _, buffer := range a.buffers {
		Put(buffer)
	}
	a.buffers = nil
}
