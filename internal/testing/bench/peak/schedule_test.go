package peak

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScheduleIsRepeatableAndSkewed(t *testing.T) {
	s := newSchedule(1, 40, 30_000, 10*time.Minute)
	require.Equal(t, s, newSchedule(1, 40, 30_000, 10*time.Minute))
	officeCounts, fileCounts := map[int]int{}, map[*plannedFile]int{}
	for _, a := range s.arrivals {
		officeCounts[a.officeIndex]++
		fileCounts[a.file]++
	}
	require.Greater(t, officeCounts[0], 7*officeCounts[39])
	singleOpenCount := 0
	for file, count := range fileCounts {
		require.InDelta(t, 7, strings.Count(file.path, "/")+1, 1)
		if count == 1 {
			singleOpenCount++
		}
	}
	require.InDelta(t, 0.65, float64(singleOpenCount)/float64(len(s.files)), 0.1)
}
