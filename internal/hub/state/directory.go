package state

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
)

// CheckRemovedName returns an error unless the name in request is that of its directory, and holder may remove it.
func (v DirectoryView) CheckRemovedName(request *api.RemoveDirectoryRequest, holder lease.Holder) *api.HubError {
	if request.UnlinkedSet != nil {
		return v.checkNeverLinked(request)
	}
	key := namespace.DecodeKey(request.Name.Key)
	if err := v.checkDirectoryName(key, request.DirectoryId); err != nil {
		return err
	}
	if held, isHeld := lease.Find(v, key); request.Salvaged && (!isHeld || held.Holder == holder) && v.getName(key).Head.VersionId == request.BaseVersionId {
		return nil
	}
	return v.checkFence(request.Name, holder)
}

func (v DirectoryView) checkDirectoryName(key namespace.Key, directoryID string) *api.HubError {
	if inode := v.getName(key).Head.Inode; !namespace.IsDirectory(inode) || inode.FileId != directoryID {
		return NewError(api.HubError_NOT_FOUND, "%q is not the directory %s", key, directoryID)
	}
	return nil
}

func (v DirectoryView) checkFence(name *api.LeaseRef, holder lease.Holder) *api.HubError {
	if key := namespace.DecodeKey(name.Key); !lease.IsCurrent(v, key, holder, name.Fence) {
		return NewError(api.HubError_STALE_FENCE, "fence %d of %q is not current", name.Fence, key)
	}
	return nil
}

// CheckEmpty returns an error unless the directory is empty.
func (v DirectoryView) CheckEmpty(directoryID string) *api.HubError {
	if !v.IsEmpty(directoryID) {
		return NewError(api.HubError_NOT_EMPTY, "directory %s is not empty", directoryID)
	}
	return nil
}

// ListForeignLeases returns up to limit keys in a directory that unexpired sessions other than holder hold.
// The leases of an expired session stay: its commits restore the directory.
func (v LeaseView) ListForeignLeases(directoryID string, holder lease.Holder, limit int) []namespace.Key {
	var keys []namespace.Key
	v.ScanLeases(directoryID, func(key namespace.Key, held lease.Lease) bool {
		if held.Holder != holder && !v.IsExpired(held.Holder) {
			keys = append(keys, key)
		}
		return len(keys) < limit
	})
	return keys
}

// directoryTable removes, moves and links directories.
type directoryTable struct {
	*change
	names  *nameTable
	leases *leaseTable
	copies *copyWriter
}

// getDepartingDirectory returns the directory that part unlinks in this shard, or nil.
func (t *directoryTable) getDepartingDirectory(part *api.TransactionPart) *api.Inode {
	name := cmp.Or(part.GetRemoveDirectory().GetName(), part.GetMoveDirectory().GetSource())
	if name == nil {
		return nil
	}
	return t.getName(namespace.DecodeKey(name.Key)).Head.Inode
}

func (t *directoryTable) prepareRemoval(request *api.RemoveDirectoryRequest) (lockedKeys []namespace.Key, err *api.HubError) {
	key := namespace.DecodeKey(request.Name.Key)
	hasName := t.containsDirectory(key.DirectoryID)
	if hasName {
		if t.blockIfLocked(key) {
			return nil, nil
		}
		if err := t.Directories().CheckRemovedName(request, t.holder); err != nil {
			return nil, err
		}
		if lockedKeys = append(lockedKeys, key); request.Salvaged {
			lockedKeys = append(lockedKeys, key.Directory()) // as in prepareCommit
		}
	}
	if t.containsDirectory(request.DirectoryId) {
		t.scanKeys(joinParts(prefixLock, request.DirectoryId), func(string) bool {
			t.result.IsBlocked = true
			return false
		})
		if t.result.IsBlocked {
			return nil, nil
		}
		if err := t.checkUnused(request); err != nil {
			return nil, err
		}
		lockedKeys = append(lockedKeys, namespace.Key{DirectoryID: request.DirectoryId})
	}
	if hasName && request.UnlinkedSet == nil {
		lease.Materialize(t.leases, key, t.holder, request.Name.Fence)
	}
	return lockedKeys, nil
}

// checkUnused returns an error if the directory of request has a link to lose, and entries or another office's leases.
func (t *directoryTable) checkUnused(request *api.RemoveDirectoryRequest) *api.HubError {
	if request.UnlinkedSet != nil {
		return nil
	}
	if err := t.Directories().CheckEmpty(request.DirectoryId); err != nil {
		return err
	}
	if keys := t.Leases().ListForeignLeases(request.DirectoryId, t.holder, 1); keys != nil {
		return NewError(api.HubError_UNAVAILABLE, "%q was granted during the removal of its directory", keys[0])
	}
	return nil
}

func (t *directoryTable) removeDirectory(request *api.RemoveDirectoryRequest, decision *api.TransactionDecision) {
	if request.UnlinkedSet != nil {
		t.recordUnlinkedDirectory(request, decision.TransactionId)
		return
	}
	if key := namespace.DecodeKey(request.Name.Key); t.containsDirectory(key.DirectoryID) {
		if deletion := (&api.Entry{Fence: request.Name.Fence, SaveTime: cmp.Or(request.SaveTime, t.command.Time), User: request.User}); request.Salvaged {
			t.names.writeHubVersion(key, deletion)
		} else {
			t.names.writeHead(key, deletion)
		}
	}
	if t.containsDirectory(request.DirectoryId) {
		t.deleteKey(joinParts(prefixRestoration, request.DirectoryId))
		t.putRecord(joinParts(prefixRemoval, request.DirectoryId),
			&api.DirectoryRemoval{TransactionId: decision.TransactionId, Key: request.Name.Key, Directory: decision.Directory})
	}
}

func (t *directoryTable) prepareMove(request *api.MoveDirectoryRequest) (lockedKeys []namespace.Key, err *api.HubError) {
	source, destination := namespace.DecodeKey(request.Source.Key), namespace.DecodeKey(request.Destination.Key)
	if t.blockIfLocked(source, destination) {
		return nil, nil
	}
	var names []*api.LeaseRef
	if t.containsDirectory(source.DirectoryID) {
		if err := cmp.Or(t.Directories().checkDirectoryName(source, request.DirectoryId), t.Directories().checkFence(request.Source, t.holder)); err != nil {
			return nil, err
		}
		names = append(names, request.Source)
	}
	if t.containsDirectory(destination.DirectoryID) && destination != source {
		if err := t.Directories().checkFence(request.Destination, t.holder); err != nil {
			return nil, err
		}
		if t.getName(destination).Head.Inode != nil {
			return nil, NewError(api.HubError_EXISTS, "%q exists", destination)
		}
		if t.GetRemoval(destination.DirectoryID) != nil {
			return nil, NewError(api.HubError_NOT_FOUND, "directory %s has been removed", destination.DirectoryID)
		}
		names = append(names, request.Destination)
	}
	for _, name := range names {
		key := namespace.DecodeKey(name.Key)
		lease.Materialize(t.leases, key, t.holder, name.Fence)
		t.names.setAnnounced(key, true)
		lockedKeys = append(lockedKeys, key)
	}
	return lockedKeys, nil
}

func (t *directoryTable) moveDirectory(request *api.MoveDirectoryRequest, directory *api.Inode) {
	source, destination := namespace.DecodeKey(request.Source.Key), namespace.DecodeKey(request.Destination.Key)
	if t.containsDirectory(source.DirectoryID) && destination != source {
		t.names.writeHead(source, &api.Entry{Fence: request.Source.Fence, SaveTime: t.command.Time, User: request.User})
		t.names.markDirectoryDeparture(source, &api.Key{DirectoryId: destination.DirectoryID, Name: request.DestinationSpelling})
	}
	if t.containsDirectory(destination.DirectoryID) {
		moved := proto.CloneOf(directory)
		moved.Name = request.DestinationSpelling
		if t.shard.HasLineage && destination != source {
			t.names.recordMoves(destination, &api.Move{Key: request.Source.Key, Id: directory.FileId, IsArrival: true})
		}
		t.names.writeHead(destination, &api.Entry{
			Inode: moved, VersionId: identifier.Derive("move", t.holder.Office, request.OperationId),
			Fence: request.Destination.Fence, SaveTime: t.command.Time, User: request.User,
		})
		t.names.markDirectoryArrival(destination)
	}
}

// startRestoration makes the leader link the directory again if it has been removed.
func (t *nameTable) startRestoration(directoryID string, user *api.User) {
	if removal := t.GetRemoval(directoryID); removal != nil && removal.RestoringUser == nil {
		removal.RestoringUser, removal.RestoreTime = cmp.Or(user, &api.User{}), t.command.Time
		t.putRecord(joinParts(prefixRemoval, directoryID), removal)
		t.setValue(joinParts(prefixRestoration, directoryID), nil)
	}
}

func (t *nameTable) reportRestoration(directoryID string) {
	if t.hasKey(joinParts(prefixRestoration, directoryID)) {
		t.result.Restoring = append(t.result.Restoring, directoryID)
	}
}

// relinkDirectory links a removed directory once, under a conflict name if its own has been reused.
func (t *directoryTable) relinkDirectory(removal *api.DirectoryRemoval) {
	key := namespace.DecodeKey(removal.Key)
	operationID := identifier.Derive("relink", removal.TransactionId)
	if removal.ParentCopy != nil {
		t.createTreeCopy(removal.ParentCopy, removal.RestoringUser)
	}
	if t.GetOutcome(t.holder.Office, operationID) == nil {
		// After the restore of a backup, a witness has linked the directories of a copy that its branch then makes again.
		isLinked := removal.IsDocumentCopy && t.Offices().GetBackupRestorePosition() != 0 && t.GetLink(removal.Directory.FileId) != nil
		if !isLinked && (t.blockIfLocked(key) || t.names.runBehindBarrier(func() { t.writeRestoredLink(key, removal, operationID) }) == nil) {
			return
		}
		t.putOutcome(operationID, &api.OutcomeRecord{})
	}
	t.names.reportRestoration(key.DirectoryID)
}

func (t *directoryTable) writeRestoredLink(key namespace.Key, removal *api.DirectoryRemoval, versionID string) {
	version := &api.Entry{Inode: t.Directories().restrictRestoredDirectory(removal), VersionId: versionID, SaveTime: t.command.Time, User: removal.RestoringUser}
	if removal.IsDocumentCopy {
		key, version.Inode = t.nameDocumentCopy(removal)
	} else if t.getName(key).Head.Inode != nil {
		// The name must not depend on the time of the attempt, or each attempt would announce another.
		t.copies.writeCopy(&api.Conflict{
			Id: versionID, Original: removal.Key, User: removal.RestoringUser, SaveTime: removal.RestoreTime,
			Cause: api.Conflict_NAME_COLLISION,
		}, version)
		return
	}
	t.names.writeHubVersion(key, version)
}

func (t *directoryTable) completeRestoration(removal *api.DirectoryRemoval) {
	directoryID := removal.Directory.FileId
	if t.GetRemoval(directoryID).GetTransactionId() == removal.TransactionId {
		t.deleteKey(joinParts(prefixRemoval, directoryID))
		t.deleteKey(joinParts(prefixRestoration, directoryID))
	}
}
