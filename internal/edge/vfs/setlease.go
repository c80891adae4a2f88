package vfs

// The members of a file set share the lease of one name, which namespace.GetLeaseKey derives from their paths. An office takes it
// before it changes any member, keeps it while any member is in use or uncommitted.
// The members' own leases remain as the fences that the hub checks, so they also exclude an office that takes no lease for the set.

import (
	"errors"
	"maps"
	"slices"
	"time"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/leaseclient"
)

// findLeaseKey returns the name whose lease covers the set of key, which is in a directory that has a node.
func (fs *FileSystem) findLeaseKey(key namespace.Key) namespace.Key {
	var ancestors []namespace.Key
	for _, directory := range fs.directoryNodes[key.DirectoryID].listAncestors() {
		ancestors = append(ancestors, directory.key)
	}
	return namespace.GetLeaseKey(key, ancestors)
}

// isInSet reports whether a change of key needs any other lease than its own.
func (fs *FileSystem) isInSet(key namespace.Key) bool {
	return fs.findLeaseKey(key) != key || len(namespace.ListSiblingMembers(key)) > 0
}

// noteSetStep counts a call in the edit session on member as a use of the lease of its set.
func (fs *FileSystem) noteSetStep(member namespace.Key) {
	leaseKey := fs.findLeaseKey(member)
	if leaseKey == member {
		return
	}
	if running := fs.recalls[leaseKey]; running != nil {
		running.stepCount++
	}
	if held, own := fs.leases.Get(leaseKey), fs.leases.Get(member); held != nil {
		held.UseTime, held.ReservedUntil, held.IsShared = fs.now(), 0, held.IsShared || own != nil && own.IsShared
	}
}

// lockSet blocks until op has locked the lease key of name, and the office has the leases of the existing members beside it.
// It returns filesystem.ErrCutOff if only lockWhileCutOff may admit op.
func (fs *FileSystem) lockSet(op *operation, name *lockedName) error {
	leaseKey := fs.findLeaseKey(name.key)
	siblings := namespace.ListSiblingMembers(leaseKey)
	if slices.Contains(op.lockedSetKeys, leaseKey) || fs.isInsideUnsentDirectory(name.key) {
		return nil
	}
	err := fs.waitForLease(op, leaseKey)
	if err == nil {
		op.lockedSetKeys = append(op.lockedSetKeys, leaseKey)
		fs.setLockCounts[leaseKey]++
		if held := fs.leases.Get(leaseKey); leaseKey.DirectoryID != name.key.DirectoryID && !held.IsOrdered {
			err = fs.waitForFeeds(op, held.GrantTime) // a grant brings only the earlier commits of its own directory
			held.IsOrdered = fs.hasCommitsBefore(held.GrantTime)
		}
	}
	for _, sibling := range siblings {
		// The grant has brought those that were free. Another office has one from an earlier release, or from a commit after an outage.
		if err == nil && fs.mayExist(sibling) {
			err = fs.waitForLease(op, sibling)
		}
	}
	isCutOff := errors.Is(err, filesystem.ErrCutOff)
	if edited := fs.getSession(name.key); edited != nil && edited.HasMember(op.UID) && fs.isInUse(edited) && (isCutOff || isRefusal(err)) {
		return nil // an edit that began without the lease of its set continues under its own fence
	}
	if isCutOff && leaseKey.DirectoryID == name.key.DirectoryID {
		return nil // no other office has passed the loop above while this one has the lease of a member
	}
	return err
}

// waitForFeeds blocks until the catalog has the commits of all connected shards from before since.
func (fs *FileSystem) waitForFeeds(op *operation, since time.Duration) error {
	isCurrent := func() bool {
		return !slices.ContainsFunc(fs.shards, func(shard *shard) bool { return shard.CurrentTime < since && fs.isConnected(shard) })
	}
	if !isCurrent() {
		fs.blockingCallCount++
		fs.heartbeatDue.Broadcast()
	}
	return fs.waitForHandOff(op, nil, fs.changed, isCurrent)
}

// mayExist reports whether the catalog has a file under key, or the announcement of one.
func (fs *FileSystem) mayExist(key namespace.Key) bool {
	entry := fs.catalog.Get(key)
	return entry.GetInode() != nil || entry.GetAnnounced()
}

// unlockSets ends the locks that lockSet has taken for op.
func (fs *FileSystem) unlockSets(op *operation) {
	for _, leaseKey := range op.lockedSetKeys {
		if fs.setLockCounts[leaseKey]--; fs.setLockCounts[leaseKey] == 0 {
			delete(fs.setLockCounts, leaseKey)
		}
	}
	if len(op.lockedSetKeys) > 0 && len(fs.recalls) > 0 {
		fs.changed.Broadcast()
	}
	op.lockedSetKeys = nil
}

// waitForLease blocks until the office has a valid lease on key that it is not handing off.
func (fs *FileSystem) waitForLease(op *operation, key namespace.Key) (err error) {
	shard := fs.getShard(key.DirectoryID)
	isLeaving := func() bool { return fs.recalls[key] != nil && fs.recalls[key].isAccepted }
	isPending := func() bool { return fs.leases.Get(key) != nil && fs.catalog.Get(key) != nil && !fs.isLeaseValid(key) }
	for err = fs.preloadName(key); err == nil; {
		switch {
		case fs.isConnected(shard) && isLeaving():
			err = fs.waitForHandOff(op, shard, fs.changed, func() bool { return !isLeaving() })
		case fs.coverName(key) != nil && fs.isLeaseValid(key):
			fs.leases.Get(key).UseTime = fs.now()
			return nil
		case isPending():
			err = fs.waitUntil(op, shard, fs.changed, func() bool { return !isPending() })
		default:
			err = fs.acquireForUser(op, key)
		}
		if errors.Is(err, filesystem.ErrCutOff) && fs.coverName(key) != nil && fs.isLeaseValid(key) {
			return nil
		}
	}
	return err
}

// listSetKeys returns key, and the other names whose use or uncommitted changes keep its lease in this office.
// A member on a branch does not, because its saves go to a copy.
func (fs *FileSystem) listSetKeys(key namespace.Key) []namespace.Key {
	return append([]namespace.Key{key}, slices.DeleteFunc(fs.listOtherMembers(key), fs.hasBranch)...)
}

// listOtherMembers returns the names in the set of key, except key. Of a directory it returns only those that the office has leased or changed.
func (fs *FileSystem) listOtherMembers(key namespace.Key) []namespace.Key {
	keys := listJournalKeys(key)
	leaseKey := namespace.GetLeaseKey(key, nil)
	if siblings := namespace.ListSiblingMembers(leaseKey); len(siblings) > 0 {
		return append(keys, slices.DeleteFunc(append(siblings, leaseKey), func(member namespace.Key) bool { return member == key })...)
	}
	profile, directoryIDs := fs.listMemberDirectories(key)
	for _, directoryID := range directoryIDs {
		names := map[string]bool{}
		for _, name := range fs.log.ListNames(directoryID) {
			names[name] = true
		}
		for edited := range fs.sessions.Select(editsession.InDirectory(directoryID)) {
			names[edited.Key.Name] = true
		}
		for _, held := range fs.leases.ListNameLeases(directoryID) {
			names[held.Key.Name] = true
		}
		for _, name := range slices.Sorted(maps.Keys(names)) {
			if profile.ContainsChild(name, 0) {
				keys = append(keys, namespace.Key{DirectoryID: directoryID, Name: name})
			}
		}
	}
	return keys
}

// listMemberDirectories returns the profile of leaseKey, and the directories of its members: the one that the profile names,
// and those beneath it in which the office has a lease, an edit session or a record.
func (fs *FileSystem) listMemberDirectories(leaseKey namespace.Key) (profile namespace.SetProfile, directoryIDs []string) {
	profile, stem, _ := namespace.FindSetProfile(leaseKey)
	if profile.DirectorySuffix == "" {
		return profile, nil
	}
	root := namespace.Key{DirectoryID: leaseKey.DirectoryID, Name: stem + profile.DirectorySuffix}
	if inode := fs.getLiveInode(root); isDirectory(inode) {
		directoryIDs = append(directoryIDs, inode.GetFileId())
	}
	if len(profile.ChildSuffixes) > 0 {
		return profile, directoryIDs
	}
	for _, id := range fs.listEditedDirectories() {
		if namespace.DecodeKey(fs.findDocumentRoot(id.DirectoryID)) == root {
			directoryIDs = append(directoryIDs, id.DirectoryID)
		}
	}
	for directoryID := range fs.leases.LeasedDirectories {
		if namespace.DecodeKey(fs.directoryNodes[directoryID].findDocumentRoot()) == root {
			directoryIDs = append(directoryIDs, directoryID)
		}
	}
	slices.Sort(directoryIDs)
	return profile, slices.Compact(directoryIDs)
}

// findInSet returns the first result of find for keys that is not nil.
func findInSet[T any](keys []namespace.Key, find func(namespace.Key) *T) *T {
	for _, key := range keys {
		if found := find(key); found != nil {
			return found
		}
	}
	return nil
}

// listSetLeases returns held, and the idle leases on the members beside it and on their companions. The members of a directory
// keep theirs, so that the office can edit them in an outage once it has the set again.
func (fs *FileSystem) listSetLeases(held *leaseclient.Lease) []leaseclient.Ref {
	refs := []leaseclient.Ref{held.Ref}
	for _, member := range fs.listSetKeys(held.Key) {
		for _, key := range append(fs.listCompanionKeys(member), member) {
			if other := fs.leases.Get(key); other != nil && other != held && key.DirectoryID == held.Key.DirectoryID && fs.isNameUnused(key) {
				refs = append(refs, other.Ref)
			}
		}
	}
	return refs
}

// isLeaseKeyOfMember reports whether the office has the lease of an existing member beside the lease key key, which may be absent.
func (fs *FileSystem) isLeaseKeyOfMember(key namespace.Key) bool {
	return namespace.GetLeaseKey(key, nil) == key && slices.ContainsFunc(fs.listSetKeys(key)[1:], func(member namespace.Key) bool {
		return fs.leases.Get(member) != nil && fs.catalog.Get(member).GetInode() != nil
	})
}

// lacksDocumentLease reports whether edited is on a member of a document directory whose lease the office does not have.
// Another office can have taken that lease in an outage without the member's own.
func (fs *FileSystem) lacksDocumentLease(edited *editSession) bool {
	if fs.fileSets.GetDocumentDirectory(edited.Key.DirectoryID) == nil || namespace.HasMutexExtension(edited.Key.Name) {
		return false
	}
	_, root := edited.findDocumentKeys()
	return root != nil && fs.leases.Get(namespace.DecodeKey(root)) == nil
}
