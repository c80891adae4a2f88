package hub

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNamedSnapshotsDisplaceOnlyRecentChanges(t *testing.T) {
	var thinned, namedSeconds []int64
	for index := range int64(maxSnapshots) {
		thinned = append(thinned, 1000+index)
	}
	for second := range int64(maxNamedSnapshots) {
		namedSeconds = append(namedSeconds, second)
	}
	require.Equal(t, slices.Concat(namedSeconds, thinned[:200], thinned[350:]), addNamedSeconds(slices.Clone(thinned), namedSeconds))
}

func TestSnapshotsOfABusyTreeReachBackForMonths(t *testing.T) {
	const end, daySeconds = 1_800_000_000, 24 * 3600
	var seconds []int64
	for second := int64(end - 120*daySeconds); second <= end; second += 60 {
		seconds = append(seconds, second)
	}
	kept := thinSeconds(slices.Clone(seconds))
	require.LessOrEqual(t, len(kept), maxSnapshots)
	require.Equal(t, seconds[len(seconds)-200:], kept[len(kept)-200:])
	for _, kept := range [][]int64{kept, thinSeconds(listRegularSeconds(time.Unix(end, 0)))} {
		require.Less(t, kept[0], int64(end-100*daySeconds))
		for index := 1; index < len(kept); index++ {
			if kept[index] > end-89*daySeconds {
				require.InDelta(t, kept[index-1], kept[index], daySeconds)
			}
		}
	}
}
