package vfs_test

import (
	"fmt"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/replica"
)

func (u user) removeGeodatabase(root string) {
	for _, member := range geodatabaseTree {
		u.unlink(root + "/" + member)
	}
	for _, directory := range slices.Backward(append([]string{""}, geodatabaseDirectories...)) {
		parent, name := u.resolveParent(path.Join(root, directory))
		require.NoError(u.testCluster, u.fs.RemoveDirectory(u.caller, parent, name))
	}
}

func (u user) writeGeodatabase(root string, pause time.Duration) {
	for _, member := range geodatabaseTree {
		u.overwriteAll("aaa", pause, root+"/"+member)
	}
}

func (u user) createGeodatabase(root string) {
	for _, directory := range append([]string{""}, geodatabaseDirectories...) {
		u.mkdir(path.Join(root, directory))
	}
	u.writeGeodatabase(root, 0)
}

func fillTree(text string) map[string]string {
	changes := map[string]string{}
	for _, member := range geodatabaseTree {
		changes[member] = text
	}
	return changes
}

// requireWholeTree requires that the unresolved conflicts are one copy of a document directory, which can be kept.
func (f *testCluster) requireWholeTree() {
	request := &api.HubRequest{Body: &api.HubRequest_ListConflicts{ListConflicts: &api.ListConflictsRequest{}}}
	conflicts := f.CallHub("perth", request).GetListConflicts().GetConflicts()
	require.NotEmpty(f, conflicts[0].TreeId)
	for _, conflict := range conflicts {
		require.Equal(f, conflicts[0].TreeId, conflict.TreeId, conflict.CopyPath)
		require.False(f, conflict.IsSetIncomplete, conflict.CopyPath)
	}
}

func TestOutdatedSaveCopiesTheWholeDocumentTree(t *testing.T) {
	t.Parallel()
	for name, save := range map[string]func(editor user){
		"at once":     func(u user) { u.writeGeodatabase("Site.gdb", 0) },
		"with pauses": func(u user) { u.writeGeodatabase("Site.gdb", 5*time.Second) },
		"recreated":   func(u user) { u.removeGeodatabase("Site.gdb"); u.createGeodatabase("Site.gdb") },
		"moved into place": func(u user) {
			u.createGeodatabase("new")
			u.removeGeodatabase("Site.gdb")
			u.rename("new", "Site.gdb")
		},
		"exchanged": func(u user) {
			u.createGeodatabase("new")
			u.rename("Site.gdb", "old")
			u.rename("new", "Site.gdb")
			u.removeGeodatabase("old")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTree(t, func(f *testCluster, _, bob user) {
				for _, member := range geodatabaseTree[1:] {
					f.leeds.as(3).read("Site.gdb/" + member)
				}
				bob.applyChanges(fillTree("bbb"))
				f.waitUntilConverged()
				save(f.leeds.as(3).startClient(1))
				f.requireSets(addTree(addTree(map[string]string{}, "Site.gdb", fillTree("aaa")), "Site~perth1.gdb", fillTree("bbb")))
				f.requireWholeTree()
			})
		})
	}
}

func TestHubCompletesADocumentTreeThatTheOfficeDoesNotDescribe(t *testing.T) {
	t.Parallel()
	type changes = map[string]string
	ours := changes{"index/deep/c.spx": "aaa", "logs/e.log": "aaa"}
	cutAndSave := func(f *testCluster) {
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		f.leeds.as(1).applyChanges(ours)
	}
	for name, save := range map[string]func(f *testCluster) (deliver func()){
		"salvage": func(f *testCluster) func() {
			cutAndSave(f)
			records := f.leeds.listSaveRecords()
			return func() { f.salvageRecords(records) }
		},
		"replay": func(f *testCluster) func() { cutAndSave(f); return f.abandonSession() },
		"delayed request": func(f *testCluster) func() {
			f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
				if request.GetCommit() == nil {
					return 0
				}
				return regrantWait + 10*time.Second
			}
			f.leeds.as(1).applyChanges(ours)
			f.world.Sleep(2 * time.Second)
			f.leeds.IsCut, f.leeds.DelayRequest = true, nil
			return func() { f.world.Sleep(20 * time.Second); f.healAndCommit() }
		},
		"lost catalog": func(f *testCluster) func() {
			cutAndSave(f)
			return func() {
				var deletions []replica.Record
				replica.ScanPrefix(f.leeds, replica.PrefixCache, func(record replica.Record) { deletions = append(deletions, replica.NewDeletion(record.Key)) })
				f.leeds.Apply(deletions...)
				f.leeds.restart()
				f.healAndCommit()
			}
		},
	} {
		for _, theirs := range []changes{nil, {"rasters/tiles/d.tif": ""}} {
			t.Run(fmt.Sprint(name, theirs), func(t *testing.T) {
				runWithTree(t, func(f *testCluster, _, bob user) {
					deliver := save(f)
					f.world.Sleep(regrantWait)
					bob.applyChanges(theirs)
					f.world.Sleep(15 * time.Second)
					deliver()
					deliver()
					if theirs == nil && name != "salvage" { // the leases of the unreachable office contest a salvage
						f.requireSets(addTree(changes{}, "Site.gdb", ours))
						return
					}
					f.requireSets(addTree(addTree(changes{}, "Site.gdb", theirs), "Site~1.gdb", ours))
					f.requireWholeTree()
				})
			})
		}
	}
}

func TestDirectoriesBeyondTheLimitOfAnOfficeBelongToItsTree(t *testing.T) {
	t.Parallel()
	for _, theirs := range []map[string]string{nil, {"rasters/tiles/d.tif": "bbb"}} {
		runWithTree(t, func(f *testCluster, alice, bob user) {
			for index := range namespace.MaxDocumentDirectories {
				alice.mkdir(fmt.Sprint("Site.gdb/a", index))
			}
			bob.rewrite("old", "Site.gdb/logs/e.log") // an idle lease contests nothing
			alice.rewrite("old", "Site.gdb/table")    // takes the lease of the set back
			f.waitUntilConverged()
			ours := map[string]string{"table": "aaa", "index/deep/c.spx": "aaa"}
			f.leeds.IsCut = true
			f.world.Sleep(10 * time.Second)
			alice.applyChanges(ours)
			f.cutUntilRegrant()
			bob.applyChanges(theirs)
			if f.healAndCommit(); theirs == nil {
				f.requireSets(addTree(map[string]string{}, "Site.gdb", ours))
			} else {
				f.requireSets(addTree(addTree(map[string]string{}, "Site.gdb", theirs), "Site~1.gdb", ours))
			}
		})
	}
}

func TestOutdatedSaveCopiesTheUncommittedSaveOfAnotherUser(t *testing.T) {
	t.Parallel()
	runWithTree(t, func(f *testCluster, alice, _ user) {
		alice.rewrite("old", shapefile...)
		f.waitUntilConverged()
		f.leeds.as(3).read("Site.gdb/table")
		f.leeds.as(3).read("Roads.shp")
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		alice.applyChanges(fillTree("bbb"))
		alice.rewrite("bbb", shapefile...)
		f.world.Sleep(5 * time.Second)
		f.leeds.as(3).writeGeodatabase("Site.gdb", 0)
		f.leeds.as(3).overwriteAll("aaa", 0, shapefile...)
		f.healAndCommit()
		expected := map[string]string{"Roads.shp": "aaa", "Roads.shx": "aaa", "Roads.dbf": "aaa", "Roads~1.shp": "bbb", "Roads~1.shx": "bbb", "Roads~1.dbf": "bbb"}
		f.requireSets(addTree(addTree(expected, "Site.gdb", fillTree("aaa")), "Site~1.gdb", fillTree("bbb")))
	})
}

func TestRejectedTreeHasACopyForEachOfTwoUnrelatedSaves(t *testing.T) {
	t.Parallel()
	runWithTree(t, func(f *testCluster, alice, bob user) {
		f.leeds.as(3).read("Site.gdb/table")
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		first, theirs := map[string]string{"table": "ccc", "logs/e.log": "ccc"}, map[string]string{"index/a.spx": "bbb"}
		alice.applyChanges(first)
		f.world.Sleep(5 * time.Second)
		f.leeds.as(3).writeGeodatabase("Site.gdb", 0)
		f.cutUntilRegrant()
		bob.applyChanges(theirs)
		f.healAndCommit()
		f.requireSets(addTree(addTree(addTree(map[string]string{}, "Site.gdb", theirs), "Site~1.gdb", first), "Site~2.gdb", fillTree("aaa")))
	})
}

func TestTreeThatWasSavedInAnOutageCommitsInOneGroup(t *testing.T) {
	t.Parallel()
	runWithTree(t, func(f *testCluster, alice, _ user) {
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		alice.applyChanges(fillTree("bbb"))
		f.world.Sleep(10 * time.Second)
		sizes := f.recordCommitSizes()
		f.healAndCommit()
		require.Equal(t, []int{len(geodatabaseTree)}, *sizes)
	})
}

// recordCommitSizes returns the number of names in each later commit of leeds.
// recordCommitSizes omits the request for the outcome of a staged group.
func (f *testCluster) recordCommitSizes() *[]int {
	var sizes []int
	isStaged := map[string]bool{}
	f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
		keys := map[namespace.Key]bool{}
		for _, mutation := range request.GetCommit().GetMutations() {
			keys[namespace.DecodeKey(mutation.GetKey())] = true
		}
		if commit := request.GetCommit(); len(keys) > 0 && (commit.GetPart() != nil || !isStaged[commit.GetOperationId()]) {
			sizes, isStaged[commit.GetOperationId()] = append(sizes, len(keys)), commit.GetPart() != nil
		}
		return 0
	}
	return &sizes
}

func TestDirectoriesOfADocumentCommitTogether(t *testing.T) {
	t.Parallel()
	runWithTree(t, func(f *testCluster, alice, _ user) {
		sizes := f.recordCommitSizes()
		alice.applyChanges(fillTree("aaa"))
		f.requireSets(addTree(map[string]string{}, "Site.gdb", fillTree("aaa")))
		require.Equal(t, []int{len(geodatabaseTree)}, *sizes)
	})
}

func TestKnownFormatCommitsWithTheStepOfAnOpenMember(t *testing.T) {
	t.Parallel()
	for _, paths := range [][]string{{"roads.shp", "roads.qix"}, {"Site.gdb/table", "Site.gdb/index"}} {
		for name, step := range map[string]func(alice user) (handle filesystem.HandleID, openTime time.Duration){
			"emptying": func(alice user) (filesystem.HandleID, time.Duration) {
				handle := alice.openWithFlags(paths[1], filesystem.OpenFlags{Write: true, Truncate: true})
				require.NoError(t, alice.fs.Fsync(handle))
				return handle, time.Minute
			},
			"deletion": func(alice user) (filesystem.HandleID, time.Duration) {
				handle, _ := alice.edit(paths[1])
				alice.unlink(paths[1])
				return handle, time.Minute
			},
			"rename": func(alice user) (filesystem.HandleID, time.Duration) {
				handle, _ := alice.edit(paths[1])
				alice.rename(paths[1], paths[1]+"~")
				return handle, time.Minute
			},
			"replacement": func(alice user) (filesystem.HandleID, time.Duration) {
				alice.unlink(paths[1])
				return alice.openWithFlags(paths[1], forWriting), 20 * time.Second
			},
		} {
			t.Run(paths[0]+"/"+name, func(t *testing.T) {
				runWithFiles(t, paths, func(f *testCluster, alice, bob user) {
					sizes := f.recordCommitSizes()
					handle, openTime := step(alice)
					f.world.Sleep(2 * time.Second)
					alice.rewrite("aaa", paths[0])
					if f.world.Sleep(openTime); openTime == time.Minute {
						require.Equal(t, "aaa", bob.read(paths[0]))
					}
					alice.close(handle)
					f.world.Sleep(15 * time.Second)
					require.Len(t, *sizes, 1)
				})
			})
		}
	}
}

func TestCopyForAnOutdatedSaveOmitsALaterSaveOfItsGroup(t *testing.T) {
	t.Parallel()
	runWithTree(t, func(f *testCluster, alice, _ user) {
		alice.rewrite("old", shapefile...)
		f.waitUntilConverged()
		f.leeds.as(3).read("Site.gdb/table")
		f.leeds.as(3).read("Roads.shp")
		alice.applyChanges(fillTree("bbb"))
		alice.rewrite("bbb", shapefile...)
		f.waitUntilConverged()
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		f.leeds.as(3).writeGeodatabase("Site.gdb", 0)
		f.leeds.as(3).overwriteAll("aaa", 0, shapefile...)
		f.world.Sleep(5 * time.Second)
		f.leeds.as(4).applyChanges(fillTree("ccc"))
		f.leeds.as(4).rewrite("ccc", shapefile...)
		f.healAndCommit()
		expected := map[string]string{"Roads.shp": "ccc", "Roads.shx": "ccc", "Roads.dbf": "ccc", "Roads~1.shp": "bbb", "Roads~1.shx": "bbb", "Roads~1.dbf": "bbb"}
		f.requireSets(addTree(addTree(expected, "Site.gdb", fillTree("ccc")), "Site~1.gdb", fillTree("bbb")))
	})
}
