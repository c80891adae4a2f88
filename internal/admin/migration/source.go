package migration

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"leasefs/api"
	"leasefs/internal/admin/central"
	"leasefs/internal/core/namespace"
)

const (
	sourceHashBytes = 8
	// mountPointMark follows the hash in the Inode.import_source of a directory on which a file system was mounted.
	mountPointMark = 1
)

// isImported reports whether an import wrote this version. A conflict copy only carries the name of its author.
func isImported(entry *api.Entry) bool {
	return central.IsWrittenByStore(entry) && entry.GetConflictId() == ""
}

// hashSource returns the Inode.import_source of the name at path. It is that of the folded name in the share, which is
// all that remains of a name that has left the source.
func hashSource(path string) []byte {
	digest := sha256.Sum256([]byte(namespace.FoldFormat5Name(path))) // stored hashes cannot be migrated
	return digest[:sourceHashBytes]
}

func isMountPoint(path string) bool {
	var status unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW, 0, &status) == nil && status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}

func wasMountPoint(inode *api.Inode) bool {
	source := inode.GetImportSource()
	return len(source) > sourceHashBytes && source[sourceHashBytes] == mountPointMark
}

// isUnmounted reports whether the directory at path is the bare mount point of the file system from which stored was imported.
func isUnmounted(path string, stored *api.Inode) bool {
	if !wasMountPoint(stored) || isMountPoint(path) {
		return false
	}
	children, err := os.ReadDir(path)
	return err == nil && len(children) == 0
}

// isFromSource reports whether an import made the file of entry from path, whoever has changed it since.
// An import of data format 3 recorded no source, and its names count for every source.
func isFromSource(path string, entry *api.Entry) bool {
	inode := entry.GetInode()
	isOfAnySource := len(inode.GetImportSource()) == 0 && (!namespace.IsDirectory(inode) || !isMovedDirectory(entry))
	return entry.GetConflictId() == "" && inode.GetLinkTime() == 0 && (isOfAnySource || bytes.HasPrefix(inode.GetImportSource(), hashSource(path)))
}

// mayBeOfAnotherSource reports whether entry has no recorded source, and is neither beneath a directory of this source nor in a set with one of files.
func (i *importer) mayBeOfAnotherSource(parent parentDirectory, entry *api.Entry, files []*item) bool {
	set := parent.getSetID(namespace.DecodeKey(entry.GetKey()))
	return parent.sourcePath == i.Source && len(entry.GetInode().GetImportSource()) == 0 &&
		!slices.ContainsFunc(files, func(file *item) bool { return set.Contains(file.Key) })
}

// describeOtherWriter returns who put entry into parent, or "" if that was an import of path.
func describeOtherWriter(path string, entry *api.Entry, parent parentDirectory) string {
	switch {
	case !isImported(entry):
		return fmt.Sprintf("office %q", entry.GetUser().GetOffice())
	case !isFromSource(path, entry), parent.isMoved && len(entry.GetInode().GetImportSource()) == 0:
		return "an import of another path"
	}
	return ""
}

// isMovedDirectory reports whether the directory of entry was created under another name.
func isMovedDirectory(entry *api.Entry) bool {
	key := namespace.DecodeKey(entry.GetKey())
	formerKey := namespace.Key{DirectoryID: key.DirectoryID, Name: namespace.FoldFormat5Name(key.Name)}
	for generation := range entry.GetDirectoryGeneration() + 1 {
		if id := entry.GetInode().GetFileId(); id == namespace.DeriveDirectoryID(key, generation) || id == namespace.DeriveDirectoryID(formerKey, generation) {
			return false
		}
	}
	return true
}

// findFormerImports reports whether the name of planned was imported into a directory that an office has since replaced
// by a new one. It also sets the IDs of the directories that this name has had, there and in the present directory.
func (i *importer) findFormerImports(planned *item, parent parentDirectory) (wasImported bool, err error) {
	if i.RestoresDeleted {
		return false, nil
	}
	var heads []*api.Entry
	for _, directoryID := range parent.formerIDs {
		head, err := i.store.Lookup(i.ctx, namespace.Key{DirectoryID: directoryID, Name: planned.Key.Name})
		if err == nil && !wasImported && planned.Base == nil {
			wasImported, err = i.store.MayHaveImported(i.ctx, head)
		}
		if err != nil {
			return false, fmt.Errorf("read the history of %q: %w", planned.path, err)
		}
		heads = append(heads, head)
	}
	if !namespace.IsDirectory(planned.Base.GetInode()) || isImported(planned.Base) {
		return wasImported, nil
	}
	for _, head := range append(heads, planned.Base) {
		for generation := range head.GetDirectoryGeneration() + 1 {
			formerID := namespace.DeriveDirectoryID(namespace.DecodeKey(head.GetKey()), generation)
			if head.GetVersionNumber() > 0 && formerID != planned.Base.GetInode().GetFileId() {
				planned.asParent.formerIDs = append(planned.asParent.formerIDs, formerID)
			}
		}
	}
	return wasImported, nil
}

// removeEntry removes a name that was imported from the source of parent, with all that was imported beneath it.
// It reports each imported name that stays. In a document it only plans the removal.
func (i *importer) removeEntry(parent parentDirectory, entry *api.Entry) (isRemoved bool, err error) {
	path := filepath.Join(parent.sourcePath, entry.GetInode().GetName())
	if !isFromSource(path, entry) {
		if isImported(entry) {
			i.progress.reportProblem(path, "not removed: it was imported from another path")
		}
		return false, nil
	}
	if i.mayBeOfAnotherSource(parent, entry, nil) {
		i.progress.reportProblem(path, "not removed: an earlier release imported it without recording from which source; remove it in the share")
		return false, nil
	}
	if namespace.IsDirectory(entry.GetInode()) {
		shares, err := i.listShares()
		if err != nil {
			return false, fmt.Errorf("list the shares: %w", err)
		}
		for _, share := range shares {
			if slices.Contains(share.DirectoryIds, entry.GetInode().GetFileId()) {
				i.progress.reportProblem(path, fmt.Sprintf("not removed: it is on the path of the share %q; remove or replace that share first", share.Name))
				return false, nil
			}
		}
		if err := i.removeChildren(parentDirectory{inode: entry.GetInode(), sourcePath: path, document: parent.document}); err != nil {
			return false, err
		}
	}
	if !isImported(entry) {
		i.progress.reportProblem(path, fmt.Sprintf("not removed: office %q has written this name", entry.GetUser().GetOffice()))
		return false, nil
	}
	if parent.document == nil {
		return i.commitRemoval(path, entry, nil)
	}
	parent.document.addFinalStep(func() error {
		_, err := i.commitRemoval(path, entry, parent.document.getReason())
		return err
	})
	return false, nil
}

// commitRemoval removes a file or an empty directory, unless there is a refusal.
func (i *importer) commitRemoval(path string, entry *api.Entry, refusal error) (isRemoved bool, err error) {
	removal := &central.Change{Key: namespace.DecodeKey(entry.GetKey()), Base: entry, Err: refusal}
	if refusal == nil {
		if err := i.pacer.commitChanges([]*central.Change{removal}); err != nil {
			return false, err
		}
	}
	if removal.Err != nil {
		i.progress.reportError(path, "not removed", removal.Err)
	} else {
		i.progress.RemovedCount.Add(1)
	}
	return removal.Err == nil, nil
}

func (i *importer) removeChildren(directory parentDirectory) error {
	if directory.isDocument() && directory.document == nil {
		return i.importDocument(directory, i.removeChildren)
	}
	children, err := i.store.List(i.ctx, directory.inode.GetFileId())
	if err != nil {
		return err
	}
	return i.applyChanges(directory, nil, nil, children, findContestedSets(children, directory, func(string) bool { return false }))
}
