package directory

import (
	"cmp"
	"fmt"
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

// A directory that was made during an outage exists only in this office's log, so it is moved by rewriting that log.
// Its ID derives from its name, and a move gives it and its subdirectories new ones. Its removal drops its records, so that it cannot
// merge with another office's directory of that name. If the hub must keep a version in it, the removal is logged instead.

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

// removeUnsentDirectory blocks.
func (r *Remover) removeUnsentDirectory(op *call.Operation, name *call.Name) error {
	if err := r.rewriter.lockUnsentDirectory(op, name); err != nil {
		return err
	}
	directoryID := r.tree.GetView(name.Key).Inode.GetFileId()
	inside, err := r.rewriter.vacateDirectory(name)
	if err != nil {
		return err
	}
	if !needsLoggedRemoval(inside, op.UID) {
		return r.rewriter.dropDirectory(name, inside)
	}
	err = r.finishRemoval(op, name, directoryID, r.saver.BeginNameChange(op, name))
	if r.tree.GetView(name.Key).Inode.GetFileId() != directoryID {
		r.nodes.ForgetDirectoryID(directoryID) // a move of its parent gives this ID to the next directory of that path
	}
	return err
}

// vacateDirectory precedes the removal of the unsent directory at name, and returns the records in it.
func (r *Rewriter) vacateDirectory(name *call.Name) (inside []*oplog.Record, err error) {
	directory := r.tree.GetView(name.Key).Inode
	if r.checkpoints.MayBeSalvagedIntoUnsent() {
		return nil, filesystem.ErrCutOff
	}
	r.checkpoints.PublishUnsentCheckpoints()
	inside = r.log.ListRecordsIn(directory.GetFileId())
	if slices.ContainsFunc(inside, func(record *oplog.Record) bool {
		return record.Mutation.GetMode() != api.Mutation_NORMAL && !isListedRecoveryCopy(record) || r.tree.GetView(record.Key()).Inode != nil
	}) {
		return nil, filesystem.ErrNotEmpty
	} else if r.appender.RestrictsEarlierVersions(name, inside) {
		return nil, filesystem.ErrCutOff
	}
	for _, unlinked := range r.listUnlinkedWriteNodes() {
		if unlinked.Key().DirectoryID == directory.GetFileId() { // its later saves go beside the directory
			unlinked.SetDirectoryID(name.Key.DirectoryID)
			unlinked.SetParent(name.Directory)
			access.RestrictByDirectory(unlinked.EditInode(), directory, unlinked.Inode().GetUid())
		}
	}
	return inside, nil
}

func isListedRecoveryCopy(record *oplog.Record) bool {
	return record.Mutation.GetMode() == api.Mutation_RECOVERY && record.Mutation.GetCompanion()
}

// needsLoggedRemoval reports whether the records inside a directory, which are in order for each name, have more than removerUID may
// discard: another user's change or contents, a conflict copy, a version that a later file has replaced without proof, or a logged removal.
func needsLoggedRemoval(inside []*oplog.Record, removerUID uint32) bool {
	hasUnprovenChange := map[namespace.Key]bool{}
	for _, record := range inside {
		mutation := record.Mutation
		if isListedRecoveryCopy(record) {
			if mutation.GetReplaced().GetDisplaced() == nil { // otherwise the version is still stored; see ListConsumingWrites
				return true
			}
			continue
		}
		hasUnprovenChange[record.Key()] = hasUnprovenChange[record.Key()] || mutation.GetReplaced().GetVersionId() != ""
		author := cmp.Or(mutation.GetInode().GetAuthor(), mutation.GetUser())
		if mutation.GetUser().GetUid() != removerUID || record.Draft != nil && author.GetUid() != removerUID ||
			record.RemovedDirectoryID != "" || hasUnprovenChange[record.Key()] && !record.IsDeletion() {
			return true
		}
	}
	return false
}

// dropDirectory blocks. It takes the unsent directory at name, and the records inside, out of the log.
func (r *Rewriter) dropDirectory(name *call.Name, inside []*oplog.Record) error {
	directoryID := r.tree.GetView(name.Key).Inode.GetFileId()
	var rewrites []oplog.Rewrite
	for _, record := range slices.Concat(inside, r.listDirectoryRecords(name.Key)) {
		rewrites = append(rewrites, oplog.Rewrite{Record: record})
	}
	if removed := r.nodes.GetDirectoryByID(directoryID); removed != nil {
		r.nodes.UnlinkNode(removed, nodes.LinkRemoved)
		r.nodes.ForgetDirectoryID(directoryID) // the next directory of this name has the same ID
	}
	r.nodes.AdvanceDirectoryTime(name.Key.DirectoryID, r.monitor.ReadWallTime())
	return r.waitForRewrites(r.ApplyRewrites(rewrites))
}

// waitForRewrites blocks until position is durable. Rewrites cannot be withdrawn, so a failure is no refusal.
func (r *Rewriter) waitForRewrites(position uint64) error {
	if err := r.monitor.WaitDurable(position); err != nil {
		r.config.Logger.Warn("the move or removal of a new directory has no second copy yet", "error", err)
		return fmt.Errorf("%w: %w", filesystem.ErrOutcomeUnknown, err)
	}
	return nil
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
	if r.countRecordBytes(directoryID) > replica.MaxBatchBytes { // the rewrites are one batch
		return filesystem.ErrCutOff
	}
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
	return r.waitForRewrites(r.primaryTerm.Apply())
}

// countRecordBytes estimates the stored size of the records beneath an unsent directory. It stops beyond replica.MaxBatchBytes.
func (r *Rewriter) countRecordBytes(directoryID string) (byteCount int) {
	for _, record := range r.log.ListRecordsIn(directoryID) {
		if byteCount += replica.RecordOverheadBytes + proto.Size(record.Mutation) + proto.Size(record.Draft); record.IsNewDirectory() {
			byteCount += r.countRecordBytes(record.Mutation.GetInode().GetFileId())
		}
		if byteCount > replica.MaxBatchBytes {
			break
		}
	}
	return byteCount
}

// followsUnsentRemoval reports whether the unsent directory directoryID was made after the unsent removal that is the last record of key.
func (r *Rewriter) followsUnsentRemoval(directoryID string, key namespace.Key) bool {
	last := r.log.GetLast(key)
	return r.tree.HasUnsentRemoval(key) && last.RemovedDirectoryID != "" && last.Mutation.GetSequence() < r.log.GetNewDirectory(directoryID).Mutation.GetSequence()
}

// ListMoveRewrites returns the rewrites that move records, and all beneath their directories, to destination. records are
// the end of one name's queue, from a mkdir on.
func (r *Rewriter) ListMoveRewrites(records []*oplog.Record, destination *call.Name) (rewrites []oplog.Rewrite) {
	generation := r.tree.GetNextDirectoryGeneration(destination.Key)
	if slices.Index(r.log.GetQueue(destination.Key), records[0]) == 0 { // no removal precedes the directory
		generation = r.catalog.Get(destination.Key).GetDirectoryGeneration()
	}
	for _, record := range records {
		mutation := proto.CloneOf(record.Mutation)
		if mutation.Key = destination.Key.Encode(); namespace.IsDirectory(mutation.GetInode()) {
			mutation.Fence, mutation.Inode.Name = destination.Fence, cmp.Or(destination.Spelling, mutation.GetInode().GetName())
		}
		rewrite := oplog.Rewrite{Record: record, Mutation: mutation}
		if _, isMember := record.SetID(); isMember { // a file that follows a removal keeps its name
			rewrite.DocumentDirectory, rewrite.FeedPosition = record.DocumentDirectory, record.FeedPosition
		}
		rewrites = append(rewrites, rewrite)
	}
	return r.appendDirectoryRewrites(rewrites, generation, r.sets.FindDocumentRoot(destination.Key.DirectoryID))
}

// appendDirectoryRewrites derives the IDs of the directories in rewrites from their new names, and adds the rewrites of all
// beneath them. Each name's rewrites are adjacent and in order, and its first directory gets firstGeneration.
// documentRoot is the name of the document directory above those names, or nil.
func (r *Rewriter) appendDirectoryRewrites(rewrites []oplog.Rewrite, firstGeneration uint64, documentRoot *api.Key) []oplog.Rewrite {
	var beneath []oplog.Rewrite
	var key namespace.Key
	var generation uint64
	for index, rewrite := range rewrites {
		mutation := rewrite.Mutation
		if next := namespace.DecodeKey(mutation.GetKey()); next != key {
			key, generation = next, firstGeneration
		}
		if rewrite.Record.RemovedDirectoryID != "" {
			rewrites[index].RemovedDirectoryID = namespace.DeriveDirectoryID(key, generation)
			generation++
		} else if namespace.IsDirectory(mutation.GetInode()) {
			mutation.Inode.FileId, mutation.DirectoryGeneration = namespace.DeriveDirectoryID(key, generation), generation
		}
		if rewrite.Record.IsNewDirectory() {
			beneath = append(beneath, r.listContentRewrites(rewrite.Record.Mutation.GetInode().GetFileId(), mutation.GetInode().GetFileId(), key, documentRoot)...)
		}
	}
	return append(rewrites, beneath...)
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

// listContentRewrites returns the rewrites that put all beneath the directory oldID beneath newID, whose name is newKey.
// documentRoot is the name of the document directory above newKey, or nil.
func (r *Rewriter) listContentRewrites(oldID, newID string, newKey namespace.Key, documentRoot *api.Key) (rewrites []oplog.Rewrite) {
	if namespace.IsDocumentDirectory(newKey.Name) {
		documentRoot = newKey.Encode()
	}
	var documentDirectory *api.Key
	if documentRoot != nil {
		documentDirectory = newKey.Encode()
	}
	for _, record := range r.log.ListRecordsIn(oldID) {
		mutation := proto.CloneOf(record.Mutation)
		mutation.Key, mutation.Fence, mutation.DocumentRoot = namespace.Key{DirectoryID: newID, Name: record.Key().Name}.Encode(), 0, documentRoot
		rewrites = append(rewrites, oplog.Rewrite{
			Record: record, Mutation: mutation, DocumentDirectory: documentDirectory, FeedPosition: r.hub.GetShard(newID).Cursor(),
		})
	}
	return r.appendDirectoryRewrites(rewrites, 0, documentRoot)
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
