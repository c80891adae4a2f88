package blob

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// entryOverheadBytes approximates the memory of a cache entry besides its value's payload.
const entryOverheadBytes = 384

// cache is an LRU cache bounded by the bytes of its values. It is safe for concurrent use.
type cache[Key comparable, Value any] struct {
	getSize func(Value) int

	mutex     sync.Mutex // guards the fields below
	entries   *simplelru.LRU[Key, Value]
	freeBytes int
}

// newCache returns a cache that calls release, with its mutex held, for each value that it drops.
func newCache[Key comparable, Value any](limitBytes int, getSize func(Value) int, release func(Value)) *cache[Key, Value] {
	c := &cache[Key, Value]{getSize: getSize, freeBytes: limitBytes}
	// NewLRU fails only for a size below one.
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ Key, value Value) {
		c.freeBytes += getSize(value) + entryOverheadBytes
		release(value)
	})
	return c
}

// read calls visit with the value of key, if there is one, which is not released meanwhile.
func (c *cache[Key, Value]) read(key Key, visit func(Value)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if value, isCached := c.entries.Get(key); isCached {
		visit(value)
	}
}

func (c *cache[Key, Value]) put(key Key, value Value) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Remove(key)
	c.entries.Add(key, value)
	for c.freeBytes -= c.getSize(value) + entryOverheadBytes; c.freeBytes < 0; {
		c.entries.RemoveOldest()
	}
}

func (c *cache[Key, Value]) remove(key Key) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Remove(key)
}
