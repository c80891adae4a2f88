package sim_test

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/testing/sim"
)

const (
	fixedSeedCount   = 40
	focusedSeedCount = 10
)

func TestFixedSeedsKeepThePromises(t *testing.T) {
	var seeds []uint64
	for seed := range uint64(fixedSeedCount) {
		seeds = append(seeds, seed)
	}
	for offset := range uint64(focusedSeedCount) {
		seeds = append(seeds, sim.FirstRestoreSeed+offset, sim.FirstFileSetSeed+offset, sim.FirstUncooperativeSeed+offset, sim.FirstAuxiliaryNameSeed+offset,
			sim.FirstSharedModelSeed+offset)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := sim.Run(seed, sim.BuiltInPolicy, nil)
			require.Nil(t, result.Violation, "replay with: go run ./cmd/leasefs-sim trace %d", seed)
			require.Positive(t, result.Counts["saves"])
		})
	}
}

func TestPromisesHoldWithoutKnowledgeOfApplications(t *testing.T) {
	for _, policy := range []sim.Policy{sim.EmptyPolicy, sim.RandomPolicy} {
		for offset := range uint64(focusedSeedCount) {
			for _, seed := range []uint64{offset, sim.FirstFileSetSeed + offset, sim.FirstUncooperativeSeed + offset} {
				t.Run(fmt.Sprint(policy, "/", seed), func(t *testing.T) {
					t.Parallel()
					result := sim.Run(seed, policy, nil)
					require.Nil(t, result.Violation, "replay with: go run ./cmd/leasefs-sim trace --policy %s %d", policy, seed)
					require.Positive(t, result.Counts["saves"])
				})
			}
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			for _, policy := range []sim.Policy{sim.BuiltInPolicy, sim.RandomPolicy} {
				require.Equal(t, sim.Run(seed, policy, nil), sim.Run(seed, policy, io.Discard))
			}
		})
	}
}
