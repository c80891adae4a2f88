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
)

// geodatabaseTree has more directories than a commit of files may have shards.
var geodatabaseTree = []string{"table", "index/a.spx", "index/b.spx", "index/deep/c.spx", "rasters/tiles/d.tif", "logs/e.log"}

var geodatabaseDirectories = []string{"index", "index/deep", "rasters", "rasters/tiles", "logs", "empty"}

// runWithTree runs scenario once leeds has committed geodatabaseTree in Site.gdb, with the text "old".
func runWithTree(t *testing.T, scenario func(f *testCluster, alice, bob user)) {
	runWithFiles(t, nil, func(f *testCluster, alice, bob user) {
		f.createTree(alice)
		scenario(f, alice, bob)
	})
}

func (f *testCluster) createTree(alice user) {
	for _, directory := range geodatabaseDirectories {
		alice.mkdir("Site.gdb/" + directory)
	}
	for _, path := range geodatabaseTree {
		alice.rewrite("old", "Site.gdb/"+path)
	}
	f.world.Sleep(20 * time.Second)
	f.waitUntilConverged()
}

// addTree adds geodatabaseTree beneath root to expected. changes has the other texts than "old", and "" for an absent file.
func addTree(expected map[string]string, root string, changes map[string]string) map[string]string {
	for _, path := range geodatabaseTree {
		expected[root+"/"+path] = "old"
	}
	for path, text := range changes {
		expected[root+"/"+path] = text
	}
	maps.DeleteFunc(expected, func(_, text string) bool { return text == "" })
	return expected
}

func (u user) applyChanges(changes map[string]string) {
	for _, path := range slices.Sorted(maps.Keys(changes)) {
		if directory, isNew := strings.CutSuffix(path, "/first"); isNew {
			u.mkdir("Site.gdb/" + directory)
		}
		if changes[path] == "" {
			u.unlink("Site.gdb/" + path)
		} else {
			u.rewrite(changes[path], "Site.gdb/"+path)
		}
	}
}

func TestDocumentTreeIsAppliedWholeOrKeptWhole(t *testing.T) {
	t.Parallel()
	type changes = map[string]string
	for name, test := range map[string]struct{ ours, theirs changes }{
		"uncontested":           {changes{"table": "aaa", "index/a.spx": "aaa", "logs/e.log": ""}, nil},
		"both levels":           {changes{"table": "aaa", "index/a.spx": "aaa"}, changes{"table": "bbb"}},
		"ours beneath theirs":   {changes{"index/deep/c.spx": "aaa"}, changes{"table": "bbb"}},
		"theirs beneath ours":   {changes{"table": "aaa"}, changes{"rasters/tiles/d.tif": "bbb"}},
		"siblings":              {changes{"index/a.spx": "aaa", "index/b.spx": ""}, changes{"logs/e.log": "bbb"}},
		"their deletion":        {changes{"table": "aaa"}, changes{"index/a.spx": ""}},
		"their new file":        {changes{"table": "aaa"}, changes{"empty/f": "bbb"}},
		"their new directory":   {changes{"table": "aaa"}, changes{"added/first": "bbb"}},
		"our new directory":     {changes{"table": "aaa", "index/added/first": "aaa"}, changes{"logs/e.log": "bbb"}},
		"only our new subtree":  {changes{"added/first": "aaa"}, changes{"table": "bbb"}},
		"uncontested directory": {changes{"table": "aaa", "added/first": "aaa"}, nil},
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", restart ", restarts), func(t *testing.T) {
				runWithTree(t, func(f *testCluster, alice, bob user) {
					f.leeds.IsCut = true
					f.world.Sleep(10 * time.Second)
					alice.applyChanges(test.ours)
					f.cutUntilRegrant()
					bob.applyChanges(test.theirs)
					f.waitUntilConverged()
					if restarts {
						f.leeds.restart()
					}
					f.healAndCommit()
					if test.theirs == nil {
						f.requireSets(addTree(changes{}, "Site.gdb", test.ours))
					} else {
						f.requireSets(addTree(addTree(changes{}, "Site.gdb", test.theirs), "Site~1.gdb", test.ours))
					}
				})
			})
		}
	}
}

func TestLaterSavesInAnyDirectoryFollowTheBranchOfATree(t *testing.T) {
	t.Parallel()
	runWithTree(t, func(f *testCluster, alice, bob user) {
		handles := alice.openAll("Site.gdb/table")
		f.cutUntilRegrant()
		bob.rewrite("bbb", "Site.gdb/index/a.spx")
		f.healAndCommit()
		require.Equal(t, "old", alice.read("Site.gdb/index/a.spx"))
		alice.saveAndSync("aaa", handles...)
		f.world.Sleep(8 * time.Second)
		ours := map[string]string{"index/a.spx": "aaa", "added/first": "aaa"}
		alice.applyChanges(ours)
		f.world.Sleep(8 * time.Second)
		alice.close(handles[0])
		ours["table"] = "aaa"
		f.world.Sleep(20 * time.Second)
		f.requireSets(addTree(addTree(map[string]string{}, "Site.gdb", map[string]string{"index/a.spx": "bbb"}), "Site~1.gdb", ours))
	})
}

func TestTreeThatNobodyContestedEndsWithItsOutage(t *testing.T) {
	t.Parallel()
	runWithTree(t, func(f *testCluster, alice, bob user) {
		handles := alice.openAll("Site.gdb/table")
		f.cutUntilRegrant()
		f.healAndCommit()
		_, err := bob.tryOpen("Site.gdb/logs/e.log", filesystem.OpenFlags{Write: true})
		f.requireRefusal(err, "leeds")
		alice.saveAndClose("aaa", handles...)
		bob.rewrite("bbb", "Site.gdb/logs/e.log")
		f.requireSets(addTree(map[string]string{}, "Site.gdb", map[string]string{"table": "aaa", "logs/e.log": "bbb"}))
	})
}

func TestMemberThatIsOpenElsewhereContestsTheWholeTree(t *testing.T) {
	t.Parallel()
	runWithTree(t, func(f *testCluster, alice, bob user) {
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		alice.rewrite("aaa", "Site.gdb/index/a.spx")
		f.cutUntilRegrant()
		handles := bob.openAll("Site.gdb/logs/e.log")
		f.healAndCommit()
		bob.saveAndClose("bbb", handles...)
		f.requireSets(addTree(addTree(map[string]string{}, "Site.gdb", map[string]string{"logs/e.log": "bbb"}), "Site~1.gdb", map[string]string{"index/a.spx": "aaa"}))
	})
}

func TestTreeIsCopiedOnceAcrossLostResponsesAndARestore(t *testing.T) {
	t.Parallel()
	for _, theirs := range []map[string]string{nil, {"table": "bbb"}, {"logs/e.log": "bbb"}} {
		runArchivedCluster(t, func(f archivedCluster) {
			alice, ours := f.leeds.as(1), map[string]string{"index/a.spx": "aaa", "rasters/tiles/d.tif": "aaa"}
			alice.mkdir("Site.gdb")
			f.createTree(alice)
			f.leeds.IsCut = true
			f.world.Sleep(10 * time.Second)
			alice.applyChanges(ours)
			f.cutUntilRegrant()
			f.perth.as(2).applyChanges(theirs)
			f.waitUntilConverged()
			f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
				if request.GetCommit() != nil {
					return time.Hour
				}
				return 0
			}
			f.healAndCommit()
			f.leeds.DelayResponse = nil
			f.leeds.restart()
			f.world.Sleep(3 * time.Second)
			f.restoreHub()
			if theirs == nil {
				f.requireSets(addTree(map[string]string{"plan": "v1"}, "Site.gdb", ours))
			} else {
				f.requireSets(addTree(addTree(map[string]string{"plan": "v1"}, "Site.gdb", theirs), "Site~1.gdb", ours))
			}
		})
	}
}

func TestCopyOfATreeKeepsTheRestrictionsOfAnotherOffice(t *testing.T) {
	t.Parallel()
	runWithTree(t, func(f *testCluster, alice, _ user) {
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		alice.rewrite("aaa", "Site.gdb/table")
		f.cutUntilRegrant()
		restricted := append([]string{"rasters"}, geodatabaseTree[1:]...)
		for _, path := range restricted {
			f.perth.as(0).changeMode("Site.gdb/"+path, 0o700)
		}
		f.healAndCommit()
		f.waitUntilConverged()
		administrator := f.perth.as(0)
		root, _, _ := strings.Cut(slices.Min(administrator.listFiles("", filesystem.RootNode)), "/")
		require.Contains(t, root, "conflict")
		for _, path := range restricted {
			require.Zero(t, administrator.stat(root+"/"+path).Inode.GetMode()&0o077, path)
		}
	})
}

func TestCopyOfATreeOmitsADeletionThatWasRejectedBeforeIt(t *testing.T) {
	t.Parallel()
	runWithTree(t, func(f *testCluster, alice, bob user) {
		ours, theirs := map[string]string{"index/a.spx": "", "table": "aaa"}, map[string]string{"table": "bbb"}
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		alice.applyChanges(ours)
		f.cutUntilRegrant()
		bob.applyChanges(theirs)
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			if mutations := request.GetCommit().GetMutations(); mutations != nil && mutations[0].GetInode() != nil {
				return 2 * time.Second
			}
			return 0
		}
		f.healAndCommit()
		f.requireSets(addTree(addTree(map[string]string{}, "Site.gdb", theirs), "Site~1.gdb", ours))
	})
}

// rejectTreeSave returns the open handle of alice, whose save has become a copy of Site.gdb.
func (f *testCluster) rejectTreeSave(alice, bob user) []filesystem.HandleID {
	handles := alice.openAll("Site.gdb/table")
	f.leeds.IsCut = true
	alice.saveAndSync("aaa", handles...)
	f.world.Sleep(regrantWait)
	bob.rewrite("bbb", "Site.gdb/table")
	f.waitUntilConverged()
	f.leeds.IsCut = false
	f.world.Sleep(10 * time.Second)
	return handles
}

func TestNewEditAfterAFailoverKeepsItsDirectoryInTheOriginal(t *testing.T) {
	t.Parallel()
	runWithTree(t, func(f *testCluster, alice, bob user) {
		f.rejectTreeSave(alice, bob)
		f.leeds.restart()
		f.world.Sleep(2 * time.Second)
		alice = f.leeds.as(1)
		alice.mkdir("Site.gdb/new")
		f.waitUntilConverged()
		alice.rewrite("end", "Site.gdb/table")
		f.world.Sleep(10 * time.Second)
		alice.rewrite("end", "Site.gdb/new/table")
		f.waitUntilConverged()
		require.Equal(t, "end", bob.read("Site.gdb/new/table"))
	})
}

func TestNewDirectoryOfARejectedTreeEndsOnlyInTheCopy(t *testing.T) {
	t.Parallel()
	for name, endEdit := range map[string]func(f *testCluster, alice user, handles []filesystem.HandleID){
		"without a later save": func(_ *testCluster, alice user, handles []filesystem.HandleID) { alice.close(handles[0]) },
		"in a failover": func(f *testCluster, alice user, handles []filesystem.HandleID) {
			alice.saveAndSync("end", handles...)
			f.waitUntilConverged()
			f.leeds.restart()
			f.world.Sleep(10 * time.Minute)
		},
		"with a directory of an outage": func(f *testCluster, alice user, handles []filesystem.HandleID) {
			f.leeds.IsCut = true
			f.world.Sleep(10 * time.Second)
			alice.mkdir("Site.gdb/late")
			alice.mkdir("Site.gdb/late/deep")
			alice.close(handles[0])
			f.world.Sleep(20 * time.Second)
			f.leeds.IsCut = false
			f.world.Sleep(30 * time.Second)
			_, err := f.perth.as(99).lookup("Site.gdb/late")
			require.ErrorIs(f, err, filesystem.ErrNotFound)
		},
		"in an outage": func(f *testCluster, alice user, handles []filesystem.HandleID) {
			f.leeds.IsCut = true
			f.world.Sleep(10 * time.Second)
			alice.close(handles[0])
			f.world.Sleep(20 * time.Second)
			f.leeds.IsCut = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTree(t, func(f *testCluster, alice, bob user) {
				handles := f.rejectTreeSave(alice, bob)
				newPaths := []string{"new", "new/deep", "index/new"}
				for _, path := range newPaths {
					alice.mkdir("Site.gdb/" + path)
				}
				f.waitUntilConverged()
				endEdit(f, alice, handles)
				f.world.Sleep(30 * time.Second)
				f.waitUntilConverged()
				viewer := f.perth.as(99)
				entries, err := viewer.fs.ReadDirectory(viewer.caller, filesystem.RootNode)
				require.NoError(t, err)
				var documentNames []string
				for _, entry := range entries {
					if strings.HasSuffix(entry.Name, ".gdb") {
						documentNames = append(documentNames, entry.Name)
					}
				}
				require.Len(t, documentNames, 2)
				copyName := documentNames[1-slices.Index(documentNames, "Site.gdb")]
				for _, path := range newPaths {
					viewer.stat(copyName + "/" + path)
				}
				for _, path := range []string{"new", "index/new"} {
					_, err = viewer.lookup("Site.gdb/" + path)
					require.ErrorIs(t, err, filesystem.ErrNotFound)
				}
			})
		})
	}
}

func TestSaveInANewDirectoryKeepsTheBranchOfItsTree(t *testing.T) {
	t.Parallel()
	for name, isDirectoryCommitted := range map[string]bool{"made before the outage": true, "made in the outage": false} {
		t.Run(name, func(t *testing.T) {
			runWithTree(t, func(f *testCluster, alice, bob user) {
				handles := f.rejectTreeSave(alice, bob)
				if f.leeds.IsCut = !isDirectoryCommitted; f.leeds.IsCut {
					f.world.Sleep(10 * time.Second)
				}
				alice.mkdir("Site.gdb/new")
				f.world.Sleep(2 * time.Second)
				f.leeds.IsCut = true
				f.world.Sleep(10 * time.Second)
				alice.rewrite("aaa", "Site.gdb/new/part")
				alice.close(handles[0])
				f.world.Sleep(20 * time.Second)
				f.healAndCommit()
				expected := addTree(map[string]string{}, "Site.gdb", map[string]string{"table": "bbb"})
				f.requireSets(addTree(expected, "Site~1.gdb", map[string]string{"table": "aaa", "new/part": "aaa"}))
				_, err := f.perth.as(99).lookup("Site.gdb/new")
				require.ErrorIs(t, err, filesystem.ErrNotFound)
			})
		})
	}
}
