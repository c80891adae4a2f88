package console

import (
	"crypto/rand"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"leasefs/internal/admin"
	"leasefs/test/harness"
)

func TestLimitSlowsAnOfficeAndItsChartsShowTheTransfers(t *testing.T) {
	cluster, b := startLoggedIn(t, harness.Options{})
	submitLimit := func(rate, expected string) {
		b.openPage("/performance?office=office1")
		b.load(chromedp.SendKeys(chromedp.CSS(`input[name="rate"]`), rate+"\r"))
		b.waitForText(evaluateScript[string](b, "location.pathname + location.search"), expected)
	}
	submitLimit("fast", `"fast" is not a rate`)
	submitLimit("4Mbit", "Set a limit of 4Mbit in office1: direction both, mon-sun, 00:00-24:00.")
	require.Contains(t, b.openPage("/performance?office=perth"), `office "perth" is unknown`)
	var limits admin.BandwidthResponse
	harness.RunJSON(t, &limits, "bandwidth", "set", "office0", "4Mbit", "--direction", "up", "--directory", cluster.Directory)
	harness.RunJSON(t, &limits, "bandwidth", "list", "--directory", cluster.Directory, "--office", "office1")
	require.Len(t, limits.Limits, 2)

	data := make([]byte, 1_500_000) // 3 s at the limit; a slow machine can only add to that
	_, _ = rand.Read(data)
	startTime := time.Now()
	require.NoError(t, os.WriteFile(cluster.Path(0, "model"), data, 0o666))
	cluster.WaitCommitted()
	require.Greater(t, time.Since(startTime), 2*time.Second)
	startTime = time.Now()
	requireText(t, string(data), cluster.Path(1, "model"))
	require.Greater(t, time.Since(startTime), 2*time.Second)

	var measured admin.PerformanceResponse
	harness.WaitUntil(t, "both offices have reported the transfers", func() bool {
		harness.RunJSON(t, &measured, "performance", "--directory", cluster.Directory)
		return len(measured.Offices) == 2 && measured.Offices[0].UploadBytesPerSecond > 0 && measured.Offices[1].DownloadBytesPerSecond > 0 &&
			measured.Offices[1].CacheHitRatio != nil
	})
	require.NotZero(t, measured.Offices[0].WriteOpenMilliseconds)
	require.NotZero(t, measured.Offices[0].SaveMilliseconds)
	require.Zero(t, measured.Offices[1].SaveMilliseconds)
	require.Less(t, *measured.Offices[1].CacheHitRatio, 1.0)
	require.Regexp(t, `(?s)Downloads for readers\s+mean [\d.]+ [kM]bit/s`, b.openPage("/performance?office=office1"))
	b.requireReadable("performance")
	b.load(chromedp.Click(chromedp.CSS(`[name="remove"]`)))
	b.waitForText("/performance?office=office1", "This office has no limit.")

	for expected, arguments := range map[string][]string{
		`office "perth" is unknown`: {"set", "perth", "4Mbit"}, `"10kbit" is below`: {"set", "office0", "10kbit"}, "has no limit": {"remove", "office0"},
	} {
		output, err := harness.Run(t, slices.Concat([]string{"bandwidth"}, arguments, []string{"--directory", cluster.Directory})...)
		require.Error(t, err, expected)
		require.Contains(t, output+err.Error(), expected)
	}
}
