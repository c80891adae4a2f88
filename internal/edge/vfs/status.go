package vfs

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/savehint"
)

// GetLabel implements filesystem.FileSystem.
func (fs *FileSystem) GetLabel(id filesystem.NodeID) (label filesystem.Label, err error) {
	err = fs.run(filesystem.Caller{}, func(*operation) error {
		labeled, err := fs.loadNode(id)
		if err != nil {
			return err
		}
		label = fs.computeLabel(labeled)
		return nil
	})
	return label, err
}

// formerLabel is the version number of a document that a save has renamed to its backup.
type formerLabel struct {
	versionNumber uint64
	contentID     string
	cachedUntil   time.Duration // of the node at that rename
}

// keepFormerLabel precedes the rename of a node.
func (fs *FileSystem) keepFormerLabel(moved *node, source, destination *lockedName) {
	moved.formerLabel = formerLabel{}
	if isBackup := fs.config.Patterns.IsBackup; isBackup(destination.key.Name, source.key.Name) ||
		destination.directory != source.directory && isBackup(destination.directory.key.Name, source.key.Name) {
		moved.formerLabel = formerLabel{moved.versionNumber, getContentID(moved.inode), moved.cachedUntil}
	}
}

// getFormerVersionNumber returns 0 once the node has been looked up under the backup's name. Until then a call may have come by the document's.
func (n *node) getFormerVersionNumber() uint64 {
	if n.formerLabel.cachedUntil != n.cachedUntil || n.formerLabel.contentID != getContentID(n.inode) {
		return 0
	}
	return n.formerLabel.versionNumber
}

func (fs *FileSystem) computeLabel(labeled *node) filesystem.Label {
	fs.refreshNode(labeled)
	label := filesystem.Label{
		VersionID: labeled.versionID, VersionNumber: cmp.Or(labeled.openedVersionNumber, labeled.getFormerVersionNumber(), labeled.versionNumber), MayBeStale: true,
		IsUncommitted: labeled.isUncommitted || labeled.hasUnpublishedChanges(), IsBranch: labeled.isRejected || labeled.link == linkOrphaned,
	}
	if labeled.link != linkCurrent {
		return label
	}
	if session := fs.getSession(labeled.key); session != nil {
		fs.updateLoss(session)
		label.IsBranch = session.IsBranch()
	}
	label.IsUncommitted = labeled.activeWriteCount > 0 || labeled.hasUnpublishedChanges() || fs.log.GetLast(labeled.key) != nil
	shard := fs.getShard(labeled.key.DirectoryID)
	isFresh := fs.isFresh(shard) && !slices.ContainsFunc(labeled.parent.listAncestors(), func(ancestor *node) bool {
		return !fs.hasRecentContact(fs.getShard(ancestor.key.DirectoryID)) // the directory may have been moved
	})
	// A machine that is alone cannot know whether its partner has taken over.
	isCurrent := fs.primaryTerm.State().Mode != replica.ModeAlone &&
		(isFresh || fs.isLeaseValid(labeled.key) && fs.primaryTerm.IsTermConfirmed(shard.term.StandbyStart, shard.term.GetStandbyDuration()))
	label.MayBeStale = label.IsBranch || fs.isOnBranch(labeled.key) || fs.hasRecordsToBeRejected(labeled.key) || !isCurrent
	return label
}

// GetKey implements filesystem.FileSystem.
func (fs *FileSystem) GetKey(id filesystem.NodeID) (key *api.Key, err error) {
	err = fs.run(filesystem.Caller{}, func(*operation) error {
		found, err := fs.getNode(id)
		if err == nil {
			key = found.key.Encode()
		}
		return err
	})
	return key, err
}

// OpenVersion implements filesystem.FileSystem.
func (fs *FileSystem) OpenVersion(version *api.Entry) filesystem.Attributes {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	historic := fs.newNode(version.GetInode())
	historic.key, historic.link, historic.referenceCount = namespace.DecodeKey(version.GetKey()), linkHistoric, 1
	historic.adoptView(view{
		inode: version.GetInode(), draft: &api.Draft{Size: version.GetInode().GetContent().GetSize()}, versionID: version.GetVersionId(), entry: version,
	})
	return historic.getAttributes()
}

// listHandles returns the handles for which isSelected is true, oldest first.
func (fs *FileSystem) listHandles(isSelected func(*handle) bool) []*handle {
	var selected []*handle
	for _, open := range fs.handles {
		if isSelected(open) {
			selected = append(selected, open)
		}
	}
	slices.SortFunc(selected, func(a, b *handle) int { return int(a.id) - int(b.id) })
	return selected
}

// GetSummary implements filesystem.FileSystem.
func (fs *FileSystem) GetSummary() filesystem.Status {
	status := filesystem.Status{IsConnected: true, LeaseRemaining: math.MaxInt64}
	status.TotalBytes, status.FreeBytes = fs.config.Content.GetUsage()
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, shard := range fs.shards {
		status.IsConnected = status.IsConnected && fs.isOpen(shard) && !shard.isRecovering() &&
			(fs.isFresh(shard) || fs.now()-shard.contactTime < heartbeatTimeout) && shard.Cursor != 0
		if fs.isRenewing(shard) {
			status.AwaitedOffice = max(status.AwaitedOffice, shard.awaitedOffice)
		}
		status.SinceContact = max(status.SinceContact, fs.now()-shard.contactTime)
		status.LeaseRemaining = min(status.LeaseRemaining, shard.term.GetRemaining(fs.now()))
	}
	status.LeaseCount, status.BlockingCallCount, status.UncommittedCount = fs.leases.Len(), fs.blockingCallCount, fs.log.Len()+len(fs.recoveredCheckpoints)
	return status
}

// GetStatus implements filesystem.FileSystem.
func (fs *FileSystem) GetStatus() filesystem.Status {
	status := fs.GetSummary()
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	var open []*editSession
	for _, shard := range fs.shards {
		open = slices.AppendSeq(open, fs.sessions.Select(editsession.EditedInShard(shard.index)))
	}
	open = slices.DeleteFunc(open, func(edited *editSession) bool { return !fs.isInUse(edited) })
	slices.SortFunc(open, func(a, b *editSession) int { return a.Key.Compare(b.Key) })
	for _, session := range open {
		fs.updateLoss(session)
		status.OpenFiles = append(status.OpenFiles, filesystem.OpenFile{
			Key: session.Key.Encode(), Path: session.Path, User: session.user, OpenTime: time.Unix(0, session.openTime), Fence: session.Fence, IsBranch: session.IsBranch(),
		})
	}
	status.OpenFiles = append(status.OpenFiles, fs.describeReaderLocks()...)
	if oldest := fs.log.GetOldest(); oldest != nil {
		status.UncommittedBytes, status.OldestUncommittedTime = fs.log.CountBytes(), time.Unix(0, oldest.Mutation.GetSaveTime())
	}
	for _, recovered := range fs.recoveredCheckpoints {
		status.UncommittedBytes += recovered.record.Draft.GetSize()
		if saveTime := time.Unix(0, recovered.record.Mutation.GetSaveTime()); status.OldestUncommittedTime.IsZero() || saveTime.Before(status.OldestUncommittedTime) {
			status.OldestUncommittedTime = saveTime
		}
	}
	return status
}

// WaitCommitted implements filesystem.FileSystem.
func (fs *FileSystem) WaitCommitted(timeout time.Duration) error {
	return fs.run(filesystem.Caller{}, func(op *operation) error {
		fs.publishRecoveredCheckpoints()
		fs.drainCount++
		defer func() { fs.drainCount-- }()
		// The release that publishes a closed file arrives after close(2) has returned.
		isReleaseDue := func(open *handle) bool {
			return open.node.hasUnpublishedChanges() && open.node.link == linkCurrent &&
				(open.node.releasingCount > 0 || open.flushTime > 0 && fs.now()-open.flushTime < savehint.Linger)
		}
		isCommitted := func() bool {
			return !fs.hasCommitsDue() && len(fs.listHandles(isReleaseDue)) == 0
		}
		if err := fs.waitUntil(op, nil, fs.changed, func() bool { return isCommitted() || fs.now()-op.start > timeout }); err != nil {
			return err
		}
		if !isCommitted() {
			return fmt.Errorf("%d changes are still uncommitted after %s", fs.log.Len(), timeout)
		}
		return nil
	})
}

// hasCommitsDue reports whether the log has more than the steps of saves that open applications have yet to finish.
func (fs *FileSystem) hasCommitsDue() bool {
	for group := range fs.log.Waiting {
		if group.IsSealed || !slices.ContainsFunc(group.Records, fs.isAwaitingApplication) {
			return true
		}
	}
	return fs.dispatcher.IsCommitting()
}

// WaitCurrent implements filesystem.FileSystem.
func (fs *FileSystem) WaitCurrent(timeout time.Duration) error {
	return fs.run(filesystem.Caller{}, func(op *operation) error {
		fs.heartbeatDue.Broadcast()
		isBehind := func(shard *shard) bool { return shard.CurrentTime < op.start }
		if !sched.WaitUntil(fs.scheduler, fs.changed, timeout, func() bool { return fs.isClosed || !slices.ContainsFunc(fs.shards, isBehind) }) {
			return fmt.Errorf("the catalog is not current after %s: %w", timeout, filesystem.ErrUnavailable)
		}
		// A session that lingers after its close would still show its own version.
		for _, session := range fs.sessions.List(editsession.All()) {
			if !session.HasFileOpen() && (session.IsBranch() || session.head.GetVersionId() != fs.catalog.Get(session.Key).GetVersionId()) {
				fs.endSessionIfUnused(session.Key)
			}
		}
		fs.sleep(filesystem.CacheLifetime + cacheGranularity)
		if err := fs.waitForClientCaches(timeout - (fs.now() - op.start)); err != nil {
			return err
		}
		return fs.waitDurable(fs.primaryTerm.Apply()) // catalog records reach the standby lazily
	})
}
