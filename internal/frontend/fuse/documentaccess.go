package fuse

import (
	gofuse "github.com/hanwen/go-fuse/v2/fuse"

	"leasefs/internal/core/access"
	"leasefs/internal/core/access/ntacl"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/frontend/fuse/procinfo"
)

// checkDocumentLimits applies filesystem.Past.ReadDocumentLimits, of which neither the kernel nor Samba knows. It precedes each
// request that reads the contents of node, or would lift those limits by renaming node or by making the caller its author.
func (g accessGuard) checkDocumentLimits(header *gofuse.InHeader, node filesystem.NodeID) gofuse.Status {
	if header.Uid == g.ownerUID {
		return gofuse.OK
	}
	limits := g.fileSystem.ReadDocumentLimits(header.Uid, node)
	if limits == nil {
		return gofuse.OK
	}
	user, isSamba := access.User{UID: header.Uid, GID: header.Gid, Groups: procinfo.ReadGroups(header.Pid)}, g.isSambaUser(header)
	for _, document := range limits.GetFiles() {
		if isSamba && !g.mayHaveOpenedWith(header, document, ntacl.ReadData) || !isSamba && !access.AllowsRights(document, user, ntacl.ReadData) {
			return gofuse.EACCES
		}
	}
	if !access.CanReach(limits, user) {
		return gofuse.EACCES
	}
	return gofuse.OK
}
