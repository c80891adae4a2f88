package state

// A directory's restriction must reach the copies that its documents have elsewhere. A subtree can be too large to search,
// so each shard lists such copies instead.

import (
	"strings"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/namespace"
)

// indexSeparatedCopy records the copy at key. separated may be nil.
func (c *change) indexSeparatedCopy(key namespace.Key, separated *api.SeparatedCopy) {
	for _, directoryID := range separated.GetDocumentDirectoryIds() {
		c.putRecord(joinParts(joinKey(prefixSeparated, key), directoryID), &api.SeparatedCopy{Copy: separated.Copy, DocumentDirectoryIds: []string{directoryID}})
	}
}

// ListSeparatedCopies returns a page of those that still exist: first the indexed ones, then the files in copies of document directories.
func (v View) ListSeparatedCopies(cursor []byte) (copies []*api.SeparatedCopy, next []byte) {
	addConflict := func(conflict *api.Conflict, directoryIDs ...string) {
		if head := v.getName(namespace.DecodeKey(conflict.Copy)).Head; v.isCopy(conflict, head) && !head.Hidden {
			copies = append(copies, &api.SeparatedCopy{Copy: v.describeCopy(conflict, head.Inode), DocumentDirectoryIds: directoryIDs, Permissions: access.ExtractPermissions(head.Inode)})
		}
	}
	if strings.HasPrefix(string(cursor), prefixConflict) {
		next = v.scanPage(prefixConflict, cursor, func(storedKey string, value []byte) bool {
			if conflict := decodeRecord[api.Conflict](storedKey, value); conflict.TreeId != "" {
				addConflict(conflict, conflict.Original.GetDirectoryId())
			}
			return false
		})
		return copies, next
	}
	next = v.scanPage(prefixSeparated, cursor, func(storedKey string, value []byte) bool {
		separated := decodeRecord[api.SeparatedCopy](storedKey, value)
		if conflict := v.getConflict(separated.Copy.ConflictId); conflict != nil {
			addConflict(conflict, separated.DocumentDirectoryIds...)
		} else if file := v.getName(namespace.DecodeKey(separated.Copy.Copy)).Head.Inode; file.GetFileId() == separated.Copy.FileId {
			separated.Permissions = access.ExtractPermissions(file)
			copies = append(copies, separated)
		}
		return false
	})
	if next == nil {
		next = []byte(prefixConflict)
	}
	return copies, next
}
