// Package catalog is an edge's durable cache of the hub's names.
//
// It performs no network I/O and never blocks. The caller serializes all calls.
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
//	queue/<directory>              the directory is known and has not been listed
//	count                          entries received in listings
package catalog

import (
	"fmt"
	"strings"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"leasefs/api"
	"leasefs/internal/edge/replica"
	"leasefs/internal/kv"
	"leasefs/internal/namespace"
)

const (
	queuePrefix = replica.PrefixCache + "queue/"
	countKey    = replica.PrefixCache + "count"

	maxDecodedEntries = 4096
	maxDecodedBytes   = 4096 // of one entry
)

// Catalog reads and writes the cache records of a store.
type Catalog struct {
	store         replica.Store
	shardPrefixes []string
	// decoded has recently read entries, which callers share and must not change.
	decoded *simplelru.LRU[namespace.Key, *api.Entry]
}

// New returns the catalog in store.
func New(store replica.Store, shardCount uint32) *Catalog {
	decoded, _ := simplelru.NewLRU[namespace.Key, *api.Entry](maxDecodedEntries, nil) // fails only for a size below 1
	catalog := &Catalog{store: store, decoded: decoded}
	for shard := range shardCount {
		catalog.shardPrefixes = append(catalog.shardPrefixes, fmt.Sprintf("%s%d/", replica.PrefixCache, shard))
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
	if entry := replica.Load[api.Entry](c.store, c.formatEntryKey(key)); entry != nil {
		if proto.Size(entry) <= maxDecodedBytes {
			c.decoded.Add(key, entry)
		}
		return entry
	}
	if c.IsListed(key.DirectoryID) {
		return &api.Entry{Key: key.Encode()}
	}
	return nil
}

// IsListed reports whether the catalog has every name of a directory.
func (c *Catalog) IsListed(directoryID string) bool {
	_, isListed := c.store.Get(c.formatListedKey(directoryID))
	return isListed
}

// ScanDirectory visits the stored entries of a directory in name order, absent names included.
func (c *Catalog) ScanDirectory(directoryID string, visit func(*api.Entry)) {
	replica.ScanPrefix(c.store, c.formatEntryKey(namespace.Key{DirectoryID: directoryID}), func(record replica.Record) {
		visit(replica.Decode[api.Entry](record))
	})
}

// Change is an entry that replaced an older one. Previous is nil if none was stored.
type Change struct {
	Previous, Entry *api.Entry
}

// Put stores the entries that are newer than the stored ones, atomically.
func (c *Catalog) Put(entries ...*api.Entry) []Change {
	var changes []Change
	var records []replica.Record
	newest := map[string]*api.Entry{}
	for _, entry := range entries {
		recordKey := c.formatEntryKey(namespace.DecodeKey(entry.GetKey()))
		previous := newest[recordKey]
		if previous == nil {
			previous = replica.Load[api.Entry](c.store, recordKey)
		}
		if previous != nil && previous.GetPosition() >= entry.GetPosition() {
			continue
		}
		newest[recordKey] = entry
		c.decoded.Remove(namespace.DecodeKey(entry.GetKey()))
		changes = append(changes, Change{Previous: previous, Entry: entry})
		records = append(records, replica.NewRecord(recordKey, entry))
		if inode := entry.GetInode(); inode.GetKind() == api.Kind_KIND_DIRECTORY && !c.IsListed(inode.GetFileId()) {
			records = append(records, newMarker(queuePrefix+inode.GetFileId()))
		}
	}
	if len(records) > 0 {
		c.store.Apply(records...)
	}
	return changes
}

// PutPage stores a page of a listing. The caller has stored the directory's earlier pages since the last Reset.
func (c *Catalog) PutPage(page *api.ListPage) {
	c.Put(page.GetEntries()...)
	c.store.Apply(replica.NewRecord(countKey, wrapperspb.UInt64(c.CountListedEntries()+uint64(len(page.GetEntries())))))
	if page.GetLast() {
		c.MarkListed(page.GetStart().GetDirectoryId())
	}
}

// MarkListed records that the catalog has every name of a directory.
func (c *Catalog) MarkListed(directoryID string) {
	c.store.Apply(newMarker(c.formatListedKey(directoryID)), replica.NewDeletion(queuePrefix+directoryID))
}

// CountListedEntries returns the number of entries received in listings.
func (c *Catalog) CountListedEntries() uint64 {
	return replica.Load[wrapperspb.UInt64Value](c.store, countKey).GetValue()
}

// ListUnlisted returns up to limit known directories whose listing is incomplete.
func (c *Catalog) ListUnlisted(limit int) []string {
	var directoryIDs []string
	for _, directoryID := range []string{namespace.RootKey.DirectoryID, namespace.RootID} {
		if !c.IsListed(directoryID) {
			directoryIDs = append(directoryIDs, directoryID)
		}
	}
	c.store.Scan(queuePrefix, kv.ComputePrefixEnd(queuePrefix), func(record replica.Record) bool {
		if directoryID := strings.TrimPrefix(record.Key, queuePrefix); directoryID != namespace.RootID {
			directoryIDs = append(directoryIDs, directoryID)
		}
		return len(directoryIDs) < limit
	})
	return directoryIDs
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
	c.decoded.Purge()
	shardCount := uint64(len(c.shardPrefixes))
	records := []replica.Record{
		replica.NewPrefixDeletion(c.shardPrefixes[shard]),
		replica.NewRecord(countKey, wrapperspb.UInt64(c.CountListedEntries()/shardCount*(shardCount-1))),
	}
	listedPrefix := c.shardPrefixes[shard] + "l/"
	replica.ScanPrefix(c.store, listedPrefix, func(record replica.Record) {
		records = append(records, newMarker(queuePrefix+strings.TrimPrefix(record.Key, listedPrefix)))
	})
	c.store.Apply(records...)
}

func newMarker(key string) replica.Record { return replica.Record{Key: key, Value: []byte{1}} }
