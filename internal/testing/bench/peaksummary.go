package bench

import (
	"errors"
	"fmt"
	"slices"
)

// summarize merges the machines' records, and adds the results to the first machine's report.
func (r *peakRun) summarize(used usage) error {
	var total peakRecord
	r.updateRecord(func(record *peakRecord) { total, *record = *record, peakRecord{} })
	if err := r.mergeSessions(); err != nil {
		return err
	}
	parts, err := gather(r.group, "merge the outcomes", total)
	if err != nil || !r.group.isFirst() {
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
	if total.ArrivalCount != 2*r.WriteOpenCount {
		r.recordError("schedule", fmt.Errorf("the machines started %d opens, expected %d", total.ArrivalCount, 2*r.WriteOpenCount))
	}
	r.addDuration("maximum lag behind the schedule", total.MaxLag)
	documents := map[string]*document{}
	for _, d := range r.documents {
		documents[d.path] = d
	}
	if opens := r.addOutcomes(total.Outcomes, documents); r.TracePath != "" {
		r.recordError("--trace", r.writeTrace(opens))
	}
	var bytesUp, bytesDown, newBytes int64
	for _, o := range total.Outcomes {
		newBytes += o.NewBytes
	}
	for _, o := range r.offices {
		bytesUp += used.Links[o.name].BytesUp
		bytesDown += used.Links[o.name].BytesDown
	}
	r.addMetric("WAN bytes up", float64(bytesUp)/1e6, "MB")
	r.addMetric("WAN bytes down", float64(bytesDown)/1e6, "MB")
	day := total.PreviousDay
	if r.PreviousDay > 0 {
		r.summarizePreviousDay(day, documents)
	}
	r.addMetric("wasted WAN bytes down", float64(day.DayBytes+day.NightBytes+bytesDown-day.NewBytes-newBytes)/1e6, "MB",
		"unused prefetch and protocol overhead", "the opens needed "+formatBytes(day.NewBytes+newBytes))
	if r.IdleTime > 0 {
		observer := used.Links[r.cluster.offices[len(r.cluster.offices)-1].name]
		r.addMetric("change feed to an office without opens", float64(observer.BytesDown)/used.Elapsed.Seconds()/1e3, "kB/s")
	}
	if slices.Contains(r.Victims, VictimFiler) {
		r.addMetric("opens and edit sessions interrupted by the failover", float64(total.InterruptedCount), "")
	}
	r.addLoad(used)
	return nil
}

// addOutcomes returns the opens that count, which are all but the right refusals.
func (r *peakRun) addOutcomes(outcomes []outcome, documents map[string]*document) []measuredOpen {
	ideal := computeIdeal(r.schedule, spreadRTTs(r.OfficeCount), r.MeanBytes)
	var readOpens, writeOpens []measuredOpen
	inUseCount := 0
	for _, o := range outcomes {
		if o.IsFailed {
			o.WaitTime, o.AbsoluteTime = infiniteDuration, infiniteDuration
		}
		if o.Session == nil {
			readOpens = append(readOpens, measuredOpen{o, seriesReads, ideal[o.ArrivalIndex]})
			continue
		}
		d := documents[o.Path]
		if o.Session.IsRefused {
			err := d.sessions.checkRefusal(o.Session, r.clockSkew)
			if errors.Is(err, errInUse) {
				inUseCount++
				continue
			}
			r.recordError(o.formatLabel(), err)
		}
		writeOpens = append(writeOpens, measuredOpen{o, r.classifyWriteOpen(d, o.Session), ideal[o.ArrivalIndex]})
	}
	opens := slices.Concat(readOpens, writeOpens)
	for _, o := range opens {
		r.addOpen(o)
	}
	r.compareWithIdeal(writeOpens)
	r.addMetric("refusals of files open in another office", float64(inUseCount), "")
	return opens
}

func (r *peakRun) classifyWriteOpen(d *document, session *sessionRecord) (seriesName string) {
	previousWriter := d.creator.name
	if previous := d.sessions.findLastGrant(session.AnswerTime, func(*sessionRecord) bool { return true }); previous != nil {
		previousWriter = previous.Office
	}
	switch previousWriter {
	case session.Office:
		return seriesRepeat
	case r.importer.name:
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
		r.addSamples(seriesSaves, o.SaveTime)
		// A filer without a standby acknowledges a save only when it has crossed the link.
		if failureTime := r.getFailureTime(VictimFiler); failureTime != never && (o.OfficeIndex != 0 || o.EndTime < failureTime) {
			r.addSamples(seriesSaves+" with a standby", o.SaveTime)
		}
	}
	for _, name := range seriesNames {
		r.addSamples(prefixWait+name, o.WaitTime)
		r.addSamples(prefixAbsolute+name, o.AbsoluteTime)
	}
	for _, victim := range r.Victims {
		if r.isRecovering(victim, o.EndTime) {
			name := fmt.Sprintf("%s%.0f s after the %s failure", prefixWait, failoverTimeout.Seconds(), victim)
			if victim == VictimFiler && o.OfficeIndex == 0 {
				name += ", its office"
			}
			r.addSamples(name, o.WaitTime)
		}
	}
	r.noteSlowOperation(o.WaitTime, fmt.Sprintf("%s (%s, %s unseen, ideal wait %s, absolute %s: %s)",
		o.formatLabel(), o.seriesName, formatBytes(o.UnseenBytes), formatDuration(o.ideal.waitTime), formatDuration(o.AbsoluteTime), o.Parts))
}
