package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/net/wire"
)

// change is what the components share during one log entry: the store, the command, the shard's record and the result.
// It refers to no component.
type change struct {
	View
	machine   Machine
	store     undoStore
	command   *api.ShardCommand
	requester *api.Requester
	holder    lease.Holder // of requester
	shard     *api.ShardRecord
	result    Result

	isResent       bool            // the entry repeats an outcome that a restore has lost
	groupMutations []*api.Mutation // of the commit group that is being applied
}

func (c *change) setRequester(requester *api.Requester) {
	c.requester, c.holder = requester, lease.DecodeHolder(requester)
}

func (c *change) putRecord(key string, record proto.Message) {
	c.setValue(key, wire.MustMarshal(record))
}

func (c *change) setValue(key string, value []byte) { c.store.Set(key, value) }

func (c *change) deleteKey(key string) { c.store.Delete(key) }

// isLocked is IsLocked without reads in the usual case.
func (c *change) isLocked(key namespace.Key) bool {
	return c.shard.PreparedCount > 0 && c.IsLocked(key)
}

// blockIfLocked marks the command as blocked if one of keys is locked.
func (c *change) blockIfLocked(keys ...namespace.Key) bool {
	c.result.IsBlocked = slices.ContainsFunc(keys, c.isLocked)
	return c.result.IsBlocked
}

func (c *change) containsDirectory(directoryID string) bool {
	return namespace.SelectShard(directoryID, c.machine.ShardCount) == c.machine.Shard
}

// deriveLocalDirectoryID returns an ID that belongs to this shard.
func (c *change) deriveLocalDirectoryID(seed string) string {
	return namespace.DeriveDirectoryIDInShard(seed, c.machine.Shard, c.machine.ShardCount)
}

// AllocateFence implements lease.Table.
func (c *change) AllocateFence() uint64 {
	c.shard.LastFence++
	return c.shard.LastFence
}

// precedesRestore reports whether fence was granted by a hub that has since been lost.
func (c *change) precedesRestore(fence uint64) bool {
	return fence != 0 && fence < c.shard.RestoreFence
}

func (c *change) putOutcome(operationID string, outcome *api.OutcomeRecord) {
	c.putRecord(joinParts(prefixOutcome, c.holder.Office, operationID), outcome)
}
