package peak

import (
	"errors"
	"fmt"
	"slices"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/report"
	"leasefs/internal/testing/bench/workload"
)

// summarize merges the machines' records, and adds the results to the first machine's report.
func (r *peakRun) summarize(used bench.Usage) error {
	var total peakRecord
	r.updateRecord(func(record *peakRecord) { total, *record = *record, peakRecord{} })
	if err := r.env.MeasurePhase("check: merge and check the grants", func(p *bench.Phase) error {
		if r.env.Group != nil && r.env.Group.IsFirst() { // one machine checks each grant at once
			defer p.Finish("%s", r.env.Group.DescribeMachine())
		}
		return r.env.MergeSessions()
	}); err != nil {
		return err
	}
	parts, err := group.Gather(r.env.Group, "merge the outcomes", total)
	if err != nil || !r.env.Group.IsFirst() {
		return err
	}
	for _, part := range parts {
		total.Outcomes = append(total.Outcomes, part.Outcomes...)
		total.ArrivalCount += part.ArrivalCount
		total.InterruptedCount += part.InterruptedCount
		total.MaxLag = max(total.MaxLag, part.MaxLag)
		total.PreviousDay.Refusals = append(total.PreviousDay.Refusals, part.PreviousDay.Refusals...)
		total.PreviousDay.DayBytes += part.PreviousDay.DayBytes
		total.PreviousDay.NightBytes += part.PreviousDay.NightBytes
		total.PreviousDay.NewBytes += part.PreviousDay.NewBytes
	}
	if total.ArrivalCount != 2*r.scenario.WriteOpenCount {
		r.env.RecordError("schedule", fmt.Errorf("the machines started %d opens, expected %d", total.ArrivalCount, 2*r.scenario.WriteOpenCount))
	}
	r.env.AddDuration("maximum lag behind the schedule", total.MaxLag)
	documents := map[string]*workload.Document{}
	for _, d := range r.documents {
		documents[d.Path] = d
	}
	if opens := r.addOutcomes(total.Outcomes, documents); r.scenario.TracePath != "" {
		r.env.RecordError("--trace", r.writeTrace(opens))
	}
	var bytesUp, bytesDown, newBytes int64
	for _, o := range total.Outcomes {
		newBytes += o.NewBytes
	}
	for _, o := range r.offices {
		bytesUp += used.Links[o.Name].BytesUp
		bytesDown += used.Links[o.Name].BytesDown
	}
	r.env.AddMetric("WAN bytes up", float64(bytesUp)/1e6, "MB")
	r.env.AddMetric("WAN bytes down", float64(bytesDown)/1e6, "MB")
	day := total.PreviousDay
	if r.scenario.PreviousDay > 0 {
		r.summarizePreviousDay(day, documents)
	}
	totalBytes := day.DayBytes + day.NightBytes + bytesDown
	wastedBytes := totalBytes - day.NewBytes - newBytes
	r.env.AddMetric("wasted WAN bytes down", float64(wastedBytes)/1e6, "MB", fmt.Sprintf("%d%%", 100*wastedBytes/max(totalBytes, 1)),
		"unused prefetch and protocol overhead", "the opens needed "+bench.FormatBytes(day.NewBytes+newBytes))
	if r.scenario.IdleTime > 0 {
		observer := used.Links[r.cluster.Offices[len(r.cluster.Offices)-len(r.importers)].Name]
		r.env.AddMetric("change feed to an office without opens", float64(observer.BytesDown)/used.Elapsed.Seconds()/1e3, "kB/s")
	}
	if slices.Contains(r.scenario.Victims, VictimFiler) {
		r.env.AddMetric("opens and edit sessions interrupted by the failover", float64(total.InterruptedCount), "")
	}
	r.env.AddLoad(used, r.offices)
	return nil
}

// addOutcomes returns the opens that count, which are all but the right refusals.
func (r *peakRun) addOutcomes(outcomes []outcome, documents map[string]*workload.Document) []measuredOpen {
	var links []workload.Office
	for index, rtt := range bench.SpreadRTTs(r.scenario.OfficeCount) {
		links = append(links, workload.Office{Rtt: rtt, BitsPerSecond: r.scenario.getLinkRate(index)})
	}
	ideal := computeIdeal(r.schedule, links, r.scenario.MeanBytes)
	var readOpens, writeOpens []measuredOpen
	inUseCount := 0
	for _, o := range outcomes {
		if r.addStoreOutageSamples(o) {
			continue
		} else if o.IsFailed {
			o.WaitTime, o.AbsoluteTime = report.InfiniteDuration, report.InfiniteDuration
		}
		if o.Session == nil {
			readOpens = append(readOpens, measuredOpen{o, seriesReads, ideal[o.ArrivalIndex]})
			continue
		}
		d := documents[o.Path]
		if o.Session.IsRefused {
			err := d.Sessions.CheckRefusal(o.Session, r.env.ClockSkew)
			if errors.Is(err, workload.ErrInUse) {
				inUseCount++
				continue
			}
			r.env.RecordError(o.formatLabel(), err)
		}
		writeOpens = append(writeOpens, measuredOpen{o, r.classifyWriteOpen(d, o.Session), ideal[o.ArrivalIndex]})
	}
	opens := slices.Concat(readOpens, writeOpens)
	for _, o := range opens {
		r.addOpen(o)
		r.addRegionSamples(o)
	}
	r.compareWithIdeal(writeOpens)
	r.addCauses(writeOpens)
	r.env.AddMetric("refusals of files open in another office", float64(inUseCount), "")
	return opens
}

func (r *peakRun) classifyWriteOpen(d *workload.Document, session *workload.SessionRecord) (seriesName string) {
	previousWriter := d.Creator.Name
	if previous := d.Sessions.FindLastGrant(session.AnswerTime, func(*workload.SessionRecord) bool { return true }); previous != nil {
		previousWriter = previous.Office
	}
	switch {
	case previousWriter == session.Office:
		return seriesRepeat
	case slices.ContainsFunc(r.importers, func(o *workload.Office) bool { return o.Name == previousWriter }):
		return seriesFirst
	}
	return seriesMoves
}

func (r *peakRun) addOpen(o measuredOpen) {
	seriesNames := []string{o.seriesName}
	if o.Session != nil {
		seriesNames = append(seriesNames, seriesWriteOpens)
	}
	if o.SaveTime != 0 {
		r.env.AddSamples(seriesSaves, o.SaveTime)
		// A filer without a standby acknowledges a save only when it has crossed the link.
		if failureTime := r.getFailureTime(VictimFiler); failureTime != group.Never && (o.OfficeIndex != 0 || o.EndTime < failureTime) {
			r.env.AddSamples(seriesSaves+" with a standby", o.SaveTime)
		} else if failureTime != group.Never {
			changedBytes := o.FileBytes / 100
			if r.arrivals[o.ArrivalIndex].saveKind == workload.SaveReplaced {
				changedBytes = o.FileBytes
			}
			r.env.AddSamples(seriesSaves+" without a standby, less 1.3 link times", max(o.SaveTime-r.offices[0].ComputeLinkTime(changedBytes)*13/10, 0))
		}
	}
	for _, name := range seriesNames {
		r.env.AddSamples(report.PrefixWait+name, o.WaitTime)
		r.env.AddSamples(prefixAbsolute+name, o.AbsoluteTime)
	}
	for _, victim := range r.scenario.Victims {
		if r.isRecovering(victim, o.EndTime) {
			name := fmt.Sprintf("%s%.0f s after the %s failure", report.PrefixWait, failoverTimeout.Seconds(), victim)
			if victim == VictimFiler && o.OfficeIndex == 0 {
				name += ", its office"
			}
			r.env.AddSamples(name, o.WaitTime)
		}
	}
	r.env.NoteSlowOperation(o.WaitTime, fmt.Sprintf("%s (%s, %s unseen, ideal wait %s, absolute %s: %s)",
		o.formatLabel(), o.seriesName, bench.FormatBytes(o.UnseenBytes), report.FormatDuration(o.ideal.waitTime), report.FormatDuration(o.AbsoluteTime), o.Parts))
}
