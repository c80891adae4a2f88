package report

import (
	"context"
	"fmt"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/edge/pair"
	"leasefs/internal/net/transport"
)

const samplePollInterval = time.Second

// CheckNoBacklog returns an error if the last report of office has an uncommitted change or an open file, or may lack saves.
// If isRunning, that must be a new report, and otherwise the one that its filer sent as it stopped.
func (s *Server) CheckNoBacklog(ctx context.Context, office string, isRunning bool) error {
	samples, err := s.listSamplesByNode(office)
	first := findServingSample(samples)
	sample := first
	for deadline := time.Now().Add(contactTimeout); isRunning && err == nil && sample.GetTime() == first.GetTime(); {
		if time.Now().After(deadline) {
			return fmt.Errorf("office %q is running, but no filer has reported a working link for %s; restore its link and drain it, or pass --force", office, contactTimeout)
		}
		time.Sleep(samplePollInterval)
		if err = ctx.Err(); err == nil {
			samples, err = s.listSamplesByNode(office)
			sample = findServingSample(samples)
		}
	}
	if err == nil && hasBacklog(sample) {
		err = fmt.Errorf("office %q last reported %d uncommitted changes and %d open files; drain it first, or pass --force to give them up",
			office, sample.GetUncommittedCount(), sample.GetOpenFileCount())
	}
	if err == nil && sample.GetMayLackSaves() {
		err = fmt.Errorf("a filer of office %q took over without some acknowledged saves, which its partner may hold; start that filer and drain the office, or pass --force", office)
	}
	if err == nil && !isRunning && sample != nil && !isStopReported(sample, samples) {
		err = fmt.Errorf("a filer of office %q has stopped without a final report, so it may have uncommitted files; start its filers and drain it, or pass --force", office)
	}
	return err
}

// isStopReported reports whether no filer can have accepted a change after serving, the newest sample of a primary.
func isStopReported(serving *api.FilerSample, samplesByNode map[string][]*api.FilerSample) bool {
	if serving.GetPartnerState() != string(pair.PartnerUnreachable) { // the partner may have taken over
		for _, samples := range samplesByNode {
			if !slices.MaxFunc(samples, compareSampleTimes).GetIsFinal() {
				return false
			}
		}
	}
	return serving.GetIsFinal()
}

func hasBacklog(sample *api.FilerSample) bool {
	return sample.GetUncommittedCount() > 0 || sample.GetOpenFileCount() > 0
}

// listSamplesByNode returns what all hub nodes have from the filers of office.
func (s *Server) listSamplesByNode(office string) (map[string][]*api.FilerSample, error) {
	reports := s.listOwnReports()
	for _, peer := range s.ListPeers() {
		response, err := transport.CallWithTimeout(api.NewReportsClient(peer).ListReports, &api.ListReportsRequest{}, contactTimeout)
		if err != nil {
			return nil, fmt.Errorf("ask another hub node for the reports of office %q: %w", office, err)
		}
		reports = append(reports, response.GetFilers()...)
	}
	samplesByNode := map[string][]*api.FilerSample{}
	for _, report := range reports {
		if report.GetOffice() == office {
			samplesByNode[report.GetNode()] = append(samplesByNode[report.GetNode()], report.GetSamples()...)
		}
	}
	return samplesByNode, nil
}

// findServingSample returns the newest sample that a filer took while it served, or nil.
func findServingSample(samplesByNode map[string][]*api.FilerSample) (newest *api.FilerSample) {
	for _, samples := range samplesByNode {
		for _, sample := range samples {
			if (sample.GetConnected() || hasBacklog(sample)) && sample.GetTime() > newest.GetTime() {
				newest = sample
			}
		}
	}
	return newest
}
