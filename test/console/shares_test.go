package console

import (
	"os"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

func TestAddAndRemoveAShare(t *testing.T) {
	cluster, b := startLoggedIn(t, harness.Options{})
	require.NoError(t, os.Mkdir(cluster.Path(0, "<b>hr"), 0o755))
	submitShare := func(offices string, expected string) {
		b.openPage("/shares")
		b.load(chromedp.SendKeys(chromedp.CSS(`input[name="path"]`), "<b>hr"), chromedp.Click(chromedp.CSS(`[name="read_only"]`)),
			chromedp.SendKeys(chromedp.CSS(`input[name="offices"]`), offices), chromedp.SendKeys(chromedp.CSS(`input[name="name"]`), "HR\r"))
		b.waitForText(evaluateScript[string](b, "location.pathname + location.search"), expected)
	}
	submitShare("office0, perth", `office "perth" is unknown`)
	submitShare("office0", `The share "HR" exports /<b>hr, read-only, in office0.`)
	b.requireReadable("shares")
	b.load(chromedp.Click(chromedp.CSS("summary")), chromedp.Click(chromedp.CSS(`[name="remove"]`)))
	b.waitForText("/shares", "There is no share")
}
