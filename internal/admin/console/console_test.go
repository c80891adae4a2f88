package console

import (
	"context"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/admin"
)

func newReport(office, node string, samples ...*api.FilerSample) *api.FilerReport {
	return &api.FilerReport{Office: office, Node: node, Samples: samples}
}

func newSample(role string, age time.Duration) *api.FilerSample {
	return &api.FilerSample{PairRole: role, Connected: true, Time: time.Now().Add(-age).UnixNano()}
}

func TestOfficeWithoutACurrentReportIsUnknown(t *testing.T) {
	own := newReport("leeds", "leeds-a", newSample(admin.PairRolePrimary, time.Minute), newSample(admin.PairRoleStandby, 0))
	reports := &api.ListReportsResponse{Time: time.Now().UnixNano(), Offices: []string{"leeds", "quito"}, Filers: []*api.FilerReport{
		own,
		newReport("leeds", "leeds-b", newSample(admin.PairRolePrimary, 0)),
		newReport("oslo", "oslo-b", newSample(admin.PairRoleStandby, 0)),
		newReport("perth", "perth-a", newSample(admin.PairRolePrimary, 10*time.Minute)),
	}}
	c := newConsole(Config{
		Office: "leeds", Node: "leeds-a", PartnerName: "leeds-b",
		ListReports:  func(context.Context) (*api.ListReportsResponse, error) { return reports, nil },
		GetOwnReport: func() *api.FilerReport { return own },
	})
	recorder := httptest.NewRecorder()
	c.showOffices(recorder, httptest.NewRequestWithContext(t.Context(), "GET", "/", nil))
	rows := strings.Split(recorder.Body.String(), "<tr>")
	require.Len(t, rows, 6)
	require.Contains(t, rows[0], "Use the console of leeds-b")
	require.Regexp(t, `(?s)leeds-b serves.*0 changes`, rows[2])
	for index, expected := range []string{"oslo.*no report from a serving filer", "perth.*silent for", "quito.*no report"} {
		require.Regexp(t, "(?s)"+expected+".*unknown", rows[3+index])
		require.NotRegexp(t, `\b0 (B|changes|open)`, rows[3+index])
	}
}

func TestOfficeWithoutHeartbeatsIsSilentBeforeItsReportIsDue(t *testing.T) {
	own := newReport("leeds", "leeds-a", newSample(admin.PairRoleStandby, 0))
	reports := &api.ListReportsResponse{
		Time: time.Now().UnixNano(), ContactAges: map[string]int64{"oslo": int64(time.Second), "perth": int64(4 * time.Second)},
		Filers: []*api.FilerReport{
			newReport("oslo", "oslo-a", newSample(admin.PairRolePrimary, 0)), newReport("perth", "perth-a", newSample(admin.PairRolePrimary, 0)),
		},
	}
	recorder := httptest.NewRecorder()
	newConsole(Config{
		Office: "leeds", GetOwnReport: func() *api.FilerReport { return own },
		ListReports: func(context.Context) (*api.ListReportsResponse, error) { return reports, nil },
	}).showOffices(recorder, httptest.NewRequestWithContext(t.Context(), "GET", "/", nil))
	require.Regexp(t, `(?s)oslo.*>connected<.*perth.*silent for 4s`, recorder.Body.String())
}

func TestPartnerLink(t *testing.T) {
	for _, test := range []struct {
		own      string
		reported *string
		expected string
	}{
		{"https://0.0.0.0:7443", new("https://[::]:8443"), "https://leeds-b.example:8443"},
		{"https://192.0.2.1:7443", new("https://192.0.2.2:7443"), "https://192.0.2.2:7443"},
		{"https://0.0.0.0:7443", nil, "https://leeds-b.example:7443"},
		{"https://192.0.2.1:7443", nil, ""},
		{"https://0.0.0.0:7443", new(""), ""},
		{"http://127.0.0.1:7443", new("http://127.0.0.1:7443"), ""},
	} {
		c := newConsole(Config{Office: "leeds", URL: test.own, PartnerName: "leeds-b", PartnerHost: "leeds-b.example"})
		var filers []*api.FilerReport
		if test.reported != nil {
			filers = append(filers, newReport("leeds", "leeds-b", &api.FilerSample{ConsoleUrl: *test.reported}))
		}
		require.Equal(t, test.expected, c.describePartner(filers).ConsoleURL)
	}
}

func TestRedirectStaysInTheConsole(t *testing.T) {
	for text, expected := range map[string]string{
		"/history?path=a+b": "/history?path=a+b", "https://other.example/locks": "/locks", "//other.example": "/files", "/logout": "/files", "%": "/files",
	} {
		require.Equal(t, expected, parseLocalURL(text, "/files").String())
	}
}

func TestFileSetHasOneChoice(t *testing.T) {
	var members []admin.Conflict
	for _, name := range []string{"roads.dbf", "roads.shp"} {
		members = append(members, admin.Conflict{
			OriginalPath: name, SetID: "set", Revision: "revision", OnlyInOriginal: []string{"roads.qix"},
			Original: &admin.Version{Kind: admin.KindDeleted}, Copy: &admin.Version{Kind: "file"},
		})
	}
	recorder := httptest.NewRecorder()
	request := httptest.NewRequestWithContext(t.Context(), "GET", "/conflicts", nil)
	newConsole(Config{}).renderList(recorder, request, "Conflicts", conflictList{Sets: [][]admin.Conflict{members}}, nil)
	require.Regexp(t, `(?s)A set of 2 files.*roads.shp.*roads.qix.*Keeping the copy removes it.*value="original" disabled`, recorder.Body.String())
	require.Equal(t, 1, strings.Count(recorder.Body.String(), `value="copy"`))
}

func TestOfficesAreFilteredAndPaged(t *testing.T) {
	reports := &api.ListReportsResponse{}
	for index := range pageLength + 1 {
		reports.Offices = append(reports.Offices, fmt.Sprintf("site%03d", index))
	}
	c := newConsole(Config{
		Office:       "leeds",
		ListReports:  func(context.Context) (*api.ListReportsResponse, error) { return reports, nil },
		Settings:     SettingsMethods{ListUsers: func() admin.UsersResponse { return admin.UsersResponse{} }},
		GetOwnReport: func() *api.FilerReport { return newReport("leeds", "leeds-a", newSample(admin.PairRolePrimary, 0)) },
	})
	for _, test := range []struct {
		query    string
		rowCount int
		expected string
	}{
		{"", pageLength, "102 in all"},
		{"filter=SITE", pageLength, `href="/?after=site099&amp;filter=SITE"`},
		{"filter=SITE&after=site099", 1, "<th>site100</th>"},
		{"filter=lee", 1, "<th>leeds</th>"},
		{"filter=oslo", 0, "No further office matches."},
	} {
		recorder := httptest.NewRecorder()
		c.showOffices(recorder, httptest.NewRequestWithContext(t.Context(), "GET", "/?"+test.query, nil))
		require.Equal(t, test.rowCount, strings.Count(recorder.Body.String(), `data-label="Link"`), test.query)
		require.Contains(t, recorder.Body.String(), test.expected)
	}
}
