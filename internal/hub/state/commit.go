package state

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// ListMutationKeys returns the distinct keys of mutations in order.
func ListMutationKeys(mutations []*api.Mutation) []namespace.Key {
	var keys []namespace.Key
	for _, mutation := range mutations {
		if key := namespace.DecodeKey(mutation.Key); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// committer applies each commit group at most once.
type committer struct {
	*change
	names        *nameTable
	leases       *leaseTable
	copies       *copyWriter
	directories  *directoryTable
	epochs       *epochCopier
	restrictions *restrictor
	collector    *collector
}

func (c *committer) commitGroup(command *api.CommitCommand) *api.HubError {
	request := command.Request
	keys := ListMutationKeys(request.Mutations)
	outcome := c.GetOutcome(c.holder.Office, request.OperationId)
	if outcome == nil {
		if err := c.checkEpoch(); err != nil && !request.Salvaged && !request.IsStaged {
			return err
		}
		if err := c.collector.checkVerified(request); err != nil {
			return err
		}
		if err := c.checkTreesAreDescribed(request); err != nil && !command.Reject {
			return err
		}
		if err := c.checkDirectoryGeneration(request); err != nil && command.PreviousEpoch == nil {
			return err
		}
		apply := func() { outcome = c.applyGroup(request, selectVerdict(command.Reject)).outcome }
		if command.PreviousEpoch != nil {
			apply = func() { outcome = c.epochs.keepPreviousEpoch(command) }
		}
		if c.blockIfLocked(keys...) || c.names.runBehindBarrier(apply) == nil {
			return nil
		}
		c.putOutcome(request.OperationId, outcome)
	}
	c.result.Commit = &api.CommitResponse{Rejected: outcome.Rejected, AppliedWhole: outcome.AppliedWhole}
	for _, key := range outcome.Copies {
		keys = append(keys, namespace.DecodeKey(key))
	}
	for index, key := range keys {
		c.result.Commit.Entries = append(c.result.Commit.Entries, c.names.getCurrentEntry(key))
		if index == 0 || key.DirectoryID != keys[index-1].DirectoryID {
			c.names.reportRestoration(key.DirectoryID)
		}
	}
	return nil
}

// verdict is what the coordinator of a group knows of its other shard.
type verdict int

const (
	verdictOpen        verdict = iota // there is none, or it can accept its part
	verdictUncontested                // the group is rejected, and nobody contests the other part
	verdictContested                  // the group is rejected, and the other part may not take effect
)

func selectVerdict(isContested bool) verdict {
	if isContested {
		return verdictContested
	}
	return verdictOpen
}
