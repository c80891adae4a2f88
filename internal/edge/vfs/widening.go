package vfs

// A chmod or a move that lets more users reach a directory must not expose what has been removed, replaced or restricted
// beneath it. So it follows those revocations, and takes effect only if they do; see oplog/widening.go.

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/oplog"
)

// listRevokingDirectories returns the directories with uncommitted revocations that are or may be within directoryID.
func (fs *FileSystem) listRevokingDirectories(directoryID string) []string {
	return slices.DeleteFunc(fs.log.ListRevokingDirectories(), func(revokingID string) bool { return !fs.mayBeWithin(revokingID, directoryID) })
}

// mayBeWithin reports whether directoryID is ancestorID, is beneath it, or has an unknown location. After a failover a
// directory has no node, but its edit sessions have its ancestors, which no other office can change during their leases.
func (fs *FileSystem) mayBeWithin(directoryID, ancestorID string) bool {
	if directory := fs.directoryNodes[directoryID]; directory != nil {
		return ancestorID == namespace.RootID || slices.Contains(directory.listAncestorIDs(), ancestorID)
	}
	leased := fs.sessions.Find(editsession.InDirectory(directoryID), func(edited *editSession) bool {
		return edited.Lease == editsession.Leased && slices.Contains(edited.AncestorIDs, directoryID) && fs.isLeaseValid(edited.Key)
	})
	return ancestorID == namespace.RootID || leased == nil || slices.Contains(leased.AncestorIDs, ancestorID)
}

// noteFailedRevocations precedes the removal of group from the log. A revocation has failed if the hub has not applied it, or
// has put the replaced version in a visible copy.
func (fs *FileSystem) noteFailedRevocations(group *oplog.Group, mutations []*api.Mutation, outcome *api.CommitResponse) {
	hasVisibleCopy := slices.ContainsFunc(outcome.GetEntries(), func(entry *api.Entry) bool {
		return entry.GetConflictId() != "" && !entry.GetHidden() && entry.GetInode() != nil &&
			!slices.ContainsFunc(group.Records, func(record *oplog.Record) bool { return record.Key() == namespace.DecodeKey(entry.GetKey()) })
	})
	isContested := outcome.GetRejected() && !outcome.GetAppliedWhole()
	for index, record := range group.Records {
		mutation := mutations[index]
		if mutation.GetIsRestriction() {
			fs.checkRestrictionOutcome(record, mutation, listLaterMutations(mutations, index))
		}
		if record.KeepsContents || isDirectory(mutation.GetInode()) || !hasVisibleCopy && !isContested && !mutation.GetCompanion() ||
			mutation.GetMode() == api.Mutation_RECOVERY || fs.config.Patterns.IsOwnerFile(record.Key().Name) {
			continue
		}
		head, last := fs.catalog.Get(record.Key()), mutation
		if later := listLaterMutations(mutations, index); len(later) > 0 {
			last = later[len(later)-1]
		}
		isApplied := head.GetVersionId() == last.GetVersionId()
		if last.GetInode() == nil { // the name of a contested deletion may be absent because the file has been renamed
			isApplied = head.GetInode() == nil && !isContested
		}
		if hasVisibleCopy || !isApplied {
			fs.log.FailRevocation(record)
		}
	}
}

// findRejectedSessionBeneath returns an edit session that shows its rejected save in place of the hub's version, or nil.
func (fs *FileSystem) findRejectedSessionBeneath(directoryID string) *editSession {
	return fs.sessions.Find(editsession.Beneath(directoryID), func(edited *editSession) bool {
		committed := fs.catalog.Get(edited.Key)
		return edited.IsBranch() && edited.hasSaved && committed.GetInode() != nil && edited.head.GetVersionId() != committed.GetVersionId()
	})
}

// commitRevocations blocks before a directory moves to where more users can reach it. The hub would otherwise show them
// what has been removed, replaced or restricted beneath it. It refuses the move if one of those changes fails.
func (fs *FileSystem) commitRevocations(op *operation, directoryID string, source, destination *lockedName) error {
	if !access.WidensSearch(fs.listAncestorInodes(source.directory), fs.listAncestorInodes(destination.directory)) {
		return nil
	}
	var revocations []*oplog.Record
	for _, revokingID := range fs.listRevokingDirectories(directoryID) {
		revocations = append(revocations, fs.log.ListRevocations(revokingID)...)
	}
	for _, revocation := range revocations {
		if err := fs.commitRevocation(op, revocation, directoryID); err != nil {
			return err
		} else if revocation.HasFailed {
			return &filesystem.BusyError{Refusal: &api.Refusal{User: fs.catalog.Get(revocation.Key()).GetUser()}}
		}
	}
	if session := fs.findRejectedSessionBeneath(directoryID); session != nil {
		return &filesystem.BusyError{Refusal: session.newRefusal()}
	}
	return nil
}

// commitRevocation blocks until the hub has revocation, unless that is a step of a save in progress, which
// leaves the document in its directory. A deletion that an open handle defers is published at once.
func (fs *FileSystem) commitRevocation(op *operation, revocation *oplog.Record, directoryID string) error {
	key := revocation.Key()
	isSaveStep := func(record *oplog.Record) bool {
		session := fs.getSession(record.Key())
		isMissing := session != nil && record.IsDeletion() && fs.log.GetLast(record.Key()) == record
		hasBackup := slices.ContainsFunc(record.Mutation.GetMoves(), func(move *api.Move) bool {
			backup := namespace.DecodeKey(move.GetKey())
			return move.GetIsBackup() && !move.GetIsArrival() && fs.getLiveInode(backup) != nil && fs.mayBeWithin(backup.DirectoryID, directoryID)
		})
		return isMissing && (hasBackup || fs.hasNewFile(session)) || fs.isAwaitingApplication(record)
	}
	isSettled := func() bool {
		group := revocation.Group()
		return !slices.Contains(fs.log.GetQueue(key), revocation) || !group.IsSealed && slices.ContainsFunc(group.Records, isSaveStep)
	}
	isHeldByHandle := func(record *oplog.Record) bool {
		session := fs.getSession(record.Key())
		return record.IsDeletion() && session != nil && session.HasHandle() && fs.isCommitDeferred(record)
	}
	if isSettled() {
		return nil
	} else if !op.mayWait() {
		return filesystem.ErrWouldBlock
	}
	probe := fs.newStallProbe(key)
	err := fs.waitUntil(op, fs.getShard(key.DirectoryID), fs.changed, func() bool {
		if !isSettled() {
			if group := revocation.Group(); !group.IsSealed && slices.ContainsFunc(group.Records, isHeldByHandle) {
				fs.log.Seal(group)
				fs.workDue.Broadcast()
			}
			fs.prioritizeGroup(revocation.Group())
		}
		return isSettled() || fs.detectStall(probe)
	})
	if probe.refusal != nil {
		return probe.refusal
	}
	return err
}

// logRestrictionFirst precedes the record of a change that opens directory to some users and closes it to others, such as
// a new owner. If the opening must wait for revocations, the restriction gets a record of its own, which must not wait.
// Nor may it wait for an earlier opening, so that takes effect only with this change.
func (fs *FileSystem) logRestrictionFirst(session *editSession, directory *api.Inode) {
	if !isDirectory(directory) || access.IsWithin(fs.getView(session.Key).inode, directory) {
		return
	}
	fs.log.CancelWidenings(session.Key, fs.catalog.Get(session.Key).GetInode())
	previous := fs.getView(session.Key).inode
	if access.IsWithin(previous, directory) || !access.WidensSearch([]*api.Inode{previous}, []*api.Inode{directory}) ||
		len(fs.listRevokingDirectories(previous.GetFileId())) == 0 {
		return
	}
	restricted := proto.CloneOf(directory)
	access.Restrict(restricted, previous, access.RootUID)
	fs.appendRecords([]*oplog.Record{fs.newRecord(session, session.user, restricted, nil)}, false)
}
