package hub

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
)

var (
	planKey   = newRootKey("plan.dwg")
	rootShard = selectTestShard(namespace.RootID)
)

const hubLatency = 20 * time.Millisecond // forwarding and Raft commits, in virtual time

func TestHandOffTakesTwoRoundTripsAndCarriesLatestCommit(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds, perth := c.addOffice("leeds"), c.addOffice("perth")
		require.Less(t, c.measure(func() { leeds.acquire(planKey) }), 2*testOneWay+hubLatency)
		first := leeds.writeFile(planKey)
		require.Equal(t, first.Fence, leeds.acquire(planKey).Fence)

		appliedIndex := c.waitForLeader(rootShard).node.GroupStatuses()[rootShard].AppliedIndex
		var second *api.Grant
		require.Less(t, c.measure(func() { second = perth.acquire(planKey) }), 4*testOneWay+hubLatency)
		require.Equal(t, appliedIndex+1, c.waitForLeader(rootShard).node.GroupStatuses()[rootShard].AppliedIndex)
		require.Greater(t, second.Fence, first.Fence)
		require.Equal(t, first.Entry.VersionId, second.Entry.VersionId)
		require.True(t, second.Shared)
	})
}

func TestRefusalNamesUserAndLocksListWaiters(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds, perth := c.addOffice("leeds"), c.addOffice("perth")
		key := namespace.NewKey(leeds.makeDirectory(newRootKey("bridge")), "deck.dwg")
		leeds.writeFile(key)
		leeds.inUse[key] = true
		refusal := perth.requireError(api.HubError_BUSY, perth.newAcquire(key, 5*time.Second)).Refusal
		require.Equal(t, "leeds", refusal.User.Office)
		require.False(t, refusal.Unreachable)

		c.world.Sleep(2 * time.Second)
		listLocks := func(includeIdle bool) []*api.Lock {
			return perth.mustCall(&api.HubRequest{Body: &api.HubRequest_ListLocks{ListLocks: &api.ListLocksRequest{IncludeIdle: includeIdle}}}).ListLocks.Locks
		}
		require.Len(t, listLocks(true), 2)
		locks := listLocks(false)
		require.Len(t, locks, 1)
		require.Equal(t, "/bridge/deck.dwg", locks[0].Path)
		require.True(t, locks[0].InUse)

		delete(leeds.inUse, key)
		leeds.uploading[key], leeds.progress = true, &api.RecallProgress{RemainingBytes: 1000}
		response := perth.mustCall(perth.newAcquire(key, 10*time.Second)).Acquire
		require.True(t, response.Pending)
		require.EqualValues(t, 1000, listLocks(false)[0].Progress.RemainingBytes)
		require.Equal(t, "perth", listLocks(false)[0].Waiters[0].Office)
	})
}

func TestWaitersAreServedInOrderAcrossRetries(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		holder := c.addOffice("holder")
		holder.writeFile(planKey)
		holder.uploading[planKey] = true
		fences := make([]uint64, 4)
		var waits []func()
		for index := range fences {
			waiter := c.addOffice(fmt.Sprint("waiter", index))
			waits = append(waits, c.startTask(func() { fences[index] = waiter.acquireWithRetries(planKey).Fence }))
		}
		c.world.Sleep(5 * time.Second)
		delete(holder.uploading, planKey)
		for _, wait := range waits {
			wait()
		}
		require.IsIncreasing(t, fences)
	})
}

func TestSlowHolderAndFastGrantorNeverOverlap(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds, perth := c.addOffice("leeds"), c.addOffice("perth")
		leeds.machine.SetClockRate(0.9)
		for _, node := range c.nodes {
			node.machine.SetClockRate(1.1)
		}
		leeds.writeFile(planKey)
		c.world.Sleep(2 * time.Second)
		leeds.cut()
		for _, node := range c.nodes {
			node.machine.StepWallClock(24 * time.Hour)
		}
		refusal := perth.requireError(api.HubError_BUSY, perth.newAcquire(planKey, 5*time.Second)).Refusal
		require.True(t, refusal.Unreachable)
		require.InDelta(t, testWait-3*time.Second, refusal.AvailableIn, float64(time.Second))
		require.True(t, leeds.isLeaseValid(planKey))

		// A wait that covers the remaining time ends in a grant.
		require.Len(t, perth.mustCall(perth.newAcquire(planKey, time.Minute)).Acquire.Grants, 1)
		require.Greater(t, leeds.process.Now()-2*testOneWay, leeds.validUntil[rootShard])
	})
}

func TestOldHolderCommitAfterRegrantBecomesConflictCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds, perth := c.addOffice("leeds"), c.addOffice("perth")
		grant := leeds.writeFile(planKey)
		save := leeds.newSave(grant) // acknowledged under a valid lease, by a clock that then freezes
		leeds.machine.SetClockRate(0)
		leeds.cut()
		perth.acquireWithRetries(planKey)
		leeds.heal()
		leeds.machine.SetClockRate(1)

		require.True(t, leeds.commit(save).Rejected)
		require.Equal(t, grant.Entry.VersionId, perth.lookUp(planKey).VersionId)
		conflicts := perth.listConflicts()
		require.Len(t, conflicts, 1)
		require.Equal(t, "/plan (conflict, leeds, alice, 2027-01-08 0914).dwg", conflicts[0].CopyPath)
		require.Equal(t, "/plan.dwg", conflicts[0].OriginalPath)
		require.Equal(t, save.VersionId, perth.lookUp(namespace.DecodeKey(conflicts[0].Copy)).VersionId)

		perth.mustCall(&api.HubRequest{Body: &api.HubRequest_ResolveConflict{
			ResolveConflict: &api.ResolveConflictRequest{DirectoryId: namespace.RootID, Id: conflicts[0].Id},
		}})
		require.Empty(t, perth.listConflicts())
	})
}

func TestDeposedLeaderWithStalledDiskNeitherRenewsNorRevokes(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds, perth := c.addOffice("leeds"), c.addOffice("perth")
		grant := leeds.writeFile(planKey)
		leeds.inUse[planKey] = true
		stalled := c.waitForLeader(rootShard)
		stalled.stallEnd = c.world.Now() + 2*testWait
		stalled.changeCuts(1)
		require.Empty(t, leeds.sendTo(stalled, leeds.newHeartbeat(), 5*time.Second).Heartbeat.Shards)

		leeds.nodeIndex = 0
		for c.nodes[leeds.nodeIndex] == stalled {
			leeds.nodeIndex++
		}
		c.world.Sleep(2 * testWait)
		stalled.changeCuts(-1)
		c.world.Sleep(10 * time.Second)
		require.True(t, leeds.isLeaseValid(planKey))
		require.False(t, perth.requireError(api.HubError_BUSY, perth.newAcquire(planKey, 5*time.Second)).Refusal.Unreachable)
		require.Equal(t, grant.Fence, leeds.acquire(planKey).Fence)
	})
}

func TestFailoverWithShortenedTermNeverRegrantsEarly(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds, perth := c.addOffice("leeds"), c.addOffice("perth")
		leeds.writeFile(planKey)
		c.world.Sleep(2 * time.Second)
		c.config.LeaseTerm = 5 * time.Second
		c.restartAll()
		c.world.Sleep(8 * time.Second) // renewals with the short term must not cancel the long one
		leeds.cut()
		require.Greater(t, leeds.validUntil[rootShard]-leeds.process.Now(), 15*time.Second)
		perth.acquireWithRetries(planKey)
		require.False(t, leeds.isLeaseValid(planKey))

		// Once the long term has passed, the short one applies.
		leeds.heal()
		leeds.openSession(rootShard, 0)
		c.world.Sleep(testWait)
		perth.cut()
		require.Less(t, c.measure(func() { leeds.acquireWithRetries(planKey) }), 8*time.Second)
	})
}

func TestRepeatedElectionsStillAllowExpiry(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds, perth := c.addOffice("leeds"), c.addOffice("perth")
		leeds.writeFile(planKey)
		leeds.cut()
		isGranted, electionCount := false, 0
		c.startTask(func() {
			perth.acquireWithRetries(planKey)
			isGranted = true
			require.False(t, leeds.isLeaseValid(planKey))
		})
		for ; !isGranted; electionCount++ {
			require.Less(t, electionCount, 120)
			leader := c.waitForLeader(rootShard)
			c.world.Sleep(time.Second)
			leader.crash()
			leader.start()
		}
		require.Greater(t, electionCount, 5)
	})
}

func TestRenewalRacingExpiryHasOneWinner(t *testing.T) {
	t.Parallel()
	winners := map[bool]int{}
	for step := range 16 {
		runSeededCluster(t, uint64(step), func(c *testCluster) {
			leeds, perth := c.addOffice("leeds"), c.addOffice("perth")
			leeds.writeFile(planKey)
			leeds.process.Pause()
			c.world.Sleep(time.Second)
			leeds.sendHeartbeat()
			var response *api.HubResponse
			wait := c.startTask(func() { response = perth.call(perth.newAcquire(planKey, testWait+2*time.Second)) })
			c.world.Sleep(testWait - 3*testOneWay + time.Duration(step)*25*time.Millisecond)
			isRenewed := leeds.sendHeartbeat()[rootShard].Error == nil
			wait()
			require.NotEqual(t, isRenewed, response.GetAcquire().GetGrants() != nil)
			winners[isRenewed]++
		})
	}
	require.Len(t, winners, 2, "the steps must cover both outcomes")
}

func TestDeadWaiterHoldsNothing(t *testing.T) {
	t.Parallel()
	for _, silence := range []time.Duration{5 * time.Second, testWait + time.Second} {
		runCluster(t, func(c *testCluster) {
			leeds, perth, quito := c.addOffice("leeds"), c.addOffice("perth"), c.addOffice("quito")
			leeds.writeFile(planKey)
			leeds.uploading[planKey] = true
			c.startTask(func() { perth.send(perth.newAcquire(planKey, time.Minute), time.Minute) })
			c.world.Sleep(time.Second)
			perth.cut()
			c.world.Sleep(silence)
			delete(leeds.uploading, planKey)
			quito.acquire(planKey)
			perth.heal()
			require.Empty(t, perth.openSession(rootShard, 0).Leases)
		})
	}
}

func TestLostRevocationReplyRevivesNothing(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds, perth := c.addOffice("leeds"), c.addOffice("perth")
		lost := leeds.writeFile(planKey)
		leeds.cut()
		perth.acquireWithRetries(planKey)
		leeds.heal()
		require.Equal(t, api.HubError_SESSION_INACTIVE, leeds.sendHeartbeat()[rootShard].Error.GetCode())

		generation := leeds.generations[rootShard]
		leeds.openSession(rootShard, 0)
		leeds.generations[rootShard] = generation // the reply is lost
		require.Equal(t, api.HubError_SESSION_INACTIVE, leeds.sendHeartbeat()[rootShard].Error.GetCode())
		leeds.requireError(api.HubError_SESSION_INACTIVE, leeds.newAcquire(planKey, 0))

		response := leeds.openSession(rootShard, 0)
		require.Len(t, response.Revocations, 1)
		require.Equal(t, lost.Fence, response.Revocations[0].Fence)
		require.Empty(t, leeds.openSession(rootShard, response.RevocationCursor).Revocations)
	})
}

func TestRestartsResurrectNoLockAndRepeatNoFence(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds, perth := c.addOffice("leeds"), c.addOffice("perth")
		first := leeds.writeFile(planKey)
		leeds.cut()
		c.restartAll()
		second := perth.acquireWithRetries(planKey)
		require.False(t, perth.commit(perth.newDeletion(second)).Rejected)
		perth.mustCall(newRelease(&api.LeaseRelease{Key: second.Key, Fence: second.Fence}))
		c.restartAll()
		leeds.heal()

		response := leeds.openSession(rootShard, 0)
		require.Empty(t, response.Leases)
		require.Len(t, response.Revocations, 1)
		third := leeds.writeFile(planKey)
		require.IsIncreasing(t, []uint64{first.Fence, second.Fence, third.Fence})
		require.EqualValues(t, 3, third.Entry.VersionNumber)
	})
}

func TestReconnectionWith25000LeasesLosesOnlyTheContendedOne(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds, perth := c.addOffice("leeds"), c.addOffice("perth")
		for batch := range 10 {
			var names []string
			for index := 1; index < 2500; index++ {
				names = append(names, fmt.Sprintf("part-%d-%d", batch, index))
			}
			require.Len(t, leeds.mustCall(leeds.newAcquire(newRootKey(fmt.Sprint("part-", batch)), 0, names...)).Acquire.Grants, 2500)
		}
		leeds.cut()
		perth.acquireWithRetries(newRootKey("part-3-77"))
		leeds.heal()
		var response *api.OpenSessionResponse
		require.Less(t, c.measure(func() { response = leeds.openSession(rootShard, 0) }), 2*testOneWay+hubLatency)
		require.Len(t, response.Revocations, 1)
		require.Len(t, response.Leases, 24999)
	})
}

func TestStaleEpochChangesNothingAndOlderSessionConflicts(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		deposed := c.addOffice("leeds")
		grant := deposed.acquire(planKey)
		committed := deposed.newCommit(deposed.newSave(grant))
		deposed.mustCall(committed)
		successor := c.addSession("leeds", "second-session", 2)

		require.Equal(t, api.HubError_STALE_EPOCH, deposed.sendHeartbeat()[rootShard].Error.GetCode())
		deposed.requireError(api.HubError_STALE_EPOCH, &api.HubRequest{Body: &api.HubRequest_OpenSession{OpenSession: &api.OpenSessionRequest{}}})
		deposed.requireError(api.HubError_STALE_EPOCH, deposed.newAcquire(newRootKey("other"), 0))
		deposed.requireError(api.HubError_STALE_EPOCH, newRelease(&api.LeaseRelease{Key: grant.Key, Fence: grant.Fence}))
		deposed.requireError(api.HubError_STALE_EPOCH, deposed.newCommit(deposed.newSave(grant)))
		require.False(t, deposed.mustCall(committed).Commit.Rejected, "a recorded outcome needs no epoch")

		require.True(t, successor.requireError(api.HubError_BUSY, successor.newAcquire(planKey, 5*time.Second)).Refusal.Unreachable)
	})
}

func TestRecallCarvesOneNameOutOfDirectoryLease(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds, perth := c.addOffice("leeds"), c.addOffice("perth")
		directory := leeds.acquire(planKey.Directory())
		require.Empty(t, perth.mustCall(perth.newAcquire(planKey.Directory(), time.Second)).Acquire.Grants)
		carved := perth.acquire(planKey)
		require.Len(t, leeds.recalls, 1)
		require.Equal(t, planKey.Name, leeds.recalls[0].Key.Name)
		require.Equal(t, directory.Fence, leeds.recalls[0].Fence)

		perth.mustCall(newRelease(&api.LeaseRelease{Key: carved.Key, Fence: carved.Fence}))
		require.Equal(t, []string{planKey.Name}, leeds.openSession(rootShard, 0).Leases[0].Exclusions)
		require.Greater(t, leeds.acquire(planKey).Fence, carved.Fence)
		require.Equal(t, directory.Fence, leeds.acquire(newRootKey("other")).Fence)
	})
}

func TestReleaseForBurstGrantsDirectoryWithoutExclusions(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds, perth := c.addOffice("leeds"), c.addOffice("perth")
		recalled, idle := leeds.writeFile(planKey), leeds.writeFile(newRootKey("idle"))
		leeds.uploading[planKey] = true
		request := perth.newAcquire(planKey, 5*time.Second)
		request.GetAcquire().DirectoryLease = true
		var grants []*api.Grant
		wait := c.startTask(func() { grants = perth.mustCall(request).Acquire.Grants })
		c.waitUntil(time.Second, "the recall", func() bool { return leeds.bursts != nil })
		require.Equal(t, []string{namespace.RootID}, leeds.bursts)
		leeds.mustCall(newRelease(&api.LeaseRelease{Key: recalled.Key, Fence: recalled.Fence}, &api.LeaseRelease{Key: idle.Key, Fence: idle.Fence}))
		wait()
		require.Equal(t, []string{planKey.Name}, grants[1].Exclusions)
	})
}

func TestRequestsResumeSoonAfterLeaderIsPaused(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds := c.addOffice("leeds")
		leader := c.waitForLeader(rootShard)
		for c.nodes[leeds.nodeIndex%3] == leader {
			leeds.nodeIndex++
		}
		leader.process.Pause()
		require.Less(t, c.measure(func() { leeds.acquire(planKey) }), 2*time.Second)
	})
}

func TestDescribeReportsRegrantWait(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		response := c.addOffice("leeds").mustCall(&api.HubRequest{Body: &api.HubRequest_Describe{Describe: &api.DescribeRequest{}}}).Describe
		require.EqualValues(t, testShardCount, response.ShardCount)
		require.InDelta(t, float64(testTerm)*1.1/0.9+float64(lease.Slack), response.RegrantWait, 1)
	})
}

func TestCloseEndsLongPollsAndTasks(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		c.addOffice("leeds")
		for _, node := range c.nodes {
			require.Less(t, c.measure(node.node.Close), time.Second)
		}
		c.world.Sleep(20 * time.Second)
		c.offices[0].process.Kill()
		c.world.Sleep(time.Second)
		for _, node := range c.nodes {
			require.Zero(t, node.process.TaskCount())
		}
	})
}

func TestEveryReplicaAuditsGrantsRevocationsAndConflicts(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		var log strings.Builder
		c.config.Audit = &log
		c.restartAll()
		leeds, perth := c.addOffice("leeds"), c.addOffice("perth")
		save := leeds.newSave(leeds.writeFile(planKey))
		leeds.cut()
		grant := perth.acquireWithRetries(planKey)
		leeds.heal()
		leeds.commit(save)
		perth.mustCall(newRelease(&api.LeaseRelease{Key: grant.Key, Fence: grant.Fence}))
		c.world.Sleep(time.Second)

		var events []string
		counts := map[string]int{}
		for line := range strings.Lines(log.String()) {
			var record struct{ Msg, Office, User, Name string }
			require.NoError(t, json.Unmarshal([]byte(line), &record))
			if counts[line]++; counts[line] == len(c.nodes) {
				events = append(events, fmt.Sprint(record))
			}
		}
		require.Equal(t, []string{
			"{grant leeds alice plan.dwg}", "{revocation leeds alice plan.dwg}", "{grant perth alice plan.dwg}",
			"{conflict leeds alice plan.dwg}", "{release perth  plan.dwg}",
		}, events)
		require.Len(t, counts, len(events))
	})
}
