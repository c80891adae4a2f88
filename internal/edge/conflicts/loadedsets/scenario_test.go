package loadedsets_test

import (
	"testing"

	"leasefs/internal/edge/conflicts/loadedsets"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/testing/edgetest"
)

func TestScenarios(t *testing.T) {
	edgetest.RunScenarios(t, (*loadedsets.Table).FindDivertedWriter, (*loadedsets.Table).CheckEndedSets, (*loadedsets.Table).SelectForDiversion,
		edgetest.Commands{
			"share-copy": func(first, second *nodes.Node) bool {
				return loadedsets.FindOrphanedSetOf(first) != nil && loadedsets.FindOrphanedSetOf(first) == loadedsets.FindOrphanedSetOf(second)
			},
		})
}
