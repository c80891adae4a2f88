package savehint

import (
	"time"

	"leasefs/internal/edge/editsession"
)

// Idle times, shortest first.
const (
	// HandOffDelay spans the moment in which an application has closed its document and made no other call of its save.
	HandOffDelay = 100 * time.Millisecond
	// reopenDelay replaces HandOffDelay after an editor's save by rename, whose commit takes about as long.
	reopenDelay = 300 * time.Millisecond
	// Linger keeps an edit session that no other office asks for.
	Linger = time.Second
	// SaveGap is how long a temporary file keeps a closed document locked, and itself unpublished.
	SaveGap = 3 * time.Second
	// RecreationGap is how long other offices keep a document that a program has loaded and then deleted.
	RecreationGap = 10 * time.Second
	// backupGap is how long a rename to the name of a backup waits for a new document, if nothing else suggests a save.
	backupGap = 5 * time.Second
	// pendingSaveTimeout is how long a save may stall after it has closed the document, and before it has removed it.
	pendingSaveTimeout = 15 * time.Second
	// MaxPublicationDelay is the longest time for which a change of names waits for the rest of its save. It is no idle time.
	MaxPublicationDelay = 30 * time.Second
	// FailedSaveTimeout replaces StalledSaveTimeout for a save that is urgent.
	FailedSaveTimeout = 30 * time.Second
	// StalledSaveTimeout is how long a save may stall, and still be finished in its edit session.
	StalledSaveTimeout = 2 * time.Minute
)

// Observation is what the file system sees of one member of a document's edit session.
type Observation struct {
	editsession.Member
	IdleTime time.Duration // since the member's last call on the document or a companion; 0 while it is open
	// The states of the user's temporary files that may be a save of this document. A recent one is also unpublished.
	HasOpenTemporary, HasFlushingTemporary, HasRecentTemporary, HasUnpublishedTemporary bool
	// IsLibreOfficeSaving is set while that program's owner file and a temporary file exist. It saves with the document closed.
	IsLibreOfficeSaving bool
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
func (o Observation) Advise() editsession.Hints {
	timeout := StalledSaveTimeout
	if o.IsUrgent {
		timeout = FailedSaveTimeout
	}
	if o.Phase == editsession.Finished || o.IdleTime >= timeout {
		return editsession.Hints{IsSaving: o.HasOpenCompanion}
	}
	isEditing := o.IsEditor || o.HasFileOpen()
	isWritingTemporary := o.HasRecentTemporary && o.IdleTime < SaveGap || o.HasFlushingTemporary ||
		(o.IsSavePending || o.AwaitsReopen) && o.IdleTime < pendingSaveTimeout ||
		o.IsLibreOfficeSaving && (o.HasOpenTemporary || o.IdleTime < FailedSaveTimeout)
	return editsession.Hints{
		IsSaving: o.HasOpenCompanion || o.HasReplacement || isEditing && isWritingTemporary,
		MayResumeSave: isEditing && (o.HasOpenTemporary || o.HasUnpublishedTemporary) ||
			!o.IsUrgent && (o.HasBackup && o.IdleTime < backupGap || o.IsDeletedByReader && o.IdleTime < RecreationGap),
	}
}

// GetHandOffDelay returns the idle time after which a recall may end the edit session of a member who is not saving.
// closesBeforeSaving is set if the application begins each save with the calls that also end an edit.
func GetHandOffDelay(phase editsession.Phase, closesBeforeSaving bool) time.Duration {
	switch {
	case closesBeforeSaving:
		return Linger
	case phase == editsession.Finished:
		return 0
	case phase == editsession.Reopening:
		return reopenDelay
	}
	return HandOffDelay
}
