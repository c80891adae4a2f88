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
	"time"

	"leasefs/internal/admin"
	"leasefs/internal/admin/filer/history"
	"leasefs/internal/admin/filer/resolve"
	"leasefs/internal/admin/filer/restore"
	"leasefs/internal/admin/filer/revert"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/control"
	"leasefs/internal/core/namepattern"
)

// Service holds what outlasts a request and a primary term. It is safe for concurrent use.
type Service struct {
	hub            control.Caller
	companions     *namepattern.Patterns
	findUser       func(text string) (admin.User, error)
	shownRevisions *resolve.ShownRevisions
}

// NewService returns a Service. If companions is nil, the default table applies.
func NewService(hub control.Caller, companions *namepattern.Patterns, findUser func(text string) (admin.User, error)) *Service {
	return &Service{hub: hub, companions: cmp.Or(companions, namepattern.NewDefaultPatterns()), findUser: findUser, shownRevisions: resolve.NewShownRevisions()}
}

// Client performs one request of one caller. It is not safe for concurrent use.
type Client struct {
	view     *share.View
	history  *history.Reader
	resolver *resolve.Resolver
	findUser func(text string) (admin.User, error)
}

// NewClient returns a Client whose long operations stop when ctx ends.
func (s *Service) NewClient(ctx context.Context, fileSystem share.FileSystem, caller admin.Caller) *Client {
	view := share.NewView(ctx, fileSystem, s.hub, s.companions, caller)
	reader := history.NewReader(view)
	return &Client{view: view, history: reader, resolver: resolve.NewResolver(view, reader, s.shownRevisions), findUser: s.findUser}
}

// Caller returns who made the request.
func (c *Client) Caller() admin.Caller { return c.view.Caller }

// Close forgets the nodes that the request looked up.
func (c *Client) Close() { c.view.Close() }

// ShowConflicts implements admin.ListConflicts. It notes the revisions that it shows, for ResolveConflict.
func (c *Client) ShowConflicts(request admin.ConflictsRequest) (admin.ConflictsResponse, error) {
	return c.resolver.ShowConflicts(request)
}

// ListConflicts is ShowConflicts for a caller that keeps the revisions itself.
func (c *Client) ListConflicts(request admin.ConflictsRequest) (admin.ConflictsResponse, error) {
	return c.resolver.ListConflicts(request)
}

// ResolveConflict implements admin.ResolveConflict.
func (c *Client) ResolveConflict(request admin.ResolveRequest) (admin.ResolveResponse, error) {
	return c.resolver.ResolveConflict(request)
}

// Restore implements admin.Restore.
func (c *Client) Restore(request admin.RestoreRequest) (admin.RestoreResponse, error) {
	return restore.Run(c.view, c.history, request)
}

// Revert implements admin.Revert.
func (c *Client) Revert(request admin.RevertRequest) (admin.RevertResponse, error) {
	if _, err := c.findUser(request.User); errors.Is(err, admin.ErrAmbiguousUser) {
		return admin.RevertResponse{}, err
	}
	return revert.Run(c.view, c.history, c.findUser, request)
}

// WaitCommitted implements admin.WaitCommitted.
func (c *Client) WaitCommitted(request admin.WaitRequest) (admin.Empty, error) {
	return admin.Empty{}, c.view.WaitInSlices(request.Timeout, c.view.FileSystem.WaitCommitted)
}

// WaitCurrent implements admin.WaitCurrent.
func (c *Client) WaitCurrent(request admin.WaitRequest) (admin.Empty, error) {
	return admin.Empty{}, c.view.WaitInSlices(request.Timeout, c.view.FileSystem.WaitCurrent)
}

// Drain implements admin.Drain.
func (c *Client) Drain(request admin.DrainRequest) (admin.DrainResponse, error) {
	if err := c.view.Caller.RequireAdministrator(); err != nil {
		return admin.DrainResponse{}, err
	}
	if request.DiscardsQuarantined {
		c.view.FileSystem.DiscardQuarantined()
	} else if saves := c.view.FileSystem.ListQuarantined(); len(saves) > 0 {
		return admin.DrainResponse{}, fmt.Errorf("the save of %q is set aside (%s); see 'leasefs status', and repair it or pass --discard-set-aside", saves[0].Path, saves[0].Cause)
	}
	deadline := time.Now().Add(request.Timeout)
	if err := c.view.WaitInSlices(request.Timeout, c.view.FileSystem.WaitCommitted); err != nil {
		return admin.DrainResponse{}, err
	}
	if err := c.view.WaitInSlices(max(time.Until(deadline), share.WaitSlice), c.view.FileSystem.ReturnLeases); err != nil {
		return admin.DrainResponse{}, err
	}
	return admin.DrainResponse{LeaseCount: c.view.FileSystem.GetSummary().LeaseCount, OpenFiles: c.view.ListSessions()}, nil
}
