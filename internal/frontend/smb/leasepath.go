package smb

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"leasefs/internal/frontend/clientcache"
)

// Samba refuses an open whose lease key it has recorded for another file or path. The exception is the same path in a share
// with another root, as in a share for home directories: it then breaks the lease, and opens the file without one.

// otherShareRoot selects that exception. It precedes the share's real root.
const otherShareRoot = "/renamed"

// A value of leases.tdb has the number of its files, a fixed part for each, and then their strings in NDR.
const (
	leaseFileCount     = 20
	leaseFiles         = 24
	leaseFileBytes     = fileIDBytes + 4*leaseStringCount
	fileIDBytes        = 24
	leaseStringCount   = 3  // the share's root, the path and the stream, each of which may be null
	stringHeaderBytes  = 12 // the capacity, the offset and the length
	shareRootIndex     = 0
	relativePathIndex  = 1
	stringLengthOffset = 8
)

// leaseRecord is a decoded value of leases.tdb.
type leaseRecord struct {
	fixedPart []byte
	strings   [][leaseStringCount][]byte // by file; with the terminating NUL, or nil
}

func decodeLeaseRecord(value []byte) (*leaseRecord, error) {
	malformed := fmt.Errorf("a record of leases.tdb with %d bytes does not match its counts", len(value))
	if len(value) < leaseFiles || int(binary.LittleEndian.Uint32(value[leaseFileCount:])) > (len(value)-leaseFiles)/leaseFileBytes {
		return nil, malformed
	}
	record := &leaseRecord{strings: make([][leaseStringCount][]byte, binary.LittleEndian.Uint32(value[leaseFileCount:]))}
	offset := leaseFiles + leaseFileBytes*len(record.strings)
	record.fixedPart = value[:offset]
	for fileIndex := range record.strings {
		for index := range leaseStringCount {
			if binary.LittleEndian.Uint32(value[leaseFiles+leaseFileBytes*fileIndex+fileIDBytes+4*index:]) == 0 {
				continue
			}
			start := offset + -offset&3 + stringHeaderBytes
			if start > len(value) {
				return nil, malformed
			}
			if offset = start + int(binary.LittleEndian.Uint32(value[start-stringHeaderBytes+stringLengthOffset:])); offset > len(value) {
				return nil, malformed
			}
			record.strings[fileIndex][index] = value[start:offset]
		}
	}
	if !bytes.Equal(record.encode(), value) {
		return nil, malformed
	}
	return record, nil
}

func (r *leaseRecord) encode() []byte {
	value := slices.Clone(r.fixedPart)
	for _, texts := range r.strings {
		for _, text := range texts {
			if text != nil {
				value, _ = binary.Append(append(value, make([]byte, -len(value)&3)...), binary.LittleEndian, []uint32{uint32(len(text)), 0, uint32(len(text))})
				value = append(value, text...)
			}
		}
	}
	return value
}

// ChangeLeasePath implements clientcache.Server.
func (s *Server) ChangeLeasePath(grant clientcache.Grant, change func(*clientcache.LeasePath)) error {
	table, _ := s.getGrantTable()
	if table == nil {
		return clientcache.ErrNotRunning
	}
	var decodeErr error
	err := table.leases.Update([]byte(grant.LeaseKey), func(value []byte) []byte {
		var record *leaseRecord
		if record, decodeErr = decodeLeaseRecord(value); decodeErr != nil {
			return value
		}
		record.changePath(table.encodeKey(grant.Inode), change)
		return record.encode()
	})
	if err == nil {
		err = decodeErr
	}
	return err
}

// changePath does nothing if the record lacks the file with encodedID.
func (r *leaseRecord) changePath(encodedID []byte, change func(*clientcache.LeasePath)) {
	for index := range r.strings {
		texts := &r.strings[index]
		if !bytes.HasPrefix(r.fixedPart[leaseFiles+leaseFileBytes*index:], encodedID) || texts[shareRootIndex] == nil || texts[relativePathIndex] == nil {
			continue
		}
		shareRoot, isFormer := bytes.CutPrefix(texts[shareRootIndex], []byte(otherShareRoot))
		recorded := clientcache.LeasePath{Path: string(bytes.TrimSuffix(texts[relativePathIndex], []byte{0})), IsFormer: isFormer}
		changed := recorded
		if change(&changed); changed == recorded {
			continue
		}
		if texts[shareRootIndex], texts[relativePathIndex] = shareRoot, []byte(changed.Path+"\x00"); changed.IsFormer {
			texts[shareRootIndex] = slices.Concat([]byte(otherShareRoot), shareRoot)
		}
	}
}
