package share

import (
	"fmt"

	"golang.org/x/sys/unix"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// GetUser returns the caller's credentials.
func (v *View) GetUser() access.User {
	return access.User{UID: v.Caller.UID, GID: v.Caller.GID, Groups: v.Caller.Groups}
}

// checkExclusion refuses a directory of a share that excludes the office, also to root.
func (v *View) checkExclusion(directoryID string) error {
	if v.FileSystem.IsExcluded(directoryID) {
		return fmt.Errorf("%w: its share excludes the office %q", filesystem.ErrPermission, v.FileSystem.GetSummary().Office)
	}
	return nil
}

// CheckAccess applies the exclusion of a directory, the mode bits and the access control list. Only Samba can evaluate a list
// fully, so nobody but the owner may change an inode that has one.
func (v *View) CheckAccess(inode *api.Inode, bits uint32) error {
	if namespace.IsDirectory(inode) && inode.GetFileId() != "" {
		if err := v.checkExclusion(inode.GetFileId()); err != nil {
			return err
		}
	}
	return v.checkPermissions(inode, bits)
}

func (v *View) checkPermissions(inode *api.Inode, bits uint32) error {
	switch {
	case v.Caller.IsAdministrator():
	case bits&access.Write != 0 && inode.GetUid() != v.Caller.UID && access.HasACL(inode):
		return fmt.Errorf("%w: it has an access control list, so only its owner or root may do this", filesystem.ErrPermission)
	case !access.Allows(inode, v.GetUser(), bits):
		return filesystem.ErrPermission
	}
	return nil
}

// CheckLink checks that the caller may create or remove target. A restore ignores that the caller's own directory is
// read-only, because it recreates a directory with its final mode, and the caller could change that mode.
func (v *View) CheckLink(target *Location) error {
	directory := target.Parent.Attributes.Inode
	bits := uint32(access.Write | access.Search)
	if v.IsRestoring && directory.GetUid() == v.Caller.UID {
		bits = access.Search
	}
	if err := v.CheckAccess(directory, bits); err != nil {
		return target.Parent.WrapError(err)
	}
	if target.Attributes == nil || v.Caller.IsAdministrator() || target.Attributes.Inode.GetUid() == v.Caller.UID {
		return nil
	}
	if access.HasACL(target.Attributes.Inode) || directory.GetMode()&unix.S_ISVTX != 0 && directory.GetUid() != v.Caller.UID {
		return target.WrapError(filesystem.ErrPermission)
	}
	return nil
}
