package console

import (
	"fmt"
	"net/url"
	"os"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

func TestAlertLeadsToTheChangesAndTheirRevert(t *testing.T) {
	const fileCount = 110
	cluster, b := startLoggedIn(t, harness.Options{})
	require.NoError(t, os.Mkdir(cluster.Path(1, "job"), 0o755))
	var since string
	for _, text := range []string{"draft", "drawing", "encrypted"} {
		since = time.Now().Format(time.RFC3339Nano)
		for index := range fileCount {
			require.NoError(t, os.WriteFile(cluster.Path(1, "job", fmt.Sprint("<b>", index, ".dwg")), []byte(text), 0o644))
		}
		cluster.WaitCommitted()
	}
	b.waitForText("/", "root in office1 rewrote or renamed up to 110 files a minute")
	require.Contains(t, b.clickElement(".error a"), "/job/<b>")
	require.Contains(t, b.clickElement(`a[rel="next"]`), "First page")
	b.requireReadable("activity")
	require.Contains(t, b.openPage("/activity?since=soon"), `"soon" is not a time`)

	page := "/activity?path=job&user=root&since=" + url.QueryEscape(since)
	require.Contains(t, logInWithoutBrowser(t, cluster)("/activity.csv?user=root"), "root,0,office1,save,file,/job/<b>7.dwg,,3\n")
	b.openPage(page)
	require.Contains(t, b.load(chromedp.Click(chromedp.CSS("summary")), chromedp.Click(chromedp.CSS(`[name="dry_run"]`))), "Would restore /job/<b>7.dwg")
	requireText(t, "encrypted", cluster.Path(0, "job/<b>7.dwg"))
	b.load(chromedp.Click(chromedp.CSS("summary")), chromedp.Click(chromedp.CSS("#revert")))
	b.waitForText(evaluateScript[string](b, "location.pathname + location.search"), "To undo this")
	cluster.WaitCommitted()
	requireText(t, "drawing", cluster.Path(1, "job/<b>7.dwg"))
}

func TestBlockAndUnblockAUser(t *testing.T) {
	_, b := startLoggedIn(t, harness.Options{})
	submitUser := func(user string) string {
		b.openPage("/users")
		return b.load(chromedp.SendKeys(chromedp.CSS(`input[name="user"]`), user+"\r"))
	}
	require.Contains(t, submitUser("nobdy"), `user "nobdy" has no account`)
	require.Contains(t, submitUser("3002"), "(uid 3002) is blocked")
	b.requireReadable("users")
	require.Contains(t, b.clickElement(`[name="unblock"]`), "No user is blocked.")
}

func TestFindADeletedFileBelowADirectory(t *testing.T) {
	cluster, b := startLoggedIn(t, harness.Options{})
	path := cluster.Path(0, "jobs/P105/letters/pile-schedule  rev2.xlsx")
	require.NoError(t, os.MkdirAll(cluster.Path(0, "jobs/P105/letters"), 0o755))
	require.NoError(t, os.WriteFile(path, []byte("text"), 0o644))
	cluster.WaitCommitted()
	require.NoError(t, os.Remove(path))
	cluster.WaitCommitted()
	b.openPage("/files?path=jobs&filter=pile&deleted=on")
	require.Contains(t, b.clickElement("#search"), "/jobs/P105/letters/pile-schedule  rev2.xlsx")
	require.Contains(t, b.clickElement("td a"), "Restore")
}
