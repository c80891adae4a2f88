// Package report carries each filer's recent status to the consoles of the other offices.
//
// Invariant: a filer reports only under the identity in its certificate. Only the closure of an office depends on a report.
package report

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/net/pki"
	"leasefs/internal/net/transport"
)

const (
	// Interval is the time between a filer's samples.
	Interval = 10 * time.Second
	// Window is the time that a History covers.
	Window = 15 * time.Minute

	maxSampleCount = int(Window / Interval)
	maxSampleBytes = 512
	peerTimeout    = time.Second
)

// History holds the latest samples of filers. Its zero value is empty, and it is safe for concurrent use.
type History struct {
	mutex   sync.Mutex
	samples map[pki.Identity][]*api.FilerSample
}

// Add stores a sample.
func (h *History) Add(filer pki.Identity, sample *api.FilerSample) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.samples == nil {
		h.samples = map[pki.Identity][]*api.FilerSample{}
	}
	samples := append(slices.Clone(h.samples[filer]), sample)
	slices.SortStableFunc(samples, compareSampleTimes)
	h.samples[filer] = samples[max(len(samples)-maxSampleCount, 0):]
}

func compareSampleTimes(a, b *api.FilerSample) int { return cmp.Compare(a.GetTime(), b.GetTime()) }

// List returns the filers by office and name.
func (h *History) List() []*api.FilerReport {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var reports []*api.FilerReport
	for _, filer := range slices.SortedFunc(maps.Keys(h.samples), func(a, b pki.Identity) int {
		return cmp.Or(cmp.Compare(a.Office, b.Office), cmp.Compare(a.Node, b.Node))
	}) {
		reports = append(reports, &api.FilerReport{Office: filer.Office, Node: filer.Node, Samples: h.samples[filer]})
	}
	return reports
}

// Server is the service of one hub node. A filer reports to whichever node it is connected to.
type Server struct {
	api.UnimplementedReportsServer
	// ListPeers returns connections to the other hub nodes.
	ListPeers func() []grpc.ClientConnInterface
	// GetRevocations returns the enrolled nodes.
	GetRevocations func() pki.Revocations
	// FindContact is transport.Server.FindContact.
	FindContact func(office string) (transport.Contact, bool)
	history     History
	generations sync.Map // the revocation generation of each pki.Identity at its last report
}

// PutReport implements api.ReportsServer.
func (s *Server) PutReport(ctx context.Context, sample *api.FilerSample) (*api.PutReportResponse, error) {
	if size := proto.Size(sample); size > maxSampleBytes {
		return nil, status.Errorf(codes.InvalidArgument, "a sample of %d bytes exceeds the limit of %d", size, maxSampleBytes)
	}
	sample.Time = time.Now().UnixNano()
	filer := transport.GetPeer(ctx)
	s.generations.Store(filer, s.GetRevocations()[filer])
	s.history.Add(filer, sample)
	return &api.PutReportResponse{}, nil
}

// ListReports implements api.ReportsServer. For a filer it merges what every reachable hub node has.
func (s *Server) ListReports(ctx context.Context, request *api.ListReportsRequest) (*api.ListReportsResponse, error) {
	if transport.GetPeer(ctx).Role == pki.RoleHub {
		if office := request.GetContactOffice(); office != "" {
			return &api.ListReportsResponse{Contact: s.findOwnContact(office)}, nil
		}
		return &api.ListReportsResponse{Filers: s.listOwnReports(), ContactAges: s.listContactAges()}, nil
	}
	var merged History
	merge := func(reports []*api.FilerReport) {
		for _, filer := range reports {
			for _, sample := range filer.GetSamples() {
				merged.Add(pki.NewIdentity(filer.GetOffice(), filer.GetNode()), sample)
			}
		}
	}
	var calls sync.WaitGroup
	var agesMutex sync.Mutex
	contactAges := s.listContactAges()
	for _, peer := range s.ListPeers() {
		calls.Go(func() {
			response, _ := transport.CallWithTimeout(api.NewReportsClient(peer).ListReports, &api.ListReportsRequest{}, peerTimeout) // a node that is down adds nothing
			merge(response.GetFilers())
			agesMutex.Lock()
			defer agesMutex.Unlock()
			for office, age := range response.GetContactAges() {
				contactAges[office] = min(age, cmp.Or(contactAges[office], age))
			}
		})
	}
	merge(s.listOwnReports())
	calls.Wait()
	return &api.ListReportsResponse{Filers: merged.List(), Time: time.Now().UnixNano(), Offices: s.listOffices(), ContactAges: contactAges}, nil
}

// listOwnReports leaves out the filers that have been revoked since their last report.
func (s *Server) listOwnReports() []*api.FilerReport {
	return slices.DeleteFunc(s.history.List(), func(report *api.FilerReport) bool {
		filer := pki.NewIdentity(report.GetOffice(), report.GetNode())
		generation, _ := s.generations.Load(filer)
		return generation != s.GetRevocations()[filer]
	})
}

// listOffices returns the offices with a filer that has never been revoked. Unlike reports, they outlast a restart.
func (s *Server) listOffices() (offices []string) {
	for identity, generation := range s.GetRevocations() {
		if identity.Role == pki.RoleEdge && generation == 0 {
			offices = append(offices, identity.Office)
		}
	}
	slices.Sort(offices)
	return slices.Compact(offices)
}
