package shard

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/testing/sim/simsched"
)

func TestPollsOfADeadConnectionAreRemoved(t *testing.T) {
	world := simsched.NewWorld(1)
	defer world.Close()
	q := &recallQueue{changed: world.Root().NewCond(&sync.Mutex{})}
	addPoll := func(waitStart time.Duration, followsFailure bool) (waitStarts []time.Duration) {
		q.addPoll(&call{waitStart: waitStart}, followsFailure)
		for _, poll := range q.polls {
			waitStarts = append(waitStarts, poll.waitStart)
		}
		return waitStarts
	}
	addPoll(20, false)
	require.Equal(t, []time.Duration{10, 20}, addPoll(10, false), "an old poll that reaches a new leader late is not the newest")
	require.Equal(t, []time.Duration{20, 21}, addPoll(21, false))
	require.Equal(t, []time.Duration{20, 21}, addPoll(11, true))
	require.Equal(t, []time.Duration{30}, addPoll(30, true))
}
