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
	"leasefs/internal/core/namespace"
)

// readModels returns the files of each model by its stem, under the paths of the original.
func (u user) readModels() map[string]map[string]string {
	models := map[string]map[string]string{}
	require.NoError(u.testCluster, u.getClient().WalkTree("", func(path string, isDirectory bool) {
		if !strings.HasPrefix(path, "Tower") {
			return
		}
		stem, _, _ := strings.Cut(strings.TrimSuffix(path, ".rvt"), "_backup")
		if models[stem] == nil {
			models[stem] = map[string]string{}
		}
		if !isDirectory {
			models[stem]["Tower"+path[len(stem):]] = u.read(path)
		}
	}))
	return models
}

// requireWholeCopy expects both offices to show the model and one copy of it, with the arguments of newModel.
func (f *testCluster) requireWholeCopy(original, copied map[string]string) {
	f.Helper()
	f.waitUntilConverged()
	for _, o := range []*office{f.leeds, f.perth} {
		models := o.as(99).readModels()
		require.Equal(f, newModel(original), models["Tower"], o.Name)
		require.Len(f, models, 2, o.Name)
		for stem, files := range models {
			if stem != "Tower" {
				require.Contains(f, stem, "Tower (conflict, leeds, ")
				require.Equal(f, copied, files, o.Name)
			}
		}
	}
	conflicts := slices.DeleteFunc(f.ListConflicts(), func(conflict *api.Conflict) bool { return conflict.GetListedVersionNumber() != 0 })
	for _, conflict := range conflicts {
		require.NotEmpty(f, conflict.GetTreeId())
		require.Equal(f, conflicts[0].GetTreeId(), conflict.GetTreeId())
		require.False(f, conflict.GetIsSetIncomplete())
	}
}

func TestLostChangesOfASharedSetBecomeOneWholeCopy(t *testing.T) {
	for name, change := range map[string]func(alice participant, copied map[string]string){
		"only the primary": func(alice participant, copied map[string]string) {
			alice.appendText(modelPath, "a")
			copied[modelPath] = "olda"
		},
		"only a new member": func(alice participant, copied map[string]string) {
			alice.write("Tower_backup/1.rws", "a")
			copied["Tower_backup/1.rws"] = "a"
		},
		"deletion, rename and restart": func(alice participant, copied map[string]string) {
			alice.appendText(modelPath, "a")
			alice.unlink(ownersPath)
			alice.rename(usersPath, "Tower_backup/former.dat")
			alice.testCluster.leeds.restart()
			copied[modelPath], copied["Tower_backup/former.dat"] = "olda", "olda"
			delete(copied, ownersPath)
			delete(copied, usersPath)
		},
		"several users and commits": func(alice participant, copied map[string]string) {
			users := []participant{alice, alice.testCluster.leeds.as(3).joinModel()}
			for index := range namespace.MaxGroupMutations + 10 {
				path := []string{modelPath, ownersPath, usersPath}[index%3]
				users[index%2].appendText(path, "a")
				require.NoError(t, users[index%2].tryLog("a"))
				copied[path], copied[logPath] = copied[path]+"a", copied[logPath]+"a"
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithModel(t, func(f *testCluster, alice, bob participant) {
				alice.appendText(usersPath, "a")
				f.waitUntilConverged()
				f.leeds.IsCut = true
				copied := newModel(map[string]string{usersPath: "olda"})
				change(alice, copied)
				f.world.Sleep(regrantWait)
				original := map[string]string{modelPath: "oldb", ownersPath: "oldb", usersPath: "oldab"}
				for _, path := range []string{modelPath, ownersPath, usersPath} {
					bob.appendText(path, "b")
				}
				bob.write("Tower_backup/2.rws", "b")
				original["Tower_backup/2.rws"] = "b"
				f.healAndCommit()
				f.requireWholeCopy(original, copied)
			})
		})
	}
}

func TestNoChangeOfASharedSetTakesEffectAfterAnotherOfficeHasUsedIt(t *testing.T) {
	runWithModel(t, func(f *testCluster, alice, bob participant) {
		alice.appendText(usersPath, "a")
		f.waitUntilConverged()
		f.leeds.IsCut = true
		alice.appendText(modelPath, "a")
		alice.write("Tower_backup/1.rws", "a")
		alice.appendText(usersPath, "a")
		f.leeds.restart()
		f.world.Sleep(regrantWait)
		bob.appendText(ownersPath, "b")
		f.healAndCommit()
		f.requireWholeCopy(map[string]string{usersPath: "olda", ownersPath: "oldb"},
			newModel(map[string]string{modelPath: "olda", "Tower_backup/1.rws": "a", usersPath: "oldaa"}))
	})
}

// A group must also end between two synchronizations, or a long outage would fill it in the middle of one.
func TestNoCommitHasPartOfASynchronization(t *testing.T) {
	runWithModel(t, func(f *testCluster, alice, _ participant) {
		const changeCount = namespace.MaxGroupMutations + 10
		require.NoError(t, alice.tryLog("a"))
		f.waitUntilConverged()
		f.leeds.IsCut = true
		expected := map[string]string{logPath: "olda", modelPath: "oldss"}
		for number := range 2 {
			model, existing := alice.edit(modelPath)
			for index := range changeCount - 1 {
				path := fmt.Sprintf("Tower_backup/%d-%d.rws", number, index)
				alice.write(path, "s")
				expected[path] = "s"
			}
			alice.writeHandle(model, existing+"s")
			alice.close(model)
		}
		commitSizes := map[string]int{}
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			if commit := request.GetCommit(); commit != nil {
				commitSizes[commit.GetOperationId()] = len(commit.GetMutations())
			}
			return 0
		}
		f.healAndCommit()
		f.requireModel(expected)
		require.Len(t, commitSizes, 2)
		for size := range maps.Values(commitSizes) {
			require.Equal(t, changeCount, size)
		}
	})
}

func TestSynchronizationAfterALostLeaseAddsNoVisibleCopy(t *testing.T) {
	synchronize := func(p participant, text string) {
		model, _ := p.edit(modelPath)
		p.writeHandle(model, text)
		p.rewrite(text, usersPath)
		p.close(model)
	}
	runWithModel(t, func(f *testCluster, alice, bob participant) {
		synchronize(alice, "one")
		f.waitUntilConverged()
		f.leeds.IsCut = true
		synchronize(alice, "two")
		f.world.Sleep(regrantWait)
		synchronize(bob, "bob")
		f.healAndCommit()
		alice.fs.Release(alice.log)
		synchronize(alice.joinModel(), "new")
		f.requireWholeCopy(map[string]string{modelPath: "new", usersPath: "new"}, newModel(map[string]string{modelPath: "two", usersPath: "two"}))
	})
}
