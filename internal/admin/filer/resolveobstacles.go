package filer

// A name can be a file on one side of a document directory's conflict and a directory on the other. No commit turns one into the
// other, so keeping the copy first renames the original's entry. The resolution then removes it like any other that the copy lacks.

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/identifier"
)

// renameCommitTimeout outlasts the wait of a file set for further members.
const renameCommitTimeout = 45 * time.Second

// listObstacles returns the entries of the original that have the other kind in the copy.
func (c *Client) listObstacles(difference treeDifference) (obstacles []*location, err error) {
	for _, relativePath := range slices.Concat(difference.copyDirectories, difference.originalDirectories) {
		original, err := c.locateExisting(path.Join(difference.originalRoot, relativePath))
		if err == nil {
			_, err = c.locateExisting(path.Join(difference.copyRoot, relativePath))
		}
		if err == nil {
			obstacles = append(obstacles, original)
		} else if !errors.Is(err, filesystem.ErrNotFound) && !errors.Is(err, filesystem.ErrNotDirectory) {
			return nil, err
		}
	}
	return obstacles, nil
}

// resolveSet applies the resolution to members, the conflicts of one set.
func (r *resolution) resolveSet(members []*api.Conflict) error {
	var obstacles []*location
	var err error
	if r.keep == admin.KeepCopy {
		if obstacles, err = r.listObstacles(r.difference); err != nil {
			return err
		}
	}
	if len(obstacles) > 0 {
		err = r.resolveWithObstacles(members, obstacles)
	} else {
		err = r.applySet(members)
	}
	if err == nil {
		r.removeRejectedDirectories()
	}
	return err
}

// resolveWithObstacles renames obstacles, and renames them back unless the resolution may have taken effect.
func (r *resolution) resolveWithObstacles(members []*api.Conflict, obstacles []*location) error {
	if len(obstacles) == 0 {
		return r.reloadAndApplySet(members)
	}
	obstacle := obstacles[0]
	parent, temporaryName := obstacle.parent.attributes.Node, "replaced-"+identifier.Derive(members[0].GetId(), obstacle.path)
	if err := r.checkLink(obstacle); err != nil {
		return err
	}
	if err := r.fileSystem.Rename(r.fsCaller, parent, obstacle.name, parent, temporaryName, true); err != nil {
		return obstacle.wrapError(fmt.Errorf("nothing was done, because it cannot be renamed: %w", err))
	}
	err := r.waitForName(obstacle.parent, temporaryName)
	if err == nil {
		err = r.resolveWithObstacles(members, obstacles[1:])
	}
	if err == nil || errors.Is(err, filesystem.ErrUnconfirmed) || errors.Is(err, filesystem.ErrIncomplete) {
		return err
	}
	if made, locateErr := r.locateExisting(obstacle.path); locateErr == nil && made.isDirectory() {
		r.removeEmptyDirectories(made, true)
	}
	if renameErr := r.fileSystem.Rename(r.fsCaller, parent, temporaryName, parent, obstacle.name, true); renameErr != nil {
		return fmt.Errorf("%w; %q is now named %q, and renaming it back has failed: %w", err, "/"+obstacle.path, temporaryName, renameErr)
	}
	return err
}

// waitForName blocks until the hub has an entry with the folded name in directory.
func (r *resolution) waitForName(directory *location, name string) error {
	key := &api.Key{DirectoryId: directory.getDirectoryID(), Name: name}
	for deadline := time.Now().Add(renameCommitTimeout); time.Now().Before(deadline); time.Sleep(retryInterval) {
		response, err := r.callHub(&api.HubRequest{Body: &api.HubRequest_Lookup{Lookup: &api.LookupRequest{Key: key}}})
		if err != nil || response.GetLookup().GetEntry().GetInode() != nil {
			return err
		}
	}
	return fmt.Errorf("nothing was done, because the rename to %q was not committed within %s", name, renameCommitTimeout)
}

// reloadAndApplySet is applySet for the present state of shown, which must have the same contents under any names.
func (r *resolution) reloadAndApplySet(shown []*api.Conflict) error {
	shownContents := listContentIDs(shown, r.difference)
	members, _, err := r.findConflict(r.target.path)
	if err != nil {
		return err
	}
	if r.isOriginalRecreated, err = r.followRecreatedOriginal(members); err != nil {
		return err
	}
	if r.difference, err = r.compareTrees(members); err != nil {
		return err
	}
	if !slices.Equal(shownContents, listContentIDs(members, r.difference)) {
		return r.target.wrapError(errConflictChanged)
	}
	return r.applySet(members)
}

// listContentIDs returns the sorted content IDs of the files on both sides of a conflict.
func listContentIDs(members []*api.Conflict, difference treeDifference) (contentIDs []string) {
	var heads []*api.Entry
	for _, member := range members {
		heads = append(append(heads, member.GetOriginalHead(), member.GetCopyHead()), member.GetUnmatchedHeads()...)
	}
	for _, file := range slices.Concat(difference.copyFiles, difference.originalFiles) {
		heads = append(heads, file.head)
	}
	for _, head := range heads {
		if contentID := head.GetInode().GetContentId(); contentID != "" {
			contentIDs = append(contentIDs, contentID)
		}
	}
	slices.Sort(contentIDs)
	return slices.Compact(contentIDs)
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
