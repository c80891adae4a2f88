package peak

import (
	"encoding/csv"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"time"

	"leasefs/internal/testing/bench/report"
)

// PlotTrace writes an SVG of the write-opens and saves in the CSV of a peak's --trace.
func PlotTrace(trace io.Reader, title string, output io.Writer) error {
	rows, err := csv.NewReader(trace).ReadAll()
	if err != nil {
		return err
	}
	plot := report.New(title)
	for _, series := range []struct{ column, name string }{
		{"wait_ms", "wait of a write-open"}, {"ideal_wait_ms", "its ideal, given the links"}, {"save_ms", "save"},
	} {
		if len(rows) == 0 || !slices.Contains(rows[0], series.column) || !slices.Contains(rows[0], "kind") {
			return fmt.Errorf("the trace lacks the column %q or \"kind\"", series.column)
		}
		valueIndex, kindIndex := slices.Index(rows[0], series.column), slices.Index(rows[0], "kind")
		for _, row := range rows[1:] {
			milliseconds, err := strconv.ParseFloat(row[valueIndex], 64)
			switch {
			case err != nil:
				return fmt.Errorf("column %q: %w", series.column, err)
			case row[kindIndex] == seriesReads, series.column == "save_ms" && milliseconds == 0:
			case math.IsInf(milliseconds, 1):
				plot.AddSamples(series.name, report.InfiniteDuration)
			default:
				plot.AddSamples(series.name, time.Duration(milliseconds*float64(time.Millisecond)))
			}
		}
	}
	return plot.WriteSVG(output)
}
