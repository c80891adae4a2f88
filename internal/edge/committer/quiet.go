package committer

// A save that seems complete may only have paused. Its bytes are uploaded at once, and its commit waits while the office allows.

import (
	"slices"
	"time"

	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/oplog"
)

// quietPollInterval replaces pollInterval for such a save. A copy of a tree can have thousands of them.
const quietPollInterval = 500 * time.Millisecond

// isQuiet reports whether the save in groups may only have paused. That wait ends before the deadline of state, so that a set which is
// saved again and again still commits in a gap between two saves.
func (d *Dispatcher) isQuiet(groups []*oplog.Group, state *groupState, now time.Duration) bool {
	var byteCount uint64
	var latest *oplog.Group
	for _, group := range groups {
		if byteCount += countBytes(group); latest == nil || getAppendTime(group) > getAppendTime(latest) {
			latest = group
		}
	}
	if latest.IsSealed && !latest.IsFull() { // a restore knows where its save ends
		return false
	}
	return slices.ContainsFunc(listLatestSaves(groups), d.office.MaySaveContinue) && d.office.CanDelayCommit(byteCount) &&
		now < d.advanceDeadline(state, groups, now)-idletime.SetSaveGap
}

// awaitQuietSet arranges for an examination of group after quietPollInterval, and for the upload of together.
func (d *Dispatcher) awaitQuietSet(group *oplog.Group, state *groupState, together []*oplog.Group, now time.Duration) {
	if !state.isQuiet {
		state.isQuiet, d.quiet = true, append(d.quiet, timer{group, now + quietPollInterval})
	}
	for _, other := range together {
		otherState := d.getState(other)
		for _, record := range other.Records {
			if sequence := record.Mutation.GetSequence(); otherState != nil && sequence > otherState.uploadedSequence {
				otherState.uploadedSequence = sequence
				d.office.StartUpload(record)
			}
		}
	}
}

// WakeQuietSets makes the next Dispatch examine the groups that wait only because their saves may continue.
func (d *Dispatcher) WakeQuietSets() {
	for index := range d.quiet {
		d.quiet[index].expiry = 0
	}
}
