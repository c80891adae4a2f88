package fsck

import (
	"leasefs/api"
	"leasefs/internal/hub/state"
	"leasefs/internal/storage/kv"
)

// shardCopy is the temporary copy of one shard's archived state. It implements state.Store.
type shardCopy struct {
	kv.PrefixReader
	store kv.Store
}

func (s shardCopy) Set(key string, value []byte) {
	s.store.Apply([]kv.Write{{Key: s.Prefix + key, Value: value}})
}

func (s shardCopy) Delete(key string) { s.store.Apply([]kv.Write{{Key: s.Prefix + key, Delete: true}}) }

// finishTransactions applies each coordinator's decision to the shards that were archived before they had received it,
// as a restored hub does. An undecided transaction has changed no name. shards lacks the unreadable shards.
func finishTransactions(shards map[uint32]shardCopy, shardCount uint32) {
	for shard, participant := range shards {
		machine := state.Machine{Shard: shard, ShardCount: shardCount, FeedBytes: state.DefaultFeedBytes}
		for _, prepared := range state.NewView(participant).Transactions().ListPrepared() {
			coordinator, isReadable := shards[prepared.Part.Coordinator]
			if !isReadable {
				continue
			}
			if decision := state.NewView(coordinator).Transactions().GetDecision(prepared.Part.TransactionId); decision != nil {
				machine.Apply(participant, state.EncodeCommand(&api.ShardCommand{Body: &api.ShardCommand_Finish{Finish: decision}}))
			}
		}
	}
}
