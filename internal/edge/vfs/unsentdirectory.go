package vfs

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/savehint"
)

// A directory that was made during an outage exists only in this office's log, so it is moved or removed by
// rewriting that log. Its ID derives from its name, and a move gives it and its subdirectories new ones.

// isOnlyLocal reports whether key is a directory that the hub has not been told of, and cannot be now.
func (fs *FileSystem) isOnlyLocal(key namespace.Key) bool {
	creation := fs.log.GetNewDirectory(fs.getView(key).inode.GetFileId())
	return creation != nil && creation.Group().OperationID == "" &&
		!fs.isConnected(fs.getShard(key.DirectoryID)) && !isDirectory(fs.catalog.Get(key).GetInode())
}

// acquireInMergingDirectory may block. It precedes the exclusive creation of name. A name in an unsent directory needs no
// lease, but another office may have made that directory too if this office has no lease on its name.
func (fs *FileSystem) acquireInMergingDirectory(op *operation, name *lockedName) error {
	if !fs.isInsideUnsentDirectory(name.key) || fs.isTemporaryName(op.UID, name.key) && name.intent != intentMake || fs.coverName(name.key) != nil {
		return nil
	}
	for creation := fs.log.GetNewDirectory(name.key.DirectoryID); creation != nil; creation = fs.log.GetNewDirectory(creation.Key().DirectoryID) {
		if fs.coverName(creation.Key()) != nil && !isDirectory(fs.catalog.Get(creation.Key()).GetInode()) {
			return nil
		}
	}
	return fs.acquireUnlessCutOff(op, name.key)
}

// lockUnsentDirectory blocks until op may rewrite the records of the directory at names[0] and of all beneath it.
func (fs *FileSystem) lockUnsentDirectory(op *operation, names ...*lockedName) error {
	op.endsSessions = true
	key := names[0].key
	directoryID := fs.getView(key).inode.GetFileId()
	findUser := func() *editSession {
		return fs.sessions.Find(editsession.Beneath(directoryID), func(edited *editSession) bool {
			return edited.HasFileOpen() || edited.user.GetUid() != op.UID && fs.isInUse(edited)
		})
	}
	isClaimed := func() bool {
		creation := fs.log.GetNewDirectory(directoryID)
		return creation != nil && creation.Group().IsClaimed()
	}
	sched.WaitUntil(fs.scheduler, fs.changed, callTimeout, func() bool { return !isClaimed() }) // until its commit has noticed the outage
	sched.WaitUntil(fs.scheduler, fs.changed, releaseGrace, func() bool { return findUser() == nil })
	if err := fs.lockNames(op, names...); err != nil {
		return err
	}
	if edited := findUser(); edited != nil {
		return &filesystem.BusyError{Refusal: edited.newRefusal()}
	} else if isClaimed() || !fs.isOnlyLocal(key) || fs.getView(key).inode.GetFileId() != directoryID {
		return filesystem.ErrCutOff
	}
	for _, ended := range fs.sessions.List(editsession.Beneath(directoryID)) {
		fs.endSession(ended)
	}
	for _, name := range names {
		if ended := fs.getSession(name.key); ended != nil && !ended.HasFileOpen() {
			fs.endSession(ended)
		}
	}
	return nil
}

// listDirectoryRecords returns the creation of the unsent directory at key, and the later changes of its attributes.
func (fs *FileSystem) listDirectoryRecords(key namespace.Key) []*oplog.Record {
	queue := fs.log.GetQueue(key)
	return queue[slices.Index(queue, fs.log.GetNewDirectory(fs.getView(key).inode.GetFileId())):]
}

// removeUnsentDirectory blocks. The files that were made and deleted in it never reach the hub, except the versions
// that are due to become conflict copies. Those go to its parent.
func (fs *FileSystem) removeUnsentDirectory(op *operation, name *lockedName) error {
	if err := fs.lockUnsentDirectory(op, name); err != nil {
		return err
	}
	directoryID := fs.getView(name.key).inode.GetFileId()
	fs.publishUnsentCheckpoints()
	inside := fs.log.ListRecordsIn(directoryID)
	if slices.ContainsFunc(inside, func(record *oplog.Record) bool {
		return record.Mutation.GetMode() != api.Mutation_NORMAL && !isListedRecoveryCopy(record) || fs.getView(record.Key()).inode != nil
	}) {
		return filesystem.ErrNotEmpty
	} else if fs.restrictsEarlierVersions(name, inside) {
		return filesystem.ErrCutOff
	}
	for _, record := range inside {
		if isDue, isVisible := fs.isCopyDue(record); isDue {
			fs.appendCopyBeside(name.key, record, isVisible)
		}
	}
	var rewrites []oplog.Rewrite
	for _, record := range append(inside, fs.listDirectoryRecords(name.key)...) {
		rewrites = append(rewrites, oplog.Rewrite{Record: record})
	}
	for _, unlinked := range fs.listUnlinkedWriteNodes() {
		if unlinked.key.DirectoryID == directoryID { // its later saves go beside the directory too
			unlinked.key.DirectoryID, unlinked.parent = name.key.DirectoryID, name.directory
			access.RestrictByDirectory(unlinked.editInode(), fs.getView(name.key).inode, unlinked.inode.GetUid())
		}
	}
	if removed := fs.directoryNodes[directoryID]; removed != nil {
		fs.unlinkNode(removed, linkRemoved)
		delete(fs.directoryNodes, directoryID) // the next directory of this name has the same ID
	}
	fs.advanceDirectoryTime(name.key.DirectoryID, fs.readWallTime())
	return fs.waitDurable(fs.applyRewrites(rewrites))
}

func isListedRecoveryCopy(record *oplog.Record) bool {
	return record.Mutation.GetMode() == api.Mutation_RECOVERY && record.Mutation.GetCompanion()
}

// isCopyDue reports whether the hub would keep the version of record as a conflict copy, because a later file of its
// name has replaced it without proof. So is a version that another user has deleted without proof, unless that user
// had only moved it here: no history has it otherwise.
func (fs *FileSystem) isCopyDue(record *oplog.Record) (isDue, isVisible bool) {
	if isListedRecoveryCopy(record) {
		return record.Mutation.GetReplaced().GetDisplaced() == nil, false // see listConsumingWrites
	} else if record.Draft.GetSize() == 0 && len(record.Mutation.GetInode().GetSymlinkTarget()) == 0 &&
		(isDirectory(record.Mutation.GetInode()) || !namespace.HasStreamBytes(record.Mutation.GetInode())) {
		return false, false
	}
	isUnproven, isMoved := false, !record.Mutation.GetIsSave() && slices.ContainsFunc(record.Mutation.GetMoves(), (*api.Move).GetIsArrival)
	for _, later := range fs.log.GetQueue(record.Key()) {
		if replaced := later.Mutation.GetReplaced(); replaced.GetVersionId() == record.Mutation.GetVersionId() {
			isUnproven, isVisible = true, isVisible || replaced.GetVisible()
		}
		uid := later.Mutation.GetUser().GetUid()
		isOwn := uid == record.Mutation.GetInode().GetAuthor().GetUid() || isMoved && uid == record.Mutation.GetUser().GetUid()
		isDue = isDue || isUnproven && (!later.IsDeletion() || !isOwn)
	}
	return isDue, isVisible
}

// appendCopyBeside logs the version of record as a conflict copy beside the directory at key, which contains record.
func (fs *FileSystem) appendCopyBeside(key namespace.Key, record *oplog.Record, isVisible bool) {
	inode, author := proto.CloneOf(record.Mutation.GetInode()), cmp.Or(record.Mutation.GetInode().GetAuthor(), record.Mutation.GetUser())
	if author.GetOffice() != fs.config.Office { // an office may name only its own users
		author = record.Mutation.GetUser()
	}
	inode.Origin = nil
	access.RestrictByDirectory(inode, fs.getView(key).inode, author.GetUid())
	mutation := &api.Mutation{
		Key: namespace.Key{DirectoryID: key.DirectoryID, Name: record.Key().Name}.Encode(), VersionId: fs.generateID(), Inode: inode, EditSessionId: fs.generateID(),
		User: author, SaveTime: record.Mutation.GetSaveTime(), Mode: api.Mutation_RECOVERY, IsSave: true, Companion: !isVisible,
		EpochPosition: record.Mutation.GetEpochPosition(),
	}
	fs.appendRecords([]*oplog.Record{{Mutation: mutation, Draft: record.Draft, IsUnacknowledged: record.IsUnacknowledged, AppendTime: fs.now()}}, true)
}

// moveUnsentDirectory blocks.
func (fs *FileSystem) moveUnsentDirectory(op *operation, source, destination *lockedName) error {
	if err := fs.lockUnsentDirectory(op, source, destination); err != nil {
		return err
	}
	directoryID := fs.getView(source.key).inode.GetFileId()
	switch {
	case source.key == destination.key:
	case slices.Contains(destination.directory.listAncestorIDs(), directoryID):
		return filesystem.ErrInvalid
	case fs.getLiveInode(destination.key) != nil:
		return filesystem.ErrExists
	case fs.log.GetLast(destination.key) != nil || fs.getSession(destination.key) != nil:
		return filesystem.ErrCutOff // the removal of the name's former file must commit first
	case fs.reliesOnRestriction(source.directory, destination.directory):
		return filesystem.ErrCutOff // the moved records would not wait for that restriction
	}
	fs.publishUnsentCheckpoints()
	rewrites := fs.listMoveRewrites(fs.listDirectoryRecords(source.key), destination)
	if fs.needsThirdShard(rewrites) {
		return filesystem.ErrCutOff
	}
	if moved := fs.linkedNodes[source.key]; moved != nil {
		moved.parent = destination.directory
	}
	fs.followRewrites(rewrites, true)
	fs.advanceDirectoryTime(source.key.DirectoryID, fs.readWallTime())
	fs.advanceDirectoryTime(destination.key.DirectoryID, fs.readWallTime())
	fs.applyRewrites(rewrites)
	fs.keepVersionsUnderPath(op, destination.directory.joinPath(destination.spelling+"/"))
	return fs.waitDurable(fs.primaryTerm.Apply())
}

// listMoveRewrites returns the rewrites that move the unsent directory of records, and all beneath it, to destination.
func (fs *FileSystem) listMoveRewrites(records []*oplog.Record, destination *lockedName) (rewrites []oplog.Rewrite) {
	generation := fs.catalog.Get(destination.key).GetDirectoryGeneration()
	newID := namespace.DeriveDirectoryID(destination.key, generation)
	for _, record := range records {
		mutation := proto.CloneOf(record.Mutation)
		mutation.Key, mutation.Fence, mutation.DirectoryGeneration = destination.key.Encode(), destination.fence, generation
		mutation.Inode.Name, mutation.Inode.FileId = cmp.Or(destination.spelling, mutation.GetInode().GetName()), newID
		rewrites = append(rewrites, oplog.Rewrite{Record: record, Mutation: mutation})
	}
	return fs.appendContentRewrites(rewrites, records[0].Mutation.GetInode().GetFileId(), newID, destination.key, fs.findDocumentRoot(destination.key.DirectoryID))
}

// renewDirectoryID may block. It precedes the first commit of a mkdir. If another office has made a directory under that
// name and moved or removed it, the two have one ID although they are unrelated, so this one gets that of the present generation.
func (fs *FileSystem) renewDirectoryID(creation *oplog.Record) error {
	key, directoryID := creation.Key(), creation.Mutation.GetInode().GetFileId()
	if err := fs.obtainFence(creation, proto.CloneOf(creation.Mutation)); err != nil {
		return err
	}
	if !fs.isLeaseValid(key) || fs.catalog.Get(key) == nil { // otherwise the catalog is current
		if err := fs.fetchEntry(&operation{}, key); err != nil {
			return err
		}
	}
	hasPassed := func() bool {
		entry := fs.catalog.Get(key)
		return entry.GetDirectoryGeneration() > creation.Mutation.GetDirectoryGeneration() && entry.GetInode().GetFileId() != directoryID
	}
	if !hasPassed() {
		return nil
	}
	sched.WaitUntil(fs.scheduler, fs.changed, savehint.SaveGap, func() bool { return fs.sessions.Find(editsession.Beneath(directoryID), fs.isInUse) == nil })
	if fs.isClosed {
		return filesystem.ErrClosed
	}
	for _, ended := range append(fs.sessions.List(editsession.Beneath(directoryID)), fs.getSession(key)) {
		if ended != nil && fs.getSession(ended.Key) == ended {
			fs.orphanWriters(ended) // an edit session cannot change its key
			fs.endSession(ended)
		}
	}
	fs.publishUnsentCheckpoints()
	records := slices.DeleteFunc(slices.Clone(fs.log.GetQueue(key)), func(record *oplog.Record) bool { return record.Mutation.GetInode().GetFileId() != directoryID })
	rewrites := fs.listMoveRewrites(records, &lockedName{key: key})
	isMerged := isDirectory(fs.catalog.Get(key).GetInode())
	for index := range rewrites {
		if isMerged { // the office knew none of the other directory's files
			rewrites[index].FeedPosition = 1
		}
	}
	fs.followRewrites(rewrites, !isMerged)
	fs.lastPosition = fs.applyRewrites(rewrites)
	fs.changed.Broadcast()
	return nil
}

// applyRewrites also ends the branches that lose their records. They would hide the files of another office's directory with the former ID.
func (fs *FileSystem) applyRewrites(rewrites []oplog.Rewrite) (position uint64) {
	position = fs.log.ApplyRewrites(rewrites)
	fs.reviewRecoveredBranches()
	return position
}

// freezeAncestors keeps the IDs of the unsent directories above a record that commits before them; see oplog.ListPredecessors.
func (fs *FileSystem) freezeAncestors(record *oplog.Record) {
	for parent := fs.log.GetNewDirectory(record.Key().DirectoryID); parent != nil; parent = fs.log.GetNewDirectory(parent.Key().DirectoryID) {
		fs.log.Freeze(parent.Group(), fs.generateID())
	}
}

// appendContentRewrites adds the rewrites that put all beneath the directory oldID beneath newID, whose name is newKey.
// documentRoot is the name of the document directory above newKey, or nil.
func (fs *FileSystem) appendContentRewrites(rewrites []oplog.Rewrite, oldID, newID string, newKey namespace.Key, documentRoot *api.Key) []oplog.Rewrite {
	if namespace.IsDocumentDirectory(newKey.Name) {
		documentRoot = newKey.Encode()
	}
	var documentDirectory *api.Key
	if documentRoot != nil {
		documentDirectory = newKey.Encode()
	}
	for _, record := range fs.log.ListRecordsIn(oldID) {
		key, mutation := namespace.Key{DirectoryID: newID, Name: record.Key().Name}, proto.CloneOf(record.Mutation)
		if mutation.Key, mutation.Fence, mutation.DocumentRoot = key.Encode(), 0, documentRoot; isDirectory(mutation.GetInode()) {
			mutation.Inode.FileId, mutation.DirectoryGeneration = namespace.DeriveDirectoryID(key, 0), 0
		}
		if rewrites = append(rewrites, oplog.Rewrite{
			Record: record, Mutation: mutation, DocumentDirectory: documentDirectory, FeedPosition: fs.getShard(newID).Cursor,
		}); record.IsNewDirectory() {
			rewrites = fs.appendContentRewrites(rewrites, record.Mutation.GetInode().GetFileId(), mutation.GetInode().GetFileId(), key, documentRoot)
		}
	}
	return rewrites
}

// needsThirdShard reports whether rewrites would spread a group over more shards than the hub can commit on.
func (fs *FileSystem) needsThirdShard(rewrites []oplog.Rewrite) bool {
	newIDs, groups := map[*oplog.Record]string{}, map[*oplog.Group]bool{}
	for _, rewrite := range rewrites {
		newIDs[rewrite.Record], groups[rewrite.Record.Group()] = rewrite.Mutation.GetKey().GetDirectoryId(), true
	}
	for group := range groups {
		shards := map[*shard]bool{}
		for _, record := range group.Records {
			shards[fs.getShard(cmp.Or(newIDs[record], record.Key().DirectoryID))] = true
		}
		if len(shards) > 2 {
			return true
		}
	}
	return false
}

// followRewrites precedes rewrites, and takes the nodes and handles beneath their directories to the new IDs.
// areEmpty says that the hub has nothing in the directories with those IDs.
func (fs *FileSystem) followRewrites(rewrites []oplog.Rewrite, areEmpty bool) {
	newIDs := map[string]string{}
	for _, rewrite := range rewrites {
		if inode := rewrite.Mutation.GetInode(); isDirectory(inode) {
			if newIDs[rewrite.Record.Mutation.GetInode().GetFileId()] = inode.GetFileId(); areEmpty {
				fs.catalog.MarkListed(inode.GetFileId())
			}
		}
		fs.followRewrite(rewrite)
	}
	for _, unlinked := range fs.listUnlinkedWriteNodes() {
		unlinked.key.DirectoryID = cmp.Or(newIDs[unlinked.key.DirectoryID], unlinked.key.DirectoryID)
	}
}

// listUnlinkedWriteNodes returns the nodes whose key only says where the recovery copies of a write handle go.
func (fs *FileSystem) listUnlinkedWriteNodes() (nodes []*node) {
	for _, writer := range fs.listHandles((*handle).isWriter) {
		for _, candidate := range []*node{writer.node, writer.formerName} {
			if candidate != nil && fs.linkedNodes[candidate.key] != candidate && !slices.Contains(nodes, candidate) {
				nodes = append(nodes, candidate)
			}
		}
	}
	return nodes
}

// followRewrite takes the node of a rewritten record to the new name.
func (fs *FileSystem) followRewrite(rewrite oplog.Rewrite) {
	oldKey, inode := rewrite.Record.Key(), rewrite.Mutation.GetInode()
	if fs.log.GetLast(oldKey) != rewrite.Record {
		return
	}
	moved := fs.linkedNodes[oldKey]
	if moved == nil {
		return
	}
	fs.linkNode(moved, moved.parent, namespace.DecodeKey(rewrite.Mutation.GetKey()))
	if moved.formerNameUntil = 0; isDirectory(inode) { // the adapter renames its own entry
		delete(fs.directoryNodes, moved.inode.GetFileId())
		moved.inode, fs.directoryNodes[inode.GetFileId()] = inode, moved
	}
}
