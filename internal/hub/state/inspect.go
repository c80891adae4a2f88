package state

import (
	"fmt"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// ScanAllVersions visits every head, then every other version, until visit returns false.
func (v RetentionView) ScanAllVersions(visit func(version *api.Entry, isHead bool) bool) {
	isRunning := true
	scanRecords(v.View, prefixName, prefixName, func(key string, record *api.NameRecord) bool {
		isRunning = visit(completeEntry(splitKey(prefixName, key), record.Head, 0), true)
		return isRunning
	})
	scanRecords(v.View, prefixVersion, prefixVersion, func(key string, record *api.VersionRecord) bool {
		return isRunning && visit(completeEntry(splitKey(prefixVersion, key[:len(key)-8]), record.Version, 0), false)
	})
}

// CheckVersion returns the first way in which a version contradicts the other records of its shard.
func (v RetentionView) CheckVersion(version *api.Entry, isHead bool) error {
	key := namespace.DecodeKey(version.Key)
	if last := v.getName(key).LastVersionNumber; version.VersionNumber > last && !isListedCopy(version) {
		return fmt.Errorf("version number %d is above the name's last, %d", version.VersionNumber, last)
	}
	if last := v.getShard().LastFence; version.Fence > last {
		return fmt.Errorf("fence %d is above the shard's last, %d", version.Fence, last)
	}
	if version.Inode == nil {
		return nil
	}
	if isHead && namespace.IsDirectory(version.Inode) && key != namespace.RootKey {
		if link := v.GetLink(version.Inode.FileId); link.GetParentId() != key.DirectoryID {
			return fmt.Errorf("the directory index has the parent %q, expected %q", link.GetParentId(), key.DirectoryID)
		}
	}
	return nil
}
