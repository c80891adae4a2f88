package report

import (
	"fmt"
	"html"
	"io"
	"math"
	"strings"
	"time"

	"leasefs/internal/testing/latency"
)

const (
	plotLeft, plotTop, plotWidth, plotHeight = 70.0, 40.0, 560.0, 420.0
	// The vertical axis is logarithmic from plotMinimum. The horizontal one counts the nines of a percentile.
	plotMinimum     = 100 * time.Microsecond
	plotDecadeCount = 7
	plotNineCount   = 4
	plotPointCount  = 200
)

var plotColors = []string{"#0072b2", "#009e73", "#e69f00", "#d55e00", "#cc79a7"}

// WriteSVG plots each series' latency against its percentile. An infinite time lies on the top edge.
func (r *Report) WriteSVG(output io.Writer) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var svg strings.Builder
	addText := func(x, y float64, anchor, text string) {
		fmt.Fprintf(&svg, `<text x="%.0f" y="%.0f" text-anchor="%s">%s</text>`+"\n", x, y, anchor, html.EscapeString(text))
	}
	addPath := func(points, style string) {
		fmt.Fprintf(&svg, `<polyline points="%s" fill="none" %s/>`+"\n", points, style)
	}
	const gridStyle = `stroke="#ddd"`
	svg.WriteString(`<svg xmlns="http://www.w3.org/2000/svg" width="1080" height="500" font-family="sans-serif" font-size="12">` +
		`<rect width="100%" height="100%" fill="white"/>` + "\n")
	addText(plotLeft, plotTop/2, "start", r.Scenario+": latency by percentile")
	for decade := range plotDecadeCount + 1 {
		y := plotTop + plotHeight*(1-float64(decade)/plotDecadeCount)
		addPath(fmt.Sprint(plotLeft, y, plotLeft+plotWidth, y), gridStyle)
		addText(plotLeft-6, y+4, "end", fmt.Sprintf("%g s", plotMinimum.Seconds()*math.Pow10(decade)))
	}
	for nines, label := range []string{"minimum", "p90", "p99", "p99.9", "p99.99"} {
		x := plotLeft + plotWidth*float64(nines)/plotNineCount
		addPath(fmt.Sprint(x, plotTop, x, plotTop+plotHeight), gridStyle)
		addText(x, plotTop+plotHeight+18, "middle", label)
	}
	for index, s := range r.series {
		if len(s.samples) == 0 {
			continue
		}
		var points strings.Builder
		for point := range plotPointCount + 1 {
			fraction := float64(point) / plotPointCount
			tailFraction := math.Pow(10, -fraction*plotNineCount)
			decades := math.Log10(float64(max(plotMinimum, latency.ComputePercentile(s.samples, 100*(1-tailFraction)))) / float64(plotMinimum))
			fmt.Fprintf(&points, "%.1f,%.1f ", plotLeft+plotWidth*fraction, plotTop+plotHeight*(1-min(1, decades/plotDecadeCount)))
			if point > 0 && tailFraction*float64(len(s.samples)) < 0.5 {
				break
			}
		}
		style := fmt.Sprintf(`stroke="%s" stroke-width="2" stroke-dasharray="%s"`,
			plotColors[index%len(plotColors)], []string{"none", "6 3", "2 3", "8 3 2 3"}[index/len(plotColors)%4])
		addPath(points.String(), style)
		x, y := plotLeft+plotWidth+20, plotTop+18*float64(index)
		addPath(fmt.Sprint(x, y, x+28, y), style)
		addText(x+34, y+4, "start", s.name)
	}
	svg.WriteString("</svg>\n")
	_, err := io.WriteString(output, svg.String())
	return err
}
