// Package savehint guesses from calls and idle times whether an application is in the middle of a save.
//
// It reads no clock and performs no I/O. Time arrives as an argument, and the caller serializes all calls.
//
// Invariant: its answers are advice. They decide how long a closed document stays locked and what other offices
// see in mid-save, and never whether a save may replace a version.
package savehint

import (
	"time"

	"leasefs/internal/core/namepattern"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/idletime"
)

// reopenDelay is the least hand-off delay after an editor's save by rename, whose commit takes about as long.
const reopenDelay = 300 * time.Millisecond

// Observation is what the file system sees of one member of a document's edit session.
type Observation struct {
	editsession.Member
	IdleTime time.Duration // since the member's last call on the document or a companion; 0 while it is open
	// The states of the user's temporary files that may be a save of this document. A recent one is also unpublished.
	HasOpenTemporary, HasFlushingTemporary, HasRecentTemporary, HasUnpublishedTemporary bool
	// IsSavingClosed is set while a temporary file exists, and the owner file of an application that saves with the document closed.
	IsSavingClosed bool
	// IsSavePending is set while a running editor has closed the document, and the temporary file that it had just written exists.
	IsSavePending bool
	// AwaitsReopen is set on a branch that an editor has saved, while its owner file exists.
	AwaitsReopen     bool
	HasOpenCompanion bool
	// The document is missing, and a file exists that is expected to replace it, or that looks like its backup.
	HasReplacement, HasBackup bool
	IsDeletedByReader         bool // the document is missing, and the client that deleted it had loaded it
	IsUrgent                  bool // the save has lost its lease, or an administrator waits for all commits
}

// Advise returns the hints for the observed member.
func (o Observation) Advise(timeouts namepattern.Timeouts) editsession.Hints {
	timeout := idletime.StalledSaveTimeout
	if o.IsUrgent {
		timeout = idletime.FailedSaveTimeout
	}
	if o.Phase == editsession.Finished || o.IdleTime >= timeout {
		return editsession.Hints{IsSaving: o.HasOpenCompanion}
	}
	isEditing := o.IsEditor || o.HasFileOpen()
	isWritingTemporary := o.HasRecentTemporary && o.IdleTime < idletime.SaveGap || o.HasFlushingTemporary ||
		(o.IsSavePending || o.AwaitsReopen) && o.IdleTime < timeouts.PendingSave ||
		o.IsSavingClosed && (o.HasOpenTemporary || o.IdleTime < timeouts.ClosedSave)
	return editsession.Hints{
		IsSaving: o.HasOpenCompanion || o.HasReplacement || isEditing && isWritingTemporary,
		MayResumeSave: isEditing && (o.HasOpenTemporary || o.HasUnpublishedTemporary) ||
			!o.IsUrgent && (o.HasBackup && o.IdleTime < timeouts.Backup || o.IsDeletedByReader && o.IdleTime < idletime.RecreationGap),
	}
}

// GetHandOffDelay returns the idle time after which a recall may end the edit session of a member who is not saving.
// closesBeforeSaving is set if the application begins each save with the calls that also end an edit.
func GetHandOffDelay(timeouts namepattern.Timeouts, phase editsession.Phase, closesBeforeSaving bool) time.Duration {
	switch {
	case closesBeforeSaving:
		return timeouts.HandOff
	case phase == editsession.Finished:
		return 0
	case phase == editsession.Reopening:
		return max(timeouts.HandOff, reopenDelay)
	}
	return timeouts.HandOff
}
