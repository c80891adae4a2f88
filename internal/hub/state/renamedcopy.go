package state

import (
	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

// IsReplacedByCopy reports whether original stands for its copy in the set setID, which is no longer there: a user has
// renamed the copy over original, or has deleted it after original got its bytes or any other new ones.
func (v CopyView) IsReplacedByCopy(setID string, original namespace.Key) (isReplaced bool) {
	conflict := v.getConflict(identifier.Derive(setID, original.Name))
	if conflict == nil {
		return false
	}
	copyKey, head := namespace.DecodeKey(conflict.Copy), v.getName(original).Head
	copyHead := v.getName(copyKey).Head
	if copyHead.Inode != nil { // a file that a user has created in its place replaces the original too
		return copyHead.ConflictId != ""
	}
	if v.isDeletedByBranch(copyKey, copyHead) {
		return false
	}
	if renamedTo := copyHead.RenamedTo; renamedTo != nil && v.newKey(renamedTo.DirectoryId, renamedTo.Name) == original {
		return true
	}
	v.History().ScanWithExpired(copyKey, 0, func(version *api.Entry, _ bool) bool {
		isReplaced = !version.Expired && haveEqualBytes(version.Inode, head.Inode)
		if version.ConflictId == conflict.Id && !isReplaced {
			isReplaced = v.History().FindHeadAt(original, version.CommitTime).GetInode().GetContentId() != head.Inode.GetContentId()
		}
		return !isReplaced && version.ConflictId != conflict.Id
	})
	return isReplaced
}
