package peak

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/report"
	"leasefs/internal/testing/bench/workload"
)

// maxOfficeRowCount offices with the most slow operations have a row in a table of causes.
const maxOfficeRowCount = 5

var sizeClassLimits = []int64{1e6, 10e6, 100e6}

// operation is a write-open or a save.
type operation struct {
	duration time.Duration
	parts    []time.Duration
	office   string
	labels   []string // the other rows that it is counted in
}

// addCauses reports where the time of the typical and of the slowest write-opens and saves went.
func (r *peakRun) addCauses(writeOpens []measuredOpen) {
	var opens, saves []operation
	for _, o := range writeOpens {
		office, sizeClass := r.offices[o.OfficeIndex].Name, formatSizeClass(o.FileBytes)
		waitParts := o.Parts
		waitParts[partTransfer] = 0 // open wait excludes it
		opens = append(opens, operation{o.WaitTime, o.Parts[:], office, []string{
			formatLargestPart(waitParts[:], partNames[:]), sizeClass, "kind: " + o.seriesName,
			r.describeCircumstance(o.OfficeIndex, o.EndTime-o.Parts.computeSum(), o.EndTime),
		}})
		if o.SaveTime != 0 {
			saves = append(saves, operation{o.SaveTime, o.SaveParts[:], office, []string{
				formatLargestPart(o.SaveParts[:], savePartNames[:]), sizeClass, "kind: " + workload.SaveKindNames[r.arrivals[o.ArrivalIndex].saveKind],
				r.describeCircumstance(o.OfficeIndex, o.SaveStartTime, o.SaveEndTime),
			}})
		}
	}
	addCauseTable(r.env.Report, "write-open wait, ms; parts of the slowest 1%", partNames[:], opens)
	addCauseTable(r.env.Report, "save time, ms; parts of the slowest 1%", savePartNames[:], saves)
}

func formatLargestPart(parts []time.Duration, names []string) string {
	return "largest part: " + names[slices.Index(parts, slices.Max(parts))]
}

func formatSizeClass(fileBytes int64) string {
	for index, limit := range sizeClassLimits {
		if fileBytes < limit {
			return fmt.Sprintf("size %d: under %s", index, bench.FormatBytes(limit))
		}
	}
	return fmt.Sprintf("size %d: larger", len(sizeClassLimits))
}

// describeCircumstance returns the first disturbance that applies to an operation, whose times are those of the schedule.
func (r *peakRun) describeCircumstance(officeIndex int, startTime, endTime time.Duration) string {
	isSoonAfter := func(eventTime time.Duration) bool {
		return endTime >= eventTime && startTime < eventTime+failoverTimeout
	}
	switch filerFailureTime := r.getFailureTime(VictimFiler); {
	case officeIndex == 0 && isSoonAfter(filerFailureTime):
		return fmt.Sprintf("when: within %s of the office's failover", failoverTimeout)
	case isSoonAfter(r.getFailureTime(VictimHub)) || isSoonAfter(r.getFailureTime(VictimRegion)):
		return fmt.Sprintf("when: within %s of the hub failure", failoverTimeout)
	case officeIndex == 0 && endTime >= filerFailureTime:
		return "when: the office has no standby"
	case officeIndex == 1 && r.scenario.LargeUploadBytes > 0:
		return "when: the office uploads large files"
	case r.scenario.Backlog.LeaseCount > 0 && isSoonAfter(r.getReconnectionTime()):
		return fmt.Sprintf("when: within %s of the reconnection", failoverTimeout)
	case startTime < failoverTimeout:
		return fmt.Sprintf("when: within %s of the start", failoverTimeout)
	}
	return "when: undisturbed"
}

// addCauseTable adds a row for each label: its operations, how many of them are among the slowest 1% of all, and their mean parts.
func addCauseTable(output *report.Report, title string, partNames []string, operations []operation) {
	if len(operations) == 0 {
		return
	}
	slices.SortFunc(operations, func(a, b operation) int { return cmp.Compare(a.duration, b.duration) })
	columns := append([]string{"count", "p50", "p99", "slowest"}, partNames...)
	addRow := func(name string, members, averaged []operation) {
		getPercentile := func(percent int) report.Number {
			return 1000 * report.ConvertToSeconds(members[(len(members)*percent+99)/100-1].duration)
		}
		means := make([]report.Number, len(partNames))
		for _, o := range averaged {
			for part, duration := range o.parts {
				means[part] += 1000 * report.ConvertToSeconds(duration) / report.Number(len(averaged))
			}
		}
		values := []report.Number{report.Number(len(members)), getPercentile(50), getPercentile(99), report.Number(len(averaged))}
		output.AddRow(title, columns, report.Row{Name: name, Values: append(values, means...)})
	}
	count := len(operations)
	firstSlowIndex, typical := count*99/100, operations[count*45/100:count*55/100+1]
	addRow("typical (all from p45 to p55)", typical, typical)
	addRow("all", operations, operations[firstSlowIndex:])
	members, slowMembers, isOffice := map[string][]operation{}, map[string][]operation{}, map[string]bool{}
	for index, o := range operations {
		isOffice[o.office] = true
		for _, label := range append(o.labels, o.office) {
			if members[label] = append(members[label], o); index >= firstSlowIndex {
				slowMembers[label] = append(slowMembers[label], o)
			}
		}
	}
	labels := slices.DeleteFunc(slices.Sorted(maps.Keys(members)), func(label string) bool { return isOffice[label] })
	offices := slices.Sorted(maps.Keys(isOffice))
	slices.SortStableFunc(offices, func(a, b string) int { return len(slowMembers[b]) - len(slowMembers[a]) })
	for _, label := range append(labels, offices[:min(len(offices), maxOfficeRowCount)]...) {
		addRow(label, members[label], slowMembers[label])
	}
}
