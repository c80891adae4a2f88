package filestore

// GetCacheUsage returns the bytes in the chunk cache and their limit.
func (s *Store) GetCacheUsage() (usedBytes, limitBytes uint64) {
	return s.cache.GetSize(), s.config.CacheSize
}
