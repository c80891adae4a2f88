package peak

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"leasefs/internal/testing/bench/report"
	"leasefs/internal/testing/bench/workload"
	"leasefs/internal/testing/latency"
)

const seriesIdealWithLoss = "ideal open wait plus one round trip"

// measuredOpen is an open that counts in the figures, with its result in the model.
type measuredOpen struct {
	outcome
	seriesName string
	ideal      idealOpen
}

// findWorstOffice returns the office with the highest p99 of getWait, and that p99.
func (r *peakRun) findWorstOffice(opens []measuredOpen, getWait func(measuredOpen) time.Duration) (worst *workload.Office, worstWait time.Duration) {
	officeWaits := make([][]time.Duration, len(r.offices))
	for _, o := range opens {
		officeWaits[o.OfficeIndex] = append(officeWaits[o.OfficeIndex], getWait(o))
	}
	for index, waits := range officeWaits {
		if wait := latency.ComputePercentile(waits, 99); worst == nil || wait > worstWait {
			worst, worstWait = r.offices[index], wait
		}
	}
	return worst, worstWait
}

// compareWithIdeal reports writeOpens beside the model's results for the same opens.
func (r *peakRun) compareWithIdeal(writeOpens []measuredOpen) {
	if len(writeOpens) == 0 {
		return
	}
	addComparison := func(name string, actual, ideal time.Duration, notes ...string) {
		note := fmt.Sprintf("%.2fx the ideal of %.3f s", float64(report.ConvertToSeconds(actual))/ideal.Seconds(), ideal.Seconds())
		r.env.LogProgress("%s: %s, %s", name, report.FormatDuration(actual), note)
		r.env.AddDuration(name, actual, append([]string{note}, notes...)...)
	}
	var totalBytes int64
	for _, o := range writeOpens {
		totalBytes += o.FileBytes
		// Open wait subtracts the link time of unseen bytes even if they were prefetched. This series does not.
		r.env.AddSamples("absolute less transfer: "+seriesWriteOpens, o.AbsoluteTime-o.Parts[partTransfer])
		r.env.AddSamples(prefixIdeal+report.PrefixWait+seriesWriteOpens, o.ideal.waitTime)
		r.env.AddSamples(prefixIdeal+prefixAbsolute+seriesWriteOpens, o.ideal.absoluteTime)
		waitWithLoss := o.ideal.waitTime
		if o.ideal.absoluteTime > 0 { // the open uses the link
			waitWithLoss += r.offices[o.OfficeIndex].Rtt
		}
		r.env.AddSamples(seriesIdealWithLoss, waitWithLoss)
	}
	for _, row := range [][2]string{{"p99 open wait", report.PrefixWait}, {"p99 absolute time", prefixAbsolute}} {
		name := row[1] + seriesWriteOpens
		addComparison(row[0], r.env.ComputeSeriesPercentile(name, 99), r.env.ComputeSeriesPercentile(prefixIdeal+name, 99))
	}
	const waitSeries = report.PrefixWait + seriesWriteOpens
	addComparison("p99 open wait, with a round trip for loss", r.env.ComputeSeriesPercentile(waitSeries, 99), r.env.ComputeSeriesPercentile(seriesIdealWithLoss, 99))
	addComparison("p99.9 open wait", r.env.ComputeSeriesPercentile(waitSeries, 99.9), r.env.ComputeSeriesPercentile(prefixIdeal+waitSeries, 99.9))
	r.env.AddMetric("mean size of the write-opened files", float64(totalBytes)/float64(len(writeOpens))/1e6, "MB")
	worst, worstWait := r.findWorstOffice(writeOpens, func(o measuredOpen) time.Duration { return o.WaitTime })
	idealWorst, idealWait := r.findWorstOffice(writeOpens, func(o measuredOpen) time.Duration { return o.ideal.waitTime })
	addComparison("p99 open wait of the worst office", worstWait, idealWait, worst.Name, "ideally "+idealWorst.Name)
}

// writeTrace writes one CSV row for each of opens to TracePath.
func (r *peakRun) writeTrace(opens []measuredOpen) error {
	header := []string{"office", "kind", "path", "file_bytes", "unseen_bytes"}
	for _, name := range append([]string{"rtt", "arrival", "wait", "ideal wait", "absolute", "ideal absolute", "open call"}, partNames[:]...) {
		header = append(header, strings.ReplaceAll(name, " ", "_")+"_ms")
	}
	rows := [][]string{append(header, "save_ms", "save_kind")}
	slices.SortFunc(opens, func(a, b measuredOpen) int { return a.ArrivalIndex - b.ArrivalIndex })
	for _, o := range opens {
		office, saveKindName := r.offices[o.OfficeIndex], ""
		row := []string{office.Name, o.seriesName, o.Path, strconv.FormatInt(o.FileBytes, 10), strconv.FormatInt(o.UnseenBytes, 10)}
		durations := []time.Duration{office.Rtt, o.ArrivalTime, o.WaitTime, o.ideal.waitTime, o.AbsoluteTime, o.ideal.absoluteTime, o.OpenTime}
		for _, duration := range append(append(durations, o.Parts[:]...), o.SaveTime) {
			row = append(row, fmt.Sprintf("%.1f", 1000*report.ConvertToSeconds(duration)))
		}
		if o.SaveTime != 0 {
			saveKindName = workload.SaveKindNames[r.arrivals[o.ArrivalIndex].saveKind]
		}
		rows = append(rows, append(row, saveKindName))
	}
	var text bytes.Buffer
	if err := csv.NewWriter(&text).WriteAll(rows); err != nil {
		return err
	}
	return os.WriteFile(r.scenario.TracePath, text.Bytes(), 0o644)
}
