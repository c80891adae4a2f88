package hub

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/testing/sim/simobjects"
)

// officeCommitTimeout is the timeout of one attempt of a filer's commit.
const officeCommitTimeout = 15 * time.Second

func (c *testCluster) setRequestTime(objects *simobjects.Store, requestTime time.Duration) {
	objects.Delay = func() { c.world.Sleep(requestTime / 2) }
}

// startCommits commits a new file in directoryID after each interval, until stop. That returns the longest commit's duration.
func (o *testOffice) startCommits(directoryID string, interval time.Duration) (stop func() time.Duration) {
	c, isStopped, runningCount, longest := o.cluster, false, 0, time.Duration(0)
	c.startTask(func() {
		for ; !isStopped; c.world.Sleep(interval) {
			runningCount++
			c.startTask(func() {
				request := o.newCommit(o.newSave(o.acquire(namespace.NewKey(directoryID, c.newID("photo")))))
				longest = max(c.measure(func() { o.mustCall(request) }), longest)
				runningCount--
			})
		}
	})
	return func() time.Duration {
		isStopped = true
		c.waitUntil(time.Minute, "the commits", func() bool { return runningCount == 0 })
		return longest
	}
}

// The run covers two of the archive's periodic listings.
func TestCommitsFinishAtThePaceOfASlowStore(t *testing.T) {
	for _, requestTime := range []time.Duration{3 * time.Second, 6 * time.Second, 17 * time.Second} {
		t.Run(fmt.Sprint(requestTime), func(t *testing.T) {
			runArchivedCluster(t, func(c *testCluster, objects *simobjects.Store) {
				leeds, perth := c.addOffice("leeds"), c.addOffice("perth")
				grant := leeds.writeFile(newRootKey("plan"))
				c.setRequestTime(objects, requestTime)
				stop := perth.startCommits(namespace.RootID, time.Second)
				for end := c.world.Now() + 130*time.Second; c.world.Now() < end; {
					request := leeds.newCommit(leeds.newSave(grant))
					require.Less(t, c.measure(func() { grant.Entry = leeds.mustCall(request).Commit.Entries[0] }), requestTime*3/2)
					require.NoError(t, c.waitForLeader(rootShard).node.FindArchiveError())
				}
				limit := 3 * requestTime                    // a new name waits for its announcement and for its commit: 2.5 request times
				if requestTime*5/2 == officeCommitTimeout { // the attempt times out just as it ends, and its repetition waits for another increment
					limit = officeCommitTimeout + requestTime*3/2
				}
				require.Less(t, stop(), limit)
				c.setRequestTime(objects, testPutTime)
				c.destroyAll()
				leeds.resynchronize()
				perth.resynchronize()
				require.Equal(t, grant.Entry.VersionId, leeds.lookUp(newRootKey("plan")).VersionId)
			})
		})
	}
}

// The move has the deadline of a filer's second attempt at 3 s, and that of its third at 6 s.
func TestDirectoryMoveFinishesAtThePaceOfASlowStore(t *testing.T) {
	for _, requestTime := range []time.Duration{3 * time.Second, 6 * time.Second} {
		t.Run(fmt.Sprint(requestTime), func(t *testing.T) {
			runArchivedCluster(t, func(c *testCluster, objects *simobjects.Store) {
				leeds, perth := c.addOffice("leeds"), c.addOffice("perth")
				source := namespace.NewKey(leeds.makeDirectory(findDirectoryKey("a", (rootShard+1)%testShardCount)), "moved")
				destination := namespace.NewKey(leeds.makeDirectory(findDirectoryKey("b", (rootShard+2)%testShardCount)), "moved")
				leeds.makeDirectory(source)
				c.setRequestTime(objects, requestTime)
				stopInSource, stopInDestination := perth.startCommits(source.DirectoryID, time.Second), perth.startCommits(destination.DirectoryID, time.Second)
				c.world.Sleep(20 * time.Second)
				request := leeds.newMove(source, destination)
				clock := leeds.sendHeartbeat()[namespace.SelectMoveCoordinator(request.GetMoveDirectory(), testShardCount)].Clock
				request.GetMoveDirectory().Deadline = &api.HubClock{RaftTerm: clock.RaftTerm, Time: clock.Time + int64(requestTime*5/2)}
				var response *api.HubResponse
				t.Log("the move took", c.measure(func() { response = leeds.send(request, 20*time.Second) }))
				require.Nil(t, response.Error)
				require.NotNil(t, perth.lookUp(destination).Inode)
				stopInSource()
				stopInDestination()
			})
		})
	}
}

func TestSilentStoreFailsAfterTwentySeconds(t *testing.T) {
	runArchivedCluster(t, func(c *testCluster, objects *simobjects.Store) {
		leeds, isSilent := c.addOffice("leeds"), false
		request := leeds.newCommit(leeds.newSave(leeds.acquire(newRootKey("plan"))))
		require.True(t, leeds.isArchiveCurrent())
		objects.Delay = func() {
			for c.world.Sleep(testPutTime / 2); isSilent; {
				c.world.Sleep(time.Second)
			}
		}
		isSilent = true
		require.True(t, isUnavailable(leeds.send(request, officeCommitTimeout)))
		require.NoError(t, c.waitForLeader(rootShard).node.FindArchiveError())
		require.Contains(t, leeds.send(request, officeCommitTimeout).Error.GetMessage(), "no request for 20s")
		require.Error(t, c.waitForLeader(rootShard).node.FindArchiveError())
		isSilent = false
		require.Less(t, c.measure(func() { leeds.mustCall(request) }), 2*time.Second)
	})
}
