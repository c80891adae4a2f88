package prefetch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/namespace"
)

func TestAllowanceFollowsTheBytesThatAreRead(t *testing.T) {
	var allowance Allowance
	guessed, other := namespace.Key{Name: "guessed"}, namespace.Key{Name: "other"}
	allowance.NoteFetch(guessed, initialAllowanceBytes)
	require.Zero(t, allowance.GetAvailableBytes())
	for range 2 {
		allowance.NoteOpen(other, 100*allowanceDivisor)
		allowance.NoteRead(other, 100*allowanceDivisor)
		require.EqualValues(t, 100, allowance.GetAvailableBytes(), "a file counts once")
	}
	require.False(t, allowance.IsPartlyRead(other))
	allowance.NoteOpen(guessed, initialAllowanceBytes)
	require.True(t, allowance.IsPartlyRead(guessed))
	require.EqualValues(t, initialAllowanceBytes+100, allowance.GetAvailableBytes())
}
