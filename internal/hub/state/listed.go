package state

import (
	"cmp"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

// A listed copy is the only version in the history of a name that has no head. It is in no listing and no feed, so it
// needs no announcement, costs the offices nothing and leaves its directory empty.

const (
	// listedRetention is the least time for which a listed copy is kept, whatever the retention of the history.
	listedRetention = 90 * 24 * time.Hour
)

func isListedCopy(version *api.Entry) bool {
	return version.GetHidden() && version.GetConflictId() == ""
}

func deriveListedID(copyKey namespace.Key) string {
	return identifier.Derive("listed", copyKey.String())
}

// formatListedKey sorts the newest copy first.
func formatListedKey(copyKey namespace.Key, listed *api.Entry) string {
	return joinNumber(prefixListed, ^uint64(listed.CommitTime)) + deriveListedID(copyKey)
}

// listVersion keeps version, a file or symlink from the history of key, as a listed copy. It is idempotent.
// The journals of a database are listed beside it.
func (w *copyWriter) listVersion(key namespace.Key, version *api.Entry, cause api.Conflict_Cause, journals ...*api.Entry) {
	author, saveTime := getAuthor(version), time.Unix(0, cmp.Or(version.SaveTime, version.Inode.ModifyTime))
	if cause == api.Conflict_PERMISSIONS || cause == api.Conflict_DELETION { // the user who must repeat the change
		author = version.User
	}
	var spelling string
	for ordinal := 1; ; ordinal++ { // two long names can be shortened to the same one
		spelling = w.formatLoneName(namespace.FormatListedName(version, author, saveTime, ordinal))
		copyKey := w.newKey(key.DirectoryID, spelling)
		existing := getRecord[api.VersionRecord](w.View, formatVersionKey(copyKey, version.VersionNumber))
		if existing == nil && w.getName(copyKey).LastVersionNumber == 0 {
			break
		} else if existing.GetVersion().GetVersionId() == version.VersionId {
			return
		}
	}
	w.writeListedCopy(key, spelling, version, author, cause)
	for _, journal := range journals {
		journalKey := namespace.DecodeKey(journal.Key)
		if name := spelling + strings.TrimPrefix(journalKey.Name, key.Name); namespace.ValidateName(name) == nil {
			w.writeListedCopy(journalKey, name, journal, getAuthor(journal), cause)
		}
	}
}

func (w *copyWriter) writeListedCopy(key namespace.Key, spelling string, version *api.Entry, author *api.User, cause api.Conflict_Cause) {
	inode, copyKey := proto.CloneOf(version.Inode), w.newKey(key.DirectoryID, spelling)
	inode.Name, inode.FileId = spelling, deriveListedID(copyKey)
	listed := &api.Entry{
		Inode: inode, VersionId: version.VersionId, VersionNumber: version.VersionNumber, Position: w.shard.FeedPosition + 1,
		Hidden: true, CommitTime: w.command.Time, SaveTime: version.SaveTime, User: author,
	}
	w.names.putVersion(copyKey, &api.VersionRecord{Version: listed, NeverHead: true})
	conflict := &api.Conflict{
		Id: inode.FileId, Original: key.Encode(), Copy: copyKey.Encode(), OriginalPath: version.Inode.Name, CopyPath: inode.Name,
		User: author, SaveTime: version.SaveTime, Cause: cause, Applied: true, ListedVersionNumber: version.VersionNumber,
	}
	w.putRecord(formatListedKey(copyKey, listed), conflict)
	w.names.auditConflict("conflict", conflict)
}

// ScanListedCopies visits the listed copies, newest first, until visit returns false.
func (v CopyView) ScanListedCopies(visit func(*api.Conflict) bool) {
	scanRecords(v.View, prefixListed, prefixListed, func(_ string, conflict *api.Conflict) bool { return visit(conflict) })
}

// LimitListedCopy restricts version, if it is a listed copy, by the later permissions under its original's name.
// A filer that has not been upgraded yet asks for no other limits.
func (v CopyView) LimitListedCopy(version *api.Entry) {
	if isListedCopy(version) {
		trace := (&Tracer{View: v.View}).traceListedCopy(namespace.DecodeKey(version.Key), version)
		version.Inode = access.ApplyLimits(version.Inode, trace.Limits, access.RootUID)
	}
}
