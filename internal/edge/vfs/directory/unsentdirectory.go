package directory

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/edits/lifecycle"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox/appender"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/vfs/changefeed"
	"leasefs/internal/edge/vfs/hubcall"
	"leasefs/internal/edge/vfs/locking"
	"leasefs/internal/edge/workingcopy/records"
)

// A directory that was made during an outage exists only in this office's log, so it is moved or removed by
// rewriting that log. Its ID derives from its name, and a move gives it and its subdirectories new ones.

// Rewriter moves and removes the directories that the hub has not been told of.
type Rewriter struct {
	config      *host.Config
	primaryTerm replica.PrimaryTerm
	catalog     *catalog.Catalog
	log         *oplog.Log
	monitor     *monitor.Monitor
	nodes       *nodes.Table
	opens       *opens.Table
	hub         *hubsession.Sessions
	tree        *tree.Tree
	edits       *edits.Table
	sets        *filesets.Index
	branches    *filesets.Branches
	policy      *apppolicy.Policy
	lifecycle   *lifecycle.Driver
	appender    *appender.Appender
	checkpoints *records.Checkpoints
	changeFeed  *changefeed.Receiver
	locker      *locking.Locker
}

// NewRewriter returns a Rewriter with its collaborators.
func NewRewriter(
	config *host.Config, primaryTerm replica.PrimaryTerm, catalog *catalog.Catalog, log *oplog.Log, monitor *monitor.Monitor,
	nodes *nodes.Table, opens *opens.Table, hub *hubsession.Sessions, tree *tree.Tree, edits *edits.Table, sets *filesets.Index,
	branches *filesets.Branches, policy *apppolicy.Policy, lifecycle *lifecycle.Driver, appender *appender.Appender,
	checkpoints *records.Checkpoints, changeFeed *changefeed.Receiver, locker *locking.Locker,
) *Rewriter {
	return &Rewriter{
		config: config, primaryTerm: primaryTerm, catalog: catalog, log: log, monitor: monitor, nodes: nodes, opens: opens, hub: hub,
		tree: tree, edits: edits, sets: sets, branches: branches, policy: policy, lifecycle: lifecycle, appender: appender,
		checkpoints: checkpoints, changeFeed: changeFeed, locker: locker,
	}
}

// lockUnsentDirectory blocks until op may rewrite the records of the directory at names[0] and of all beneath it.
func (r *Rewriter) lockUnsentDirectory(op *call.Operation, names ...*call.Name) error {
	op.EndsSessions = true
	key := names[0].Key
	directoryID := r.tree.GetView(key).Inode.GetFileId()
	findUser := func() *edits.Session {
		return r.edits.FindSession(editsession.Beneath(directoryID), func(edited *edits.Session) bool {
			return edited.State().HasFileOpen() || edited.User().GetUid() != op.UID && r.policy.IsInUse(edited)
		})
	}
	isClaimed := func() bool {
		creation := r.log.GetNewDirectory(directoryID)
		return creation != nil && creation.Group().IsClaimed()
	}
	r.monitor.WaitForChange(hubcall.CallTimeout, func() bool { return !isClaimed() }) // until its commit has noticed the outage
	r.monitor.WaitForChange(locking.ReleaseGrace, func() bool { return findUser() == nil })
	if err := r.locker.LockNames(op, names...); err != nil {
		return err
	}
	if edited := findUser(); edited != nil {
		return &filesystem.BusyError{Refusal: edited.NewRefusal()}
	} else if isClaimed() || !r.tree.IsOnlyLocal(key) || r.tree.GetView(key).Inode.GetFileId() != directoryID {
		return filesystem.ErrCutOff
	}
	for _, ended := range r.edits.ListSessions(editsession.Beneath(directoryID)) {
		r.lifecycle.EndSession(ended)
	}
	for _, name := range names {
		if ended := r.edits.GetSession(name.Key); ended != nil && !ended.State().HasFileOpen() {
			r.lifecycle.EndSession(ended)
		}
	}
	return nil
}

// listDirectoryRecords returns the creation of the unsent directory at key, and the later changes of its attributes.
func (r *Rewriter) listDirectoryRecords(key namespace.Key) []*oplog.Record {
	queue := r.log.GetQueue(key)
	return queue[slices.Index(queue, r.log.GetNewDirectory(r.tree.GetView(key).Inode.GetFileId())):]
}

// removeUnsentDirectory blocks. The files that were made and deleted in it never reach the hub, except the versions
// that are due to become conflict copies. Those go to its parent.
func (r *Rewriter) removeUnsentDirectory(op *call.Operation, name *call.Name) error {
	if err := r.lockUnsentDirectory(op, name); err != nil {
		return err
	}
	directoryID := r.tree.GetView(name.Key).Inode.GetFileId()
	if r.checkpoints.MayBeSalvagedIntoUnsent() {
		return filesystem.ErrCutOff
	}
	r.checkpoints.PublishUnsentCheckpoints()
	inside := r.log.ListRecordsIn(directoryID)
	if slices.ContainsFunc(inside, func(record *oplog.Record) bool {
		return record.Mutation.GetMode() != api.Mutation_NORMAL && !isListedRecoveryCopy(record) || r.tree.GetView(record.Key()).Inode != nil
	}) {
		return filesystem.ErrNotEmpty
	} else if r.appender.RestrictsEarlierVersions(name, inside) {
		return filesystem.ErrCutOff
	}
	for _, record := range inside {
		if isDue, isVisible := r.isCopyDue(record); isDue {
			r.appendCopyBeside(name.Key, record, isVisible)
		}
	}
	var rewrites []oplog.Rewrite
	for _, record := range append(inside, r.listDirectoryRecords(name.Key)...) {
		rewrites = append(rewrites, oplog.Rewrite{Record: record})
	}
	for _, unlinked := range r.listUnlinkedWriteNodes() {
		if unlinked.Key().DirectoryID == directoryID { // its later saves go beside the directory too
			unlinked.SetDirectoryID(name.Key.DirectoryID)
			unlinked.SetParent(name.Directory)
			access.RestrictByDirectory(unlinked.EditInode(), r.tree.GetView(name.Key).Inode, unlinked.Inode().GetUid())
		}
	}
	if removed := r.nodes.GetDirectoryByID(directoryID); removed != nil {
		r.nodes.UnlinkNode(removed, nodes.LinkRemoved)
		r.nodes.ForgetDirectoryID(directoryID) // the next directory of this name has the same ID
	}
	r.nodes.AdvanceDirectoryTime(name.Key.DirectoryID, r.monitor.ReadWallTime())
	return r.monitor.WaitDurable(r.ApplyRewrites(rewrites))
}

func isListedRecoveryCopy(record *oplog.Record) bool {
	return record.Mutation.GetMode() == api.Mutation_RECOVERY && record.Mutation.GetCompanion()
}

// isCopyDue reports whether the hub would keep the version of record as a conflict copy, because a later file of its
// name has replaced it without proof. So is a version that another user has deleted without proof, unless that user
// had only moved it here: no history has it otherwise.
func (r *Rewriter) isCopyDue(record *oplog.Record) (isDue, isVisible bool) {
	if isListedRecoveryCopy(record) {
		return record.Mutation.GetReplaced().GetDisplaced() == nil, false // see ListConsumingWrites
	} else if record.Draft.GetSize() == 0 && len(record.Mutation.GetInode().GetSymlinkTarget()) == 0 &&
		(namespace.IsDirectory(record.Mutation.GetInode()) || !namespace.HasStreamBytes(record.Mutation.GetInode())) {
		return false, false
	}
	isUnproven, isMoved := false, !record.Mutation.GetIsSave() && slices.ContainsFunc(record.Mutation.GetMoves(), (*api.Move).GetIsArrival)
	for _, later := range r.log.GetQueue(record.Key()) {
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
func (r *Rewriter) appendCopyBeside(key namespace.Key, record *oplog.Record, isVisible bool) {
	inode, author := proto.CloneOf(record.Mutation.GetInode()), cmp.Or(record.Mutation.GetInode().GetAuthor(), record.Mutation.GetUser())
	if author.GetOffice() != r.config.Office { // an office may name only its own users
		author = record.Mutation.GetUser()
	}
	inode.Origin = nil
	access.RestrictByDirectory(inode, r.tree.GetView(key).Inode, author.GetUid())
	mutation := &api.Mutation{
		Key: namespace.Key{DirectoryID: key.DirectoryID,
			Name: record.Key().Name}.Encode(), VersionId: r.monitor.GenerateID(), Inode: inode, EditSessionId: r.monitor.GenerateID(),
		User: author, SaveTime: record.Mutation.GetSaveTime(), Mode: api.Mutation_RECOVERY, IsSave: true, Companion: !isVisible,
		EpochPosition: record.Mutation.GetEpochPosition(),
	}
	r.appender.AppendRecords([]*oplog.Record{{Mutation: mutation, Draft: record.Draft, IsUnacknowledged: record.IsUnacknowledged,
		AppendTime: r.monitor.Now()}}, true)
}

// moveUnsentDirectory blocks.
func (r *Rewriter) moveUnsentDirectory(op *call.Operation, source, destination *call.Name) error {
	if err := r.lockUnsentDirectory(op, source, destination); err != nil {
		return err
	}
	directoryID := r.tree.GetView(source.Key).Inode.GetFileId()
	switch {
	case source.Key == destination.Key:
	case slices.Contains(destination.Directory.ListAncestorIDs(), directoryID):
		return filesystem.ErrInvalid
	case r.tree.GetLiveInode(destination.Key) != nil:
		return filesystem.ErrExists
	case r.log.GetLast(destination.Key) != nil && !r.followsUnsentRemoval(directoryID, destination.Key) || r.edits.GetSession(destination.Key) != nil:
		return filesystem.ErrCutOff // the removal of the name's former file must commit first
	case r.tree.ReliesOnRestriction(source.Directory, destination.Directory):
		return filesystem.ErrCutOff // the moved records would not wait for that restriction
	}
	if r.checkpoints.MayBeSalvagedIntoUnsent() {
		return filesystem.ErrCutOff
	}
	r.checkpoints.PublishUnsentCheckpoints()
	rewrites := r.ListMoveRewrites(r.listDirectoryRecords(source.Key), destination)
	if r.needsThirdShard(rewrites) {
		return filesystem.ErrCutOff
	}
	if moved := r.nodes.GetLinked(source.Key); moved != nil {
		moved.SetParent(destination.Directory)
	}
	r.FollowRewrites(rewrites, true)
	r.nodes.AdvanceDirectoryTime(source.Key.DirectoryID, r.monitor.ReadWallTime())
	r.nodes.AdvanceDirectoryTime(destination.Key.DirectoryID, r.monitor.ReadWallTime())
	r.ApplyRewrites(rewrites)
	r.changeFeed.KeepVersionsUnderPath(op, destination.Directory.JoinPath(destination.Spelling+"/"))
	return r.monitor.WaitDurable(r.primaryTerm.Apply())
}

// followsUnsentRemoval reports whether the unsent directory directoryID was made after the unsent removal that is the last record of key.
func (r *Rewriter) followsUnsentRemoval(directoryID string, key namespace.Key) bool {
	last := r.log.GetLast(key)
	return r.tree.HasUnsentRemoval(key) && last.RemovedDirectoryID != "" && last.Mutation.GetSequence() < r.log.GetNewDirectory(directoryID).Mutation.GetSequence()
}

// ListMoveRewrites returns the rewrites that move the unsent directory of records, and all beneath it, to destination.
func (r *Rewriter) ListMoveRewrites(records []*oplog.Record, destination *call.Name) (rewrites []oplog.Rewrite) {
	generation := r.tree.GetNextDirectoryGeneration(destination.Key)
	newID := namespace.DeriveDirectoryID(destination.Key, generation)
	for _, record := range records {
		mutation := proto.CloneOf(record.Mutation)
		mutation.Key, mutation.Fence, mutation.DirectoryGeneration = destination.Key.Encode(), destination.Fence, generation
		mutation.Inode.Name, mutation.Inode.FileId = cmp.Or(destination.Spelling, mutation.GetInode().GetName()), newID
		rewrites = append(rewrites, oplog.Rewrite{Record: record, Mutation: mutation})
	}
	return r.appendContentRewrites(rewrites, records[0].Mutation.GetInode().GetFileId(), newID, destination.Key,
		r.sets.FindDocumentRoot(destination.Key.DirectoryID))
}

// ApplyRewrites also ends the branches that lose their records. They would hide the files of another office's directory with the former ID.
func (r *Rewriter) ApplyRewrites(rewrites []oplog.Rewrite) (position uint64) {
	position = r.log.ApplyRewrites(rewrites)
	r.branches.ReviewRecoveredBranches()
	return position
}

// FreezeAncestors keeps the IDs of the unsent directories above a record that commits before them; see oplog.ListPredecessors.
func (r *Rewriter) FreezeAncestors(record *oplog.Record) {
	for parent := r.log.GetNewDirectory(record.Key().DirectoryID); parent != nil; parent = r.log.GetNewDirectory(parent.Key().DirectoryID) {
		r.log.Freeze(parent.Group(), r.monitor.GenerateID())
	}
}

// appendContentRewrites adds the rewrites that put all beneath the directory oldID beneath newID, whose name is newKey.
// documentRoot is the name of the document directory above newKey, or nil.
func (r *Rewriter) appendContentRewrites(rewrites []oplog.Rewrite, oldID, newID string, newKey namespace.Key, documentRoot *api.Key) []oplog.Rewrite {
	if namespace.IsDocumentDirectory(newKey.Name) {
		documentRoot = newKey.Encode()
	}
	var documentDirectory *api.Key
	if documentRoot != nil {
		documentDirectory = newKey.Encode()
	}
	for _, record := range r.log.ListRecordsIn(oldID) {
		key, mutation := namespace.Key{DirectoryID: newID, Name: record.Key().Name}, proto.CloneOf(record.Mutation)
		if mutation.Key, mutation.Fence, mutation.DocumentRoot = key.Encode(), 0, documentRoot; namespace.IsDirectory(mutation.GetInode()) {
			mutation.Inode.FileId, mutation.DirectoryGeneration = namespace.DeriveDirectoryID(key, 0), 0
		}
		if rewrites = append(rewrites, oplog.Rewrite{
			Record: record, Mutation: mutation, DocumentDirectory: documentDirectory, FeedPosition: r.hub.GetShard(newID).Cursor(),
		}); record.IsNewDirectory() {
			rewrites = r.appendContentRewrites(rewrites, record.Mutation.GetInode().GetFileId(), mutation.GetInode().GetFileId(), key, documentRoot)
		}
	}
	return rewrites
}

// needsThirdShard reports whether rewrites would spread a group over more shards than the hub can commit on.
func (r *Rewriter) needsThirdShard(rewrites []oplog.Rewrite) bool {
	newIDs, groups := map[*oplog.Record]string{}, map[*oplog.Group]bool{}
	for _, rewrite := range rewrites {
		newIDs[rewrite.Record], groups[rewrite.Record.Group()] = rewrite.Mutation.GetKey().GetDirectoryId(), true
	}
	for group := range groups {
		shards := map[*hubsession.Shard]bool{}
		for _, record := range group.Records {
			shards[r.hub.GetShard(cmp.Or(newIDs[record], record.Key().DirectoryID))] = true
		}
		if len(shards) > 2 {
			return true
		}
	}
	return false
}

// FollowRewrites precedes rewrites, and takes the nodes and handles beneath their directories to the new IDs.
// areEmpty says that the hub has nothing in the directories with those IDs.
func (r *Rewriter) FollowRewrites(rewrites []oplog.Rewrite, areEmpty bool) {
	newIDs := map[string]string{}
	for _, rewrite := range rewrites {
		if inode := rewrite.Mutation.GetInode(); namespace.IsDirectory(inode) {
			if newIDs[rewrite.Record.Mutation.GetInode().GetFileId()] = inode.GetFileId(); areEmpty {
				r.catalog.MarkListed(inode.GetFileId())
			}
		}
		r.followRewrite(rewrite)
	}
	for _, unlinked := range r.listUnlinkedWriteNodes() {
		unlinked.SetDirectoryID(cmp.Or(newIDs[unlinked.Key().DirectoryID], unlinked.Key().DirectoryID))
	}
}

// listUnlinkedWriteNodes returns the nodes whose key only says where the recovery copies of a write handle go.
func (r *Rewriter) listUnlinkedWriteNodes() (unlinked []*nodes.Node) {
	for _, writer := range r.opens.ListHandles((*opens.Handle).IsWriter) {
		for _, candidate := range []*nodes.Node{writer.Node(), writer.FormerName()} {
			if candidate != nil && r.nodes.GetLinked(candidate.Key()) != candidate && !slices.Contains(unlinked, candidate) {
				unlinked = append(unlinked, candidate)
			}
		}
	}
	return unlinked
}

// followRewrite takes the node of a rewritten record to the new name.
func (r *Rewriter) followRewrite(rewrite oplog.Rewrite) {
	oldKey, inode := rewrite.Record.Key(), rewrite.Mutation.GetInode()
	if r.log.GetLast(oldKey) != rewrite.Record {
		return
	}
	moved := r.nodes.GetLinked(oldKey)
	if moved == nil {
		return
	}
	r.tree.LinkNode(moved, moved.Parent(), namespace.DecodeKey(rewrite.Mutation.GetKey()))
	if moved.ForgetFormerName(); namespace.IsDirectory(inode) {
		r.nodes.ReplaceDirectoryInode(moved, inode)
	}
}
