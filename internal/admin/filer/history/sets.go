package history

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

const setPageLength = 64

// ReadSetAtTime returns the files and symlinks that set had at wallTime, with their chunks.
func (h *Reader) ReadSetAtTime(set namespace.SetID, wallTime int64) ([]*api.Entry, error) {
	versions, err := h.readSetEntries(set, wallTime)
	return slices.DeleteFunc(versions, func(version *api.Entry) bool { return namespace.IsDirectory(version.GetInode()) }), err
}

// readSetEntries is ReadSetAtTime with the directories that have the name of a member.
func (h *Reader) readSetEntries(set namespace.SetID, wallTime int64) (versions []*api.Entry, err error) {
	request := &api.HistoryRequest{Key: &api.Key{DirectoryId: set.DirectoryID}, Limit: setPageLength, AtTime: wallTime, IncludeExpired: true, AfterName: set.Stem}
	if set.Stem != "" {
		bare, err := h.ReadHeadAtTime(&api.Key{DirectoryId: set.DirectoryID, Name: set.Stem}, wallTime)
		if err != nil {
			return nil, err
		}
		if bare != nil {
			versions = append(versions, bare)
		}
	}
	// Each other member continues the stem with "-" or ".", so it sorts before the stem with "/".
	for hasMore := true; hasMore && (set.Stem == "" || request.AfterName < set.Stem+"/"); {
		page, err := h.ReadHistory(request)
		if err != nil {
			return nil, err
		}
		for _, version := range page.GetVersions() {
			if request.AfterName = version.GetKey().GetName(); set.Contains(namespace.DecodeKey(version.GetKey())) {
				versions = append(versions, version)
			}
		}
		hasMore = page.GetMore()
	}
	return versions, nil
}

// ReadTreeAtTime returns the files and symlinks that were beneath directoryID at wallTime, and the IDs of that tree's directories.
func (h *Reader) ReadTreeAtTime(directoryID string, wallTime int64) (files []*api.Entry, directoryIDs []string, err error) {
	directoryIDs = []string{directoryID}
	for index := 0; index < len(directoryIDs); index++ {
		entries, err := h.readSetEntries(namespace.SetID{DirectoryID: directoryIDs[index]}, wallTime)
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
