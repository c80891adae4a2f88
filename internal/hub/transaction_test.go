package hub

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/testing/sim/simnet"
)

// makeDirectories returns one directory in each shard.
func (o *testOffice) makeDirectories() (directoryIDs []string) {
	for shard := range uint32(testShardCount) {
		directoryIDs = append(directoryIDs, o.makeDirectory(findDirectoryKey("project", shard)))
	}
	return directoryIDs
}

func (c *testCluster) countAppliedEntries() (count uint64) {
	for shard := range testShardCount {
		var highest uint64
		for _, node := range c.nodes {
			highest = max(highest, node.node.GroupStatuses()[shard].AppliedIndex)
		}
		count += highest
	}
	return count
}

// interruption prepares a request and returns it, with a check that reports whether it has taken effect
// and fails the test if it has done so in part.
type interruption func(o *testOffice, directoryIDs []string) (request *api.HubRequest, hasTakenEffect func() bool)

// runWithEachSeed repeats body, because the seed decides which writes without an fsync survive a power loss.
func runWithEachSeed(t *testing.T, body func(c *testCluster)) {
	for _, seed := range []uint64{3, 2, 1} {
		runSeededCluster(t, seed, body)
	}
}

// runInterrupted cuts the power of all hub nodes after each log entry of a request, and also
// of only the coordinator before and after each call between nodes.
// It returns the number of runs by whether the interrupted attempt took effect.
func runInterrupted(t *testing.T, prepare interruption) map[bool]int {
	outcomes := map[bool]int{}
	runSteps := func(interrupt func(c *testCluster, step int) (wasReached func() bool)) {
		for step, wasReached := 0, true; wasReached; step++ {
			runWithEachSeed(t, func(c *testCluster) {
				leeds := c.addOffice("leeds")
				request, hasTakenEffect := prepare(leeds, leeds.makeDirectories())
				checkReached := interrupt(c, step)
				leeds.send(request, 5*time.Second)
				wasReached = checkReached()
				c.world.Sleep(10 * time.Second) // recovery needs no retry
				outcomes[hasTakenEffect()]++
				leeds.mustCall(request)
				leeds.mustCall(request)
				require.True(t, hasTakenEffect())
			})
		}
	}
	runSteps(func(c *testCluster, step int) func() bool {
		isFinished, wasReached, entryCount := false, false, c.countAppliedEntries()+uint64(step)
		c.startTask(func() {
			for c.world.Sleep(testOneWay); !isFinished && !wasReached; c.world.Sleep(200 * time.Microsecond) {
				if wasReached = c.countAppliedEntries() >= entryCount; wasReached {
					c.restartAll()
				}
			}
		})
		return func() bool {
			isFinished = true
			return wasReached
		}
	})
	runSteps(func(c *testCluster, step int) func() bool {
		remaining := step
		c.interceptForward = func(sender *testNode, request *api.ForwardRequest, _ bool) {
			if request.GetRequest() != nil {
				return
			}
			if remaining--; remaining == -1 {
				c.startTask(func() {
					sender.crash()
					sender.start()
				})
				sender.process.Sleep(time.Hour)
			}
		}
		return func() bool {
			c.interceptForward = nil
			return remaining < 0
		}
	})
	require.Positive(t, outcomes[true])
	return outcomes
}

func TestInterruptedCrossShardCommitLeavesOneLink(t *testing.T) {
	t.Parallel()
	outcomes := runInterrupted(t, func(o *testOffice, directoryIDs []string) (*api.HubRequest, func() bool) {
		source, destination := namespace.NewKey(directoryIDs[2], "a"), namespace.NewKey(directoryIDs[1], "b")
		return o.newCommit(o.newDeletion(o.writeFile(source)), o.newUnannouncedSave(destination)), func() bool {
			isMoved := o.lookUp(destination).Inode != nil
			require.Equal(t, isMoved, o.lookUp(source).Inode == nil)
			require.Empty(t, o.listConflicts())
			return isMoved
		}
	})
	require.Positive(t, outcomes[false])
}

func TestInterruptedDirectoryMoveLeavesOneLink(t *testing.T) {
	t.Parallel()
	outcomes := runInterrupted(t, func(o *testOffice, directoryIDs []string) (*api.HubRequest, func() bool) {
		source, destination := namespace.NewKey(directoryIDs[2], "a"), namespace.NewKey(directoryIDs[1], "b")
		o.makeDirectory(source)
		return o.newMove(source, destination), func() bool {
			isMoved := o.lookUp(destination).Inode != nil
			require.Equal(t, isMoved, o.lookUp(source).Inode == nil)
			require.False(t, o.lookUp(source).Announced)
			return isMoved
		}
	})
	require.Positive(t, outcomes[false])
}

func TestInterruptedRemovalUnlinksOrNot(t *testing.T) {
	t.Parallel()
	outcomes := runInterrupted(t, func(o *testOffice, _ []string) (*api.HubRequest, func() bool) {
		key := findDirectoryKey("project", (rootShard+1)%testShardCount)
		inside := namespace.NewKey(o.lookUp(key).Inode.FileId, "file")
		return o.newRemoval(key), func() bool {
			require.Nil(t, o.lookUp(inside).Inode, "the directory is not left locked")
			return o.lookUp(key).Inode == nil
		}
	})
	require.Positive(t, outcomes[false])
}

func TestInterruptedRestorationLinksEveryAncestorOnce(t *testing.T) {
	t.Parallel()
	runInterrupted(t, func(o *testOffice, directoryIDs []string) (*api.HubRequest, func() bool) {
		shard := (rootShard + 1) % testShardCount
		parentKey, childKey := findDirectoryKey("project", shard), namespace.NewKey(directoryIDs[shard], "child")
		fileKey := namespace.NewKey(o.makeDirectory(childKey), "file")
		save := o.newSave(o.acquire(fileKey))
		o.mustCall(o.newRemoval(childKey))
		o.mustCall(o.newRemoval(parentKey))
		return o.newCommit(save), func() bool {
			exists := o.lookUp(fileKey).Inode != nil
			require.Equal(t, exists, o.lookUp(childKey).Inode != nil)
			require.Equal(t, exists, o.lookUp(parentKey).Inode != nil)
			require.Empty(t, o.listConflicts())
			return exists
		}
	})
}

func TestCrashWhileCreatingConflictCopyLeavesExactlyOne(t *testing.T) {
	t.Parallel()
	outcomes := runInterrupted(t, func(o *testOffice, _ []string) (*api.HubRequest, func() bool) {
		save := o.newSave(o.writeFile(planKey))
		o.writeFile(planKey)
		return o.newCommit(save), func() bool {
			count := len(o.listConflicts())
			require.LessOrEqual(t, count, 1)
			require.Len(t, o.listNames(namespace.RootID), testShardCount+1+count)
			return count == 1
		}
	})
	require.Positive(t, outcomes[false])
}

func TestCommitRetriedAfterLockMovedMakesOneVersion(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds, perth := c.addOffice("leeds"), c.addOffice("perth")
		request := leeds.newCommit(leeds.newSave(leeds.acquire(planKey)))
		leeds.mustCall(request)
		perth.writeFile(planKey)
		require.False(t, leeds.mustCall(request).Commit.Rejected)
		require.Len(t, leeds.listHistory(&api.HistoryRequest{Key: planKey.Encode()}).Versions, 2)
		require.Empty(t, leeds.listConflicts())
	})
}

func TestCrossShardMoveWithStaleFenceKeepsSourceAndContents(t *testing.T) {
	t.Parallel()
	for staleIndex := range 2 {
		runCluster(t, func(c *testCluster) {
			leeds, perth := c.addOffice("leeds"), c.addOffice("perth")
			directoryIDs := leeds.makeDirectories()
			keys := []namespace.Key{namespace.NewKey(directoryIDs[0], "a"), namespace.NewKey(directoryIDs[1], "b")}
			save := leeds.newSave(leeds.acquire(keys[1]))
			request := leeds.newCommit(leeds.newDeletion(leeds.writeFile(keys[0])), save)
			perth.acquire(keys[staleIndex])
			for range 2 {
				require.True(t, leeds.mustCall(request).Commit.Rejected)
			}
			require.NotNil(t, perth.lookUp(keys[0]).Inode)
			conflicts := perth.listConflicts()
			require.Len(t, conflicts, 1)
			require.Equal(t, staleIndex == 0, conflicts[0].Applied)
			require.Equal(t, save.VersionId, perth.lookUp(namespace.DecodeKey(conflicts[0].Copy)).VersionId)
		})
	}
}

func TestConcurrentMovesFormNoCycle(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		runSeededCluster(t, seed, func(c *testCluster) {
			offices := []*testOffice{c.addOffice("leeds"), c.addOffice("perth")}
			directoryIDs := offices[0].makeDirectories()
			var requests []*api.HubRequest
			for index, o := range offices {
				requests = append(requests, o.newMove(findDirectoryKey("project", uint32(1+index)), namespace.NewKey(directoryIDs[2-index], "moved")))
				o.updateLinks(func(link *simnet.Link) { link.DuplicateFraction = 0.5 })
			}
			var outcomes []string
			for index, o := range offices {
				c.startTask(func() {
					err := o.call(requests[index]).Error
					outcomes = append(outcomes, fmt.Sprint(err == nil, " ", err.GetCode() == api.HubError_CYCLE))
				})
			}
			c.waitUntil(time.Minute, "both moves", func() bool { return len(outcomes) == 2 })
			require.ElementsMatch(t, []string{"true false", "false true"}, outcomes)
		})
	}
}

func TestMoveIsRefusedByVetoOrUnreachableLeaseBeneath(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds, perth := c.addOffice("leeds"), c.addOffice("perth")
		source, destination := newRootKey("current"), newRootKey("archive")
		directoryID := leeds.makeDirectory(source)
		perth.writeFile(namespace.NewKey(leeds.makeDirectory(namespace.NewKey(directoryID, "drawings")), "deck.dwg"))
		unrelated := newRootKey("unrelated")
		leeds.makeDirectory(unrelated)

		perth.inUse[source] = true
		require.Equal(t, "perth", leeds.requireError(api.HubError_BUSY, leeds.newMove(source, destination)).Refusal.User.Office)
		require.False(t, leeds.lookUp(source).Announced)

		perth.cut()
		require.True(t, leeds.requireError(api.HubError_BUSY, leeds.newMove(source, destination)).Refusal.Unreachable)
		leeds.requireError(api.HubError_EXISTS, leeds.newMove(unrelated, source))
		leeds.mustCall(leeds.newMove(unrelated, newRootKey("renamed")))

		c.world.Sleep(testWait)
		require.Len(t, leeds.mustCall(leeds.newMove(source, destination)).Directory.Entries, 2)
		require.Equal(t, directoryID, leeds.lookUp(destination).Inode.FileId)
		require.NotEqual(t, directoryID, leeds.makeDirectory(source))
	})
}

func TestLookupWaitsForAnnouncedMove(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds, perth, quito := c.addOffice("leeds"), c.addOffice("perth"), c.addOffice("quito")
		source := newRootKey("current")
		leeds.makeDirectory(source)
		request := leeds.newMove(source, newRootKey("archive"))
		quito.cut()
		c.startTask(func() { leeds.mustCall(request) })
		c.waitUntil(time.Second, "the announcement", func() bool { return perth.catalog[source].Announced })
		require.Nil(t, perth.lookUp(source).Inode)
	})
}

func TestMoveChangesSpelling(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds, key := c.addOffice("leeds"), newRootKey("bridge")
		leeds.makeDirectory(key)
		request := leeds.newMove(key, key)
		request.GetMoveDirectory().DestinationSpelling = "BRIDGE"
		leeds.mustCall(request)
		require.Equal(t, []string{"BRIDGE"}, leeds.listNames(namespace.RootID))
	})
}

func TestRemovalRecallsLeasesInside(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds, perth := c.addOffice("leeds"), c.addOffice("perth")
		key := newRootKey("bridge")
		inside := namespace.NewKey(leeds.makeDirectory(key), "deck.dwg")
		grant := perth.writeFile(inside)
		leeds.requireError(api.HubError_NOT_EMPTY, leeds.newRemoval(key))

		perth.commit(perth.newDeletion(grant))
		perth.acquire(inside.Directory())
		leeds.acquire(namespace.NewKey(inside.DirectoryID, "own"))
		perth.inUse[inside] = true
		leeds.requireError(api.HubError_BUSY, leeds.newRemoval(key))

		delete(perth.inUse, inside)
		stale := leeds.newRemoval(key)
		perth.acquire(key)
		leeds.requireError(api.HubError_STALE_FENCE, stale)
		require.Nil(t, leeds.mustCall(leeds.newRemoval(key)).Directory.Entries[0].Inode)
	})
}

func TestWorkForRemovedDirectoryRestoresItBesideItsSuccessor(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds, perth := c.addOffice("leeds"), c.addOffice("perth")
		key := newRootKey("bridge")
		directoryID := leeds.makeDirectory(key)
		save := perth.newSave(perth.acquire(namespace.NewKey(directoryID, "deck.dwg")))
		perth.cut()
		require.True(t, leeds.requireError(api.HubError_BUSY, leeds.newRemoval(key)).Refusal.Unreachable)
		c.world.Sleep(testWait)
		leeds.mustCall(leeds.newRemoval(key))
		leeds.makeDirectory(key)
		perth.heal()

		require.False(t, perth.commit(save).Rejected)
		conflicts := leeds.listConflicts()
		require.Len(t, conflicts, 1)
		require.Equal(t, directoryID, leeds.lookUp(namespace.DecodeKey(conflicts[0].Copy)).Inode.FileId)
		require.Equal(t, []string{"deck.dwg"}, leeds.listNames(directoryID))
	})
}
