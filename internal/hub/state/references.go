package state

import (
	"hash/crc32"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// referenceSlotCount bounds the reference lists of a shard. A list replaces the one in its slot, so those of
// deleted documents need no collection. It is part of the format.
const referenceSlotCount = 8192

func formatReferenceKey(document namespace.Key) string {
	return joinNumber(prefixReferences, uint64(crc32.ChecksumIEEE([]byte(joinKey("", document)))%referenceSlotCount))
}

// GetReferences returns the reference list of document, or nil.
func (v View) GetReferences(document namespace.Key) *api.ReferenceList {
	if list := getRecord[api.ReferenceList](v, formatReferenceKey(document)); namespace.DecodeKey(list.GetDocument()) == document {
		return list
	}
	return nil
}

func (a *applier) storeReferences(list *api.ReferenceList) {
	a.putRecord(formatReferenceKey(namespace.DecodeKey(list.Document)), list)
}
