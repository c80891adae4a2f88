// Package access decides who may use a file, and which permissions a file gets when the system makes it.
// A file's permissions are its owner, group, mode and Windows ACL. A user needs both the mode and the ACL
// to allow an operation. The owner could change both, and so counts as a user who has access.
//
// Invariant: the result of Restrict admits only users whom both of its inputs admit, and the user for whom it is made.
// Its results are deterministic, because the hub's state machine stores them.
package access

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/access/ntacl"
	"leasefs/internal/core/namespace"
)

// The bits of one class in a mode.
const (
	Read   = 0o4
	Write  = 0o2
	Search = 0o1
)

const (
	setGIDBit = 0o2000
	stickyBit = 0o1000
	ownerBits = 0o700
)

// User is a Unix account.
type User struct {
	UID, GID uint32
	Groups   []uint32 // supplementary; nil if unknown
}

// Allows reports whether the mode and the ACL of inode give user all of bits, which combines Read, Write and Search.
// As on Windows, an ACL does not restrict Search.
func Allows(inode *api.Inode, user User, bits uint32) bool {
	allowed := inode.GetMode()
	if inode.GetUid() == user.UID {
		allowed >>= 6
	} else if inode.GetGid() == user.GID || slices.Contains(user.Groups, inode.GetGid()) {
		allowed >>= 3
	}
	var rights ntacl.Rights
	if bits&Read != 0 {
		rights |= ntacl.ReadData
	}
	if bits&Write != 0 {
		rights |= ntacl.WriteData
	}
	return allowed&bits == bits && AllowsRights(inode, user, rights)
}

// AllowsRights reports whether the ACL of inode, if it has one, gives rights to user. It ignores the mode.
func AllowsRights(inode *api.Inode, user User, rights ntacl.Rights) bool {
	return !HasACL(inode) || inode.GetUid() == user.UID ||
		parseACL(inode).Allows(user.UID, append([]uint32{user.GID}, user.Groups...), user.Groups != nil, rights)
}

// AllowsRightsToAll is AllowsRights for every user.
func AllowsRightsToAll(inode *api.Inode, rights ntacl.Rights) bool {
	stranger := User{UID: math.MaxUint32, GID: math.MaxUint32}
	return AllowsRights(inode, stranger, rights) && (!HasACL(inode) || !parseACL(inode).HasDenial(rights))
}

// AllowsRemoval reports whether ACLs let user remove a name: by the right to delete any name of directory,
// or by the right to delete removed from a writable directory. It ignores the modes.
func AllowsRemoval(directory, removed *api.Inode, user User) bool {
	return HasACL(directory) && AllowsRights(directory, user, ntacl.DeleteChild) ||
		AllowsRights(removed, user, ntacl.Delete) && AllowsRights(directory, user, ntacl.WriteData)
}

func findACL(inode *api.Inode) (index int, isFound bool) {
	return slices.BinarySearchFunc(inode.GetXattrs(), ntacl.XattrName, func(xattr *api.Xattr, name string) int { return cmp.Compare(xattr.GetName(), name) })
}

// HasACL reports whether inode has a Windows ACL.
func HasACL(inode *api.Inode) bool {
	_, isFound := findACL(inode)
	return isFound
}

// GetACL returns the encoded descriptor of inode, or nil.
func GetACL(inode *api.Inode) []byte {
	if index, isFound := findACL(inode); isFound {
		return inode.GetXattrs()[index].GetValue()
	}
	return nil
}

// parseACL returns a descriptor that admits everybody if inode has none.
func parseACL(inode *api.Inode) ntacl.Descriptor {
	if !HasACL(inode) {
		return ntacl.Descriptor{Entries: []ntacl.Entry{{Mask: ntacl.AllRights, SID: ntacl.Everyone}}}
	}
	return ntacl.Parse(GetACL(inode))
}

func removeACL(inode *api.Inode) {
	if index, isFound := findACL(inode); isFound {
		inode.Xattrs = slices.Concat(inode.Xattrs[:index], inode.Xattrs[index+1:])
	}
}

// setACL closes inode to all but its owner instead if blob would exceed the size limits of extended attributes.
func setACL(inode *api.Inode, blob []byte) {
	removeACL(inode)
	totalBytes := len(ntacl.XattrName) + len(blob)
	for _, xattr := range inode.GetXattrs() {
		totalBytes += len(xattr.GetName()) + len(xattr.GetValue())
	}
	if len(blob) > namespace.MaxXattrValueBytes || totalBytes > namespace.MaxXattrBytesPerInode {
		inode.Mode &= ownerBits
		return
	}
	index, _ := findACL(inode)
	inode.Xattrs = slices.Concat(inode.Xattrs[:index], []*api.Xattr{{Name: ntacl.XattrName, Value: blob}}, inode.Xattrs[index:])
}

func copyACL(target, source *api.Inode) {
	if removeACL(target); HasACL(source) {
		setACL(target, GetACL(source))
	}
}

// CopyPermissions replaces the permissions of target with those of source.
func CopyPermissions(target, source *api.Inode) {
	target.Uid, target.Gid, target.Mode = source.GetUid(), source.GetGid(), source.GetMode()
	copyACL(target, source)
}

// HaveEqualPermissions compares the owners, groups, modes and encoded ACLs.
func HaveEqualPermissions(first, second *api.Inode) bool {
	return first.GetUid() == second.GetUid() && first.GetGid() == second.GetGid() && first.GetMode() == second.GetMode() &&
		HasACL(first) == HasACL(second) && bytes.Equal(GetACL(first), GetACL(second))
}
