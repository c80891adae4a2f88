package report

import (
	"context"
	"fmt"
	"time"

	"leasefs/api"
	"leasefs/internal/net/transport"
)

const (
	// contactTimeout exceeds Interval, so a filer that is connected sends something within it.
	contactTimeout      = Interval + 2*time.Second
	contactPollInterval = 200 * time.Millisecond
)

func (s *Server) findOwnContact(office string) *api.OfficeContact {
	contact, isFound := s.FindContact(office)
	if !isFound {
		return nil
	}
	return &api.OfficeContact{Age: int64(contact.Age), IsClosed: contact.IsClosed}
}

func (s *Server) listContactAges() map[string]int64 {
	ages := map[string]int64{}
	for _, office := range s.listOffices() {
		if contact := s.findOwnContact(office); contact != nil {
			ages[office] = contact.Age
		}
	}
	return ages
}

// CheckNotCutOff returns an error if office may be running without a link to the hub. It accepts an office that sends
// something during the call, whose last act was to close a connection, or that no hub node has seen since its start.
func (s *Server) CheckNotCutOff(ctx context.Context, office string) (isRunning bool, err error) {
	for startTime := time.Now(); ctx.Err() == nil; time.Sleep(contactPollInterval) {
		elapsed, newest := time.Since(startTime), s.findOwnContact(office)
		for _, peer := range s.ListPeers() {
			response, err := transport.CallWithTimeout(api.NewReportsClient(peer).ListReports, &api.ListReportsRequest{ContactOffice: office}, contactTimeout)
			if err != nil {
				return false, fmt.Errorf("ask another hub node about office %q: %w", office, err)
			}
			if contact := response.GetContact(); contact != nil && (newest == nil || contact.GetAge() < newest.GetAge()) {
				newest = contact
			}
		}
		if newest == nil || newest.GetIsClosed() || time.Duration(newest.GetAge()) < elapsed {
			return newest != nil && !newest.GetIsClosed(), nil
		}
		if elapsed > contactTimeout {
			return false, fmt.Errorf("office %q has been silent for %s without having stopped, so it may have new files that are not committed; restore its link and drain it, or pass --force",
				office, time.Duration(newest.GetAge()).Round(time.Second))
		}
	}
	return false, ctx.Err()
}
