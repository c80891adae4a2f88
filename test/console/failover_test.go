package console

import (
	"errors"
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

// startVirtualAddress returns a URL that leads to the console of whichever filer serves office0, as its virtual IP does.
func startVirtualAddress(t *testing.T, cluster *harness.Cluster) string {
	server := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme, request.Out.URL.Host, _ = strings.Cut(cluster.Office(0).ConsoleURL, "://")
	}})
	t.Cleanup(server.Close)
	return server.URL
}

func TestConsoleFollowsAFailover(t *testing.T) {
	cluster := startWithConflict(t)
	office, password := cluster.Office(0), cluster.Status().ConsolePassword
	b := startBrowser(t, startVirtualAddress(t, cluster))
	b.logIn(password)
	require.Contains(t, b.openPage("/conflicts?filter=plan"), hostileName)

	cluster.Kill(office.Primary)
	harness.WaitUntil(t, "the standby serves", func() bool { return cluster.Office(0).Primary == office.Standby })
	cluster.WaitServing(0)
	require.Contains(t, b.clickElement(`button[value="copy"]`), "may have taken effect wholly, in part or not at all")
	requireContent(t, cluster, "from office1")
	require.Contains(t, b.load(chromedp.SendKeys(chromedp.CSS(`input[name="password"]`), password+"\r")), hostileName, "the login returns to the list")
	require.Contains(t, b.clickElement(`button[value="copy"]`), "now has the content of the copy")
	requireContent(t, cluster, "from office0")

	cluster.StartNode(office.Primary)
	cluster.WaitPaired(0)
	b.baseURL = office.ConsoleURL
	b.logIn(password)
	for _, path := range []string{"/", "/locks", "/conflicts", "/files"} {
		text := b.openPage(path)
		require.Contains(t, text, "Use the console of "+office.Standby)
		require.NotRegexp(t, "No file|no unresolved|No committed", text)
		require.Equal(t, cluster.Office(0).ConsoleURL+path, evaluateScript[string](b, `document.querySelector("#partner").href`))
	}
	b.requireReadable("standby")
}

func TestPagesNameSMBUsers(t *testing.T) {
	t.Parallel()
	b := startBrowser(t, "")
	cluster := harness.Start(t, harness.Options{SMB: true})
	status := cluster.Status()
	dialer := &smb2.Dialer{Initiator: &smb2.NTLMInitiator{User: "alice", Password: status.SMBPassword}}
	var share *smb2.Share
	harness.WaitUntil(t, "alice connects to office1", func() bool {
		session, err := dialer.Dial(t.Context(), fmt.Sprint("127.0.0.1:", status.Offices[1].SMBPort))
		if err == nil {
			share, err = session.Mount("projects")
		}
		return err == nil
	})
	file, err := share.Create("Plan.dwg")
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteString("drawn")
	require.NoError(t, errors.Join(err, file.Sync()))
	cluster.WaitCommitted()

	b.baseURL = status.Offices[0].ConsoleURL
	b.logIn(status.ConsolePassword)
	for _, path := range []string{"/locks?filter=ALICE", "/files", "/history?path=plan.dwg&filter=alice"} {
		b.waitForText(path, "Plan.dwg", "alice in office1")
	}
}
