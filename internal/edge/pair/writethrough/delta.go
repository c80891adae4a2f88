package writethrough

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"

	"leasefs/api"
	"leasefs/internal/net/wire"
)

// The sets at the hub have the changes since the machines were paired, long before one is drained. Two kinds of record
// let the partner apply those changes to its own disk, and verify the result. They are outside replica.PrefixSave,
// and have IsDraftMissing so that no release salvages them.
const (
	// deltaKey holds an api.PairDelta. An update that completes no batch deletes it.
	deltaKey = "delta"
	// tombstonePrefix precedes a deleted key that the partner or an earlier set may have.
	tombstonePrefix = "tombstone/"
)

// recordDigest is the XOR of the hashes of some records' keys and stamps.
type recordDigest [sha256.Size]byte

// toggleRecord adds a record to d, or removes one that d includes.
func (d *recordDigest) toggleRecord(key string, stamp *api.PairStamp) {
	hash := sha256.Sum256(fmt.Appendf(nil, "%d %d %s", stamp.GetWriter(), stamp.GetPosition(), key))
	subtle.XORBytes(d[:], d[:], hash[:])
}

// delta is the primary's side of an api.PairDelta.
type delta struct {
	stamps      map[string]*api.PairStamp // of the save records, as of the last update
	digest      recordDigest              // of stamps
	partnerKeys map[string]struct{}       // the deletion of one of these needs a tombstone
}

// setStamp records the present state of key. stamp is nil if key is deleted.
func (d *delta) setStamp(key string, stamp *api.PairStamp) {
	if previous := d.stamps[key]; previous != nil {
		d.digest.toggleRecord(key, previous)
		delete(d.stamps, key)
	}
	if stamp != nil {
		d.digest.toggleRecord(key, stamp)
		d.stamps[key] = stamp
	}
}

// listRecords returns the records to store with page. completed is nil unless page completes a batch.
func (d *delta) listRecords(page []*api.PairRecord, head *api.PairStamp, completed *api.PairDelta) (records []*api.PairRecord) {
	for _, record := range page {
		if _, needsTombstone := d.partnerKeys[string(record.GetKey())]; needsTombstone && record.GetDelete() {
			records = append(records, &api.PairRecord{Key: append([]byte(tombstonePrefix), record.GetKey()...), Stamp: head, IsDraftMissing: true})
		}
	}
	if completed == nil {
		return append(records, &api.PairRecord{Key: []byte(deltaKey), Delete: true})
	}
	return append(records, &api.PairRecord{Key: []byte(deltaKey), Value: wire.MustMarshal(completed), IsDraftMissing: true})
}
