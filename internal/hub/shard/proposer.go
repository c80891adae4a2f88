package shard

import (
	"cmp"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/admission"
	"leasefs/internal/hub/state"
)

// The limits on the names in the commands that are being replicated or applied. The two classes wait
// separately, so a backlog delays an open by at most maxBackgroundCost mutations. See journal/hub-admission.md.
const (
	maxForegroundCost = 1024
	maxBackgroundCost = 32
)

// maxCommitWait bounds the wait for this node's clock to reach a commit time that another node's clock has given.
const maxCommitWait = 100 * time.Millisecond

// proposer admits commands to the log, and repeats those that a transaction or an announcement blocks.
type proposer struct {
	*term
	recalls                *recallTable
	transactions           *transactionTable
	readers                *readerTable
	foreground, background *admission.Gate
	deferCommit            func() // may be nil
}

func newProposer(t *term, recalls *recallTable, transactions *transactionTable, readers *readerTable, deferCommit func()) *proposer {
	return &proposer{
		term: t, recalls: recalls, transactions: transactions, readers: readers, deferCommit: deferCommit,
		foreground: admission.NewGate(t.Scheduler, maxForegroundCost), background: admission.NewGate(t.Scheduler, maxBackgroundCost),
	}
}

// selectGate returns nil for the commands that keep sessions alive, release leases or end transactions.
// Other offices depend on those, so they never wait.
func (p *proposer) selectGate(command *api.ShardCommand) (gate *admission.Gate, cost int) {
	if acquire := command.GetAcquire(); acquire != nil {
		return p.foreground, 1 + len(acquire.OptionalNames)
	}
	if command.GetStoreReferences() != nil {
		return p.background, 1
	}
	mutations := cmp.Or(command.GetCommit().GetRequest(), command.GetPrepare().GetCommit(), command.GetStagePart()).GetMutations()
	if mutations == nil {
		return nil, 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if slices.ContainsFunc(mutations, func(m *api.Mutation) bool { return p.recalls.isContendedLocked(namespace.DecodeKey(m.Key)) }) {
		return p.foreground, len(mutations) // an open waits for this commit
	}
	return p.background, len(mutations)
}

// proposeWhenAdmitted blocks until command has been applied.
func (p *proposer) proposeWhenAdmitted(c *call, command *api.ShardCommand) (*state.Result, *api.HubError) {
	if gate, cost := p.selectGate(command); gate != nil {
		if err := gate.Admit(c.holder.Office, cost, c.getRemainingTime()); err != nil {
			return nil, state.NewError(api.HubError_UNAVAILABLE, "shard %d is overloaded: %v", c.Machine.Shard, err)
		}
		defer gate.Release(cost)
		if gate == p.background && p.deferCommit != nil {
			p.deferCommit()
		}
	}
	if wait := time.Duration(state.GetSharedCommitTime(command) - c.Scheduler.WallTime().UnixNano()); wait > 0 && wait <= maxCommitWait {
		c.Scheduler.Sleep(wait)
	}
	command.Time = c.Scheduler.WallTime().UnixNano()
	applied, err := c.group.Propose(state.EncodeCommand(command), c.raftTerm, c.getRemainingTime())
	if err != nil {
		_, hubError := ConvertRaftError(err)
		return nil, hubError
	}
	return applied.(*state.Result), nil
}

// executeCommand commits command on behalf of the requester, and returns its result or its error.
func (p *proposer) executeCommand(c *call, command *api.ShardCommand) (result *state.Result, err *api.HubError) {
	command.Requester = c.requester
	err = p.transactions.retryWhileBlocked(c, func() (bool, *api.HubError) {
		if result, err = p.proposeWhenAdmitted(c, command); err != nil {
			return false, err
		}
		return result.IsBlocked, result.Error
	})
	if err == nil {
		err = c.awaitArchiveIfShared(command, result)
	}
	return result, err
}

// executeBehindBarrier is executeCommand for a command that may create names. The names that are known
// to be announced at position are waited for first, which saves a log entry.
func (p *proposer) executeBehindBarrier(c *call, command *api.ShardCommand, position uint64) (*state.Result, *api.HubError) {
	for {
		var err *api.HubError
		if command.BarrierPosition, err = p.readers.awaitBarrier(c, position); err != nil {
			return nil, err
		}
		result, err := p.executeCommand(c, command)
		if err != nil || result.Announced == nil {
			return result, err
		}
		command.AnnouncedKeys = append(command.AnnouncedKeys, result.Announced...)
		position = result.Position
	}
}
