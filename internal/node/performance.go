package node

import (
	"context"
	"maps"
	"slices"
	"time"

	"leasefs/internal/admin"
	"leasefs/internal/admin/firm"
	"leasefs/internal/admin/performance"
)

// startPerformance follows the creation of the bulk client and of the content store.
func (e *edge) startPerformance() {
	e.metrics.ExportPerformance(e.services.recorder.ReadTotals)
	e.runPeriodically(0, firm.RefreshInterval, e.applyRateLimits)
	serveSettingsQuery(e.process, admin.ListPerformance, e.listPerformance)
	serveSettingsQuery(e.process, admin.ListBandwidthLimits, e.firm.ListBandwidthLimits)
	serveSettingsChange(e.process, admin.SetBandwidthLimit, e.setBandwidthLimit)
	serveSettingsChange(e.process, admin.RemoveBandwidthLimit, e.firm.RemoveBandwidthLimit)
}

func (e *edge) applyRateLimits() {
	e.packs.SetRateLimits(e.firm.FindRateLimits(e.config.Office, time.Now()))
}

func (e *edge) countBytes() (counts performance.ByteCounts) {
	counts.Uploaded, counts.Downloaded = e.packs.CountBytes()
	counts.Read, counts.Missed = e.content.CountReads()
	if fileSystem := e.mounted.Load(); fileSystem != nil {
		counts.Guessed, counts.GuessedRead = fileSystem.CountGuesses()
	}
	return counts
}

func (e *edge) listPerformance() admin.PerformanceResponse {
	response := admin.PerformanceResponse{Offices: []admin.OfficePerformance{}}
	reports, err := e.listReports(context.Background())
	if err != nil {
		response.HubError = err.Error()
	}
	byOffice := performance.ListSamples(reports.GetFilers(), reports.GetTime())
	for _, office := range slices.Sorted(maps.Keys(byOffice)) {
		response.Offices = append(response.Offices, performance.Summarize(office, byOffice[office], reports.GetTime()))
	}
	return response
}

func (e *edge) setBandwidthLimit(request admin.BandwidthLimit) (admin.BandwidthChange, error) {
	reports, err := e.listReports(context.Background())
	if err != nil {
		return admin.BandwidthChange{}, err
	}
	defer e.applyRateLimits()
	return e.firm.SetBandwidthLimit(request, reports.Offices)
}
