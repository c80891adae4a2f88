package performance

import (
	"cmp"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/report"
)

// ListSamples returns the measured samples of each office's serving filers within report.Window, oldest first.
func ListSamples(filers []*api.FilerReport, now int64) map[string][]*api.FilerSample {
	byOffice := map[string][]*api.FilerSample{}
	for _, filer := range filers {
		for _, sample := range filer.Samples {
			if sample.Performance != nil && now-sample.Time <= int64(report.Window) {
				byOffice[filer.Office] = append(byOffice[filer.Office], sample)
			}
		}
	}
	for _, samples := range byOffice {
		slices.SortFunc(samples, func(first, second *api.FilerSample) int { return cmp.Compare(first.Time, second.Time) })
	}
	return byOffice
}

// Summarize requires at least one result of ListSamples.
func Summarize(office string, samples []*api.FilerSample, now int64) admin.OfficePerformance {
	summary := admin.OfficePerformance{Office: office, ReportAgeSeconds: time.Duration(now - samples[len(samples)-1].Time).Seconds()}
	var readRate, missRate, guessRate, guessReadRate uint64
	for _, sample := range samples {
		measured := sample.Performance
		summary.WriteOpenMilliseconds = max(summary.WriteOpenMilliseconds, measured.WriteOpenMilliseconds)
		summary.SaveMilliseconds = max(summary.SaveMilliseconds, measured.SaveMilliseconds)
		summary.OldestUncommittedSeconds = max(summary.OldestUncommittedSeconds, time.Duration(sample.OldestUncommittedAge).Seconds())
		summary.UploadBytesPerSecond += float64(measured.UploadRate) / float64(len(samples))
		summary.DownloadBytesPerSecond += float64(measured.DownloadRate) / float64(len(samples))
		summary.PrefetchBytesPerSecond += float64(measured.PrefetchRate) / float64(len(samples))
		readRate, missRate = readRate+measured.ReadRate, missRate+measured.MissRate
		guessRate, guessReadRate = guessRate+measured.GuessRate, guessReadRate+measured.GuessReadRate
	}
	summary.CacheHitRatio, summary.PrefetchWasteRatio = computeComplement(missRate, readRate), computeComplement(guessReadRate, guessRate)
	return summary
}

// computeComplement returns the share of total that is not part, or nil if total is 0.
func computeComplement(part, total uint64) *float64 {
	if total == 0 {
		return nil
	}
	return new(1 - float64(min(part, total))/float64(total))
}
