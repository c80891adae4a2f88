package state

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/storage/kv"
)

func decodeLease(record *api.LeaseRecord) lease.Lease {
	return lease.Lease{Holder: lease.DecodeHolder(record.GetHolder()), Fence: record.GetFence(), User: record.GetUser()}
}

// GetLease implements lease.Reader.
func (v View) GetLease(key namespace.Key) (lease.Lease, bool) {
	record := getRecord[api.LeaseRecord](v, joinKey(prefixLease, key))
	return decodeLease(record), record != nil
}

// IsExcluded implements lease.Reader.
func (v View) IsExcluded(key namespace.Key) bool {
	return v.hasKey(joinKey(prefixExclusion, key)) || v.getName(key).Head.ConflictId != ""
}

// IsExpired implements lease.Reader.
func (v View) IsExpired(holder lease.Holder) bool {
	return v.GetSession(holder).GetRemainingWait() == 0
}

// ScanLeases visits the leases in a directory, or in all directories if directoryID is empty.
func (v LeaseView) ScanLeases(directoryID string, visit func(namespace.Key, lease.Lease) bool) {
	prefix := prefixLease
	if directoryID != "" {
		prefix = joinParts(prefixLease, directoryID)
	}
	scanRecords(v.View, prefix, prefix, func(key string, record *api.LeaseRecord) bool {
		return visit(splitKey(prefixLease, key), decodeLease(record))
	})
}

// ListGrants returns the leases of holder, without entries.
func (v LeaseView) ListGrants(holder lease.Holder) []*api.Grant {
	var grants []*api.Grant
	keys, position := v.ListHeldKeys(holder, ""), v.GetFeedPosition()
	for index, held := range v.readLeaseRecords(keys) {
		key := keys[index]
		grant := &api.Grant{Key: key.Encode(), Fence: held.GetFence(), FormerFence: held.GetFormerFence()}
		if key.Name == "" {
			grant.Exclusions, grant.FeedPosition = v.listExclusions(key.DirectoryID, held.Fence), position
		}
		grants = append(grants, grant)
	}
	return grants
}

// ListHeldKeys returns the names that holder has leased in a directory, or in all if directoryID is empty.
func (v LeaseView) ListHeldKeys(holder lease.Holder, directoryID string) (keys []namespace.Key) {
	prefix := joinHolder(prefixHeld, holder)
	scanPrefix := prefix
	if directoryID != "" {
		scanPrefix = joinParts(prefix, directoryID)
	}
	v.scanKeys(scanPrefix, func(key string) bool {
		keys = append(keys, splitKey(prefix, key))
		return true
	})
	return keys
}

// readLeaseRecords returns the record of each of keys, which are in the store's order, or nil if there is none.
// An office's leases are mostly adjacent, and a step of a scan takes a tenth of the time of a Get.
func (v LeaseView) readLeaseRecords(keys []namespace.Key) []*api.LeaseRecord {
	const maxSkippedCount = 16
	records, storedKeys := make([]*api.LeaseRecord, len(keys)), make([]string, len(keys))
	for index, key := range keys {
		storedKeys[index] = joinKey(prefixLease, key)
	}
	for index := 0; index < len(keys); {
		startIndex, skippedCount := index, 0
		v.reader.Scan(storedKeys[index], kv.ComputePrefixEnd(prefixLease), func(key string, value []byte) bool {
			for skippedCount++; index < len(keys) && storedKeys[index] <= key; index++ {
				if storedKeys[index] == key {
					records[index], skippedCount = decodeRecord[api.LeaseRecord](key, value), 0
				}
			}
			return index < len(keys) && skippedCount < maxSkippedCount
		})
		index = max(index, startIndex+1)
	}
	return records
}

// ListHeldDirectories returns the IDs of the directories in which holder has a lease.
func (v LeaseView) ListHeldDirectories(holder lease.Holder) []string {
	var directoryIDs []string
	prefix := joinHolder(prefixHeld, holder)
	v.scanKeys(prefix, func(key string) bool {
		directoryID := splitKey(prefix, key).DirectoryID
		if len(directoryIDs) == 0 || directoryIDs[len(directoryIDs)-1] != directoryID {
			directoryIDs = append(directoryIDs, directoryID)
		}
		return true
	})
	return directoryIDs
}

// listExclusions returns the names that the directory lease with fence does not cover. A name that had a
// lease at the time of the grant gets an exclusion record only when that lease ends.
func (v LeaseView) listExclusions(directoryID string, fence uint64) []string {
	var names []string
	v.scanKeys(joinParts(prefixExclusion, directoryID), func(key string) bool {
		names = append(names, splitKey(prefixExclusion, key).Name)
		return true
	})
	v.ScanLeases(directoryID, func(key namespace.Key, held lease.Lease) bool {
		if held.Fence != fence {
			names = append(names, key.Name)
		}
		return true
	})
	slices.Sort(names)
	return slices.Compact(names)
}

func (v LeaseView) hasMoreLeasesThan(directoryID string, limit int) bool {
	prefix := joinParts(prefixLease, directoryID)
	v.reader.Scan(prefix, kv.ComputePrefixEnd(prefix), func(string, []byte) bool {
		limit--
		return limit >= 0
	})
	return limit < 0
}

// leaseTable implements lease.Table, and grants and releases leases.
type leaseTable struct {
	*change
	names *nameTable
	saves saveTable
}

// PutLease implements lease.Table.
func (t *leaseTable) PutLease(key namespace.Key, held lease.Lease) {
	t.putRecord(joinKey(prefixLease, key), &api.LeaseRecord{Holder: held.Holder.Encode(), Fence: held.Fence, User: held.User})
	t.setValue(joinKey(joinHolder(prefixHeld, held.Holder), key), nil)
	t.result.Events = append(t.result.Events, Event{Kind: "grant", Key: key, Lease: held})
}

// DeleteLease implements lease.Table.
func (t *leaseTable) DeleteLease(key namespace.Key, holder lease.Holder) {
	t.deleteKey(joinKey(prefixLease, key))
	t.deleteKey(joinKey(joinHolder(prefixHeld, holder), key))
	t.result.Released = append(t.result.Released, key)
	if key.Name != "" {
		t.saves.dropUndecidedSave(key)
		return
	}
	var exclusions []string
	t.scanKeys(joinParts(prefixExclusion, key.DirectoryID), func(exclusion string) bool {
		exclusions = append(exclusions, exclusion)
		return true
	})
	for _, exclusion := range exclusions {
		t.deleteKey(exclusion)
	}
}

// AddExclusion implements lease.Table.
func (t *leaseTable) AddExclusion(key namespace.Key) { t.setValue(joinKey(prefixExclusion, key), nil) }

// AddRevocation implements lease.Table.
func (t *leaseTable) AddRevocation(key namespace.Key, held lease.Lease) {
	session := t.GetSession(held.Holder)
	session.RevocationCount++
	t.result.Events = append(t.result.Events, Event{Kind: "revocation", Key: key, Lease: held})
	t.putRecord(joinHolder(prefixSession, held.Holder), session)
	t.putRecord(joinNumber(joinHolder(prefixRevocation, held.Holder), session.RevocationCount),
		&api.LeaseRef{Key: key.Encode(), Fence: held.Fence})
}
