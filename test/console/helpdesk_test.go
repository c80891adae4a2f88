package console

import (
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"leasefs/internal/admin"
	"leasefs/test/harness"
)

func (b browser) logInAs(name, password string) string {
	b.Helper()
	b.load(chromedp.Navigate(b.baseURL + "/login"))
	return b.load(chromedp.SendKeys(chromedp.CSS(`input[name="name"]`), name), chromedp.SendKeys(chromedp.CSS(`input[name="password"]`), password+"\r"))
}

func TestHelpDeskEndsASessionInAnotherOffice(t *testing.T) {
	cluster, b := startLoggedIn(t, harness.Options{})
	b.openPage("/accounts")
	b.load(chromedp.SendKeys(chromedp.CSS("select"), "h"), chromedp.SendKeys(chromedp.CSS(`input[name="name"]`), "Dana Lee\r"))
	outcomePath := evaluateScript[string](b, "location.pathname + location.search")
	b.waitForText(outcomePath, `The account "Dana Lee" has the role help-desk.`)
	password := regexp.MustCompile(`only now: (\w+)`).FindStringSubmatch(b.openPage(outcomePath))[1]
	b.requireReadable("accounts")
	require.Contains(t, b.logInAs("dana lee", cluster.Status().ConsolePassword), "Wrong password")
	b.logInAs("dana lee", password)
	require.Contains(t, evaluateScript[string](b, `document.querySelector("header").innerText`), "Dana Lee (help-desk)")
	require.NotContains(t, b.openPage(strings.Replace(outcomePath, "/accounts", "/locks", 1)), password)
	require.NotContains(t, b.openPage("/quotas"), "Size")

	openAbandoned := func(name string) {
		require.NoError(t, os.WriteFile(cluster.Path(1, name), []byte("text"), 0o666))
		file, err := os.OpenFile(cluster.Path(1, name), os.O_RDWR, 0)
		require.NoError(t, err)
		t.Cleanup(func() { file.Close() })
		cluster.WaitCommitted()
		b.waitForText("/locks?filter="+name, "locked until it is closed")
	}
	endSession := func(expected string) {
		b.load(chromedp.Click(chromedp.CSS("summary")), chromedp.Click(chromedp.CSS(`[name="end"]`)))
		b.waitForText(evaluateScript[string](b, "location.pathname + location.search"), expected)
	}
	openAbandoned("plan")
	endSession("Ended the edit session of root in office1 on /plan.")
	require.NoError(t, os.WriteFile(cluster.Path(0, "plan"), []byte("free"), 0o666))
	log, err := os.ReadFile(filepath.Join(cluster.Directory, "logs", cluster.Office(0).Primary+".log"))
	require.NoError(t, err)
	require.Regexp(t, `console_user="Dana Lee" console_role=help-desk method=end-session .*plan`, string(log))
	require.NotContains(t, string(log), password)

	require.NoError(t, os.MkdirAll(cluster.Path(0, "job", "drawings", "issued"), 0o755))
	b.waitForText("/files?path="+url.QueryEscape(`job\drawings`), "issued/")

	openAbandoned("model")
	cluster.Cut(1)
	b.waitForText("/locks?filter=model", "office unreachable")
	endSession("nothing can shorten that")
}

func TestRolesHoldInEveryOfficeAndInAnOutage(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	runAccountCommand := func(arguments ...string) []string {
		return append(append([]string{"account"}, arguments...), "--directory", cluster.Directory)
	}
	baseURL := cluster.Office(1).ConsoleURL
	send := func(client *http.Client, method, path string, form url.Values) (statusCode int, finalPath string) {
		request, err := http.NewRequestWithContext(t.Context(), method, baseURL+path, strings.NewReader(form.Encode()))
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		response, err := client.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		_, _ = io.Copy(io.Discard, response.Body)
		return response.StatusCode, response.Request.URL.Path
	}
	roles, passwords := []admin.Role{admin.RoleViewer, admin.RoleHelpDesk, admin.RoleAdministrator}, map[admin.Role]string{}
	logIn := func(role admin.Role) *http.Client {
		jar, err := cookiejar.New(nil)
		require.NoError(t, err)
		client := &http.Client{Jar: jar}
		_, finalPath := send(client, http.MethodPost, "/login", url.Values{"name": {string(role)}, "password": {passwords[role]}})
		require.Equal(t, "/", finalPath)
		return client
	}
	for _, role := range roles {
		var added admin.AccountChange
		harness.RunJSON(t, &added, runAccountCommand("add", string(role), "--role", string(role))...)
		passwords[role] = added.Password
	}
	var listed admin.AccountsResponse
	harness.RunJSON(t, &listed, runAccountCommand("list", "--office", "office1")...)
	require.Len(t, listed.Accounts, len(roles))
	for index, role := range roles {
		client := logIn(role)
		for route, requiredIndex := range map[string]int{
			"GET /locks": 0, "GET /activity": 0, "POST /locks": 1, "POST /conflicts": 1, "POST /history": 1, "POST /users": 1, "GET /download": 2,
			"POST /activity": 2, "POST /performance": 2, "POST /quotas": 2, "POST /shares": 2, "POST /snapshots": 2, "GET /accounts": 2, "POST /accounts": 2,
		} {
			method, path, _ := strings.Cut(route, " ")
			statusCode, _ := send(client, method, path, url.Values{"path": {"missing"}})
			require.Equal(t, index < requiredIndex, statusCode == http.StatusForbidden, "%s as %s", route, role)
		}
	}
	for expected, arguments := range map[string][]string{
		`role "chief"`: {"add", "erin", "--role", "chief"}, `"a<b" is invalid`: {"add", "a<b"}, `"viewer" exists`: {"add", "Viewer"},
		"no smb.domain": {"add", "erin", "--domain"}, `no account named "erin"`: {"remove", "erin"},
	} {
		output, err := harness.Run(t, runAccountCommand(arguments...)...)
		require.Error(t, err, expected)
		require.Contains(t, output+err.Error(), expected)
	}

	removed := logIn(admin.RoleAdministrator)
	_, err := harness.Run(t, runAccountCommand("remove", "administrator")...)
	require.NoError(t, err)
	harness.WaitUntil(t, "the removed account's login has ended", func() bool {
		_, finalPath := send(removed, http.MethodGet, "/locks", nil)
		return finalPath == "/login"
	})
	cluster.Cut(1)
	logIn(admin.RoleViewer)
}
