package hub

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

func (o *testOffice) newFileMove(source *api.Grant, destination namespace.Key, controlVersion uint32) *api.HubRequest {
	request := o.newCommit(o.newDeletion(source), o.newSave(o.acquire(destination)))
	request.FormatVersion = controlVersion
	return request
}

// addOfficeWithMoveKeys returns a new office, and two keys in different shards.
func (c *testCluster) addOfficeWithMoveKeys() (office *testOffice, source, destination namespace.Key) {
	office = c.addOffice("leeds")
	directoryIDs := office.makeDirectories()
	return office, namespace.NewKey(directoryIDs[0], "a"), namespace.NewKey(directoryIDs[1], "b")
}

func TestMoveOfAnOlderFilerAppliesAsOnAnOlderReplica(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds, source, destination := c.addOfficeWithMoveKeys()
		leeds.mustCall(leeds.newFileMove(leeds.writeFile(source), destination, 6))
		require.NotEqual(t, leeds.lookUp(source).CommitTime, leeds.lookUp(destination).CommitTime)
	})
}

func TestCrossShardMovesHaveOneCommitTime(t *testing.T) {
	t.Parallel()
	for _, clockSkew := range []time.Duration{0, 40 * time.Millisecond, -40 * time.Millisecond, time.Hour} {
		runCluster(t, func(c *testCluster) {
			for index, node := range c.nodes {
				node.machine.StepWallClock(time.Duration(index) * clockSkew)
			}
			leeds := c.addOffice("leeds")
			directoryIDs := leeds.makeDirectories()
			for index, directoryID := range directoryIDs {
				source, destination := namespace.NewKey(directoryID, "a"), namespace.NewKey(directoryIDs[(index+1)%len(directoryIDs)], "b")
				written := leeds.writeFile(source)
				leeds.mustCall(leeds.newFileMove(written, destination, api.ControlVersion))
				moveTime := leeds.lookUp(destination).CommitTime
				if clockSkew < time.Second {
					require.Equal(t, moveTime, leeds.lookUp(source).CommitTime)
				}
				require.Greater(t, leeds.lookUp(source).CommitTime, written.Entry.CommitTime)
				require.Greater(t, leeds.writeFile(destination).Entry.CommitTime, moveTime)
			}
		})
	}
}

func TestSnapshotWaitsForTheOtherHalfOfAMove(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds, source, destination := c.addOfficeWithMoveKeys()
		move, isDecided := leeds.newFileMove(leeds.writeFile(source), destination, api.ControlVersion), false
		c.interceptForward = func(sender *testNode, request *api.ForwardRequest, isResponse bool) {
			if request.GetFinish() != nil && !isResponse {
				isDecided = true
				sender.process.Sleep(300 * time.Millisecond)
			}
		}
		defer c.startTask(func() { leeds.mustCall(move) })()
		c.waitUntil(10*time.Second, "the decision", func() bool { return isDecided })
		snapshotTime, fileCount := c.nodes[0].process.WallTime().UnixNano(), 0
		for _, key := range []namespace.Key{destination, source} {
			fileCount += len(leeds.listHistory(&api.HistoryRequest{Key: key.Directory().Encode(), AtTime: snapshotTime}).Versions)
		}
		require.Equal(t, 1, fileCount)
	})
}

func TestPartsOfAStagedSaveHaveOneCommitTime(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds := c.addOffice("leeds")
		directoryIDs := leeds.makeDirectories()
		keys := []namespace.Key{namespace.NewKey(directoryIDs[0], "a"), namespace.NewKey(directoryIDs[1], "b"), namespace.NewKey(directoryIDs[2], "c")}
		first := leeds.acquire(keys[0])
		setLease := &api.LeaseRef{Key: first.Key, Fence: first.Fence}
		for index, part := range []*api.HubRequest{
			leeds.newCommit(leeds.newSave(first)), leeds.newCommit(leeds.newSave(leeds.acquire(keys[1])), leeds.newSave(leeds.acquire(keys[2]))),
		} {
			part.FormatVersion, part.GetCommit().Part = api.ControlVersion, &api.SavePart{SaveId: "save", Lease: setLease, Index: uint32(index)}
			leeds.mustCall(part)
		}
		c.interceptForward = func(sender *testNode, request *api.ForwardRequest, isResponse bool) {
			if request.GetPrepare() != nil && !isResponse {
				sender.process.Sleep(500 * time.Millisecond)
			}
		}
		defer c.startTask(func() {
			leeds.mustCall(&api.HubRequest{FormatVersion: api.ControlVersion, Body: &api.HubRequest_DecideSave{DecideSave: &api.DecideSaveRequest{
				SaveId: "save", Lease: setLease, PartCount: 2, RevocationCursors: make([]uint64, testShardCount),
			}}})
		})()
		c.waitUntil(10*time.Second, "the first part", func() bool { return leeds.lookUp(keys[0]).Inode != nil })
		commitTime := leeds.lookUp(keys[0]).CommitTime
		for _, key := range []namespace.Key{keys[2], keys[1]} { // the last shard has not prepared its part yet
			require.Len(t, leeds.listHistory(&api.HistoryRequest{Key: key.Encode(), AtTime: commitTime}).Versions, 1)
		}
	})
}
