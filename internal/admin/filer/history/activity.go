package history

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// ActivityReader reads the hub's activity log beneath one path.
type ActivityReader struct {
	View   *share.View
	Target *share.Location
}

// NewActivityReader fails if sharePath has never existed, or since is in the future.
func (h *Reader) NewActivityReader(sharePath string, since time.Time) (ActivityReader, error) {
	if since.After(time.Now().Add(time.Minute)) {
		return ActivityReader{}, fmt.Errorf("time %s is in the future", admin.FormatTime(since))
	}
	target, err := h.view.Locate(sharePath)
	if err == nil && target.Attributes == nil {
		if lineage, lineageErr := h.ReadLineage(target, 1); len(lineage) == 0 {
			err = errors.Join(lineageErr, target.WrapError(ErrNeverExisted))
		}
	}
	return ActivityReader{h.view, target}, err
}

// ScanRows visits the rows of request, newest first, until visit returns false.
func (r ActivityReader) ScanRows(request *api.ActivityRequest, visit func(*api.Activity) (bool, error)) error {
	for after := request.After; ; {
		response, err := r.View.InspectTree(&api.InspectRequest{Body: &api.InspectRequest_Activity{Activity: &api.ActivityRequest{
			After: after, StartTime: request.StartTime, User: request.User, Within: r.Target.Path, Text: request.Text,
			IncludesVersions: request.IncludesVersions, Action: request.Action, Limit: request.Limit,
		}}})
		if err != nil {
			return err
		}
		for _, row := range response.GetActivity().GetRows() {
			if continues, err := visit(row); !continues || err != nil {
				return err
			}
		}
		if after = response.GetActivity().GetNext(); len(after) == 0 {
			return nil
		}
	}
}

// canList reports whether the caller may list the directory in which a row has sharePath, and those between it and r.Target.
func (r ActivityReader) canList(row *api.Activity, directoryID, sharePath string) (bool, error) {
	if !row.HasRemovedDirectory || directoryID == namespace.RootID {
		return r.View.CanDiscover(r.Target.Path, share.CleanPath(sharePath)), nil
	}
	err := r.View.CheckListing(directoryID) // another directory may have its path now
	if errors.Is(err, filesystem.ErrPermission) {
		return false, nil
	} else if err != nil || r.View.Caller.IsAdministrator() {
		return err == nil, err
	}
	located, err := r.View.LocateDirectory(directoryID)
	return err == nil && (located.UnlistedPath == "" || namespace.IsWithin(r.Target.Path, located.UnlistedPath)), err
}

// ConvertRow returns nil if the caller can see neither name. A rename with one visible name looks like a deletion or a creation.
func (r ActivityReader) ConvertRow(row *api.Activity) (*admin.Activity, error) {
	change := &admin.Activity{
		CommitTime: share.ConvertTime(row.CommitTime), SaveTime: share.ConvertTime(row.SaveTime), User: share.ConvertUser(row.User), Action: strings.ToLower(row.Action.String()),
		Kind: share.DescribeKind(&api.Inode{Kind: row.Kind}), Path: share.CleanPath(row.Path), Destination: share.CleanPath(row.DestinationPath), Version: row.VersionNumber,
	}
	seesSource, err := r.canList(row, row.Key.GetDirectoryId(), row.Path)
	seesDestination := seesSource
	if err == nil && row.Destination != nil {
		seesDestination, err = r.canList(row, row.Destination.DirectoryId, row.DestinationPath)
	}
	switch {
	case err != nil || !seesSource && !seesDestination:
		return nil, err
	case !seesSource:
		change.Action, change.Path, change.Destination, change.Version = "create", change.Destination, "", 0
	case !seesDestination:
		change.Action, change.Destination = "delete", ""
	}
	return change, nil
}
