package catalog

import (
	"maps"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/replica"
	"leasefs/internal/storage/kv"
)

// ListSetEntries returns the stored entries of a file set by name, absent ones included. It reads at most
// limit with an extension, and isComplete reports whether that sufficed. It only reads the store.
func (c *Catalog) ListSetEntries(id namespace.SetID, limit int) (entries map[string]*api.Entry, isComplete bool) {
	entries = map[string]*api.Entry{}
	names, namePrefix := id.ListCandidates()
	for _, name := range names {
		if entry := replica.Load[api.Entry](c.store, c.formatEntryKey(namespace.Key{DirectoryID: id.DirectoryID, Name: name})); entry != nil {
			entries[name] = entry
		}
	}
	prefix, remaining := c.formatEntryKey(namespace.Key{DirectoryID: id.DirectoryID, Name: namePrefix}), limit
	c.store.Scan(prefix, kv.ComputePrefixEnd(prefix), func(record replica.Record) bool {
		entry := replica.Decode[api.Entry](record)
		entries[entry.GetKey().GetName()] = entry
		remaining--
		return remaining > 0
	})
	maps.DeleteFunc(entries, func(_ string, entry *api.Entry) bool {
		key := namespace.DecodeKey(entry.GetKey())
		return !id.Contains(key) || namespace.IsSaveMark(key)
	})
	return entries, remaining > 0
}
