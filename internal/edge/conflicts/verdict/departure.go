package verdict

import (
	"slices"
	"time"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/provenance"
)

// An open names a node, which its caller has resolved earlier. A rename in between hides the name that the program has loaded
// and will save to. So an open counts under every name that the node has left and that the caller may still have resolved.

// departure is a rename of a node, away from a name under which it may have had editors.
type departure struct {
	directory  *nodes.Node
	key        namespace.Key
	spelling   string
	renamer    filesystem.Caller
	renameTime time.Duration
	// endTime is that of the first lookup of the node after the adapter's cached entries had expired, or 0.
	endTime time.Duration
}

// recordDeparture precedes the rename of moved from source by op.
func (j *Judge) recordDeparture(op *call.Operation, moved *nodes.Node, source *call.Name) {
	renamer := filesystem.Caller{UID: op.UID, Client: op.Client}
	getTrackedNode(moved).departures = append(getTrackedNode(moved).departures[max(len(getTrackedNode(moved).departures)-observed.MaxFormerNames+1, 0):],
		departure{directory: source.Directory, key: source.Key, spelling: source.Spelling, renamer: renamer, renameTime: j.monitor.Now()})
}

// EndDepartures follows a lookup of found. The adapter moves its entry with the file, so an open under the new name needs
// no lookup until that entry expires, and an earlier lookup says nothing of the opens that are on their way.
func (j *Judge) EndDepartures(found *nodes.Node) {
	for index := range getTrackedNode(found).departures {
		if left := &getTrackedNode(found).departures[index]; left.endTime == 0 && j.monitor.Now()-left.renameTime > nodes.CacheTimeout {
			left.endTime = j.monitor.Now()
		}
	}
}

// listOverlappingDepartures returns the names other than its present one by which op may have reached opened, oldest first.
func listOverlappingDepartures(op *call.Operation, opened *nodes.Node) []departure {
	return slices.DeleteFunc(slices.Clone(getTrackedNode(opened).departures), func(left departure) bool {
		return left.key == opened.Key() || left.endTime != 0 && left.endTime <= op.Start || left.renamer.UID == op.UID && left.renamer.Client == op.Client
	})
}

// updateFormerObservedVersions calls update with the record of each name that the file of reader has lost since its client resolved it.
func (j *Judge) updateFormerObservedVersions(reader *opens.Handle, update func(provenance.Record, provenance.Version)) {
	tracked := GetTrackedHandle(reader)
	names := slices.Clone(tracked.departures)
	if directory, key := j.findRenameSource(reader); directory != nil { // noteRenamedRead records that read
		names = slices.DeleteFunc(names, func(left departure) bool { return left.key == key })
	}
	if !reader.IsWriter() || reader.FormerName() != nil {
		names = append(names, departure{directory: tracked.openedParent, key: tracked.openedKey})
	}
	for _, left := range names {
		if left.key != reader.Node().Key() {
			version := j.describeOpenVersion(reader)
			version.HeadContentID = j.observed.DescribeHead(reader.UID(), left.key).ContentID
			j.observed.UpdateObservedVersions(reader.UID(), left.directory, left.key.Name, func(record provenance.Record) { update(record, version) })
		}
	}
}

// setFormerName follows a write-open by op. If it may have been meant for a name that another user has just renamed the file from,
// its saves are kept under that name too. A user's own local commands follow each other, as in "mv a b; echo > b".
func setFormerName(h *opens.Handle, op *call.Operation) {
	for _, left := range GetTrackedHandle(h).departures {
		if h.IsWriter() && !h.IsAppend() && (left.renamer.UID != op.UID || op.IsRemote) {
			h.SetFormerName(nodes.NewFormerName(left.key, left.spelling))
			return
		}
	}
}
