package state

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
)

// maxResentOrdinal bounds the search for the name that a conflict copy had before a restore.
const maxResentOrdinal = 256

// copyWriter names, restricts and writes visible and listed conflict copies.
type copyWriter struct {
	*change
	names *nameTable

	resentCopies []*api.Key // the copies of the outcome that a resent group repeats
	copyLimits   []*api.CopyLimit
}

// beginGroup makes the copies that follow belong to request.
func (w *copyWriter) beginGroup(request *api.CommitRequest) {
	w.resentCopies, w.copyLimits = request.Outcome.GetCopies(), request.CopyLimits
}

func (w *copyWriter) listResentCopies() []*api.Key { return w.resentCopies }

// writeCopy records conflict and makes version the head of its copy, which it names if that is new.
func (w *copyWriter) writeCopy(conflict *api.Conflict, version *api.Entry) *api.Key {
	inode := proto.CloneOf(version.Inode)
	if conflict.Copy == nil {
		inode.Name = w.chooseConflictName(conflict, inode)
		conflict.Copy = w.newKey(conflict.Original.DirectoryId, inode.Name).Encode()
		conflict.OriginalPath, conflict.CopyPath = version.Inode.Name, inode.Name // completed by the reader
	} else {
		inode.Name = conflict.CopyPath
	}
	if !namespace.IsDirectory(inode) {
		inode.FileId = conflict.Id
	}
	w.restrictCopy(conflict, inode)
	version.Inode, version.ConflictId, version.Hidden = inode, conflict.Id, conflict.Applied
	key := namespace.DecodeKey(conflict.Copy)
	if w.isResent { // a new fence would exceed those that the lost hub granted on the copy
		version.Fence = w.getName(key).Head.Fence
	} else {
		version.Fence = w.AllocateFence()
	}
	w.names.writeHead(key, version)
	w.names.putConflict("conflict", conflict)
	return conflict.Copy
}

// isResentCopy reports whether a resent group wrote a conflict copy at key.
func (w *copyWriter) isResentCopy(key namespace.Key) bool {
	return w.isResent && slices.ContainsFunc(w.resentCopies, func(other *api.Key) bool { return namespace.DecodeKey(other) == key })
}

// isCopyNameLeased ignores a reclaimed lease that was granted after a resent group first wrote the copy.
func (w *copyWriter) isCopyNameLeased(key namespace.Key) bool {
	_, isHeld := w.GetLease(key)
	return isHeld && !w.isResentCopy(key)
}

func (w *copyWriter) isCopyNameFree(key namespace.Key) bool {
	return !w.isCopyNameLeased(key) && w.getName(key).Head.Inode == nil && !w.hasKey(joinKey(prefixLock, key))
}

func (w *copyWriter) chooseConflictName(conflict *api.Conflict, original *api.Inode) (spelling string) {
	return w.chooseEligibleConflictName(conflict, original, func(key namespace.Key) bool { return !w.hasKey(w.formatStemKey(key)) })
}

func (w *copyWriter) chooseEligibleConflictName(conflict *api.Conflict, original *api.Inode, isEligible func(namespace.Key) bool) (spelling string) {
	saveTime := time.Unix(0, cmp.Or(conflict.SaveTime, original.ModifyTime))
	findOrdinal(w.isResent, func(ordinal int, mustBeResent bool) bool {
		spelling = w.adaptName(conflict.Original.DirectoryId, conflict.Applied, w.formatLoneName(namespace.FormatConflictName(original, conflict.User, saveTime, ordinal)))
		key := w.newKey(conflict.Original.DirectoryId, spelling)
		return (!mustBeResent || w.isResentCopy(key)) && w.isCopyNameFree(key) && isEligible(key)
	})
	return spelling
}

// adaptName returns the name or stem of a copy in the directory directoryID, given its usual spelling. A hidden copy
// keeps that, because that of a lock file would otherwise be the lock file of a visible copy.
func (w *copyWriter) adaptName(directoryID string, isHidden bool, spelling string) string {
	if !isHidden && slices.ContainsFunc(w.groupMutations, func(m *api.Mutation) bool { return m.IsInRepository && m.Key.DirectoryId == directoryID }) {
		return namespace.FormatRepositoryName(spelling)
	}
	return spelling
}

// findOrdinal calls isUsable with rising ordinals until it returns true. A resent group first looks for its former name.
func findOrdinal(isResent bool, isUsable func(ordinal int, mustBeResent bool) bool) {
	for ordinal := 1; isResent && ordinal <= maxResentOrdinal; ordinal++ {
		if isUsable(ordinal, true) {
			return
		}
	}
	for ordinal := 1; !isUsable(ordinal, false); {
		ordinal++
	}
}

func (t *nameTable) resolveConflict(conflictID string) (found bool) {
	conflict := t.getConflict(conflictID)
	if conflict != nil {
		conflict.Resolved = true
		t.putConflict("resolution", conflict)
	}
	return conflict != nil
}

func (t *nameTable) putConflict(eventKind string, conflict *api.Conflict) {
	t.putRecord(joinParts(prefixConflict, conflict.Id), conflict)
	t.auditConflict(eventKind, conflict)
}

func (t *nameTable) auditConflict(eventKind string, conflict *api.Conflict) {
	t.result.Events = append(t.result.Events, Event{
		Kind: eventKind, Key: namespace.DecodeKey(conflict.Original), Lease: lease.Lease{Holder: t.holder, User: conflict.User}, Conflict: conflict,
	})
}
