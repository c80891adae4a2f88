package bulk

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/packstore"
)

func TestManyFlowsCostLinearlyManyReadingsOfPriorities(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flowCount, flowBytes = 1000, 5000
		s := newScheduler(time.Now())
		var readingCount, lastClass atomic.Int64
		for range flowCount {
			startFlow(t, s, flowBytes, func() packstore.Priority {
				readingCount.Add(1)
				return packstore.Priority{Class: packstore.ClassOrdinary}
			})
		}
		lastClass.Store(int64(packstore.ClassPrefetch))
		lastBytes := startFlow(t, s, flowBytes, func() packstore.Priority { return packstore.Priority{Class: packstore.Class(lastClass.Load())} })
		lastClass.Store(int64(packstore.ClassAwaited))
		time.Sleep(100 * time.Millisecond)
		require.GreaterOrEqual(t, lastBytes.Load(), int64(flowBytes), "a promotion still takes effect")
		time.Sleep(2 * time.Second)
		require.Less(t, readingCount.Load(), int64(100*flowCount))
	})
}
