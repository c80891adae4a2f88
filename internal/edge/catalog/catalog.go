// Package catalog is an edge's durable cache of the hub's names.
//
// It performs no network I/O and never blocks. The caller serializes all calls, except those that preload,
// IsListed and ListEntries, which only read the store.
//
// Invariant: every stored entry, and every absence from a listed directory, is at least as new as its
// shard's cursor. Entries arrive out of order from the feed, listings, grants and commits, so absent
// names are stored too and the higher position always wins.
//
// Key layout, below replica.PrefixCache:
//
//	<shard>/cursor                 feed position
//	<shard>/e/<directory>/<name>   api.Entry
//	<shard>/l/<directory>          the directory's listing is complete
//	<shard>/count                  entries received in listings
//	<shard>/unordered              1 + the position of NoteUnorderedMarks
//	fill/item/<index>              a directory ID; see directoryQueue
//	fill/known/<directory>         the directory has an item
//	fill/length, fill/head         the number of items, and the first that may be unlisted
//	queue/<directory>              the directory has not been listed; only earlier versions write it
package catalog

import (
	"fmt"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/replica"
	"leasefs/internal/storage/kv"
)

const (
	// Earlier versions kept one count for all shards, wrote markers with the value 1, and did not queue listed directories.
	earlierCountKey = replica.PrefixCache + "count"
	markerValue     = 2

	maxDecodedEntries = 4096
	maxDecodedBytes   = 4096 // of one entry
)

// Catalog reads and writes the cache records of a store.
type Catalog struct {
	store         replica.Store
	shardPrefixes []string
	// decoded has recently read entries, which callers share and must not change.
	decoded *simplelru.LRU[namespace.Key, *api.Entry]
	// changeCount counts the changes that have outdated an entry.
	changeCount uint64
	// listedCounts has the stored count of each shard, by its prefix.
	listedCounts map[string]uint64
	// unorderedPositions has the positions of NoteUnorderedMarks, by prefix.
	unorderedPositions map[string]uint64
	queue              directoryQueue
}

// New returns the catalog in store.
func New(store replica.Store, shardCount uint32) *Catalog {
	decoded, _ := simplelru.NewLRU[namespace.Key, *api.Entry](maxDecodedEntries, nil) // fails only for a size below 1
	catalog := &Catalog{
		store: store, decoded: decoded, listedCounts: map[string]uint64{}, unorderedPositions: map[string]uint64{}, queue: loadDirectoryQueue(store),
	}
	for shard := range shardCount {
		prefix := fmt.Sprintf("%s%d/", replica.PrefixCache, shard)
		catalog.shardPrefixes = append(catalog.shardPrefixes, prefix)
		catalog.listedCounts[prefix] = replica.Load[wrapperspb.UInt64Value](store, prefix+"count").GetValue()
		if stored := replica.Load[wrapperspb.UInt64Value](store, prefix+"unordered"); stored != nil {
			catalog.unorderedPositions[prefix] = stored.GetValue() - 1
		}
	}
	return catalog
}

func (c *Catalog) getShardPrefix(directoryID string) string {
	return c.shardPrefixes[namespace.SelectShard(directoryID, uint32(len(c.shardPrefixes)))]
}

func (c *Catalog) formatEntryKey(key namespace.Key) string {
	return c.getShardPrefix(key.DirectoryID) + "e/" + key.String()
}

func (c *Catalog) formatListedKey(directoryID string) string {
	return c.getShardPrefix(directoryID) + "l/" + directoryID
}

// Get returns the entry of key, or nil if the catalog cannot tell whether the name exists.
func (c *Catalog) Get(key namespace.Key) *api.Entry {
	if entry, isDecoded := c.decoded.Get(key); isDecoded {
		return entry
	}
	entry := c.Preload(key)
	c.KeepInMemory(key, entry, c.changeCount)
	return entry
}

// IsListed reports whether the catalog has every name of a directory.
func (c *Catalog) IsListed(directoryID string) bool {
	_, isListed := c.store.Get(c.formatListedKey(directoryID))
	return isListed
}

// ListEntries returns up to limit stored entries of a directory whose names follow start.Name, in name order,
// absent names included.
func (c *Catalog) ListEntries(start namespace.Key, limit int) (entries []*api.Entry) {
	end := kv.ComputePrefixEnd(c.formatEntryKey(start.Directory()))
	c.store.Scan(c.formatEntryKey(start)+"\x00", end, func(record replica.Record) bool {
		entries = append(entries, replica.Decode[api.Entry](record))
		return len(entries) < limit
	})
	return entries
}

// Change is an entry that replaced an older one. Previous is nil if none was stored.
type Change struct {
	Previous, Entry *api.Entry
}

// FindChanges returns the changes that those of entries make which are newer than the stored ones. It stores nothing.
func (c *Catalog) FindChanges(entries ...*api.Entry) (changes []Change) {
	newest := map[namespace.Key]*api.Entry{}
	for _, entry := range entries {
		key := namespace.DecodeKey(entry.GetKey())
		previous := newest[key]
		if previous == nil {
			previous = c.getStored(key)
		}
		if previous != nil && previous.GetPosition() >= entry.GetPosition() {
			continue
		}
		newest[key] = entry
		changes = append(changes, Change{Previous: previous, Entry: entry})
	}
	return changes
}

// getStored returns nil if the store has no entry for key.
func (c *Catalog) getStored(key namespace.Key) *api.Entry {
	if entry, _ := c.decoded.Peek(key); entry.GetPosition() > 0 { // Preload gives the other names of a listed directory position 0
		return entry
	}
	return replica.Load[api.Entry](c.store, c.formatEntryKey(key))
}

// Store stores the result of FindChanges atomically. No other change may come between the two calls.
// Nobody may change the entries afterwards.
func (c *Catalog) Store(changes []Change) {
	var records []replica.Record
	var directoryIDs []string
	for _, change := range changes {
		key := namespace.DecodeKey(change.Entry.GetKey())
		records = append(records, replica.NewRecord(c.formatEntryKey(key), change.Entry))
		if inode := change.Entry.GetInode(); namespace.IsDirectory(inode) {
			directoryIDs = append(directoryIDs, inode.GetFileId())
		}
		c.changeCount++
		if c.decoded.Remove(key) && len(records[len(records)-1].Value) <= maxDecodedBytes {
			c.decoded.Add(key, change.Entry)
		}
	}
	c.queue.addDirectories(directoryIDs...)
	if len(records) > 0 {
		c.store.Apply(records...)
	}
}

// StorePage is Store for the changes of a page of a listing. The caller has stored the directory's earlier pages since the last Reset.
func (c *Catalog) StorePage(page *api.ListPage, changes []Change) {
	c.Store(changes)
	prefix := c.getShardPrefix(page.GetStart().GetDirectoryId())
	c.listedCounts[prefix] += uint64(len(changes))
	c.store.Apply(replica.NewRecord(prefix+"count", wrapperspb.UInt64(c.listedCounts[prefix])))
	if page.GetLast() {
		c.MarkListed(page.GetStart().GetDirectoryId())
	}
}

// MarkListed records that the catalog has every name of a directory.
func (c *Catalog) MarkListed(directoryID string) {
	c.queue.addDirectories(directoryID)
	c.store.Apply(newMarker(c.formatListedKey(directoryID)))
}

// CountListedEntries returns the number of stored entries that came from listings.
func (c *Catalog) CountListedEntries() (count uint64) {
	for _, prefix := range c.shardPrefixes {
		count += c.listedCounts[prefix]
	}
	return count
}

// ListUnlisted returns up to limit known directories whose listing is incomplete, in the order in which they
// became known. It examines a bounded part of the queue, and hasMore reports whether there is a rest.
func (c *Catalog) ListUnlisted(limit int) (directoryIDs []string, hasMore bool) {
	for _, directoryID := range []string{namespace.RootKey.DirectoryID, namespace.RootID} {
		if !c.IsListed(directoryID) {
			directoryIDs = append(directoryIDs, directoryID)
		}
	}
	pending, hasMore := c.queue.listPending(limit, c.IsListed)
	for _, directoryID := range pending {
		if !slices.Contains(directoryIDs, directoryID) {
			directoryIDs = append(directoryIDs, directoryID)
		}
	}
	return directoryIDs[:min(limit, len(directoryIDs))], hasMore
}

// LoadCursor returns the feed position that a shard's entries have reached.
func (c *Catalog) LoadCursor(shard uint32) uint64 {
	return replica.Load[wrapperspb.UInt64Value](c.store, c.shardPrefixes[shard]+"cursor").GetValue()
}

// SetCursor records that the feed of shard has been stored up to cursor.
func (c *Catalog) SetCursor(shard uint32, cursor uint64) {
	c.store.Apply(replica.NewRecord(c.shardPrefixes[shard]+"cursor", wrapperspb.UInt64(cursor)))
}

// Reset forgets the entries of shard and queues its directories to be listed again.
func (c *Catalog) Reset(shard uint32) {
	c.changeCount++
	c.decoded.Purge()
	prefix := c.shardPrefixes[shard]
	if _, hasEarlierListings := c.store.Get(earlierCountKey); hasEarlierListings {
		var directoryIDs []string
		replica.ScanPrefix(c.store, prefix+"l/", func(record replica.Record) {
			if record.Value[0] != markerValue {
				directoryIDs = append(directoryIDs, record.Key[len(prefix+"l/"):])
			}
		})
		c.queue.addDirectories(directoryIDs...)
	}
	c.queue.rewind()
	c.listedCounts[prefix] = 0
	c.store.Apply(replica.NewPrefixDeletion(prefix))
	delete(c.unorderedPositions, prefix)
	c.NoteUnorderedMarks(shard, 0) // a listing omits the marks that have ended
}

func newMarker(key string) replica.Record {
	return replica.Record{Key: key, Value: []byte{markerValue}}
}
