package admin

import (
	"fmt"
	"time"
)

// The methods of named snapshots. Only a mounted filer serves the first.
var (
	CreateSnapshot = Method[SnapshotRequest, SnapshotChange]{"create-snapshot"}
	DeleteSnapshot = Method[SnapshotRequest, SnapshotChange]{"delete-snapshot"}
	ListSnapshots  = Method[SnapshotsRequest, SnapshotsResponse]{"list-snapshots"}
)

// SnapshotRequest identifies a snapshot.
type SnapshotRequest struct {
	Path string `json:"path"`
	Name string `json:"name"`
}

// Snapshot is the state of a directory that retention keeps.
type Snapshot struct {
	Path string    `json:"path"` // at Time
	Name string    `json:"name"`
	Time time.Time `json:"time"` // a whole second, all of whose commits it includes
}

// SnapshotChange is a snapshot that has been created or deleted.
type SnapshotChange struct {
	Snapshot
	IsDeleted bool `json:"deleted"`
}

func (c SnapshotChange) String() string {
	if c.IsDeleted {
		return fmt.Sprintf("Deleted the snapshot %q of /%s. Retention now applies to its versions.", c.Name, c.Path)
	}
	return fmt.Sprintf("The snapshot %q keeps /%s as of %s.", c.Name, c.Path, FormatTime(c.Time))
}

// SnapshotsRequest selects the snapshots of a path, of its ancestors and of the directories beneath it.
type SnapshotsRequest struct {
	Path string `json:"path"`
}

// SnapshotsResponse lists snapshots, newest first.
type SnapshotsResponse struct {
	Snapshots []Snapshot `json:"snapshots"`
	Page
}
