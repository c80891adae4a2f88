package vfs

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/provenance"
)

// An open names a node, which its caller has resolved earlier. A rename in between hides the name that the program has loaded
// and will save to. So an open counts under every name that the node has left and that the caller may still have resolved.

// departure is a rename of a node, away from a name under which it may have had editors.
type departure struct {
	directory  *node
	key        namespace.Key
	spelling   string
	renamer    filesystem.Caller
	renameTime time.Duration
	// endTime is that of the first lookup of the node after the adapter's cached entries had expired, or 0.
	endTime time.Duration
}

// recordDeparture precedes the rename of moved from source by op.
func (fs *FileSystem) recordDeparture(op *operation, moved *node, source *lockedName) {
	renamer := filesystem.Caller{UID: op.UID, Client: op.Client}
	moved.departures = append(moved.departures[max(len(moved.departures)-maxFormerNames+1, 0):],
		departure{directory: source.directory, key: source.key, spelling: source.spelling, renamer: renamer, renameTime: fs.now()})
}

// endDepartures follows a lookup of found. The adapter moves its entry with the file, so an open under the new name needs
// no lookup until that entry expires, and an earlier lookup says nothing of the opens that are on their way.
func (fs *FileSystem) endDepartures(found *node) {
	for index := range found.departures {
		if left := &found.departures[index]; left.endTime == 0 && fs.now()-left.renameTime > cacheTimeout {
			left.endTime = fs.now()
		}
	}
}

// listOverlappingDepartures returns the names other than its present one by which op may have reached opened, oldest first.
func listOverlappingDepartures(op *operation, opened *node) []departure {
	return slices.DeleteFunc(slices.Clone(opened.departures), func(left departure) bool {
		return left.key == opened.key || left.endTime != 0 && left.endTime <= op.start || left.renamer.UID == op.UID && left.renamer.Client == op.Client
	})
}

// updateFormerKnowledge calls update with the record of each name that the file of reader has lost since its client resolved it.
func (fs *FileSystem) updateFormerKnowledge(reader *handle, update func(provenance.Record, provenance.Version)) {
	names := slices.Clone(reader.departures)
	if directory, key := fs.findRenameSource(reader); directory != nil { // noteRenamedRead records that read
		names = slices.DeleteFunc(names, func(left departure) bool { return left.key == key })
	}
	if !reader.isWriter() || reader.formerName != nil {
		names = append(names, departure{directory: reader.openedParent, key: reader.openedKey})
	}
	for _, left := range names {
		if left.key != reader.node.key {
			version := fs.describeOpenVersion(reader)
			version.HeadContentID = fs.describeHead(reader.uid, left.key).ContentID
			fs.updateKnowledge(reader.uid, left.directory, left.key.Name, func(record provenance.Record) { update(record, version) })
		}
	}
}

// setFormerName follows a write-open by op. If it may have been meant for a name that a colleague has just renamed the file from,
// its saves are kept under that name too. A user's own local commands follow each other, as in "mv a b; echo > b".
func (h *handle) setFormerName(op *operation) {
	for _, left := range h.departures {
		if h.isWriter() && !h.isAppend && (left.renamer.UID != op.UID || op.IsRemote) {
			h.formerName = newFormerName(left.key, left.spelling)
			return
		}
	}
}

// newFormerName returns a value for trackedHandle.formerName.
func newFormerName(key namespace.Key, spelling string) *node {
	return &node{key: key, inode: &api.Inode{Name: spelling}}
}
