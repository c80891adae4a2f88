package fuse

import (
	gofuse "github.com/hanwen/go-fuse/v2/fuse"

	"leasefs/internal/core/access"
	"leasefs/internal/core/access/ntacl"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/frontend/fuse/procinfo"
)

// checkCopyLimits applies filesystem.Past.ReadCopyLimits, of which neither the kernel nor Samba knows. It precedes each
// request that reads the contents of node, or would lift those limits by renaming node or by making the caller its author.
func (g accessGuard) checkCopyLimits(header *gofuse.InHeader, node filesystem.NodeID) gofuse.Status {
	if header.Uid == g.ownerUID {
		return gofuse.OK
	}
	limits, err := g.fileSystem.ReadCopyLimits(header.Uid, node)
	if limits == nil {
		return g.convertError(g.parseRequest(nil, header), err)
	}
	user, isSamba := access.User{UID: header.Uid, GID: header.Gid, Groups: procinfo.ReadGroups(header.Pid)}, g.isSambaUser(header)
	for _, original := range limits.GetFiles() {
		if isSamba && g.mayHaveOpenedWith(header, original, ntacl.ReadData) { // Samba's token has more SIDs than user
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
