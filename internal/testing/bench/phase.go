package bench

import (
	"fmt"
	"maps"
	"sync"
	"time"

	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/report"
)

// Phase records when each participant, an office or a machine, finishes its work in one part of a run.
// It is safe for concurrent use.
type Phase struct {
	startTime time.Time
	mutex     sync.Mutex               // guards durations
	durations map[string]time.Duration // by participant
}

// Finish records that a participant has finished. The description of the last one is reported.
func (p *Phase) Finish(format string, arguments ...any) {
	p.FinishAfter(time.Since(p.startTime), format, arguments...)
}

// FinishAfter is Finish for a participant that finished duration after the start of the phase.
func (p *Phase) FinishAfter(duration time.Duration, format string, arguments ...any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.durations[fmt.Sprintf(format, arguments...)] = duration
}

// MeasurePhase runs work, and reports when half, 90% and all of the participants had finished. It is a step of the group.
func (e *Environment) MeasurePhase(name string, work func(*Phase) error) error {
	p := &Phase{startTime: time.Now(), durations: map[string]time.Duration{}}
	if err := work(p); err != nil {
		return err
	}
	parts, err := group.Gather(e.Group, "finish the phase "+name, p.durations)
	if err != nil || !e.Group.IsFirst() {
		return err
	}
	for _, part := range parts {
		maps.Copy(p.durations, part)
	}
	if len(p.durations) > 0 {
		d := ComputeDistribution(p.durations, time.Duration.Seconds)
		e.LogProgress("%s: half after %.1f s, 90%% after %.1f s, %s after %.1f s", name, d.median, d.percentile90, d.maximumName, d.Maximum)
		e.AddRow("phase, seconds", []string{"start", "count", "half", "90%", "last"}, d.newRow(name, p.startTime.Sub(e.startTime).Seconds(), float64(len(p.durations))))
	}
	return nil
}

// measureMachinePhase is MeasurePhase with the machines as participants.
func (e *Environment) measureMachinePhase(name string, work func() error) error {
	return e.MeasurePhase(name, func(p *Phase) error {
		defer p.Finish("%s", e.Group.DescribeMachine())
		return work()
	})
}

// newRow returns leadingValues, the median, the 90th percentile and the maximum.
func (d Distribution) newRow(name string, leadingValues ...float64) report.Row {
	row := report.Row{Name: name, Note: d.maximumName}
	for _, value := range append(leadingValues, d.median, d.percentile90, d.Maximum) {
		row.Values = append(row.Values, report.Number(value))
	}
	return row
}
