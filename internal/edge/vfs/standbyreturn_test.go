package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/edge/replica"
)

func TestTermIsRenewedAndStoredWhenARebootedStandbyAnswers(t *testing.T) {
	runCluster(t, func(f *testCluster) {
		for _, bootID := range []string{"first", "second", "third"} {
			f.leeds.PairState.Mode, f.leeds.StandbyClock = replica.ModeWriteThrough, replica.ClockReading{}
			f.world.Sleep(3 * time.Second)
			f.leeds.PairState.Mode, f.leeds.StandbyClock = replica.ModePaired, replica.ClockReading{Machine: "leeds-b", BootID: bootID}
			f.world.Sleep(3 * roundTrip)
			stored := replica.Load[api.ShardLease](f.leeds, replica.PrefixLease+"shard/0")
			require.Equal(t, bootID, stored.GetStandby().GetBootId())
		}
	})
}
