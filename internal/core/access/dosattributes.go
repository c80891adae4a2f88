package access

import (
	"bytes"
	"encoding/binary"

	"leasefs/api"
)

// DOSXattrName is where Samba stores a file's DOS attributes.
const DOSXattrName = "user.DOSATTRIB"

const dosReadOnlyBit, dosHiddenBit = 0x1, 0x2

// HasReadOnlyAttribute reports whether an SMB client has marked a file as read-only.
func HasReadOnlyAttribute(inode *api.Inode) bool {
	return inode.GetKind() == api.Kind_KIND_FILE && hasDOSAttribute(inode, dosReadOnlyBit)
}

// HasHiddenAttribute reports whether an SMB client has marked a file or a directory as hidden.
func HasHiddenAttribute(inode *api.Inode) bool { return hasDOSAttribute(inode, dosHiddenBit) }

func hasDOSAttribute(inode *api.Inode, bit uint32) bool {
	const firstVersionWithFlags = 3
	for _, xattr := range inode.GetXattrs() {
		if xattr.GetName() != DOSXattrName {
			continue
		}
		// The NDR encoding has a string, the version twice in 16 bits, the valid flags and the attributes, each aligned to its size.
		value := xattr.GetValue()
		versionOffset := (bytes.IndexByte(value, 0) + 2) &^ 1
		attributesOffset := (versionOffset+4+3)&^3 + 4
		return len(value) >= attributesOffset+4 && binary.LittleEndian.Uint16(value[versionOffset:]) >= firstVersionWithFlags &&
			binary.LittleEndian.Uint32(value[attributesOffset:])&bit != 0
	}
	return false
}
