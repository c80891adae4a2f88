package history

import (
	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// maxStreamRemovals bounds the versions that SkipStreamRemovals reads.
const maxStreamRemovals = 1000

// SkipStreamRemovals returns version, unless it only removed the last named streams of a file whose deletion follows it.
// It then returns the version before the removals. Samba removes each stream of a file before it deletes the file.
func (h *Reader) SkipStreamRemovals(version *api.Entry) (*api.Entry, error) {
	if !namespace.HaveEqualStreams(version.GetInode(), nil) {
		return version, nil
	}
	next, err := h.ReadVersions(version.GetKey(), version.GetVersionNumber()+2, 1)
	if err != nil || len(next) == 0 || next[0].GetInode() != nil || next[0].GetRenamedTo() != nil {
		return version, err
	}
	versions, err := h.ReadVersions(version.GetKey(), version.GetVersionNumber(), maxStreamRemovals)
	selected := version
	for _, earlier := range versions {
		if !isStreamRemoval(earlier.GetInode(), selected.GetInode()) {
			break
		}
		selected = earlier
	}
	if err != nil || selected == version {
		return version, err
	}
	return h.ReadChunks(selected)
}

// isStreamRemoval reports whether after has the contents of before, and only some of its named streams.
func isStreamRemoval(before, after *api.Inode) bool {
	return before.GetFileId() == after.GetFileId() && before.GetContentId() == after.GetContentId() &&
		len(namespace.ListChangedStreams(after, before)) == 0 && !namespace.HaveEqualStreams(before, after)
}
