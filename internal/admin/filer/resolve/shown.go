package resolve

import (
	"math"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"leasefs/api"
)

// ShownRevisions has the revision of each conflict as a user last listed it. It is safe for concurrent use.
type ShownRevisions struct {
	revisions *lru.Cache[shownConflict, string]
	startTime time.Time // revisions lacks the lists before it
}

// NewShownRevisions returns an empty table.
func NewShownRevisions() *ShownRevisions {
	revisions, _ := lru.New[shownConflict, string](maxShownRevisions) // the size is positive
	return &ShownRevisions{revisions: revisions, startTime: time.Now()}
}

type shownConflict struct {
	uid        uint32
	conflictID string // or the folded path of its original
}

// mayHaveShownOtherRevision reports whether the conflict of members is older than the table, and has changed since it was made.
func (s *ShownRevisions) mayHaveShownOtherRevision(members []*api.Conflict) bool {
	var saveTime, copyTime, changeTime int64 = math.MaxInt64, math.MaxInt64, 0
	for _, member := range members {
		saveTime, copyTime = min(saveTime, member.GetSaveTime()), min(copyTime, member.GetCopyHead().GetCommitTime())
		for _, head := range append([]*api.Entry{member.GetOriginalHead(), member.GetCopyHead()}, member.GetUnmatchedHeads()...) {
			changeTime = max(changeTime, head.GetCommitTime())
		}
		if member.GetCopyHead().GetVersionNumber() > member.GetCopyHead().GetInode().GetOrigin().GetVersionNumber()+1 {
			changeTime = math.MaxInt64
		}
	}
	return saveTime < s.startTime.UnixNano() && changeTime > copyTime
}
