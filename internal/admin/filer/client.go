// Package filer performs the file methods of the admin API on a mounted file system.
//
// These operations bypass the kernel, so the package checks permissions itself.
//
// Invariant: an ordinary user learns nothing about a name beneath a directory that the user cannot search,
// and changes nothing that the user could not change through the mount.
//
// Invariant: a list that lacks rows for any reason says so in its admin.Page.
package filer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/savehint"
)

const (
	hubTimeout    = 10 * time.Second
	retryInterval = 200 * time.Millisecond
	// outageThreshold is the time without contact after which a disconnected office is not merely reopening its lease sessions.
	outageThreshold = 3 * time.Second
	maxPathDepth    = 2048
	// waitSlice bounds how long a wait outlives its request.
	waitSlice = 5 * time.Second
)

var errNoResponse = errors.New("the hub does not respond")

// FileSystem is what the methods need of an office.
type FileSystem interface {
	filesystem.FileSystem
	filesystem.Pinner
	// ReturnLeases gives up the leases that are not in use, and waits until the hub knows.
	ReturnLeases(timeout time.Duration) error
	// ListSetAside returns the oldest of the changes that cannot be committed.
	ListSetAside() []filesystem.SetAsideSave
	// DiscardSetAside deletes the saves that cannot be committed.
	DiscardSetAside()
}

// Service holds what outlasts a request and a primary term. It is safe for concurrent use.
type Service struct {
	hub        control.Caller
	companions *savehint.Patterns
	findUser   func(text string) (admin.User, error)
	// shownRevisions has the revision of each conflict as a user last listed it.
	shownRevisions *lru.Cache[shownConflict, string]
	startTime      time.Time // shownRevisions lacks the lists before it
}

// NewService returns a Service. If companions is nil, the default table applies.
func NewService(hub control.Caller, companions *savehint.Patterns, findUser func(text string) (admin.User, error)) *Service {
	shownRevisions, _ := lru.New[shownConflict, string](maxShownRevisions) // the size is positive
	return &Service{
		hub: hub, companions: cmp.Or(companions, savehint.NewDefaultPatterns()), findUser: findUser, shownRevisions: shownRevisions, startTime: time.Now(),
	}
}

// Client performs one request of one caller. It is not safe for concurrent use.
type Client struct {
	*Service
	ctx                context.Context
	fileSystem         FileSystem
	caller             admin.Caller
	fsCaller           filesystem.Caller
	references         []filesystem.NodeID
	isConnected        bool
	visibility         map[string]bool // by the path of a directory
	directoryHistories map[namespace.Key][]*api.Entry
	damages            map[contentHash]string      // empty for intact contents
	isRestoring        bool                        // see checkLink
	locatedDirectories map[string]locatedDirectory // by the ID of a directory that the caller may search
}

// NewClient returns a Client whose long operations stop when ctx ends.
func (s *Service) NewClient(ctx context.Context, fileSystem FileSystem, caller admin.Caller) *Client {
	return &Client{
		Service: s, ctx: ctx, fileSystem: fileSystem, caller: caller, visibility: map[string]bool{},
		directoryHistories: map[namespace.Key][]*api.Entry{}, locatedDirectories: map[string]locatedDirectory{},
		fsCaller: filesystem.Caller{UID: caller.UID, GID: caller.GID, IsInterrupted: func() bool { return ctx.Err() != nil }},
	}
}

// Caller returns who made the request.
func (c *Client) Caller() admin.Caller { return c.caller }

// Close forgets the nodes that the request looked up.
func (c *Client) Close() { c.forgetSince(0) }

func (c *Client) forgetSince(referenceCount int) {
	for _, node := range c.references[referenceCount:] {
		c.fileSystem.Forget(node, 1)
	}
	c.references = c.references[:referenceCount]
}

// WaitCommitted implements admin.WaitCommitted.
func (c *Client) WaitCommitted(request admin.WaitRequest) (admin.Empty, error) {
	return admin.Empty{}, c.waitInSlices(request.Timeout, c.fileSystem.WaitCommitted)
}

// WaitCurrent implements admin.WaitCurrent.
func (c *Client) WaitCurrent(request admin.WaitRequest) (admin.Empty, error) {
	return admin.Empty{}, c.waitInSlices(request.Timeout, c.fileSystem.WaitCurrent)
}

// Drain implements admin.Drain.
func (c *Client) Drain(request admin.DrainRequest) (admin.DrainResponse, error) {
	if err := c.caller.RequireAdministrator(); err != nil {
		return admin.DrainResponse{}, err
	}
	if request.DiscardsSetAside {
		c.fileSystem.DiscardSetAside()
	} else if saves := c.fileSystem.ListSetAside(); len(saves) > 0 {
		return admin.DrainResponse{}, fmt.Errorf("the save of %q is set aside (%s); see 'leasefs status', and repair it or pass --discard-set-aside", saves[0].Path, saves[0].Cause)
	}
	deadline := time.Now().Add(request.Timeout)
	if err := c.waitInSlices(request.Timeout, c.fileSystem.WaitCommitted); err != nil {
		return admin.DrainResponse{}, err
	}
	if err := c.waitInSlices(max(time.Until(deadline), waitSlice), c.fileSystem.ReturnLeases); err != nil {
		return admin.DrainResponse{}, err
	}
	return admin.DrainResponse{LeaseCount: c.fileSystem.GetSummary().LeaseCount, OpenFiles: c.listSessions()}, nil
}

func (c *Client) waitInSlices(timeout time.Duration, wait func(time.Duration) error) error {
	for totalTimeout := timeout; ; {
		slice, startTime := min(timeout, waitSlice), time.Now()
		err := wait(slice)
		timeout -= slice
		if err != nil && timeout <= 0 && totalTimeout > slice {
			return fmt.Errorf("timeout of %s passed; in its last part: %w", totalTimeout.Round(time.Second), err)
		}
		if err == nil || timeout <= 0 || c.ctx.Err() != nil || time.Since(startTime) < slice/2 {
			return err
		}
	}
}

// checkConnected lets a request fail at once during an outage, but waits while the hub responds and the office reopens
// its lease sessions. A success is cached, because reading the status walks the whole backlog.
func (c *Client) checkConnected() error {
	for deadline := time.Now().Add(hubTimeout); !c.isConnected; {
		status := c.fileSystem.GetStatus()
		switch {
		case status.IsConnected:
			c.isConnected = true
		case isOutage(status):
			return fmt.Errorf("the hub has been unreachable for %s", status.SinceContact.Round(time.Second))
		case time.Now().After(deadline) && status.AwaitedOffice != "":
			return fmt.Errorf("the hub has been restored and waits for office %q", status.AwaitedOffice)
		case time.Now().After(deadline) || c.ctx.Err() != nil:
			return errors.New("the office is still reopening its lease sessions with the hub")
		default:
			time.Sleep(retryInterval)
		}
	}
	return nil
}

func isOutage(status filesystem.Status) bool {
	return !status.IsConnected && status.AwaitedOffice == "" && status.SinceContact >= outageThreshold
}

// catchUp precedes a change, which must not rest on a catalog that lags behind the hub.
func (c *Client) catchUp() error {
	if err := c.checkConnected(); err != nil {
		return err
	}
	return c.fileSystem.WaitCurrent(hubTimeout)
}

// callHub repeats request, which must be idempotent, while the connection moves to another hub node.
func (c *Client) callHub(request *api.HubRequest) (*api.HubResponse, error) {
	if err := cmp.Or(c.ctx.Err(), c.checkConnected()); err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(hubTimeout); ; time.Sleep(retryInterval) {
		response, err := control.Call(c.hub, &api.HubRequest{Body: request.GetBody()}, hubTimeout)
		if err == nil || control.GetCode(err) != api.HubError_UNAVAILABLE || time.Now().After(deadline) || isOutage(c.fileSystem.GetSummary()) {
			if _, isFromHub := errors.AsType[*control.Error](err); err != nil && !isFromHub {
				err = errNoResponse
			}
			return response, err
		}
	}
}

func convertTime(unixNanoseconds int64) time.Time {
	if unixNanoseconds == 0 {
		return time.Time{}
	}
	return time.Unix(0, unixNanoseconds)
}

func convertUser(user *api.User) admin.User {
	return admin.User{Office: user.GetOffice(), Name: user.GetName(), UID: user.GetUid()}
}

func describeKind(inode *api.Inode) string {
	if inode == nil {
		return admin.KindDeleted
	}
	return strings.ToLower(strings.TrimPrefix(inode.GetKind().String(), "KIND_"))
}
