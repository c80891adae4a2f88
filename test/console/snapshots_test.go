package console

import (
	"os"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

func TestCreateAndDeleteASnapshot(t *testing.T) {
	cluster, b := startLoggedIn(t, harness.Options{})
	require.NoError(t, os.Mkdir(cluster.Path(0, "job"), 0o755))
	cluster.WaitCommitted()
	submitSnapshot := func(path string, expected string) {
		b.openPage("/snapshots")
		b.load(chromedp.SendKeys(chromedp.CSS(`input[name="path"]`), path), chromedp.SendKeys(chromedp.CSS(`input[name="name"]`), "<b>tender\r"))
		b.waitForText(evaluateScript[string](b, "location.pathname + location.search"), expected)
	}
	submitSnapshot("missing", `"/missing"`)
	submitSnapshot("job", `The snapshot "<b>tender" keeps /job`)
	b.requireReadable("snapshots")
	b.load(chromedp.Click(chromedp.CSS("summary")), chromedp.Click(chromedp.CSS(`[name="delete"]`)))
	b.waitForText("/snapshots", "There is no snapshot.")
}
