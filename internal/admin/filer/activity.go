package filer

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/namespace"
)

// ListActivity implements admin.ListActivity.
func (c *Client) ListActivity(request admin.ActivityRequest) (admin.ActivityResponse, error) {
	response := admin.ActivityResponse{Changes: []admin.Activity{}}
	limit, err := share.CheckLimit(request.PageRequest)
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
	reader, err := c.history.NewActivityReader(request.Path, request.Since)
	if err != nil {
		return response, err
	}
	filter := namespace.NewFilter(reader.Target.Path, request.Filter)
	err = reader.ScanRows(&api.ActivityRequest{
		After: after, StartTime: share.ConvertStartTime(request.Since), User: request.User, Text: request.Filter, Limit: uint32(min(limit+1, admin.MaxPageLength)),
		Action: api.Activity_Action(api.Activity_Action_value[strings.ToUpper(request.Action)]),
	}, func(row *api.Activity) (bool, error) {
		change, err := reader.ConvertRow(row)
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
