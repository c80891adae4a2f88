package share

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// HasContent reports whether target is known to have the bytes of inode already.
func (v *View) HasContent(target *Location, inode *api.Inode) bool {
	if current := target.GetInode(); current.GetKind() != api.Kind_KIND_FILE || inode.GetKind() != api.Kind_KIND_FILE {
		return current.GetKind() == inode.GetKind() && bytes.Equal(current.GetSymlinkTarget(), inode.GetSymlinkTarget())
	}
	label, err := v.FileSystem.GetLabel(target.Attributes.Node)
	if err != nil || label.IsUncommitted || target.Attributes.Size != inode.GetContent().GetSize() || !namespace.HaveEqualStreams(target.GetInode(), inode) {
		return false
	}
	if inode.GetContentId() != "" && target.Attributes.Inode.GetContentId() == inode.GetContentId() {
		return true
	}
	// An earlier restore made a new content ID for the same manifest.
	if committed := target.Attributes.Inode.GetContent(); committed != nil {
		return proto.Equal(committed, inode.GetContent())
	}
	head, err := v.ReadHead(target)
	return err == nil && proto.Equal(head.GetContent(), inode.GetContent())
}

// ReadHead returns the hub's version of target.
func (v *View) ReadHead(target *Location) (*api.Inode, error) {
	response, err := v.CallHub(&api.HubRequest{Body: &api.HubRequest_Lookup{Lookup: &api.LookupRequest{Key: target.GetKey()}}})
	inode := response.GetLookup().GetEntry().GetInode()
	if err == nil && inode == nil {
		err = target.WrapError(filesystem.ErrNotFound)
	}
	return inode, err
}
