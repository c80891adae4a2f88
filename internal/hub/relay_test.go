package hub

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

func newFollow(streamID, rootCursor uint64, wait time.Duration) *api.HubRequest {
	request := &api.FollowRequest{Cursors: make([]uint64, testShardCount), Wait: int64(wait), StreamId: streamID}
	request.Cursors[rootShard] = rootCursor
	return &api.HubRequest{Body: &api.HubRequest_Follow{Follow: request}}
}

func (o *testOffice) readRootCursor() uint64 {
	return o.mustCall(newWatch(&api.WatchRequest{Shard: rootShard})).Watch.Cursor
}

// addFollower returns an office that acknowledges the root's shard only through a node that does not lead it.
func (c *testCluster) addFollower(name string) (o *testOffice, gateway *testNode) {
	o, gateway = c.addOffice(name), c.nodes[0]
	if o.ignoresFeed = true; gateway == c.waitForLeader(rootShard) {
		gateway = c.nodes[1]
	}
	cursor := o.readRootCursor()
	o.process.Go(func() {
		for {
			for _, changes := range o.sendTo(gateway, newFollow(0, cursor, time.Minute), 2*time.Minute).GetFollow().GetChanges() {
				cursor = changes.Cursor
			}
		}
	})
	c.world.Sleep(time.Second)
	return o, gateway
}

func TestCreationWaitsOneRoundTripForFollowers(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds := c.addOffice("leeds")
		c.addFollower("york")
		perth, _ := c.addFollower("perth")
		measureCreation := func(name string) time.Duration {
			save := leeds.newUnannouncedSave(newRootKey(name))
			return c.measure(func() { require.False(t, leeds.commit(save).Rejected) })
		}
		require.InDelta(t, 4*testOneWay, measureCreation("first"), float64(hubLatency))
		perth.cut()
		require.Greater(t, measureCreation("second"), 2*time.Second, "the relay's own poll acknowledges nothing")
	})
}

func TestRelayRepeatsCursorsForANewLeader(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds := c.addOffice("leeds")
		_, gateway := c.addFollower("perth")
		commit := leeds.newCommit(leeds.newSave(leeds.acquire(planKey)))
		c.world.Sleep(time.Second)
		c.waitForLeader(rootShard).crash()
		c.waitForLeader(rootShard)
		require.Less(t, c.measure(func() { require.Nil(t, leeds.sendTo(gateway, commit, time.Minute).Error) }), time.Second)
	})
}

func TestRelayServesOnlyWholeRecentChanges(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds := c.addOffice("leeds")
		perth, gateway := c.addFollower("perth")
		const commitCount = 24
		var cursors []uint64
		for index := range commitCount {
			saves := []*api.Mutation{leeds.newSave(leeds.acquire(planKey)), leeds.newSave(leeds.acquire(newRootKey(fmt.Sprint(index))))}
			for _, save := range saves {
				save.Inode.Xattrs = []*api.Xattr{{Name: "user.large", Value: []byte(strings.Repeat("x", 30_000))}}
			}
			cursors = append(cursors, leeds.readRootCursor())
			leeds.commit(saves...)
		}
		laggingCount := 0
		for _, cursor := range cursors {
			response := perth.sendTo(gateway, newFollow(cursor, cursor, 0), time.Minute).Follow
			if laggingCount += len(response.LaggingShards); response.LaggingShards == nil {
				expected := leeds.mustCall(newWatch(&api.WatchRequest{Shard: rootShard, Cursor: cursor})).Watch
				require.Equal(t, expected.Cursor, response.Changes[0].Cursor)
				require.Equal(t, len(expected.Entries), len(response.Changes[0].Entries))
			}
		}
		require.Equal(t, commitCount-17, laggingCount, "17 commits fit in the relay's 1 MiB")
	})
}
