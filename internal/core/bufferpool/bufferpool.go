// Package bufferpool reuses the byte slices that file contents pass through, so that a transfer allocates almost nothing.
//
// Invariant: a buffer has one owner, who may Put it once and then uses no part of it. A buffer that is never put is only garbage.
package bufferpool

import (
	"math/bits"
	"sync"
)

const (
	minBytes, maxBytes = 4 << 10, 8 << 20
	maxFreeBytes       = 256 << 20
	// Each doubling has 1<<stepBits size classes, so a buffer is at most a quarter longer than requested.
	stepBits = 2
)

// pool has the free buffers. A sync.Pool would keep those of a burst for minutes, because few collections happen without garbage.
var pool struct {
	sync.Mutex
	classes   [(bits.UintSize / 2) << stepBits]sizeClass
	byteCount int
}

type sizeClass struct {
	buffers     [][]byte
	byteCount   int
	unusedCount int // the fewest buffers since the last Trim
}

// selectClass returns the smallest size class with at least length bytes.
func selectClass(length int) (class *sizeClass, capacity int) {
	shift := bits.Len(uint(length-1)) - 1 - stepBits
	steps := (length - 1) >> shift
	return &pool.classes[(shift-1)<<stepBits+steps], (steps + 1) << shift
}

// popLocked returns nil if the class is empty.
func (c *sizeClass) popLocked() (buffer []byte) {
	if last := len(c.buffers) - 1; last >= 0 {
		buffer, c.buffers[last], c.buffers = c.buffers[last], nil, c.buffers[:last]
		c.byteCount, pool.byteCount = c.byteCount-cap(buffer), pool.byteCount-cap(buffer)
		c.unusedCount = min(c.unusedCount, last)
	}
	return buffer
}

// Get returns a buffer of length bytes with undefined contents.
func Get(length int) []byte {
	if length < minBytes || length > maxBytes {
		return make([]byte, length)
	}
	class, capacity := selectClass(length)
	pool.Lock()
	buffer := class.popLocked()
	if pool.Unlock(); buffer == nil {
		return make([]byte, length, capacity)
	}
	return buffer[:length]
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
	class, capacity := selectClass(cap(buffer))
	if capacity != cap(buffer) {
		return
	}
	if overwritesBuffers {
		clear(buffer[:capacity])
	}
	pool.Lock()
	defer pool.Unlock()
	class.buffers, class.byteCount, pool.byteCount = append(class.buffers, buffer), class.byteCount+capacity, pool.byteCount+capacity
	for pool.byteCount > maxFreeBytes {
		largest := class
		for index := range pool.classes {
			if pool.classes[index].byteCount > largest.byteCount {
				largest = &pool.classes[index]
			}
		}
		largest.popLocked()
	}
}

// Trim drops as many free buffers as have not been needed since the last call.
func Trim() {
	pool.Lock()
	defer pool.Unlock()
	for index := range pool.classes {
		class := &pool.classes[index]
		for range class.unusedCount {
			class.popLocked()
		}
		class.unusedCount = len(class.buffers)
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
