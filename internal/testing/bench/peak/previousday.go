package peak

import (
	"context"
	"errors"
	"fmt"
	"time"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/workload"
)

const (
	// The night ends when no downlink has been busy for over 1/quietDivisor of each second for bench.QuietTime.
	quietDivisor = 100
	// minNightTime outlasts the minute after which a filer prefetches without a limit.
	minNightTime = 70 * time.Second
	nightTimeout = 30 * time.Minute
)

// dayRecord is what one machine has measured before the peak.
type dayRecord struct {
	Refusals                       []outcome
	DayBytes, NightBytes, NewBytes int64
}

// runPreviousDay runs the previous day's arrivals, and waits until the links are quiet.
func (r *peakRun) runPreviousDay(ctx context.Context) (err error) {
	r.env.AddParameter("previous day", "%s of the same traffic; then %.0f%% of the shared files are saved, and the links run at %s until they are quiet",
		r.scenario.PreviousDay, 100*saveFraction, bench.FormatRate(int64(r.scenario.NightMegabits)*bench.Megabit))
	day := &peakRun{
		env: r.env, cluster: r.cluster, offices: r.offices, arrivals: r.schedule.previousDay,
		scenario: MorningPeak{UserCount: r.scenario.UserCount, HeadUserCount: r.scenario.HeadUserCount, Duration: r.scenario.PreviousDay + eveningTime},
	}
	if day.startTime, err = r.env.Group.AgreeOnStartTime("start the previous day"); err != nil {
		return err
	}
	dayTraffic, err := r.cluster.MeasureTraffic(ctx, func() error { return day.driveSchedule(ctx) })
	if err != nil {
		return err
	}
	nightStartTime := time.Now()
	nightTraffic, err := r.cluster.MeasureTraffic(ctx, func() error { return r.runNight(ctx) })
	if err != nil {
		return err
	}
	r.env.AddDuration("length of the night", time.Since(nightStartTime))
	for _, o := range r.offices {
		r.record.PreviousDay.DayBytes += dayTraffic[o].BytesDown
		r.record.PreviousDay.NightBytes += nightTraffic[o].BytesDown
	}
	day.updateRecord(func(record *peakRecord) {
		for _, o := range record.Outcomes {
			if r.record.PreviousDay.NewBytes += o.NewBytes; o.Session != nil && o.Session.IsRefused {
				r.record.PreviousDay.Refusals = append(r.record.PreviousDay.Refusals, o)
			}
		}
	})
	return r.setLinkRates(ctx)
}

func (r *peakRun) runNight(ctx context.Context) error {
	r.env.LogProgress("waiting until the links are quiet")
	if err := r.cluster.SetLinkRate(ctx, int64(r.scenario.NightMegabits)*bench.Megabit, r.offices...); err != nil {
		return err
	}
	if err := r.cluster.WaitCommitted(ctx); err != nil {
		return err
	}
	for startTime, busyTime := time.Now(), time.Now(); time.Since(busyTime) < bench.QuietTime || time.Since(startTime) < minNightTime; {
		if time.Since(startTime) > nightTimeout {
			return fmt.Errorf("the links are still busy after a night of %s; raise --night-megabits", nightTimeout)
		}
		traffic, err := r.cluster.MeasureTraffic(ctx, func() error { return group.SleepUntil(ctx, time.Now().Add(time.Second)) })
		if err != nil {
			return err
		}
		for _, o := range r.offices {
			if traffic[o].BytesDown > bench.OfficeBitsPerSecond/8/quietDivisor {
				busyTime = time.Now()
			}
		}
	}
	return r.env.Group.WaitForAll("end the night")
}

// summarizePreviousDay needs the merged records of write-opens.
func (r *peakRun) summarizePreviousDay(day dayRecord, documents map[string]*workload.Document) {
	for _, o := range day.Refusals {
		if err := documents[o.Path].Sessions.CheckRefusal(o.Session, r.env.ClockSkew); !errors.Is(err, workload.ErrInUse) {
			r.env.RecordError("previous day, "+o.formatLabel(), err)
		}
	}
	r.env.AddMetric("prefetched before the peak", float64(day.DayBytes+day.NightBytes-day.NewBytes)/1e6, "MB",
		"WAN bytes down less those that the day's opens needed", bench.FormatBytes(day.NightBytes)+" at night")
}
