package report

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"leasefs/api"
	"leasefs/internal/net/pki"
)

func TestStoppedOfficeNeedsAFinalReportFromEachFilerThatCouldServe(t *testing.T) {
	for name, test := range map[string]struct {
		partnerState                               string
		isPrimaryFinal, isStandbyFinal, isAccepted bool
	}{
		"both report":                   {"in-sync", true, true, true},
		"the primary is killed":         {"in-sync", false, true, false},
		"the standby can take over":     {"in-sync", true, false, false},
		"the standby has failed before": {"unreachable", true, false, true},
		"a lone primary is killed":      {"unreachable", false, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			server := &Server{
				ListPeers:      func() []grpc.ClientConnInterface { return nil },
				GetRevocations: func() pki.Revocations { return nil },
			}
			for node, sample := range map[string]*api.FilerSample{
				"leeds-a": {Time: 2, Connected: true, PartnerState: test.partnerState, IsFinal: test.isPrimaryFinal},
				"leeds-b": {Time: 1, IsFinal: test.isStandbyFinal},
			} {
				filer := pki.NewIdentity("leeds", node)
				server.generations.Store(filer, server.GetRevocations()[filer])
				server.history.Add(filer, sample)
			}
			if err := server.CheckNoBacklog(t.Context(), "leeds", false); test.isAccepted {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "without a final report")
			}
		})
	}
}
