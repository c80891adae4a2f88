package fuse

import (
	"errors"
	"math"
	"slices"
	"strings"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"

	"leasefs/internal/core/access"
	"leasefs/internal/core/access/ntacl"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/frontend/fuse/smbd"
)

// Samba checks a client's rights when it opens a file, and leaves some requests to the file's mode, which admits
// everybody. This file has the checks that it omits. docs/permissions.md lists them.

// streamPrefix starts the name of the extended attribute in which Samba stores a named stream.
const streamPrefix = "user.DosStream."

// openForSambaUser serves a write-open. Samba lets a handle that may only append write anywhere, and
// overwrites a read-only file for a client that asks for no right to write.
func (g *accessGuard) openForSambaUser(cancel <-chan struct{}, in *gofuse.OpenIn, out *gofuse.OpenOut) gofuse.Status {
	attributes, err := g.fileSystem.GetAttributes(filesystem.NodeID(in.NodeId))
	if err != nil {
		return g.errnos.convertError(g.requests.parseRequest(cancel, &in.InHeader), err)
	}
	if access.HasReadOnlyAttribute(attributes.Inode) {
		return gofuse.EACCES
	}
	status := g.adapter.Open(cancel, in, out)
	if status.Ok() && !g.rights.mayHaveOpenedWith(&in.InHeader, attributes.Inode, ntacl.WriteData) && g.rights.hasSambaRights(&in.InHeader, attributes.Inode, ntacl.AppendData) {
		g.files.get(out.Fh).protectedBytes = attributes.Size
	}
	return status
}

func (g *accessGuard) Write(cancel <-chan struct{}, in *gofuse.WriteIn, data []byte) (uint32, gofuse.Status) {
	if in.Offset < g.files.get(in.Fh).protectedBytes {
		return 0, gofuse.EACCES
	}
	return g.adapter.Write(cancel, in, data)
}

// checkSambaOwner refuses a change of owner by a user who is no administrator and whom the file's mode does not admit.
// Samba makes that change as root, for any user to whom the ACL gives the right. The request does not show that user's groups.
func (g *accessGuard) checkSambaOwner(cancel <-chan struct{}, in *gofuse.SetAttrIn) gofuse.Status {
	uid, isSet := in.GetUID()
	if !isSet || !g.requests.isSambaThread(in.Pid) {
		return gofuse.OK
	}
	file, err := g.fileSystem.GetAttributes(filesystem.NodeID(in.NodeId))
	authorUID := g.smbd.FindAuthor(in.Pid, in.Caller.Uid)
	if err != nil || uid == file.Inode.GetUid() || authorUID == file.Inode.GetUid() {
		return g.errnos.convertError(g.requests.parseRequest(cancel, &in.InHeader), err)
	}
	isAdmitted := func(gids ...uint32) bool {
		return access.Allows(omitACL(file.Inode), access.User{UID: authorUID, GID: math.MaxUint32, Groups: gids}, access.Read|access.Write) ||
			slices.Contains(g.samba.ListUserSIDs(authorUID, gids), ntacl.Administrators)
	}
	if isAdmitted() && isAdmitted(file.Inode.GetGid()) || isAdmitted(g.samba.ListUserGroups(authorUID)...) { // mode 0666 needs no lookup
		return gofuse.OK
	}
	return gofuse.EACCES
}

// checkStreamRename precedes each read of an extended attribute. It fails the last read of a stream's rename if the write would be refused.
func (g *accessGuard) checkStreamRename(cancel <-chan struct{}, header *gofuse.InHeader, name string) gofuse.Status {
	if g.samba == nil || g.samba.ReportsStreamRenameErrors() || !g.samba.OwnsThread(header.Pid) {
		return gofuse.OK
	}
	read := smbd.XattrRead{Node: filesystem.NodeID(header.NodeId), Name: name}
	if !g.smbd.DetectStreamRename(header.Pid, read, strings.HasPrefix(name, streamPrefix), func() smbd.XattrRead {
		file, _ := g.fileSystem.GetAttributes(read.Node) // the read reports the error
		return smbd.XattrRead{Node: file.Parent, Name: ntacl.XattrName}
	}) {
		return gofuse.OK
	}
	if status := g.checker.checkSambaStream(header, streamPrefix, nil); !status.Ok() {
		return status
	}
	origin := g.requests.parseChangeRequest(cancel, header)
	origin.caller.Client, origin.caller.IsDryRun = g.requests.clients.identifyThread(origin.threadID), true
	if err := g.fileSystem.RemoveXattr(origin.caller, origin.node, name); !errors.Is(err, filesystem.ErrReady) {
		return g.errnos.convertNodeError(origin, err)
	}
	return gofuse.OK
}
