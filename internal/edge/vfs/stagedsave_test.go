package vfs_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// wideSave changes one file in each of more directories than one group holds.
type wideSave struct {
	*testCluster
	alice, bob user
	paths      []string
}

func runWideSave(t *testing.T, scenario func(s wideSave)) {
	t.Parallel()
	runWithFiles(t, nil, func(f *testCluster, alice, bob user) {
		s := wideSave{testCluster: f, alice: alice, bob: bob}
		for index := range namespace.MaxDocumentDirectories + 6 {
			alice.mkdir(fmt.Sprint("Site.gdb/d", index))
			s.paths = append(s.paths, fmt.Sprint("Site.gdb/d", index, "/t"))
		}
		s.saveTables("old")
		f.world.Sleep(10 * time.Second)
		f.waitUntilConverged()
		scenario(s)
	})
}

func (s wideSave) saveTables(text string) {
	for _, path := range s.paths {
		s.alice.write(path, text)
	}
}

// listExpected returns the files of the geodatabase at root, with text in each.
func (s wideSave) listExpected(root, text string) map[string]string {
	files := map[string]string{}
	for _, path := range s.paths {
		files[strings.Replace(path, "Site.gdb", root, 1)] = text
	}
	return files
}

// cutAfter cuts Leeds off once the hub has served a request that isMatch selects, and waits for that.
func (f *testCluster) cutAfter(isMatch func(*api.HubRequest) bool) {
	f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
		f.leeds.IsCut = f.leeds.IsCut || isMatch(request)
		return 0
	}
	f.leeds.IsCut = false
	for end := f.world.Now() + 5*time.Minute; !f.leeds.IsCut; f.world.Sleep(10 * time.Millisecond) {
		require.Less(f, f.world.Now(), end, "no request has matched")
	}
	f.leeds.DelayResponse = nil
}

func isCommit(request *api.HubRequest) bool { return request.GetCommit() != nil }

// endsSave reports whether request lets a change take effect.
func endsSave(request *api.HubRequest) bool {
	return request.GetDecideSave() != nil || isCommit(request) && request.GetCommit().GetPart() == nil
}

func (s wideSave) waitForSecondVersion(key *api.Key) {
	for end := s.world.Now() + 5*time.Minute; ; s.world.Sleep(time.Millisecond) {
		require.Less(s, s.world.Now(), end, "no part has been committed")
		if len(s.ListVersions(key, 2)) == 2 {
			return
		}
	}
}

func TestSaveThatIsOnlyStagedHasNoEffect(t *testing.T) {
	runWideSave(t, func(s wideSave) {
		s.saveTables("new")
		s.cutAfter(isCommit)
		s.cutUntilRegrant()
		s.bob.rewrite("bbb", s.paths[0])
		expected := s.listExpected("Site.gdb", "old")
		expected[s.paths[0]] = "bbb"
		s.requireSets(expected)
		s.healAndCommit()
		maps.Copy(expected, s.listExpected("Site~1.gdb", "new"))
		s.requireSets(expected)
	})
}

func TestUncontestedSaveAfterAnExpiredLeaseTakesEffectWhole(t *testing.T) {
	runWideSave(t, func(s wideSave) {
		s.leeds.IsCut = true
		s.saveTables("new")
		s.cutUntilRegrant()
		s.bob.close(s.bob.openAll(s.paths[len(s.paths)-1])[0]) // Perth takes the set, and changes nothing
		s.cutAfter(endsSave)
		s.cutUntilRegrant()
		s.requireSets(s.listExpected("Site.gdb", "new"))
		s.healAndCommit()
		s.requireSets(s.listExpected("Site.gdb", "new"))
	})
}

func TestHubCompletesADecidedSaveWithoutItsOffice(t *testing.T) {
	faults := map[string]func(s wideSave){
		"restart of the hub": func(s wideSave) { s.RestartHub(5 * time.Second) },
		"failover": func(s wideSave) {
			s.leeds.PairState.Epoch++
			for shard := range uint32(4) {
				open := &api.HubRequest_OpenSession{OpenSession: &api.OpenSessionRequest{Shard: shard}}
				require.Nil(s, s.CallHub("leeds", &api.HubRequest{Epoch: s.leeds.PairState.Epoch, LeaseSessionId: "leeds", Body: open}).GetError())
			}
			s.leeds.restart()
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runWideSave(t, func(s wideSave) {
				first, last := s.alice.getKey(s.paths[0]), s.alice.getKey(s.paths[len(s.paths)-1])
				// A name in a new directory waits for its announcement, so the last part follows the first after a round trip.
				s.alice.mkdir("Site.gdb/z")
				s.paths = append(s.paths, "Site.gdb/z/t")
				s.saveTables("new")
				s.waitForSecondVersion(first)
				require.Len(s, s.ListVersions(last, 2), 1, "the fault must come between the parts")
				s.leeds.IsCut = true
				injectFault(s)
				s.world.Sleep(regrantWait + 20*time.Second)
				s.bob.revise(s.paths[0], "bbb")
				expected := s.listExpected("Site.gdb", "new")
				expected[s.paths[0]] = "bbb"
				s.requireSets(expected)
				s.healAndCommit()
				s.requireSets(expected)
			})
		})
	}
}

func TestSaveThatFollowsACompletedOneIsCheckedAgain(t *testing.T) {
	runWideSave(t, func(s wideSave) {
		s.saveTables("new")
		s.cutAfter(endsSave)
		s.alice.write(s.paths[1], "aaa")
		s.leeds.restart() // the next primary stages the completed parts again, with the later one
		s.cutUntilRegrant()
		s.bob.revise(s.paths[0], "bbb")
		s.healAndCommit()
		expected := s.listExpected("Site.gdb", "new")
		maps.Copy(expected, s.listExpected("Site~1.gdb", "new"))
		expected[s.paths[0]], expected["Site~1.gdb/d1/t"] = "bbb", "aaa"
		s.requireSets(expected)
	})
}

func TestAbandonedSaveOfSeveralDirectoriesIsReplayedInOneRequest(t *testing.T) {
	runWideSave(t, func(s wideSave) {
		keys := []*api.Key{s.alice.getKey(s.paths[0]), s.alice.getKey(s.paths[len(s.paths)-1])}
		s.leeds.IsCut = true
		s.saveTables("new")
		s.abandonSession()()
		s.requireSets(s.listExpected("Site.gdb", "new"))
		require.InDelta(s, s.ListVersions(keys[0], 1)[0].GetCommitTime(), s.ListVersions(keys[1], 1)[0].GetCommitTime(), float64(50*time.Millisecond))
	})
}

func TestSaveWithLargeAttributesTakesEffectWhole(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"Site.gdb/t0"}, func(f *testCluster, alice, _ user) {
		expected := map[string]string{}
		for index := range 100 {
			path := fmt.Sprint("Site.gdb/t", index)
			alice.write(path, "new")
			require.NoError(t, alice.fs.SetXattr(alice.caller, alice.stat(path).Node, "user.a", make([]byte, 60000), filesystem.XattrSet))
			expected[path] = "new"
		}
		f.cutAfter(endsSave)
		f.requireSets(expected)
		f.healAndCommit()
		f.requireSets(expected)
	})
}

func TestBacklogOfAShapefileTakesEffectWhole(t *testing.T) {
	t.Parallel()
	runWithFiles(t, shapefile, func(f *testCluster, _, _ user) {
		f.leeds.IsCut = true
		f.world.Sleep(5 * time.Second)
		expected := map[string]string{}
		for index := range namespace.MaxGroupMutations/3 + 2 {
			for _, path := range shapefile {
				expected[path] = fmt.Sprint(index)
				f.leeds.as(uint32(1+index%2)).revise(path, expected[path])
			}
		}
		f.cutAfter(endsSave)
		f.requireSets(expected)
	})
}

func TestLargeSynchronizationOfASharedModelTakesEffectWhole(t *testing.T) {
	runWithModel(t, func(f *testCluster, alice, _ participant) {
		const lineCount = namespace.MaxDocumentMutations + 10
		colleague := f.leeds.as(3).joinModel()
		model, _ := alice.edit(modelPath)
		for index := range lineCount { // the lines of two users stay separate versions
			require.NoError(t, []participant{alice, colleague}[index%2].tryLog("a"))
		}
		alice.saveAndClose("aaa", model)
		f.cutAfter(endsSave)
		f.world.Sleep(10 * time.Second)
		require.Equal(t, "aaa", f.perth.as(4).read(modelPath))
		require.EqualValues(t, len("old")+lineCount, f.perth.as(4).stat(logPath).Size)
	})
}

func TestSaveIncludesItsDeletionsAndOutlastsTheRemovalOfADirectory(t *testing.T) {
	runWideSave(t, func(s wideSave) {
		s.saveTables("new")
		expected := s.listExpected("Site.gdb", "new")
		for _, path := range s.paths[:3] {
			s.alice.unlink(path)
			delete(expected, path)
		}
		require.NoError(s, s.alice.tryRemoveDirectory("Site.gdb/d0"))
		s.alice.write("Site.gdb/last", "new")
		expected["Site.gdb/last"] = "new"
		wait := s.startTask(func() { _ = s.alice.fs.WaitCommitted(time.Second) })
		s.cutAfter(endsSave)
		wait()
		s.requireSets(expected)
	})
}

func TestSaveOutlastsTheRemovalOfADirectoryThatAnExpiredOfficeHasLeased(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"Site.gdb/a"}, func(f *testCluster, alice, bob user) {
		bob.mkdir("Site.gdb/index")
		bob.write("Site.gdb/index/i", "old")
		require.NoError(t, bob.fs.WaitCommitted(time.Second))
		f.perth.IsCut = true
		f.world.Sleep(regrantWait + 5*time.Second)
		sizes := f.recordCommitSizes()
		alice.revise("Site.gdb/a", "new")
		alice.unlink("Site.gdb/index/i")
		require.NoError(t, alice.tryRemoveDirectory("Site.gdb/index"))
		alice.write("Site.gdb/b", "new")
		f.requireSets(map[string]string{"Site.gdb/a": "new", "Site.gdb/b": "new"})
		require.Equal(t, []int{3}, *sizes)
	})
}

// The hub adds the ancestors of each directory to a tree, which here makes the first part larger than a log entry.
func TestSaveThatTheHubCanNeverCommitLeavesItsSetUnlocked(t *testing.T) {
	t.Parallel()
	paths := []string{"Site.gdb/t", "Site.gdb/d0/t", "Site.gdb/d1/t"}
	runWithFiles(t, paths[:1], func(f *testCluster, alice, bob user) {
		for index := range namespace.MaxDocumentDirectories { // the office describes only these
			alice.mkdir(fmt.Sprint("Site.gdb/d", index))
		}
		directory := "Site.gdb/z"
		for range 25 {
			bob.mkdir(directory)
			for _, name := range []string{"user.a", "user.b", "user.c", "user.d"} {
				require.NoError(t, bob.fs.SetXattr(bob.caller, bob.stat(directory).Node, name, make([]byte, 60000), filesystem.XattrSet))
			}
			directory += "/z"
		}
		f.world.Sleep(10 * time.Second)
		alice.rewrite("old", paths...)
		f.waitForSetSaves()
		f.world.Sleep(10 * time.Second)
		f.leeds.IsCut = true
		alice.rewrite("new", paths...)
		f.cutUntilRegrant()
		bob.close(bob.openAll(paths[1])[0])
		f.cutAfter(func(request *api.HubRequest) bool { return request.GetDecideSave() != nil })
		f.cutUntilRegrant()
		bob.close(bob.openAll(paths[1])[0])
		f.leeds.IsCut = false
		f.world.Sleep(time.Minute)
		tree := bob.readTree("")
		require.Subset(t, tree, map[string]string{paths[0]: "old", paths[1]: "old", paths[2]: "old"})
		require.ElementsMatch(t, []string{"old", "old", "old", "new", "new", "new"}, slices.Collect(maps.Values(tree)))
	})
}
