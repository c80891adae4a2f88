package vfs_test

import (
	"testing"
	"time"

	"leasefs/api"
)

// starvedOffice has the run clock of a process that gets a tenth of the CPU time that it needs.
type starvedOffice struct{ *office }

func (o starvedOffice) ReadRunTime() time.Duration { return o.Machine.Now() / 10 }

func TestStarvedFilerDoesNotReportAnOutage(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.perth.as(0).write("plan.dwg", "base")
		f.leeds.restartWith(starvedOffice{f.leeds})
		f.waitUntilConverged()
		recoveryTime := f.world.Now() + 10*time.Second
		f.leeds.DelayResponse = func(*api.HubRequest) time.Duration { return max(recoveryTime-f.world.Now(), 0) }
		f.world.Sleep(7 * time.Second)
		f.leeds.as(0).write("plan.dwg", "saved")
		f.waitUntilConverged()
	})
}
