package resolve

import (
	"cmp"
	"errors"
	"path"
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/filer/restore"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// listObstacles returns those of relativePaths that exist on both sides of the conflict.
func (r *resolution) listObstacles(relativePaths []string) (obstacles []string, err error) {
	for _, relativePath := range relativePaths {
		_, err := r.view.LocateExisting(path.Join(r.difference.originalRoot, relativePath))
		if err == nil {
			_, err = r.view.LocateExisting(path.Join(r.difference.copyRoot, relativePath))
		}
		if err == nil {
			obstacles = append(obstacles, relativePath)
		} else if !errors.Is(err, filesystem.ErrNotFound) && !errors.Is(err, filesystem.ErrNotDirectory) {
			return nil, err
		}
	}
	return obstacles, nil
}

// planFile returns the replacement of original by source. It may displace a directory that only the original has.
func (r *resolution) planFile(original *share.Location, source *api.Inode) (filesystem.Replacement, error) {
	if !original.IsDirectory() || !r.isInOriginal(r.difference.originalDirectories, original.Path) {
		return restore.PlanReplacement(r.view, r.history, original, source)
	}
	if err := r.view.CheckLink(original); err != nil {
		return filesystem.Replacement{}, err
	}
	absent := *original
	absent.Attributes = nil
	change, err := restore.PlanReplacement(r.view, r.history, &absent, source)
	change.DisplacesDirectory = true
	return change, err
}

// isInOriginal reports whether sharePath is one of relativePaths in the original.
func (r *resolution) isInOriginal(relativePaths []string, sharePath string) bool {
	return slices.ContainsFunc(relativePaths, func(relativePath string) bool {
		return share.IsSamePath(sharePath, path.Join(r.difference.originalRoot, relativePath))
	})
}

// findReplacedFiles sets replacedFiles.
func (r *resolution) findReplacedFiles() (err error) {
	if r.replacedFiles, err = r.listObstacles(r.difference.copyDirectories); err != nil {
		return err
	}
	r.difference.copyFiles = slices.DeleteFunc(slices.Clone(r.difference.copyFiles), func(file treeFile) bool {
		return r.isInReplacingDirectory(path.Join(r.difference.copyRoot, file.path))
	})
	return nil
}

// isInReplacingDirectory reports whether copyPath is, or is beneath, the copy's directory for one of replacedFiles.
func (r *resolution) isInReplacingDirectory(copyPath string) bool {
	return slices.ContainsFunc(r.replacedFiles, func(relativePath string) bool {
		return strings.HasPrefix(namespace.FoldName(path.Join("/", copyPath)+"/"), namespace.FoldName(path.Join("/", r.difference.copyRoot, relativePath)+"/"))
	})
}

// addReplacingDirectories turns the removal of each of replacedFiles into its replacement by the copy's directory.
func (r *resolution) addReplacingDirectories() error {
	for _, relativePath := range r.replacedFiles {
		original, err := r.view.LocateExisting(path.Join(r.difference.originalRoot, relativePath))
		if err != nil {
			return err
		}
		index := slices.IndexFunc(r.originalChanges, func(change filesystem.Replacement) bool {
			return change.Parent == original.Parent.Attributes.Node && share.IsSamePath(change.Name, original.Name) && change.Inode == nil && !change.IsKept
		})
		if index < 0 {
			return original.WrapError(errConflictChanged)
		}
		directory, err := r.planDirectory(relativePath)
		if err != nil {
			return err
		}
		change := &r.originalChanges[index]
		change.Name, change.Inode, change.Children = directory.Name, directory.Inode, directory.Children
	}
	return nil
}

// planDirectory returns a directory of the copy with all beneath it, and adds the removals of its files.
func (r *resolution) planDirectory(relativePath string) (filesystem.Replacement, error) {
	copied, err := r.view.LocateExisting(path.Join(r.difference.copyRoot, relativePath))
	if err != nil {
		return filesystem.Replacement{}, err
	}
	if err := r.view.CheckAccess(copied.GetInode(), access.Read|access.Search); err != nil {
		return filesystem.Replacement{}, copied.WrapError(err)
	}
	files, subdirectories, err := r.readTreeDirectory(r.difference.copyRoot, relativePath, true)
	if err != nil {
		return filesystem.Replacement{}, err
	}
	directory := filesystem.Replacement{Name: copied.GetInode().GetName(), Inode: copied.GetInode()}
	for _, file := range files {
		child, err := r.planMove(copied, file.head)
		if err != nil {
			return filesystem.Replacement{}, err
		}
		directory.Children = append(directory.Children, child)
	}
	for _, subdirectory := range subdirectories {
		child, err := r.planDirectory(subdirectory)
		if err != nil {
			return filesystem.Replacement{}, err
		}
		directory.Children = append(directory.Children, child)
	}
	return directory, nil
}

// planMove returns a new file with the version head of a file in directory, and adds the removal of that file unless it is a member.
func (r *resolution) planMove(directory *share.Location, head *api.Entry) (filesystem.Replacement, error) {
	copied, err := r.view.LocateChild(directory, head.GetInode().GetName())
	if err != nil {
		return filesystem.Replacement{}, err
	} else if copied.Attributes == nil {
		return filesystem.Replacement{}, copied.WrapError(errConflictChanged)
	}
	source, err := r.view.ReadHead(copied)
	if err == nil {
		err = cmp.Or(r.view.CheckLink(copied), r.history.CheckCopyLimits(copied))
	}
	if err != nil {
		return filesystem.Replacement{}, err
	}
	if !slices.ContainsFunc(r.copyChanges, func(change filesystem.Replacement) bool {
		return change.Parent == directory.Attributes.Node && share.IsSamePath(change.Name, copied.Name)
	}) {
		r.copyChanges = append(r.copyChanges, newRemoval(copied, head))
	}
	absent := *copied // the caller needs the rights to create such a file
	absent.Attributes = nil
	return restore.PlanReplacement(r.view, r.history, &absent, source)
}

// resolveSet applies the resolution to members, the conflicts of one set.
func (r *resolution) resolveSet(members []*api.Conflict) error {
	if r.keep == admin.KeepCopy {
		if err := r.findReplacedFiles(); err != nil {
			return err
		}
	}
	err := r.applySet(members)
	if err == nil {
		r.removeRejectedDirectories()
	}
	return err
}

// removeRejectedDirectories removes the empty conflict copies that the hub has made of directories whose names are files on the other side.
func (r *resolution) removeRejectedDirectories() {
	relativePaths := r.difference.copyDirectories
	if r.keep == admin.KeepCopy {
		relativePaths = slices.Concat(relativePaths, r.difference.originalDirectories)
	}
	if len(relativePaths) == 0 {
		return
	}
	conflicts, _ := r.view.ReadConflicts(admin.ConflictsRequest{Path: r.difference.originalRoot})
	for _, conflict := range conflicts {
		if !r.isInOriginal(relativePaths, conflict.GetOriginalPath()) {
			continue
		}
		if rejected, err := r.view.LocateExisting(conflict.GetCopyPath()); err == nil && rejected.IsDirectory() && r.view.CheckLink(rejected) == nil {
			r.removeEmptyDirectories(rejected, true)
		}
	}
}
