package fsck

import (
	"cmp"
	"errors"
	"fmt"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/state"
)

// maxDepth ends the walk along a cycle.
const maxDepth = 4096

type tree struct {
	links        *linkTable
	isIncomplete bool            // a shard is unreadable, so a missing link proves nothing
	isRestoring  map[string]bool // by directory ID: the hub has recorded that it must link the directory
}

func (t *tree) addLinks(view state.View) {
	for _, directoryID := range view.Directories().ListRestorations() {
		t.isRestoring[directoryID] = true
	}
	view.Retention().ScanAllVersions(func(version *api.Entry, isHead bool) bool {
		if inode := version.Inode; namespace.IsDirectory(inode) {
			if known, isKnown := t.links.getLink(inode.FileId); isHead {
				t.links.putLink(inode.FileId, link{version.Key.DirectoryId, inode.Name, known.count + 1})
			} else if !isKnown {
				t.links.putLink(inode.FileId, link{version.Key.DirectoryId, inode.Name, 0})
			}
		}
		return true
	})
}

// formatPath starts with a directory's ID if the directory has no known name.
func (t *tree) formatPath(version *api.Entry) string {
	path, directoryID := "/"+cmp.Or(version.Inode.GetName(), version.Key.Name), version.Key.DirectoryId
	for depth := 0; directoryID != namespace.RootID; depth++ {
		parent, isKnown := t.links.getLink(directoryID)
		if !isKnown || depth == maxDepth {
			return "<" + directoryID + ">" + path
		}
		path, directoryID = "/"+parent.spelling+path, parent.parentID
	}
	return path
}

// checkHead verifies that exactly one path leads to an existing name.
func (t *tree) checkHead(head *api.Entry) error {
	if head.Inode == nil || head.Hidden || namespace.DecodeKey(head.Key) == namespace.RootKey {
		return nil
	}
	if namespace.IsDirectory(head.Inode) {
		if own, _ := t.links.getLink(head.Inode.FileId); own.count > 1 {
			return fmt.Errorf("the directory has %d names", own.count)
		}
	}
	for directoryID, depth := head.Key.DirectoryId, 0; directoryID != namespace.RootID && !t.isIncomplete; depth++ {
		parent, _ := t.links.getLink(directoryID)
		if parent.count == 0 && t.isRestoring[directoryID] {
			return nil
		}
		if parent.count == 0 || depth == maxDepth {
			return errors.New("no path leads to it from the root")
		}
		directoryID = parent.parentID
	}
	return nil
}
