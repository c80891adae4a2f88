package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/edge/content"
)

// slowStore takes a second for each upload.
type slowStore struct {
	blobStore
	testCluster *testCluster
}

func (s slowStore) Upload(draft *api.Draft, transfer *content.Transfer) (*api.Content, error) {
	s.testCluster.world.Sleep(time.Second)
	return s.blobStore.Upload(draft, transfer)
}

func TestCommitsKeepUpWithOtherUsersWhoSaveFasterThanAnUpload(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.Content = slowStore{f.Blobs, f}
		f.leeds.restart()
		for uid := range uint32(20) {
			f.leeds.as(uid).write("plan.dwg", fmt.Sprint(uid))
			f.world.Sleep(300 * time.Millisecond)
		}
		require.NoError(t, f.leeds.fs.WaitCommitted(3*time.Second))
		f.requireTree(map[string]string{"plan.dwg": "19"})
	})
}
