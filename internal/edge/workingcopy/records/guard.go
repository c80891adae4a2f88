package records

import (
	"fmt"
	"slices"

	"leasefs/internal/core/attachment"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/workingcopy"
)

// ResumeGuard restricts a write handle that may continue a discarded save. A truncation to 0 lifts any guard.
type ResumeGuard int

// The guards.
const (
	GuardNone       ResumeGuard = iota
	GuardBlindWrite             // the handle must read from offset 0 first, or rewrite the whole file
	GuardAllAccess              // the open has failed in effect; Samba truncates only after its open has succeeded
)

// resumeState has the guard of a handle.
type resumeState struct {
	guard ResumeGuard
}

func getResumeState(h *opens.Handle) *resumeState {
	return attachment.Get[resumeState](h.Attachments())
}

// SetGuard restricts the access through writer.
func SetGuard(writer *opens.Handle, guard ResumeGuard) { getResumeState(writer).guard = guard }

// GetGuard returns the restriction of the access through writer.
func GetGuard(writer *opens.Handle) ResumeGuard { return getResumeState(writer).guard }

// reportDiscardedSave returns the error for an open or a read that may continue a discarded save.
func (m *Markers) reportDiscardedSave(writer WriterKey) error {
	m.checkpoints.noteReportedLoss(writer)
	if found := m.findDiscardedSave(writer); found != nil && !found.isReported {
		found.isReported = true
		m.putMarker(found.storeKey, writer, found.onlyExtends, true)
	}
	return fmt.Errorf("%q: %w", writer.Key.Name, filesystem.ErrSaveInterrupted)
}

// RefuseResumedSave is reportDiscardedSave for a change.
func (m *Markers) RefuseResumedSave(writer WriterKey) error {
	if m.guardEndTimes != nil && !m.guardEndTimes.Contains(writer) {
		m.guardEndTimes.Add(writer, m.monitor.Now()+resumeTimeout)
	}
	if found := m.findDiscardedSave(writer); found != nil && found.expiryTime == 0 {
		found.expiryTime = m.monitor.Now() + resumeTimeout
	}
	return m.reportDiscardedSave(writer)
}

// SelectResumeGuard returns the guard for a write-open of key, or the error that refuses it.
func (m *Markers) SelectResumeGuard(op *call.Operation, key namespace.Key, flags filesystem.OpenFlags) (ResumeGuard, error) {
	writer := WriterKey{key, op.UID}
	m.discardDisplacedSave(writer)
	found := m.findDiscardedSave(writer)
	isReported := found != nil && found.isReported || found == nil && m.guardEndTimes != nil && m.guardEndTimes.Contains(writer)
	switch {
	case isReported && namespace.IsJournalName(key.Name), m.isLocalConnection(op, key):
		return GuardNone, nil // its database syncs and rewrites it to recover, and verifies what it replays
	case found != nil && found.reloadedBy != 0 && found.reloadedBy == op.Client:
		return GuardNone, nil
	case found == nil && op.IsRemote && !flags.Truncate && !flags.Exclusive && m.mayLackMarker(writer):
		return GuardBlindWrite, nil
	case found == nil, flags.Truncate, found.isReported && (flags.Append || flags.Exclusive):
		return GuardNone, nil
	case found.isReported, flags.Exclusive, op.IsRemote && m.tree.GetLiveInode(key) == nil: // an SMB client's reopen creates no file
		return GuardBlindWrite, nil
	case op.IsRemote:
		return GuardAllAccess, nil
	case !flags.WriteOnly && !flags.Append && m.isDatabase(key):
		return GuardBlindWrite, nil // a new connection reads its header, and needs write access to recover it
	}
	return GuardNone, m.reportDiscardedSave(writer)
}

// isDatabase reports whether a transaction has made the last version of key, or a journal lies beside it.
func (m *Markers) isDatabase(key namespace.Key) bool {
	return m.tree.GetLiveInode(key).GetJournalId() != "" || len(m.listJournals(key)) > 0
}

// listJournals returns the names of the journals that lie beside database.
func (m *Markers) listJournals(database namespace.Key) []string {
	return slices.DeleteFunc(namespace.ListJournalNames(database.Name), func(name string) bool {
		return m.tree.GetLiveInode(namespace.Key{DirectoryID: database.DirectoryID, Name: name}) == nil
	})
}

// isLocalConnection reports whether op opens a journal for a local process that has its database open for writing.
// Unlike an SMB client's, such a handle does not outlast the loss of its writes.
func (m *Markers) isLocalConnection(op *call.Operation, journal namespace.Key) bool {
	key, isJournal := namespace.GetDatabaseKey(journal)
	if !isJournal || op.IsRemote {
		return false
	}
	database := m.nodes.GetLinked(key)
	return database != nil && slices.ContainsFunc(opens.ListWriters(database), func(writer *opens.Handle) bool { return writer.Client() == op.Client })
}

// mayAppend reports whether a user who has received the error may write at the end of the file without reading it.
func (m *Markers) mayAppend(writer WriterKey) bool {
	if found := m.findDiscardedSave(writer); found != nil {
		return found.onlyExtends
	}
	return m.HasRefusalExpired(writer)
}

// CheckRenamedSave refuses to make a document of a file whose last save did not finish: the name holds an earlier state.
func (m *Markers) CheckRenamedSave(op *call.Operation, source, destination *call.Name) error {
	writer, moved := WriterKey{source.Key, op.UID}, m.nodes.GetLinked(source.Key)
	if moved != nil && workingcopy.Get(moved).IsTorn() {
		return m.RefuseResumedSave(writer)
	}
	inode, isDiscarded := m.tree.GetLiveInode(source.Key), m.findDiscardedSave(writer) != nil && !m.HasRefusalExpired(writer)
	if !isDiscarded && inode.GetContentId() != apppolicy.DeriveUnsavedContentID(inode) || source.Key == destination.Key {
		return nil
	}
	replaced := m.edits.GetSession(destination.Key)
	replacesFile := m.tree.GetLiveInode(destination.Key) != nil || replaced != nil && m.edits.IsDocumentMissing(replaced)
	if isDiscarded && m.config.Patterns.IsTemporary(source.Key.Name) || replacesFile && destination.Role == editsession.Document {
		return m.RefuseResumedSave(writer)
	}
	return nil
}
