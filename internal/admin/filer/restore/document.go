package restore

import (
	"errors"
	"fmt"
	"slices"

	"leasefs/api"
	"leasefs/internal/admin/filer/history"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/namespace"
)

// restoreNestedFile restores the file target, which is in a subdirectory of document, with all of that document. It reports
// false, and restores no file, if the version of member is not from that place.
func (r *restoration) restoreNestedFile(document, target *share.Location, member setMember, isSelectedByVersion bool) (isRestored bool, err error) {
	version := member.past.version
	parentIDs, err := r.history.ListDirectoriesAtTime(target.Parent, r.pages.time)
	if err != nil || len(parentIDs) == 0 || namespace.DecodeKey(version.GetKey()) != namespace.NewKey(parentIDs[0], target.Name) {
		return false, err
	}
	past, err := r.history.FindVersionAtTime(document, r.pages.time)
	if errors.Is(err, history.ErrAbsentThen) || err == nil && !namespace.IsDirectory(past.GetInode()) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	documentID := past.GetInode().GetFileId()
	_, directoryIDs, err := r.history.ReadTreeAtTime(documentID, r.pages.time)
	if err != nil || !slices.Contains(directoryIDs, parentIDs[0]) {
		return false, err
	}
	if isSelectedByVersion {
		if r.pages.time, err = r.findSeriesEnd(target, version, documentID); err != nil {
			return false, target.WrapError(err)
		}
	}
	members, err := r.listTreeMembers(document, documentID, true, 0)
	if err != nil {
		return false, err
	}
	for index, other := range members {
		if other.directory.GetDirectoryID() == target.Parent.GetDirectoryID() && share.IsSamePath(other.spelling, target.Name) {
			members[index].past, members[index].expectedVersionID = member.past, member.expectedVersionID
		}
	}
	r.restoreSet(document, members)
	return true, r.firstErr
}

// listTreeMembers returns the members that give the subdirectories of directory, and its own files if includesFiles is set, the
// state that those of historicalID had. historicalID is empty if there was no such directory. It recreates the missing subdirectories.
func (r *restoration) listTreeMembers(directory *share.Location, historicalID string, includesFiles bool, depth int) (members []setMember, err error) {
	if depth > share.MaxPathDepth {
		return nil, directory.WrapError(fmt.Errorf("is nested deeper than %d directories", share.MaxPathDepth))
	}
	files, subdirectories, err := r.readHistoricalChildren(directory, historicalID, includesFiles)
	if err == nil && includesFiles {
		members, err = r.addRemovals(directory, files, true)
	}
	if err != nil {
		return nil, err
	}
	for index := range members {
		members[index].directory = directory
	}
	entries, err := r.view.FileSystem.ReadDirectory(r.view.FsCaller, directory.Attributes.Node)
	if err != nil {
		return nil, directory.WrapError(err)
	}
	for _, entry := range entries {
		if entry.Kind == api.Kind_KIND_DIRECTORY && !namespace.IsConflictName(entry.Name) &&
			!slices.ContainsFunc(subdirectories, func(other setMember) bool { return share.IsSamePath(other.spelling, entry.Name) }) {
			subdirectories = append(subdirectories, setMember{spelling: entry.Name})
		}
	}
	for _, subdirectory := range subdirectories {
		child, err := r.view.LocateChild(directory, subdirectory.spelling)
		if err == nil && subdirectory.past.version != nil {
			err = r.prepareDirectory(child, subdirectory.past)
		}
		if err != nil {
			return nil, err
		} else if !child.IsDirectory() {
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

// readHistoricalChildren returns the subdirectories that historicalID had, and its files if includesFiles is set. It prepares their restoration in directory.
func (r *restoration) readHistoricalChildren(directory *share.Location, historicalID string, includesFiles bool) (files, subdirectories []setMember, err error) {
	if historicalID == "" {
		return nil, nil, nil
	}
	for readPage := func() (*historicalPage, error) { return r.pages.readPage(historicalID, "") }; readPage != nil; {
		page, err := readPage()
		if err == nil && includesFiles {
			err = r.preparePage(directory, page)
		}
		if err != nil {
			return nil, nil, directory.WrapError(err)
		}
		r.pages.aheadCount.Add(-int64(len(page.names)))
		for _, past := range page.names {
			switch member := (setMember{spelling: past.version.GetInode().GetName(), past: past}); {
			case past.version.GetHidden(), r.view.Companions.IsLockFile(past.version.GetKey().GetName()) && !namespace.IsDirectory(past.version.GetInode()):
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
