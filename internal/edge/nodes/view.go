package nodes

import (
	"cmp"
	"slices"

	"leasefs/api"
	"leasefs/internal/edge/content"
)

// View is the published state of a name in this office.
type View struct {
	Inode         *api.Inode // nil if the name does not exist
	PendingDraft  *api.Draft // the bytes of a file, if they are not in Inode
	VersionID     string
	Entry         *api.Entry // the committed state that the view derives from; nil if it is unknown
	IsUncommitted bool
	IsRejected    bool // entry is a session's save that the hub has kept only as a conflict copy
}

// FindXattr returns the index of an extended attribute, or the one at which it would be inserted.
func FindXattr(inode *api.Inode, name string) (index int, isFound bool) {
	return slices.BinarySearchFunc(inode.GetXattrs(), name, func(xattr *api.Xattr, name string) int { return cmp.Compare(xattr.GetName(), name) })
}

// IsOwnChange reports whether this office has committed entry, and not as a conflict copy.
func (t *Table) IsOwnChange(entry *api.Entry) bool {
	return entry.GetUser().GetOffice() == t.config.Office && entry.GetConflictId() == ""
}

// GetSize returns the size of a file, or the length of a symlink's target.
func (v View) GetSize() uint64 {
	if v.Inode.GetKind() == api.Kind_KIND_SYMLINK {
		return uint64(len(v.Inode.GetSymlinkTarget()))
	}
	if v.IsUncommitted || v.PendingDraft != nil {
		return v.PendingDraft.GetSize()
	}
	return v.Inode.GetContent().GetSize()
}

// GetDraft returns the bytes of a file, and nil for any other kind.
func (v View) GetDraft() *api.Draft {
	if v.IsUncommitted || v.PendingDraft != nil || v.Inode.GetKind() != api.Kind_KIND_FILE {
		return v.PendingDraft
	}
	return content.NewDraft(v.Inode.GetContent())
}

// GetContentID also identifies a symlink or an imported file.
func GetContentID(inode *api.Inode) string { return cmp.Or(inode.GetContentId(), inode.GetFileId()) }

// IsAuthor reports whether the user uid of this office has saved the contents of inode.
func (t *Table) IsAuthor(uid uint32, inode *api.Inode) bool {
	return inode.GetAuthor().GetOffice() == t.config.Office && inode.GetAuthor().GetUid() == uid
}
