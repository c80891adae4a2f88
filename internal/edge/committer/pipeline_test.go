package committer_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/sched"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/oplog"
)

// pendingStore reports a pack as sent, and ends its upload with the next value of results.
type pendingStore struct {
	content.Store
	results chan error
}

func (s pendingStore) UploadPipelined(_ *api.Draft, _ *content.Transfer, onSent content.SentFunc) (*api.Content, error) {
	root := &api.Content{Size: 1}
	onSent(root, []string{"pack"})
	return root, <-s.results
}

func TestCommitFollowsPacksInFlightOnlyIfItIsUrgent(t *testing.T) {
	errLost := errors.New("the pack is lost")
	scheduler, err := sched.NewSystem()
	require.NoError(t, err)
	upload := func(store pendingStore, isUrgent bool) (*committer.Pipeline, *api.Mutation, error) {
		config, save := committer.Config{Scheduler: scheduler, Content: store}, &api.Mutation{Inode: &api.Inode{Kind: api.Kind_KIND_FILE}}
		pipeline := committer.NewPipeline(config.Scheduler, func() bool { return isUrgent })
		return pipeline, save, committer.UploadDrafts(config, []*oplog.Record{{Mutation: save}}, []*api.Mutation{save}, &content.Transfer{}, pipeline)
	}
	store := pendingStore{results: make(chan error, 1)}
	pipeline, save, err := upload(store, true)
	require.NoError(t, err)
	require.EqualValues(t, 1, save.GetInode().GetContent().GetSize())
	require.False(t, pipeline.HasFailed())
	store.results <- errLost
	require.ErrorIs(t, pipeline.Wait(), errLost)
	require.True(t, pipeline.HasFailed())
	require.Equal(t, []string{"pack"}, pipeline.ListPacks(), "the hub must still look for the pack")

	store.results <- errLost
	_, _, err = upload(store, false)
	require.ErrorIs(t, err, errLost)
}
