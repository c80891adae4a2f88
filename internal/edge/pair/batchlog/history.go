package batchlog

import (
	"slices"

	"leasefs/api"
)

// maxHistoryLength bounds the writers in a history. A record of a forgotten writer is salvaged needlessly.
const maxHistoryLength = 32

// GetHead returns the stamp of the last batch of history, or nil.
func GetHead(history *api.PairHistory) *api.PairStamp {
	stamps := history.GetStamps()
	if len(stamps) == 0 {
		return nil
	}
	return stamps[len(stamps)-1]
}

// ExtendHistory returns history followed by one batch of writer.
func ExtendHistory(history *api.PairHistory, writer uint64) *api.PairHistory {
	head, stamps := GetHead(history), history.GetStamps()
	if head != nil && head.GetWriter() == writer {
		stamps = stamps[:len(stamps)-1]
	} else if len(stamps) >= maxHistoryLength {
		stamps = stamps[1:]
	}
	stamps = append(slices.Clip(stamps), &api.PairStamp{Writer: writer, Position: head.GetPosition() + 1})
	return &api.PairHistory{Stamps: stamps, LeaseSessionId: history.GetLeaseSessionId(), AreLeasesUnwitnessed: history.GetAreLeasesUnwitnessed()}
}

// MarkLeasesUnwitnessed returns a copy of history with AreLeasesUnwitnessed set to areUnwitnessed.
func MarkLeasesUnwitnessed(history *api.PairHistory, areUnwitnessed bool) *api.PairHistory {
	return &api.PairHistory{Stamps: history.GetStamps(), LeaseSessionId: history.GetLeaseSessionId(), AreLeasesUnwitnessed: areUnwitnessed}
}

// IncludesBatch reports whether history descends from the batch with stamp.
func IncludesBatch(history *api.PairHistory, stamp *api.PairStamp) bool {
	return stamp != nil && slices.ContainsFunc(history.GetStamps(), func(last *api.PairStamp) bool {
		return last.GetWriter() == stamp.GetWriter() && last.GetPosition() >= stamp.GetPosition()
	})
}
