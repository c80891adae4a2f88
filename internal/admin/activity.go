package admin

import (
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"time"
)

// The methods that concern what users have done. Only a mounted filer serves the first two.
var (
	ListActivity = Method[ActivityRequest, ActivityResponse]{"list-activity"}
	Revert       = Method[RevertRequest, RevertResponse]{"revert"}
	ListUsers    = Method[Empty, UsersResponse]{"list-users"}
	BlockUser    = Method[BlockRequest, BlockedUser]{"block-user"}
)

// Actions are the kinds of changes.
var Actions = []string{"create", "save", "rename", "delete", "permissions"}

// ErrAmbiguousUser means that a name or a number identifies several users.
var ErrAmbiguousUser = errors.New("several users match")

// ActivityRequest selects the changes of a file, or those beneath a directory.
type ActivityRequest struct {
	PageRequest
	Path   string    `json:"path"`
	User   string    `json:"user,omitempty"` // a name or a UID
	Since  time.Time `json:"since,omitzero"`
	Action string    `json:"action,omitempty"` // one of Actions
}

// ActivityResponse lists changes, newest first.
type ActivityResponse struct {
	Changes []Activity `json:"changes"`
	Page
}

// Activity is one committed change. Its paths have the present names of the directories.
type Activity struct {
	CommitTime  time.Time `json:"commit_time"`
	SaveTime    time.Time `json:"save_time,omitzero"`
	User        User      `json:"user"`
	Action      string    `json:"action"` // one of Actions
	Kind        string    `json:"kind"`
	Path        string    `json:"path"`
	Destination string    `json:"destination,omitempty"` // of a rename
	Version     uint64    `json:"version"`
}

// formulaPattern matches the start of a formula in a cell, or after a character at which a spreadsheet may split a line. Quotes
// do not prevent that, because one that splits at semicolons does not see them at the start of a cell.
var formulaPattern = regexp.MustCompile(`(^|[;|\t\r\n])([ "]*[=+@-])`)

func escapeFormulas(text string) string { return formulaPattern.ReplaceAllString(text, "$1'$2") }

// WriteActivityCSV writes every page of a list. No cell can start a formula in a spreadsheet.
func WriteActivityCSV(writer *csv.Writer, request ActivityRequest, readPage func(ActivityRequest) (ActivityResponse, error)) error {
	rows := [][]string{{"commit_time", "user", "uid", "office", "action", "kind", "path", "destination", "version"}}
	for request.Limit = MaxPageLength; ; rows = nil {
		page, err := readPage(request)
		if err != nil {
			return err
		}
		for _, change := range page.Changes {
			destination := change.Destination
			if destination != "" {
				destination = "/" + destination
			}
			rows = append(rows, []string{
				change.CommitTime.Format(time.RFC3339), escapeFormulas(change.User.Name), fmt.Sprint(change.User.UID), change.User.Office,
				change.Action, change.Kind, escapeFormulas("/" + change.Path), escapeFormulas(destination), fmt.Sprint(change.Version),
			})
		}
		if err := writer.WriteAll(rows); err != nil || page.Next == "" {
			return err
		}
		request.After = page.Next
	}
}

// RevertRequest selects the changes to undo.
type RevertRequest struct {
	Path     string    `json:"path"`
	User     string    `json:"user"`
	Since    time.Time `json:"since"`
	IsDryRun bool      `json:"dry_run"`
}

// RevertResponse counts names. After a dry run the counts say what would happen.
type RevertResponse struct {
	IsDryRun       bool `json:"dry_run"`
	RestoredCount  int  `json:"restored_count"`
	RemovedCount   int  `json:"removed_count"`
	UnchangedCount int  `json:"unchanged_count"` // they had their earlier state already
	KeptCount      int  `json:"kept_count"`      // somebody else has changed them since
	FailedCount    int  `json:"failed_count"`
	// Each list has the first MaxPageLength of its names.
	Planned  []RevertStep     `json:"planned,omitempty"` // of a dry run
	Kept     []KeptName       `json:"kept"`
	Failures []RestoreFailure `json:"failures"`
	// A revert of the changes of User since StartTime undoes this one.
	User      string    `json:"user"`
	StartTime time.Time `json:"start_time"`
}

// RevertStep is a change that a revert makes.
type RevertStep struct {
	Action string `json:"action"` // "restore" or "remove"
	Path   string `json:"path"`
}

// KeptName is a name that a revert leaves as it is.
type KeptName struct {
	Path   string `json:"path"`
	Reason string `json:"reason"`
}

// DescribeCounts summarizes a revert.
func (r RevertResponse) DescribeCounts() string {
	counts := fmt.Sprintf("%d restored, %d removed, %d unchanged, %d kept, %d failed.", r.RestoredCount, r.RemovedCount, r.UnchangedCount, r.KeptCount, r.FailedCount)
	if r.IsDryRun {
		return "Dry run: " + counts
	}
	return counts
}

// BlockRequest stops a user's changes in all offices, or allows them again.
type BlockRequest struct {
	User      string `json:"user"` // a name or a UID
	IsBlocked bool   `json:"blocked"`
}

// BlockedUser is a user who can change nothing, unless Time is zero.
type BlockedUser struct {
	Name string    `json:"name"`
	UID  uint32    `json:"uid"`
	Time time.Time `json:"time,omitzero"`
}

// UsersResponse lists the users who need attention.
type UsersResponse struct {
	Blocked []BlockedUser `json:"blocked"`
	Alerts  []RateAlert   `json:"alerts"`
	Page
}

// RateAlert reports that a user has rewritten or renamed files at an unusual rate.
type RateAlert struct {
	User           User      `json:"user"`
	StartTime      time.Time `json:"start_time"`
	EndTime        time.Time `json:"end_time"`
	FilesPerMinute uint32    `json:"files_per_minute"`
}

func (a RateAlert) String() string {
	return fmt.Sprintf("%s rewrote or renamed up to %d files a minute from %s to %s.", a.User, a.FilesPerMinute, FormatTime(a.StartTime), FormatTime(a.EndTime))
}

func (u BlockedUser) String() string {
	if u.Time.IsZero() {
		return fmt.Sprintf("%s (uid %d) may change files again. Connected offices follow within 5 s.", u.Name, u.UID)
	}
	return fmt.Sprintf("%s (uid %d) is blocked. Connected offices follow within 5 s, and the others when their link returns.", u.Name, u.UID)
}

// DescribeOutcome returns the lines that report a revert.
func (r RevertResponse) DescribeOutcome() []string {
	lines := []string{r.DescribeCounts()}
	for _, step := range r.Planned {
		lines = append(lines, fmt.Sprintf("Would %s /%s", step.Action, step.Path))
	}
	for _, name := range r.Kept {
		lines = append(lines, fmt.Sprintf("Kept /%s: %s", name.Path, name.Reason))
	}
	for _, failure := range r.Failures {
		lines = append(lines, failure.Error)
	}
	if !r.IsDryRun && r.RestoredCount+r.RemovedCount > 0 {
		lines = append(lines, fmt.Sprintf("To undo this, revert the same path with --user %s --since %s", r.User, r.StartTime.Format(time.RFC3339Nano)))
	}
	return lines
}
