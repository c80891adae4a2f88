package multiraft

const (
	// nodeCacheBytes is divided equally among the groups.
	nodeCacheBytes     = 64 << 20
	cacheOverheadBytes = 96 // for each key
)

type cachedValue struct {
	value []byte
	found bool
}

// valueCache approximates LRU with two generations, so a hit costs one map lookup and no bookkeeping.
type valueCache struct {
	young, old           map[string]cachedValue // young takes precedence
	youngBytes, maxBytes int
}

func newValueCache(maxBytes int) *valueCache {
	return &valueCache{young: map[string]cachedValue{}, old: map[string]cachedValue{}, maxBytes: maxBytes}
}

func (c *valueCache) get(key string) (cached cachedValue, isCached bool) {
	if cached, isCached = c.young[key]; !isCached {
		if cached, isCached = c.old[key]; isCached {
			c.put(key, cached)
		}
	}
	return cached, isCached
}

func (c *valueCache) put(key string, cached cachedValue) {
	byteCount := len(key) + len(cached.value) + cacheOverheadBytes
	if byteCount > c.maxBytes/2 {
		delete(c.young, key)
		delete(c.old, key)
		return
	}
	if c.youngBytes += byteCount; c.youngBytes > c.maxBytes/2 {
		clear(c.old)
		c.young, c.old, c.youngBytes = c.old, c.young, byteCount
	}
	c.young[key] = cached
}

// update replaces the value of a key that is cached. Keys that are only written stay out of the cache.
func (c *valueCache) update(key string, cached cachedValue) {
	_, isCached := c.young[key]
	if !isCached {
		_, isCached = c.old[key]
	}
	if isCached {
		c.put(key, cached)
	}
}
