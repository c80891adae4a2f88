// Package namespace holds the rules for names: folding, limits, sharding and directory IDs.
//
// It reads no clock and performs no I/O.
//
// Invariant: FoldName, SelectShard and DeriveDirectoryID are part of the stored format.
package namespace

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"
	"unicode/utf8"
	"unsafe"

	"leasefs/api"
	"leasefs/internal/core/identifier"
)

// Limits on names and inodes.
const (
	MaxNameBytes          = 255
	MaxSymlinkBytes       = 4095
	MaxXattrValueBytes    = 64 << 10
	MaxXattrBytesPerInode = 256 << 10
	MaxFileBytes          = 1 << 44
	MaxGroupMutations     = 128
)

// RootID is the directory ID of the root.
const RootID = "root"

// ImportOffice is the office of the user in the entries that an import writes.
const ImportOffice = "central-import"

// RootKey is the name that holds the root's attributes once they have been changed.
var RootKey = Key{DirectoryID: "superblock", Name: "root"}

// Errors of ValidateName.
var (
	ErrNameTooLong = errors.New("name is too long")
	ErrInvalidName = errors.New("invalid name")
)

// Key is the comparable form of api.Key. An empty Name is the key of the directory lease.
type Key struct {
	DirectoryID string
	Name        string
}

// NewKey returns the key of spelling in a directory.
func NewKey(directoryID, spelling string) Key {
	return Key{DirectoryID: directoryID, Name: FoldName(spelling)}
}

// DecodeKey converts from the wire form.
func DecodeKey(key *api.Key) Key {
	return Key{DirectoryID: key.GetDirectoryId(), Name: key.GetName()}
}

// Encode converts to the wire form.
func (k Key) Encode() *api.Key { return &api.Key{DirectoryId: k.DirectoryID, Name: k.Name} }

// String returns a form that sorts the names of one directory together.
func (k Key) String() string { return k.DirectoryID + "/" + k.Name }

// Compare orders keys by directory ID, then name.
func (k Key) Compare(other Key) int {
	return cmp.Or(cmp.Compare(k.DirectoryID, other.DirectoryID), cmp.Compare(k.Name, other.Name))
}

// ValidateName checks that spelling can name a directory entry.
func ValidateName(spelling string) error {
	switch {
	case len(spelling) > MaxNameBytes:
		return fmt.Errorf("%w: %d bytes exceed the limit of %d", ErrNameTooLong, len(spelling), MaxNameBytes)
	case !utf8.ValidString(spelling):
		return fmt.Errorf("%w: %q is not UTF-8", ErrInvalidName, spelling)
	case spelling == "" || spelling == "." || spelling == ".." || strings.ContainsAny(spelling, "/\x00"):
		return fmt.Errorf("%w: %q", ErrInvalidName, spelling)
	}
	return nil
}

// SelectShard returns the shard that holds the names inside a directory.
func SelectShard(directoryID string, shardCount uint32) uint32 {
	return crc32.ChecksumIEEE(unsafe.Slice(unsafe.StringData(directoryID), len(directoryID))) % shardCount // a conversion would allocate
}

// DeriveDirectoryID returns the ID of a directory created at key. Offices that create the same
// directory while they are cut off derive the same ID, so their files meet in one directory.
func DeriveDirectoryID(key Key, directoryGeneration uint64) string {
	return identifier.Derive(key.DirectoryID, key.Name, strconv.FormatUint(directoryGeneration, 10))
}
