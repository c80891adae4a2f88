package catalog

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/replica"
)

// IsInMemory reports whether Get would answer without reading the store.
func (c *Catalog) IsInMemory(key namespace.Key) bool { return c.decoded.Contains(key) }

// Preload brings the records that Get and Put need for key into the store's cache, and returns what Get would.
func (c *Catalog) Preload(key namespace.Key) *api.Entry {
	entry := replica.Load[api.Entry](c.store, c.formatEntryKey(key))
	if entry == nil && c.IsListed(key.DirectoryID) {
		return &api.Entry{Key: key.Encode()}
	}
	return entry
}

// PreloadEntry brings the record that FindChanges needs for key into the store's cache, and does not decode it.
func (c *Catalog) PreloadEntry(key namespace.Key) { c.store.Get(c.formatEntryKey(key)) }

// CountChanges returns a number that grows whenever a result of Preload may have become outdated.
func (c *Catalog) CountChanges() uint64 { return c.changeCount }

// KeepInMemory lets Get reuse a result of Preload, unless CountChanges has grown from changeCount since that call began.
func (c *Catalog) KeepInMemory(key namespace.Key, entry *api.Entry, changeCount uint64) {
	if entry != nil && changeCount == c.changeCount && proto.Size(entry) <= maxDecodedBytes {
		c.decoded.Add(key, entry)
	}
}

// PreloadDirectory is Preload for the records that describe a directory.
func (c *Catalog) PreloadDirectory(directoryID string) {
	c.IsListed(directoryID)
	c.store.Get(knownPrefix + directoryID)
}

// PrepareListUnlisted returns a function that is Preload for the records that the next ListUnlisted reads.
func (c *Catalog) PrepareListUnlisted() (preload func()) {
	pending, startIndex, endIndex := slices.Clone(c.queue.pending), c.queue.nextIndex, c.queue.getExaminedEnd()
	return func() {
		c.IsListed(namespace.RootKey.DirectoryID)
		c.IsListed(namespace.RootID)
		for _, item := range pending {
			c.IsListed(item.directoryID)
		}
		for index := startIndex; index < endIndex; index++ {
			c.IsListed(c.queue.readItem(index))
		}
	}
}
