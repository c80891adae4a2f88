package leaseclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/edge/replica"
)

func TestStandbyDurationIncludesOnlyTimeThatBothClocksMeasured(t *testing.T) {
	const duration, absence, minElapsed = time.Minute, 110 * time.Second, 90 * time.Second
	reading := replica.ClockReading{BootID: "boot", Time: time.Hour}
	for name, testCase := range map[string]struct {
		renewal  Term
		expected time.Duration
	}{
		"absent standby":             {Term{Start: absence, HubTime: int64(absence)}, duration + minElapsed},
		"filer clock steps forward":  {Term{Start: time.Hour, HubTime: int64(absence)}, duration + minElapsed},
		"hub clock steps forward":    {Term{Start: absence, HubTime: int64(time.Hour)}, duration + minElapsed},
		"hub clock steps backward":   {Term{Start: absence, HubTime: -int64(time.Hour)}, duration},
		"renewal with a new reading": {Term{Start: absence, HubTime: int64(absence), StandbyStart: reading}, duration},
	} {
		var term Term
		term.Extend(Term{Duration: duration, StandbyStart: reading})
		testCase.renewal.Duration = duration
		term.Extend(testCase.renewal)
		require.Equal(t, testCase.expected, term.GetStandbyDuration(), name)
	}
}

func TestStoredStandbyReadingCountsFromTheFirstRenewal(t *testing.T) {
	term := Term{StandbyStart: replica.ClockReading{BootID: "boot"}, IsStandbyStartOld: true}
	term.Extend(Term{Duration: time.Minute, Start: time.Hour, HubTime: int64(time.Hour)})
	require.Equal(t, time.Minute, term.GetStandbyDuration())
}
