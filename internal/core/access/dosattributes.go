package access

import (
	"bytes"
	"encoding/binary"
	"slices"

	"leasefs/api"
)

// DOSXattrName is where Samba stores a file's DOS attributes. Its NDR encoding has a string, the version twice in 16 bits,
// the valid flags and the attributes, each aligned to its size. The creation time follows at an offset that depends on the version.
const DOSXattrName = "user.DOSATTRIB"

const (
	dosReadOnlyBit, dosHiddenBit, dosOfflineBit = 0x1, 0x2, 0x1000
	// The valid flags.
	hasAttributesFlag, hasCreationTimeFlag = 0x1, 0x10

	firstVersionWithFlags = 3
	// unixEpochFileTime is 1970 in the units of Windows, 100 ns since 1601.
	unixEpochFileTime = 116444736000000000
)

// creationTimeOffsets count from the attributes, by version.
var creationTimeOffsets = map[uint16]int{3: 24, 4: 12, 5: 4}

// locateDOSAttributes returns the offset of the attributes in value, or 0 if it has none.
func locateDOSAttributes(value []byte) (offset int, version uint16) {
	versionOffset := (bytes.IndexByte(value, 0) + 2) &^ 1
	if offset = (versionOffset+4+3)&^3 + 4; len(value) < offset+4 {
		return 0, 0
	} else if version = binary.LittleEndian.Uint16(value[versionOffset:]); version < firstVersionWithFlags {
		return 0, 0
	}
	return offset, version
}

// locateCreationTime returns the part of value that has a valid creation time, or nil.
func locateCreationTime(value []byte) []byte {
	offset, version := locateDOSAttributes(value)
	timeOffset, isKnown := creationTimeOffsets[version]
	if !isKnown || len(value) < offset+timeOffset+8 || binary.LittleEndian.Uint32(value[offset-4:])&hasCreationTimeFlag == 0 {
		return nil
	}
	return value[offset+timeOffset:][:8]
}

func findDOSXattr(inode *api.Inode) (index int, value []byte) {
	if index = slices.IndexFunc(inode.GetXattrs(), func(xattr *api.Xattr) bool { return xattr.GetName() == DOSXattrName }); index >= 0 {
		value = inode.Xattrs[index].GetValue()
	}
	return index, value
}

// HasReadOnlyAttribute reports whether an SMB client has marked a file as read-only.
func HasReadOnlyAttribute(inode *api.Inode) bool {
	return inode.GetKind() == api.Kind_KIND_FILE && hasDOSAttribute(inode, dosReadOnlyBit)
}

// HasHiddenAttribute reports whether an SMB client has marked a file or a directory as hidden.
func HasHiddenAttribute(inode *api.Inode) bool { return hasDOSAttribute(inode, dosHiddenBit) }

func hasDOSAttribute(inode *api.Inode, bit uint32) bool {
	_, value := findDOSXattr(inode)
	offset, _ := locateDOSAttributes(value)
	return offset > 0 && binary.LittleEndian.Uint32(value[offset:])&bit != 0
}

// CopyCreationTime gives inode the creation time of source, also the one that Samba has stored for inode.
func CopyCreationTime(inode, source *api.Inode) {
	inode.BirthTime = source.GetBirthTime()
	index, value := findDOSXattr(inode)
	value = slices.Clone(value)
	if field := locateCreationTime(value); field != nil {
		_, sourceValue := findDOSXattr(source)
		if copy(field, locateCreationTime(sourceValue)) == 0 {
			binary.LittleEndian.PutUint64(field, uint64(source.GetBirthTime()/100+unixEpochFileTime))
		}
		inode.Xattrs = slices.Clone(inode.Xattrs)
		inode.Xattrs[index] = &api.Xattr{Name: DOSXattrName, Value: value}
	}
}

// SetOfflineAttribute returns a value of DOSXattrName with or without that attribute. value is nil for a file that has none.
func SetOfflineAttribute(value []byte, isOffline bool) []byte {
	if value == nil && isOffline {
		value = []byte{2: 5, 4: 5, 8: hasAttributesFlag, 23: 0} // version 5
	}
	offset, _ := locateDOSAttributes(value)
	if offset == 0 || (binary.LittleEndian.Uint32(value[offset:])&dosOfflineBit != 0) == isOffline {
		return value
	}
	value = slices.Clone(value)
	binary.LittleEndian.PutUint32(value[offset:], binary.LittleEndian.Uint32(value[offset:])^dosOfflineBit)
	return value
}
