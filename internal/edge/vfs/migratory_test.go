package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaseIsReturnedOnlyWhileOfficesTakeTurns(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.as(1).write("plan.dwg", "")
		f.world.Sleep(10 * time.Second)
		expectedText := ""
		for index, turn := range []struct {
			office         *office
			roundTripCount time.Duration
		}{{f.perth, 2}, {f.perth, 0}, {f.leeds, 2}, {f.perth, 1}, {f.leeds, 1}, {f.perth, 1}, {f.perth, 1}, {f.perth, 0}, {f.leeds, 2}} {
			require.Equal(t, turn.roundTripCount*roundTrip, f.measure(func() {
				handle, text := turn.office.as(1).edit("plan.dwg")
				require.Equal(t, expectedText, text)
				expectedText += turn.office.Name
				turn.office.as(1).writeHandle(handle, expectedText)
				turn.office.as(1).close(handle)
			}).Round(roundTrip), "turn %d", index)
			f.world.Sleep(3 * time.Second)
		}
	})
}
