package sim

// A write of an SMB client that the filer has answered from memory survives the crash of the primary.

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"leasefs/internal/edge/replica"
	"leasefs/internal/testing/sim/simsched"
)

// maxTakeoverTime is below the time after which a takeover stops waiting for a stalled disk, at any clock rate.
const maxTakeoverTime = 4 * time.Second

// holdRecorder is a primary term that remembers which of its holds it has confirmed.
type holdRecorder struct {
	replica.PrimaryTerm
	// values has, by key, the value of the last hold that WaitHeld has confirmed and those of all later ones.
	values      map[string][][]byte
	isConfirmed map[string]bool
}

func newHoldRecorder(primaryTerm replica.PrimaryTerm) *holdRecorder {
	return &holdRecorder{primaryTerm, map[string][][]byte{}, map[string]bool{}}
}

func (r *holdRecorder) Hold(record replica.Record, guardPosition uint64) {
	r.values[record.Key] = append(r.values[record.Key], record.Value)
	r.PrimaryTerm.Hold(record, guardPosition)
}

func (r *holdRecorder) WaitHeld(key string) error {
	values := r.values[key]
	err := r.PrimaryTerm.WaitHeld(key)
	if err == nil && len(values) > 0 {
		index := slices.IndexFunc(r.values[key], func(value []byte) bool { return bytes.Equal(value, values[len(values)-1]) })
		r.values[key], r.isConfirmed[key] = r.values[key][max(index, 0):], true
	}
	return err
}

// expectedHolds are the confirmed holds of a paired primary at its crash.
type expectedHolds struct {
	values    map[string][][]byte
	standby   *simsched.Process
	crashTime time.Duration
}

// noteExpectedHolds precedes the end of the process of e.
func (e *edge) noteExpectedHolds() {
	paired := e.office.findPairedMount()
	if paired == nil || paired.edge != e {
		return
	}
	values := maps.Clone(paired.holds.values)
	maps.DeleteFunc(values, func(key string, _ [][]byte) bool {
		_, isGuarded := paired.primaryTerm.Get(replica.FormatGuardKey(key))
		return !isGuarded || !paired.holds.isConfirmed[key]
	})
	e.office.expectedHolds = expectedHolds{values, e.partner.process, e.simulation.world.Now()}
}

// checkHolds requires the first primary term after such a crash to have those holds, if it is that of the standby's process.
func (e *edge) checkHolds(primaryTerm replica.PrimaryTerm) {
	expected := e.office.expectedHolds
	if e.office.expectedHolds = (expectedHolds{}); expected.standby != e.process || e.simulation.world.Now() > expected.crashTime+maxTakeoverTime {
		return
	}
	for _, key := range slices.Sorted(maps.Keys(expected.values)) {
		e.simulation.counts["holds after a takeover"]++
		record, _ := primaryTerm.Get(key)
		_, isGuarded := primaryTerm.Get(replica.FormatGuardKey(key))
		if isGuarded || !slices.ContainsFunc(expected.values[key], func(value []byte) bool { return bytes.Equal(value, record.Value) }) {
			e.simulation.fail("holds", "%s has taken over without the answered writes of %s", e.name, key)
		}
	}
}
