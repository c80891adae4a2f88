package console

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/performance"
)

// measurement is a row of the Performance page.
type measurement struct {
	Name, Summary, Peak string
	Chart               chart
}

type officePerformance struct {
	Office       string
	Silence      int64 // the age of the last report if it exceeds silenceTimeout, else 0
	Measurements []measurement
	admin.BandwidthResponse
}

func (c *console) showPerformance(writer http.ResponseWriter, request *http.Request) {
	data := officePerformance{Office: cmp.Or(strings.TrimSpace(request.FormValue("office")), c.Office), BandwidthResponse: c.Settings.ListBandwidthLimits()}
	data.Limits = slices.DeleteFunc(data.Limits, func(limit admin.BandwidthLimit) bool { return limit.Office != data.Office })
	reports, err := c.ListReports(request.Context())
	if err != nil && data.Office == c.Office {
		reports, err = &api.ListReportsResponse{Filers: []*api.FilerReport{c.GetOwnReport()}, Time: time.Now().UnixNano()}, nil
	} else if err == nil && !slices.Contains(reports.Offices, data.Office) {
		err = fmt.Errorf("office %q is unknown", data.Office)
	}
	if samples := performance.ListSamples(reports.GetFilers(), reports.GetTime())[data.Office]; len(samples) > 0 {
		data.Measurements = listMeasurements(samples, reports.Time)
		if age := reports.Time - samples[len(samples)-1].Time; age > int64(silenceTimeout) {
			data.Silence = age
		}
	}
	c.renderList(writer, request, "Performance", data, err)
}

func listMeasurements(samples []*api.FilerSample, now int64) (rows []measurement) {
	summary := performance.Summarize("", samples, now)
	addRow := func(name, summaryText string, format func(uint64) string, getValue func(*api.PerformanceSample) uint64) {
		drawn := drawChart(samples, now, func(sample *api.FilerSample) uint64 { return getValue(sample.Performance) })
		rows = append(rows, measurement{name, summaryText, format(drawn.Maximum), drawn})
	}
	formatLatency := func(milliseconds uint64) string { return admin.FormatLatency(uint32(milliseconds)) }
	formatRate := func(bytesPerSecond uint64) string { return admin.FormatRate(float64(bytesPerSecond)) }
	describeMean := func(bytesPerSecond float64) string { return "mean " + admin.FormatRate(bytesPerSecond) }
	addRow("Opens for writing", "95th percentile", formatLatency, func(sample *api.PerformanceSample) uint64 { return uint64(sample.WriteOpenMilliseconds) })
	addRow("Saves", "95th percentile", formatLatency, func(sample *api.PerformanceSample) uint64 { return uint64(sample.SaveMilliseconds) })
	addRow("Reads that missed the cache", "hits: "+admin.FormatRatio(summary.CacheHitRatio), formatRate, (*api.PerformanceSample).GetMissRate)
	addRow("Uploads", describeMean(summary.UploadBytesPerSecond), formatRate, (*api.PerformanceSample).GetUploadRate)
	addRow("Downloads for readers", describeMean(summary.DownloadBytesPerSecond), formatRate, (*api.PerformanceSample).GetDownloadRate)
	addRow("Prefetch", describeMean(summary.PrefetchBytesPerSecond)+"; guesses not read: "+admin.FormatRatio(summary.PrefetchWasteRatio), formatRate,
		(*api.PerformanceSample).GetPrefetchRate)
	ages := drawChart(samples, now, func(sample *api.FilerSample) uint64 { return uint64(max(0, sample.OldestUncommittedAge)) })
	return append(rows, measurement{"Oldest uncommitted save", "age", time.Duration(ages.Maximum).Round(time.Second).String(), ages})
}

func (c *console) changeBandwidthLimit(writer http.ResponseWriter, request *http.Request) {
	c.runAction(writer, request, "/performance", func(context.Context) (notice string, err error) {
		readField := func(name string) string { return strings.TrimSpace(request.PostFormValue(name)) }
		limit := admin.BandwidthLimit{
			Office: readField("office"), Direction: readField("direction"), Days: readField("days"), Hours: readField("hours"), Rate: readField("rate"),
		}
		method, perform := admin.SetBandwidthLimit, c.Settings.SetBandwidthLimit
		if request.PostForm.Has("remove") {
			method, perform = admin.RemoveBandwidthLimit, c.Settings.RemoveBandwidthLimit
		}
		logEnd := admin.LogAction(c.getLogger(request), method, limit)
		change, err := perform(limit)
		logEnd(err)
		return change.String(), err
	})
}
