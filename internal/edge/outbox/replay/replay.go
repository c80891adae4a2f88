// Package replay commits the records of a machine whose partner has taken over. It needs no file system.
//
// Invariant: each save among the records becomes a version or a conflict copy.
package replay

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/namepattern"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox"
	"leasefs/internal/edge/outbox/appender"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/workingcopy"
)

// replayUnit is some records, in sequence order, that take effect together or not at all.
type replayUnit struct {
	records      []*oplog.Record
	isUnfinished bool // its records are the steps of a save that was in progress
	isMerged     bool // a later unit has its records
}

// getFileSet is Record.SetID for any name, so that the records of one name always have one set.
func getFileSet(record *oplog.Record) namespace.SetID {
	id, _ := record.SetID()
	return id
}

// getDocument is getFileSet, but equal for all directories of a document directory or of a shared set.
func getDocument(record *oplog.Record) namespace.SetID {
	if leaseKey := cmp.Or(record.Mutation.GetSharedSet().GetKey(), record.Mutation.GetDocumentRoot()); leaseKey != nil {
		return namespace.SetID{DirectoryID: namespace.DecodeKey(leaseKey).String()}
	}
	return getFileSet(record)
}

// listSplitDocuments returns the document directories and shared sets that have files in several of units. A fault between
// two of them would leave a part of a save, so none is replayed.
func listSplitDocuments(units []*replayUnit) (isSplit map[namespace.SetID]bool) {
	isSplit, firstUnits := map[namespace.SetID]bool{}, map[namespace.SetID]*replayUnit{}
	for _, unit := range units {
		for _, record := range unit.records {
			if id := getDocument(record); id != getFileSet(record) && !isDirectoryChange(unit.records) {
				firstUnits[id] = cmp.Or(firstUnits[id], unit)
				isSplit[id] = firstUnits[id] != unit
			}
		}
	}
	return isSplit
}

// isDirectoryChange reports whether records are one record that makes, changes or removes a directory.
func isDirectoryChange(records []*oplog.Record) bool {
	return len(records) == 1 && (namespace.IsDirectory(records[0].Mutation.GetInode()) || records[0].RemovedDirectoryID != "")
}

// replayLog blocks. It returns records without those that need no salvage any more.
func replayLog(config host.Config, records []replica.Record, sessionID string) (remaining []replica.Record, err error) {
	described, err := control.Call(config.Hub, &api.HubRequest{Body: &api.HubRequest_Describe{Describe: &api.DescribeRequest{}}}, outbox.CommitTimeout)
	if err != nil {
		return nil, err
	}
	groups, storedForms := decodeGroups(records)
	patterns := cmp.Or(config.Patterns, namepattern.NewDefaultPatterns())
	replayer := committer.NewReplayer(config.NewCommitterConfig(), patterns, records, slices.Concat(groups...), sessionID)
	isMoved, err := findMovedDirectories(config, slices.Concat(groups...))
	if err != nil {
		return nil, err
	}
	units := mergeReplayUnits(groups, described.GetDescribe().GetShardCount())
	isHeldBack, isDone := map[namespace.SetID]bool{}, map[string]bool{}
	hasGap, isSplit := false, listSplitDocuments(units)
	for _, unit := range splitUnfinishedSaves(units, listSetsInSave(records, groups)) {
		first := unit.records[0]
		hasDirectory := namespace.IsDirectory(first.Mutation.GetInode())
		// A change of a directory's permissions must not expose what an earlier record would have removed.
		isApplied := !unit.isUnfinished && !slices.ContainsFunc(unit.records, func(record *oplog.Record) bool {
			return isHeldBack[getFileSet(record)] || isSplit[getDocument(record)] && !unit.records[0].IsNewDirectory()
		}) && (!hasGap || !hasDirectory || !first.Mutation.GetChangesPermissions() || first.IsNewDirectory())
		if isApplied {
			var mutations []*api.Mutation
			for _, record := range unit.records {
				mutations = append(mutations, record.Mutation)
			}
			appender.PairMoves(mutations)
			outbox.MarkContestedDeletions(unit.records, mutations, isMoved, patterns)
			if isApplied, err = replayer.Replay(unit.records); err != nil {
				return nil, err
			}
		}
		if hasGap = hasGap || !isApplied; !isApplied && hasDirectory && len(unit.records) == 1 { // the records in it must follow it
			if err := Salvage(config, []replica.Record{storedForms[first]}); err != nil {
				return nil, err
			}
			isApplied = true
		}
		for _, record := range unit.records {
			isDone[storedForms[record].Key] = isApplied
			isHeldBack[getFileSet(record)] = isHeldBack[getFileSet(record)] || !isApplied
		}
	}
	return slices.DeleteFunc(slices.Clone(records), func(stored replica.Record) bool { return isDone[stored.Key] }), nil
}

// findMovedDirectories blocks. It reports, by ID, whether each directory with a deletion among records has left the path of its first.
func findMovedDirectories(config host.Config, records []*oplog.Record) (isMoved map[string]bool, err error) {
	isMoved = map[string]bool{}
	for _, record := range records {
		key, path := record.Key(), record.Mutation.GetDirectoryPath()
		if _, isChecked := isMoved[key.DirectoryID]; isChecked || path == "" || !record.IsDeletion() {
			continue
		}
		response, err := control.Call(config.Hub, outbox.NewPathRequest(key.DirectoryID), outbox.CommitTimeout)
		if err != nil {
			return nil, err
		}
		isMoved[key.DirectoryID] = outbox.HasOtherPath(response, path)
	}
	return isMoved, nil
}

// decodeGroups returns the commit groups among records that can change a name, in the order of their last records, and then
// a group for each flush record.
func decodeGroups(records []replica.Record) (groups [][]*oplog.Record, storedForms map[*oplog.Record]replica.Record) {
	groupsByID, storedForms := map[uint64][]*oplog.Record{}, map[*oplog.Record]replica.Record{}
	var flushed []*oplog.Record
	for _, stored := range records {
		isFlush := strings.HasPrefix(stored.Key, workingcopy.FlushPrefix)
		if !isFlush && !oplog.IsRecordKey(stored.Key) {
			continue
		}
		record, groupID := oplog.DecodeRecord(stored)
		switch storedForms[record] = stored; {
		case record.Mutation.GetMode() == api.Mutation_RECOVERY:
		case isFlush:
			committer.MarkSalvagedFlush(record)
			flushed = append(flushed, record)
		default:
			committer.MarkSalvaged(record)
			groupsByID[groupID] = append(groupsByID[groupID], record)
		}
	}
	forbidPrematureWidenings(groupsByID)
	groups = slices.SortedFunc(maps.Values(groupsByID), func(a, b []*oplog.Record) int { return compareSequences(a[len(a)-1], b[len(b)-1]) })
	return slices.AppendSeq(groups, slices.Chunk(flushed, 1)), storedForms
}

// forbidPrematureWidenings marks the changes that open a directory whose earlier contents may still be in it then: a
// group that they wait for has been continued after them, or keeps a version in a visible copy.
func forbidPrematureWidenings(groupsByID map[uint64][]*oplog.Record) {
	for _, records := range groupsByID {
		widening := records[0]
		if len(widening.RevokingDirectoryIDs) == 0 {
			continue
		}
		for id, group := range groupsByID {
			isLater := compareSequences(group[len(group)-1], widening) > 0
			if id < widening.Mutation.GetSequence() && slices.ContainsFunc(group, func(record *oplog.Record) bool {
				return (isLater || record.Mutation.GetReplaced().GetVisible()) && slices.Contains(widening.RevokingDirectoryIDs, record.Key().DirectoryID)
			}) {
				widening.Mutation.MustNotWiden = true
			}
		}
	}
}

func compareSequences(a, b *oplog.Record) int {
	return cmp.Compare(a.Mutation.GetSequence(), b.Mutation.GetSequence())
}

// mergeReplayUnits puts the groups of each document in one unit, as far as one request holds them. A unit takes the
// position of its last group, so none spans a change of a directory that must follow its first.
func mergeReplayUnits(groups [][]*oplog.Record, shardCount uint32) (units []*replayUnit) {
	openUnits := map[namespace.SetID]*replayUnit{}
	for _, group := range groups {
		unit := &replayUnit{records: group}
		units = append(units, unit)
		if first := group[0]; isDirectoryChange(group) {
			if earlier := openUnits[getDocument(first)]; !first.IsNewDirectory() ||
				earlier != nil && slices.ContainsFunc(earlier.records, func(record *oplog.Record) bool { return record.Key() == first.Key() }) {
				clear(openUnits)
			}
			continue
		}
		merged := group
		var earlierUnits []*replayUnit
		for _, record := range group {
			if earlier := openUnits[getDocument(record)]; earlier != nil && !slices.Contains(earlierUnits, earlier) {
				earlierUnits, merged = append(earlierUnits, earlier), slices.Concat(earlier.records, merged)
			}
		}
		isFitting := fitsInRequest(merged, shardCount)
		for _, earlier := range earlierUnits {
			earlier.isMerged = isFitting
			for _, record := range earlier.records {
				delete(openUnits, getDocument(record))
			}
		}
		if isFitting {
			slices.SortStableFunc(merged, compareSequences)
			unit.records = merged
		}
		for _, record := range unit.records {
			openUnits[getDocument(record)] = unit
		}
	}
	return slices.DeleteFunc(units, func(unit *replayUnit) bool { return unit.isMerged })
}

func fitsInRequest(records []*oplog.Record, shardCount uint32) bool {
	shards := map[uint32]bool{}
	for _, record := range records {
		shards[namespace.SelectShard(record.Key().DirectoryID, shardCount)] = true
	}
	return (len(shards) <= 2 || records[0].DocumentDirectory != nil && len(shards) <= namespace.MaxDocumentDirectories) && len(records) <= namespace.MaxDocumentMutations && committer.CountFittingRecords(records) == len(records)
}
