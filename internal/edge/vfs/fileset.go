package vfs

// This file decides when a file set gets a branch and when the branch ends. filesetedit.go applies it to edits.

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/fileset"
	"leasefs/internal/edge/oplog"
)

// maxRecordedMembers bounds the edit sessions, and the records, from which a record takes its OtherMembers.
const maxRecordedMembers = 32

// maxConcurrentRecalls bounds the members whose leases recallMembers requests at once.
const maxConcurrentRecalls = 256

func (fs *FileSystem) loadFileSets(shardCount uint32) {
	fs.fileSets = fileset.Load(fs.primaryTerm, shardCount, fs.log.GetNextSequence())
	fs.catalog.BeforeChange = fs.noteMemberChange
}

// reviewRecoveredBranches ends the branches whose last edit or commit ended with the previous primary term, or with a rewrite of the log.
func (fs *FileSystem) reviewRecoveredBranches() {
	for _, id := range slices.SortedFunc(fs.fileSets.ListBranchedSets(), compareSetIDs) {
		fs.reviewBranch(id, false)
	}
}

func compareSetIDs(a, b namespace.SetID) int {
	return cmp.Or(cmp.Compare(a.DirectoryID, b.DirectoryID), cmp.Compare(a.Stem, b.Stem))
}

// findDocumentDirectory returns the name of a directory if it is one document or lies beneath one, and otherwise nil.
func (fs *FileSystem) findDocumentDirectory(directoryID string) *api.Key {
	if directory := fs.directoryNodes[directoryID]; directory.findDocumentRoot() != nil {
		return directory.key.Encode()
	}
	return cmp.Or(fs.fileSets.GetDocumentDirectory(directoryID), fs.log.GetDocumentDirectory(directoryID))
}

// markSetMembers gives records what identifies their sets and the state of the other members.
func (fs *FileSystem) markSetMembers(records ...*oplog.Record) {
	for _, record := range records {
		directoryID := record.Key().DirectoryID
		record.DocumentDirectory = cmp.Or(record.DocumentDirectory, fs.findDocumentDirectory(directoryID))
		if record.DocumentDirectory != nil {
			record.Mutation.DocumentRoot = cmp.Or(fs.findDocumentRoot(directoryID), record.Mutation.GetDocumentRoot())
			if record.Mutation.GetOrphanTime() == 0 {
				record.Mutation.FeedPositions = fs.listFeedPositions(record)
			}
		}
		// A change of attributes can supersede the save.
		if last := fs.log.GetLast(record.Key()); last != nil && !record.IsDeletion() && last.Mutation.GetInode().GetContentId() == record.Mutation.GetInode().GetContentId() {
			record.Mutation.Client = last.Mutation.GetClient()
		}
		if id, _ := record.SetID(); fs.fileSets.GetBranch(id).GetTreeID() != "" && fs.isSetEdited(id) {
			fs.reviewBranch(id, false) // the tree may have outlasted its cause
		}
		if record.Mutation.GetMode() != api.Mutation_RECOVERY || record.FeedPosition == 0 {
			record.FeedPosition = fs.getShard(directoryID).Cursor
		}
		if id, isMember := record.SetID(); isMember {
			record.OtherMembers = fs.listEditedMembers(id, record.Key().Name)
		}
	}
}

// listEditedMembers returns the versions that the office shows of the members with an edit session or a record, except
// ownName. The hub may lack them, or have them only in a conflict copy, when it needs them as bases.
func (fs *FileSystem) listEditedMembers(id namespace.SetID, ownName string) (members []*api.FileSetMember) {
	editedNames := fs.fileSets.ListEditedNames(id)
	names := slices.Clone(editedNames[:min(len(editedNames), maxRecordedMembers)])
	for _, record := range fs.log.ListRecentRecords(id, maxRecordedMembers) {
		names = append(names, record.Key().Name)
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		key := namespace.Key{DirectoryID: id.DirectoryID, Name: name}
		if edited := fs.getSession(key); name == ownName || edited != nil && (edited.IsCompanion() || edited.IsTemporary() && !namespace.IsJournalName(name)) {
			continue
		}
		if shown := fs.getView(key); (shown.entry != nil || shown.isUncommitted) && !isDirectory(shown.inode) {
			members = append(members, &api.FileSetMember{Name: name, VersionId: shown.versionID, ContentId: shown.inode.GetContentId()})
		}
	}
	return members
}

// noteRevival precedes the new term of a reopened lease session. After a takeover, only the hub knows whether the
// lease session had expired, and it may have said so in a response that was lost.
func (fs *FileSystem) noteRevival(shard *shard, opened *api.OpenSessionResponse) {
	hadExpired := opened.GetWasExpired()
	if opened.GetMustResynchronize() { // the archive may lack the lease session, or its expiry
		hadExpired = !opened.GetMayReclaim()
	}
	hadExpired = hadExpired || len(opened.GetRevocations()) > 0 || fs.hasTermLapsed(shard) ||
		shard.term.Duration == 0 && opened.GetGeneration() > shard.lastGeneration+1 && !opened.GetMustResynchronize()
	if hadExpired && (fs.log.Len() > 0 || len(fs.fileSets.ListEditedSets()) > 0) {
		fs.fileSets.SetRevival(shard.index, &api.LeaseRevival{Sequence: fs.log.GetNextSequence(), FeedPosition: opened.GetFeedPosition()})
		fs.branchTreesAcrossLoss()
	}
}

func (fs *FileSystem) hasTermLapsed(shard *shard) bool {
	return shard.term.Duration > 0 && !fs.isTermValid(shard)
}

func (fs *FileSystem) isSetEdited(id namespace.SetID) bool {
	return fs.log.HasSet(id) || slices.ContainsFunc(fs.fileSets.ListEditedNames(id), func(name string) bool {
		return fs.getMemberSession(id, name) != nil
	})
}

// isEditedAcrossLoss reports whether an edit of a set, or its commit, has outlasted a lease.
func (fs *FileSystem) isEditedAcrossLoss(id namespace.SetID) bool {
	shard := fs.getShard(id.DirectoryID)
	revival := fs.fileSets.GetRevival(shard.index)
	return fs.hasTermLapsed(shard) && fs.isSetEdited(id) || fs.log.HasSetBefore(id, revival.GetSequence()) ||
		slices.ContainsFunc(fs.listSetSessions(id), func(edited *editSession) bool {
			return fs.hasLostFence(edited) || edited.beginTime < shard.revivalTime && shard.Cursor < revival.GetFeedPosition()
		})
}

func (fs *FileSystem) hasLostFence(edited *editSession) bool {
	return edited.Fence != 0 && (fs.leases.GetFence(edited.Key) != edited.Fence || fs.lacksDocumentLease(edited))
}

// isCollisionHarmless reports whether record may be rejected without its set. A temporary name is created without a lease
// even while connected. So is a journal, whose name a reader in another office may take with an empty file.
func isCollisionHarmless(record *oplog.Record, head *api.Entry) bool {
	if name := record.Key().Name; namespace.IsJournalName(name) {
		return namespace.IsSharedMemoryName(name) || head.GetInode() != nil && head.GetInode().GetContent().GetSize() == 0
	}
	return record.IsTemporary
}

// noteMemberChange precedes each change of the catalog, so that a set keeps the version that its edits are based on.
func (fs *FileSystem) noteMemberChange(change catalog.Change) {
	fs.branchTreesAfterLapse()
	fs.noteRemoteMember(change)
	head, key := change.Entry, namespace.DecodeKey(change.Entry.GetKey())
	id := namespace.NewSetID(key, fs.findDocumentDirectory(key.DirectoryID) != nil)
	if fs.fileSets.GetBranch(id).GetTreeID() != "" {
		fs.reviewBranch(id, false) // the tree may have outlasted its cause
	}
	if !fs.isSetEdited(id) && fs.fileSets.GetBranch(id).GetTreeID() == "" || head.GetUser().GetOffice() == fs.config.Office || !fs.canBeMember(head) {
		return
	}
	if fs.fileSets.GetBranch(id) == nil {
		isChanged := change.Previous.GetVersionId() != head.GetVersionId() && head.GetPosition() > fs.getShard(key.DirectoryID).Cursor
		last := fs.log.GetLast(key)
		collides := last != nil && !last.Mutation.GetCompanion() && head.GetInode() != nil && !isCollisionHarmless(last, head) && !fs.isUnleasedBesideDocument(last)
		if !isChanged || !collides && !fs.isEditedAcrossLoss(id) && !fs.revealsLostLease(head) {
			return
		}
		fs.beginBranch(id)
	}
	if branch := fs.fileSets.FindBranch(key); branch != nil {
		branch.AddOmittedMember(change.Previous)
		branch.NoteHead(head)
	}
	fs.reviewBranch(id, !fs.log.HasSet(id) && !fs.isEditedAcrossLoss(id) && fs.catalog.IsListed(key.DirectoryID))
}

// revealsLostLease reports whether another office has written head under a later fence than that of the edit session on
// its name, or on its database. With a frozen clock, the feed can bring such a change before the revocation is known.
func (fs *FileSystem) revealsLostLease(head *api.Entry) bool {
	key := namespace.DecodeKey(head.GetKey())
	if database, isJournal := namespace.GetDatabaseKey(key); isJournal && !namespace.IsSharedMemoryName(key.Name) && head.GetInode().GetContent().GetSize() > 0 {
		key = database
	}
	edited := fs.getSession(key)
	return edited != nil && !edited.IsAuxiliary() && edited.Fence != 0 && edited.Fence < head.GetFence()
}

// branchBeforeReset precedes the loss of a shard's catalog.
func (fs *FileSystem) branchBeforeReset(shard *shard) {
	fs.branchTreesAcrossLoss()
	ids := append(fs.fileSets.ListEditedSets(), fs.log.ListSets()...)
	slices.SortFunc(ids, compareSetIDs)
	for _, id := range ids {
		if fs.getShard(id.DirectoryID) == shard && fs.isEditedAcrossLoss(id) {
			fs.beginBranch(id)
		}
	}
}

func (fs *FileSystem) canBeMember(entry *api.Entry) bool {
	return !isDirectory(entry.GetInode()) && !entry.GetHidden() && !fs.config.Patterns.IsOwnerFile(entry.GetKey().GetName())
}

// beginBranch records the committed state of a set, unless it has a branch or only its companions are edited.
func (fs *FileSystem) beginBranch(id namespace.SetID) {
	if fs.fileSets.GetBranch(id) != nil {
		return
	}
	state := fs.readBranchState(id, fs.findDocumentDirectory(id.DirectoryID), namespace.MaxSetMembers)
	if state.isMemberEdited && (id.Stem != "" || !fs.beginTreeBranches(id)) {
		fs.fileSets.AddBranch(state.set, state.members)
	}
}

// branchState is the state with which a branch would begin.
type branchState struct {
	set            *api.FileSet
	members        map[string]*api.Entry
	isMemberEdited bool
}

// readBranchState returns a sparse state if the set has more than maxMembers names. directoryKey is needed for a set without a stem.
func (fs *FileSystem) readBranchState(id namespace.SetID, directoryKey *api.Key, maxMembers int) *branchState {
	members, isComplete := fs.catalog.ListSetEntries(id, maxMembers)
	if !isComplete {
		clear(members)
	}
	for _, edited := range fs.listSetSessions(id) {
		if members[edited.Key.Name] != nil || len(members) < namespace.MaxSetMembers {
			members[edited.Key.Name] = cmp.Or(edited.head, &api.Entry{Key: edited.Key.Encode()})
		}
	}
	set := &api.FileSet{DirectoryId: id.DirectoryID, Stem: id.Stem, BranchId: fs.generateID(), FeedPosition: fs.getShard(id.DirectoryID).Cursor}
	for _, record := range fs.log.ListRecentRecords(id, 1) {
		set.FeedPosition = max(set.GetFeedPosition(), record.FeedPosition) // after a takeover the catalog may be older than the log
	}
	isIgnored := map[string]bool{}
	for _, companion := range fs.config.Patterns.ListStemCompanions(id.Stem) {
		isIgnored[companion] = true
	}
	for name, entry := range members {
		if !fs.canBeMember(entry) {
			isIgnored[name] = true
		}
		for _, companion := range fs.config.Patterns.ListLikelyCompanions(name) {
			isIgnored[companion] = true
		}
	}
	records := fs.log.ListRecentRecords(id, namespace.MaxSetMembers)
	for _, record := range records {
		if name := record.Key().Name; fs.config.Patterns.IsOwnerFile(name) {
			isIgnored[name] = true
		}
		for _, companion := range fs.config.Patterns.ListLikelyCompanions(record.Key().Name) { // after a takeover the catalog may be empty
			isIgnored[companion] = true
		}
	}
	isMemberEdited := slices.ContainsFunc(records, func(record *oplog.Record) bool { return !isIgnored[record.Key().Name] }) ||
		slices.ContainsFunc(fs.listSetSessions(id), func(edited *editSession) bool { return !isIgnored[edited.Key.Name] })
	set.IsSparse = !isComplete || id.Stem == "" && !fs.catalog.IsListed(id.DirectoryID)
	set.IgnoredNames = slices.Sorted(maps.Keys(isIgnored))[:min(len(isIgnored), namespace.MaxSetMembers)]
	maps.DeleteFunc(members, func(name string, _ *api.Entry) bool { return isIgnored[name] })
	if id.Stem == "" {
		set.DocumentDirectory = fileset.DescribeDocument(directoryKey, fs.getView(namespace.DecodeKey(directoryKey)).inode)
	}
	return &branchState{set, members, isMemberEdited}
}

// reviewBranch follows a change of a set. The branch ends with the last edit and commit, or if it has not diverged
// and isUnreferenced says that nothing depends on it. For a tree, isTreeReferenced decides that.
func (fs *FileSystem) reviewBranch(id namespace.SetID, isUnreferenced bool) {
	branch := fs.fileSets.GetBranch(id)
	if branch.GetTreeID() != "" {
		isUnreferenced = !fs.isTreeReferenced(branch)
	}
	isEdited := slices.ContainsFunc(branch.ListTree(), func(other *fileset.Branch) bool { return fs.isSetEdited(other.ID) }) || fs.joinEditedDirectories(branch) ||
		branch.IsDiverged() && slices.ContainsFunc(branch.ListTree(), fs.hasUnsentDirectory)
	switch {
	case branch == nil:
	case !isEdited || isUnreferenced && !branch.IsDiverged():
		fs.fileSets.RemoveBranch(id)
		fs.changed.Broadcast()
	case branch.IsDiverged():
		for _, other := range branch.ListTree() {
			for _, edited := range fs.listSetSessions(other.ID) {
				if other.Contains(edited.Key) && !edited.IsTemporary() {
					fs.markLost(edited)
				}
			}
		}
	}
}

// commitWithFileSets blocks. It gives request, which commits group, its file sets and sends it.
func (fs *FileSystem) commitWithFileSets(op *operation, shard *shard, group *oplog.Group, request *api.CommitRequest) (response *api.HubResponse, err error) {
	for _, isLeaseLost := range []bool{false, true} {
		if request.FileSets, err = fs.prepareFileSets(group, request.GetMutations()); err != nil {
			return nil, err
		}
		for _, set := range request.GetFileSets() {
			set.RequiresTree = set.GetRequiresTree() && !isLeaseLost
		}
		response, err = fs.sendCommit(op, shard, group, request)
		if err == nil || control.GetCode(err) != api.HubError_STALE_FENCE {
			break
		}
		for _, id := range group.Sets {
			fs.beginBranch(id)
		}
	}
	return response, err
}

// prepareFileSets may block. It is describeFileSets after a recall of the revoked names of group, and of the members of each branch.
func (fs *FileSystem) prepareFileSets(group *oplog.Group, mutations []*api.Mutation) ([]*api.FileSet, error) {
	fs.branchBeforeCommit(group, mutations)
	if err := fs.recallNames(fs.listRevokedNames(group), group, func() bool { return false }); err != nil {
		return nil, err
	}
	for _, branch := range fs.listGroupBranches(group) {
		// The request presents one epoch, which the shards of a tree must have installed too.
		shard := fs.getShard(branch.ID.DirectoryID)
		if err := fs.waitUntil(&operation{}, shard, fs.changed, func() bool { return branch.GetTreeID() == "" || fs.isOpen(shard) }); err != nil {
			return nil, err
		}
		if err := fs.recallMembers(branch, group); err != nil {
			return nil, err
		}
	}
	return fs.describeFileSets(group), nil
}

// branchBeforeCommit gives a branch to each set of group that has not been under a lease throughout.
func (fs *FileSystem) branchBeforeCommit(group *oplog.Group, mutations []*api.Mutation) {
	for _, id := range group.Sets {
		fs.joinTree(id)
	}
	for index, record := range group.Records {
		isHarmless := isCollisionHarmless(record, fs.catalog.Get(record.Key()))
		if id, isMember := record.SetID(); isMember && !fs.isLeased(mutations[index]) && !mutations[index].GetCompanion() && !isHarmless {
			fs.beginBranch(id)
		}
	}
	for _, id := range group.Sets {
		if fs.isEditedAcrossLoss(id) {
			fs.beginBranch(id)
		}
	}
}

// describeFileSets returns the sets that the hub must check together with the mutations of group.
func (fs *FileSystem) describeFileSets(group *oplog.Group) (sets []*api.FileSet) {
	if set := fs.describeOrphanedSet(group.Records[0]); set != nil {
		return []*api.FileSet{set}
	}
	for _, id := range group.Sets {
		if branch := fs.fileSets.GetBranch(id); branch != nil {
			sets = append(sets, fs.describeBranch(branch, group))
		} else if set := fs.describeLeasedSet(id, group); set != nil {
			sets = append(sets, set)
		}
	}
	for _, branch := range fs.listGroupBranches(group) {
		if !slices.Contains(group.Sets, branch.ID) && len(sets) < namespace.MaxDocumentMutations {
			sets = append(sets, fs.describeBranch(branch, group))
		}
	}
	return sets
}

// describeLeasedSet returns what the hub needs of a set if the request reaches it only after the lease has been lost.
// It returns nil for a single new file.
func (fs *FileSystem) describeLeasedSet(id namespace.SetID, group *oplog.Group) *api.FileSet {
	members := slices.DeleteFunc(group.ListSetRecords(id), func(record *oplog.Record) bool {
		return record.IsTemporary && !namespace.IsJournalName(record.Key().Name)
	})
	if len(members) == 0 || len(members) == 1 && members[0].Mutation.GetBaseVersionId() == "" && !namespace.IsJournalName(members[0].Key().Name) {
		return nil
	}
	last := members[len(members)-1]
	set := fileset.NewBranchAt(id, identifier.Derive(group.OperationID, last.Key().String()), last.FeedPosition, last.DocumentDirectory).Encode(fs.log.ListOtherMembers(last))
	companions := append(fs.config.Patterns.ListLikelyCompanions(last.Key().Name), fs.config.Patterns.ListStemCompanions(id.Stem)...)
	slices.Sort(companions)
	set.IfStale, set.RequiresTree, set.IgnoredNames = true, id.Stem == "", slices.Compact(companions)
	set.RevocationCursor = new(fs.getShard(id.DirectoryID).revocationCursor)
	return set
}

// recallMembers may block. It asks for the leases of the members outside group, because a lease stays with its last
// writer: only an office that has a member in use or has changed it should contest the set.
func (fs *FileSystem) recallMembers(branch *fileset.Branch, group *oplog.Group) error {
	var keys []namespace.Key
	for _, name := range branch.ListNames() {
		key := namespace.Key{DirectoryID: branch.ID.DirectoryID, Name: name}
		if branch.GetMember(name).GetInode() != nil && !slices.ContainsFunc(group.Records, func(record *oplog.Record) bool { return record.Key() == key }) {
			keys = append(keys, key)
		}
	}
	return fs.recallNames(keys, group, branch.IsDiverged)
}

// listRevokedNames returns the existing names of group whose lease the office has lost, and that no other office has changed.
func (fs *FileSystem) listRevokedNames(group *oplog.Group) (keys []namespace.Key) {
	for _, record := range group.Records {
		key, mutation := record.Key(), record.Mutation
		if mutation.GetFence() != 0 && mutation.GetMode() != api.Mutation_RECOVERY && fs.leases.Get(key) == nil && !fs.isOnBranch(key) &&
			mutation.GetBaseVersionId() != "" && mutation.GetBaseVersionId() == fs.catalog.Get(key).GetVersionId() {
			keys = append(keys, key)
		}
	}
	return keys
}

// recallNames may block. It asks for the leases of keys for group, until one is refused or isNeedless is true.
func (fs *FileSystem) recallNames(keys []namespace.Key, group *oplog.Group, isNeedless func() bool) error {
	user := group.Records[0].Mutation.GetUser()
	for batch := range slices.Chunk(keys, maxConcurrentRecalls) {
		for _, key := range batch {
			if !isNeedless() && fs.coverName(key) == nil {
				fs.acquireInBackground(key, user)
			}
		}
		for _, key := range batch {
			if isNeedless() || fs.coverName(key) != nil {
				continue
			}
			op := &operation{Caller: filesystem.Caller{MaxWait: provisionalWait}, start: fs.now()}
			if err := fs.acquireLease(op, key, user); isRefusal(err) || errors.Is(err, filesystem.ErrPending) {
				return nil
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// removeGroup moves a committed group from the log to the branches of its sets. The branches are stored first, so that
// after a crash one of the two has the group's versions.
func (fs *FileSystem) removeGroup(group *oplog.Group, mutations []*api.Mutation, outcome *api.CommitResponse) {
	ids := slices.Clone(group.Sets)
	for _, id := range ids {
		if outcome.GetRejected() && slices.ContainsFunc(mutations, func(mutation *api.Mutation) bool {
			return mutation.GetFence() != 0 && !mutation.GetCompanion() && id.Contains(namespace.DecodeKey(mutation.GetKey()))
		}) {
			fs.beginBranch(id) // the lease was lost during the call, and later saves build on these
		}
		if branch := fs.fileSets.GetBranch(id); branch != nil {
			branch.NoteOutcome(mutations, outcome)
		}
	}
	fs.log.RemovePrefix(group)
	for _, id := range ids {
		fs.reviewBranch(id, !fs.log.HasSet(id))
	}
	if first := mutations[0]; isDirectory(first.GetInode()) { // see hasUnsentDirectory
		fs.reviewBranch(namespace.SetID{DirectoryID: first.GetKey().GetDirectoryId()}, false)
	}
}

// keepBranch sends the later saves of a set to a copy, if the set is being edited.
func (fs *FileSystem) keepBranch(id namespace.SetID) {
	if !fs.isSetEdited(id) {
		return
	}
	if fs.beginBranch(id); fs.fileSets.GetBranch(id) != nil {
		fs.fileSets.GetBranch(id).MarkKept()
		fs.reviewBranch(id, false)
	}
}

// NeedsReplacedVersions reports whether the hub may still have to copy a file set with the members that it had before an outage.
func (fs *FileSystem) NeedsReplacedVersions() bool {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if fs.fileSets == nil {
		return false
	}
	for id := range fs.fileSets.ListBranchedSets() {
		if !fs.fileSets.GetBranch(id).HasCopy() {
			return true
		}
	}
	return slices.ContainsFunc(fs.shards, func(shard *shard) bool { return shard.Cursor < fs.fileSets.GetRevival(shard.index).GetFeedPosition() })
}
