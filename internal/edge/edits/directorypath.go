package edits

import (
	"path"
	"slices"
	"strings"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/hubsession"
)

// GetDirectoryPath returns the api.Mutation.DirectoryPath of a record of edited. A save belongs to the path by which its edit began.
// A deletion names its file anew, and may follow a lookup of the moved directory.
func (t *Table) GetDirectoryPath(edited *Session, isDeletion bool) string {
	directoryID := edited.base.Key.DirectoryID
	if t.log.GetNewDirectory(directoryID) != nil {
		return "" // no other office has seen a file in it
	}
	prefix, _ := path.Split(edited.base.Path)
	if directory := t.nodes.GetDirectoryByID(directoryID); isDeletion && directory != nil {
		prefix = directory.JoinPath("")
	}
	// A working directory keeps its former path until the next lookup. A move that the office knew of before the outage contests nothing.
	if t.isFormerPath(prefix, directoryID) &&
		!slices.ContainsFunc(t.hub.Shards(), func(shard *hubsession.Shard) bool { return edited.start.beginTime < shard.RevivalTime() }) {
		return ""
	}
	return prefix
}

// isFormerPath reports whether the office knows that prefix does not lead to directoryID.
func (t *Table) isFormerPath(prefix, directoryID string) bool {
	foundID := namespace.RootID
	for name := range strings.FieldsFuncSeq(prefix, func(character rune) bool { return character == '/' }) {
		view := t.tree.GetView(namespace.NewKey(foundID, name))
		if !namespace.IsDirectory(view.Inode) {
			return view.Entry != nil
		}
		foundID = view.Inode.GetFileId()
	}
	return foundID != directoryID
}

// MayHaveLeftPath reports whether another office may have moved a directory above edited, as it can while the leases are expired.
func (t *Table) MayHaveLeftPath(edited *Session) bool {
	prefix, _ := path.Split(edited.base.Path)
	revivalTime := t.hub.GetShard(edited.base.Key.DirectoryID).RevivalTime()
	if prefix == "" || edited.start.beginTime >= revivalTime {
		return false
	}
	return t.tree.FindDirectoryID(prefix) != edited.base.Key.DirectoryID ||
		slices.ContainsFunc(t.hub.Shards(), func(shard *hubsession.Shard) bool { return shard.CurrentTime() < revivalTime })
}

// IsInRepository is namespace.IsInRepository for a key whose directory is loaded, and false for any other.
func (t *Table) IsInRepository(key namespace.Key) bool {
	directory := t.nodes.GetDirectoryByID(key.DirectoryID)
	return directory != nil && namespace.IsInRepository(directory.JoinPath(""))
}
