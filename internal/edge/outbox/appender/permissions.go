package appender

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/oplog"
)

// markPathLimits notes which directories keep users from each save, and so from its conflict copy.
func (a *Appender) markPathLimits(records []*oplog.Record) {
	for _, record := range records {
		if record.Mutation.GetInode().GetKind() != api.Kind_KIND_FILE || record.Mutation.GetPathLimits() != nil {
			continue
		}
		var limits []*api.Inode
		for _, directory := range a.tree.ListAncestorInodes(a.nodes.GetDirectoryByID(record.Key().DirectoryID)) {
			if len(limits) < access.MaxPathLimits {
				limits = access.AppendDirectoryLimit(limits, directory)
			}
		}
		if limits != nil {
			record.Mutation.PathLimits = &api.PathLimits{Directories: limits}
		}
	}
}

// markPermissionChanges runs before records enter the log.
func (a *Appender) markPermissionChanges(records []*oplog.Record) {
	for _, record := range records {
		mutation, previous := record.Mutation, a.tree.GetView(record.Key()).Inode
		if session := a.edits.GetSession(record.Key()); previous == nil && session != nil {
			previous = session.Replaced()
		}
		if session := a.edits.GetSession(record.Key()); session != nil {
			for _, directory := range session.RejectedRestrictions() {
				record.KeepRestriction(directory)
			}
			mutation = record.Mutation
		}
		mutation.HasExactPermissions = true
		mutation.ChangesPermissions = previous != nil && previous.GetKind() == mutation.GetInode().GetKind() &&
			mutation.GetMode() != api.Mutation_RECOVERY && !access.HaveEqualPermissions(previous, mutation.GetInode())
		mutation.IsRestriction = mutation.GetChangesPermissions() && previous.GetFileId() == mutation.GetInode().GetFileId() &&
			!access.IsWithin(previous, mutation.GetInode())
		if creation := a.log.GetNewDirectory(previous.GetFileId()); creation != nil && mutation.GetChangesPermissions() {
			mutation.CreationVersionId = creation.Mutation.GetVersionId()
		}
		if mutation.GetChangesPermissions() && !mutation.GetIsRestriction() && namespace.IsDirectory(previous) &&
			access.WidensSearch([]*api.Inode{previous}, []*api.Inode{mutation.GetInode()}) {
			record.RevokingDirectoryIDs = a.leases.ListRevokingDirectories(previous.GetFileId())
			mutation.MustNotWiden = a.edits.FindRejectedSessionBeneath(previous.GetFileId()) != nil
		}
		// A mere restriction exposes nothing, so those of a whole tree need not wait for each other.
		if mutation.GetInode() != nil && (!mutation.GetIsRestriction() || mutation.GetIsSave()) {
			record.RestrictedAncestorIDs = a.listRestrictedAncestors(record.Key().DirectoryID)
		}
	}
}

// listRestrictedAncestors returns the directories above directoryID, the root included, that have an uncommitted restriction.
func (a *Appender) listRestrictedAncestors(directoryID string) (ancestorIDs []string) {
	for _, directory := range a.nodes.GetDirectoryByID(directoryID).ListAncestors() {
		if a.log.HasRestriction(directory.Key().DirectoryID) {
			ancestorIDs = append(ancestorIDs, directory.Key().DirectoryID)
		}
	}
	return ancestorIDs
}

// RestrictsEarlierVersions reports whether the hub needs inside, the records in the unsent directory at name, to limit the
// earlier versions of a file that was moved there. The file or the directory then excludes a user, and the move was no save.
func (a *Appender) RestrictsEarlierVersions(name *call.Name, inside []*oplog.Record) bool {
	limits := append(a.tree.ListAncestorInodes(name.Directory), a.tree.GetView(name.Key).Inode)
	for _, record := range inside {
		if record.Mutation.GetIsRestriction() && record.Mutation.GetInode().GetOrigin() != nil {
			return true
		}
		for _, move := range record.Mutation.GetMoves() {
			source, departure := record.FindDeparture(move)
			isExchange := departure.GetTemporaryDirectoryId() != "" && slices.ContainsFunc(a.log.GetQueue(source), func(later *oplog.Record) bool {
				return later.Mutation.GetInode().GetSourceDirectoryId() == departure.GetTemporaryDirectoryId()
			})
			isSave := departure.GetIsBackup() || isExchange && time.Duration(a.monitor.ReadWallTime()-record.Mutation.GetSaveTime()) <= access.MaxDiscardDelay
			if departure != nil && !isSave && access.WidensSearch(limits, a.tree.ListAncestorInodes(a.nodes.GetDirectoryByID(source.DirectoryID))) {
				return true
			}
		}
	}
	return false
}

// LogRestrictionFirst precedes the record of a change that opens directory to some users and closes it to others, such as
// a new owner. If the opening must wait for revocations, the restriction gets a record of its own, which must not wait.
// Nor may it wait for an earlier opening, so that takes effect only with this change.
func (a *Appender) LogRestrictionFirst(session *edits.Session, directory *api.Inode) {
	if !namespace.IsDirectory(directory) || access.IsWithin(a.tree.GetView(session.Key()).Inode, directory) {
		return
	}
	a.log.CancelWidenings(session.Key(), a.catalog.Get(session.Key()).GetInode())
	previous := a.tree.GetView(session.Key()).Inode
	if access.IsWithin(previous, directory) || !access.WidensSearch([]*api.Inode{previous}, []*api.Inode{directory}) ||
		len(a.leases.ListRevokingDirectories(previous.GetFileId())) == 0 {
		return
	}
	restricted := proto.CloneOf(directory)
	access.Restrict(restricted, previous, access.RootUID)
	a.AppendRecords([]*oplog.Record{a.lifecycle.NewRecord(session, session.User(), restricted, nil)}, false)
}
