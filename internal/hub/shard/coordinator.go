package shard

import (
	"cmp"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/hub/state"
)

// coordinator runs the two-phase commit of this shard's calls, and asks other coordinators about the parts that this shard has prepared.
type coordinator struct {
	*term
	transactions *transactionTable
	proposer     *proposer

	coordinating map[string]bool // the transactions that a call may still commit
}

// runTransaction coordinates one attempt. It prepares shards in ascending order, which rules out
// deadlocks, and commits if all vote PREPARED and approve returns nil. Otherwise it returns the first
// other vote. If the call fails at any step, the participants learn the decision by asking.
func (o *coordinator) runTransaction(
	c *call,
	shards []uint32,
	newPart func(shard uint32) *api.TransactionPart,
	approve func(*api.TransactionDecision) *api.HubError,
) (api.PrepareResult_Vote, *api.HubError) {
	decision := &api.TransactionDecision{TransactionId: identifier.Generate(c.Scheduler), Committed: true}
	o.setCoordinating(decision.TransactionId, true)
	defer o.setCoordinating(decision.TransactionId, false)
	var prepareTime, saveTime int64
	for _, shard := range shards {
		part := newPart(shard)
		part.TransactionId, part.Coordinator = decision.TransactionId, c.Machine.Shard
		response, err := c.callShard(shard, &api.ForwardRequest{Body: &api.ForwardRequest_Prepare{Prepare: part}})
		if vote := response.GetPrepare().GetVote(); vote != api.PrepareResult_PREPARED {
			abortTransaction(c, decision)
			return vote, err
		}
		decision.Participants = append(decision.Participants, shard)
		prepareTime, saveTime = max(prepareTime, response.Prepare.Time), part.GetCommit().GetCommitTime()
		if response.Prepare.Directory != nil {
			decision.Directory = response.Prepare.Directory
		}
	}
	if err := approve(decision); err != nil {
		abortTransaction(c, decision)
		return api.PrepareResult_VOTE_UNSPECIFIED, err
	}
	if c.requester.GetControlVersion() >= state.SharedCommitTimeVersion {
		decision.CommitTime = cmp.Or(saveTime, max(prepareTime, c.Scheduler.WallTime().UnixNano()))
	}
	result, err := o.proposer.executeCommand(c, &api.ShardCommand{Body: &api.ShardCommand_Decide{Decide: decision}})
	if err != nil || !result.Decision.Committed {
		return api.PrepareResult_VOTE_UNSPECIFIED, errRetry
	}
	return api.PrepareResult_COMPLETED, finishParticipants(c, decision)
}

func (o *coordinator) setCoordinating(transactionID string, isCoordinating bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.coordinating[transactionID] = true; !isCoordinating {
		delete(o.coordinating, transactionID)
	}
}

// abortTransaction needs no recorded decision, because the commit has not been proposed and never will be.
// A participant that it does not reach asks the coordinator.
func abortTransaction(c *call, prepared *api.TransactionDecision) {
	_ = finishParticipants(c, &api.TransactionDecision{TransactionId: prepared.TransactionId, Participants: prepared.Participants})
}

func finishParticipants(c *call, decision *api.TransactionDecision) *api.HubError {
	// The entry that records a commit also applies the coordinator's part.
	shards := slices.DeleteFunc(slices.Clone(decision.Participants), func(shard uint32) bool {
		return decision.Committed && shard == c.Machine.Shard
	})
	_, err := c.callShards(shards, func(uint32) *api.ForwardRequest {
		return &api.ForwardRequest{Body: &api.ForwardRequest_Finish{Finish: decision}}
	})
	return err
}

// resolveTransaction aborts a transaction that is undecided although no call coordinates it any more.
func (o *coordinator) resolveTransaction(c *call, transactionID string) (*api.TransactionDecision, *api.HubError) {
	var decision *api.TransactionDecision
	if err := c.readState(func(view state.View) { decision = view.Transactions().GetDecision(transactionID) }); err != nil {
		return nil, err
	}
	o.mutex.Lock()
	isCoordinating := o.coordinating[transactionID]
	o.mutex.Unlock()
	if decision.GetCommitted() {
		return decision, c.awaitArchive()
	}
	if decision != nil || isCoordinating {
		return decision, nil
	}
	result, err := o.proposer.executeCommand(c, &api.ShardCommand{Body: &api.ShardCommand_Decide{Decide: &api.TransactionDecision{TransactionId: transactionID}}})
	if err != nil {
		return nil, err
	}
	return result.Decision, nil
}

func (o *coordinator) startResolutionsLocked(now time.Duration) {
	for _, prepared := range o.transactions.beginResolutionsLocked(now) {
		o.Scheduler.Go(func() {
			// After any failure the transaction is still prepared, and is resolved again.
			c := o.newCall(nil, backgroundTimeout)
			response, _ := c.callShard(prepared.coordinator, &api.ForwardRequest{
				Body: &api.ForwardRequest_ResolveTransactionId{ResolveTransactionId: prepared.id},
			})
			if response.Decision != nil {
				_, _ = o.proposer.executeCommand(c, &api.ShardCommand{Body: &api.ShardCommand_Finish{Finish: response.Decision}})
			}
			o.transactions.endResolution(prepared)
		})
	}
}
