// Package console tests the web console of a real cluster in a browser.
package console

import (
	"context"
	"flag"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

var screenshotDirectory = flag.String("screenshots", "", "write a screenshot of each page to this `directory`")

// hostileName must stay text in every page and header.
const hostileName = `<img src=x> "plan" & é.dwg`

type browser struct {
	*testing.T
	ctx     context.Context
	baseURL string
}

func startBrowser(t *testing.T, baseURL string) browser {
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
	return b.load(chromedp.SendKeys(chromedp.CSS("input"), password+"\r"))
}

func (b browser) saveScreenshot(name string) {
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		require.NoError(b, err)
		require.NoError(b, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o644))
	}
}

// startWithConflict returns a cluster in which office0's version of hostileName is a conflict copy.
func startWithConflict(t *testing.T) *harness.Cluster {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	for index, text := range []string{"first", "from office0", "from office1"} {
		require.NoError(t, os.WriteFile(cluster.Path((index+1)%2, hostileName), []byte(text), 0o644))
		cluster.WaitCommitted()
	}
	return cluster
}

func requireContent(t *testing.T, cluster *harness.Cluster, expected string) {
	t.Helper()
	cluster.WaitCommitted()
	data, err := os.ReadFile(cluster.Path(1, hostileName))
	require.NoError(t, err)
	require.Equal(t, expected, string(data))
}

func TestAdministratorWatchesResolvesAndRestores(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the test script installs Chromium only as root")
	}
	cluster := startWithConflict(t)
	b := startBrowser(t, cluster.Office(0).ConsoleURL)
	require.Contains(t, b.logIn("wrong"), "Wrong password")
	require.Contains(t, b.logIn(cluster.Status().ConsolePassword), "office0-a serves")
	b.waitForText("/", "office1-a serves")

	b.waitForText("/conflicts", hostileName, "unseen-head")
	b.saveScreenshot("conflicts")
	require.Contains(t, b.load(chromedp.Click(chromedp.CSS(`button[value="copy"]`))), "no unresolved conflicts")
	requireContent(t, cluster, "from office0")

	b.waitForText("/history?path="+url.QueryEscape(hostileName), "root in office1")
	b.saveScreenshot("history")
	require.Contains(t, b.load(chromedp.Click(chromedp.CSS(`button[value="1"]`))), "Restored version 1")
	requireContent(t, cluster, "first")

	for office, name := range []string{"own.dwg", hostileName} {
		file, err := os.OpenFile(cluster.Path(office, name), os.O_RDWR|os.O_CREATE, 0o644)
		require.NoError(t, err)
		defer file.Close()
	}
	b.waitForText("/locks", hostileName, "root in office1")
	cluster.Cut(1)
	b.waitForText("/locks", "office unreachable", "free in 3")
	b.saveScreenshot("locks")

	cluster.Cut(0)
	require.NoError(t, os.WriteFile(cluster.Path(0, "own.dwg"), []byte("saved during the outage"), 0o644))
	require.NoError(t, os.WriteFile(cluster.Path(0, "new.dwg"), make([]byte, 1000), 0o644))
	b.waitForText("/", "cut off", "shows only this filer", "1.0 kB")
	b.waitForText("/locks", "own.dwg")
	require.Contains(t, b.load(chromedp.Click(chromedp.CSS("header button"))), "Password")
}

func TestDownloadsAndChangesNeedASessionOfTheSameOrigin(t *testing.T) {
	cluster := startWithConflict(t)
	baseURL := cluster.Office(0).ConsoleURL
	jar, err := cookiejar.New(nil)
	require.NoError(t, err)
	send := func(method, path string, form url.Values, origin string) (*http.Response, string) {
		request, err := http.NewRequestWithContext(t.Context(), method, baseURL+path, strings.NewReader(form.Encode()))
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		request.Header.Set("Origin", origin)
		response, err := (&http.Client{Jar: jar}).Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response, string(body)
	}
	downloadPath, restoration := "/download?path="+url.QueryEscape(hostileName), url.Values{"path": {hostileName}, "version": {"1"}}

	response, _ := send(http.MethodGet, downloadPath, nil, baseURL)
	require.Equal(t, "/login", response.Request.URL.Path)
	response, _ = send(http.MethodPost, "/history", restoration, baseURL)
	require.Equal(t, "/login", response.Request.URL.Path)

	send(http.MethodPost, "/login", url.Values{"password": {cluster.Status().ConsolePassword}}, baseURL)
	response, body := send(http.MethodGet, downloadPath, nil, baseURL)
	require.Equal(t, "from office1", body)
	require.Equal(t, "attachment; filename*=utf-8''%3Cimg%20src%3Dx%3E%20%22plan%22%20&%20%C3%A9.dwg", response.Header.Get("Content-Disposition"))
	_, body = send(http.MethodGet, "/conflicts", nil, baseURL)
	require.NotContains(t, body, "<img")
	response, _ = send(http.MethodPost, "/history", restoration, "http://elsewhere.example")
	require.Equal(t, http.StatusForbidden, response.StatusCode)
	requireContent(t, cluster, "from office1")

	harness.WaitUntil(t, "logins are limited", func() bool {
		response, _ = send(http.MethodPost, "/login", url.Values{"password": {"wrong"}}, baseURL)
		return response.StatusCode == http.StatusTooManyRequests
	})
}
