package main

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// disconnections are the fault types that can keep an office from renewing its leases.
var disconnections = []string{faultCut, faultLink, faultFiler, faultHub}

var allFaults = append([]string{faultStandby, faultHubNode, faultStore}, disconnections...)

// timeline says what the faults of a record can have caused.
type timeline struct {
	term, regrantWait time.Duration
	faults            []event            // In order of Start.
	outages           map[string][]event // The results of getOutages, by its arguments.
}

// newTimeline changes the type of a standby's fault in faults if its office cannot save meanwhile.
func newTimeline(faults []event, term, regrantWait time.Duration) *timeline {
	t := &timeline{term: term, regrantWait: regrantWait, faults: faults, outages: map[string][]event{}}
	// Without its standby, a filer needs the hub and the object store for each save.
	for index, fault := range faults {
		if fault.Detail == faultStandby && t.hasFault(fault.Office, fault.Start, fault.End+recoveryTime, faultCut, faultLink, faultHub, faultStore) {
			faults[index].Detail = faultFiler
		}
	}
	clear(t.outages)
	return t
}

// addUnplannedOutages returns a timeline in which an office was also disconnected whenever it showed the offline marker without a fault,
// as it does if a node gets no CPU time. checkOfflineMarker reports exactly those outages, and the other rules do not report their effects again.
func (t *timeline) addUnplannedOutages(markers []event) *timeline {
	faults := slices.Clone(t.faults)
	for _, marker := range markers {
		if !t.hasFault(marker.Office, marker.Start, marker.End, allFaults...) {
			faults = append(faults, event{Kind: kindFault, Detail: faultLink, Office: marker.Office, Start: marker.Start - renewalAge, End: marker.End})
		}
	}
	slices.SortStableFunc(faults, func(a, b event) int { return cmp.Compare(a.Start, b.Start) })
	return newTimeline(faults, t.term, t.regrantWait)
}

// getOutages returns the faults of the given types that affect office. It extends each by recoveryTime and merges those that overlap.
func (t *timeline) getOutages(office string, faultTypes ...string) (outages []event) {
	key := office + " " + strings.Join(faultTypes, " ")
	if cached, isCached := t.outages[key]; isCached {
		return cached
	}
	defer func() { t.outages[key] = outages }()
	for _, fault := range t.faults {
		if !slices.Contains(faultTypes, fault.Detail) || (office != "" && fault.Office != "" && fault.Office != office) {
			continue
		}
		fault.End += recoveryTime
		if last := len(outages) - 1; last >= 0 && fault.Start <= outages[last].End {
			outages[last].End = max(outages[last].End, fault.End)
		} else {
			outages = append(outages, fault)
		}
	}
	return outages
}

// hasFault reports whether a fault of the given types affected office, or any office if it is "", between start and end.
func (t *timeline) hasFault(office string, start, end time.Duration, faultTypes ...string) bool {
	return slices.ContainsFunc(t.getOutages(office, faultTypes...), func(outage event) bool { return outage.overlaps(start, end) })
}

// getCommitDeadline returns the time by which the office of e has sent it to the hub.
func (t *timeline) getCommitDeadline(e event) time.Duration {
	deadline := e.End + recoveryTime
	for _, outage := range t.getOutages(e.Office, allFaults...) {
		if outage.overlaps(e.Start, deadline) {
			deadline = max(deadline, outage.End+recoveryTime)
		}
	}
	return deadline
}

// mayBeConcurrent reports whether the offices of a and b can each have made their call without having seen the other.
func (t *timeline) mayBeConcurrent(a, b event) bool {
	mayBeUnseen := func(earlier, later event) bool {
		deadline := t.getCommitDeadline(earlier)
		return later.Start < t.getCommitDeadline(event{Office: later.Office, Start: deadline, End: deadline})
	}
	return mayBeUnseen(a, b) && mayBeUnseen(b, a)
}

// mayHaveLostLease reports whether the lease under which e ran can have ended before e was committed.
func (t *timeline) mayHaveLostLease(e event) bool {
	commitDeadline := t.getCommitDeadline(e)
	return slices.ContainsFunc(t.getOutages(e.Office, disconnections...), func(outage event) bool {
		return outage.overlaps(e.Start, commitDeadline) && outage.End-outage.Start >= t.term-renewalAge
	})
}

// mayHaveExpired is mayHaveLostLease without the failovers of a pair that was in sync and stayed connected. Those keep all leases.
func (t *timeline) mayHaveExpired(e event) bool {
	return t.mayHaveLostLease(e) && slices.ContainsFunc(t.getOutages(e.Office, allFaults...), func(outage event) bool {
		if !outage.overlaps(e.Start, e.End+recoveryTime) {
			return false
		}
		faults := slices.DeleteFunc(slices.Clone(t.faults), func(fault event) bool {
			return fault.Office != "" && fault.Office != e.Office || !fault.overlaps(outage.Start, outage.End+recoveryTime)
		})
		return len(faults) > 1 || !faults[0].KeepsLeases
	})
}

// findExpiringCut returns a cut of e's office that had outlasted the term when e started, and lasted until it ended.
func (t *timeline) findExpiringCut(e event) (event, bool) {
	for _, cut := range t.faults {
		if cut.Detail == faultCut && cut.Office == e.Office && e.Start > cut.Start+t.term+clockTolerance && e.End < cut.End-clockTolerance {
			return cut, true
		}
	}
	return event{}, false
}

// isUnreachable reports whether a fault can have kept office from handing a lease over for open.
func (t *timeline) isUnreachable(office string, open event) bool {
	return office != open.Office && (t.hasFault(office, open.Start, open.End, faultCut, faultLink, faultStore) ||
		t.hasFault(office, open.Start-t.regrantWait, open.End, faultFiler))
}

// mayBePending reports whether the lease of change can have expired before seen, in another office, and change can still have been uncommitted.
func (t *timeline) mayBePending(change, seen event) bool {
	return seen.Office != change.Office && t.mayHaveExpired(change) && seen.Start < t.getCommitDeadline(change) &&
		slices.ContainsFunc(t.getOutages(change.Office, disconnections...), func(outage event) bool {
			return outage.End > change.Start && outage.Start+t.term-renewalAge <= min(outage.End, seen.End)
		})
}
