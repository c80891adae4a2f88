package filer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// ListLocks implements admin.ListLocks.
func (c *Client) ListLocks(request admin.LocksRequest) (admin.LocksResponse, error) {
	target, err := c.view.Locate(request.Path)
	if err != nil {
		return admin.LocksResponse{}, err
	}
	if target.Parent != nil && target.Parent.Attributes == nil {
		return admin.LocksResponse{}, target.WrapError(filesystem.ErrNotFound)
	}
	limit, err := share.CheckLimit(request.PageRequest)
	if err != nil {
		return admin.LocksResponse{}, err
	}
	if !target.IsDirectory() {
		return c.view.ListFileLocks(target), nil
	}
	locks, page := share.ReadPage(c.view, target.Path, request.PageRequest, func(filter *api.ListFilter, hubLimit uint32) ([]*api.Lock, share.HubPage, error) {
		list, err := c.view.ReadLocks(&api.ListLocksRequest{IncludeIdle: request.IncludeIdle, OmitAbsent: true, Limit: hubLimit, Filter: filter})
		return list.GetLocks(), list, err
	}, (*api.Lock).GetPath, func(lock *api.Lock) bool { return c.view.CanDiscover(target.Path, lock.GetPath()) })
	filter := namespace.NewFilter(target.Path, request.Filter)
	sessions := slices.DeleteFunc(c.view.ListSessions(), func(session admin.Lock) bool {
		return share.FormatLockCursor(session) <= request.After || !filter.Matches(session.Path, session.Holder.Name, session.Holder.Office) ||
			!c.view.CanDiscover(target.Path, session.Path)
	})
	response := admin.LocksResponse{Page: page}
	merged := share.MergeLocks(locks, sessions)
	response.Locks = share.CutPage(merged, limit, &response.Page, share.FormatLockCursor)
	if response.MatchCount == len(locks) && response.HubError == "" && c.view.Caller.IsAdministrator() && !page.IsTruncated { // all of the hub's rows are here
		response.MatchCount = len(merged)
	}
	return response, nil
}

// ErrNoSession reports that this office has no edit session on a path.
var ErrNoSession = errors.New("no edit session")

// FindForeignLock returns another office's lock on the file of request, preferably one that is in use, or nil.
func (c *Client) FindForeignLock(request admin.EndSessionRequest) (found *admin.Lock, err error) {
	if err := c.view.Caller.RequireAdministrator(); err != nil {
		return nil, err
	}
	target, err := c.view.Locate(request.Path)
	if err != nil || target.Parent == nil || !target.Parent.IsDirectory() {
		return nil, err
	}
	response, ownOffice := c.view.ListFileLocks(target), c.view.FileSystem.GetSummary().Office
	for _, lock := range response.Locks {
		if office := lock.Holder.Office; office != ownOffice && office == cmp.Or(request.Office, office) && (found == nil || lock.IsInUse && !found.IsInUse) {
			found = &lock
		}
	}
	if response.HubError != "" {
		err = fmt.Errorf("the edit sessions of other offices are unknown: %s", response.HubError)
	}
	return found, err
}

// EndSession ends an edit session of this office. The path need not exist: its program may have removed the file, and another
// office may have moved its directory. It keeps a session that has begun after latestOpenTime, unless that is zero.
func (c *Client) EndSession(sharePath string, latestOpenTime time.Time) (admin.Lock, error) {
	if err := c.view.Caller.RequireAdministrator(); err != nil {
		return admin.Lock{}, err
	}
	target, err := c.view.Locate(sharePath)
	absence := filesystem.ErrNotFound
	if errors.Is(err, filesystem.ErrPermission) { // a file stays open when its share excludes the office
		target, absence = &share.Location{Path: share.CleanPath(sharePath)}, err
	} else if err != nil {
		return admin.Lock{}, err
	}
	status, index := c.view.FileSystem.GetStatus(), -1
	if target.Parent != nil && target.Parent.IsDirectory() {
		key := namespace.DecodeKey(target.GetKey())
		index = slices.IndexFunc(status.OpenFiles, func(file filesystem.OpenFile) bool { return namespace.DecodeKey(file.Key) == key })
	}
	if index < 0 {
		index = slices.IndexFunc(status.OpenFiles, func(file filesystem.OpenFile) bool { return share.IsSamePath(share.CleanPath(file.Path), target.Path) })
	}
	if index < 0 {
		if target.Attributes == nil {
			return admin.Lock{}, target.WrapError(fmt.Errorf("%w, and %w", absence, ErrNoSession))
		}
		return admin.Lock{}, target.WrapError(ErrNoSession)
	}
	if openTime := status.OpenFiles[index].OpenTime; !latestOpenTime.IsZero() && openTime.After(latestOpenTime) {
		return admin.Lock{}, target.WrapError(fmt.Errorf("its edit session has begun after the request, at %s, and was not ended", admin.FormatTime(openTime)))
	}
	if err := c.view.FileSystem.EndSession(status.OpenFiles[index].Key); err != nil {
		return admin.Lock{}, target.WrapError(err)
	}
	return share.ConvertOpenFile(status.OpenFiles[index], &status), nil
}
