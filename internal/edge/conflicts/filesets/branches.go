package filesets

import (
	"cmp"
	"maps"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/fileset"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/tree"
)

// Branches begins and ends the branches of file sets.
type Branches struct {
	config     *host.Config
	catalog    *catalog.Catalog
	log        *oplog.Log
	leaseTable *leaseclient.Table
	fileSets   *fileset.Table
	dispatcher *committer.Dispatcher
	monitor    *monitor.Monitor
	hub        *hubsession.Sessions
	tree       *tree.Tree
	edits      *edits.Table
	sets       *Index
}

// NewBranches returns a Branches with its collaborators.
func NewBranches(
	config *host.Config, catalog *catalog.Catalog, log *oplog.Log, leaseTable *leaseclient.Table, fileSets *fileset.Table,
	dispatcher *committer.Dispatcher, monitor *monitor.Monitor, hub *hubsession.Sessions, tree *tree.Tree, edits *edits.Table, sets *Index,
) *Branches {
	return &Branches{
		config: config, catalog: catalog, log: log, leaseTable: leaseTable, fileSets: fileSets, dispatcher: dispatcher, monitor: monitor,
		hub: hub, tree: tree, edits: edits, sets: sets,
	}
}

// ReviewRecoveredBranches ends the branches whose last edit or commit ended with the previous primary term, or with a rewrite of the log.
func (b *Branches) ReviewRecoveredBranches() {
	for _, id := range slices.SortedFunc(b.fileSets.ListBranchedSets(), compareSetIDs) {
		b.ReviewBranch(id, false)
	}
}

// MarkSetMembers gives records what identifies their sets and the state of the other members.
func (b *Branches) MarkSetMembers(records ...*oplog.Record) {
	for _, record := range records {
		directoryID := record.Key().DirectoryID
		record.DocumentDirectory = cmp.Or(record.DocumentDirectory, b.sets.FindDocumentDirectory(directoryID))
		if record.DocumentDirectory != nil {
			record.Mutation.DocumentRoot = cmp.Or(b.sets.FindDocumentRoot(directoryID), record.Mutation.GetDocumentRoot())
			if record.Mutation.GetOrphanTime() == 0 {
				record.Mutation.FeedPositions = b.hub.ListFeedPositions(record)
			}
		}
		// A change of attributes can supersede the save.
		if last := b.log.GetLast(record.Key()); last != nil && !record.IsDeletion() &&
			last.Mutation.GetInode().GetContentId() == record.Mutation.GetInode().GetContentId() {
			record.Mutation.Client = last.Mutation.GetClient()
		}
		if id, _ := record.SetID(); b.fileSets.GetBranch(id).GetTreeID() != "" && b.sets.isSetEdited(id) {
			b.ReviewBranch(id, false) // the tree may have outlasted its cause
		}
		if record.Mutation.GetMode() != api.Mutation_RECOVERY || record.FeedPosition == 0 {
			record.FeedPosition = b.hub.GetShard(directoryID).Cursor()
		}
		if id, isMember := record.SetID(); isMember {
			record.OtherMembers = b.sets.listEditedMembers(id, record.Key().Name)
		}
	}
}

// NoteRevival precedes the new term of a reopened lease session. After a takeover, only the hub knows whether the
// lease session had expired, and it may have said so in a response that was lost.
func (b *Branches) NoteRevival(shard *hubsession.Shard, opened *api.OpenSessionResponse) {
	hadExpired := opened.GetWasExpired()
	if opened.GetMustResynchronize() { // the archive may lack the lease session, or its expiry
		hadExpired = !opened.GetMayReclaim() || opened.GetHasUnconfirmedFences()
	}
	mayHaveMissedExpiry := len(opened.GetRevocations()) > 0 ||
		shard.Term().Duration == 0 && opened.GetGeneration() > shard.LastGeneration()+1 && !opened.GetMustResynchronize()
	// A takeover from the hub's records drops the lease table with its generation and its cursor.
	hadExpired = hadExpired || shard.HasTermLapsed() || mayHaveMissedExpiry && !b.fileSets.FollowsLastOpen(shard.Index(), opened)
	if !hadExpired || b.log.Len() == 0 && len(b.fileSets.ListEditedSets()) == 0 {
		b.fileSets.NoteOpen(shard.Index(), opened, 0)
		return
	}
	b.fileSets.NoteOpen(shard.Index(), opened, b.log.GetNextSequence())
	b.branchTreesAcrossLoss()
}

// IsEditedAcrossLoss reports whether an edit of a set, or its commit, has outlasted a lease.
func (b *Branches) IsEditedAcrossLoss(id namespace.SetID) bool {
	shard := b.hub.GetShard(id.DirectoryID)
	revival := b.fileSets.GetRevival(shard.Index())
	return shard.HasTermLapsed() && b.sets.isSetEdited(id) || b.log.HasSetBefore(id, revival.GetSequence()) ||
		slices.ContainsFunc(b.sets.ListSetSessions(id), func(edited *edits.Session) bool {
			return b.hasLostFence(edited) || edited.BeginTime() < shard.RevivalTime() && shard.Cursor() < revival.GetFeedPosition()
		})
}

// hasLostFence is false while a takeover has left the lease table empty. The first open of the lease session then decides.
func (b *Branches) hasLostFence(edited *edits.Session) bool {
	return edited.State().Fence != 0 && b.hub.GetShard(edited.Key().DirectoryID).LastGeneration() != 0 &&
		(b.leaseTable.GetFence(edited.Key()) != edited.State().Fence || b.sets.lacksDocumentLease(edited))
}

// isCollisionHarmless reports whether record may be rejected without its set. A temporary name is created without a lease
// even while connected. So is a journal, whose name a reader in another office may take with an empty file.
func isCollisionHarmless(record *oplog.Record, head *api.Entry) bool {
	if name := record.Key().Name; namespace.IsJournalName(name) {
		return namespace.IsSharedMemoryName(name) || head.GetInode() != nil && head.GetInode().GetContent().GetSize() == 0
	}
	return record.IsTemporary
}

// NoteMemberChange precedes each change of the catalog, so that a set keeps the version that its edits are based on.
func (b *Branches) NoteMemberChange(change catalog.Change) {

	head, key := change.Entry, namespace.DecodeKey(change.Entry.GetKey())
	id := namespace.NewSetID(key, b.sets.FindDocumentDirectory(key.DirectoryID) != nil)
	if b.fileSets.GetBranch(id).GetTreeID() != "" {
		b.ReviewBranch(id, false) // the tree may have outlasted its cause
	}
	if !b.sets.isSetEdited(id) && b.fileSets.GetBranch(id).GetTreeID() == "" || head.GetUser().GetOffice() == b.config.Office || !b.sets.CanBeMember(head) {
		return
	}
	if b.fileSets.GetBranch(id) == nil {
		isChanged := change.Previous.GetVersionId() != head.GetVersionId() && head.GetPosition() > b.hub.GetShard(key.DirectoryID).Cursor()
		last := b.log.GetLast(key)
		collides := last != nil && !last.Mutation.GetCompanion() && head.GetInode() != nil && !isCollisionHarmless(last, head) && !b.IsUnleasedBesideDocument(last)
		if !isChanged || !collides && !b.IsEditedAcrossLoss(id) && !b.revealsLostLease(head) {
			return
		}
		b.BeginBranch(id)
	}
	if branch := b.fileSets.FindBranch(key); branch != nil {
		branch.AddOmittedMember(change.Previous)
		branch.NoteHead(head)
	}
	b.ReviewBranch(id, !b.log.HasSet(id) && !b.IsEditedAcrossLoss(id) && b.catalog.IsListed(key.DirectoryID))
}

// revealsLostLease reports whether another office has written head under a later fence than that of the edit session on
// its name, or on its database. With a frozen clock, the feed can bring such a change before the revocation is known.
func (b *Branches) revealsLostLease(head *api.Entry) bool {
	key := namespace.DecodeKey(head.GetKey())
	if database, isJournal := namespace.GetDatabaseKey(key); isJournal && !namespace.IsSharedMemoryName(key.Name) && head.GetInode().GetContent().GetSize() > 0 {
		key = database
	}
	edited := b.edits.GetSession(key)
	return edited != nil && !edited.State().IsAuxiliary() && edited.State().Fence != 0 && edited.State().Fence < head.GetFence()
}

// BranchBeforeReset precedes the loss of a shard's catalog.
func (b *Branches) BranchBeforeReset(shard *hubsession.Shard) {
	b.branchTreesAcrossLoss()
	ids := append(b.fileSets.ListEditedSets(), b.log.ListSets()...)
	slices.SortFunc(ids, compareSetIDs)
	for _, id := range ids {
		if b.hub.GetShard(id.DirectoryID) == shard && b.IsEditedAcrossLoss(id) {
			b.BeginBranch(id)
		}
	}
}

// BeginBranch records the committed state of a set, unless it has a branch or only its companions are edited.
func (b *Branches) BeginBranch(id namespace.SetID) {
	if b.fileSets.GetBranch(id) != nil {
		return
	}
	state := b.readBranchState(id, b.sets.FindDocumentDirectory(id.DirectoryID), namespace.MaxSetMembers)
	if state.isMemberEdited && (id.Stem != "" || !b.beginTreeBranches(id)) {
		b.fileSets.AddBranch(state.set, state.members)
	}
}

// branchState is the state with which a branch would begin.
type branchState struct {
	set            *api.FileSet
	members        map[string]*api.Entry
	isMemberEdited bool
}

// readBranchState returns a sparse state if the set has more than maxMembers names. directoryKey is needed for a set without a stem.
func (b *Branches) readBranchState(id namespace.SetID, directoryKey *api.Key, maxMembers int) *branchState {
	members, isComplete := b.catalog.ListSetEntries(id, maxMembers)
	if !isComplete {
		clear(members)
	}
	for _, edited := range b.sets.ListSetSessions(id) {
		if members[edited.Key().Name] != nil || len(members) < namespace.MaxSetMembers {
			members[edited.Key().Name] = cmp.Or(edited.Head(), &api.Entry{Key: edited.Key().Encode()})
		}
	}
	set := &api.FileSet{DirectoryId: id.DirectoryID, Stem: id.Stem, BranchId: b.monitor.GenerateID(), FeedPosition: b.hub.GetShard(id.DirectoryID).Cursor()}
	for _, record := range b.log.ListRecentRecords(id, 1) {
		set.FeedPosition = max(set.GetFeedPosition(), record.FeedPosition) // after a takeover the catalog may be older than the log
	}
	isIgnored := map[string]bool{}
	for _, companion := range b.config.Patterns.ListStemCompanions(id.Stem) {
		isIgnored[companion] = true
	}
	for name, entry := range members {
		if !b.sets.CanBeMember(entry) {
			isIgnored[name] = true
		}
		for _, companion := range b.config.Patterns.ListLikelyCompanions(name) {
			isIgnored[companion] = true
		}
	}
	records := b.log.ListRecentRecords(id, namespace.MaxSetMembers)
	for _, record := range records {
		if name := record.Key().Name; b.config.Patterns.IsOwnerFile(name) {
			isIgnored[name] = true
		}
		for _, companion := range b.config.Patterns.ListLikelyCompanions(record.Key().Name) { // after a takeover the catalog may be empty
			isIgnored[companion] = true
		}
	}
	maps.DeleteFunc(isIgnored, func(name string, _ bool) bool {
		return b.sets.hasJournal(namespace.Key{DirectoryID: id.DirectoryID, Name: name}) && (members[name] == nil || b.sets.CanBeMember(members[name]))
	})
	isMemberEdited := slices.ContainsFunc(records, func(record *oplog.Record) bool { return !isIgnored[record.Key().Name] }) ||
		slices.ContainsFunc(b.sets.ListSetSessions(id), func(edited *edits.Session) bool { return !isIgnored[edited.Key().Name] })
	set.IsSparse = !isComplete || id.Stem == "" && !b.catalog.IsListed(id.DirectoryID)
	set.IgnoredNames = slices.Sorted(maps.Keys(isIgnored))[:min(len(isIgnored), namespace.MaxSetMembers)]
	maps.DeleteFunc(members, func(name string, _ *api.Entry) bool { return isIgnored[name] })
	if id.Stem == "" {
		set.DocumentDirectory = fileset.DescribeDocument(directoryKey, b.tree.GetView(namespace.DecodeKey(directoryKey)).Inode)
	}
	return &branchState{set, members, isMemberEdited}
}

// ReviewBranch follows a change of a set. The branch ends with the last edit and commit, or if it has not diverged
// and isUnreferenced says that nothing depends on it. For a tree, isTreeReferenced decides that.
func (b *Branches) ReviewBranch(id namespace.SetID, isUnreferenced bool) {
	branch := b.fileSets.GetBranch(id)
	if branch.GetTreeID() != "" {
		isUnreferenced = !b.isTreeReferenced(branch)
	}
	isEdited := slices.ContainsFunc(branch.ListTree(), func(other *fileset.Branch) bool { return b.sets.isSetEdited(other.ID) }) ||
		b.joinEditedDirectories(branch) ||
		branch.IsDiverged() && slices.ContainsFunc(branch.ListTree(), b.hasUnsentDirectory)
	switch {
	case branch == nil:
	case !isEdited || isUnreferenced && !branch.IsDiverged():
		b.fileSets.RemoveBranch(id)
		b.monitor.Changed().Broadcast()
	case branch.IsDiverged():
		for _, other := range branch.ListTree() {
			for _, edited := range b.sets.ListSetSessions(other.ID) {
				if other.Contains(edited.Key()) && !edited.State().IsTemporary() {
					b.edits.MarkLost(edited)
				}
			}
		}
	}
}

// BranchBeforeCommit gives a branch to each set of group that has not been under a lease throughout.
func (b *Branches) BranchBeforeCommit(group *oplog.Group, mutations []*api.Mutation) {
	for _, id := range group.Sets {
		b.joinTree(id)
	}
	for index, record := range group.Records {
		isHarmless := isCollisionHarmless(record, b.catalog.Get(record.Key()))
		if id, isMember := record.SetID(); isMember && !b.IsLeased(mutations[index]) && !mutations[index].GetCompanion() && !isHarmless {
			b.BeginBranch(id)
		}
	}
	for _, id := range group.Sets {
		if b.IsEditedAcrossLoss(id) {
			b.BeginBranch(id)
		}
	}
}

// DescribeLeasedSet returns what the hub needs of a set if the request reaches it only after the lease has been lost.
// It returns nil for a single new file.
func (b *Branches) DescribeLeasedSet(id namespace.SetID, group *oplog.Group) *api.FileSet {
	members := slices.DeleteFunc(group.ListSetRecords(id), func(record *oplog.Record) bool {
		return record.IsTemporary && !namespace.IsJournalName(record.Key().Name)
	})
	if len(members) == 0 || len(members) == 1 && members[0].Mutation.GetBaseVersionId() == "" && !namespace.IsJournalName(members[0].Key().Name) {
		return nil
	}
	last := members[len(members)-1]
	set := fileset.NewBranchAt(id, identifier.Derive(group.OperationID, last.Key().String()), last.FeedPosition,
		last.DocumentDirectory).Encode(b.log.ListOtherMembers(last))
	companions := append(b.config.Patterns.ListLikelyCompanions(last.Key().Name), b.config.Patterns.ListStemCompanions(id.Stem)...)
	slices.Sort(companions)
	set.IfStale, set.RequiresTree, set.IgnoredNames = true, id.Stem == "", slices.Compact(companions)
	set.RevocationCursor = new(b.hub.GetShard(id.DirectoryID).RevocationCursor())
	return set
}

// ListRevokedNames returns the existing names of group whose lease the office has lost, and that no other office has changed.
func (b *Branches) ListRevokedNames(group *oplog.Group) (keys []namespace.Key) {
	for _, record := range group.Records {
		key, mutation := record.Key(), record.Mutation
		if mutation.GetFence() != 0 && mutation.GetMode() != api.Mutation_RECOVERY && b.leaseTable.Get(key) == nil && !b.tree.IsOnBranch(key) &&
			mutation.GetBaseVersionId() != "" && mutation.GetBaseVersionId() == b.catalog.Get(key).GetVersionId() {
			keys = append(keys, key)
		}
	}
	return keys
}

// RemoveGroup moves a committed group from the log to the branches of its sets. The branches are stored first, so that
// after a crash one of the two has the group's versions.
func (b *Branches) RemoveGroup(group *oplog.Group, mutations []*api.Mutation, outcome *api.CommitResponse) {
	ids := slices.Clone(group.Sets)
	for _, id := range ids {
		if outcome.GetRejected() && slices.ContainsFunc(mutations, func(mutation *api.Mutation) bool {
			return mutation.GetFence() != 0 && !mutation.GetCompanion() && id.Contains(namespace.DecodeKey(mutation.GetKey()))
		}) {
			b.BeginBranch(id) // the lease was lost during the call, and later saves build on these
		}
		if branch := b.fileSets.GetBranch(id); branch != nil {
			branch.NoteOutcome(mutations, outcome)
		}
	}
	b.log.RemovePrefix(group)
	for _, id := range ids {
		b.ReviewBranch(id, !b.log.HasSet(id))
	}
	if first := mutations[0]; namespace.IsDirectory(first.GetInode()) { // see hasUnsentDirectory
		b.ReviewBranch(namespace.SetID{DirectoryID: first.GetKey().GetDirectoryId()}, false)
	}
}

// KeepBranch sends the later saves of a set to a copy, if the set is being edited.
func (b *Branches) KeepBranch(id namespace.SetID) {
	if !b.sets.isSetEdited(id) {
		return
	}
	if b.BeginBranch(id); b.fileSets.GetBranch(id) != nil {
		b.fileSets.GetBranch(id).MarkKept()
		b.ReviewBranch(id, false)
	}
}

// NeedsReplacedVersions reports whether the hub may still have to copy a file set with the members that it had before an outage.
func (b *Branches) NeedsReplacedVersions() bool {
	b.monitor.Lock()
	defer b.monitor.Unlock()
	if b.fileSets == nil {
		return false
	}
	for id := range b.fileSets.ListBranchedSets() {
		if !b.fileSets.GetBranch(id).HasCopy() {
			return true
		}
	}
	return slices.ContainsFunc(b.hub.Shards(), func(shard *hubsession.Shard) bool {
		return shard.Cursor() < b.fileSets.GetRevival(shard.Index()).GetFeedPosition()
	})
}

// NoteSessionEnd follows the removal of an edit session. The other members may still depend on its lost lease.
func (b *Branches) NoteSessionEnd(ended *edits.Session) {
	id := b.fileSets.RemoveEditedName(ended.Key())
	if b.sets.isSetEdited(id) && b.hasLostFence(ended) && !ended.State().IsCompanion() && ended.State().Role != editsession.Directory {
		b.BeginBranch(id)
	}
	if branch := b.fileSets.GetBranch(id); branch != nil {
		branch.MarkClosed(ended.Key().Name)
		b.ReviewBranch(id, false)
	}
	if last := b.log.GetLast(ended.Key()); last != nil {
		b.dispatcher.Wake(last.Group())
		b.monitor.WorkDue().Broadcast()
	}
}

// IsUnleasedBesideDocument reports whether record was made without a lease, in a file set whose document has kept its own.
// Offices that are connected can change the two names independently, so a collision of record does not affect the set.
func (b *Branches) IsUnleasedBesideDocument(record *oplog.Record) bool {
	id, isMember := record.SetID()
	if !isMember || !b.IsSeparable(record) || b.fileSets.GetBranch(id) != nil || b.IsEditedAcrossLoss(id) {
		return false
	}
	return slices.ContainsFunc(b.sets.ListSetSessions(id), func(edited *edits.Session) bool {
		return edited.State().Lease == editsession.Leased && !edited.HasOnlyNewFile()
	}) || slices.ContainsFunc(b.log.ListRecentRecords(id, maxRecordedMembers), func(other *oplog.Record) bool {
		return b.IsLeased(other.Mutation) && other.Mutation.GetBaseVersionId() != ""
	})
}

// IsSeparable reports whether record was made without a lease, and the hub may reject it apart from its commit group.
func (b *Branches) IsSeparable(record *oplog.Record) bool {
	mutation := record.Mutation
	return mutation.GetFence() == 0 && mutation.GetMode() != api.Mutation_RECOVERY && !namespace.IsDirectory(mutation.GetInode()) && b.sets.MayBeBackup(record.Key())
}

// IsLeased reports whether mutation has the office's present fence of its name, and is on no branch.
func (b *Branches) IsLeased(mutation *api.Mutation) bool {
	fence := mutation.GetFence()
	return mutation.GetMode() == api.Mutation_NORMAL && fence != 0 && b.leaseTable.CanCommitWith(leaseclient.DecodeRef(mutation))
}
