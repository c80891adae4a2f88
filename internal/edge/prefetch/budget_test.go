package prefetch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadGuessesDoNotUseUpAFullCache(t *testing.T) {
	const fileBytes, attemptCount = 1 << 10, 100
	countFetches := func(hitBytes uint64) (fetchCount int) {
		budget := Budget{CapacityBytes: 16 * displacementDivisor * fileBytes}
		budget.NoteHit(budget.CapacityBytes, 0) // leaves no credit
		for ; fetchCount < attemptCount && budget.Reserve(fileBytes, 0); fetchCount++ {
			budget.FinishFetch(fileBytes, fileBytes, 0)
			budget.NoteHit(hitBytes, 0)
		}
		return fetchCount
	}
	require.Equal(t, 16, countFetches(0))
	require.Equal(t, attemptCount, countFetches(fileBytes))
}
