package hub

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/testing/sim/simobjects"
)

func TestUnconfirmedFenceIsRefusedUntilItIsReplacedAndThenRejected(t *testing.T) {
	runArchivedCluster(t, func(c *testCluster, _ *simobjects.Store) {
		leeds := c.addOffice("leeds")
		former := leeds.writeFile(newRootKey("plan"))
		leeds.acquire(newRootKey("report"))
		require.True(t, leeds.isArchiveCurrent())
		c.destroyAll()
		request := &api.OpenSessionRequest{Shard: rootShard, MayHaveExpired: true}
		opened := leeds.mustCall(&api.HubRequest{Body: &api.HubRequest_OpenSession{OpenSession: request}}).OpenSession
		require.True(t, opened.HasUnconfirmedFences)
		leeds.mustCall(newConfirmation(&api.ConfirmArchiveRequest{Shard: rootShard, ResynchronizedGeneration: opened.Generation}))
		earlier := leeds.newSave(former)
		require.Contains(t, leeds.send(leeds.newCommit(earlier), time.Minute).Error.GetMessage(), "has yet to get new fences")
		leeds.generations[rootShard] = opened.Generation
		require.Contains(t, leeds.send(leeds.newAcquire(newRootKey("report"), 0), time.Minute).Error.GetMessage(), "has yet to get new fences")

		grants := leeds.openSession(rootShard, 0).Leases
		replaced, other := grants[0], leeds.newSave(grants[1])
		other.Revision = api.MutationRevision
		require.Equal(t, former.Fence, replaced.FormerFence)
		later := leeds.newSave(replaced)
		later.BaseVersionId, earlier.Revision, later.Revision = earlier.VersionId, api.MutationRevision, api.MutationRevision
		outcome := leeds.commit(earlier, later, other)
		require.True(t, outcome.Rejected && outcome.AppliedWhole)
		var versionIDs []string
		for _, entry := range outcome.Entries {
			versionIDs = append(versionIDs, entry.VersionId)
		}
		require.Equal(t, []string{later.VersionId, other.VersionId, earlier.VersionId}, versionIDs, "the heads, and the only copy")
		require.Equal(t, replaced.Fence, outcome.Entries[0].Fence)
	})
}
