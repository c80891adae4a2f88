package access

import (
	"leasefs/api"
	"leasefs/internal/core/access/ntacl"
	"leasefs/internal/core/namespace"
)

// Inherit gives a new file or directory the ACL that follows from that of directory. It is the only
// protection of the name, because an ACL does not keep users from passing through a directory.
func Inherit(inode, directory *api.Inode) {
	if HasACL(directory) {
		owner, group := ntacl.MakeUnixUserSID(inode.GetUid()), ntacl.MakeUnixGroupSID(inode.GetGid())
		setACL(inode, parseACL(directory).Inherit(owner, group, namespace.IsDirectory(inode)).Encode())
	}
}

func restrictACL(inode *api.Inode, limitACL []byte) {
	limit := &api.Inode{Kind: inode.GetKind(), Uid: inode.GetUid(), Gid: inode.GetGid(), Mode: inode.GetMode()}
	setACL(limit, limitACL)
	Restrict(inode, limit, inode.GetUid())
}
