package hub

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

func TestRequestThatArrivesAfterItsRepetitionGetsNoLease(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		leeds, key := c.addOffice("leeds"), newRootKey("plan")
		delayed, repeated := leeds.newAcquire(key, 0), leeds.newAcquire(key, 0)
		repeated.GetAcquire().AbandonedCount = 1
		grant := leeds.mustCall(repeated).Acquire.Grants[0]
		leeds.mustCall(newRelease(&api.LeaseRelease{Key: grant.Key, Fence: grant.Fence}))
		require.True(t, isUnavailable(leeds.send(delayed, time.Minute)))
		require.Empty(t, leeds.openSession(rootShard, 0).Leases)
		leeds.acquire(key) // the primary of a new generation counts from 0
	})
}
