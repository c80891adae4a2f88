package resolve

import (
	"errors"
	"math"
	"path"
	"slices"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/filer/restore"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// treeDifference has the contents of the directories without a conflict. Its other paths are relative to the two roots.
type treeDifference struct {
	copyRoot, originalRoot   string
	copyFiles, originalFiles []treeFile
	// These exist on one side only. Each follows its parent.
	copyDirectories, originalDirectories []string
	comparedDirectories                  []string // all without a conflict
}

type treeFile struct {
	path string
	head *api.Entry
}

// findTreeRoots returns the paths of the document directories of members, the unresolved conflicts of one set, or "" for both.
func findTreeRoots(members []*api.Conflict) (copyRoot, originalRoot string) {
	if slices.ContainsFunc(members, isBesideModel) {
		return "", ""
	}
	minDepth := share.MaxPathDepth
	for _, member := range members {
		copied, original := path.Dir(member.GetCopyPath()), path.Dir(member.GetOriginalPath())
		for depth := 0; depth < minDepth && member.GetTreeId() != "" && member.GetCopyHead() != nil; depth++ {
			// A subdirectory of the original may have been moved anywhere.
			if namespace.IsConflictName(path.Base(copied)) && (depth == 0 || path.Dir(original) == path.Dir(copied) &&
				namespace.IsDocumentDirectory(namespace.FoldName(path.Base(original)))) {
				copyRoot, originalRoot, minDepth = copied, original, depth
			}
			copied, original = path.Dir(copied), path.Dir(original)
		}
	}
	return copyRoot, originalRoot
}

// compareTrees returns an empty difference unless members, the conflicts of one set, are a complete copy of a document directory or a model.
func (r *Resolver) compareTrees(members []*api.Conflict) (difference treeDifference, err error) {
	if slices.ContainsFunc(members, isBesideModel) && !slices.ContainsFunc(members, (*api.Conflict).GetIsSetIncomplete) {
		return r.compareModels(members)
	}
	if difference.copyRoot, difference.originalRoot = findTreeRoots(members); difference.copyRoot == "" || slices.ContainsFunc(members, (*api.Conflict).GetIsSetIncomplete) {
		return treeDifference{}, nil
	}
	hasConflict := map[string]bool{}
	for _, member := range members {
		hasConflict[namespace.FoldName(path.Dir(member.GetCopyPath()))] = true
	}
	for pending := []string{""}; len(pending) > 0; pending = pending[1:] {
		includesFiles := !hasConflict[namespace.FoldName(path.Join(difference.copyRoot, pending[0]))]
		if includesFiles {
			difference.comparedDirectories = append(difference.comparedDirectories, pending[0])
		}
		copyFiles, copyDirectories, err := r.readTreeDirectory(difference.copyRoot, pending[0], includesFiles)
		if err != nil {
			return treeDifference{}, err
		}
		originalFiles, originalDirectories, err := r.readTreeDirectory(difference.originalRoot, pending[0], includesFiles)
		if err != nil {
			return treeDifference{}, err
		}
		unmatched := subtractPaths(originalDirectories, copyDirectories)
		difference.copyFiles, difference.originalFiles = append(difference.copyFiles, copyFiles...), append(difference.originalFiles, originalFiles...)
		difference.copyDirectories = append(difference.copyDirectories, subtractPaths(copyDirectories, originalDirectories)...)
		difference.originalDirectories, pending = append(difference.originalDirectories, unmatched...), append(append(pending, copyDirectories...), unmatched...)
	}
	return difference, nil
}

func subtractPaths(paths, others []string) []string {
	return slices.DeleteFunc(slices.Clone(paths), func(candidate string) bool {
		return slices.ContainsFunc(others, func(other string) bool { return share.IsSamePath(candidate, other) })
	})
}

// readTreeDirectory returns the subdirectories at relativePath in the document directory root, and the committed files if
// includesFiles is set. It returns nothing if there is no such directory.
func (r *Resolver) readTreeDirectory(root, relativePath string, includesFiles bool) (files []treeFile, subdirectories []string, err error) {
	defer r.view.ForgetSince(r.view.CountReferences())
	directory, err := r.view.Locate(path.Join(root, relativePath))
	if errors.Is(err, filesystem.ErrNotDirectory) {
		return nil, nil, nil
	} else if err != nil || !directory.IsDirectory() {
		return nil, nil, err
	}
	if err := r.view.CheckListing(directory.GetDirectoryID()); err != nil {
		return nil, nil, directory.WrapError(err)
	}
	entries, err := r.view.FileSystem.ReadDirectory(r.view.FsCaller, directory.Attributes.Node)
	if err != nil {
		return nil, nil, directory.WrapError(err)
	}
	for _, entry := range entries {
		if entry.Kind == api.Kind_KIND_DIRECTORY && namespace.IsDocumentSubdirectory(namespace.FoldName(entry.Name)) {
			subdirectories = append(subdirectories, path.Join(relativePath, entry.Name))
		}
	}
	if !includesFiles {
		return nil, subdirectories, nil
	}
	heads, err := r.history.ReadSetAtTime(namespace.SetID{DirectoryID: directory.GetDirectoryID()}, math.MaxInt64)
	for _, head := range heads {
		if name := head.GetKey().GetName(); !namespace.IsConflictName(name) && !r.view.Companions.IsLockFile(name) {
			files = append(files, treeFile{path.Join(relativePath, head.GetInode().GetName()), head})
		}
	}
	return files, subdirectories, err
}

// hasUnmatchedTreeFile reports whether members are the copy of a document directory whose original has a file that the copy lacks.
func (r *resolution) hasUnmatchedTreeFile(members []*api.Conflict) bool {
	copyRoot, _ := findTreeRoots(members)
	return copyRoot != "" && (len(r.difference.originalFiles) > 0 ||
		slices.ContainsFunc(r.listUnmatchedOriginals(members), func(head *api.Entry) bool { return !r.view.Companions.IsLockFile(head.GetKey().GetName()) }))
}

// addTreeDifference makes the directories without a conflict equal those of the copy.
func (r *resolution) addTreeDifference() error {
	difference := r.difference
	for _, file := range difference.originalFiles {
		if err := r.addRemoval(path.Join(difference.originalRoot, file.path), file.head); err != nil {
			return err
		}
	}
	for _, relativePath := range subtractPaths(difference.comparedDirectories, difference.copyDirectories) {
		directory, err := r.view.Locate(path.Join(difference.originalRoot, relativePath))
		if err == nil && directory.IsDirectory() {
			err = r.requireAbsence(directory, namespace.SetID{DirectoryID: directory.GetDirectoryID()}, map[string]bool{})
		}
		if err != nil {
			return err
		}
	}
	for _, file := range difference.copyFiles {
		directory, err := r.view.LocateExisting(path.Join(difference.copyRoot, path.Dir(file.path)))
		if err == nil {
			err = r.addLaterCopy(directory, path.Base(file.path), path.Join(difference.originalRoot, file.path))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// makeOriginalDirectory gives the original a directory that only the copy has.
func (r *resolution) makeOriginalDirectory(relativePath string) error {
	copied, err := r.view.LocateExisting(path.Join(r.difference.copyRoot, relativePath))
	if err != nil {
		return err
	}
	original, err := r.view.Locate(path.Join(r.difference.originalRoot, relativePath))
	if err != nil {
		return err
	}
	r.recordMissingDirectories(original)
	return restore.MakeDirectoryLike(r.view, r.history, original, copied)
}

// removeUnmatchedDirectories follows the changes of a resolution.
func (r *resolution) removeUnmatchedDirectories() {
	for _, relativePath := range slices.Backward(r.difference.originalDirectories) {
		if directory, err := r.view.LocateExisting(path.Join(r.difference.originalRoot, relativePath)); err == nil && r.keep == admin.KeepCopy {
			r.removeEmptyDirectories(directory, false)
		}
	}
}
