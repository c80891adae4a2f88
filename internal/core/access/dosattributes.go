package access

import (
	"bytes"
	"encoding/binary"

	"leasefs/api"
)

// DOSXattrName is where Samba stores a file's DOS attributes.
const DOSXattrName = "user.DOSATTRIB"

// HasReadOnlyAttribute reports whether an SMB client has marked a file as read-only.
func HasReadOnlyAttribute(inode *api.Inode) bool {
	const readOnlyBit, firstVersionWithFlags = 0x1, 3
	for _, xattr := range inode.GetXattrs() {
		if xattr.GetName() != DOSXattrName || inode.GetKind() != api.Kind_KIND_FILE {
			continue
		}
		// The NDR encoding has a string, the version twice in 16 bits, the valid flags and the attributes, each aligned to its size.
		value := xattr.GetValue()
		versionOffset := (bytes.IndexByte(value, 0) + 2) &^ 1
		attributesOffset := (versionOffset+4+3)&^3 + 4
		return len(value) >= attributesOffset+4 && binary.LittleEndian.Uint16(value[versionOffset:]) >= firstVersionWithFlags &&
			binary.LittleEndian.Uint32(value[attributesOffset:])&readOnlyBit != 0
	}
	return false
}
