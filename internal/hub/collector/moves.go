package collector

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// maxCommandMoves keeps a log entry short, because commits wait behind it.
const maxCommandMoves = 128

// RecordHistoricalMoves does the part of a round that an upgrade should not wait for. It reports whether every shard was ready for it.
func (c *Collector) RecordHistoricalMoves(ctx context.Context) (isComplete bool, err error) {
	ledger, err := readLedger(ctx, c.config.Store)
	if err != nil || ledger.isSweeping {
		return false, err
	}
	return c.recordHistoricalMoves(ctx, ledger.getGeneration())
}

// recordHistoricalMoves records both halves of each rename that a filer before revision 2 has committed. Such a rename
// left no trace under its source if another file took that name in the same commit.
func (c *Collector) recordHistoricalMoves(ctx context.Context, generation uint64) (isComplete bool, err error) {
	isComplete = true
	request := &api.CollectionRequest{Step: &api.CollectionRequest_FindUnrecordedMoves{FindUnrecordedMoves: true}}
	for shard := range c.config.ShardCount {
		if err := c.runStep(ctx, shard, request, func(page *api.CollectionResponse) error {
			isComplete = isComplete && page.HasLineage
			departures := make([][]*api.NamedMove, c.config.ShardCount)
			for _, arrival := range page.UnrecordedMoves {
				departure := proto.CloneOf(arrival)
				departure.Key, departure.Move.Key, departure.Move.IsArrival = arrival.Move.Key, arrival.Key, false
				sourceShard := namespace.SelectShard(departure.Key.DirectoryId, c.config.ShardCount)
				departures[sourceShard] = append(departures[sourceShard], departure)
			}
			for sourceShard, moves := range departures {
				if err := c.recordMoves(ctx, generation, uint32(sourceShard), moves); err != nil {
					return err
				}
			}
			return c.recordMoves(ctx, generation, shard, page.UnrecordedMoves) // last, because it ends the search for them
		}); err != nil {
			return false, fmt.Errorf("record the renames of shard %d: %w", shard, err)
		}
	}
	return isComplete, nil
}

func (c *Collector) recordMoves(ctx context.Context, generation uint64, shard uint32, moves []*api.NamedMove) error {
	for part := range slices.Chunk(moves, maxCommandMoves) {
		request := &api.CollectionRequest{Generation: generation, Step: &api.CollectionRequest_RecordMoves{RecordMoves: &api.NamedMoveList{Moves: part}}}
		if err := c.runStep(ctx, shard, request, func(page *api.CollectionResponse) error {
			if page.Count == 0 {
				return fmt.Errorf("no upgraded filer has reached shard %d yet", shard)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}
