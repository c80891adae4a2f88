package smb

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"

	"leasefs/internal/core/access/ntacl"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/frontend/clientcache"
)

// lastCachingMinorVersion is the last Samba 4 that is known to have the records of this file. A later one grants no leases.
const lastCachingMinorVersion = 22

// A value of locking.tdb has three nested headers, and then an entry for each handle.
// Each header has a fixed part that ends with a 32-bit count, and that many elements.
var lockingHeaders = []struct{ fixedBytes, elementBytes int }{
	{4, 32},  // the processes that watch the record
	{44, 24}, // the holders of its lock
	{4, 1},   // share_mode_data
}

// The offsets in a share_mode_entry.
const (
	entryProcessID  = 0
	entryOplockType = 32
	entryClientGUID = 36
	entryLeaseKey   = 56
	entryAccessMask = 72
	entryOpenID     = 100
	entryUID        = 108
	entryBytes      = 132
	guidBytes       = 16
)

// The bits of its oplock type.
const (
	oplockExclusive = 0x001
	oplockBatch     = 0x002
	oplockLevel2    = 0x004
	oplockLease     = 0x100
)

// The offsets in a value of leases.tdb.
const (
	leaseState         = 0
	leaseIsBreaking    = 4
	leaseRequiredState = 12
)

// queryRights are FILE_READ_ATTRIBUTES, READ_CONTROL and SYNCHRONIZE.
const queryRights ntacl.Rights = 0x80 | 0x20000 | 0x100000

// splitLockingHeaders splits a value of locking.tdb. A record that is being created or deleted ends after a header.
func splitLockingHeaders(value []byte) (headers [][]byte, entries []byte, err error) {
	for index, header := range lockingHeaders {
		if len(value) == 0 {
			break
		}
		size := header.fixedBytes
		if len(value) >= size {
			size += header.elementBytes * int(binary.LittleEndian.Uint32(value[size-4:]))
		}
		if len(value) < size {
			return nil, nil, fmt.Errorf("header %d of a record of locking.tdb has %d of %d bytes", index, len(value), size)
		}
		headers, value = append(headers, value[:size]), value[size:]
	}
	return headers, value, nil
}

// decodeShareEntries decodes a value of locking.tdb. Its grants lack the inode number, and the states of a lease.
func decodeShareEntries(value []byte) ([]clientcache.Grant, error) {
	_, value, err := splitLockingHeaders(value)
	if err != nil {
		return nil, err
	}
	if len(value)%entryBytes != 0 {
		return nil, fmt.Errorf("the entries of a record of locking.tdb have %d bytes, which is no multiple of %d", len(value), entryBytes)
	}
	var entries []clientcache.Grant
	for data := range slices.Chunk(value, entryBytes) {
		var entry clientcache.Grant
		entry.ProcessID, entry.OpenID = binary.LittleEndian.Uint64(data[entryProcessID:]), binary.LittleEndian.Uint64(data[entryOpenID:])
		rights := binary.LittleEndian.Uint32(data[entryAccessMask:])
		entry.UID, entry.MayDelete = binary.LittleEndian.Uint32(data[entryUID:]), rights&ntacl.Delete != 0
		switch oplockType := binary.LittleEndian.Uint16(data[entryOplockType:]); {
		case oplockType&oplockLease != 0:
			entry.IsLease, entry.LeaseKey = true, string(slices.Concat(data[entryClientGUID:][:guidBytes], data[entryLeaseKey:][:guidBytes]))
			entry.RetainedCache = identifyRetainedCache(data[entryLeaseKey:][:guidBytes])
		case oplockType&oplockBatch != 0:
			entry.State = clientcache.Read | clientcache.Write | clientcache.Handle
		case oplockType&oplockExclusive != 0:
			entry.State = clientcache.Read | clientcache.Write
		case oplockType&oplockLevel2 != 0:
			entry.State = clientcache.Read
		}
		entry.TargetState = entry.State
		entry.IsQueryOnly = rights&^queryRights == 0 && !entry.IsLease && entry.State == 0
		entries = append(entries, entry)
	}
	return entries, nil
}

// identifyRetainedCache returns "" unless leaseKey can be from Linux's client, whose keys are random UUIDs of RFC 4122.
func identifyRetainedCache(leaseKey []byte) filesystem.CacheID {
	if version, variant := leaseKey[6]>>4, leaseKey[8]>>6; version != 4 || variant != 2 {
		return ""
	}
	return filesystem.CacheID(hex.EncodeToString(leaseKey))
}

// decodeLeaseStates decodes a value of leases.tdb, which is empty if the lease has ended.
func decodeLeaseStates(value []byte) (state, targetState clientcache.State, err error) {
	switch {
	case len(value) == 0:
		return 0, 0, nil
	case len(value) <= leaseRequiredState:
		return 0, 0, fmt.Errorf("a record of leases.tdb has only %d bytes", len(value))
	case value[leaseIsBreaking] != 0:
		return clientcache.State(value[leaseState]), clientcache.State(value[leaseRequiredState]), nil
	}
	return clientcache.State(value[leaseState]), clientcache.State(value[leaseState]), nil
}
