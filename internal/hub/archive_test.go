package hub

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/storage/kv/memkv"
	"leasefs/internal/testing/sim/simobjects"
)

const testPutTime = 50 * time.Millisecond

func runArchivedCluster(t *testing.T, body func(c *testCluster, objects *simobjects.Store)) {
	runCluster(t, func(c *testCluster) {
		objects := simobjects.New(func() { c.world.Sleep(testPutTime / 2) })
		c.config.Objects = objects
		c.destroyAll()
		body(c, objects)
	})
}

// destroyAll restarts every node with an empty disk.
func (c *testCluster) destroyAll() {
	for _, node := range c.nodes {
		node.crash()
		node.store = memkv.New(node.waitForDisk)
	}
	for _, node := range c.nodes {
		node.start()
	}
	c.world.Sleep(10 * time.Second)
}

func newConfirmation(request *api.ConfirmArchiveRequest) *api.HubRequest {
	return &api.HubRequest{Body: &api.HubRequest_ConfirmArchive{ConfirmArchive: request}}
}

func (o *testOffice) isArchiveCurrent() bool {
	return o.send(newConfirmation(&api.ConfirmArchiveRequest{Shard: rootShard}), time.Minute).Error == nil
}

func (o *testOffice) resynchronize() {
	for shard := range uint32(testShardCount) {
		generation := o.openSession(shard, 0).Generation
		o.mustCall(newConfirmation(&api.ConfirmArchiveRequest{Shard: shard, ResynchronizedGeneration: generation}))
	}
}

func listRootObjects(objects *simobjects.Store, kind string) []string {
	return slices.DeleteFunc(objects.ListKeys(fmt.Sprintf("archive/%04d/", rootShard)), func(key string) bool { return !strings.Contains(key, kind) })
}

func TestCommitsAndTransactionsWaitForTheArchive(t *testing.T) {
	measureOperations := func(c *testCluster) (handOff, removal time.Duration) {
		leeds, perth, key := c.addOffice("leeds"), c.addOffice("perth"), findDirectoryKey("d", (rootShard+1)%testShardCount)
		leeds.makeDirectory(key)
		grant := leeds.writeFile(newRootKey("plan"))
		handOff = c.measure(func() {
			leeds.commit(leeds.newSave(grant))
			perth.acquire(newRootKey("plan"))
		})
		request := leeds.newRemoval(key)
		return handOff, c.measure(func() { leeds.mustCall(request) })
	}
	var plainHandOff, plainRemoval time.Duration
	runCluster(t, func(c *testCluster) { plainHandOff, plainRemoval = measureOperations(c) })
	runArchivedCluster(t, func(c *testCluster, _ *simobjects.Store) {
		handOff, removal := measureOperations(c)
		t.Logf("hand-off %s and %s, removal %s and %s", plainHandOff, handOff, plainRemoval, removal)
		require.InDelta(t, plainHandOff+testPutTime, handOff, float64(testPutTime/4))
		require.InDelta(t, plainRemoval+2*testPutTime, removal, float64(testPutTime))
	})
}

func TestSnapshotsReplaceIncrementsAcrossLeaders(t *testing.T) {
	runArchivedCluster(t, func(c *testCluster, objects *simobjects.Store) {
		leeds, random, expected := c.addOffice("leeds"), rand.NewChaCha8([32]byte{}), map[string][]byte{}
		for index := range 200 {
			name := fmt.Sprint("file", index%150)
			mutation := leeds.newSave(leeds.acquire(newRootKey(name)))
			expected[name] = make([]byte, 60_000)
			_, _ = random.Read(expected[name])
			mutation.Inode.Xattrs = []*api.Xattr{{Name: "user.data", Value: expected[name]}}
			leeds.commit(mutation)
			if index%45 == 44 {
				c.restartAll()
			}
		}
		c.waitUntil(time.Minute, "the archive", leeds.isArchiveCurrent)
		c.world.Sleep(10 * time.Second)
		require.Len(t, listRootObjects(objects, "snapshot"), 1)
		require.Greater(t, len(listRootObjects(objects, "part")), 1)
		c.destroyAll()
		leeds.resynchronize()
		for name, value := range expected {
			require.Equal(t, value, leeds.lookUp(newRootKey(name)).Inode.Xattrs[0].Value)
		}
		require.Equal(t, objects.ListKeys(fmt.Sprintf("archive/%04d/000002/", rootShard)), listRootObjects(objects, ""))
	})
}

// The shards' archives end at different steps of the move, depending on when the hub is lost.
func TestRestoreInTheMiddleOfAMoveLeavesOneName(t *testing.T) {
	outcomes := map[bool]int{}
	for delay := time.Duration(0); delay < 320*time.Millisecond; delay += 20 * time.Millisecond {
		runArchivedCluster(t, func(c *testCluster, _ *simobjects.Store) {
			leeds := c.addOffice("leeds")
			source := namespace.NewKey(leeds.makeDirectory(findDirectoryKey("a", (rootShard+1)%testShardCount)), "moved")
			destination := namespace.NewKey(leeds.makeDirectory(findDirectoryKey("b", (rootShard+2)%testShardCount)), "moved")
			leeds.makeDirectory(source)
			request, isAcknowledged := leeds.newMove(source, destination), false
			c.world.Sleep(5 * time.Second)
			c.startTask(func() { isAcknowledged = leeds.send(request, time.Second).Error == nil })
			c.world.Sleep(delay)
			c.destroyAll()
			leeds.resynchronize()
			isMoved := leeds.lookUp(destination).Inode != nil
			require.Equal(t, isMoved, leeds.lookUp(source).Inode == nil, "after %s", delay)
			require.True(t, isMoved || !isAcknowledged, "after %s", delay)
			outcomes[isMoved]++
		})
	}
	require.Len(t, outcomes, 2)
}

func TestRestoredShardWaitsForEveryOffice(t *testing.T) {
	runArchivedCluster(t, func(c *testCluster, objects *simobjects.Store) {
		leeds, perth, key := c.addOffice("leeds"), c.addOffice("perth"), newRootKey("plan")
		objects.OutageCount++
		lost := perth.acquire(key)
		perth.cut()
		start := c.world.Now()
		c.world.After(time.Second, func() { objects.OutageCount-- })
		c.destroyAll()
		leeds.resynchronize()
		require.Equal(t, "perth", leeds.openSession(rootShard, 0).AwaitedOffice)
		require.Contains(t, leeds.send(leeds.newAcquire(key, time.Second), time.Minute).Error.GetMessage(), `waits for office "perth"`)
		reclaim := &api.ReclaimRequest{Shard: rootShard, Generation: leeds.generations[rootShard], Leases: []*api.ReclaimedLease{{Key: lost.Key, Fence: lost.Fence}}}
		require.Empty(t, leeds.mustCall(&api.HubRequest{Body: &api.HubRequest_Reclaim{Reclaim: reclaim}}).Reclaim.Leases)

		require.Greater(t, leeds.acquireWithRetries(key).Fence, lost.Fence)
		require.Greater(t, c.world.Now()-start, testWait)
		require.ErrorContains(t, c.nodes[0].node.AwaitCollectable(t.Context()), `office "perth" has not connected`)
		perth.heal()
		perth.resynchronize()
		require.NoError(t, c.nodes[0].node.AwaitCollectable(t.Context()))
	})
}

func TestDamagedArchiveIsRepairedOrRefused(t *testing.T) {
	for _, kind := range []string{"log", "part", "snapshot", "archive"} {
		runArchivedCluster(t, func(c *testCluster, objects *simobjects.Store) {
			leeds := c.addOffice("leeds")
			deleteObjects := func() {
				for range 3 {
					leeds.writeFile(newRootKey(c.newID("file")))
					require.True(t, leeds.isArchiveCurrent())
				}
				keys := listRootObjects(objects, kind)
				if kind == "log" {
					keys = keys[:1]
				}
				maps.DeleteFunc(objects.Objects, func(key string, _ []byte) bool { return slices.Contains(keys, key) })
			}
			deleteObjects()
			c.world.Sleep(2 * time.Minute)
			c.destroyAll()
			leeds.resynchronize()
			require.Len(t, leeds.listNames(namespace.RootID), 3, "a running hub replaces a missing %s", kind)

			deleteObjects()
			c.destroyAll()
			opening := &api.HubRequest{Body: &api.HubRequest_OpenSession{OpenSession: &api.OpenSessionRequest{Shard: rootShard}}}
			require.True(t, isUnavailable(leeds.send(opening, time.Minute)), "a shard with a missing %s must not serve", kind)
		})
	}
}

func TestOldDisksNeverContinueTheArchive(t *testing.T) {
	runArchivedCluster(t, func(c *testCluster, _ *simobjects.Store) {
		leeds := c.addOffice("leeds")
		var oldStores []*memkv.Store
		for _, node := range c.nodes {
			oldStores = append(oldStores, node.store.CloneAfterCrash(c.world.Random(), node.waitForDisk))
		}
		leeds.writeFile(newRootKey("archived"))
		require.True(t, leeds.isArchiveCurrent())
		for index, node := range c.nodes {
			node.store = oldStores[index]
		}
		c.restartAll()
		for range 2 {
			require.True(t, isUnavailable(leeds.send(leeds.newAcquire(newRootKey("archived"), 0), 20*time.Second)))
			require.False(t, leeds.isArchiveCurrent())
			c.restartAll()
		}
		c.destroyAll()
		leeds.resynchronize()
		require.Equal(t, []string{"archived"}, leeds.listNames(namespace.RootID))
	})
}

func TestReplacedHubCollectsNothing(t *testing.T) {
	runArchivedCluster(t, func(c *testCluster, objects *simobjects.Store) {
		leeds := c.addOffice("leeds")
		require.NoError(t, c.nodes[0].node.AwaitCollectable(t.Context()))
		for _, key := range listRootObjects(objects, "") {
			objects.Objects[strings.Replace(key, "/000001/", "/000002/", 1)] = objects.Objects[key]
		}
		require.Error(t, c.nodes[0].node.AwaitCollectable(t.Context()))
		require.ErrorContains(t, c.waitForLeader(rootShard).node.FindArchiveError(), "another hub has been restored")
		lookup := &api.HubRequest{Body: &api.HubRequest_Lookup{Lookup: &api.LookupRequest{Key: newRootKey("plan").Encode()}}}
		require.True(t, isUnavailable(leeds.send(lookup, 20*time.Second)))
	})
}

func TestSessionThatTheArchiveLacksGetsANewGeneration(t *testing.T) {
	runArchivedCluster(t, func(c *testCluster, objects *simobjects.Store) {
		require.True(t, c.addOffice("leeds").isArchiveCurrent())
		objects.OutageCount++
		leeds := c.addSession("leeds", "unarchived", 2)
		lostGeneration := leeds.generations[rootShard]
		c.world.After(time.Second, func() { objects.OutageCount-- })
		c.destroyAll()
		require.Greater(t, leeds.openSession(rootShard, 0).Generation, lostGeneration)
	})
}

func TestCommitIsAnsweredOnlyOnceItIsArchived(t *testing.T) {
	runArchivedCluster(t, func(c *testCluster, objects *simobjects.Store) {
		leeds := c.addOffice("leeds")
		first, second := leeds.newCommit(leeds.newSave(leeds.acquire(newRootKey("first")))), leeds.newCommit(leeds.newSave(leeds.acquire(newRootKey("second"))))
		objects.OutageCount++
		for _, request := range []*api.HubRequest{first, first, second} {
			require.True(t, isUnavailable(leeds.send(request, 20*time.Second)))
		}
		require.Nil(t, leeds.lookUp(newRootKey("second")).Inode, "a shard that knows of the outage applies no commit")
		objects.OutageCount--
		leeds.mustCall(first)
		c.destroyAll()
		leeds.resynchronize()
		require.Equal(t, []string{"first"}, leeds.listNames(namespace.RootID))
	})
}
