package filer

import (
	"errors"
	"fmt"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// The file set of a document directory includes its subdirectories.

// findDocumentDirectory returns the outermost document directory above target, or nil.
func findDocumentDirectory(target *location) (document *location) {
	for ancestor := target.parent; ancestor != nil; ancestor = ancestor.parent {
		if ancestor.isDocumentDirectory() {
			document = ancestor
		}
	}
	return document
}

// restoreNestedFile restores the file target, which is in a subdirectory of document, with all of that document. It reports
// false, and restores no file, if the version of member is not from that place.
func (r *restoration) restoreNestedFile(document, target *location, member setMember, isSelectedByVersion bool) (isRestored bool, err error) {
	version := member.past.version
	parentIDs, err := r.listDirectoriesAtTime(target.parent, r.pages.time)
	if err != nil || len(parentIDs) == 0 || namespace.DecodeKey(version.GetKey()) != namespace.NewKey(parentIDs[0], target.name) {
		return false, err
	}
	past, err := r.findVersionAtTime(document, r.pages.time)
	if errors.Is(err, errAbsentThen) || err == nil && !namespace.IsDirectory(past.GetInode()) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	documentID := past.GetInode().GetFileId()
	_, directoryIDs, err := r.readTreeAtTime(documentID, r.pages.time)
	if err != nil || !slices.Contains(directoryIDs, parentIDs[0]) {
		return false, err
	}
	if isSelectedByVersion {
		if r.pages.time, err = r.findSeriesEnd(version, documentID); err != nil {
			return false, target.wrapError(err)
		}
	}
	members, err := r.listTreeMembers(document, documentID, true, 0)
	if err != nil {
		return false, err
	}
	for index, other := range members {
		if other.directory.getDirectoryID() == target.parent.getDirectoryID() && isSamePath(other.spelling, target.name) {
			members[index].past, members[index].expectedVersionID = member.past, member.expectedVersionID
		}
	}
	r.restoreSet(document, members)
	return true, r.firstErr
}

// listTreeMembers returns the members that give the subdirectories of directory, and its own files if includesFiles is set, the
// state that those of pastID had. pastID is empty if there was no such directory. It recreates the missing subdirectories.
func (r *restoration) listTreeMembers(directory *location, pastID string, includesFiles bool, depth int) (members []setMember, err error) {
	if depth > maxPathDepth {
		return nil, directory.wrapError(fmt.Errorf("is nested deeper than %d directories", maxPathDepth))
	}
	files, subdirectories, err := r.readPastChildren(directory, pastID, includesFiles)
	if err == nil && includesFiles {
		members, err = r.addRemovals(directory, files, true)
	}
	if err != nil {
		return nil, err
	}
	for index := range members {
		members[index].directory = directory
	}
	entries, err := r.fileSystem.ReadDirectory(r.fsCaller, directory.attributes.Node)
	if err != nil {
		return nil, directory.wrapError(err)
	}
	for _, entry := range entries {
		if entry.Kind == api.Kind_KIND_DIRECTORY && !namespace.IsConflictName(entry.Name) &&
			!slices.ContainsFunc(subdirectories, func(other setMember) bool { return isSamePath(other.spelling, entry.Name) }) {
			subdirectories = append(subdirectories, setMember{spelling: entry.Name})
		}
	}
	for _, subdirectory := range subdirectories {
		child, err := r.locateChild(directory, subdirectory.spelling)
		if err == nil && subdirectory.past.version != nil {
			err = r.prepareDirectory(child, subdirectory.past)
		}
		if err != nil {
			return nil, err
		} else if !child.isDirectory() {
			continue
		}
		nested, err := r.listTreeMembers(child, subdirectory.past.version.GetInode().GetFileId(), true, depth+1)
		if err != nil {
			return nil, err
		}
		members = append(members, nested...)
	}
	return members, nil
}

// readPastChildren returns the subdirectories that pastID had, and its files if includesFiles is set. It prepares their restoration in directory.
func (r *restoration) readPastChildren(directory *location, pastID string, includesFiles bool) (files, subdirectories []setMember, err error) {
	if pastID == "" {
		return nil, nil, nil
	}
	for readPage := func() (*pastPage, error) { return r.pages.readPage(pastID, "") }; readPage != nil; {
		page, err := readPage()
		if err == nil && includesFiles {
			err = r.preparePage(directory, page)
		}
		if err != nil {
			return nil, nil, directory.wrapError(err)
		}
		r.pages.aheadCount.Add(-int64(len(page.names)))
		for _, past := range page.names {
			switch member := (setMember{spelling: past.version.GetInode().GetName(), past: past}); {
			case past.version.GetHidden(), r.companions.IsLockFile(past.version.GetKey().GetName()) && !namespace.IsDirectory(past.version.GetInode()):
			case namespace.IsDirectory(past.version.GetInode()):
				subdirectories = append(subdirectories, member)
			case includesFiles:
				files = append(files, member)
			}
		}
		readPage = page.readNext
	}
	return files, subdirectories, nil
}

// readTreeAtTime returns the files and symlinks that were beneath directoryID at wallTime, and the IDs of that tree's directories.
func (c *Client) readTreeAtTime(directoryID string, wallTime int64) (files []*api.Entry, directoryIDs []string, err error) {
	directoryIDs = []string{directoryID}
	for index := 0; index < len(directoryIDs); index++ {
		entries, err := c.readSetEntries(namespace.SetID{DirectoryID: directoryIDs[index]}, wallTime)
		if err != nil {
			return nil, nil, err
		}
		for _, entry := range entries {
			if inode := entry.GetInode(); !namespace.IsDirectory(inode) {
				files = append(files, entry)
			} else if inode.GetFileId() != "" && !slices.Contains(directoryIDs, inode.GetFileId()) {
				directoryIDs = append(directoryIDs, inode.GetFileId())
			}
		}
	}
	return files, directoryIDs, nil
}
