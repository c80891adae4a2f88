package state

import (
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
)

// The limits on one save in parts. An office keeps a larger one as a conflict copy.
const (
	maxSaveParts = 1 << 16
	maxSaveBytes = 4 << 30
)

// GetSave returns the staged save of the set with leaseKey, or nil.
func (v SaveView) GetSave(leaseKey namespace.Key) *api.StagedSave {
	return getRecord[api.StagedSave](v.View, joinKey(prefixSave, leaseKey))
}

// GetPart returns a part of the staged save of leaseKey, or nil.
func (v SaveView) GetPart(leaseKey namespace.Key, index uint32) *api.CommitRequest {
	return getRecord[api.CommitRequest](v.View, formatPartKey(leaseKey, index))
}

func formatPartKey(leaseKey namespace.Key, index uint32) string {
	return joinNumber(joinKey(prefixSavePart, leaseKey), uint64(index))
}

// ListDecided returns the saves that the leader must complete.
func (v SaveView) ListDecided() (saves []*api.StagedSave) {
	scanRecords(v.View, prefixSave, prefixSave, func(_ string, save *api.StagedSave) bool {
		if isDecided(save) {
			saves = append(saves, save)
		}
		return true
	})
	return saves
}

// HasVersion6Log reports whether a command of the control version that has staged saves has been applied.
func (v SaveView) HasVersion6Log() bool { return v.getShard().HasNtfsFolding }

func isDecided(save *api.StagedSave) bool { return save.GetRequester() != nil }

// HasMark reports whether a decided save is changing a directory.
func (v SaveView) HasMark(directoryID string) (isFound bool) {
	v.scanKeys(joinParts(prefixName, directoryID)+namespace.SaveMarkPrefix, func(string) bool {
		isFound = true
		return false
	})
	return isFound
}

// saveTable stages the parts of saves, and marks their directories while the leader commits them; see api.SavePart.
type saveTable struct {
	*change
	names *nameTable
}

// isLeaseNeeded reports whether a grant of key to the requester must wait for a decided save. That is so for its lease key,
// and for a revocation in one of its directories.
func (t *saveTable) isLeaseNeeded(key namespace.Key) bool {
	if t.shard.StagedSaveCount+t.shard.MarkedSaveCount == 0 {
		return false
	}
	held, isHeld := lease.Find(t, key)
	if isHeld && !t.IsExpired(held.Holder) {
		return false
	}
	return isDecided(t.Saves().GetSave(key)) || isHeld && t.Saves().HasMark(key.DirectoryID)
}

func (t *saveTable) checkLease(ref *api.LeaseRef) *api.HubError {
	if err := t.checkEpoch(); err != nil {
		return err
	}
	if t.GetSession(t.holder).GetHasUnconfirmedFences() {
		return NewUnconfirmedFencesError(t.holder.Office)
	}
	if key := namespace.DecodeKey(ref.Key); !lease.IsCurrent(t, key, t.holder, ref.Fence) {
		return NewError(api.HubError_STALE_FENCE, "fence %d is not the current one of %q", ref.Fence, key)
	}
	return nil
}

func (t *saveTable) stagePart(request *api.CommitRequest) *api.HubError {
	part, leaseKey := request.Part, namespace.DecodeKey(request.Part.Lease.Key)
	if err := t.checkLease(part.Lease); err != nil {
		return err
	}
	if ListContents(request) != nil {
		if err := t.checkGeneration(t.requester.CollectionGeneration); err != nil {
			return err
		}
	}
	save := t.Saves().GetSave(leaseKey)
	isKnown := save.GetId() == part.SaveId
	if isKnown && part.Index < save.PartCount || t.GetOutcome(t.holder.Office, part.SaveId) != nil {
		return nil
	}
	if t.result.IsBlocked = isDecided(save); t.result.IsBlocked {
		return nil
	}
	if !isKnown {
		save = &api.StagedSave{Id: part.SaveId, LeaseKey: part.Lease.Key, CollectionGeneration: t.shard.CollectionGeneration, User: request.Mutations[0].User}
	}
	if part.Index != save.PartCount {
		return NewError(api.HubError_NOT_FOUND, "save %s has %d parts, so it cannot take one with index %d", save.Id, save.PartCount, part.Index)
	}
	save.PartCount, save.ByteCount = save.PartCount+1, save.ByteCount+uint64(proto.Size(request))
	if save.PartCount > maxSaveParts || save.ByteCount > maxSaveBytes {
		return NewError(api.HubError_INVALID, "save %s exceeds the limit of %d parts or %d bytes", save.Id, maxSaveParts, uint64(maxSaveBytes))
	}
	if !isKnown {
		t.dropUndecidedSave(leaseKey)
		t.shard.StagedSaveCount++
	}
	t.putRecord(formatPartKey(leaseKey, part.Index), request)
	t.putRecord(joinKey(prefixSave, leaseKey), save)
	return nil
}

func (t *saveTable) decideSave(request *api.DecideSaveRequest) *api.HubError {
	leaseKey := namespace.DecodeKey(request.Lease.Key)
	save := t.Saves().GetSave(leaseKey)
	if save.GetId() == request.SaveId && isDecided(save) || t.GetOutcome(t.holder.Office, request.SaveId) != nil {
		return nil
	}
	if err := t.checkLease(request.Lease); err != nil {
		return err
	}
	if save.GetId() != request.SaveId || save.PartCount != request.PartCount {
		return NewError(api.HubError_NOT_FOUND, "%q has no staged save %s with %d parts", leaseKey, request.SaveId, request.PartCount)
	}
	if save.CollectionGeneration != t.shard.CollectionGeneration {
		return NewError(api.HubError_NOT_FOUND, "garbage collection has advanced since save %s was staged", save.Id)
	}
	if save.Requester, save.RevocationCursors = t.requester, request.RevocationCursors; t.command.FormatVersion >= SharedCommitTimeVersion {
		save.DecisionTime = t.command.Time
	}
	t.putRecord(joinKey(prefixSave, leaseKey), save)
	t.result.DecidedSave = save
	return nil
}

func (t *saveTable) advanceSave(step *api.SaveStep) *api.HubError {
	save := step.Save
	hasEnded := t.GetOutcome(t.holder.Office, save.Id) != nil
	isMarked := t.getName(namespace.GetSaveMarkKey(step.DirectoryIds[0], namespace.DecodeKey(save.LeaseKey))).Head.Announced
	switch {
	case hasEnded && !step.IsEnd:
		return NewError(api.HubError_STALE_FENCE, "save %s has ended", save.Id)
	case hasEnded:
	case step.IsEnd:
		if isMarked {
			t.setMarks(step, false)
			t.shard.MarkedSaveCount--
		}
		if t.containsDirectory(save.LeaseKey.DirectoryId) {
			t.deleteSave(save)
		}
		t.putOutcome(save.Id, &api.OutcomeRecord{CommittedCount: step.CommittedCount, Refusal: step.Refusal})
		t.result.FinishedID = save.Id
	case !isMarked:
		if count, cursor := t.GetSession(t.holder).GetRevocationCount(), save.RevocationCursors[t.machine.Shard]; count != cursor {
			return NewError(api.HubError_STALE_FENCE, "the lease session has %d revocations, but save %s knows %d", count, save.Id, cursor)
		}
		t.setMarks(step, true)
		t.shard.MarkedSaveCount++
	}
	return nil
}

func (t *saveTable) setMarks(step *api.SaveStep, isMarked bool) {
	t.result.HasAnnouncement = true // readers also wait for the end of a mark
	for _, directoryID := range step.DirectoryIds {
		t.names.updateHead(namespace.GetSaveMarkKey(directoryID, namespace.DecodeKey(step.Save.LeaseKey)), func(record *api.NameRecord) {
			record.Head.Announced, record.Head.User = isMarked, step.Save.User
		})
	}
}

// dropUndecidedSave follows the end of the lease on leaseKey, and precedes another save of its set.
func (t *saveTable) dropUndecidedSave(leaseKey namespace.Key) {
	if t.shard.StagedSaveCount == 0 {
		return
	}
	if save := t.Saves().GetSave(leaseKey); save != nil && !isDecided(save) {
		t.deleteSave(save)
	}
}

func (t *saveTable) deleteSave(save *api.StagedSave) {
	leaseKey := namespace.DecodeKey(save.LeaseKey)
	for index := range save.PartCount {
		t.deleteKey(formatPartKey(leaseKey, index))
	}
	t.deleteKey(joinKey(prefixSave, leaseKey))
	t.shard.StagedSaveCount--
}
