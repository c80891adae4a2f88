package admin

import (
	"errors"
	"fmt"
	"time"
)

// The methods that concern files. Only a mounted filer serves them. A path is relative to the root of
// the share, and "" is the root.
var (
	ListLocks       = Method[LocksRequest, LocksResponse]{"list-locks"}
	StatFile        = Method[PathRequest, FileStatus]{"stat-file"}
	ListHistory     = Method[HistoryRequest, HistoryResponse]{"list-history"}
	BrowseDirectory = Method[BrowseRequest, BrowseResponse]{"browse-directory"}
	ListConflicts   = Method[ConflictsRequest, ConflictsResponse]{"list-conflicts"}
	ResolveConflict = Method[ResolveRequest, ResolveResponse]{"resolve-conflict"}
	Restore         = Method[RestoreRequest, RestoreResponse]{"restore"}
	EndSession      = Method[EndSessionRequest, Lock]{"end-session"}
)

// ErrNotServing is the failure of these methods on a filer that is not mounted.
var ErrNotServing = errors.New("does not serve office")

// PathRequest names a file.
type PathRequest struct {
	Path string `json:"path"`
}

// PageRequest selects one page of a list.
type PageRequest struct {
	Filter string `json:"filter,omitempty"` // occurs in a row's path, user or office, in any case
	Limit  int    `json:"limit"`            // 0: MaxPageLength
	After  string `json:"after,omitempty"`  // the Next of the previous page
}

// MaxPageLength bounds PageRequest.Limit.
const MaxPageLength = 10000

// Page says what a response lacks of its list.
type Page struct {
	// IsTruncated without Next means that the hub has more rows than it can list.
	IsTruncated bool   `json:"truncated"`
	Next        string `json:"next,omitempty"`
	// MatchCount is the number of the hub's rows on all pages, or 0 if it is unknown.
	MatchCount int `json:"match_count,omitempty"`
	// HubError, if set, says why the response has only what this office knows.
	HubError string `json:"hub_error,omitempty"`
}

// IsComplete reports whether an empty page means that there are no further rows.
func (p Page) IsComplete() bool { return !p.IsTruncated && p.HubError == "" }

// User is a person in an office.
type User struct {
	Office string `json:"office"`
	Name   string `json:"name"`
	UID    uint32 `json:"uid"`
}

// LocksRequest selects the lock of a file, or the locks beneath a directory.
type LocksRequest struct {
	PageRequest
	Path        string `json:"path"`
	IncludeIdle bool   `json:"include_idle"`
}

// LocksResponse lists locks by path.
type LocksResponse struct {
	Locks []Lock `json:"locks"`
	Page
}

// Lock is a lease on a name.
type Lock struct {
	Path          string    `json:"path"`
	Holder        User      `json:"holder"`
	Fence         uint64    `json:"fence"`
	IsDirectory   bool      `json:"directory"` // the lease covers the names in the directory that have none of their own
	IsInUse       bool      `json:"in_use"`
	OpenTime      time.Time `json:"open_time,omitzero"`
	IsUnreachable bool      `json:"unreachable"` // the holder's office is cut off
	IsBranch      bool      `json:"branch"`      // the edit session has lost the lease, and saves go to a conflict copy
	// IsExpired is set for a file that is open in this office, if the office is cut off and its lease term has ended.
	IsExpired bool `json:"expired,omitempty"`
	// AvailableTime is when another office can have the name if the holder's office never renews again.
	AvailableTime  time.Time `json:"available_time,omitzero"`
	Waiters        []User    `json:"waiters,omitempty"`
	RemainingBytes uint64    `json:"remaining_bytes,omitempty"` // of the upload that the waiters wait for
}

// DescribeEnd returns the outcome of EndSession.
func (l Lock) DescribeEnd() string {
	return fmt.Sprintf("Ended the edit session of %s on /%s. Its later saves become a conflict copy.", l.Holder, l.Path)
}

// EndSessionRequest selects an edit session in any office.
type EndSessionRequest struct {
	Path   string `json:"path"`
	Office string `json:"office,omitempty"` // of the holder; empty for any
}

// FileStatus describes the version of a name that this office serves.
type FileStatus struct {
	Path          string    `json:"path"`
	Kind          string    `json:"kind"`
	Size          uint64    `json:"size"`
	Mode          string    `json:"mode"` // octal
	UID           uint32    `json:"uid"`
	GID           uint32    `json:"gid"`
	ModifyTime    time.Time `json:"modify_time"`
	Author        User      `json:"author,omitzero"`
	Version       uint64    `json:"version"` // the last committed version that it derives from
	VersionID     string    `json:"version_id"`
	IsUncommitted bool      `json:"uncommitted"`
	MayBeStale    bool      `json:"may_be_stale"`
	IsBranch      bool      `json:"branch"`
	Lock          *Lock     `json:"lock,omitempty"`
	HubError      string    `json:"hub_error,omitempty"`
}

// HistoryRequest selects the newest versions of a path, which may have been deleted.
type HistoryRequest struct {
	PageRequest
	Path               string `json:"path"`
	IncludeSetRevision bool   `json:"include_set_revision,omitempty"`
}

// HistoryResponse lists committed versions, newest first. They include those that the file had under former names.
type HistoryResponse struct {
	Path     string    `json:"path"`
	Versions []Version `json:"versions"`
	// Current is what this office serves under the name, if it exists.
	Current *FileStatus `json:"current,omitempty"`
	// SetRevision changes with any file of the name's file set.
	SetRevision string `json:"set_revision,omitempty"`
	Page
}

// KindDeleted is the Kind of a Version that is a deletion. The others are "file", "directory" and "symlink".
const KindDeleted = "deleted"

// Version is one committed state of a name.
type Version struct {
	Version    uint64    `json:"version"`
	VersionID  string    `json:"version_id,omitempty"`
	Kind       string    `json:"kind"`
	Size       uint64    `json:"size"`
	User       User      `json:"user"`
	SaveTime   time.Time `json:"save_time,omitzero"`
	CommitTime time.Time `json:"commit_time,omitzero"`
	Fence      uint64    `json:"fence"`
	Path       string    `json:"path"`
	RenamedTo  string    `json:"renamed_to,omitempty"` // a deletion: the file's next path
	// IsAmbiguous is set if a newer version in the history has the same number, so that only VersionID selects this one.
	IsAmbiguous bool `json:"ambiguous,omitempty"`
}

// VersionSelector selects a version in the history of a path by at most one of its fields.
type VersionSelector struct {
	Version   uint64 `json:"version,omitempty"`
	VersionID string `json:"version_id,omitempty"`
}

// IsSet reports whether a version is selected.
func (s VersionSelector) IsSet() bool { return s != VersionSelector{} }

// DownloadRequest selects a version of a file. The default is the present one, or the last one of a deleted file.
type DownloadRequest struct {
	Path string `json:"path"`
	VersionSelector
}

// BrowseRequest selects the names that a directory has or had. The directory may have been deleted.
type BrowseRequest struct {
	PageRequest
	Path        string `json:"path"`
	OnlyDeleted bool   `json:"only_deleted"`
}

// BrowseResponse lists committed names in order.
type BrowseResponse struct {
	Path  string        `json:"path"`
	Names []BrowsedName `json:"names"`
	// RenamedTo is the later path of the directory that last had Path, if no directory has Path now.
	RenamedTo string `json:"renamed_to,omitempty"`
	Page
}

// BrowsedName is a name with its last version that is not a deletion.
type BrowsedName struct {
	Name string `json:"name"`
	Version
	Deletion *Version `json:"deletion,omitempty"` // set if the name does not exist
}

// ConflictsRequest selects the conflicts of a file, or those beneath a directory.
type ConflictsRequest struct {
	PageRequest
	Path            string `json:"path"`
	IncludeResolved bool   `json:"include_resolved"`
}

// ConflictsResponse lists conflicts, oldest first.
type ConflictsResponse struct {
	Conflicts []Conflict `json:"conflicts"`
	// Branches are this office's open edit sessions whose saves go to a conflict copy.
	Branches []Lock `json:"branches"`
	Page
}

// Conflict is one conflict copy.
type Conflict struct {
	ID           string    `json:"id"`
	OriginalPath string    `json:"original_path"`
	CopyPath     string    `json:"copy_path"`
	User         User      `json:"user"`
	SaveTime     time.Time `json:"save_time,omitzero"`
	Cause        string    `json:"cause"`
	IsApplied    bool      `json:"applied"` // nobody else had changed the file, so the copy also became its head
	IsListed     bool      `json:"listed"`  // a replaced head that is kept read-only and absent from listings; it is also applied
	IsResolved   bool      `json:"resolved"`
	Explanation  string    `json:"explanation"`      // Cause as a sentence
	SetID        string    `json:"set_id,omitempty"` // shared by the copies of one file set, which are listed and resolved together

	// The other fields are set while the conflict can be resolved.

	Revision string   `json:"revision,omitempty"` // changes with any file of either side
	Original *Version `json:"original,omitempty"`
	Copy     *Version `json:"copy,omitempty"`
	// OnlyInOriginal has the paths of the set's files that the copy lacks. Keeping the copy removes them.
	OnlyInOriginal []string `json:"only_in_original,omitempty"`
}

// The values of ResolveRequest.Keep.
const (
	KeepOriginal = "original"
	KeepCopy     = "copy"
	KeepBoth     = "both"
)

// ResolveRequest names a conflict by its copy, or by its original if that has only one.
type ResolveRequest struct {
	Path string `json:"path"`
	Keep string `json:"keep"`
	// Revision is the one that the conflict must still have. The default is the one that ListConflicts
	// last showed to the caller's user on this filer, if any.
	Revision string `json:"revision,omitempty"`
}

// ResolveResponse is the conflict that was named, and the rest of its file set.
type ResolveResponse struct {
	Conflict
	OtherMembers []Conflict `json:"other_members,omitempty"`
}

// RestoreRequest selects an earlier state by either Time or a version.
type RestoreRequest struct {
	Path string    `json:"path"`
	Time time.Time `json:"time,omitzero"`
	VersionSelector
	// CurrentVersionID, if set, is the version that a file must still have. An empty one means that it must not exist.
	CurrentVersionID *string `json:"current_version_id,omitempty"`
	// SetRevision, if set, is the HistoryResponse.SetRevision that a file must still have.
	SetRevision string `json:"set_revision,omitempty"`
}

// RestoreResponse reports on the files and symlinks that existed in the earlier state.
type RestoreResponse struct {
	RestoredCount  int              `json:"restored_count"`
	UnchangedCount int              `json:"unchanged_count"`
	FailedCount    int              `json:"failed_count"`
	Failures       []RestoreFailure `json:"failures"` // the first ones
}

// RestoreFailure is a name that was not restored.
type RestoreFailure struct {
	Path  string `json:"path"`
	Error string `json:"error"`
}
