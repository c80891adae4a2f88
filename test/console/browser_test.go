package console

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

var screenshotDirectory = flag.String("screenshots", "", "write a screenshot of each page to this `directory`")

type browser struct {
	*testing.T
	ctx     context.Context
	baseURL string
}

func startBrowser(t *testing.T, baseURL string) browser {
	if os.Geteuid() != 0 {
		t.Skip("the test script installs Chromium only as root")
	}
	// chromedp passes --no-sandbox only to a browser that runs as root.
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.WindowSize(1280, 520), chromedp.WSURLReadTimeout(harness.Timeout),
		chromedp.DisableGPU, chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true))
	ctx, cancelAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, cancelBrowser := chromedp.NewContext(ctx)
	t.Cleanup(cancelAllocator)
	t.Cleanup(cancelBrowser)
	require.NoError(t, chromedp.Do(ctx))
	return browser{t, ctx, baseURL}
}

// load runs actions that lead to a page, and returns the page's text.
func (b browser) load(actions ...chromedp.Action[chromedp.Void]) string {
	b.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, harness.Timeout)
	defer cancel()
	_, err := chromedp.RunResponse(ctx, actions...)
	require.NoError(b, err)
	text, err := chromedp.Run(ctx, chromedp.Text(chromedp.CSS("main")))
	require.NoError(b, err)
	return text
}

func (b browser) waitForText(path string, expected ...string) {
	b.Helper()
	for _, phrase := range expected {
		harness.WaitUntil(b, path+" shows "+phrase, func() bool { return strings.Contains(b.load(chromedp.Navigate(b.baseURL+path)), phrase) })
	}
}

func (b browser) logIn(password string) string {
	b.Helper()
	require.Contains(b, b.load(chromedp.Navigate(b.baseURL)), "Password")
	return b.load(chromedp.SendKeys(chromedp.CSS(`input[name="password"]`), password+"\r"))
}

func (b browser) saveScreenshot(name string) {
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		require.NoError(b, err)
		require.NoError(b, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o644))
	}
}

func (b browser) openPage(path string) string {
	b.Helper()
	return b.load(chromedp.Navigate(b.baseURL + path))
}

func (b browser) clickElement(selector string) string {
	b.Helper()
	return b.load(chromedp.Click(chromedp.CSS(selector)))
}

func evaluateScript[Result any](b browser, script string) Result {
	b.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[Result](script))
	require.NoError(b, err)
	return result
}

// requireReadable checks the page at the widths of a phone, a tablet and a desktop.
func (b browser) requireReadable(name string) {
	b.Helper()
	for _, width := range []int64{360, 768, 1280} {
		require.NoError(b, chromedp.Do(b.ctx, chromedp.EmulateViewport(width, 420)))
		b.saveScreenshot(fmt.Sprint(name, "-", width))
		for _, selector := range []string{"html", "main"} {
			require.Zero(b, evaluateScript[int](b, fmt.Sprintf(`(element => element.scrollWidth - element.clientWidth)(document.querySelector(%q))`, selector)),
				"%s scrolls sideways at %d pixels", name, width)
		}
		require.Empty(b, evaluateScript[[]string](b, `[...document.querySelectorAll("td")].filter(cell => cell.innerText && cell.offsetWidth < 80).map(cell => cell.innerText)`),
			"%s has narrow cells at %d pixels", name, width)
	}
}
