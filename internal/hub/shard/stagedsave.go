package shard

import (
	"maps"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/state"
)

// saveStepTimeout bounds one attempt of a step of a decided save, such as the commit of a part.
const saveStepTimeout = time.Minute

// saveRunner completes the saves in parts that this shard has decided; see api.DecideSaveRequest.
type saveRunner struct {
	*term
	transactions *transactionTable
	readers      *readerTable
	proposer     *proposer
}

func (r *saveRunner) decideSave(c *call, request *api.DecideSaveRequest) (*api.DecideSaveResponse, *api.HubError) {
	if _, err := r.proposer.executeCommand(c, &api.ShardCommand{Body: &api.ShardCommand_DecideSave{DecideSave: request}}); err != nil {
		return nil, err
	}
	var outcome *api.OutcomeRecord
	err := r.transactions.retryWhileBlocked(c, func() (bool, *api.HubError) {
		err := c.readState(func(view state.View) { outcome = view.GetOutcome(c.holder.Office, request.SaveId) })
		return outcome == nil && err == nil, err
	})
	return &api.DecideSaveResponse{CommittedCount: outcome.GetCommittedCount(), Refusal: outcome.GetRefusal()}, err
}

// advanceSave returns once the archive has step, and the connected offices have its marks.
func (r *saveRunner) advanceSave(c *call, step *api.SaveStep) *api.HubError {
	result, err := r.proposer.executeCommand(c, &api.ShardCommand{Body: &api.ShardCommand_AdvanceSave{AdvanceSave: step}})
	if err == nil && !step.IsEnd {
		_, err = r.readers.awaitBarrier(c, result.Position)
	}
	if err != nil {
		return err
	}
	return c.awaitArchive()
}

// startSave starts a task that ends with save, or with the term. Every step is idempotent, so the next leader starts again.
func (r *saveRunner) startSave(save *api.StagedSave) {
	run := &saveRun{term: r.term, save: save, leaseKey: namespace.DecodeKey(save.LeaseKey)}
	r.Scheduler.Go(func() {
		if run.retryStep((*call).awaitArchive) && run.retryStep(run.listDirectories) {
			if committedCount, isEnded := run.commitParts(); isEnded {
				run.endSave(committedCount)
			}
		}
	})
}

// saveRun is the work of one leader on one decided save.
type saveRun struct {
	*term
	save         *api.StagedSave
	leaseKey     namespace.Key
	directoryIDs map[uint32][]string // by shard
	refusal      string              // see api.DecideSaveResponse
}

// retryStep repeats step until it succeeds. It returns false if the term ends first.
func (r *saveRun) retryStep(step func(*call) *api.HubError) bool {
	for {
		err := step(r.newCall(r.save.Requester, saveStepTimeout))
		if err == nil {
			return true
		}
		if err.Code != api.HubError_UNAVAILABLE {
			r.Logger.Error("a step of a save in parts has failed, and is repeated", "name", r.leaseKey.String(), "code", err.Code, "cause", err.Message)
		}
		if !r.sleepWhileLeading(resolveInterval) {
			return false
		}
	}
}

func (r *saveRun) readPart(index uint32) (part *api.CommitRequest, err *api.HubError) {
	err = r.readState(func(view state.View) { part = view.Saves().GetPart(r.leaseKey, index) })
	if err == nil && part.GetPart().GetSaveId() != r.save.Id { // a later leader has ended the save
		return nil, errRetry
	}
	return part, err
}

func (r *saveRun) listDirectories(c *call) *api.HubError {
	isChanged := map[string]bool{r.leaseKey.DirectoryID: true}
	for index := range r.save.PartCount {
		part, err := r.readPart(index)
		if err != nil {
			return err
		}
		for _, mutation := range part.Mutations {
			isChanged[mutation.Key.DirectoryId] = true
		}
	}
	r.directoryIDs = map[uint32][]string{}
	for _, directoryID := range slices.Sorted(maps.Keys(isChanged)) {
		shard := c.selectShard(directoryID)
		r.directoryIDs[shard] = append(r.directoryIDs[shard], directoryID)
	}
	return nil
}

func (r *saveRun) sendSteps(c *call, shards []uint32, isEnd bool, committedCount uint32) *api.HubError {
	_, err := c.callShards(shards, func(shard uint32) *api.ForwardRequest {
		step := &api.SaveStep{Save: r.save, DirectoryIds: r.directoryIDs[shard], IsEnd: isEnd, CommittedCount: committedCount, Refusal: r.refusal}
		return &api.ForwardRequest{Body: &api.ForwardRequest_AdvanceSave{AdvanceSave: step}}
	})
	return err
}

// commitParts returns the number of parts with an outcome. isEnded is false if the term has ended first.
//
// The shards check the whole set for the first part, so the others follow only if that one changes a head. Otherwise it is contested,
// or an earlier save has committed it, and the office describes the set anew.
func (r *saveRun) commitParts() (committedCount uint32, isEnded bool) {
	isMarked, hasEffect, hasOutcome := false, false, true
	isEnded = r.retryStep(func(c *call) *api.HubError {
		err := r.sendSteps(c, slices.Sorted(maps.Keys(r.directoryIDs)), false, 0)
		if isMarked = err == nil; err.GetCode() == api.HubError_STALE_FENCE {
			return nil
		}
		return err
	})
	for isEnded && isMarked && hasOutcome && committedCount < r.save.PartCount {
		isEnded = r.retryStep(func(c *call) *api.HubError {
			part, err := r.readPart(committedCount)
			switch {
			case err != nil:
			case committedCount == 0 || hasEffect:
				part.MustTakeEffect, part.CommitTime = committedCount > 0, r.save.DecisionTime
				var heads []*api.Entry
				if heads, err = r.commitOrRefuse(c, part); err == nil && committedCount == 0 && heads != nil {
					hasEffect, err = r.hasChangedMember(c, part, heads)
				}
				hasOutcome = heads != nil
			default:
				hasOutcome, err = findOutcome(c, part)
			}
			return err
		})
		if hasOutcome {
			committedCount++
		}
	}
	return committedCount, isEnded
}

func commitPart(c *call, part *api.CommitRequest) (*api.CommitResponse, *api.HubError) {
	part.Part, part.IsStaged = nil, true
	for _, set := range part.FileSets {
		set.RequiresTree = false // the marks keep the leases that the office knew of
	}
	response, err := c.callShard(ListCommitShards(part, c.Machine.ShardCount)[0], &api.ForwardRequest{
		Body: &api.ForwardRequest_Request{Request: &api.HubRequest{Body: &api.HubRequest_Commit{Commit: part}}},
	})
	return response.GetResponse().GetCommit(), err
}

// commitOrRefuse returns the heads of the names of part once that has an outcome. It returns none, and sets r.refusal, if part can never commit.
//
// A staged part is valid and fits in the log, but the trees of its sets may not. A part that must take effect does without them.
func (r *saveRun) commitOrRefuse(c *call, part *api.CommitRequest) (heads []*api.Entry, err *api.HubError) {
	outcome, refusal := commitPart(c, part)
	if isPermanent(refusal) && part.MustTakeEffect {
		part.FileSets = nil
		outcome, refusal = commitPart(c, part)
	}
	if !isPermanent(refusal) {
		return outcome.GetEntries(), refusal
	}
	r.Logger.Error("the hub refuses a part of a save", "name", r.leaseKey.String(), "code", refusal.Code, "cause", refusal.Message)
	if hasOutcome, err := findOutcome(c, part); err != nil {
		return nil, err
	} else if hasOutcome { // a step after the commit has failed, which the office's own request repeats
		return collectEntries(c, "", state.ListMutationKeys(part.Mutations))
	}
	r.refusal = refusal.Message
	return nil, nil
}

func isPermanent(err *api.HubError) bool {
	return err != nil && err.Code != api.HubError_UNAVAILABLE && err.Code != api.HubError_BUSY
}

// hasChangedMember reports whether the office has changed one of the names of the first part, other than a companion, since its
// directory was marked. After a change of leader, that may also be the work of a later part.
func (r *saveRun) hasChangedMember(c *call, part *api.CommitRequest, heads []*api.Entry) (bool, *api.HubError) {
	isMember := map[namespace.Key]bool{}
	var markKeys []namespace.Key
	for _, mutation := range part.Mutations {
		isMember[namespace.DecodeKey(mutation.Key)] = !mutation.Companion
		markKeys = append(markKeys, namespace.GetSaveMarkKey(mutation.Key.DirectoryId, r.leaseKey))
	}
	marks, err := collectEntries(c, "", slices.Compact(markKeys))
	markPositions := map[string]uint64{}
	for _, mark := range marks {
		markPositions[mark.Key.DirectoryId] = mark.Position
	}
	return slices.ContainsFunc(heads, func(head *api.Entry) bool {
		return isMember[namespace.DecodeKey(head.Key)] && head.User.GetOffice() == c.holder.Office && head.Position > markPositions[head.Key.DirectoryId]
	}), err
}

// findOutcome reports whether the hub has recorded an outcome for part.
func findOutcome(c *call, part *api.CommitRequest) (bool, *api.HubError) {
	response, err := c.callShard(c.selectShard(part.Mutations[0].Key.DirectoryId), &api.ForwardRequest{
		Body: &api.ForwardRequest_FindOperationId{FindOperationId: part.OperationId},
	})
	return response.GetHasOutcome(), err
}

// endSave ends this shard last, because it keeps the save and its lease key.
func (r *saveRun) endSave(committedCount uint32) {
	otherShards := slices.DeleteFunc(slices.Sorted(maps.Keys(r.directoryIDs)), func(shard uint32) bool { return shard == r.Machine.Shard })
	for _, shards := range [][]uint32{otherShards, {r.Machine.Shard}} {
		if !r.retryStep(func(c *call) *api.HubError { return r.sendSteps(c, shards, true, committedCount) }) {
			return
		}
	}
}
