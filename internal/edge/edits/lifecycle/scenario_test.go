package lifecycle_test

import (
	"testing"

	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/edits/lifecycle"
	"leasefs/internal/edge/tree"
	"leasefs/internal/testing/edgetest"
)

func TestScenarios(t *testing.T) {
	edgetest.RunScenarios(t,
		(*lifecycle.Driver).EndSession, (*lifecycle.Driver).EndSessionIfUnused, (*lifecycle.Driver).SustainSessions, (*lifecycle.Driver).EndCalls,
		(*lifecycle.Driver).DetachHandle, (*lifecycle.Driver).IsCommitDeferred, (*lifecycle.Driver).DrainName, (*lifecycle.Driver).NewRecord,
		(*filesets.Branches).KeepBranch, (*tree.Tree).IsOnBranch,
		edgetest.Commands{
			"count-stored": func(office *edgetest.Office) int { return office.CountRecords(edits.SessionPrefix) },
		})
}
