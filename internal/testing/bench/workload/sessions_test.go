package workload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/testing/bench/report"
)

func TestOnlyAnInterruptedSaveByRenameMayLeaveJustTheBackup(t *testing.T) {
	saved := SessionRecord{IsGranted: true, AnswerTime: 1, SavedVersion: 1, IsAcknowledged: true}
	interrupted := SessionRecord{IsGranted: true, AnswerTime: 2, ReadVersion: 1, SavedVersion: 2, IsInterrupted: true}
	require.NoError(t, SessionLog{&saved, &interrupted}.CheckBackupVersion(1))
	for _, version := range []int{0, 2} {
		require.ErrorContains(t, SessionLog{&saved, &interrupted}.CheckBackupVersion(version), report.ViolationLostSave)
	}
	for name, change := range map[string]func(*SessionRecord){
		"acknowledged":    func(s *SessionRecord) { s.IsAcknowledged = true },
		"in place":        func(s *SessionRecord) { s.IsSavedInPlace = true },
		"not saved":       func(s *SessionRecord) { s.SavedVersion = 0 },
		"not interrupted": func(s *SessionRecord) { s.IsInterrupted = false },
		"not the last":    func(s *SessionRecord) { s.AnswerTime = 0 },
	} {
		other := interrupted
		change(&other)
		require.ErrorContains(t, SessionLog{&saved, &other}.CheckBackupVersion(1), report.ViolationLostSave, name)
	}
}
