package console

import (
	"os"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

func TestSetAndRemoveAQuota(t *testing.T) {
	cluster, b := startLoggedIn(t, harness.Options{})
	require.NoError(t, os.Mkdir(cluster.Path(0, "<b>job"), 0o755))
	require.NoError(t, os.WriteFile(cluster.Path(0, "<b>job", "plan"), make([]byte, 250), 0o644))
	cluster.WaitCommitted()
	submitQuota := func(size string, expected string) {
		b.openPage("/quotas")
		b.load(chromedp.SendKeys(chromedp.CSS(`input[name="path"]`), "<b>job"), chromedp.SendKeys(chromedp.CSS(`input[name="size"]`), size+"\r"))
		b.waitForText(evaluateScript[string](b, "location.pathname + location.search"), expected)
	}
	submitQuota("much", `"much" is not a size`)
	submitQuota("1kB", "/<b>job is limited to 1.0 kB. Used: 250 B (25%).")
	b.requireReadable("quotas")
	b.load(chromedp.Click(chromedp.CSS(`[name="remove"]`)))
	b.waitForText("/quotas", "There is no quota.")
}
