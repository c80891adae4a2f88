package multiraft

import "hash/crc32"

const writeBucketCount = 1 << 13

// writeHistory bounds from above the index of the last entry that wrote a key. Keys share buckets.
type writeHistory struct {
	startIndex uint64 // the writes of entries up to here were not recorded
	buckets    [writeBucketCount]uint64
}

func (h *writeHistory) getBucket(key string) *uint64 {
	return &h.buckets[crc32.ChecksumIEEE([]byte(key))%writeBucketCount]
}

// AddReadHint implements Transaction.
func (t *transaction) AddReadHint(key string, value []byte, found bool, index uint64) {
	if max(t.history.startIndex, *t.history.getBucket(key)) <= index {
		t.cache.put(key, cachedValue{value, found})
	}
}
