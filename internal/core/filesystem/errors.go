package filesystem

import (
	"errors"
	"fmt"
	"time"

	"leasefs/api"
)

// Errors of a FileSystem. It also passes on the errors of packages namespace, content and replica.
var (
	ErrNotFound        = errors.New("no such file or directory")
	ErrExists          = errors.New("name exists")
	ErrNotDirectory    = errors.New("not a directory")
	ErrIsDirectory     = errors.New("is a directory")
	ErrNotEmpty        = errors.New("directory is not empty")
	ErrInvalid         = errors.New("invalid argument")
	ErrNoXattr         = errors.New("no such extended attribute")
	ErrTooLarge        = errors.New("size exceeds the limit")
	ErrReadOnly        = errors.New("an earlier version is read-only")
	ErrStale           = errors.New("the name now leads to another version")
	ErrBadHandle       = errors.New("handle is not open for this operation")
	ErrPending         = errors.New("another office is still handing the file over")
	ErrWouldBlock      = errors.New("the change must wait for the hub")
	ErrReady           = errors.New("the dry run has ended")
	ErrInterrupted     = errors.New("interrupted")
	ErrSaveInterrupted = errors.New("earlier writes of this save were discarded; save the whole file again")
	ErrCutOff          = errors.New("the hub is unreachable and this office holds no valid lease on the name")
	ErrUnavailable     = errors.New("the hub is unreachable and the directory is not cached")
	ErrOutcomeUnknown  = errors.New("the change has not been confirmed, and may have taken effect")
	ErrClosed          = errors.New("this machine no longer serves the file system")
)

// AllowsRepetition reports whether a change follows the dry run that has returned err. A directory that has moved
// during the dry run is no obstacle, since the path led to it when the change was requested.
func AllowsRepetition(err error) bool { return errors.Is(err, ErrReady) || errors.Is(err, ErrStale) }

// BusyError reports that somebody else has the name.
type BusyError struct {
	Refusal *api.Refusal
}

func (e *BusyError) Error() string {
	user := e.Refusal.GetUser()
	if e.Refusal.GetUnreachable() {
		return fmt.Sprintf("leased by unreachable office %q: available in %s",
			user.GetOffice(), time.Duration(e.Refusal.GetAvailableIn()).Round(time.Second))
	}
	if e.Refusal.GetIsCommitFailing() {
		return fmt.Sprintf("office %q cannot commit its changes: the object store may be down", user.GetOffice())
	}
	return fmt.Sprintf("in use by %q in office %q", user.GetName(), user.GetOffice())
}
