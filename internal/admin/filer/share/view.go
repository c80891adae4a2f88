// Package share is the share as one caller of the admin API may see it: paths, permissions, locks and calls to the hub.
//
// Invariant: no Location lies beneath a directory that the caller cannot search.
package share

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namepattern"
)

// The limits of a request.
const (
	// HubTimeout bounds a call to the hub with its retries.
	HubTimeout = 10 * time.Second
	// RetryInterval separates the attempts of a call.
	RetryInterval = 200 * time.Millisecond
	// outageThreshold is the time without contact after which a disconnected office is not merely reopening its lease sessions.
	outageThreshold = 3 * time.Second
	MaxPathDepth    = 2048
	// WaitSlice bounds how long a wait outlives its request.
	WaitSlice = 5 * time.Second
)

var errNoResponse = errors.New("the hub does not respond")

// FileSystem is what the methods need of an office.
type FileSystem interface {
	filesystem.FileSystem
	filesystem.Pinner
	// ReturnLeases gives up the leases that are not in use, and waits until the hub knows.
	ReturnLeases(timeout time.Duration) error
	// WaitCommittedBeneath waits for the changes that precede the call, beneath directory or in the file set of its entry name.
	// It returns those that cannot be committed.
	WaitCommittedBeneath(caller filesystem.Caller, directory filesystem.NodeID, name string, timeout time.Duration) ([]filesystem.QuarantinedSave, error)
	// ListQuarantined returns the oldest of the changes that cannot be committed.
	ListQuarantined() []filesystem.QuarantinedSave
	// DiscardQuarantined deletes the saves that cannot be committed.
	DiscardQuarantined()
}

// View is the share as one caller may see it during one request. It is not safe for concurrent use.
type View struct {
	Ctx         context.Context
	FileSystem  FileSystem
	Companions  *namepattern.Patterns
	Caller      admin.Caller
	FsCaller    filesystem.Caller
	IsRestoring bool // see CheckLink

	hub                control.Caller
	references         []filesystem.NodeID
	isConnected        bool
	visibility         map[string]bool             // by the path of a directory
	locatedDirectories map[string]LocatedDirectory // by the ID of a directory that the caller may search
}

// NewView returns a View whose long operations stop when ctx ends.
func NewView(ctx context.Context, fileSystem FileSystem, hub control.Caller, companions *namepattern.Patterns, caller admin.Caller) *View {
	return &View{
		Ctx: ctx, FileSystem: fileSystem, Companions: companions, Caller: caller,
		FsCaller: filesystem.Caller{UID: caller.UID, GID: caller.GID, IsInterrupted: func() bool { return ctx.Err() != nil }},
		hub:      hub, visibility: map[string]bool{}, locatedDirectories: map[string]LocatedDirectory{},
	}
}

// Close forgets the nodes that the request looked up.
func (v *View) Close() { v.ForgetSince(0) }

// AddReference makes the view forget node, which the file system returned with one reference.
func (v *View) AddReference(node filesystem.NodeID) { v.references = append(v.references, node) }

// CountReferences returns the number of nodes that the view has looked up, for ForgetSince.
func (v *View) CountReferences() int { return len(v.references) }

// ForgetSince forgets the nodes that the view has looked up since CountReferences returned referenceCount.
func (v *View) ForgetSince(referenceCount int) {
	for _, node := range v.references[referenceCount:] {
		v.FileSystem.Forget(node, 1)
	}
	v.references = v.references[:referenceCount]
}

// WaitInSlices calls wait with parts of timeout, so that it ends soon after the request does.
func (v *View) WaitInSlices(timeout time.Duration, wait func(time.Duration) error) error {
	for totalTimeout := timeout; ; {
		slice, startTime := min(timeout, WaitSlice), time.Now()
		err := wait(slice)
		timeout -= slice
		if err != nil && timeout <= 0 && totalTimeout > slice {
			return fmt.Errorf("timeout of %s passed; in its last part: %w", totalTimeout.Round(time.Second), err)
		}
		if err == nil || timeout <= 0 || v.Ctx.Err() != nil || time.Since(startTime) < slice/2 {
			return err
		}
	}
}

// CheckConnected lets a request fail at once during an outage, but waits while the hub responds and the office reopens
// its lease sessions. A success is cached, because reading the status walks the whole backlog.
func (v *View) CheckConnected() error {
	for deadline := time.Now().Add(HubTimeout); !v.isConnected; {
		status := v.FileSystem.GetStatus()
		switch {
		case status.IsConnected:
			v.isConnected = true
		case IsOutage(status):
			return fmt.Errorf("the hub has been unreachable for %s", status.SinceContact.Round(time.Second))
		case time.Now().After(deadline) && status.AwaitedOffice != "":
			return fmt.Errorf("the hub has been restored and waits for office %q", status.AwaitedOffice)
		case time.Now().After(deadline) || v.Ctx.Err() != nil:
			return errors.New("the office is still reopening its lease sessions with the hub")
		default:
			time.Sleep(RetryInterval)
		}
	}
	return nil
}

// IsOutage reports whether the hub has been unreachable for outageThreshold.
func IsOutage(status filesystem.Status) bool {
	return !status.IsConnected && status.AwaitedOffice == "" && status.SinceContact >= outageThreshold
}

// CatchUp precedes a change, which must not rest on a catalog that lags behind the hub.
func (v *View) CatchUp() error {
	if err := v.CheckConnected(); err != nil {
		return err
	}
	return v.FileSystem.WaitCurrent(HubTimeout)
}

// CallHub repeats request, which must be idempotent, while the connection moves to another hub node.
func (v *View) CallHub(request *api.HubRequest) (*api.HubResponse, error) {
	if err := cmp.Or(v.Ctx.Err(), v.CheckConnected()); err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(HubTimeout); ; time.Sleep(RetryInterval) {
		response, err := control.Call(v.hub, &api.HubRequest{Body: request.GetBody()}, HubTimeout)
		if err == nil || control.GetCode(err) != api.HubError_UNAVAILABLE || time.Now().After(deadline) || IsOutage(v.FileSystem.GetSummary()) {
			if _, isFromHub := errors.AsType[*control.Error](err); err != nil && !isFromHub {
				err = errNoResponse
			}
			return response, err
		}
	}
}
