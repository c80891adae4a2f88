package hub

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/testing/sim/simobjects"
)

// heldStore delays each PUT before it takes effect, for as long as isHeld.
type heldStore struct {
	*simobjects.Store
	cluster *testCluster
	isHeld  bool
}

func (s *heldStore) Put(ctx context.Context, key string, data []byte) error {
	for s.isHeld {
		s.cluster.world.Sleep(100 * time.Millisecond)
	}
	return s.Store.Put(ctx, key, data)
}

// unarchivedCommit is a commit of leeds that replaces "plan", deletes "old" and creates "new", and whose PUT is held.
type unarchivedCommit struct {
	*testCluster
	store        *heldStore
	leeds, perth *testOffice
	plan         *api.Entry // before the commit
	request      *api.HubRequest
}

func runWithUnarchivedCommit(t *testing.T, body func(c *unarchivedCommit)) {
	runCluster(t, func(c *testCluster) {
		store := &heldStore{Store: simobjects.New(func() { c.world.Sleep(testPutTime / 2) }), cluster: c}
		c.config.Objects = store
		c.destroyAll()
		leeds, perth := c.addOffice("leeds"), c.addOffice("perth")
		plan, old, created := leeds.writeFile(newRootKey("plan")), leeds.writeFile(newRootKey("old")), leeds.acquire(newRootKey("new"))
		leeds.writeFile(newRootKey("other"))
		request := leeds.newCommit(leeds.newSave(plan), leeds.newDeletion(old), leeds.newSave(created))
		store.isHeld = true
		require.True(t, isUnavailable(leeds.send(request, 2*time.Second)))
		body(&unarchivedCommit{c, store, leeds, perth, plan.Entry, request})
	})
}

// requireVisible checks each way in which perth can read the names of the commit.
func (c *unarchivedCommit) requireVisible(isCommitted bool) {
	c.t.Helper()
	key, versionID, names, versionCount := newRootKey("plan"), c.plan.VersionId, []string{"old", "other", "plan"}, 1
	if isCommitted {
		versionID, names, versionCount = c.request.GetCommit().Mutations[0].VersionId, []string{"new", "other", "plan"}, 2
	}
	c.world.Sleep(time.Second)
	require.Equal(c.t, versionID, c.perth.catalog[key].VersionId)
	require.Equal(c.t, versionID, c.perth.lookUp(key).VersionId)
	require.Equal(c.t, isCommitted, c.perth.lookUp(newRootKey("new")).Inode != nil)
	require.Equal(c.t, names, c.perth.listNames(namespace.RootID))
	require.Len(c.t, c.perth.listHistory(&api.HistoryRequest{Key: key.Encode()}).Versions, versionCount)
	for _, historyKey := range []namespace.Key{key, key.Directory()} {
		require.NotEmpty(c.t, c.perth.listHistory(&api.HistoryRequest{Key: historyKey.Encode(), AtTime: c.plan.CommitTime}).Versions)
	}
}

func TestHistoryAtALaterTimeWaitsForAnUnarchivedCommit(t *testing.T) {
	runWithUnarchivedCommit(t, func(c *unarchivedCommit) {
		c.world.After(3*time.Second, func() { c.store.isHeld = false })
		versions := c.perth.listHistory(&api.HistoryRequest{Key: c.plan.Key, AtTime: math.MaxInt64}).Versions
		require.False(t, c.store.isHeld)
		require.Equal(t, c.request.GetCommit().Mutations[0].VersionId, versions[0].VersionId)
	})
}

func TestNobodyReadsACommitThatARebuiltHubLacks(t *testing.T) {
	runWithUnarchivedCommit(t, func(c *unarchivedCommit) {
		c.requireVisible(false)
		c.world.Sleep(25 * time.Second) // the archive now counts as failing
		c.requireVisible(false)
		c.world.After(time.Second, func() { c.store.isHeld = false })
		c.destroyAll()
		c.leeds.resynchronize()
		c.perth.resynchronize()
		c.requireVisible(false)
	})
}

func TestCommitAppearsOnceItIsArchivedWithoutItsOffice(t *testing.T) {
	runWithUnarchivedCommit(t, func(c *unarchivedCommit) {
		c.leeds.cut()
		c.world.Sleep(25 * time.Second) // its call ends
		c.store.isHeld = false
		c.requireVisible(true)
	})
}

// An office uses a lease, and counts as fresh, only once it has the feed up to the position that the hub names.
func TestOtherNamesAreServedBesideAnUnarchivedCommit(t *testing.T) {
	runWithUnarchivedCommit(t, func(c *unarchivedCommit) {
		c.world.Sleep(25 * time.Second)
		directory := c.perth.newAcquire(namespace.Key{DirectoryID: namespace.RootID}, time.Second)
		grants := []*api.Grant{c.perth.mustCall(directory).Acquire.Grants[0], c.perth.acquire(newRootKey("other")), c.perth.acquire(newRootKey("further"))}
		page := c.perth.list(&api.ListRequest{Directories: []*api.Key{{DirectoryId: namespace.RootID}}})[0]
		positions := []uint64{
			page.FeedPosition, c.perth.lookUp(newRootKey("absent")).Position, c.perth.openSession(rootShard, 0).FeedPosition,
			c.perth.sendHeartbeat()[rootShard].FeedPosition, grants[0].FeedPosition, grants[1].FeedPosition, grants[2].FeedPosition,
		}
		watched := c.perth.mustCall(newWatch(&api.WatchRequest{Shard: rootShard, Cursor: c.plan.Position})).Watch
		for index, position := range positions {
			require.LessOrEqual(t, position, watched.Cursor, "position %d", index)
		}
		require.Equal(t, watched.Cursor, c.perth.mustCall(newWatch(&api.WatchRequest{Shard: rootShard})).Watch.Cursor, "after a reset")
		require.Equal(t, c.plan.VersionId, c.perth.catalog[newRootKey("plan")].VersionId)
	})
}

func TestExpiredLeaseIsGrantedOnlyAfterTheArchiveOfItsCommit(t *testing.T) {
	runWithUnarchivedCommit(t, func(c *unarchivedCommit) {
		release := &api.ReleaseRequest{Leases: []*api.LeaseRelease{{Key: c.plan.Key, Fence: c.plan.Fence}}} // an optional grant needs a free name
		c.leeds.mustCall(&api.HubRequest{Body: &api.HubRequest_Release{Release: release}})
		c.leeds.cut()
		c.world.Sleep(2 * testWait)
		for _, name := range []string{"plan", "old", "plan.shp", ""} { // "plan.shp" is the lease key of a file set
			require.True(t, c.perth.requireError(api.HubError_BUSY, c.perth.newAcquire(newRootKey(name), time.Second)).Refusal.IsCommitFailing)
		}
		require.Empty(t, c.perth.openSession(rootShard, 0).Leases, "a refusal leaves no lease")
		require.LessOrEqual(t, c.perth.acquire(newRootKey("other")).FeedPosition, c.perth.sendHeartbeat()[rootShard].FeedPosition)
		ahead := c.perth.newAcquire(namespace.Key{DirectoryID: namespace.RootID}, 0, "plan")
		ahead.GetAcquire().IsAhead = true
		grant := c.perth.mustCall(ahead).Acquire.Grants[0]
		require.Equal(t, c.plan.VersionId, grant.Entry.VersionId)
		require.Greater(t, grant.FeedPosition, c.perth.sendHeartbeat()[rootShard].FeedPosition)
		opened := c.perth.openSession(rootShard, 0)
		require.Equal(t, c.perth.sendHeartbeat()[rootShard].FeedPosition, opened.FeedPosition)
		for _, listed := range opened.Leases {
			require.Equal(t, listed.Key.Name != "other", listed.FeedPosition > opened.FeedPosition, "the position of %q", listed.Key.Name)
		}

		c.store.isHeld = false
		require.Equal(t, c.request.GetCommit().Mutations[0].VersionId, c.perth.acquireWithRetries(newRootKey("plan")).Entry.VersionId)
		c.requireVisible(true)
	})
}

func TestExpiredCommitInADocumentDirectoryPrecedesTheLeasesOfAllMembers(t *testing.T) {
	runWithUnarchivedCommit(t, func(c *unarchivedCommit) {
		c.store.isHeld = false
		root := newRootKey("site.gdb")
		directoryID := c.leeds.makeDirectory(root)
		save := c.leeds.newSave(c.leeds.writeFile(namespace.NewKey(directoryID, "a1.gdbtable")))
		save.DocumentRoot, c.store.isHeld = root.Encode(), true
		require.True(t, isUnavailable(c.leeds.send(c.leeds.newCommit(save), 2*time.Second)))
		c.leeds.cut()
		c.world.Sleep(2 * testWait)
		request := c.perth.newAcquire(namespace.NewKey(directoryID, "a2.gdbtable"), time.Second)
		require.True(t, c.perth.requireError(api.HubError_BUSY, request).Refusal.IsCommitFailing)
		c.store.isHeld = false
	})
}

func TestNameIsNotCreatedBeforeItsAnnouncementIsReleased(t *testing.T) {
	runWithUnarchivedCommit(t, func(c *unarchivedCommit) {
		key := newRootKey("further")
		wait := c.startTask(func() { c.leeds.writeFile(key) })
		c.world.Sleep(5 * time.Second)
		c.perth.ignoresFeed, c.store.isHeld = true, false
		require.Greater(t, c.measure(wait), time.Second, "perth is fresh, and has not acknowledged the announcement")
	})
}

func TestRecordsBeyondTheMemoryLimitComeFromTheStoredFeed(t *testing.T) {
	runWithUnarchivedCommit(t, func(c *unarchivedCommit) {
		c.store.isHeld = false
		var mutations []*api.Mutation
		for index := range 100 {
			mutation := c.leeds.newSave(c.leeds.acquire(newRootKey(fmt.Sprint("file", index))))
			mutation.Inode.Xattrs = []*api.Xattr{{Name: "user.data", Value: bytes.Repeat([]byte{1}, 60_000)}}
			mutations = append(mutations, mutation)
		}
		c.store.isHeld = true
		for _, mutation := range mutations {
			c.startTask(func() { c.leeds.commit(mutation) })
		}
		c.world.Sleep(5 * time.Second)
		c.store.isHeld = false
		c.world.Sleep(5 * time.Second)
		for _, mutation := range mutations {
			require.Equal(t, mutation.VersionId, c.perth.catalog[namespace.DecodeKey(mutation.Key)].VersionId)
		}
	})
}
