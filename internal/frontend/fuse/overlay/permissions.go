package overlay

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/namespace"
)

// maxFollowedRenames bounds the requests for one version's permissions.
const maxFollowedRenames = 16

// limitVersion returns the inode of version within the later permissions of its name, whose last file is latest, and
// within those of the same file under the names that it was renamed to.
func (h *history) limitVersion(version, latest *api.Entry) (*api.Inode, error) {
	inode, key := version.GetInode(), version.GetKey()
	if inode.GetFileId() == latest.GetInode().GetFileId() && h.findCachedHead(namespace.DecodeKey(key), present) != nil {
		return access.LimitVersion(inode, []*api.Entry{latest}), nil
	}
	for renameCount := 0; key != nil && renameCount <= maxFollowedRenames; renameCount++ {
		versions, err := h.fetchVersions(query{key: namespace.DecodeKey(key)})
		if err != nil {
			return nil, err
		}
		lastIndex := slices.IndexFunc(versions, func(other *api.Entry) bool { return other.GetInode().GetFileId() == inode.GetFileId() })
		limits := versions[:lastIndex+1]
		if renameCount > 0 {
			limits = limits[max(lastIndex, 0):]
		}
		if inode, key = access.LimitVersion(inode, limits), nil; lastIndex > 0 {
			key = versions[lastIndex-1].GetRenamedTo()
		}
	}
	if key != nil { // the file's later permissions are unknown
		inode.Mode &= 0o700
	}
	return inode, nil
}
