package workload

import (
	"errors"
	"fmt"
	"time"

	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/report"
)

// UnknownVersion is the version of a file that could not be read.
const UnknownVersion = -1

// ErrInUse is the refusal of a write-open while another office has the document open.
var ErrInUse = errors.New("another office has the file open")

// SessionRecord describes one write-open. The time of an event that has not happened is never.
type SessionRecord struct {
	Office               string
	CallTime, AnswerTime time.Duration // of the open
	CloseTime, EndTime   time.Duration // the call and the return of the close
	IsGranted, IsRefused bool
	ReadVersion          int // UnknownVersion unless it was verified
	SavedVersion         int // 0 without a save
	IsSavedInPlace       bool
	IsAcknowledged       bool
	IsInterrupted        bool
}

func newSessionRecord(officeName string) *SessionRecord {
	return &SessionRecord{
		Office: officeName, CallTime: group.ReadClock(), AnswerTime: group.Never, CloseTime: group.Never, EndTime: group.Never, ReadVersion: UnknownVersion,
	}
}

// SessionLog holds the write-opens of one document, in any order. In its checks, skew bounds the
// difference between the clocks of two records.
type SessionLog []*SessionRecord

// FindLastGrant returns the last session granted before deadline for which isMatch holds, or nil.
func (l SessionLog) FindLastGrant(deadline time.Duration, isMatch func(*SessionRecord) bool) (last *SessionRecord) {
	for _, s := range l {
		if s.IsGranted && s.AnswerTime < deadline && (last == nil || s.AnswerTime > last.AnswerTime) && isMatch(s) {
			last = s
		}
	}
	return last
}

// CheckRefusal returns ErrInUse if a session of another office overlaps the refused open, or else a violation.
// A session that a failover has interrupted also excludes the other users of its own office.
func (l SessionLog) CheckRefusal(refused *SessionRecord, skew time.Duration) error {
	for _, other := range l {
		isConflicting := other.Office != refused.Office || other.IsInterrupted
		if isConflicting && other.CallTime < refused.AnswerTime+skew && other.EndTime+skew > refused.CallTime {
			return ErrInUse
		}
	}
	cause := fmt.Errorf("refused after %s, although no other office had the file open", report.FormatDuration(refused.AnswerTime-refused.CallTime))
	if last := l.FindLastGrant(refused.CallTime, func(s *SessionRecord) bool { return s.EndTime < refused.CallTime }); last != nil {
		cause = fmt.Errorf("%w; %s had closed it %s before the call", cause, last.Office, report.FormatDuration(refused.CallTime-last.EndTime))
	}
	return &report.Violation{Kind: report.ViolationWrongRefusal, Cause: cause}
}

// CheckGrant returns a violation if another session was still open, or if granted read an old version.
func (l SessionLog) CheckGrant(granted *SessionRecord, skew time.Duration) error {
	if holder := l.FindLastGrant(granted.AnswerTime, func(s *SessionRecord) bool {
		return s.Office != granted.Office && s.CloseTime > granted.AnswerTime+skew
	}); holder != nil {
		return &report.Violation{Kind: report.ViolationDoubleGrant, Cause: fmt.Errorf("granted to %s while %s had the file open", granted.Office, holder.Office)}
	}
	if granted.ReadVersion == UnknownVersion {
		return nil
	}
	return l.checkVersion(report.ViolationStaleOpen, granted.ReadVersion, granted.AnswerTime)
}

// CheckFinalVersion returns a violation unless version is that of the last save.
func (l SessionLog) CheckFinalVersion(version int) error {
	return l.checkVersion(report.ViolationLostSave, version, group.Never)
}

// CheckBackupVersion is CheckFinalVersion for the backup of a document that is missing. Only a save that a
// failover has interrupted between its renames may leave that, and the backup then has the version that it replaces.
func (l SessionLog) CheckBackupVersion(version int) error {
	last := l.FindLastGrant(group.Never, func(*SessionRecord) bool { return true })
	if last == nil || !last.IsInterrupted || last.SavedVersion == 0 || last.IsSavedInPlace || last.IsAcknowledged || version != last.ReadVersion {
		return &report.Violation{Kind: report.ViolationLostSave, Cause: fmt.Errorf("the file is missing, and its backup has version %d", version)}
	}
	return l.CheckFinalVersion(version)
}

// checkVersion accepts the last acknowledged save of the sessions granted before deadline, and any
// later one of theirs that failed.
func (l SessionLog) checkVersion(kind string, version int, deadline time.Duration) error {
	expectedVersion := 0
	if last := l.FindLastGrant(deadline, func(s *SessionRecord) bool {
		return s.IsAcknowledged || version != 0 && s.SavedVersion == version
	}); last != nil {
		expectedVersion = last.SavedVersion
	}
	if version != expectedVersion {
		return &report.Violation{Kind: kind, Cause: fmt.Errorf("read version %d, expected %d", version, expectedVersion)}
	}
	return nil
}
