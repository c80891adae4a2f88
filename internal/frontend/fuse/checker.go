package fuse

import (
	"slices"
	"strings"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/access/ntacl"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/frontend/fuse/procinfo"
)

// accessChecker decides whether the user of a request may use a node.
type accessChecker struct {
	fileSystem filesystem.FileSystem
	requests   *requestParser
	errnos     *errorConverter
	rights     *sambaRights
	ownerUID   uint32
	admitsUser func(uid uint32) bool // nil admits all
}

func (c *accessChecker) isExempt(header *gofuse.InHeader) bool {
	return header.Uid == c.ownerUID || c.requests.isSambaThread(header.Pid)
}

// isSambaUser reports whether Samba has sent a request under the account of one of its clients.
func (c *accessChecker) isSambaUser(header *gofuse.InHeader) bool {
	return header.Uid != c.ownerUID && c.requests.isSambaThread(header.Pid)
}

// identifyUser reads the supplementary groups of a request's process only if one of inodes has an ACL.
func identifyUser(header *gofuse.InHeader, inodes ...*api.Inode) access.User {
	user := access.User{UID: header.Uid, GID: header.Gid}
	if slices.ContainsFunc(inodes, access.HasACL) {
		user.Groups = procinfo.ReadGroups(header.Pid)
	}
	return user
}

// checkRights with no rights checks only that the user is admitted to the mount.
func (c *accessChecker) checkRights(header *gofuse.InHeader, node uint64, rights ntacl.Rights) gofuse.Status {
	switch isAdmitted := c.admitsUser == nil || c.admitsUser(header.Uid); {
	case isAdmitted && rights == 0, c.isExempt(header):
		return gofuse.OK
	case !isAdmitted:
		return gofuse.EACCES
	}
	attributes, err := c.fileSystem.GetAttributes(filesystem.NodeID(node))
	if err == nil && !access.AllowsRights(attributes.Inode, identifyUser(header, attributes.Inode), rights) {
		return gofuse.EACCES
	}
	return c.errnos.convertError(c.requests.parseRequest(nil, header), err)
}

// checkCopyLimits applies filesystem.Past.ReadCopyLimits, of which neither the kernel nor Samba knows. It precedes each
// request that reads the contents of node, or would lift those limits by renaming node or by making the caller its author.
func (c *accessChecker) checkCopyLimits(header *gofuse.InHeader, node filesystem.NodeID) gofuse.Status {
	if header.Uid == c.ownerUID {
		return gofuse.OK
	}
	limits, err := c.fileSystem.ReadCopyLimits(header.Uid, node)
	if limits == nil {
		return c.errnos.convertError(c.requests.parseRequest(nil, header), err)
	}
	user, isSamba := access.User{UID: header.Uid, GID: header.Gid, Groups: procinfo.ReadGroups(header.Pid)}, c.isSambaUser(header)
	for _, original := range limits.GetFiles() {
		if isSamba && c.rights.mayHaveOpenedWith(header, original, ntacl.ReadData) { // Samba's token has more SIDs than user
			original = omitACL(original)
		} else if isSamba {
			return gofuse.EACCES
		}
		if !access.Allows(original, user, access.Read) {
			return gofuse.EACCES
		}
	}
	if !access.CanReach(limits, user) {
		return gofuse.EACCES
	}
	return gofuse.OK
}

// checkSambaStream precedes Samba's change of an extended attribute. It creates, empties and renames
// named streams for clients that may not write.
func (c *accessChecker) checkSambaStream(header *gofuse.InHeader, name string, value []byte) gofuse.Status {
	if !strings.HasPrefix(name, streamPrefix) || !c.isSambaUser(header) {
		return gofuse.OK
	}
	attributes, err := c.fileSystem.GetAttributes(filesystem.NodeID(header.NodeId))
	if err != nil {
		return c.errnos.convertError(c.requests.parseRequest(nil, header), err)
	}
	if access.HasReadOnlyAttribute(attributes.Inode) && attributes.Inode.GetUid() != header.Uid {
		return gofuse.EACCES
	}
	isAppend := slices.ContainsFunc(attributes.Inode.GetXattrs(), func(stream *api.Xattr) bool {
		return stream.GetName() == name && strings.HasPrefix(string(value), strings.TrimSuffix(string(stream.GetValue()), "\x00"))
	})
	if c.rights.mayHaveOpenedWith(header, attributes.Inode, ntacl.WriteData) || isAppend && c.rights.hasSambaRights(header, attributes.Inode, ntacl.AppendData) {
		return gofuse.OK
	}
	return gofuse.EACCES
}
