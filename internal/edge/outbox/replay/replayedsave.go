package replay

import (
	"math"
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/workingcopy"
)

// saveStartTimes has the wall time of the first known step of each file set's unfinished save.
type saveStartTimes map[namespace.SetID]int64

func (s saveStartTimes) getStartTime(id namespace.SetID) int64 {
	if startTime, isFound := s[id]; isFound {
		return startTime
	}
	return math.MaxInt64
}

func (s saveStartTimes) addStep(id namespace.SetID, stepTime int64) {
	s[id] = min(s.getStartTime(id), stepTime)
}

// listSetsInSave returns the file sets whose records in groups may end in the middle of a save: each has saved one member,
// and has unsaved writes of another.
func listSetsInSave(records []replica.Record, groups [][]*oplog.Record) saveStartTimes {
	startTimes, savedKeys := saveStartTimes{}, map[namespace.SetID][]namespace.Key{}
	for _, record := range slices.Concat(groups...) {
		if record.Mutation.GetIsSave() {
			savedKeys[getFileSet(record)] = append(savedKeys[getFileSet(record)], record.Key())
		}
	}
	openTimes := map[namespace.Key]int64{}
	for _, stored := range records {
		if strings.HasPrefix(stored.Key, edits.SessionPrefix) {
			session := replica.Decode[api.EditSession](stored)
			openTimes[namespace.DecodeKey(session.GetKey())] = session.GetOpenTime()
		}
	}
	for _, stored := range records {
		var key namespace.Key
		hasUnsavedWrites, hasOrder := true, true
		switch {
		case strings.HasPrefix(stored.Key, replica.PrefixHoldGuard):
			key = namespace.DecodeKey(replica.Decode[api.WriteMarker](stored).GetKey())
		case strings.HasPrefix(stored.Key, workingcopy.FlushPrefix):
			record, _ := oplog.DecodeRecord(stored)
			key, hasUnsavedWrites, hasOrder = record.Key(), record.Mutation.GetMode() == api.Mutation_RECOVERY, record.Mutation.GetSequence() != 0
		default:
			continue
		}
		// A checkpoint does not say whether its directory is one document.
		for _, id := range []namespace.SetID{namespace.NewSetID(key, false), namespace.NewSetID(key, true)} {
			if !hasOrder { // format 1
				startTimes.addStep(id, 0)
			} else if hasUnsavedWrites && slices.ContainsFunc(savedKeys[id], func(saved namespace.Key) bool { return saved != key }) {
				startTimes.addStep(id, openTimes[key])
			}
		}
	}
	return startTimes
}

// splitUnfinishedSaves returns units with the records of the saves in startTimes in units of their own. A save includes each
// edit session that has a record less than idletime.SaveGap before it, so its records have superseded none of an earlier unit.
func splitUnfinishedSaves(units []*replayUnit, startTimes saveStartTimes) (split []*replayUnit) {
	for _, unit := range slices.Backward(units) {
		startTime, finishedCount := int64(math.MaxInt64), len(unit.records)
		for _, record := range unit.records {
			startTime = min(startTime, startTimes.getStartTime(getFileSet(record)))
		}
		// Times do not rise with sequence numbers if a record is a flush record, or the wall clock has been set back.
		isStep := func(record *oplog.Record) bool {
			return max(record.Mutation.GetSaveTime(), record.SessionOpenTime) > startTime-int64(idletime.SaveGap)
		}
		for ; slices.ContainsFunc(unit.records[:finishedCount], isStep); finishedCount-- {
			startTime = min(startTime, unit.records[finishedCount-1].SessionOpenTime)
		}
		for _, record := range unit.records[finishedCount:] {
			startTimes.addStep(getFileSet(record), startTime)
		}
		split = append(split, &replayUnit{records: unit.records[finishedCount:], isUnfinished: true}, &replayUnit{records: unit.records[:finishedCount]})
	}
	slices.Reverse(split)
	return slices.DeleteFunc(split, func(unit *replayUnit) bool { return len(unit.records) == 0 })
}
