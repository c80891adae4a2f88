package leaseclient

import (
	"maps"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/replica"
	"leasefs/internal/net/wire"
	"leasefs/internal/storage/kv"
)

// PartCount is the number of parts that LoadPart can read in parallel.
const PartCount = 8

// partBounds divides the stored leases evenly, by the first character of their directories' IDs.
var partBounds = [PartCount + 1]string{
	heldPrefix, heldPrefix + "4", heldPrefix + "8", heldPrefix + "c", heldPrefix + "g", heldPrefix + "m", heldPrefix + "r", heldPrefix + "w",
	kv.ComputePrefixEnd(heldPrefix),
}

// Part has the leases of some directories.
type Part struct{ table *Table }

func newTable(store replica.Store) *Table {
	return &Table{
		store: store, nameLeases: map[string]map[string]*Lease{}, directoryLeases: map[string]*Lease{},
		exclusions: map[string]map[string]bool{}, released: map[string]map[Ref]releaseState{}, transient: map[namespace.Key]*Lease{},
	}
}

// Load returns the table in store, whose leases parts has, and the releases that the hub has not acknowledged.
func Load(store replica.Store, parts [PartCount]Part) (table *Table, releases []*api.LeaseRelease) {
	table = newTable(store)
	for _, part := range parts {
		maps.Copy(table.nameLeases, part.table.nameLeases)
		maps.Copy(table.directoryLeases, part.table.directoryLeases)
		maps.Copy(table.transient, part.table.transient)
		table.leaseCount += part.table.leaseCount
	}
	replica.ScanPrefix(store, excludedPrefix, func(record replica.Record) {
		directoryID, name, _ := strings.Cut(strings.TrimPrefix(record.Key, excludedPrefix), "/")
		setNested(table.exclusions, directoryID, name, true)
	})
	replica.ScanPrefix(store, releasedPrefix, func(record replica.Record) {
		release := replica.Decode[api.LeaseRelease](record)
		setNested(table.released, release.GetKey().GetDirectoryId(), DecodeRef(release), getReleaseState(release))
		releases = append(releases, release)
	})
	return table, releases
}

// LoadPart reads the part at index. The leases of a directory are adjacent, and share one copy of its ID.
func LoadPart(store replica.Store, index int, now time.Duration) Part {
	table := newTable(store)
	var stored api.HeldLease
	var directoryID string
	var leases []*Lease // of directoryID
	store.Scan(partBounds[index], partBounds[index+1], func(record replica.Record) bool {
		nextID, name, _ := strings.Cut(record.Key[len(heldPrefix):], "/")
		if nextID != directoryID {
			table.indexDirectory(leases)
			directoryID, leases = strings.Clone(nextID), leases[:0]
		}
		wire.MustUnmarshal(record.Key, skipKeyField(record.Value), &stored)
		held := &Lease{IsShared: stored.GetShared(), IsImplicit: stored.GetImplicit(), IsTransient: stored.GetTransient(), FeedPosition: stored.GetFeedPosition(), UseTime: now}
		held.Key.DirectoryID, held.Key.Name, held.Fence = directoryID, strings.Clone(name), stored.GetFence()
		leases = append(leases, held)
		return true
	})
	table.indexDirectory(leases)
	return Part{table}
}

// skipKeyField returns an encoded api.HeldLease without its leading key, which the key of its record has too.
func skipKeyField(encoded []byte) []byte {
	const keyFieldNumber = 1
	if number, _, length := protowire.ConsumeField(encoded); number == keyFieldNumber && length > 0 {
		return encoded[length:]
	}
	return encoded
}

// indexDirectory is index for all the leases of one directory, in key order.
func (t *Table) indexDirectory(leases []*Lease) {
	if len(leases) > 0 && leases[0].Key.Name == "" {
		t.index(leases[0])
		leases = leases[1:]
	}
	if len(leases) == 0 {
		return
	}
	byName := make(map[string]*Lease, len(leases))
	for _, held := range leases {
		if byName[held.Key.Name] = held; held.IsTransient {
			t.transient[held.Key] = held
		}
	}
	t.nameLeases[leases[0].Key.DirectoryID], t.leaseCount = byName, t.leaseCount+len(leases)
}
