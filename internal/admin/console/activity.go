package console

import (
	"context"
	"encoding/csv"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"time"

	"leasefs/internal/admin"
	"leasefs/internal/admin/filer"
)

func parseActivityRequest(values url.Values) (request admin.ActivityRequest, err error) {
	request = admin.ActivityRequest{Path: parsePath(values), User: strings.TrimSpace(values.Get("user")), Action: values.Get("kind")}
	request.Filter = strings.TrimSpace(values.Get("filter"))
	if text := strings.TrimSpace(values.Get("since")); text != "" {
		request.Since, err = admin.ParseStartTime(text, time.Now())
	}
	return request, err
}

// activityList is a page of changes. Since is absolute, so that a revert covers what the page has shown.
type activityList struct {
	admin.ActivityResponse
	Since string
}

func (c *console) showActivity(writer http.ResponseWriter, request *http.Request) {
	var list activityList
	selection, err := parseActivityRequest(request.URL.Query())
	if selection.PageRequest = parsePageRequest(request); err == nil {
		list.ActivityResponse, err = callFiler(request.Context(), c, (*filer.Client).ListActivity, selection)
	}
	if !selection.Since.IsZero() {
		list.Since = selection.Since.Format(time.RFC3339Nano)
	}
	c.renderList(writer, request, "Activity", list, err)
}

func (c *console) exportActivity(writer http.ResponseWriter, request *http.Request) {
	selection, err := parseActivityRequest(request.URL.Query())
	hasStarted := false
	if err == nil {
		err = admin.WriteActivityCSV(csv.NewWriter(writer), selection, func(selection admin.ActivityRequest) (admin.ActivityResponse, error) {
			page, err := callFiler(request.Context(), c, (*filer.Client).ListActivity, selection)
			if err == nil && !hasStarted {
				hasStarted = true
				writer.Header().Set("Content-Type", "text/csv; charset=utf-8")
				writer.Header().Set("Content-Disposition", `attachment; filename="activity.csv"`)
			}
			return page, err
		})
	}
	if err != nil && hasStarted {
		panic(http.ErrAbortHandler) // the browser must not keep a partial list
	} else if err != nil {
		c.renderList(writer, request, "Activity", nil, err)
	}
}

func (c *console) revertChanges(writer http.ResponseWriter, request *http.Request) {
	c.runAction(writer, request, "/activity", func(ctx context.Context) (string, error) {
		selection, err := parseActivityRequest(request.PostForm)
		if err != nil {
			return "", err
		}
		reversion := admin.RevertRequest{Path: selection.Path, User: selection.User, Since: selection.Since, IsDryRun: request.PostForm.Has("dry_run")}
		logEnd := admin.LogAction(c.getLogger(request), admin.Revert, reversion)
		response, err := callFiler(ctx, c, (*filer.Client).Revert, reversion)
		logEnd(err)
		text := strings.Join(response.DescribeOutcome(), "\n")
		if response.FailedCount > 0 {
			return "", errors.New(text)
		}
		return text, err
	})
}

func (c *console) showUsers(writer http.ResponseWriter, request *http.Request) {
	c.renderList(writer, request, "Users", c.Settings.ListUsers(), nil)
}

func (c *console) blockUser(writer http.ResponseWriter, request *http.Request) {
	c.runAction(writer, request, "/users", func(context.Context) (string, error) {
		change := admin.BlockRequest{User: strings.TrimSpace(request.PostFormValue("user")), IsBlocked: !request.PostForm.Has("unblock")}
		logEnd := admin.LogAction(c.getLogger(request), admin.BlockUser, change)
		response, err := c.Settings.BlockUser(change)
		logEnd(err)
		return response.String(), err
	})
}
