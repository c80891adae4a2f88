package vfs

import (
	"cmp"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/namespace"
)

// member is one user of an edit session. Only a member may continue it without a valid lease.
type member struct {
	uid         uint32
	handleCount int
	waiterCount int // her operations in progress that may be steps of a save
	// ownActivityTime is her last step. activityTime also restarts when another operation may have held her up.
	activityTime, ownActivityTime time.Duration
	// isRecovered keeps the lock of a user whose handle was lost in a failover, until she is back or a term has passed.
	isRecovered bool
}

// defaultRecoveryTimeout bounds a recovered membership while the lease term is unknown.
const defaultRecoveryTimeout = 30 * time.Minute

func recoverMembers(stored *api.EditSession, now time.Duration) []*member {
	var members []*member
	for _, uid := range stored.GetMemberUids() {
		members = append(members, &member{uid: uid, activityTime: now, ownActivityTime: now, isRecovered: slices.Contains(stored.GetHandleUids(), uid)})
	}
	return members
}

func (m *member) hasFileOpen() bool { return m.handleCount > 0 || m.isRecovered }

func (s *session) isRecovered() bool {
	return slices.ContainsFunc(s.members, func(joined *member) bool { return joined.isRecovered })
}

// getMember returns nil for a user who is none.
func (s *session) getMember(uid uint32) *member {
	if index := slices.IndexFunc(s.members, func(joined *member) bool { return joined.uid == uid }); index >= 0 {
		return s.members[index]
	}
	return nil
}

func (s *session) hasMember(uid uint32) bool { return s.getMember(uid) != nil }

func (s *session) listUIDs(isSelected func(*member) bool) []uint32 {
	var uids []uint32
	for _, joined := range s.members {
		if isSelected(joined) {
			uids = append(uids, joined.uid)
		}
	}
	return uids
}

func (fs *FileSystem) touchSession(touched *session, uid uint32) {
	touched.activityTime = fs.now()
	if joined := touched.getMember(uid); joined != nil {
		joined.activityTime, joined.ownActivityTime = fs.now(), fs.now()
	}
}

// isMemberSaving reports whether a member is in a save that may have the document closed. A temporary
// file counts only if she created it while she was working on this document.
func (fs *FileSystem) isMemberSaving(edited *session, joined *member) bool {
	if joined.waiterCount > 0 || edited.isTemporary || edited.isCompanion || edited.isDirectory {
		return joined.waiterCount > 0
	}
	directoryID := edited.key.DirectoryID
	return fs.hasActiveTemporary(directoryID, joined.uid, joined.activityTime+sessionLinger) ||
		fs.now()-joined.activityTime < midSaveTimeout && fs.isDocumentMissing(edited) && fs.log.HasTemporary(directoryID, joined.uid)
}

// hasActiveTemporary reports whether a user has a temporary file open in a directory, or has just closed
// one, that she created by latestStartTime.
func (fs *FileSystem) hasActiveTemporary(directoryID string, uid uint32, latestStartTime time.Duration) bool {
	return fs.hasSession(directoryID, func(other *session) bool {
		last := fs.log.GetLast(other.key)
		return other.isTemporary && other.hasMember(uid) && other.startTime <= latestStartTime &&
			(other.handleCount > 0 || last != nil && !last.IsDeletion())
	})
}

// expireMembers removes the users who have finished from a session that others continue.
func (fs *FileSystem) expireMembers(shared *session) {
	recoveryTimeout := cmp.Or(fs.getShard(shared.key.DirectoryID).term, defaultRecoveryTimeout)
	for _, joined := range shared.members {
		joined.isRecovered = joined.isRecovered && fs.now()-joined.ownActivityTime < recoveryTimeout
	}
	remaining := slices.DeleteFunc(slices.Clone(shared.members), func(joined *member) bool {
		return !joined.hasFileOpen() && fs.now()-joined.activityTime > sessionLinger && !fs.isMemberSaving(shared, joined) &&
			!fs.isMemberStalled(shared, joined)
	})
	if len(remaining) > 0 && len(remaining) < len(shared.members) {
		shared.members = remaining
		fs.storeSession(shared)
	}
}

// sustainedMember is a membership that an operation keeps alive.
type sustainedMember struct {
	session *session
	member  *member
	isStep  bool // the operation is on the document or a companion, not merely on a temporary file beside it
}

// sustainSessions keeps the user's edit sessions in use until op returns, if op may be a step of their save.
func (fs *FileSystem) sustainSessions(op *operation, key namespace.Key) {
	isTemporary := fs.config.Patterns.IsTemporary(key.Name)
	for _, own := range fs.sessions[key.DirectoryID] {
		joined := own.getMember(op.UID)
		isStep := own.key == key || slices.Contains(own.companions, key.Name)
		if joined != nil && !op.endsSessions && (isStep || isTemporary && !own.isTemporary && !own.isCompanion && !own.isDirectory) {
			joined.waiterCount++
			op.sustained = append(op.sustained, sustainedMember{own, joined, isStep})
		}
	}
}

// noteInterruption marks the saves that stop with their document missing because op has failed.
func (fs *FileSystem) noteInterruption(op *operation) {
	for _, sustained := range slices.SortedFunc(slices.Values(op.sustained), func(a, b sustainedMember) int { return a.session.key.Compare(b.session.key) }) {
		if stopped := sustained.session; fs.getSession(stopped.key) == stopped && !stopped.isTemporary && !stopped.isCompanion && fs.isDocumentMissing(stopped) {
			stopped.isInterrupted = true
			fs.storeSession(stopped)
		}
	}
}

// finishOperation releases what op has held.
func (fs *FileSystem) finishOperation(op *operation) {
	fs.unpinNames(op)
	fs.noteDirectoryUnlocks(op)
	for _, sustained := range op.sustained {
		if sustained.member.waiterCount--; sustained.isStep {
			fs.touchSession(sustained.session, op.UID)
		}
	}
}
