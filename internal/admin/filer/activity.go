package filer

import (
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/core/namespace"
)

// activityReader reads the hub's activity log beneath one path.
type activityReader struct {
	*Client
	target *location
}

func (c *Client) newActivityReader(sharePath string, since time.Time) (activityReader, error) {
	if since.After(time.Now().Add(time.Minute)) {
		return activityReader{}, fmt.Errorf("time %s is in the future", admin.FormatTime(since))
	}
	target, err := c.locate(sharePath)
	if err == nil && target.attributes == nil {
		if lineage, lineageErr := c.readLineage(target, 1); len(lineage) == 0 {
			err = errors.Join(lineageErr, target.wrapError(errNeverExisted))
		}
	}
	return activityReader{c, target}, err
}

// scanRows visits the rows of request, newest first, until visit returns false.
func (r activityReader) scanRows(request *api.ActivityRequest, visit func(*api.Activity) (bool, error)) error {
	for after := request.After; ; {
		response, err := r.inspectTree(&api.InspectRequest{Body: &api.InspectRequest_Activity{Activity: &api.ActivityRequest{
			After: after, StartTime: request.StartTime, User: request.User, Within: r.target.path, Text: request.Text,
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

// canList reports whether the caller may list the directory in which a row has sharePath.
func (r activityReader) canList(row *api.Activity, directoryID, sharePath string) (bool, error) {
	if !row.HasRemovedDirectory || directoryID == namespace.RootID {
		return r.canSee(cleanPath(sharePath)), nil
	}
	err := r.checkListing(directoryID) // another directory may have its path now
	if errors.Is(err, errPermission) {
		return false, nil
	}
	return err == nil, err
}

// convertRow returns nil if the caller can see neither name. A rename with one visible name looks like a deletion or a creation.
func (r activityReader) convertRow(row *api.Activity) (*admin.Activity, error) {
	change := &admin.Activity{
		CommitTime: convertTime(row.CommitTime), SaveTime: convertTime(row.SaveTime), User: convertUser(row.User), Action: strings.ToLower(row.Action.String()),
		Kind: describeKind(&api.Inode{Kind: row.Kind}), Path: cleanPath(row.Path), Destination: cleanPath(row.DestinationPath), Version: row.VersionNumber,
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

func convertStartTime(since time.Time) int64 {
	if since.Unix() <= 0 {
		return 0
	}
	return since.UnixNano()
}

// ListActivity implements admin.ListActivity.
func (c *Client) ListActivity(request admin.ActivityRequest) (admin.ActivityResponse, error) {
	response := admin.ActivityResponse{Changes: []admin.Activity{}}
	limit, err := checkLimit(request.PageRequest)
	if err != nil {
		return response, err
	}
	after, err := base64.RawURLEncoding.DecodeString(request.After)
	if err != nil {
		return response, fmt.Errorf("after is %q, expected the cursor that the previous page has returned", request.After)
	}
	if request.Action != "" && !slices.Contains(admin.Actions, request.Action) {
		return response, fmt.Errorf("action is %q, expected one of %s", request.Action, strings.Join(admin.Actions, ", "))
	}
	reader, err := c.newActivityReader(request.Path, request.Since)
	if err != nil {
		return response, err
	}
	filter := namespace.NewFilter(reader.target.path, request.Filter)
	err = reader.scanRows(&api.ActivityRequest{
		After: after, StartTime: convertStartTime(request.Since), User: request.User, Text: request.Filter, Limit: uint32(min(limit+1, admin.MaxPageLength)),
		Action: api.Activity_Action(api.Activity_Action_value[strings.ToUpper(request.Action)]),
	}, func(row *api.Activity) (bool, error) {
		change, err := reader.convertRow(row)
		// The hub has also matched the name that the caller cannot see.
		if change == nil || request.Action != "" && change.Action != request.Action ||
			!filter.Matches(change.Path, change.User.Name, change.User.Office) && (change.Destination == "" || !filter.Matches(change.Destination)) {
			return true, err
		}
		if len(response.Changes) == limit {
			response.IsTruncated, response.Next = true, base64.RawURLEncoding.EncodeToString(after)
			return false, nil
		}
		response.Changes, after = append(response.Changes, *change), row.Cursor
		return true, nil
	})
	if err == nil && len(response.Changes) == 0 && request.User != "" {
		_, err = c.findUser(request.User)
	}
	return response, err
}
