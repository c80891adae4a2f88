package vfs

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/oplog"
)

const (
	commitTimeout = committer.CommitTimeout
	// A record made without a lease waits this long for one at a time; see acquireForCommit.
	provisionalWait = 10 * time.Second
	companionWait   = time.Second
	// A group whose new name is leased to an unreachable office asks again after deferredCommitInterval,
	// and does not count as in flight meanwhile. Groups that the dispatcher cannot pause become conflict copies.
	deferredCommitInterval = 3 * time.Second
	maxRetryDelay          = 30 * time.Second
)

// commitGroup blocks until the hub has recorded an outcome for group, or the group waits again.
func (fs *FileSystem) commitGroup(group *oplog.Group) {
	defer delete(fs.commitFailures, group)
	defer delete(fs.failingCommits, group)
	defer fs.endLeaseWait(group)
	for retryDelay := retryInterval; len(group.Records) > 0; {
		err := fs.attemptCommit(group)
		fs.noteCommitAttempt(group, err)
		switch {
		case fs.isClosed:
			return
		case err == nil: // the group may have more records than one request takes
		case committer.IsPersistent(err):
			if !fs.isolateFailure(group, err) {
				fs.config.Logger.Error("commit failed; the save stays in the log", "name", group.Records[0].Key().String(), "error", err)
				retryDelay = min(2*retryDelay, maxRetryDelay)
				fs.awaitRetry(group, retryDelay)
			}
		case control.GetCode(err) == api.HubError_UPLOAD_AGAIN:
			group.Transfer.IgnoreStored = true
			fs.sleep(retryInterval)
		case control.GetCode(err) == api.HubError_UNAVAILABLE:
			fs.config.Logger.Debug("commit interrupted", "name", group.Records[0].Key().String(), "error", err)
			fs.sleep(reconnectInterval)
			if group.Records[0].IsNewDirectory() && group.OperationID == "" {
				fs.log.Unclaim(group) // the directory can be moved and removed during the outage
				return
			}
			for shard := fs.getShard(group.Records[0].Key().DirectoryID); !fs.isClosed && !fs.isConnected(shard); {
				fs.sleep(reconnectInterval)
			}
		default:
			fs.config.Logger.Error("commit failed; the save stays in the log", "name", group.Records[0].Key().String(), "error", err)
			retryDelay = min(2*retryDelay, maxRetryDelay)
			fs.sleep(retryDelay)
		}
	}
}

// attemptCommit blocks.
func (fs *FileSystem) attemptCommit(group *oplog.Group) error {
	if fs.beginLeaseWait(group); group.Records[0].RemovedDirectoryID != "" {
		return fs.commitRemoval(group)
	}
	if branch, err := fs.findDirectoryBranch(group.Records[0]); err != nil {
		return err
	} else if branch != nil {
		return fs.commitBranchDirectory(group, branch)
	}
	if first := group.Records[0]; first.IsNewDirectory() && group.OperationID == "" {
		if err := fs.prepareNewDirectory(first); err != nil {
			return err
		}
	}
	op := &operation{}
	request := &api.CommitRequest{}
	for _, record := range group.Records {
		mutation := proto.CloneOf(record.Mutation)
		if err := fs.obtainFence(record, mutation); err != nil {
			return err
		}
		request.Mutations = append(request.Mutations, mutation)
	}
	fs.endLeaseWait(group)
	position, transfer := fs.log.Freeze(group, fs.generateID()), &group.Transfer
	group = fs.selectRecordsToSend(group)
	request.OperationId, request.Mutations = group.OperationID, request.GetMutations()[:len(group.Records)]
	fs.setCommitFlags(group.Records, request.GetMutations())
	if err := fs.runUnlocked(func() error {
		return committer.UploadDrafts(fs.config.newCommitterConfig(), group.Records, request.GetMutations(), transfer)
	}); err != nil {
		return err
	}
	if err := fs.loadDisplacedVersions(request.GetMutations()); err != nil {
		return err
	}
	if err := fs.revealUndoneEdits(group.Records, request.GetMutations()); err != nil {
		return err
	}
	if err := fs.waitDurable(position); err != nil {
		return err
	}
	// The request presents one epoch, which each of its shards must have installed.
	var shard *shard
	for _, record := range slices.Backward(group.Records) {
		shard = fs.getShard(record.Key().DirectoryID)
		if err := fs.waitUntil(op, shard, fs.changed, func() bool { return fs.isOpen(shard) }); err != nil {
			return err
		}
	}
	if err := fs.preparePreviousEpoch(group, request.GetMutations()); err != nil {
		return err
	}
	response, err := fs.commitWithFileSets(op, shard, group, request)
	if err == nil {
		fs.applyOutcome(group, request.GetMutations(), response.GetCommit())
	}
	return err
}

// setCommitFlags completes the mutations of a group, which have their fences.
func (fs *FileSystem) setCommitFlags(records []*oplog.Record, mutations []*api.Mutation) {
	for _, mutation := range mutations {
		mutation.ComparesWithHead, mutation.Revision = true, api.MutationRevision
	}
	fs.promoteFalseBackups(mutations)
	fs.demoteUnleasedTemporaries(records, mutations)
	fs.demoteContestedNames(records, mutations)
	fs.markUnfinishedSaves(mutations)
	fs.followSplitFileIDs(mutations)
	pairMoves(mutations)
	committer.MarkContentsToKeep(records, mutations)
}

// prepareNewDirectory may block. It gives a directory its final ID, and its directory lease before anybody can learn of it.
func (fs *FileSystem) prepareNewDirectory(creation *oplog.Record) error {
	if err := fs.renewDirectoryID(creation); err != nil {
		return err
	}
	if err := fs.acquireForCommit(namespace.Key{DirectoryID: creation.Mutation.GetInode().GetFileId()}, creation, provisionalWait); err != nil {
		return err
	}
	fs.freezeAncestors(creation)
	return nil
}

// obtainFence may block. It gives the mutation of a record that was made without a lease the present
// fence, or none if another office keeps the name.
func (fs *FileSystem) obtainFence(record *oplog.Record, mutation *api.Mutation) error {
	key := record.Key()
	if mutation.GetFence() != 0 || mutation.GetMode() != api.Mutation_NORMAL {
		return nil
	}
	if fs.coverName(key) == nil {
		maxWait := provisionalWait
		if mutation.GetCompanion() {
			maxWait = companionWait
		}
		if err := fs.acquireForCommit(key, record, maxWait); err != nil {
			return err
		}
	}
	mutation.Fence = fs.leases.GetFence(key)
	return nil
}

// acquireForCommit blocks. A refusal is no error if the name collides: the hub then keeps the save as a conflict copy.
// Neither is any wait beyond maxWait if somebody waits for a document of the group, since each may be waiting for the other.
func (fs *FileSystem) acquireForCommit(key namespace.Key, record *oplog.Record, maxWait time.Duration) error {
	err := fs.acquireLease(&operation{Caller: filesystem.Caller{MaxWait: maxWait}, start: fs.now()}, key, record.Mutation.GetUser())
	group := record.Group()
	isAwaited := func() bool {
		return group.Transfer.IsAwaited.Load() && slices.ContainsFunc(group.Records, func(other *oplog.Record) bool { return !other.Mutation.GetCompanion() })
	}
	if busy, isBusy := errors.AsType[*filesystem.BusyError](err); isBusy && !isAwaited() && fs.shouldDeferCommit(record, busy.Refusal) {
		resume := fs.dispatcher.Pause(group)
		defer resume()
		fs.workDue.Broadcast()
		for end := fs.now() + min(time.Duration(busy.Refusal.GetAvailableIn()), deferredCommitInterval); fs.now() < end && !isAwaited() && !fs.isClosed; {
			fs.sleep(reconnectInterval)
		}
		return err
	} else if isBusy || errors.Is(err, filesystem.ErrPending) && isAwaited() && fs.isFresh(fs.getShard(key.DirectoryID)) {
		return nil
	}
	return err
}

// shouldDeferCommit reports whether a refused new name collides with nothing so far. An unreachable office
// may hold it through a directory lease without using it, and two new directories of one name merge.
func (fs *FileSystem) shouldDeferCommit(record *oplog.Record, refusal *api.Refusal) bool {
	return (refusal.GetUnreachable() || record.IsNewDirectory()) && !record.Mutation.GetCompanion() && !record.IsDeletion() &&
		fs.catalog.Get(record.Key()).GetInode() == nil && fs.dispatcher.CanPause()
}

// applyOutcome moves a group from the log to the catalog and to its names' edit sessions.
func (fs *FileSystem) applyOutcome(group *oplog.Group, mutations []*api.Mutation, outcome *api.CommitResponse) {
	fs.queueNotifications(fs.catalog.Put(outcome.GetEntries()...))
	for index, mutation := range mutations {
		key := namespace.DecodeKey(mutation.GetKey())
		if !outcome.GetRejected() && !mutation.GetCompanion() {
			fs.leases.MarkExplicit(leaseclient.DecodeRef(mutation))
		}
		isLastOfName := !slices.ContainsFunc(group.Records[index+1:], func(later *oplog.Record) bool { return later.Key() == key })
		if session := fs.getSession(key); session != nil && isLastOfName && mutation.GetMode() != api.Mutation_RECOVERY {
			fs.advanceSession(session, mutation, outcome.GetRejected())
		}
		fs.advanceOpenings(key)
		fs.noteSaveOutcome(mutation, listLaterMutations(mutations, index), outcome)
	}
	if outcome.GetRejected() {
		fs.config.Logger.Warn("commit rejected; its saves are kept as conflict copies", "name", group.Records[0].Key().String())
	}
	fs.noteFailedRevocations(group, mutations, outcome)
	fs.removeGroup(group, mutations, outcome)
	for _, mutation := range mutations {
		if linked := fs.linkedNodes[namespace.DecodeKey(mutation.GetKey())]; linked != nil && !isDirectory(linked.inode) {
			fs.adoptSplitFileID(linked)
			fs.refreshNode(linked) // its label must show the outcome before another version supersedes it
		}
	}
}

// adoptSplitFileID keeps a node linked whose file has got a new ID from the hub; see namespace.DeriveSplitFileID.
func (fs *FileSystem) adoptSplitFileID(linked *node) {
	id := fs.getView(linked.key).inode.GetFileId()
	if id != linked.inode.GetFileId() && id == namespace.DeriveSplitFileID(linked.inode.GetFileId(), linked.key) && !linked.hasUnpublishedChanges() && !linked.isSaving {
		linked.editInode().FileId = id
	}
}

// advanceSession makes a committed or rejected mutation the session's head.
func (fs *FileSystem) advanceSession(session *editSession, mutation *api.Mutation, isRejected bool) {
	entry := fs.catalog.Get(session.Key)
	if entry.GetVersionId() == mutation.GetVersionId() || session.IsCompanion() && !session.HasHandle() || isDirectory(mutation.GetInode()) {
		session.head = entry
	} else {
		// Until the edit session ends, the office shows its branch under the name.
		session.head = &api.Entry{
			Key: mutation.GetKey(), Inode: mutation.GetInode(), VersionId: mutation.GetVersionId(), VersionNumber: session.head.GetVersionNumber(),
		}
		if isRejected && !session.IsCompanion() {
			fs.markLost(session)
		}
	}
	fs.storeSession(session)
}
