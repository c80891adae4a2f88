package console

import (
	"bytes"
	"crypto/rand"
	"embed"
	"html/template"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"leasefs/internal/admin"
)

//go:embed templates
var assets embed.FS

var templates = template.Must(template.New("").Funcs(template.FuncMap{
	"bytes":     humanize.Bytes,
	"time":      admin.FormatTime,
	"duration":  func(nanoseconds int64) time.Duration { return time.Duration(nanoseconds).Round(time.Second) },
	"ancestors": listAncestors,
	"lastName":  getLastName,
}).ParseFS(assets, "templates/*.html"))

// pagePaths are the only targets of a redirect that a request can choose.
var pagePaths = []string{"/", "/performance", "/locks", "/conflicts", "/files", "/history", "/activity", "/usage", "/quotas", "/shares", "/snapshots", "/users", "/accounts"}

// page is the data of every template.
type page struct {
	Office, Node, Title string
	URL                 *url.URL
	Time                time.Time
	FormID              string // new for each rendering
	Session             session
	Error               string
	Outcome             outcome
	Partner             *partner // set if this filer does not serve
	Refreshes           bool
	Data                any
}

// Parameter returns a value of the page's query.
func (p page) Parameter(name string) string { return p.URL.Query().Get(name) }

// GetPath returns the path in the page's query.
func (p page) GetPath() string { return parsePath(p.URL.Query()) }

// parsePath returns the path of a link or a form. A hidden field has it escaped, because browsers rewrite the line breaks in fields.
func parsePath(values url.Values) string {
	if unescaped, err := url.QueryUnescape(values.Get("escaped_path")); err == nil && values.Has("escaped_path") {
		return unescaped
	}
	return values.Get("path")
}

// FormatPageURL returns the address of the same list from a cursor on.
func (p page) FormatPageURL(after string) string {
	return setParameters(p.URL, "after", after, "outcome", "")
}

// render writes the template that content.Title names.
func (c *console) render(writer http.ResponseWriter, request *http.Request, statusCode int, content page) {
	content.Office, content.Node, content.URL, content.Time, content.FormID = c.Office, c.Node, request.URL, time.Now(), rand.Text()
	content.Session = getSession(request)
	if started, isKnown := c.outcomes.Get(formatOutcomeKey(request, content.Parameter("outcome"))); isKnown && content.Title != loginTitle {
		content.Outcome = started.getOutcome()
	}
	var body bytes.Buffer
	if err := templates.ExecuteTemplate(&body, content.Title, content); err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.WriteHeader(statusCode)
	_, _ = body.WriteTo(writer) // fails only if the browser has left
}

// setParameters returns the path and query of address with some names and values replaced. An empty value removes its name.
func setParameters(address *url.URL, namesAndValues ...string) string {
	query := address.Query()
	for pair := range slices.Chunk(namesAndValues, 2) {
		if query.Set(pair[0], pair[1]); pair[1] == "" {
			query.Del(pair[0])
		}
	}
	return (&url.URL{Path: address.Path, RawQuery: query.Encode()}).String()
}

// parseLocalURL returns the page of this console that text names, or else defaultPage.
func parseLocalURL(text, defaultPage string) *url.URL {
	address, err := url.Parse(text)
	if err != nil || !slices.Contains(pagePaths, address.Path) {
		return parseLocalURL(defaultPage, "/")
	}
	return &url.URL{Path: address.Path, RawQuery: address.RawQuery}
}

func formatPathURL(pagePath, sharePath string) string {
	return setParameters(&url.URL{Path: pagePath}, "path", sharePath)
}
