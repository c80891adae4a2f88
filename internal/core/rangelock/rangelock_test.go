package rangelock

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableAgreesWithAModelOfSingleBytes(t *testing.T) {
	const ownerCount, byteCount = 3, 16
	random := rand.New(rand.NewPCG(1, 2))
	var table Table
	var expected [ownerCount][byteCount]Kind
	for range 5000 {
		start, owner := random.Uint64N(byteCount), random.Uint64N(ownerCount)
		request := Lock{Range: Range{Kind(random.IntN(3)), start, min(start+random.Uint64N(6), byteCount-1)}, Owner: owner, Handle: owner}
		hasConflict := false
		for other := range uint64(ownerCount) {
			strongest := slices.Max(expected[other][request.Start : request.End+1])
			hasConflict = hasConflict || other != owner && strongest+request.Kind > Exclusive
		}
		_, isFound := table.FindConflict(request)
		require.Equal(t, hasConflict, isFound)
		if random.IntN(20) == 0 {
			table.RemoveLocks(func(held Lock) bool { return held.Handle == owner })
			clear(expected[owner][:])
		} else if !hasConflict {
			require.NoError(t, table.SetLock(request))
			for offset := request.Start; offset <= request.End; offset++ {
				expected[owner][offset] = request.Kind
			}
		}
		var actual [ownerCount][byteCount]Kind
		for _, held := range table.ListLocks() {
			for offset := held.Start; offset <= held.End; offset++ {
				actual[held.Owner][offset] += held.Kind
			}
		}
		require.Equal(t, expected, actual)
	}
}

func TestFullTableRefusesOnlyFurtherLocks(t *testing.T) {
	var table Table
	for index := range uint64(MaxLockCount) {
		table.locks = append(table.locks, Lock{Range: Range{Shared, 2 * index, 2 * index}})
	}
	require.ErrorIs(t, table.SetLock(Lock{Range: Range{Exclusive, 1, 1}}), ErrTooManyLocks)
	require.NoError(t, table.SetLock(Lock{Range: Range{Unlocked, 0, 0}}))
	require.NoError(t, table.SetLock(Lock{Range: Range{Exclusive, 1, 1}}))
}
