package console

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"leasefs/internal/admin"
	"leasefs/internal/admin/filer"
)

const (
	// maxOutcomes bounds the actions whose outcome is remembered.
	maxOutcomes = 1024
	// actionWait is how long a form waits for its action. After that the next page shows the progress.
	actionWait = 5 * time.Second
)

// outcome is what the page after an action says.
type outcome struct {
	Notice, Error string
	IsPending     bool
}

// action is a change that a form has started.
type action struct {
	progress admin.Progress
	done     chan struct{} // closed once outcome is set
	outcome  outcome
}

func (a *action) getOutcome() outcome {
	select {
	case <-a.done:
		return a.outcome
	default:
		return outcome{Notice: "In progress. " + a.progress.Text(), IsPending: true}
	}
}

// formatOutcomeKey keeps an outcome, which may have a new password, from other logins.
func formatOutcomeKey(request *http.Request, outcomeID string) string {
	return getSession(request).token + "/" + outcomeID
}

// runAction performs the change that a form asks for, then redirects to a page that shows its outcome, so that a
// reload repeats nothing. A form that is sent twice, as by a double click, has one outcome.
func (c *console) runAction(writer http.ResponseWriter, request *http.Request, defaultPage string, perform func(context.Context) (notice string, err error)) {
	formID := cmp.Or(request.PostFormValue("form_id"), rand.Text())
	outcomeID := fmt.Sprintf("%.12x", sha256.Sum256([]byte(formID+request.PostForm.Encode())))
	started := &action{done: make(chan struct{})}
	if earlier, isRepeated, _ := c.outcomes.PeekOrAdd(formatOutcomeKey(request, outcomeID), started); isRepeated {
		started = earlier
	} else {
		go func() { // it outlives the request, and fails when the file system closes
			defer close(started.done)
			if notice, err := perform(admin.WithProgress(context.WithoutCancel(request.Context()), &started.progress)); err != nil {
				started.outcome.Error = err.Error()
			} else {
				started.outcome.Notice = notice
			}
		}()
	}
	select {
	case <-started.done:
	case <-time.After(actionWait):
	}
	destination := parseLocalURL(request.PostFormValue("return"), defaultPage)
	http.Redirect(writer, request, setParameters(destination, "outcome", outcomeID), http.StatusSeeOther)
}

func (c *console) endSession(writer http.ResponseWriter, request *http.Request) {
	c.runAction(writer, request, "/locks", func(ctx context.Context) (string, error) {
		selection := admin.EndSessionRequest{Path: parsePath(request.PostForm), Office: request.PostFormValue("office")}
		logEnd := admin.LogAction(c.getLogger(request), admin.EndSession, selection)
		lock, err := callFiler(ctx, c, c.Settings.EndSession, selection)
		logEnd(err)
		return lock.DescribeEnd(), err
	})
}

func (c *console) resolveConflict(writer http.ResponseWriter, request *http.Request) {
	c.runAction(writer, request, "/conflicts", func(ctx context.Context) (string, error) {
		resolution := admin.ResolveRequest{Path: parsePath(request.PostForm), Keep: request.PostFormValue("keep"), Revision: request.PostFormValue("revision")}
		logEnd := admin.LogAction(c.getLogger(request), admin.ResolveConflict, resolution)
		response, err := callFiler(ctx, c, (*filer.Client).ResolveConflict, resolution)
		logEnd(err)
		return strings.Join(response.DescribeOutcome(resolution.Keep), "\n"), err
	})
}

func (c *console) restorePath(writer http.ResponseWriter, request *http.Request) {
	_ = request.ParseForm() // a malformed form lacks its time or version, which is reported
	c.runAction(writer, request, formatPathURL("/files", parsePath(request.PostForm)), func(ctx context.Context) (string, error) {
		restoration, err := parseRestoreRequest(request.PostForm)
		if err != nil {
			return "", err
		}
		logEnd := admin.LogAction(c.getLogger(request), admin.Restore, restoration)
		response, err := callFiler(ctx, c, (*filer.Client).Restore, restoration)
		logEnd(err)
		switch {
		case response.FailedCount > 0:
			lines := []string{response.DescribeCounts()}
			for _, failure := range response.Failures {
				lines = append(lines, failure.Error)
			}
			return "", errors.New(strings.Join(lines, "\n"))
		case !restoration.IsSet():
			return response.DescribeCounts(), err
		case response.RestoredCount == 0:
			return "The file already has the content of that version.", err
		}
		if err == nil { // the next page reads the hub's history, and says so if this wait is too short
			_, _ = callFiler(ctx, c, func(client *filer.Client, sharePath string) (admin.Empty, error) {
				return admin.Empty{}, client.WaitCommittedAt(sharePath, time.Second)
			}, restoration.Path)
		}
		if response.RestoredCount > 1 {
			return fmt.Sprintf("Restored the content as a new version, and %d more files of its set.", response.RestoredCount-1), err
		}
		return "Restored the content as a new version.", err
	})
}

func parseRestoreRequest(form url.Values) (request admin.RestoreRequest, err error) {
	if request.Path = parsePath(form); form.Has("current_version_id") {
		request.CurrentVersionID = new(form.Get("current_version_id"))
	}
	request.SetRevision = form.Get("set_revision")
	if form.Has("time") {
		request.Time, err = admin.ParseTime(strings.TrimSpace(form.Get("time")), time.Now())
	} else {
		request.VersionSelector, err = parseVersionSelector(form)
	}
	return request, err
}

func parseVersionSelector(form url.Values) (admin.VersionSelector, error) {
	version, err := strconv.ParseUint(cmp.Or(form.Get("version"), "0"), 10, 64)
	if err != nil {
		err = fmt.Errorf("version %q is not a number", form.Get("version"))
	}
	return admin.VersionSelector{Version: version, VersionID: form.Get("version_id")}, err
}

func (c *console) downloadFile(writer http.ResponseWriter, request *http.Request) {
	selector, err := parseVersionSelector(request.URL.Query())
	if err == nil {
		_, err = callFiler(request.Context(), c, func(client *filer.Client, download admin.DownloadRequest) (admin.Empty, error) {
			return admin.Empty{}, client.DownloadFile(download, func(name string, file *io.SectionReader) {
				c.getLogger(request).Info("console download", "path", download.Path, "version", selector)
				admin.ServeAttachment(writer, request, name, file)
			})
		}, admin.DownloadRequest{Path: parsePath(request.URL.Query()), VersionSelector: selector})
	}
	if err != nil {
		c.renderList(writer, request, "Download", nil, err)
	}
}
