package vfs_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/replica"
)

func TestWriteOpenOfADocumentWaitsUntilItsEditSessionIsDurable(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor := f.leeds.as(1)
		editor.write("plan.dwg", "base")
		f.waitUntilConverged()
		f.leeds.DurableDelay = time.Second
		require.Equal(t, time.Second, f.measure(func() { editor.openPlan(forWriting) }))
	})
}

// timedPair takes a second for a confirmation and for an fsync. Only a confirmation vouches for the term.
type timedPair struct {
	*office
	syncEndTimes map[uint64]time.Duration // by position, so that a renewal's fsync does not affect the open's
}

func (p *timedPair) StartSync(position uint64) {
	p.syncEndTimes[position] = cmp.Or(p.syncEndTimes[position], p.testCluster.world.Now()+time.Second)
}

func (p *timedPair) WaitDurable(position uint64) error {
	p.StartSync(position)
	p.testCluster.world.Sleep(max(p.syncEndTimes[position]-p.testCluster.world.Now(), 0))
	return nil
}

func (p *timedPair) Confirm(replica.ClockReading, time.Duration) error {
	p.testCluster.world.Sleep(time.Second)
	return nil
}

func (*timedPair) IsTermConfirmed(replica.ClockReading, time.Duration) bool { return false }

func TestWriteOpenOverlapsItsFsyncAndItsConfirmation(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.restartWith(&timedPair{office: f.leeds, syncEndTimes: map[uint64]time.Duration{}})
		editor := f.leeds.as(1)
		editor.write("plan.dwg", "base")
		f.waitUntilConverged()
		require.Equal(t, time.Second, f.measure(func() { editor.openPlan(forWriting) }))
	})
}

func TestWriteOpenIsRefusedIfTheStandbyStopsVouchingDuringItsFsync(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.as(1).write("plan.dwg", "base")
		f.waitUntilConverged()
		f.leeds.IsCut, f.leeds.DurableDelay = true, time.Second
		f.leeds.Process.Go(func() {
			f.world.Sleep(time.Second / 2)
			f.leeds.HasStandbyRebooted = true
		})
		_, err := f.leeds.as(2).tryOpen("plan.dwg", forWriting)
		require.ErrorIs(t, err, filesystem.ErrCutOff)
	})
}
