package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

// measureCreations returns the longest time until a new directory of leeds is committed. It exceeds 3 s
// if perth does not acknowledge the announcement.
func (f *testCluster) measureCreations(prefix string) (maxTime time.Duration) {
	for index := range 8 {
		name := fmt.Sprint(prefix, index)
		maxTime = max(maxTime, f.measure(func() {
			f.leeds.as(1).mkdir(name)
			f.leeds.as(1).mkdir(name + "/drawings")
			require.NoError(f, f.leeds.fs.WaitCommitted(time.Minute))
		}))
	}
	return maxTime
}

func TestBusyFeedsNeedNoPollPerShard(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.perth.DelayResponse = func(request *api.HubRequest) time.Duration {
			require.Nil(t, request.GetWatch())
			return 0
		}
		require.Less(t, f.measureCreations("project"), 10*roundTrip)
	})
}

func TestFeedSurvivesReorderedAndLostResponses(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{3 * roundTrip, time.Hour} {
		runCluster(t, func(f *testCluster) {
			responseCount := 0
			f.perth.DelayResponse = func(request *api.HubRequest) time.Duration {
				if request.GetFollow() != nil {
					if responseCount++; responseCount%3 == 0 {
						return delay
					}
				}
				return 0
			}
			var names []string
			for index := range 10 {
				names = append(names, fmt.Sprint(index, ".dwg"))
				f.leeds.as(1).write(names[index], "one")
			}
			f.waitUntilConverged()
			f.perth.IsCut = true
			require.Len(t, f.perth.as(2).readTree(""), len(names))
		})
	}
}
