package namelocks_test

import (
	"slices"
	"testing"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/leases/namelocks"
	"leasefs/internal/testing/edgetest"
)

func TestScenarios(t *testing.T) {
	edgetest.RunScenarios(t,
		(*namelocks.Table).AddNameLock, (*namelocks.Table).RemoveLastNameLock, (*namelocks.Table).CountNameLocks, namelocks.HasNameLocks,
		(*namelocks.Table).AddSetLock, (*namelocks.Table).UnlockSets, (*namelocks.Table).CountSetLocks, namelocks.HasSetLock,
		(*namelocks.Table).NoteDirectoryLock, (*namelocks.Table).NoteDirectoryUnlocks, (*namelocks.Table).CountLockedWait, (*namelocks.Table).CountLockedWaits,
		edgetest.Commands{
			"AllLockedNames": func(table *namelocks.Table) []namespace.Key {
				return slices.SortedFunc(table.AllLockedNames(), namespace.Key.Compare)
			},
		})
}
