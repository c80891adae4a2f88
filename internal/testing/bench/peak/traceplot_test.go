package peak

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlotTraceOmitsReadsAndOpensWithoutASave(t *testing.T) {
	const header, writeOpens = "kind,wait_ms,ideal_wait_ms,save_ms\n", "first opens,300,250,0\nlease moves,+Inf,100,40\n"
	plot := func(trace string) string {
		var svg strings.Builder
		require.NoError(t, PlotTrace(strings.NewReader(trace), "peak", &svg))
		return svg.String()
	}
	require.Equal(t, plot(header+writeOpens), plot(header+writeOpens+seriesReads+",9000,9000,0\n"))
	require.NotContains(t, plot(header+writeOpens), ",460.0 ", "a sample of 0 lies on the bottom edge")
	require.NotEqual(t, plot(header+writeOpens), plot(header+strings.Replace(writeOpens, "+Inf", "500", 1)))
	require.ErrorContains(t, PlotTrace(strings.NewReader("kind\n"), "peak", nil), `"wait_ms"`)
}
