package hub

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// switchedVerifier finds every chunk until isPackLost is set.
type switchedVerifier struct {
	ContentVerifier
	isPackLost bool
}

func (v *switchedVerifier) Verify(_ uint64, contents, _ []*api.Content) *api.HubError {
	if v.isPackLost && len(contents) > 0 {
		return &api.HubError{Code: api.HubError_UPLOAD_AGAIN}
	}
	return nil
}

func TestSmallCreationReadsHeadsOnlyIfAChunkIsMissing(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		verifier, readCount := &switchedVerifier{}, 0
		c.config.Verifier = verifier
		c.restartAll()
		c.world.Sleep(30 * time.Second)
		c.interceptForward = func(_ *testNode, request *api.ForwardRequest, isResponse bool) {
			if request.GetReadEntries() != nil && !isResponse {
				readCount++
			}
		}
		leeds := c.addOffice("leeds")
		newCreation := func(directoryID, name string) *api.HubRequest {
			save := leeds.newSave(leeds.acquire(namespace.NewKey(directoryID, name)))
			save.Inode.Content = &api.Content{Size: 1, Chunks: []*api.ChunkRef{{Hash: make([]byte, 32), Length: 1, PackId: "0123456789abcdef0123456789abcdef"}}}
			return leeds.newCommit(save)
		}
		directoryIDs := leeds.makeDirectories() // in shards that different nodes lead
		var creations []*api.HubRequest
		for _, directoryID := range directoryIDs {
			creations = append(creations, newCreation(directoryID, "plan"))
			leeds.mustCall(creations[len(creations)-1])
		}
		require.Zero(t, readCount)

		verifier.isPackLost = true
		for index, directoryID := range directoryIDs {
			leeds.mustCall(creations[index]) // a repetition gets the first outcome
			require.Equal(t, api.HubError_UPLOAD_AGAIN, leeds.call(newCreation(directoryID, "other")).GetError().GetCode())
		}
		require.Positive(t, readCount)
	})
}
