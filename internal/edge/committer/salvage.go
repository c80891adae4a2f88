package committer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namepattern"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/fileset"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
)

// CommitTimeout bounds one call that commits.
const CommitTimeout = 15 * time.Second

// Salvage commits the saves among records, which come from a machine whose partner went on without them.
// The hub skips those that it has, and keeps the others as conflict copies. records are in key order.
// A save that cannot be committed does not keep the others from it. After an error the caller keeps all records.
func Salvage(config Config, patterns *namepattern.Patterns, records []replica.Record) error {
	var logged, flushed []*oplog.Record
	var sessionID string
	for _, stored := range records {
		switch {
		case oplog.IsRecordKey(stored.Key):
			record, _ := oplog.DecodeRecord(stored)
			MarkSalvaged(record)
			if mutation := record.Mutation; mutation.GetMode() != api.Mutation_RECOVERY && IsFalseBackup(mutation, patterns) {
				mutation.Companion = false
			}
			// The outcome of the revocations that it waits for is unknown.
			record.Mutation.MustNotWiden = record.Mutation.GetMustNotWiden() || len(record.RevokingDirectoryIDs) > 0
			logged = append(logged, record)
		case strings.HasPrefix(stored.Key, oplog.FlushPrefix):
			record, _ := oplog.DecodeRecord(stored)
			MarkSalvagedFlush(record)
			flushed = append(flushed, record)
		case stored.Key == replica.KeyPartialLog:
			sessionID = string(stored.Value)
		}
	}
	branches, branchIDs := fileset.DecodeBranches(records), map[namespace.SetID]string{}
	var persistentErr error
	all := slices.Concat(logged, flushed)
	mutations := make([]*api.Mutation, len(all))
	for index, record := range all {
		mutations[index] = record.Mutation
	}
	MarkContentsToKeep(all, mutations)
	memberCounts := countDocumentMembers(all)
	all = slices.DeleteFunc(all, isDispensable)
	replayer := NewReplayer(config, patterns, records, all, sessionID)
	for _, batch := range batchBySet(all) {
		if sessionID != "" && isIndependentCreation(batch) { // the leases of its own lease session would count as a collision
			if isApplied, err := replayer.Replay(batch); err != nil {
				return err
			} else if isApplied {
				continue
			}
		}
		request := addTreeBranches(newSalvageRequest(batch, branches, branchIDs, patterns), branches, all)
		if root := namespace.DecodeKey(batch[0].Mutation.GetDocumentRoot()); countDocumentMembers(batch)[root] < memberCounts[root] {
			keepSets(request) // it has only a part of the changes in its document directory
		}
		err := sendSalvage(config, batch, request)
		if err == nil {
			continue
		} else if !IsPersistent(err) {
			return fmt.Errorf("salvage %q: %w", batch[0].Key().Name, err)
		}
		for single := range slices.Chunk(batch, 1) { // a damaged member must not take the others with it
			request := addTreeBranches(newSalvageRequest(single, branches, branchIDs, patterns), branches, all)
			keepSets(request)
			switch err := sendSalvage(config, single, request); {
			case err == nil:
			case !IsPersistent(err):
				return fmt.Errorf("salvage %q: %w", single[0].Key().Name, err)
			case single[0].IsUnacknowledged:
				config.Logger.Warn("discarding unacknowledged writes that cannot be committed", "name", single[0].Key().Name, "error", err)
			default:
				persistentErr = fmt.Errorf("salvage %q: %w", single[0].Key().Name, err)
			}
		}
	}
	return persistentErr
}

// isIndependentCreation reports whether batch makes one directory or file that is valid without the other records of its log.
func isIndependentCreation(batch []*oplog.Record) bool {
	key := batch[0].Key()
	return batch[0].Mutation.GetBaseVersionId() == "" && !namespace.IsJournalName(key.Name) && !namespace.HasMultiFileSuffix(key.Name) &&
		!slices.ContainsFunc(batch, func(record *oplog.Record) bool {
			mutation := record.Mutation
			return record.Key() != key || record.IsDeletion() || record.IsTemporary || mutation.GetCompanion() || mutation.GetMode() != api.Mutation_NORMAL ||
				mutation.GetInode().GetOrigin() != nil || mutation.GetDocumentRoot() != nil || mutation.GetSharedSet() != nil
		})
}

// keepSets makes the hub put the changes of request in the copies of their sets.
func keepSets(request *api.CommitRequest) {
	for _, set := range request.GetFileSets() {
		set.Kept = true
	}
}

// countDocumentMembers returns the number of records that change the contents of a dependent member, by document directory.
func countDocumentMembers(records []*oplog.Record) map[namespace.Key]int {
	counts := map[namespace.Key]int{}
	for _, record := range records {
		if _, isMember := record.SetID(); isMember && record.Mutation.GetDocumentRoot() != nil && isDependent(record) && !record.KeepsContents {
			counts[namespace.DecodeKey(record.Mutation.GetDocumentRoot())]++
		}
	}
	return counts
}

// isDispensable reports whether record holds nobody's work. The deletion of a journal does, because the journal would be replayed.
func isDispensable(record *oplog.Record) bool {
	mutation := record.Mutation
	isJournalDeletion := record.IsDeletion() && namespace.IsJournalName(record.Key().Name)
	if mutation.GetMustBeKept() || mutation.GetReplaced().GetDisplaced() != nil {
		return false
	} else if mutation.GetCompanion() { // the hub lists it, since only a name pattern says that it is no document
		return !mutation.GetIsSave()
	}
	hasDirectoryStreams := namespace.IsDirectory(mutation.GetInode()) && namespace.HasStreamBytes(mutation.GetInode())
	return !record.IsNewDirectory() && !hasDirectoryStreams && !mutation.GetIsSave() && !mutation.GetChangesPermissions() && !isJournalDeletion
}

// batchBySet puts the records of each file set together, as far as they fit in one commit group.
func batchBySet(records []*oplog.Record) (batches [][]*oplog.Record) {
	indexes := map[namespace.SetID]int{}
	for _, record := range records {
		id, isMember := record.SetID()
		if index, isKnown := indexes[id]; isMember && isKnown && len(batches[index]) < namespace.MaxDocumentMutations &&
			CountFittingRecords(append(batches[index], record)) > len(batches[index]) {
			batches[index] = append(batches[index], record)
			continue
		} else if isMember {
			indexes[id] = len(batches)
		}
		batches = append(batches, []*oplog.Record{record})
	}
	return batches
}

func newSalvageRequest(batch []*oplog.Record, branches map[namespace.SetID]*fileset.Branch, branchIDs map[namespace.SetID]string, patterns *namepattern.Patterns) *api.CommitRequest {
	request, parts := &api.CommitRequest{Salvaged: true}, []string{"salvage"}
	for _, record := range batch {
		record.Mutation.HasExactPermissions, record.Mutation.ComparesWithHead, record.Mutation.Revision = true, true, api.MutationRevision
		request.Mutations = append(request.Mutations, record.Mutation)
		parts = append(parts, cmp.Or(record.Mutation.GetVersionId(), record.Mutation.GetEditSessionId()))
	}
	request.OperationId = identifier.Derive(parts...)
	if id, isMember := batch[0].SetID(); isMember && batch[0].FeedPosition != 0 { // format 1 has no position
		last := slices.MaxFunc(batch, func(a, b *oplog.Record) int {
			return cmp.Or(cmp.Compare(a.Mutation.GetSequence(), b.Mutation.GetSequence()), cmp.Compare(a.Mutation.GetSaveTime(), b.Mutation.GetSaveTime()))
		})
		set := cmp.Or(branches[id], fileset.NewBranchAt(id, "", last.FeedPosition, last.DocumentDirectory)).Encode(nil)
		own := &api.FileSetMember{Name: last.Key().Name, VersionId: last.Mutation.GetVersionId(), ContentId: last.Mutation.GetInode().GetContentId()}
		// The serving machine may have continued the branch without these saves, so they get a copy of their own.
		branchIDs[id] = cmp.Or(branchIDs[id], request.GetOperationId())
		set.BranchId, set.Members = branchIDs[id], fileset.MergeMembers(append(slices.Clone(last.OtherMembers), own), set.GetMembers())
		if branches[id] == nil {
			set.IgnoredNames = append(set.IgnoredNames, patterns.ListStemCompanions(id.Stem)...)
		}
		// The database may be open, or have been saved, without this journal. Its next open would replay it.
		set.Kept = set.GetKept() || hasJournal(batch)
		request.FileSets = []*api.FileSet{set}
		if root := last.Mutation.GetDocumentRoot(); root != nil {
			document := namespace.SetID{DirectoryID: namespace.DecodeKey(root).String()}
			branchIDs[document] = cmp.Or(branchIDs[document], request.GetOperationId())
			set.Tree = &api.DocumentTree{
				Id: branchIDs[document], Root: root, FeedPositions: last.Mutation.GetFeedPositions(), User: last.Mutation.GetUser(), SaveTime: last.Mutation.GetSaveTime(),
			}
			if positions := branches[id].GetTreePositions(); positions != nil {
				set.Tree.FeedPositions = positions
			}
			set.BranchId, set.IsSparse = namespace.DeriveTreeBranchID(set.GetTree().GetId(), id.DirectoryID), true
		}
	}
	return request
}

// addTreeBranches completes the tree of a request from newSalvageRequest. records are all that are salvaged.
func addTreeBranches(request *api.CommitRequest, branches map[namespace.SetID]*fileset.Branch, records []*oplog.Record) *api.CommitRequest {
	if len(request.GetFileSets()) == 0 || request.GetFileSets()[0].GetTree() == nil {
		return request
	}
	tree, own := request.GetFileSets()[0].GetTree(), branches[namespace.SetID{DirectoryID: request.GetFileSets()[0].GetDirectoryId()}]
	tree.HasSubdirectory = slices.ContainsFunc(records, func(record *oplog.Record) bool {
		return proto.Equal(record.Mutation.GetDocumentRoot(), tree.GetRoot()) && !proto.Equal(record.DocumentDirectory, tree.GetRoot())
	})
	for _, other := range slices.SortedFunc(maps.Values(branches), func(a, b *fileset.Branch) int { return cmp.Compare(a.ID.DirectoryID, b.ID.DirectoryID) }) {
		if other != own && own.GetTreeID() != "" && other.GetTreeID() == own.GetTreeID() && len(request.GetFileSets()) < namespace.MaxDocumentMutations {
			set := other.Encode(nil)
			set.BranchId, set.Tree = namespace.DeriveTreeBranchID(tree.GetId(), other.ID.DirectoryID), tree
			request.FileSets = append(request.FileSets, set)
		}
	}
	return request
}

// GetSalvageUnit returns the file set of a stored save or branch, or "" for any other record.
func GetSalvageUnit(stored replica.Record) string {
	if !oplog.IsRecordKey(stored.Key) && !strings.HasPrefix(stored.Key, oplog.FlushPrefix) {
		return fileset.GetBranchKey(stored.Key)
	}
	record, _ := oplog.DecodeRecord(stored)
	if id, isMember := record.SetID(); isMember {
		return fileset.FormatBranchKey(id)
	}
	return ""
}

// hasJournal reports whether the records of batch leave a journal that is not empty.
func hasJournal(batch []*oplog.Record) bool {
	for _, record := range slices.Backward(batch) {
		if namespace.IsJournalName(record.Key().Name) {
			return record.Draft.GetSize() > 0
		}
	}
	return false
}

func sendSalvage(config Config, batch []*oplog.Record, request *api.CommitRequest) error {
	callHub := func(request *api.HubRequest) (*api.HubResponse, error) {
		return control.Call(config.Hub, request, CommitTimeout)
	}
	if err := LoadDisplacedVersions(request.GetMutations(), callHub); err != nil {
		return err
	}
	for transfer := (&content.Transfer{}); ; transfer.IgnoreStored = true {
		err := UploadDrafts(config, batch, request.GetMutations(), transfer, nil)
		if err == nil {
			err = commitSalvage(config, batch, request)
		}
		if control.GetCode(err) != api.HubError_UPLOAD_AGAIN || transfer.IgnoreStored {
			return err
		}
	}
}
