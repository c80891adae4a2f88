package vfs

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/savehint"
)

// Every grant orders the reads of its own directory: it brings the earlier commits there, or is valid only once the change
// feed has (isLeaseValid). Programs also use a name as a mutex for files anywhere, as a lock file or with flock(2).
//
// Invariant: the next holder of such a mutex reads what its earlier holders had saved, unless a link fails or those saves
// wait for another office. No wait of this file depends on another office for long, so offices cannot deadlock.

type orderingTable struct {
	outdatedUntil time.Duration                         // an adapter may cache what the change feed has replaced
	sections      []*criticalSection                    // oldest first
	renamedFiles  *simplelru.LRU[string, namespace.Key] // by file ID
	leaseWaits    map[*oplog.Group]time.Duration        // since when each commit has needed a lease; see beginLeaseWait
	memberReads   *simplelru.LRU[clientDirectory, *memberReads]
}

func newOrderingTable() (table orderingTable) {
	table.leaseWaits = map[*oplog.Group]time.Duration{}
	// NewLRU fails only for a size below 1.
	table.renamedFiles, _ = simplelru.NewLRU[string, namespace.Key](maxRenamedFiles, nil)
	table.memberReads, _ = simplelru.NewLRU[clientDirectory, *memberReads](maxDocumentReaders, nil)
	return table
}

// enterMutex may block, and follows the locking of name. After each grant of a mutex it waits until the catalog has
// the earlier commits of all connected shards, and the adapter's caches have expired.
func (fs *FileSystem) enterMutex(op *operation, name *lockedName) error {
	held := fs.leases.Get(name.key)
	isLockFile := (name.intent == intentOpen || name.intent == intentMake) && fs.config.Patterns.IsMutex(name.key.Name)
	if held == nil || !name.isFileLock && !isLockFile {
		return nil
	}
	if !slices.Contains(held.MutexUIDs, op.UID) {
		held.MutexUIDs = append(held.MutexUIDs, op.UID)
	}
	if held.IsOrdered {
		return nil
	}
	isBehind := func(shard *shard) bool {
		return shard.CurrentTime < held.GrantTime && fs.isConnected(shard) && (fs.isOpen(shard) || name.isFileLock)
	}
	if slices.ContainsFunc(fs.shards, isBehind) {
		fs.blockingCallCount++
		fs.heartbeatDue.Broadcast()
	}
	err := fs.waitForHandOff(op, nil, fs.changed, func() bool { return !slices.ContainsFunc(fs.shards, isBehind) })
	if errors.Is(err, filesystem.ErrPending) {
		held.ReservedUntil = fs.now() + retryGrace
	}
	if err != nil {
		return err
	}
	isOrdered := fs.hasCommitsBefore(held.GrantTime)
	if delay := fs.outdatedUntil - fs.now(); delay > 0 {
		fs.sleep(delay)
	}
	if held.IsMutex, held.IsOrdered = true, isOrdered; !isOrdered && filesystem.IsLockDirectoryID(name.key.DirectoryID) {
		return filesystem.ErrCutOff
	}
	return nil
}

// hasCommitsBefore reports whether the catalog has the commits of all shards from before grantTime.
func (fs *FileSystem) hasCommitsBefore(grantTime time.Duration) bool {
	return !slices.ContainsFunc(fs.shards, func(shard *shard) bool { return shard.CurrentTime < grantTime })
}

// guardInheritedSaves follows the start of a primary term, which does not know who has held the mutexes of the former one.
func (fs *FileSystem) guardInheritedSaves() {
	uids := map[uint32]bool{}
	for record := range fs.log.Records {
		uids[record.Mutation.GetUser().GetUid()] = true
	}
	for _, held := range fs.leases.Select(func(held *leaseclient.Lease) bool {
		return len(uids) > 0 && (filesystem.IsLockDirectoryID(held.Key.DirectoryID) || fs.config.Patterns.IsMutex(held.Key.Name))
	}) {
		held.GuardSaves(slices.Sorted(maps.Keys(uids)), fs.now())
	}
}

// acquirePredictableName may block. A temporary name is created without a lease, because a program that generates one meets
// no other office. A mutex, or a name without digits that a local program creates exclusively, must have one creator.
func (fs *FileSystem) acquirePredictableName(op *operation, name *lockedName, flags filesystem.OpenFlags) error {
	isPredictable := fs.config.Patterns.IsMutex(name.key.Name) || !op.IsRemote && !strings.ContainsAny(name.key.Name, "0123456789")
	if !flags.Exclusive || !isPredictable || !fs.isTemporaryName(op.UID, name.key) || fs.coverName(name.key) != nil {
		return nil
	}
	fs.beginCalls(op, slices.DeleteFunc(fs.sessions.List(editsession.EditedBy(name.key.DirectoryID, op.UID)), func(edited *editSession) bool {
		return edited.IsOpenBy(op.UID) || edited.editor != op.Client // the new file may replace a document that its client has closed
	}))
	fs.sustainTargets(op, name.key)
	return fs.acquireUnlessCutOff(op, name.key)
}

// acquireUnlessCutOff is acquireForUser for a new name.
func (fs *FileSystem) acquireUnlessCutOff(op *operation, key namespace.Key) error {
	err := fs.acquireForUser(op, key)
	if busy, isBusy := errors.AsType[*filesystem.BusyError](err); errors.Is(err, filesystem.ErrCutOff) || isBusy && busy.Refusal.GetUnreachable() {
		return nil // like any new name in an outage
	}
	return err
}

// noteOutdatedNode follows a change of the catalog's entry for key.
func (fs *FileSystem) noteOutdatedNode(key namespace.Key) {
	if linked := fs.linkedNodes[key]; linked != nil {
		fs.outdatedUntil = max(fs.outdatedUntil, linked.attributesCachedUntil-cacheTimeout+filesystem.CacheLifetime+cacheGranularity)
	}
}

// noteUnlock follows the end of an edit session on key, or of a change of key.
func (fs *FileSystem) noteUnlock(key namespace.Key) {
	if held := fs.leases.Get(key); held != nil {
		held.UnlockTime = fs.now()
	}
}

// precedesUnlock reports whether record, or one that it has superseded, may be from before the last release of the mutex held.
// A save can be logged after its close has returned.
func precedesUnlock(record *oplog.Record, held *leaseclient.Lease) bool {
	return cmp.Or(record.SupersededTime, record.AppendTime) <= held.UnlockTime+savehint.Linger
}

// guardsUncommittedSaves reports whether held is a mutex of which any holder has uncommitted saves from before sequence and its release.
func (fs *FileSystem) guardsUncommittedSaves(held *leaseclient.Lease, sequence uint64) bool {
	isGuarded := func(record *oplog.Record) bool { return precedesUnlock(record, held) && fs.isFinishedSave(record) }
	return held != nil && held.IsMutex && slices.ContainsFunc(held.MutexUIDs, func(uid uint32) bool {
		return fs.hasUncommittedSave(uid, sequence, isGuarded, math.MaxUint64)
	})
}

// isFinishedSave is false for a temporary file that is open, or that may replace a document which is. Any other commits within seconds.
func (fs *FileSystem) isFinishedSave(record *oplog.Record) bool {
	own := fs.getSession(record.Key())
	return !record.IsTemporary || (own == nil || !own.HasFileOpen()) && !fs.log.GetLast(record.Key()).IsDeletion() &&
		fs.sessions.Find(editsession.WithReplacement(record.Key()), func(removed *editSession) bool { return removed.HasFileOpen() && fs.isDocumentMissing(removed) }) == nil
}

// publishStalledRemovals precedes the hand-off of held. If it is a mutex, its next holder waits for the earlier holders' removals
// from before sequence.
func (fs *FileSystem) publishStalledRemovals(held *leaseclient.Lease, sequence uint64) {
	if !held.IsMutex {
		return
	}
	var removedKeys []namespace.Key
	for record := range fs.log.Records {
		if record.Mutation.GetSequence() >= sequence {
			break
		}
		if !record.IsDeletion() || !precedesUnlock(record, held) || !slices.Contains(held.MutexUIDs, record.Mutation.GetUser().GetUid()) || fs.log.GetLast(record.Key()) != record {
			continue
		}
		removedKeys = append(removedKeys, record.Key())
	}
	fs.drainStalledRemovals(removedKeys)
}

// drainStalledRemovals stops the removals of closed documents at keys from waiting for a replacement, if they are finished or
// have been idle for maxRecallStall.
func (fs *FileSystem) drainStalledRemovals(keys []namespace.Key) {
	for _, key := range keys {
		if removed := fs.getSession(key); removed != nil && !removed.HasFileOpen() && (fs.isRemovalFinished(removed) || fs.now()-removed.activityTime > maxRecallStall) {
			removed.isRemovalAwaited = true
			fs.drainName(key)
		}
	}
}

// beginLeaseWait precedes the steps of a commit that may recall another office's lease. That office may keep it as a mutex.
func (fs *FileSystem) beginLeaseWait(group *oplog.Group) {
	if _, isWaiting := fs.leaseWaits[group]; !isWaiting {
		fs.leaseWaits[group] = fs.now()
	}
}

func (fs *FileSystem) endLeaseWait(group *oplog.Group) { delete(fs.leaseWaits, group) }

// isBlockedByOtherOffice reports whether the commit of group waits for a lease that it is not about to get.
func (fs *FileSystem) isBlockedByOtherOffice(group *oplog.Group) bool {
	startTime, isWaiting := fs.leaseWaits[group]
	return isWaiting && fs.now()-startTime > maxRecallStall || fs.dispatcher.IsPaused(group)
}

// hasUncommittedSave reports whether the log has a save by uid from before sequence that satisfies isMatch and is on its way to the hub:
// its group and those before it have no record from endSequence on, and wait for neither an application nor another office.
func (fs *FileSystem) hasUncommittedSave(uid uint32, sequence uint64, isMatch func(*oplog.Record) bool, endSequence uint64) bool {
	verdicts := map[*oplog.Group]bool{}
	isHeldBack := func(record *oplog.Record) bool {
		edited := fs.getSession(record.Key())
		return record.Mutation.GetSequence() >= endSequence ||
			!record.Group().IsSealed && (edited != nil && edited.HasFileOpen() && record.Draft.GetSize() == 0 || fs.isAwaitingApplication(record))
	}
	var canCommit func(*oplog.Group) bool
	canCommit = func(group *oplog.Group) bool {
		if _, isKnown := verdicts[group]; !isKnown {
			verdicts[group] = false
			verdicts[group] = !fs.isBlockedByOtherOffice(group) && !slices.ContainsFunc(group.Records, isHeldBack) &&
				!slices.ContainsFunc(fs.log.ListPredecessors(group), func(predecessor *oplog.Group) bool { return !canCommit(predecessor) })
		}
		return verdicts[group]
	}
	for record := range fs.log.Records {
		if record.Mutation.GetSequence() >= sequence {
			break
		}
		if record.Mutation.GetUser().GetUid() == uid && !record.Mutation.GetCompanion() && isMatch(record) && canCommit(record.Group()) {
			return true
		}
	}
	return false
}
