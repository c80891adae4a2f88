package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/replica"
)

// pausingStandby has an exact clock, which the primary cannot read while the pair is not in sync.
type pausingStandby struct {
	*office
	reading replica.ClockReading
}

func (s *pausingStandby) ReadStandbyClock() replica.ClockReading {
	if s.PairState.Mode == replica.ModePaired {
		s.reading = replica.ClockReading{Machine: "standby", BootID: "boot", Time: s.testCluster.world.Now()}
	}
	return s.reading
}

func (s *pausingStandby) Confirm(renewal replica.ClockReading, term time.Duration) error {
	if term != 0 && s.testCluster.world.Now() >= renewal.Time+term {
		return replica.ErrTermExpired
	}
	return nil
}

func (s *pausingStandby) IsTermConfirmed(renewal replica.ClockReading, term time.Duration) bool {
	return s.office.IsTermConfirmed(renewal, term) && s.Confirm(renewal, term) == nil
}

func TestStandbyThatMissedTheLastRenewalsDoesNotEndTheTerm(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan", "other"}, func(f *testCluster, _, _ user) {
		f.leeds.restartWith(&pausingStandby{office: f.leeds})
		alice := f.leeds.as(1)
		handles := alice.openAll("plan")
		f.world.Sleep(5 * time.Second)
		f.leeds.PairState.Mode = replica.ModeWriteThrough
		f.world.Sleep(leaseTerm)
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		f.leeds.PairState.Mode = replica.ModePaired
		_, err := alice.tryOpen("other", filesystem.OpenFlags{Write: true})
		require.ErrorIs(t, err, filesystem.ErrCutOff)
		alice.saveAndSync("aaa", handles...)
		label, err := alice.fs.GetLabel(alice.stat("plan").Node)
		require.NoError(t, err)
		require.False(t, label.IsBranch)
		alice.close(handles[0])
	})
}
