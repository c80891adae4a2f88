package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestValueCacheIsCurrentAndBounded(t *testing.T) {
	const maxBytes = 1000
	rapid.Check(t, func(t *rapid.T) {
		cache, stored := newValueCache(maxBytes), map[string]cachedValue{}
		for range 200 {
			key := string(rune('a' + rapid.IntRange(0, 9).Draw(t, "key")))
			if rapid.Bool().Draw(t, "isWrite") {
				stored[key] = cachedValue{make([]byte, rapid.IntRange(0, maxBytes/2).Draw(t, "length")), true}
				cache.update(key, stored[key])
			} else if cached, isCached := cache.get(key); isCached {
				require.Equal(t, stored[key], cached)
			} else {
				cache.put(key, stored[key])
			}
			require.LessOrEqual(t, cache.youngBytes, maxBytes/2)
		}
	})
}
