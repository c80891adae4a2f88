package overlay

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"leasefs/api"
)

// aclXattr is where Samba's acl_xattr module keeps a file's security descriptor. Its version 3 is
// a header of 80 bytes and a self-relative descriptor whose offsets count from the header's start.
const (
	aclXattr         = "security.NTACL"
	aclVersion       = 3
	daclOffsetIndex  = 80 + 16
	aclHeaderBytes   = 8
	entryHeaderBytes = 8

	entryAllow      = 0
	flagInheritOnly = 0x08
)

// Every SMB user is a member of Everyone (S-1-1-0) and of Authenticated Users (S-1-5-11).
var universalSIDs = []string{"\x01\x01\x00\x00\x00\x00\x00\x01\x00\x00\x00\x00", "\x01\x01\x00\x00\x00\x00\x00\x05\x0b\x00\x00\x00"}

var littleEndian = binary.LittleEndian

func findACL(inode *api.Inode) *api.Xattr {
	if index := slices.IndexFunc(inode.GetXattrs(), func(xattr *api.Xattr) bool { return xattr.GetName() == aclXattr }); index >= 0 {
		return inode.GetXattrs()[index]
	}
	return nil
}

// restrictPermissions removes from inode the rights that latest does not grant.
func restrictPermissions(inode, latest *api.Inode) {
	if inode.GetKind() != latest.GetKind() {
		return
	}
	others := latest.GetMode() & 0o007
	allowed := others * 0o111
	if inode.GetUid() == latest.GetUid() {
		allowed = allowed&^0o700 | latest.GetMode()&0o700
	}
	if inode.GetGid() == latest.GetGid() {
		allowed = allowed&^0o070 | latest.GetMode()&0o070
	}
	inode.Mode &= allowed

	acl, latestACL := findACL(inode), findACL(latest)
	switch {
	case latestACL == nil || bytes.Equal(acl.GetValue(), latestACL.GetValue()):
	case acl == nil:
		inode.Xattrs = append(inode.Xattrs, latestACL)
		slices.SortFunc(inode.Xattrs, func(a, b *api.Xattr) int { return strings.Compare(a.GetName(), b.GetName()) })
	default:
		if intersection, isValid := intersectACLs(acl.GetValue(), latestACL.GetValue()); isValid {
			acl.Value = intersection
		} else {
			inode.Mode = 0
		}
	}
}

// accessEntry is an ACE.
type accessEntry struct {
	kind byte
	mask uint32
	body string // for an allowing entry, its SID
}

// parseDACL returns the entries that apply to the file itself.
func parseDACL(blob []byte) (entries []accessEntry, isValid bool) {
	if len(blob) < daclOffsetIndex+4 || littleEndian.Uint16(blob) != aclVersion {
		return nil, false
	}
	offset := int64(littleEndian.Uint32(blob[daclOffsetIndex:]))
	if offset == 0 { // a descriptor without a DACL admits everyone
		return []accessEntry{{kind: entryAllow, mask: math.MaxUint32, body: universalSIDs[0]}}, true
	}
	if offset+aclHeaderBytes > int64(len(blob)) {
		return nil, false
	}
	remainder := blob[offset+aclHeaderBytes:]
	for range littleEndian.Uint16(blob[offset+4:]) {
		if len(remainder) < entryHeaderBytes {
			return nil, false
		}
		size := int(littleEndian.Uint16(remainder[2:]))
		if size < entryHeaderBytes || size > len(remainder) {
			return nil, false
		}
		if remainder[1]&flagInheritOnly == 0 {
			entries = append(entries, accessEntry{kind: remainder[0], mask: littleEndian.Uint32(remainder[4:]), body: string(remainder[entryHeaderBytes:size])})
		}
		remainder = remainder[size:]
	}
	return entries, true
}

// intersectACLs returns first with a DACL that grants no more than either. Group membership is unknown
// here, so a right that one grants to a user and the other to that user's group is lost.
func intersectACLs(first, second []byte) (intersection []byte, isValid bool) {
	firstEntries, isFirstValid := parseDACL(first)
	secondEntries, isSecondValid := parseDACL(second)
	var denials, grants []accessEntry
	for _, entry := range slices.Concat(firstEntries, secondEntries) {
		if entry.kind != entryAllow {
			denials = append(denials, entry)
			continue
		}
		entry.mask = sumRights(firstEntries, entry.body) & sumRights(secondEntries, entry.body)
		if entry.mask != 0 && !slices.Contains(grants, entry) {
			grants = append(grants, entry)
		}
	}
	var body []byte
	for _, entry := range slices.Concat(denials, grants) {
		body = littleEndian.AppendUint16(append(body, entry.kind, 0), uint16(entryHeaderBytes+len(entry.body)))
		body = append(littleEndian.AppendUint32(body, entry.mask), entry.body...)
	}
	if !isFirstValid || !isSecondValid || aclHeaderBytes+len(body) > math.MaxUint16 {
		return nil, false
	}
	intersection = append(slices.Clone(first), make([]byte, -len(first)&3)...)
	littleEndian.PutUint32(intersection[daclOffsetIndex:], uint32(len(intersection)))
	const aclRevision = 2
	intersection = littleEndian.AppendUint16(append(intersection, aclRevision, 0), uint16(aclHeaderBytes+len(body)))
	intersection = littleEndian.AppendUint32(intersection, uint32(len(denials)+len(grants)))
	return append(intersection, body...), true
}

// sumRights returns what entries allow to every member of sid.
func sumRights(entries []accessEntry, sid string) (mask uint32) {
	for _, entry := range entries {
		if entry.kind == entryAllow && (entry.body == sid || slices.Contains(universalSIDs, entry.body)) {
			mask |= entry.mask
		}
	}
	return mask
}
