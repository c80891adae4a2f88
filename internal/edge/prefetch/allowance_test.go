package prefetch

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/namespace"
)

func requireLargestGuess(t *testing.T, allowance *Allowance, size uint64) {
	t.Helper()
	require.True(t, allowance.CanAfford(size))
	require.False(t, allowance.CanAfford(size+1))
}

func TestAllowanceFollowsTheBytesThatAreRead(t *testing.T) {
	var allowance Allowance
	guessed, other := namespace.Key{Name: "guessed"}, namespace.Key{Name: "other"}
	requireLargestGuess(t, &allowance, initialAllowanceBytes)
	allowance.StartGuess(guessed, initialAllowanceBytes)
	require.False(t, allowance.CanAfford(1))
	for range 2 { // a file counts once
		allowance.NoteOpen(other, 100*missDivisor)
		allowance.NoteRead(other, 100*missDivisor)
		requireLargestGuess(t, &allowance, 100+100) // the balance and the overdraft
	}
	require.False(t, allowance.IsPartlyRead(other))
	allowance.NoteOpen(guessed, initialAllowanceBytes)
	allowance.NoteRead(guessed, 10) // a preview earns only for its bytes
	require.True(t, allowance.IsPartlyRead(guessed))
	requireLargestGuess(t, &allowance, 10+2*(100+10*hitFactor))
	require.EqualValues(t, initialAllowanceBytes-10, allowance.Refund(guessed, initialAllowanceBytes))
}

func TestAllowanceLimitsOnlyAPoorPlan(t *testing.T) {
	// The files are large, and before each open the plan has up to 1+hitFactor guesses, of which one in hitInterval is right.
	countGuesses := func(hitInterval int) (guessCount int) {
		const fileBytes = 8 << 20
		var allowance Allowance
		for index := range 300 {
			opened := namespace.Key{Name: strconv.Itoa(index)}
			for attempt := 0; attempt <= hitFactor && allowance.CanAfford(fileBytes); attempt++ {
				key := namespace.Key{Name: "unopened"}
				if guessCount%hitInterval == 0 {
					key = opened
				}
				allowance.StartGuess(key, fileBytes)
				guessCount++
			}
			allowance.NoteOpen(opened, fileBytes)
			allowance.NoteRead(opened, fileBytes)
		}
		return guessCount
	}
	require.Greater(t, countGuesses(1+hitFactor), 850)
	require.Less(t, countGuesses(10), 40)
}
