package vfs

// After a restore, the catalog may be the only reachable record of another office's last commits. This file resends
// those on which this office's own work depends.

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/replica"
)

const (
	// scanPause lets other operations run between two pages of a catalog scan.
	scanPause = 2 * time.Millisecond
	// scanPageEntries bounds the time for which a catalog scan holds the mutex.
	scanPageEntries = 4096
)

// queueWitnessedEntries may block. It adds the directories and file sets that the archive may lack to the commits to resend.
func (fs *FileSystem) queueWitnessedEntries(shard *shard) {
	archivedPosition := shard.archivedPosition
	shard.archivedPosition = 0
	isChanged, edited := map[namespace.SetID]bool{}, fs.recordEditedSets(shard.getBackupRestorePosition())
	// After the restore of a backup no office resends its own part of a set that nobody edits.
	witnessesOtherOffices := shard.hasReclaimed && shard.getBackupRestorePosition() == 0
	for directoryID := range edited.documentDirectories { // the catalog may have no entry of a name that has been deleted
		if fs.getShard(directoryID) == shard && shard.getBackupRestorePosition() != 0 {
			isChanged[namespace.SetID{DirectoryID: directoryID}] = true
		}
	}
	if shard.getBackupRestorePosition() != 0 {
		fs.queueBranchMembers(shard, edited)
	}
	for cursor := ""; !fs.isClosed; fs.sleep(scanPause) {
		var entries []*api.Entry
		sched.RunUnlocked(&fs.mutex, func() { entries, cursor = fs.catalog.ListShardPage(shard.index, cursor, scanPageEntries) })
		for _, entry := range entries {
			key := namespace.DecodeKey(entry.GetKey())
			if entry.GetPosition() <= archivedPosition {
				continue
			} else if namespace.IsDerivedDirectory(key, entry.GetInode(), entry.GetDirectoryGeneration()) {
				fs.queueWitnessedDirectory(shard, entry)
				continue
			}
			if isDirectory(entry.GetInode()) || entry.GetDirectoryGeneration() > 0 {
				fs.queueWitnessedMove(shard, entry)
			}
			if entry.GetVersionNumber() > 0 && (witnessesOtherOffices && entry.GetUser().GetOffice() != fs.config.Office || edited.containsKey(entry.GetKey())) {
				isChanged[edited.getSetID(key)] = true
			}
		}
		if cursor == "" {
			break
		}
	}
	if len(isChanged) == 0 {
		return
	}
	isResent := map[namespace.Key]bool{}
	for _, record := range fs.listUnarchived(shard, math.MaxInt) {
		for _, mutation := range replica.Decode[api.CommitRequest](record).GetMutations() {
			isResent[namespace.DecodeKey(mutation.GetKey())] = true
		}
	}
	for ids := range slices.Chunk(slices.SortedFunc(maps.Keys(isChanged), compareSetIDs), scanPageEntries) {
		if fs.sleep(scanPause); fs.isClosed {
			return
		}
		for _, id := range ids {
			fs.queueWitnessedSet(shard, id, edited, archivedPosition, isResent)
		}
	}
}

// queueBranchMembers resends the saves that the open branches of shard have only in their copies, which a backup may lack.
// A group without a position is not trusted, so they join the history, from which the next copy takes them.
func (fs *FileSystem) queueBranchMembers(shard *shard, edited editedSets) {
	for _, id := range slices.SortedFunc(fs.fileSets.ListBranchedSets(), compareSetIDs) {
		branch := fs.fileSets.GetBranch(id)
		if fs.getShard(id.DirectoryID) != shard || !branch.HasCopy() {
			continue
		}
		pathLimits := edited.findPathLimits(id)
		for _, name := range branch.ListNames() {
			if member := branch.GetMember(name); member.GetPosition() == 0 && namespace.HasContents(member.GetInode()) {
				mutation := newWitnessedMutation(member, pathLimits)
				mutation.WitnessedPosition = max(shard.Cursor, 1)
				fs.queueWitnessedGroup(shard, identifier.Derive("branch", member.GetVersionId()), 0, nil, mutation)
			}
		}
	}
}

// queueWitnessedDirectory keeps a path to this office's files in a directory whose maker may never return.
func (fs *FileSystem) queueWitnessedDirectory(shard *shard, entry *api.Entry) {
	fs.queueWitnessedGroup(shard, identifier.Derive("directory", entry.GetVersionId()), entry.GetPosition(), nil, &api.Mutation{
		Key: entry.GetKey(), Fence: entry.GetFence(), VersionId: entry.GetVersionId(), Inode: entry.GetInode(),
		SaveTime: entry.GetSaveTime(), DirectoryGeneration: entry.GetDirectoryGeneration(),
	})
}

// queueWitnessedMove resends a name that a directory has come to or left. A move waits for the archive, but a backup or
// a damaged archive can lack it. The directory would then have no path, or the next one of its first name would get its ID.
func (fs *FileSystem) queueWitnessedMove(shard *shard, entry *api.Entry) {
	mutation := &api.Mutation{
		Key: entry.GetKey(), SaveTime: entry.GetSaveTime(), DirectoryGeneration: entry.GetDirectoryGeneration(),
		Revision: api.MutationRevision, WitnessedPosition: entry.GetPosition(), WitnessesMove: true,
	}
	if isDirectory(entry.GetInode()) {
		mutation.Inode, mutation.VersionId, mutation.BaseVersionId = entry.GetInode(), entry.GetVersionId(), entry.GetVersionId()
	}
	operationID := identifier.Derive("move", namespace.DecodeKey(entry.GetKey()).String(), strconv.FormatUint(entry.GetPosition(), 10))
	fs.queueWitnessedGroup(shard, operationID, entry.GetPosition(), nil, mutation)
}

// queueWitnessedSet blocks. It resends the other offices' heads of a set in which this office has a lease or a commit to resend.
// Its members would otherwise end up beside older ones than they were saved with. For a set that is being edited it
// also resends this office's heads, since a backup can lack commits that the archive has confirmed.
func (fs *FileSystem) queueWitnessedSet(shard *shard, id namespace.SetID, edited editedSets, archivedPosition uint64, isResent map[namespace.Key]bool) {
	var members map[string]*api.Entry
	var isComplete bool
	sched.RunUnlocked(&fs.mutex, func() { members, isComplete = fs.catalog.ListSetEntries(id, namespace.MaxSetMembers) })
	subdirectories := listSubdirectories(members)
	for _, name := range slices.Collect(maps.Keys(members)) {
		for _, companion := range fs.config.Patterns.ListLikelyCompanions(name) {
			delete(members, companion)
		}
	}
	maps.DeleteFunc(members, func(_ string, entry *api.Entry) bool { return !fs.canBeMember(entry) || entry.GetVersionNumber() == 0 })
	var heads []*api.Mutation
	var lastPosition uint64
	isEdited := edited.containsSet(id)
	isInvolved, pathLimits := isEdited, edited.findPathLimits(id)
	for _, name := range slices.Sorted(maps.Keys(members)) {
		entry, key := members[name], namespace.Key{DirectoryID: id.DirectoryID, Name: name}
		isInvolved = isInvolved || isResent[key] || fs.leases.Get(key) != nil
		isRepeatable := entry.GetConflictId() == "" // only the hub writes a conflict copy
		// The feed may have brought a version whose commit is unanswered. The log repeats that with the rest of its group.
		isSentAnyway := fs.isUncommittedVersion(key, entry.GetVersionId())
		if !isRepeatable || entry.GetPosition() <= archivedPosition || entry.GetUser().GetOffice() == fs.config.Office && (!isEdited || isSentAnyway) {
			continue
		}
		lastPosition = max(lastPosition, entry.GetPosition())
		heads = append(heads, newWitnessedMutation(entry, pathLimits))
	}
	// A deletion may be one half of a rename, so the hub keeps the file as a copy. It is repeated only beside newer contents.
	hasNewerContents := isEdited || slices.ContainsFunc(heads, func(head *api.Mutation) bool {
		return head.GetInode() != nil || namespace.IsJournalName(head.GetKey().GetName())
	})
	if !isComplete || !isInvolved || !hasNewerContents {
		return
	}
	var sets []*api.FileSet
	directoryKey := cmp.Or(edited.documentDirectories[id.DirectoryID].key, fs.findDocumentDirectory(id.DirectoryID))
	if fs.catalog.IsListed(id.DirectoryID) && (id.Stem != "" || directoryKey != nil) { // a listing omits the deleted names, so the hub must find them
		sets = append(sets, fs.describeWitnessedSet(id, directoryKey))
		if id.Stem == "" && shard.getBackupRestorePosition() != 0 { // an archive has every move and removal of a directory
			sets[0].Subdirectories = subdirectories
			if heads == nil && shard.Cursor > 0 {
				heads, lastPosition = append(heads, newEmptyWitness(id.DirectoryID, shard.Cursor)), shard.Cursor
			}
		}
	}
	for batch := range slices.Chunk(heads, namespace.MaxGroupMutations) {
		operationID := identifier.Derive("set", id.DirectoryID, batch[0].GetKey().GetName(), strconv.FormatUint(lastPosition, 10))
		fs.queueWitnessedGroup(shard, operationID, lastPosition, sets, batch...)
	}
}

// describeWitnessedSet returns a set with the names that the catalog has of it, present or absent.
func (fs *FileSystem) describeWitnessedSet(id namespace.SetID, directoryKey *api.Key) *api.FileSet {
	state := fs.readBranchState(id, directoryKey, namespace.MaxSetMembers)
	state.set.FeedPosition = fs.getShard(id.DirectoryID).Cursor // after a takeover the catalog may be older than the log
	for _, name := range slices.Sorted(maps.Keys(state.members)) {
		state.set.Members = append(state.set.Members, &api.FileSetMember{Name: name})
	}
	return state.set
}

// listSubdirectories returns the directories among entries, in name order.
func listSubdirectories(entries map[string]*api.Entry) *api.SubdirectoryList {
	list := &api.SubdirectoryList{}
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		if inode := entries[name].GetInode(); isDirectory(inode) {
			list.Links = append(list.Links, &api.SubdirectoryList_Link{
				DirectoryId: inode.GetFileId(), Spelling: inode.GetName(), DirectoryGeneration: entries[name].GetDirectoryGeneration(),
			})
		}
	}
	return list
}

// newEmptyWitness returns a mutation without an effect, for a group that has only the set of a directory to deliver.
func newEmptyWitness(directoryID string, feedPosition uint64) *api.Mutation {
	return &api.Mutation{
		Key: &api.Key{DirectoryId: directoryID, Name: directoryID}, Revision: api.MutationRevision, WitnessedPosition: feedPosition, WitnessesMove: true,
	}
}

// newWitnessedMutation omits the user of head, since an office may name only its own.
func newWitnessedMutation(head *api.Entry, pathLimits *api.PathLimits) *api.Mutation {
	return &api.Mutation{
		Key: head.GetKey(), Fence: head.GetFence(), VersionId: head.GetVersionId(), Inode: head.GetInode(), PathLimits: pathLimits,
		SaveTime: head.GetSaveTime(), Revision: api.MutationRevision, WitnessedPosition: cmp.Or(head.GetFirstPosition(), head.GetPosition()),
	}
}

// convertToWitnessed reduces a commit that a backup lacks to the heads of edited sets that the catalog lacks too. As a commit,
// it would meet the backup's versions of its bases and of the other members. One that went to a conflict copy stays as it is,
// and so does a rename from another set while the hub waits for this office.
func (fs *FileSystem) convertToWitnessed(request *api.CommitRequest, edited editedSets) {
	var heads []*api.Mutation
	isSeen := map[namespace.Key]bool{}
	for _, mutation := range slices.Backward(request.GetMutations()) {
		if mutation.GetWitnessedPosition() != 0 || isDirectory(mutation.GetInode()) || mutation.GetFence() == 0 && !mutation.GetCompanion() {
			return
		}
		key := namespace.DecodeKey(mutation.GetKey())
		if fs.getShard(key.DirectoryID).hasReclaimed && !mutation.GetCompanion() && !edited.containsKey(mutation.GetKey()) {
			return
		}
		isInCatalog := fs.catalog.Get(key).GetPosition() >= request.GetOutcome().GetLastPosition()
		if !isSeen[key] && !isInCatalog && !mutation.GetCompanion() && edited.containsKey(mutation.GetKey()) {
			isSeen[key], heads = true, append(heads, newWitnessedMutation(&api.Entry{
				Key: mutation.GetKey(), Fence: mutation.GetFence(), VersionId: mutation.GetVersionId(), Inode: mutation.GetInode(),
				SaveTime: mutation.GetSaveTime(), FirstPosition: request.GetOutcome().GetFirstPosition(), Position: request.GetOutcome().GetLastPosition(),
			}, mutation.GetPathLimits()))
		}
	}
	request.Mutations, request.FileSets, request.Salvaged = heads, nil, false
}

// uploadLostContents blocks. Uncommitted work builds on request, whose packs a backup lacks, so it uploads them from the cache.
// If the cache lacks them too, that work goes to a copy. It reports whether request can be sent again.
func (fs *FileSystem) uploadLostContents(request *api.CommitRequest, edited editedSets) (isUploaded bool, err error) {
	err = fs.runUnlocked(func() (err error) {
		for _, mutation := range request.GetMutations() {
			if inode := mutation.GetInode(); len(inode.GetContent().GetChunks()) > 0 && err == nil {
				inode.Content, err = fs.config.Content.Upload(content.NewDraft(inode.GetContent()), &content.Transfer{IgnoreStored: true})
			}
		}
		return err
	})
	if !errors.Is(err, content.ErrCorrupt) {
		return err == nil, err
	}
	for _, mutation := range request.GetMutations() {
		edited.keepBranch(namespace.DecodeKey(mutation.GetKey()))
	}
	return false, nil
}

// branchAfterWitness keeps the office's state of an edited set if the hub has not taken a witnessed head, because this
// office has missed the wait too.
func (fs *FileSystem) branchAfterWitness(request *api.CommitRequest, outcome *api.CommitResponse) {
	for _, witnessed := range request.GetMutations() {
		key := namespace.DecodeKey(witnessed.GetKey())
		if witnessed.GetWitnessedPosition() != 0 && slices.ContainsFunc(outcome.GetEntries(), func(head *api.Entry) bool {
			return namespace.DecodeKey(head.GetKey()) == key && head.GetVersionId() != witnessed.GetVersionId() &&
				head.GetPosition() < witnessed.GetWitnessedPosition() && !isDirectory(head.GetInode())
		}) && (len(request.GetMutations()) > 1 || !fs.getShard(key.DirectoryID).hasReclaimed) {
			fs.findEditedSets().keepBranch(key)
		}
	}
}

// queueWitnessedGroup stores a group that waits for the commits of all other offices, so that its maker goes first.
func (fs *FileSystem) queueWitnessedGroup(shard *shard, operationID string, lastPosition uint64, sets []*api.FileSet, mutations ...*api.Mutation) {
	fs.storeUnarchived(shard, witnessedOrder, &api.CommitRequest{
		OperationId: operationID, Mutations: mutations, FileSets: sets,
		Outcome: &api.KnownOutcome{FirstPosition: math.MaxUint64, LastPosition: lastPosition, RequiresOrder: true},
	})
}
