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
func (v View) CheckRemovedName(request *api.RemoveDirectoryRequest, holder lease.Holder) *api.HubError {
	key := namespace.DecodeKey(request.Name.Key)
	if err := v.checkDirectoryName(key, request.DirectoryId); err != nil {
		return err
	}
	if held, isHeld := lease.Find(v, key); request.Salvaged && (!isHeld || held.Holder == holder) && v.getName(key).Head.VersionId == request.BaseVersionId {
		return nil
	}
	return v.checkFence(request.Name, holder)
}

func (v View) checkDirectoryName(key namespace.Key, directoryID string) *api.HubError {
	if inode := v.getName(key).Head.Inode; !namespace.IsDirectory(inode) || inode.FileId != directoryID {
		return NewError(api.HubError_NOT_FOUND, "%q is not the directory %s", key, directoryID)
	}
	return nil
}

func (v View) checkFence(name *api.LeaseRef, holder lease.Holder) *api.HubError {
	if key := namespace.DecodeKey(name.Key); !lease.IsCurrent(v, key, holder, name.Fence) {
		return NewError(api.HubError_STALE_FENCE, "fence %d of %q is not current", name.Fence, key)
	}
	return nil
}

// CheckEmpty returns an error unless the directory is empty.
func (v View) CheckEmpty(directoryID string) *api.HubError {
	if !v.IsEmpty(directoryID) {
		return NewError(api.HubError_NOT_EMPTY, "directory %s is not empty", directoryID)
	}
	return nil
}

// ListForeignLeases returns up to limit keys in a directory that unexpired sessions other than holder hold.
// The leases of an expired session stay: its commits restore the directory.
func (v View) ListForeignLeases(directoryID string, holder lease.Holder, limit int) []namespace.Key {
	var keys []namespace.Key
	v.ScanLeases(directoryID, func(key namespace.Key, held lease.Lease) bool {
		if held.Holder != holder && !v.IsExpired(held.Holder) {
			keys = append(keys, key)
		}
		return len(keys) < limit
	})
	return keys
}

// getDepartingDirectory returns the directory that part unlinks in this shard, or nil.
func (c *change) getDepartingDirectory(part *api.TransactionPart) *api.Inode {
	name := cmp.Or(part.GetRemoveDirectory().GetName(), part.GetMoveDirectory().GetSource())
	if name == nil {
		return nil
	}
	return c.getName(namespace.DecodeKey(name.Key)).Head.Inode
}

func (c *change) prepareRemoval(request *api.RemoveDirectoryRequest) (lockedKeys []namespace.Key, err *api.HubError) {
	key := namespace.DecodeKey(request.Name.Key)
	hasName := c.containsDirectory(key.DirectoryID)
	if hasName {
		if c.blockIfLocked(key) {
			return nil, nil
		}
		if err := c.CheckRemovedName(request, c.holder); err != nil {
			return nil, err
		}
		if lockedKeys = append(lockedKeys, key); request.Salvaged {
			lockedKeys = append(lockedKeys, key.Directory()) // as in prepareCommit
		}
	}
	if c.containsDirectory(request.DirectoryId) {
		c.scanKeys(joinParts(prefixLock, request.DirectoryId), func(string) bool {
			c.result.IsBlocked = true
			return false
		})
		if c.result.IsBlocked {
			return nil, nil
		}
		if err := c.CheckEmpty(request.DirectoryId); err != nil {
			return nil, err
		}
		if keys := c.ListForeignLeases(request.DirectoryId, c.holder, 1); keys != nil {
			return nil, NewError(api.HubError_UNAVAILABLE, "%q was granted during the removal of its directory", keys[0])
		}
		lockedKeys = append(lockedKeys, namespace.Key{DirectoryID: request.DirectoryId})
	}
	if hasName {
		lease.Materialize(c, key, c.holder, request.Name.Fence)
	}
	return lockedKeys, nil
}

func (c *change) removeDirectory(request *api.RemoveDirectoryRequest, decision *api.TransactionDecision) {
	if key := namespace.DecodeKey(request.Name.Key); c.containsDirectory(key.DirectoryID) {
		if deletion := (&api.Entry{Fence: request.Name.Fence, SaveTime: cmp.Or(request.SaveTime, c.command.Time), User: request.User}); request.Salvaged {
			c.writeHubVersion(key, deletion)
		} else {
			c.writeHead(key, deletion)
		}
	}
	if c.containsDirectory(request.DirectoryId) {
		c.deleteKey(joinParts(prefixRestoration, request.DirectoryId))
		c.putRecord(joinParts(prefixRemoval, request.DirectoryId),
			&api.DirectoryRemoval{TransactionId: decision.TransactionId, Key: request.Name.Key, Directory: decision.Directory})
	}
}

func (c *change) prepareMove(request *api.MoveDirectoryRequest) (lockedKeys []namespace.Key, err *api.HubError) {
	source, destination := namespace.DecodeKey(request.Source.Key), namespace.DecodeKey(request.Destination.Key)
	if c.blockIfLocked(source, destination) {
		return nil, nil
	}
	var names []*api.LeaseRef
	if c.containsDirectory(source.DirectoryID) {
		if err := cmp.Or(c.checkDirectoryName(source, request.DirectoryId), c.checkFence(request.Source, c.holder)); err != nil {
			return nil, err
		}
		names = append(names, request.Source)
	}
	if c.containsDirectory(destination.DirectoryID) && destination != source {
		if err := c.checkFence(request.Destination, c.holder); err != nil {
			return nil, err
		}
		if c.getName(destination).Head.Inode != nil {
			return nil, NewError(api.HubError_EXISTS, "%q exists", destination)
		}
		if c.GetRemoval(destination.DirectoryID) != nil {
			return nil, NewError(api.HubError_NOT_FOUND, "directory %s has been removed", destination.DirectoryID)
		}
		names = append(names, request.Destination)
	}
	for _, name := range names {
		key := namespace.DecodeKey(name.Key)
		lease.Materialize(c, key, c.holder, name.Fence)
		c.setAnnounced(key, true)
		lockedKeys = append(lockedKeys, key)
	}
	return lockedKeys, nil
}

func (c *change) moveDirectory(request *api.MoveDirectoryRequest, directory *api.Inode) {
	source, destination := namespace.DecodeKey(request.Source.Key), namespace.DecodeKey(request.Destination.Key)
	if c.containsDirectory(source.DirectoryID) && destination != source {
		c.writeHead(source, &api.Entry{Fence: request.Source.Fence, SaveTime: c.command.Time, User: request.User})
		c.nameIndex[source].directoryDestination = &api.Key{DirectoryId: destination.DirectoryID, Name: request.DestinationSpelling}
	}
	if c.containsDirectory(destination.DirectoryID) {
		moved := proto.CloneOf(directory)
		moved.Name = request.DestinationSpelling
		if c.shard.HasLineage && destination != source {
			c.recordMoves(destination, &api.Move{Key: request.Source.Key, Id: directory.FileId, IsArrival: true})
		}
		c.writeHead(destination, &api.Entry{
			Inode: moved, VersionId: identifier.Derive("move", c.holder.Office, request.OperationId),
			Fence: request.Destination.Fence, SaveTime: c.command.Time, User: request.User,
		})
		c.nameIndex[destination].isDirectoryArrival = true
	}
}

// startRestoration makes the leader link the directory again if it has been removed.
func (c *change) startRestoration(directoryID string, user *api.User) {
	if removal := c.GetRemoval(directoryID); removal != nil && removal.RestoringUser == nil {
		removal.RestoringUser, removal.RestoreTime = cmp.Or(user, &api.User{}), c.command.Time
		c.putRecord(joinParts(prefixRemoval, directoryID), removal)
		c.setValue(joinParts(prefixRestoration, directoryID), nil)
	}
}

func (c *change) reportRestoration(directoryID string) {
	if c.hasKey(joinParts(prefixRestoration, directoryID)) {
		c.result.Restoring = append(c.result.Restoring, directoryID)
	}
}

// relinkDirectory links a removed directory once, under a conflict name if its own has been reused.
func (c *change) relinkDirectory(removal *api.DirectoryRemoval) {
	key := namespace.DecodeKey(removal.Key)
	operationID := identifier.Derive("relink", removal.TransactionId)
	if removal.ParentCopy != nil {
		c.createTreeCopy(removal.ParentCopy, removal.RestoringUser)
	}
	if c.GetOutcome(c.holder.Office, operationID) == nil {
		// After the restore of a backup, a witness has linked the directories of a copy that its branch then makes again.
		isLinked := removal.IsDocumentCopy && c.GetBackupRestorePosition() != 0 && c.GetLink(removal.Directory.FileId) != nil
		if !isLinked && (c.blockIfLocked(key) || c.runBehindBarrier(func() { c.writeRestoredLink(key, removal, operationID) }) == nil) {
			return
		}
		c.putOutcome(operationID, &api.OutcomeRecord{})
	}
	c.reportRestoration(key.DirectoryID)
}

func (c *change) writeRestoredLink(key namespace.Key, removal *api.DirectoryRemoval, versionID string) {
	version := &api.Entry{Inode: c.restrictRestoredDirectory(removal), VersionId: versionID, SaveTime: c.command.Time, User: removal.RestoringUser}
	if removal.IsDocumentCopy {
		key, version.Inode = c.nameDocumentCopy(removal)
	} else if c.getName(key).Head.Inode != nil {
		// The name must not depend on the time of the attempt, or each attempt would announce another.
		c.writeCopy(&api.Conflict{
			Id: versionID, Original: removal.Key, User: removal.RestoringUser, SaveTime: removal.RestoreTime,
			Cause: api.Conflict_NAME_COLLISION,
		}, version)
		return
	}
	c.writeHubVersion(key, version)
}

// writeHubVersion writes a head that the hub has decided on, under the current fence of key or else a new one.
func (c *change) writeHubVersion(key namespace.Key, version *api.Entry) {
	if held, isHeld := lease.Find(c, key); isHeld {
		version.Fence = held.Fence
	} else {
		version.Fence = c.AllocateFence()
	}
	c.writeHead(key, version)
}

func (c *change) completeRestoration(removal *api.DirectoryRemoval) {
	directoryID := removal.Directory.FileId
	if c.GetRemoval(directoryID).GetTransactionId() == removal.TransactionId {
		c.deleteKey(joinParts(prefixRemoval, directoryID))
		c.deleteKey(joinParts(prefixRestoration, directoryID))
	}
}
