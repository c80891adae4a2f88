package vfs_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/state"
)

func TestSaveOfALargeGeodatabaseIsOneCommit(t *testing.T) {
	t.Parallel()
	for _, isCut := range []bool{false, true} {
		runCluster(t, func(f *testCluster) {
			alice, tableCount := f.leeds.as(1), namespace.MaxDocumentMutations-10
			saveTables := func(text string) {
				for index := range tableCount {
					alice.write(fmt.Sprint("Site.gdb/t", index), text)
					if f.world.Sleep(2 * time.Millisecond); index == tableCount/2 {
						f.world.Sleep(600 * time.Millisecond)
					}
				}
			}
			alice.mkdir("Site.gdb")
			saveTables("old")
			f.waitUntilConverged()
			var commitSizes []int
			f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
				if commit := request.GetCommit(); commit != nil && !f.leeds.IsCut {
					commitSizes = append(commitSizes, len(commit.Mutations))
				}
				return 0
			}
			f.leeds.IsCut = isCut
			saveTables("new")
			f.leeds.IsCut = false
			f.waitUntilConverged()
			require.Equal(t, []int{tableCount}, commitSizes)
			require.Equal(t, "new", f.perth.as(2).read("Site.gdb/t0"))
		})
	}
}

func TestSaveBeyondOneGroupReachesTheHubWhole(t *testing.T) {
	t.Parallel()
	const tableCount = 2*namespace.MaxDocumentMutations + 10
	for _, outage := range []time.Duration{0, time.Minute, regrantWait} {
		t.Run(fmt.Sprint("after an outage of ", outage), func(t *testing.T) {
			t.Parallel()
			runCluster(t, func(f *testCluster) {
				alice := f.leeds.as(1)
				alice.mkdir("Site.gdb")
				alice.write("Site.gdb/t0", "old")
				f.waitUntilConverged()
				f.leeds.IsCut = outage > 0
				f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
					f.leeds.IsCut = f.leeds.IsCut || request.GetDecideSave() != nil // the link fails with the first request that has an effect
					return 0
				}
				for index := range tableCount {
					alice.write(fmt.Sprint("Site.gdb/t", index), "new")
					if f.world.Sleep(time.Millisecond); index == namespace.MaxDocumentMutations+1 {
						f.world.Sleep(2 * time.Second)
					}
				}
				f.world.Sleep(outage)
				f.leeds.IsCut = false
				f.world.Sleep(30 * time.Second)
				require.True(t, f.leeds.IsCut, "the office has not decided the save")
				bob := f.perth.as(2)
				require.Len(t, bob.listFiles("", bob.stat("Site.gdb").Node), tableCount)
				f.leeds.DelayResponse, f.leeds.IsCut = nil, false
				f.waitUntilConverged()
				require.Equal(t, tableCount, len(alice.listFiles("", filesystem.RootNode)), "the repeated request must make no copy")
			})
		})
	}
}

func TestRejectedSaveBeyondOneGroupIsOneCopy(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"Site.gdb/t0"}, func(f *testCluster, alice, bob user) {
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		expected := map[string]string{"Site.gdb/t0": "bbb"}
		for index := range namespace.MaxDocumentMutations + 10 {
			alice.write(fmt.Sprint("Site.gdb/t", index), "new")
			expected[fmt.Sprint("Site~1.gdb/t", index)] = "new"
		}
		f.cutUntilRegrant()
		bob.rewrite("bbb", "Site.gdb/t0")
		f.healAndCommit()
		f.world.Sleep(10 * time.Minute) // each new name asks for its lease
		f.requireSets(expected)
	})
}

func TestRejectedSaveOfALargeGeodatabaseIsOneCommitAndOneCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, ours := f.leeds.as(1), map[string]string{}
		alice.mkdir("Site.gdb")
		for index := range namespace.MaxDocumentMutations - 10 {
			ours[fmt.Sprint("t", index)] = "new"
			alice.write(fmt.Sprint("Site.gdb/t", index), "old")
		}
		f.waitUntilConverged()
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		alice.applyChanges(ours)
		f.cutUntilRegrant()
		f.perth.as(2).rewrite("bbb", "Site.gdb/t0")
		sizes := f.recordCommitSizes()
		f.healAndCommit()
		require.Equal(t, []int{len(ours)}, slices.Compact(*sizes))
		expected := map[string]string{}
		for name, text := range ours {
			expected["Site.gdb/"+name], expected["Site~1.gdb/"+name] = "old", text
		}
		expected["Site.gdb/t0"] = "bbb"
		f.requireSets(expected)
	})
}

func TestCopyOfAGeodatabaseSkipsNoFileForItsDeletedNames(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice := f.leeds.as(1)
		alice.mkdir("Site")
		for _, name := range []string{"a", "y", "z"} {
			alice.write("Site/"+name, "base")
		}
		for _, change := range []func(string){func(path string) { alice.write(path, "") }, alice.unlink} {
			for index := range 2 * namespace.MaxSetMembers {
				change(fmt.Sprintf("Site/lock%d", index))
			}
			f.waitUntilConverged()
		}
		alice.rename("Site", "Site.gdb")
		alice.revise("Site.gdb/a", "base")
		f.waitUntilConverged()
		f.leeds.IsCut = true
		alice.revise("Site.gdb/a", "leeds")
		f.world.Sleep(2 * regrantWait)
		f.perth.as(2).revise("Site.gdb/z", "perth")
		f.leeds.IsCut = false
		f.requireSets(map[string]string{
			"Site.gdb/a": "base", "Site.gdb/y": "base", "Site.gdb/z": "perth", "Site~1.gdb/a": "leeds", "Site~1.gdb/y": "base", "Site~1.gdb/z": "base",
		})
	})
}

func TestIncompleteCopyOfASetIsMarkedAndRemovesNoOriginal(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice := f.leeds.as(1)
		alice.mkdir("Site")
		for index := range state.MaxCopiedMembers + 5 {
			if alice.write(fmt.Sprintf("Site/t%d", index), ""); index%4000 == 0 {
				f.waitUntilConverged()
			}
		}
		f.waitUntilConverged()
		alice.rename("Site", "Site.gdb")
		alice.revise("Site.gdb/t0", "base")
		f.waitUntilConverged()
		f.leeds.IsCut = true
		alice.revise("Site.gdb/t0", "leeds")
		f.world.Sleep(2 * regrantWait)
		f.perth.as(2).revise("Site.gdb/t0", "perth")
		f.leeds.IsCut = false
		f.waitUntilConverged()
		request := &api.HubRequest{Body: &api.HubRequest_ListConflicts{ListConflicts: &api.ListConflictsRequest{}}}
		conflicts := f.CallHub("leeds", request).GetListConflicts().GetConflicts()
		require.Len(t, conflicts, state.MaxCopiedMembers)
		for _, conflict := range conflicts {
			require.True(t, conflict.IsSetIncomplete)
			require.Empty(t, conflict.UnmatchedHeads)
		}
	})
}

func TestLongSaveOfADocumentTreeIsOneCommit(t *testing.T) {
	t.Parallel()
	for _, filesPerDirectory := range []int{30, 160} {
		runWithTree(t, func(f *testCluster, alice, _ user) {
			sizes := f.recordCommitSizes()
			for _, directory := range geodatabaseDirectories {
				for index := range filesPerDirectory {
					alice.write(fmt.Sprint("Site.gdb/", directory, "/t", index), "new")
					f.world.Sleep(6 * time.Second / time.Duration(filesPerDirectory))
				}
			}
			f.waitUntilConverged()
			require.Equal(t, []int{filesPerDirectory * len(geodatabaseDirectories)}, *sizes)
		})
	}
}

func TestSetWaitsForASlowMemberButNotForRepeatedSaves(t *testing.T) {
	t.Parallel()
	for isRepeated, expected := range map[bool]string{false: "old", true: "aaa"} {
		runWithFiles(t, shapefile, func(f *testCluster, alice, bob user) {
			handles := alice.openAll(shapefile[:2]...)
			alice.saveAndClose("aaa", handles[0])
			for range 100 {
				if isRepeated {
					alice.saveAndSync("aaa", handles[1])
				}
				alice.writeHandle(handles[1], "aaa")
				f.world.Sleep(time.Second)
			}
			require.Equal(t, expected, bob.read(shapefile[0]))
			alice.close(handles[1])
		})
	}
}
