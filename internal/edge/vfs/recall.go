package vfs

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/savehint"
)

const (
	// recallPollCount polls are outstanding, so that one waits at the hub while the other's response travels.
	recallPollCount = 2
	// maxHandOffDelay stops a series of local edits from starving a recall, once it has had more
	// than the maxSaveSteps of any single save.
	maxHandOffDelay = time.Second
	maxSaveSteps    = 64
	// maxRecallStall refuses a recall for which this office still cannot tell whether the name is in use, if a call
	// waits for another office under the directory's lock. Two offices can each hold the lock that the other's recall waits for.
	maxRecallStall = 8 * time.Second
	// recallTimeout abandons a recall that the hub has stopped repeating.
	recallTimeout = 4 * time.Second
)

// recall is the hand-off of one name to another office.
type recall struct {
	repeatTime time.Duration // when the hub last asked
	stepCount  int           // of the set's edit sessions since the recall arrived
	sequence   uint64        // of the first log record after the name's last use
	isAccepted bool          // new local operations queue behind the waiter
}

func (fs *FileSystem) restartRecallPolls(shard *shard) {
	shard.recallPollSerial++
	serial := shard.recallPollSerial
	for range recallPollCount {
		fs.spawn(func() {
			for !fs.isClosed && serial == shard.recallPollSerial && fs.isOpen(shard) && fs.isConnected(shard) {
				fs.pollRecalls(shard)
			}
		})
	}
}

// pollRecalls blocks on one long poll.
func (fs *FileSystem) pollRecalls(shard *shard) {
	generation := shard.generation
	request := &api.WaitRecallsRequest{Shard: shard.index, Wait: int64(longPollWait)}
	response, err := fs.callOnce(shard, &api.HubRequest{Body: &api.HubRequest_WaitRecalls{WaitRecalls: request}}, longPollWait+callTimeout)
	if err != nil {
		fs.sleep(2 * retryInterval)
		return
	}
	if generation != shard.generation {
		return
	}
	for _, notice := range response.GetWaitRecalls().GetLockNotices() {
		fs.spawn(func() { fs.answerLockNotice(notice) })
	}
	for _, recalled := range response.GetWaitRecalls().GetRecalls() {
		ref := leaseclient.DecodeRef(recalled)
		if running := fs.recalls[ref.Key]; running != nil {
			running.repeatTime = fs.now()
			fs.answerRecall(ref, &api.AnswerRecallRequest{Progress: fs.measureProgress(ref.Key)})
			continue
		}
		started := &recall{repeatTime: fs.now()}
		fs.recalls[ref.Key] = started
		fs.spawn(func() {
			fs.handleRecall(ref, started)
			delete(fs.recalls, ref.Key)
			fs.changed.Broadcast()
		})
	}
}

func (fs *FileSystem) answerRecall(ref leaseclient.Ref, answer *api.AnswerRecallRequest) {
	answer.Lease = &api.LeaseRef{Key: ref.Key.Encode(), Fence: ref.Fence}
	fs.spawn(func() {
		// The hub repeats a recall whose answer is lost.
		_, _ = fs.callOnce(fs.getShard(ref.Key.DirectoryID), &api.HubRequest{Body: &api.HubRequest_AnswerRecall{AnswerRecall: answer}}, callTimeout)
	})
}

// handleRecall blocks until the lease is surrendered, or the recall is refused or abandoned.
func (fs *FileSystem) handleRecall(ref leaseclient.Ref, running *recall) {
	key, start := ref.Key, fs.now()
	shard, stallTime, probe := fs.getShard(key.DirectoryID), start, fs.newStallProbe(key)
	unusedTime := start // when no edit session last kept key
	for (key.Name == "" || fs.preloadName(key) == nil) && !fs.isClosed && fs.isConnected(shard) && fs.now()-running.repeatTime < recallTimeout {
		held := fs.leases.Get(key)
		if held == nil && key.Name != "" && !fs.isUnpublishedTemporary(key) {
			held = fs.coverName(key)
		}
		switch acquiring := fs.acquisitions[key]; {
		case held != nil && held.Fence > ref.Fence:
			return
		case (held == nil || held.Fence < ref.Fence) && acquiring != nil && !acquiring.isDone && fs.now()-start < acquireWait:
			// The recall has overtaken its grant.
			fs.changed.WaitTimeout(pollInterval)
			continue
		case held == nil || held.Fence < ref.Fence || key.Name == "":
			fs.surrenderLeases(ref)
			return
		}
		members := fs.listSetKeys(key)
		if session := findInSet(members, fs.findRefusingSession); session != nil && (session.isBeingReleased() ||
			fs.now()-start < fs.getReleaseTimeout(session) && fs.isBeingClosed(session) ||
			fs.now()-unusedTime < fs.getReleaseTimeout(session) && fs.isCompanionOfBranch(session)) {
			fs.changed.WaitTimeout(pollInterval)
			continue
		} else if session != nil {
			fs.answerRecall(ref, &api.AnswerRecallRequest{Refusal: session.newRefusal()})
			return
		}
		unusedTime = fs.now()
		if refusal := findInSet(members, fs.findFileLockRefusal); refusal != nil {
			fs.answerRecall(ref, &api.AnswerRecallRequest{Refusal: refusal})
			return
		}
		if deletion := findInSet(members, fs.findPendingDeletion); deletion != nil && fs.now()-start < deletionRecallDelay {
			running.isAccepted = false
			fs.changed.WaitTimeout(pollInterval)
			continue
		} else if deletion != nil {
			fs.answerRecall(ref, &api.AnswerRecallRequest{Refusal: deletion.refusal})
			return
		}
		var delay time.Duration
		var refusal *api.Refusal
		isStarved := fs.now()-start > maxHandOffDelay && running.stepCount > maxSaveSteps
		for _, member := range members {
			if memberDelay, memberRefusal := fs.computeHandOffDelay(member, isStarved); memberDelay > delay {
				delay, refusal = memberDelay, memberRefusal
			}
		}
		if delay <= 0 {
			stallTime = fs.now()
		} else if fs.now()-stallTime > maxRecallStall && fs.lockedWaitCounts[key.DirectoryID] > 0 {
			fs.answerRecall(ref, &api.AnswerRecallRequest{Refusal: refusal})
			return
		}
		delay = max(delay, held.ReservedUntil-fs.now())
		running.isAccepted = delay <= 0
		if !running.isAccepted || running.sequence == 0 || fs.getSession(key) != nil {
			running.sequence = fs.log.GetNextSequence()
		}
		if running.isAccepted {
			fs.publishStalledRemovals(held, running.sequence)
		}
		if running.isAccepted && fs.drainSet(members) &&
			!fs.guardsUncommittedSaves(held, running.sequence) && fs.findUnorderedUser(fs.getLiveInode(key).GetFileId()) == nil {
			fs.surrenderLeases(fs.listSetLeases(held)...)
			return
		}
		if fs.detectStall(probe) {
			fs.answerRecall(ref, &api.AnswerRecallRequest{Refusal: probe.refusal.Refusal})
			return
		}
		if delay <= 0 {
			delay = pollInterval
		}
		fs.changed.WaitTimeout(min(delay, pollInterval))
	}
}

// findRefusingSession returns the edit session that keeps key from other offices, or nil. A branch keeps none of its
// document's companions, because the office that has the document needs them for each save.
func (fs *FileSystem) findRefusingSession(key namespace.Key) *editSession {
	session := fs.findUserOfName(key)
	if session == nil {
		return fs.findOpenRemoval(key)
	}
	if session.Key != key {
		if fs.updateLoss(session); session.IsBranch() {
			return nil
		}
	}
	return session
}

// isCompanionOfBranch reports whether used is on a companion of a document that has lost its lease. A save of that
// document uses the companion only briefly, and a refusal would fail the save of the office that has the lease.
func (fs *FileSystem) isCompanionOfBranch(used *editSession) bool {
	document := fs.findDocumentSession(used.Key)
	if !used.IsCompanion() || document == nil {
		return false
	}
	fs.updateLoss(document)
	return document.IsBranch()
}

// findOpenRemoval returns the edit session of an open file whose removal drainForHandOff would await until its close, or nil.
func (fs *FileSystem) findOpenRemoval(key namespace.Key) *editSession {
	owner := namespace.Key{DirectoryID: key.DirectoryID, Name: savehint.FormatLibreOfficeOwner(key.Name)}
	for _, awaited := range append(listJournalKeys(key), owner) {
		if removed := fs.getSession(awaited); removed != nil && removed.HasFileOpen() && fs.isDocumentMissing(removed) && fs.now()-removed.activityTime > savehint.Linger {
			return removed
		}
	}
	return nil
}

// computeHandOffDelay returns the least time until an application can be presumed to have finished with key,
// and the refusal that names its user. isStarved disregards its edit session.
func (fs *FileSystem) computeHandOffDelay(key namespace.Key, isStarved bool) (time.Duration, *api.Refusal) {
	if retry := fs.findExpectedRetry(key); retry != nil {
		return pollInterval, &api.Refusal{User: retry.user}
	}
	session := fs.getSession(key)
	if session == nil || isStarved {
		return 0, nil
	}
	var delay time.Duration
	for _, member := range session.Members {
		delay = max(delay, savehint.GetHandOffDelay(member.Phase, session.closesBeforeSaving))
	}
	if session.mayBeRecreated && fs.isDocumentMissing(session) {
		delay = savehint.Linger
	}
	return delay - fs.measureSessionIdleTime(session), session.newRefusal()
}

// isBeingClosed reports whether each handle of a session has just been flushed. The kernel sends the
// release after close(2) has returned, and a refusal in between would be wrong.
func (fs *FileSystem) isBeingClosed(open *editSession) bool {
	return len(open.writers) > 0 && !slices.ContainsFunc(open.writers, func(writer *handle) bool {
		return writer.flushTime == 0 || fs.now()-writer.flushTime > fs.getReleaseTimeout(open)
	})
}

// getReleaseTimeout returns how long after its flush a handle counts as still open through another descriptor.
func (fs *FileSystem) getReleaseTimeout(open *editSession) time.Duration {
	return maxHandOffDelay + fs.getShard(open.Key.DirectoryID).contactTimeout.Extra()
}

// isBeingReleased reports whether the release of each handle has begun, and waits for the disk or the second party.
func (s *editSession) isBeingReleased() bool {
	return len(s.writers) > 0 && !slices.ContainsFunc(s.writers, func(writer *handle) bool { return writer.node.releasingCount < len(writer.node.writers) })
}

// drainSet calls drainForHandOff for each of members unless one is locked, and reports whether all are drained.
func (fs *FileSystem) drainSet(members []namespace.Key) bool {
	if slices.ContainsFunc(members, func(member namespace.Key) bool { return fs.nameLockCounts[member]+fs.setLockCounts[member] > 0 }) {
		return false
	}
	isDrained := true
	for _, member := range members {
		isDrained = fs.drainForHandOff(member) && isDrained
	}
	return isDrained
}

// drainForHandOff hastens the commits of key and its companions, and reports whether key has none left.
// Of the companions, it waits only for the removal of LibreOffice's owner file, which that program takes for a lock.
func (fs *FileSystem) drainForHandOff(key namespace.Key) bool {
	for _, drained := range append(fs.listCompanionKeys(key), key) {
		fs.drainName(drained)
	}
	if slices.ContainsFunc(fs.listCompanionKeys(key), func(other namespace.Key) bool {
		last := fs.log.GetLast(other)
		return last != nil && last.IsDeletion() && savehint.IsLibreOfficeOwner(other.Name)
	}) {
		return false
	}
	return fs.drainRemoval(key.DirectoryID) && fs.getSession(key) == nil && fs.log.GetLast(key) == nil
}

// drainName ends the edit session on key unless it is in use, and gives the name's commits priority.
func (fs *FileSystem) drainName(key namespace.Key) {
	fs.endSessionIfUnused(key)
	for _, record := range fs.log.GetQueue(key) {
		fs.prioritizeGroup(record.Group())
	}
}

func (fs *FileSystem) measureProgress(key namespace.Key) *api.RecallProgress {
	progress := &api.RecallProgress{}
	for _, record := range fs.log.GetQueue(key) {
		if record.Group().IsClaimed() {
			progress.RemainingBytes += record.Group().Transfer.RemainingBytes.Load()
			progress.Partial = record.Group().Transfer.Partial.Load()
		} else {
			progress.RemainingBytes += record.Draft.GetSize()
		}
	}
	return progress
}
