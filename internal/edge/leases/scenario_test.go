package leases_test

import (
	"testing"

	"leasefs/api"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/leases"
	"leasefs/internal/testing/edgetest"
)

func TestScenarios(t *testing.T) {
	edgetest.RunScenarios(t,
		(*leases.Manager).IsLeaseValid, (*leases.Manager).ReleaseLeases, (*leases.Manager).HasReleased, (*leases.Manager).CoverName,
		(*leases.Manager).HoldsEveryName, (*leases.Manager).BeginRequest, (*leases.Manager).EndRequest, (*leases.Manager).ListReleasedInFlight,
		(*leases.Manager).MayBeWithin,
		edgetest.Commands{
			"lease": func(ref leaseclient.Ref) leaseclient.Ref { return ref },
			// CanInstall judges a grant with the fence of ref, as the response to the pending request for its name.
			"CanInstall": func(manager *leases.Manager, ref leaseclient.Ref) bool {
				return manager.CanInstall(&api.Grant{Key: ref.Key.Encode(), Fence: ref.Fence}, manager.ListReleasedInFlight(ref.Key))
			},
		})
}
