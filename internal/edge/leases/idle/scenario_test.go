package idle_test

import (
	"testing"

	"leasefs/internal/edge/leases/idle"
	"leasefs/internal/edge/leases/namelocks"
	"leasefs/internal/testing/edgetest"
)

func TestScenarios(t *testing.T) {
	edgetest.RunScenarios(t, (*idle.Releaser).IsNameIdle, (*idle.Releaser).ReturnLeaseIfIdle, (*idle.Releaser).ListIdleLeases, (*idle.Releaser).ListSetLeases,
		(*idle.Releaser).ReturnIdleLeases, (*idle.Releaser).ReturnIdleDirectoryLeases, (*namelocks.Table).AddNameLock)
}
