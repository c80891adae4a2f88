package vfs_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/content"
)

const largeText = "takes two minutes to upload"

// failingStore fails each upload while isDown, except that of largeText.
type failingStore struct {
	blobStore
	testCluster *testCluster
	isDown      bool
}

func (s *failingStore) Upload(draft *api.Draft, transfer *content.Transfer) (*api.Content, error) {
	if draft.GetLineageId() == largeText {
		for remainingBytes := uint64(120); remainingBytes > 0; remainingBytes-- {
			transfer.RemainingBytes.Store(remainingBytes)
			s.testCluster.world.Sleep(time.Second)
		}
	} else if s.isDown && draft.GetSize() > 0 {
		return nil, errors.New("the object store is down")
	}
	return s.blobStore.Upload(draft, transfer)
}

func runWithStoreOutage(t *testing.T, scenario func(f *testCluster, store *failingStore, alice, bob user)) {
	runWithFiles(t, []string{"plan.dwg", "site.dwg"}, func(f *testCluster, alice, bob user) {
		store := &failingStore{blobStore: f.Blobs, testCluster: f, isDown: true}
		f.leeds.Content = store
		f.leeds.restart()
		f.world.Sleep(10 * time.Second)
		alice.revise("plan.dwg", "second")
		scenario(f, store, alice, bob)
	})
}

func TestHandOffIsRefusedIfItsCommitKeepsFailing(t *testing.T) {
	runWithStoreOutage(t, func(f *testCluster, store *failingStore, alice, bob user) {
		var err error
		f.world.Root().Go(func() { _, err = bob.tryOpen("plan.dwg", filesystem.OpenFlags{Write: true}) })
		f.world.Sleep(5 * time.Second)
		f.world.Root().Go(func() { alice.revise("plan.dwg", "third") }) // behind the recall
		f.world.Sleep(35 * time.Second)
		require.True(t, f.requireRefusal(err, "leeds").GetIsCommitFailing())
		store.isDown = false
		f.waitUntilConverged()
		_, text := bob.edit("plan.dwg")
		require.Equal(t, "third", text)
	})
}

func TestOwnerFileThatCannotCommitFailsNoEditInAnotherOffice(t *testing.T) {
	runWithStoreOutage(t, func(f *testCluster, store *failingStore, alice, bob user) {
		viewSite := func(viewer user, text string) {
			handle, _ := viewer.edit("site.dwg")
			viewer.write("site.dwl", text)
			f.world.Sleep(5 * time.Second)
			require.Equal(t, text, viewer.read("site.dwl"))
			viewer.unlink("site.dwl")
			viewer.close(handle)
		}
		f.perth.Content = store
		f.perth.restart()
		f.world.Sleep(time.Minute)
		viewSite(alice, "alice")
		require.Less(t, f.measure(func() { viewSite(bob, "bob") }), 7*time.Second)
		for range 3 {
			viewSite(alice, "alice")
			viewSite(bob, "bob")
		}
		store.isDown = false
		f.waitUntilConverged()
		_, err := alice.lookup("site.dwl")
		require.ErrorIs(t, err, filesystem.ErrNotFound)
		require.Empty(t, alice.listVisibleCopies())
	})
}

func TestHandOffOutlastsAShortStoreOutage(t *testing.T) {
	runWithStoreOutage(t, func(f *testCluster, store *failingStore, _, bob user) {
		f.world.Root().Go(func() {
			f.world.Sleep(25 * time.Second)
			store.isDown = false
		})
		_, text := bob.edit("plan.dwg")
		require.Equal(t, "second", text)
	})
}

func TestHandOffAwaitsALongUploadBesideAFailingCommit(t *testing.T) {
	runWithStoreOutage(t, func(_ *testCluster, _ *failingStore, alice, bob user) {
		alice.revise("site.dwg", largeText)
		_, text := bob.edit("site.dwg")
		require.Equal(t, largeText, text)
	})
}

// congestedStore fails one upload, and delays the later ones without progress.
type congestedStore struct {
	blobStore
	testCluster *testCluster
	hasFailed   bool
}

func (s *congestedStore) Upload(draft *api.Draft, transfer *content.Transfer) (*api.Content, error) {
	if !s.hasFailed {
		s.hasFailed = true
		return nil, errors.New("the transfer has timed out")
	}
	s.testCluster.world.Sleep(45 * time.Second)
	return s.blobStore.Upload(draft, transfer)
}

func TestHandOffWaitsForAQueuedUploadThatHasFailedOnce(t *testing.T) {
	runWithFiles(t, []string{"plan.dwg"}, func(f *testCluster, alice, bob user) {
		f.leeds.Content = &congestedStore{blobStore: f.Blobs, testCluster: f}
		f.leeds.restart()
		f.world.Sleep(10 * time.Second)
		alice.revise("plan.dwg", "second")
		_, text := bob.edit("plan.dwg")
		require.Equal(t, "second", text)
	})
}

func TestHandOffIsRefusedIfTheHubCannotArchiveItsCommit(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		f.freezeArchive()
		f.leeds.as(1).unlink("plan") // needs no upload
		var err error
		f.world.Root().Go(func() { _, err = f.perth.as(2).tryOpen("plan", forWriting) })
		f.world.Sleep(45 * time.Second)
		require.True(t, f.requireRefusal(err, "leeds").GetIsCommitFailing())
		f.objects.OutageCount = 0
		f.waitUntilConverged()
		f.perth.as(2).write("plan", "v2")
		f.requireTree(map[string]string{"plan": "v2"})
	})
}
