package edits

import (
	"slices"
	"time"

	"leasefs/internal/core/attachment"
	"leasefs/internal/edge/opens"
)

// MaxHandOffDelay stops a series of local edits from starving a recall, once it has had more
// than the maxSaveSteps of any single save.
const MaxHandOffDelay = time.Second

// sessionList has the edit sessions that a handle keeps in use: one, and one more for each rename.
type sessionList struct {
	sessions []*Session
}

func getSessionList(h *opens.Handle) *sessionList {
	return attachment.Get[sessionList](h.Attachments())
}

// KeepsSession reports whether a handle keeps edited in use.
func KeepsSession(h *opens.Handle, edited *Session) bool {
	return slices.Contains(getSessionList(h).sessions, edited)
}

// ListKeptSessions returns the edit sessions that a handle keeps in use, oldest first.
func ListKeptSessions(h *opens.Handle) []*Session { return slices.Clone(getSessionList(h).sessions) }

// AddWriter precedes the event with which writer opens the edit session.
func (s *Session) AddWriter(writer *opens.Handle) {
	if !s.base.HasFileOpen() {
		s.user = writer.User() // a refusal names whoever has the file open
	}
	list := getSessionList(writer)
	list.sessions, s.writers = append(list.sessions, s), append(s.writers, writer)
}

// RemoveWriter precedes the event with which writer closes the edit session.
func (s *Session) RemoveWriter(writer *opens.Handle) {
	list := getSessionList(writer)
	list.sessions = slices.DeleteFunc(list.sessions, func(other *Session) bool { return other == s })
	s.writers = slices.DeleteFunc(s.writers, func(other *opens.Handle) bool { return other == writer })
	if len(s.writers) > 0 && s.user.GetUid() == writer.UID() {
		s.user = s.writers[0].User()
	}
}

// isClosedBy reports whether uid has write handles, and only their releases are outstanding.
func (s *Session) isClosedBy(uid uint32) (isClosed bool) {
	for _, writer := range s.writers {
		if writer.UID() == uid && !writer.IsClosed() {
			return false
		}
		isClosed = isClosed || writer.UID() == uid
	}
	return isClosed
}

// IsBeingClosed reports whether each handle of a session has just been flushed. The kernel sends the
// release after close(2) has returned, and a refusal in between would be wrong.
func (t *Table) IsBeingClosed(open *Session) bool {
	return len(open.writers) > 0 && !slices.ContainsFunc(open.writers, func(writer *opens.Handle) bool {
		return writer.FlushTime() == 0 || t.monitor.Now()-writer.FlushTime() > t.GetReleaseTimeout(open)
	})
}

// GetReleaseTimeout returns how long after its flush a handle counts as still open through another descriptor.
func (t *Table) GetReleaseTimeout(open *Session) time.Duration {
	return MaxHandOffDelay + t.hub.GetExtraTimeout(t.hub.GetShard(open.base.Key.DirectoryID))
}

// IsBeingReleased reports whether the release of each handle has begun, and waits for the disk or the second party.
func (s *Session) IsBeingReleased() bool {
	return len(s.writers) > 0 && !slices.ContainsFunc(s.writers, func(writer *opens.Handle) bool {
		return opens.CountReleasingWriters(writer.Node()) < len(opens.ListWriters(writer.Node()))
	})
}
