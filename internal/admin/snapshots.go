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
	// SetAsidePaths are the files whose saves a new snapshot lacks, because this office cannot commit them.
	SetAsidePaths []string `json:"set_aside,omitempty"`
}

func (c SnapshotChange) String() string {
	if c.IsDeleted {
		return fmt.Sprintf("Deleted the snapshot %q of /%s. Retention now applies to its versions.", c.Name, c.Path)
	}
	text := fmt.Sprintf("The snapshot %q keeps /%s as of %s.", c.Name, c.Path, FormatTime(c.Time))
	if len(c.SetAsidePaths) > 0 {
		text += fmt.Sprintf(" It lacks the saves of %q, which are set aside; see 'leasefs status'.", c.SetAsidePaths)
	}
	return text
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
