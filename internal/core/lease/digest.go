package lease

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"leasefs/internal/core/namespace"
)

// MaxDigestCount bounds the length of Digests.
const MaxDigestCount = 1024

// Digests summarizes a set of leases, so that two nodes can find where their sets differ. Each directory belongs to one element.
// The hash function is part of the control protocol.
type Digests []uint64

// SelectDigest returns the index of a directory's element, among a positive digestCount.
func SelectDigest(directoryID string, digestCount int) int {
	return int(xxhash.Sum64String(directoryID) % uint64(digestCount))
}

// AddLease adds a lease, in any order.
func (d Digests) AddLease(key namespace.Key, fence uint64) {
	var buffer [128]byte
	encoded := binary.LittleEndian.AppendUint64(buffer[:0], fence)
	d[SelectDigest(key.DirectoryID, len(d))] += xxhash.Sum64(append(append(append(encoded, key.DirectoryID...), '/'), key.Name...))
}

// MarkDifferent makes the element of a directory differ from that of any set. No lease has the fence 0.
func (d Digests) MarkDifferent(directoryID string) {
	d.AddLease(namespace.Key{DirectoryID: directoryID}, 0)
}
