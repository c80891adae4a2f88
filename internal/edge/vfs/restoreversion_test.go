package vfs_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/committer"
)

// makeConflict returns the conflict of plan.dwg, whose original has "second" and whose copy has "first".
func (f *testCluster) makeConflict() (first, second user, conflict *api.Conflict) {
	first, second, handle := f.startEdit()
	require.NoError(f, first.fs.EndSession(first.getKey("plan.dwg")))
	second.write("plan.dwg", "second")
	first.writeHandle(handle, "first")
	first.close(handle)
	f.waitUntilConverged()
	request := &api.HubRequest{Body: &api.HubRequest_ListConflicts{ListConflicts: &api.ListConflictsRequest{}}}
	conflicts := f.CallHub("leeds", request).GetListConflicts().GetConflicts()
	require.Len(f, conflicts, 1)
	return first, second, conflicts[0]
}

func newCopyRemoval(conflict *api.Conflict) filesystem.Replacement {
	return filesystem.Replacement{
		Parent: filesystem.RootNode, Name: conflict.CopyHead.Inode.Name, ExpectedVersionID: &conflict.CopyHead.VersionId,
		Resolution: &api.Resolution{ConflictId: conflict.Id, OriginalVersionId: &conflict.OriginalHead.VersionId},
	}
}

func (f *testCluster) listVersions(key *api.Key) []*api.Entry {
	return f.CallHub("leeds", &api.HubRequest{Body: &api.HubRequest_History{History: &api.HistoryRequest{Key: key}}}).GetHistory().GetVersions()
}

func (f *testCluster) keepCopy(administrator user, conflict *api.Conflict) error {
	return administrator.fs.ReplaceFiles(administrator.caller, newCopyRemoval(conflict), filesystem.Replacement{
		Parent: filesystem.RootNode, Name: "plan.dwg", ExpectedVersionID: &conflict.OriginalHead.VersionId, Inode: f.listVersions(conflict.Copy)[0].Inode,
	})
}

func TestResolutionChangesNothingWhileOneNameIsInUse(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, conflict := f.makeConflict()
		handle, _ := first.edit(conflict.CopyHead.Inode.Name)
		f.requireRefusal(f.keepCopy(second, conflict), "leeds")
		first.close(handle)
		f.requireTree(map[string]string{"plan.dwg": "second", "plan (conflict, leeds, user1": "first"})
		require.NoError(t, f.keepCopy(second, conflict))
		f.requireTree(map[string]string{"plan.dwg": "first"})
	})
}

func TestHubRejectsResolutionWhoseOriginalIsGone(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, conflict := f.makeConflict()
		second.unlink("plan.dwg")
		f.waitUntilConverged()
		require.ErrorIs(t, first.fs.ReplaceFiles(first.caller, newCopyRemoval(conflict)), filesystem.ErrChanged)
		require.Equal(t, "first", first.read(conflict.CopyHead.Inode.Name))
		f.requireTree(map[string]string{"plan (conflict, leeds, user1": "first"})
	})
}

// The resolution replaces more originals than one commit holds.
func TestLargeResolutionRemovesTheCopyOnlyAfterEveryOriginalIsReplaced(t *testing.T) {
	t.Parallel()
	for _, losesLease := range []bool{false, true} {
		runCluster(t, func(f *testCluster) {
			first, second, conflict := f.makeConflict()
			var replacements []filesystem.Replacement
			inode := proto.CloneOf(f.listVersions(conflict.Copy)[0].Inode)
			inode.Xattrs = []*api.Xattr{{Name: "user.a", Value: make([]byte, committer.MaxMutationBytes/namespace.MaxGroupMutations)}}
			for index := range namespace.MaxGroupMutations + 1 {
				name := fmt.Sprintf("sheet%d.txt", index)
				first.write(name, "original")
				replacements = append(replacements, filesystem.Replacement{Parent: filesystem.RootNode, Name: name, Inode: inode})
			}
			f.waitUntilConverged()
			first.DelayRequest = func(request *api.HubRequest) time.Duration {
				if losesLease && slices.ContainsFunc(request.GetCommit().GetMutations(), func(mutation *api.Mutation) bool { return mutation.Key.Name == "sheet0.txt" }) {
					f.world.Sleep(time.Second) // any other commit overtakes this one
					first.IsCut = true
				}
				return 0
			}
			err := first.fs.ReplaceFiles(first.caller, append(replacements, newCopyRemoval(conflict))...)
			if !losesLease {
				require.NoError(t, err)
				f.waitUntilConverged()
				require.Equal(t, "first", second.read("sheet0.txt"))
				require.NotContains(t, second.readTree(""), conflict.CopyHead.Inode.Name)
				return
			}
			f.world.Sleep(2 * leaseTerm)
			second.revise("sheet0.txt", "newer")
			first.IsCut, first.DelayRequest = false, nil
			f.waitUntilConverged()
			require.Equal(t, "newer", second.read("sheet0.txt"))
			require.Equal(t, "first", second.read(conflict.CopyHead.Inode.Name))
			require.ErrorIs(t, err, filesystem.ErrIncomplete)
		})
	}
}

func TestOneOfTwoConcurrentResolutionsSucceeds(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 50 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second} {
		runCluster(t, func(f *testCluster) {
			first, second, conflict := f.makeConflict()
			kept := newCopyRemoval(conflict)
			kept.IsKept = true
			bothErr := filesystem.ErrPending
			f.world.Root().Go(func() { bothErr = first.fs.ReplaceFiles(first.caller, kept) })
			f.world.Sleep(delay)
			copyErr := f.keepCopy(second, conflict)
			f.world.Sleep(10 * time.Second)
			require.NotEqual(t, bothErr == nil, copyErr == nil, "%v, %v", bothErr, copyErr)
			if copyErr == nil {
				f.requireTree(map[string]string{"plan.dwg": "first"})
			} else {
				f.requireTree(map[string]string{"plan.dwg": "second", "plan (conflict, leeds, user1": "first"})
			}
		})
	}
}

func TestRenameLinksTheHistoriesOfBothNames(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, _, handle := f.startEdit()
		first.close(handle)
		first.mkdir("issued")
		f.waitUntilConverged()
		first.rename("plan.dwg", "interim.dwg")
		first.rename("interim.dwg", "issued/final.dwg")
		f.waitUntilConverged()
		source, destination := namespace.NewKey(namespace.RootID, "plan.dwg"), namespace.NewKey(first.stat("issued").Inode.FileId, "final.dwg")
		before, after := f.listVersions(source.Encode()), f.listVersions(destination.Encode())
		require.Equal(t, destination, namespace.DecodeKey(before[0].RenamedTo))
		require.Equal(t, source, namespace.DecodeKey(after[0].Inode.Origin.Key))
		require.Greater(t, after[0].VersionNumber, before[1].VersionNumber)
	})
}

func TestResolutionThatExceedsAnOrdinaryGroupIsOneCommit(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, _, conflict := f.makeConflict()
		replacements, expected := []filesystem.Replacement{newCopyRemoval(conflict)}, map[string]string{}
		inode := f.listVersions(conflict.Copy)[0].Inode
		for index := range namespace.MaxGroupMutations + 1 {
			name := fmt.Sprintf("scan.%03d", index)
			first.write(name, "original")
			replacements, expected[name] = append(replacements, filesystem.Replacement{Parent: filesystem.RootNode, Name: name, Inode: inode}), "first"
		}
		f.waitUntilConverged()
		commitCount := 0
		first.DelayRequest = func(request *api.HubRequest) time.Duration {
			if isCommit(request) {
				commitCount++
			}
			return 0
		}
		require.NoError(t, first.fs.ReplaceFiles(first.caller, replacements...))
		require.Equal(t, 1, commitCount)
		f.waitUntilConverged()
		require.Subset(t, f.perth.as(2).readTree(""), expected)
	})
}
