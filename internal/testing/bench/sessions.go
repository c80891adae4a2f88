package bench

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"
)

const (
	// never is later than every reading of the clock.
	never          = time.Duration(math.MaxInt64 / 2)
	unknownVersion = -1
)

var (
	clockOrigin = time.Now()
	// clockOffset aligns the clock with that of the first machine of a group.
	clockOffset atomic.Int64

	// errInUse is the refusal of a write-open while another office has the document open.
	errInUse = errors.New("another office has the file open")
)

// readClock returns the monotonic time of the records.
func readClock() time.Duration { return time.Since(clockOrigin) + time.Duration(clockOffset.Load()) }

// sessionRecord describes one write-open. The time of an event that has not happened is never.
type sessionRecord struct {
	Office               string
	CallTime, AnswerTime time.Duration // of the open
	CloseTime, EndTime   time.Duration // the call and the return of the close
	IsGranted, IsRefused bool
	ReadVersion          int // unknownVersion unless it was verified
	SavedVersion         int // 0 without a save
	IsSavedInPlace       bool
	IsAcknowledged       bool
	IsInterrupted        bool
}

func newSessionRecord(officeName string) *sessionRecord {
	return &sessionRecord{
		Office: officeName, CallTime: readClock(), AnswerTime: never, CloseTime: never, EndTime: never, ReadVersion: unknownVersion,
	}
}

// sessionLog holds the write-opens of one document, in any order. In its checks, skew bounds the
// difference between the clocks of two records.
type sessionLog []*sessionRecord

// findLastGrant returns the last session granted before deadline for which isMatch holds, or nil.
func (l sessionLog) findLastGrant(deadline time.Duration, isMatch func(*sessionRecord) bool) (last *sessionRecord) {
	for _, s := range l {
		if s.IsGranted && s.AnswerTime < deadline && (last == nil || s.AnswerTime > last.AnswerTime) && isMatch(s) {
			last = s
		}
	}
	return last
}

// checkRefusal returns errInUse if a session of another office overlaps the refused open, or else a violation.
// A session that a failover has interrupted also excludes the other users of its own office.
func (l sessionLog) checkRefusal(refused *sessionRecord, skew time.Duration) error {
	for _, other := range l {
		isConflicting := other.Office != refused.Office || other.IsInterrupted
		if isConflicting && other.CallTime < refused.AnswerTime+skew && other.EndTime+skew > refused.CallTime {
			return errInUse
		}
	}
	return &violation{violationWrongRefusal, fmt.Errorf("refused after %s, although no other office had the file open",
		formatDuration(refused.AnswerTime-refused.CallTime))}
}

// checkGrant returns a violation if another session was still open, or if granted read an old version.
func (l sessionLog) checkGrant(granted *sessionRecord, skew time.Duration) error {
	if holder := l.findLastGrant(granted.AnswerTime, func(s *sessionRecord) bool {
		return s.Office != granted.Office && s.CloseTime > granted.AnswerTime+skew
	}); holder != nil {
		return &violation{violationDoubleGrant, fmt.Errorf("granted to %s while %s had the file open", granted.Office, holder.Office)}
	}
	if granted.ReadVersion == unknownVersion {
		return nil
	}
	return l.checkVersion(violationStaleOpen, granted.ReadVersion, granted.AnswerTime)
}

// checkFinalVersion returns a violation unless version is that of the last save.
func (l sessionLog) checkFinalVersion(version int) error {
	return l.checkVersion(violationLostSave, version, never)
}

// checkVersion accepts the last acknowledged save of the sessions granted before deadline, and any
// later one of theirs that failed.
func (l sessionLog) checkVersion(kind string, version int, deadline time.Duration) error {
	expectedVersion := 0
	if last := l.findLastGrant(deadline, func(s *sessionRecord) bool {
		return s.IsAcknowledged || version != 0 && s.SavedVersion == version
	}); last != nil {
		expectedVersion = last.SavedVersion
	}
	if version != expectedVersion {
		return &violation{kind, fmt.Errorf("read version %d, expected %d", version, expectedVersion)}
	}
	return nil
}
