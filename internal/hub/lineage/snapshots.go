package lineage

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/state"
)

// moveMargin exceeds the time between the two halves of a directory's move, during which a snapshot shows it under both names.
const moveMargin = 10 * time.Second

// SelectHeld returns the versions of periods that one of snapshots shows. Directories and deletions have no contents, and
// are held anywhere in the tree, which keeps the path to each snapshot.
func (w *Walker) SelectHeld(periods []state.HeadPeriod, snapshots []*api.NamedSnapshot) (held []*api.VersionRef, err *api.HubError) {
	isHeld, err := evaluateAll(w, periods, func(period state.HeadPeriod) bool {
		directoryID := period.Version.Key.DirectoryId
		return slices.ContainsFunc(snapshots, func(snapshot *api.NamedSnapshot) bool {
			return period.StartTime <= snapshot.Time && snapshot.Time < period.EndTime && (!period.HasContents ||
				w.mayHaveBeenWithin(directoryID, snapshot.DirectoryId, snapshot.Time) ||
				w.mayHaveBeenWithin(directoryID, snapshot.DirectoryId, snapshot.Time-int64(moveMargin)))
		})
	})
	for index, isVersionHeld := range isHeld {
		if isVersionHeld {
			held = append(held, periods[index].Version)
		}
	}
	return held, err
}

// mayHaveBeenWithin is also true if the directory's path at wallTime is unknown.
func (w *Walker) mayHaveBeenWithin(directoryID, ancestorID string, wallTime int64) bool {
	pathIDs := []string{directoryID}
	for _, ancestor := range w.listAncestors(directoryID, func(d *directory) *api.Entry {
		return d.findState(func(entry *api.Entry) bool { return entry.CommitTime <= wallTime })
	}) {
		pathIDs = append(pathIDs, ancestor.Key.DirectoryId)
	}
	return slices.Contains(pathIDs, ancestorID) || !slices.Contains(pathIDs, namespace.RootID)
}
