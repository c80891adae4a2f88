package vfs_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/hub/archive"
)

// listConflictModes returns the modes of the copies of the conflicts with the cause PERMISSIONS.
func (f *testCluster) listConflictModes() (modes []uint32) {
	request := &api.HubRequest{Body: &api.HubRequest_ListConflicts{ListConflicts: &api.ListConflictsRequest{}}}
	for _, conflict := range f.CallHub("leeds", request).GetListConflicts().GetConflicts() {
		if conflict.Cause == api.Conflict_PERMISSIONS {
			modes = append(modes, conflict.CopyHead.Inode.Mode)
		}
	}
	return modes
}

// restoreBackup replaces the hub by one that starts from backup, a former state of the object store.
func (f archivedCluster) restoreBackup(backup map[string][]byte) {
	f.Hub.Close()
	f.HubConfig.Verifier = intactContents{}
	clear(f.objects.Objects)
	for _, key := range slices.Sorted(maps.Keys(backup)) {
		if strings.HasPrefix(key, archive.KeyPrefix) {
			require.NoError(f, archive.Renumber(context.Background(), f.objects, key, backup[key], 64, 1))
		} else {
			f.objects.Objects[key] = backup[key]
		}
	}
	f.restoreHub()
}

func TestWideningDependsOnTheOutcomeOfEarlierRevocations(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		cutOffSteps, otherSteps string
		isApplied               bool
	}{
		{"write p/d/a; open p", "write p/d/a", false},
		{"rm p/d/a; open p", "write p/d/a", false},
		{"rm p/d/a; open p", "mv p/d/a p/d/c", false},
		{"write p/d/s.tmp; mv p/d/s.tmp p/d/a; open p", "write p/d/a", false},
		{"rm p/d/a; open p; restrict p; open p", "write p/d/a", false},
		{"write p/d/a; open p", "write p/d/b", true},
		{"rm p/d/a; open p", "write p/d/b", true},
		{"restrict p/d/a; open p", "write p/d/a", false},
		{"restrict p/d/a; open p", "write p/d/b", true},
		{"write outside; open p", "write outside", true},
	} {
		for _, hasFailover := range []bool{false, true} {
			t.Run(fmt.Sprint(testCase, hasFailover), func(t *testing.T) {
				runCluster(t, func(f *testCluster) {
					owner := f.leeds.as(ownerUID)
					owner.runSteps("mkdir p; restrict p; mkdir p/d; write p/d/a; write outside; commit")
					f.leeds.IsCut = true
					owner.runSteps(testCase.cutOffSteps)
					f.world.Sleep(2 * regrantWait)
					f.perth.as(ownerUID).runSteps(testCase.otherSteps)
					f.world.Sleep(5 * time.Second)
					if hasFailover { // between the outcome of the revocation and the commit of the widening
						f.leeds.delayCommitsOf("p")
						f.leeds.IsCut = false
						f.world.Sleep(4 * time.Second)
						f.leeds.restart()
					}
					f.leeds.IsCut, f.leeds.DelayRequest = false, nil
					if testCase.isApplied {
						f.requireMode(0o755, "p")
						require.NotContains(t, f.listConflictModes(), uint32(0o755))
						return
					}
					f.requireMode(0o700, "p")
					expectedModes := []uint32{0o755}
					if strings.Contains(testCase.cutOffSteps, "restrict p/d/a") {
						expectedModes = append(expectedModes, 0o600)
					}
					require.ElementsMatch(t, expectedModes, f.listConflictModes())
					owner.runSteps("open p")
					f.requireMode(0o755, "p")
				})
			})
		}
	}
}

func TestWideningIsNotAppliedWhileAnOfficeShowsItsRejectedSave(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		owner := f.leeds.as(ownerUID)
		owner.runSteps("mkdir p; restrict p; mkdir p/d; write p/d/a; commit")
		handle, _ := owner.edit("p/d/a")
		f.leeds.IsCut = true
		owner.writeHandle(handle, "redacted")
		require.NoError(t, owner.fs.Fsync(handle))
		f.world.Sleep(2 * regrantWait)
		f.perth.as(ownerUID).runSteps("write p/d/a")
		f.leeds.IsCut = false
		f.world.Sleep(20 * time.Second)
		require.Equal(t, "redacted", owner.read("p/d/a"))
		f.requireRefusal(owner.tryRename("p/d", "d"), "leeds")
		owner.runSteps("open p")
		owner.close(handle)
		f.requireMode(0o700, "p")
	})
}

func TestMoveOutOfAPrivateDirectoryFailsWithTheDeletionThatItAwaits(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		owner := f.leeds.as(ownerUID)
		owner.runSteps("mkdir p; restrict p; mkdir p/d; write p/d/a; commit")
		f.leeds.IsCut = true
		owner.runSteps("rm p/d/a")
		f.world.Sleep(2 * regrantWait)
		f.perth.as(ownerUID).runSteps("write p/d/a")
		f.world.Sleep(5 * time.Second)
		f.leeds.delayCommitsOf("a")
		f.leeds.IsCut = false
		f.world.Sleep(2 * time.Second)
		f.requireRefusal(owner.tryRename("p/d", "d"), "perth")
		owner.runSteps("mv p/d d")
	})
}

func TestMoveOutOfAPrivateDirectoryPublishesTheDeletionOfAnOpenFile(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		owner := f.leeds.as(ownerUID)
		owner.runSteps("mkdir p; restrict p; mkdir p/d; write p/d/a; commit")
		handle, _ := owner.edit("p/d/a")
		key := owner.getKey("p/d/a")
		require.Less(t, f.measure(func() { owner.runSteps("rm p/d/a; mv p/d d") }), leaseTerm)
		require.Nil(t, f.listVersions(key)[0].Inode)
		owner.writeHandle(handle, "unlinked")
		owner.close(handle)
		f.requireTree(map[string]string{})
	})
}

func TestConflictCopyKeepsTheLimitOfADirectoryThatAnotherOfficeHasOpened(t *testing.T) {
	t.Parallel()
	for otherSteps, expectedMode := range map[string]uint32{"rm p/d/a; open p": 0o600, "write p/d/a; mv p/d d": 0o600, "write p/d/a": 0o644} {
		t.Run(otherSteps, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				owner := f.leeds.as(ownerUID)
				owner.runSteps("mkdir p; restrict p; mkdir p/d; write p/d/a; commit")
				f.leeds.IsCut = true
				owner.runSteps("write p/d/a")
				f.world.Sleep(2 * regrantWait)
				f.perth.as(ownerUID).runSteps(otherSteps)
				f.world.Sleep(5 * time.Second)
				f.leeds.IsCut = false
				f.waitUntilConverged()
				request := &api.HubRequest{Body: &api.HubRequest_ListConflicts{ListConflicts: &api.ListConflictsRequest{}}}
				conflicts := f.CallHub("leeds", request).GetListConflicts().GetConflicts()
				require.Len(t, conflicts, 1)
				copyPath := strings.TrimPrefix(conflicts[0].CopyPath, "/")
				f.requireMode(expectedMode, copyPath)
				require.Len(t, f.listVersions(owner.getKey(copyPath)), 1, "the copy has its permissions from its first version on")
			})
		})
	}
}
