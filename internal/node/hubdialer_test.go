package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConnectionsOfEachNodeFallBackOnAllOthers(t *testing.T) {
	addresses, counts := []string{"a", "b", "c", "d"}, map[[2]string]int{}
	for rotation := range uint64(12) {
		rotated := rotateAddresses(addresses, rotation)
		require.ElementsMatch(t, addresses, rotated)
		counts[[2]string(rotated)]++
	}
	require.Len(t, counts, 12)
	require.Equal(t, addresses[:1], rotateAddresses(addresses[:1], 7))
}
