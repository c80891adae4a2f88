package committer

// A save that seems complete may only have paused. Its bytes are uploaded at once, and its commit waits while the office allows.

import (
	"time"

	"leasefs/internal/edge/oplog"
)

// quietPollInterval replaces pollInterval for such a save. A copy of a tree can have thousands of them.
const quietPollInterval = 500 * time.Millisecond

// mayDelaySave reports whether the save in groups may stay uncommitted although no further member is being written.
func (d *Dispatcher) mayDelaySave(groups []*oplog.Group) bool {
	var byteCount uint64
	var latest *oplog.Group
	for _, group := range groups {
		if byteCount += countBytes(group); latest == nil || getAppendTime(group) > getAppendTime(latest) {
			latest = group
		}
	}
	return (!latest.IsSealed || latest.IsFull()) && d.office.CanDelayCommit(byteCount) // a restore knows where its save ends
}

// resetDeadlines gives the repetition of the failed save in groups as much time as a new save has.
func (d *Dispatcher) resetDeadlines(groups []*oplog.Group) {
	for _, group := range groups {
		if state := d.getState(group); state != nil {
			state.setDeadline, state.memberCount = 0, 0
		}
	}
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
