package vfs

import (
	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/edge/oplog"
)

// markPathLimits notes which directories keep users from each save, and so from its conflict copy.
func (fs *FileSystem) markPathLimits(records []*oplog.Record) {
	for _, record := range records {
		if record.Mutation.GetInode().GetKind() != api.Kind_KIND_FILE || record.Mutation.GetPathLimits() != nil {
			continue
		}
		var limits []*api.Inode
		for _, directory := range fs.listAncestorInodes(fs.directoryNodes[record.Key().DirectoryID]) {
			if len(limits) < access.MaxPathLimits {
				limits = access.AppendDirectoryLimit(limits, directory)
			}
		}
		if limits != nil {
			record.Mutation.PathLimits = &api.PathLimits{Directories: limits}
		}
	}
}
