package prefetch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/namespace"
)

func TestAllowanceFollowsTheBytesThatAreOpened(t *testing.T) {
	var allowance Allowance
	guessed, other := namespace.Key{Name: "guessed"}, namespace.Key{Name: "other"}
	allowance.NoteFetch(guessed, initialAllowanceBytes)
	require.Zero(t, allowance.GetAvailableBytes())
	for range 2 {
		allowance.NoteOpen(other, 100*allowanceDivisor)
		require.EqualValues(t, 100, allowance.GetAvailableBytes(), "a file counts once")
	}
	allowance.NoteOpen(guessed, 0)
	require.EqualValues(t, initialAllowanceBytes+100, allowance.GetAvailableBytes())
}
