package leaseclient

import (
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"leasefs/api"
	"leasefs/internal/edge/replica"
	"leasefs/internal/net/wire"
)

// A takeover waits for this file's work, which is proportional to the number of leases.

// loadLeases indexes the stored leases. Those of a directory are adjacent, and share one copy of its ID.
func (t *Table) loadLeases(now time.Duration) {
	var stored api.HeldLease
	var directoryID string
	var leases []*Lease // of directoryID
	replica.ScanPrefix(t.store, heldPrefix, func(record replica.Record) {
		nextID, name, _ := strings.Cut(record.Key[len(heldPrefix):], "/")
		if nextID != directoryID {
			t.indexDirectory(leases)
			directoryID, leases = strings.Clone(nextID), leases[:0]
		}
		wire.MustUnmarshal(record.Key, skipKeyField(record.Value), &stored)
		held := &Lease{IsShared: stored.GetShared(), IsImplicit: stored.GetImplicit(), IsTransient: stored.GetTransient(), FeedPosition: stored.GetFeedPosition(), UseTime: now}
		held.Key.DirectoryID, held.Key.Name, held.Fence = directoryID, strings.Clone(name), stored.GetFence()
		leases = append(leases, held)
	})
	t.indexDirectory(leases)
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
