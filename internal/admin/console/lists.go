package console

import (
	"errors"
	"net/http"
	"path"
	"strings"

	"leasefs/internal/admin"
	"leasefs/internal/admin/filer"
	"leasefs/internal/core/filesystem"
)

const pageLength = 100

func parsePageRequest(request *http.Request) admin.PageRequest {
	return admin.PageRequest{Filter: strings.TrimSpace(request.FormValue("filter")), Limit: pageLength, After: request.FormValue("after")}
}

// renderList shows data, or only err: a list that could not be read must not look empty.
func (c *console) renderList(writer http.ResponseWriter, request *http.Request, title string, data any, err error) {
	content, statusCode := page{Title: title, Data: data}, http.StatusOK
	if errors.Is(err, admin.ErrNotServing) {
		content.Data, content.Partner, statusCode = nil, c.findPartner(request.Context()), http.StatusServiceUnavailable
	} else if err != nil {
		content.Data, content.Error, statusCode = nil, err.Error(), http.StatusUnprocessableEntity
	}
	c.render(writer, request, statusCode, content)
}

func (c *console) showLocks(writer http.ResponseWriter, request *http.Request) {
	locks, err := callFiler(request.Context(), c, (*filer.Client).ListLocks,
		admin.LocksRequest{PageRequest: parsePageRequest(request), IncludeIdle: request.FormValue("all") != ""})
	c.renderList(writer, request, "Locks", locks, err)
}

// conflictList has a page of conflicts by file set. A lone file is a set of one.
type conflictList struct {
	admin.ConflictsResponse
	Sets [][]admin.Conflict
}

func (c *console) showConflicts(writer http.ResponseWriter, request *http.Request) {
	conflicts, err := callFiler(request.Context(), c, (*filer.Client).ListConflicts,
		admin.ConflictsRequest{PageRequest: parsePageRequest(request), IncludeResolved: request.FormValue("all") != ""})
	list := conflictList{ConflictsResponse: conflicts}
	setIndexes := map[string]int{}
	for _, conflict := range conflicts.Conflicts {
		setID := conflict.SetID + conflict.Revision // a member that is resolved already gets a row of its own
		if index, isKnown := setIndexes[setID]; isKnown && conflict.SetID != "" {
			list.Sets[index] = append(list.Sets[index], conflict)
		} else {
			setIndexes[setID], list.Sets = len(list.Sets), append(list.Sets, []admin.Conflict{conflict})
		}
	}
	c.renderList(writer, request, "Conflicts", list, err)
}

func (c *console) showFiles(writer http.ResponseWriter, request *http.Request) {
	names, err := callFiler(request.Context(), c, (*filer.Client).BrowseDirectory,
		admin.BrowseRequest{PageRequest: parsePageRequest(request), Path: parsePath(request.URL.Query()), OnlyDeleted: request.FormValue("deleted") != ""})
	if errors.Is(err, filesystem.ErrNotDirectory) || errors.Is(err, filesystem.ErrNotFound) { // it may be a file, or a deleted one
		http.Redirect(writer, request, formatPathURL("/history", parsePath(request.URL.Query())), http.StatusSeeOther)
		return
	}
	c.renderList(writer, request, "Files", names, err)
}

func (c *console) showHistory(writer http.ResponseWriter, request *http.Request) {
	if parsePath(request.URL.Query()) == "" {
		http.Redirect(writer, request, "/files", http.StatusSeeOther)
		return
	}
	history, err := callFiler(request.Context(), c, (*filer.Client).ListHistory,
		admin.HistoryRequest{PageRequest: parsePageRequest(request), Path: parsePath(request.URL.Query()), IncludeSetRevision: true})
	if sharePath := parsePath(request.URL.Query()); len(history.Versions) == 0 && history.Current == nil && strings.Contains(sharePath, `\`) { // as Windows writes it
		http.Redirect(writer, request, formatPathURL("/files", strings.ReplaceAll(sharePath, `\`, "/")), http.StatusSeeOther)
		return
	}
	c.renderList(writer, request, "History", history, err)
}

func (c *console) showUsage(writer http.ResponseWriter, request *http.Request) {
	usage, err := callFiler(request.Context(), c, (*filer.Client).ReadUsage, admin.UsageRequest{Path: parsePath(request.URL.Query()), Limit: pageLength})
	c.renderList(writer, request, "Usage", usage, err)
}

// listAncestors returns the paths of the directories between the root and sharePath.
func listAncestors(sharePath string) (ancestors []string) {
	for index, character := range sharePath {
		if character == '/' {
			ancestors = append(ancestors, sharePath[:index])
		}
	}
	return ancestors
}

// getLastName returns "" for the root.
func getLastName(sharePath string) string {
	_, name := path.Split(sharePath)
	return name
}
