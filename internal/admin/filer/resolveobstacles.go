package filer

// A name can be a file on one side of a document directory's conflict and a directory on the other. No commit turns one into the
// other, so a resolution that would have to is refused: it could not take effect whole.

import (
	"errors"
	"fmt"
	"path"
	"slices"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/core/filesystem"
)

// checkNoObstacle returns an error if an entry of the original has the other kind in the copy.
func (c *Client) checkNoObstacle(difference treeDifference) error {
	for _, relativePath := range slices.Concat(difference.copyDirectories, difference.originalDirectories) {
		original, err := c.locateExisting(path.Join(difference.originalRoot, relativePath))
		if err == nil {
			_, err = c.locateExisting(path.Join(difference.copyRoot, relativePath))
		}
		if err == nil {
			return fmt.Errorf("nothing was done, because %q is a file on one side of the conflict and a directory on the other; "+
				"rename or delete it, and repeat the command", "/"+original.path)
		} else if !errors.Is(err, filesystem.ErrNotFound) && !errors.Is(err, filesystem.ErrNotDirectory) {
			return err
		}
	}
	return nil
}

// resolveSet applies the resolution to members, the conflicts of one set.
func (r *resolution) resolveSet(members []*api.Conflict) error {
	if r.keep == admin.KeepCopy {
		if err := r.checkNoObstacle(r.difference); err != nil {
			return err
		}
	}
	err := r.applySet(members)
	if err == nil {
		r.removeRejectedDirectories()
	}
	return err
}

// removeRejectedDirectories removes the empty conflict copies that the hub has made of directories whose names were files in the original.
func (r *resolution) removeRejectedDirectories() {
	if len(r.difference.copyDirectories) == 0 {
		return
	}
	conflicts, _ := r.readConflicts(admin.ConflictsRequest{Path: r.difference.originalRoot})
	for _, conflict := range conflicts {
		isInCopy := slices.ContainsFunc(r.difference.copyDirectories, func(relativePath string) bool {
			return isSamePath(conflict.GetOriginalPath(), path.Join(r.difference.originalRoot, relativePath))
		})
		if !isInCopy {
			continue
		}
		if rejected, err := r.locateExisting(conflict.GetCopyPath()); err == nil && rejected.isDirectory() && r.checkLink(rejected) == nil {
			r.removeEmptyDirectories(rejected, true)
		}
	}
}
