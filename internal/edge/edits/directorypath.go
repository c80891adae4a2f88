package edits

import (
	"path"
	"slices"

	"leasefs/internal/edge/hubsession"
)

// GetDirectoryPath returns the api.Mutation.DirectoryPath of a record of edited. A save belongs to the path by which its edit began.
// A deletion names its file anew, and may follow a lookup of the moved directory.
func (t *Table) GetDirectoryPath(edited *Session, isDeletion bool) string {
	directoryID := edited.base.Key.DirectoryID
	if t.log.GetNewDirectory(directoryID) != nil {
		return "" // no other office has seen a file in it
	}
	if directory := t.nodes.GetDirectoryByID(directoryID); isDeletion && directory != nil {
		return directory.JoinPath("")
	}
	prefix, _ := path.Split(edited.base.Path)
	return prefix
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
