package vfs_test

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox/replay"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/vfs"
)

var conflictSuffixPattern = regexp.MustCompile(` \(conflict, (?:leeds|perth), [^)]*\)`)

// requireSets compares the files of both offices with expected, in which "~1" stands for the first conflict suffix
// in name order, "~2" for the second, and so on. The suffix of a copy of Perth's version is "~perth1", and so on.
func (f *testCluster) requireSets(expected map[string]string) {
	f.Helper()
	f.world.Sleep(5 * time.Second)
	f.waitUntilConverged()
	for _, o := range []*office{f.leeds, f.perth} {
		if o.IsCut {
			continue
		}
		files := map[string]string{}
		var suffixes []string
		paths := o.as(99).listFiles("", filesystem.RootNode)
		for _, path := range paths {
			suffixes = append(suffixes, conflictSuffixPattern.FindAllString(path, -1)...)
		}
		slices.Sort(suffixes)
		suffixes = slices.Compact(suffixes)
		for _, path := range paths {
			files[conflictSuffixPattern.ReplaceAllStringFunc(path, func(suffix string) string {
				prefix := "~"
				if strings.Contains(suffix, "perth") {
					prefix = "~perth"
				}
				return fmt.Sprint(prefix, slices.Index(suffixes, suffix)+1)
			})] = o.as(99).read(path)
		}
		require.Equal(f, expected, files, o.Name)
	}
}

func (u user) listFiles(directory string, node filesystem.NodeID) (paths []string) {
	entries, err := u.fs.ReadDirectory(u.caller, node)
	require.NoError(u.testCluster, err)
	for _, entry := range entries {
		if path := directory + entry.Name; entry.Kind == api.Kind_KIND_DIRECTORY {
			paths = append(paths, u.listFiles(path+"/", u.stat(path).Node)...)
		} else {
			paths = append(paths, path)
		}
	}
	return paths
}

// rewrite edits each path in turn. All texts of these tests have one length.
func (u user) rewrite(text string, paths ...string) {
	u.testCluster.Helper()
	for _, path := range paths {
		u.saveAndClose(text, u.openAll(path)...)
	}
}

func (u user) openAll(paths ...string) (handles []filesystem.HandleID) {
	u.testCluster.Helper()
	for _, path := range paths {
		handle, _ := u.edit(path)
		handles = append(handles, handle)
	}
	return handles
}

func (u user) saveAndClose(text string, handles ...filesystem.HandleID) {
	for _, handle := range handles {
		u.writeHandle(handle, text)
		u.close(handle)
	}
}

func (u user) saveAndSync(text string, handles ...filesystem.HandleID) {
	for _, handle := range handles {
		u.writeHandle(handle, text)
		require.NoError(u.testCluster, u.fs.Fsync(handle))
	}
}

var shapefile = []string{"Roads.shp", "Roads.shx", "Roads.dbf"}

// runWithFiles runs scenario once leeds has committed paths with the text "old".
func runWithFiles(t *testing.T, paths []string, scenario func(f *testCluster, alice, bob user)) {
	runCluster(t, func(f *testCluster) {
		alice := f.leeds.as(1)
		alice.mkdir("Site.gdb")
		alice.rewrite("old", paths...)
		f.world.Sleep(20 * time.Second) // returns the directory leases
		f.waitUntilConverged()
		alice.listFiles("", filesystem.RootNode)
		scenario(f, alice, f.perth.as(2))
	})
}

func (f *testCluster) cutUntilRegrant() {
	f.leeds.IsCut = true
	f.world.Sleep(regrantWait)
}

// waitForSetSaves lets the saves of file sets end, after which a connected office commits them.
func (f *testCluster) waitForSetSaves() { f.world.Sleep(idletime.SetSaveGap + time.Second) }

func (f *testCluster) healAndCommit() {
	f.leeds.IsCut = false
	f.world.Sleep(8 * time.Second)
}

func TestShapefileIsAppliedWholeOrKeptWhole(t *testing.T) {
	t.Parallel()
	copies := map[string]string{"Roads~1.shp": "aaa", "Roads~1.shx": "aaa", "Roads~1.dbf": "aaa", "Roads~1.prj": "old"}
	otherEdits := map[string]func(bob user, expected map[string]string){
		"a changed member": func(bob user, expected map[string]string) {
			bob.rewrite("bbb", "Roads.dbf")
			expected["Roads.dbf"] = "bbb"
		},
		"an unchanged member": func(bob user, expected map[string]string) {
			bob.rewrite("bbb", "Roads.prj")
			expected["Roads.prj"] = "bbb"
		},
		"a new member": func(bob user, expected map[string]string) {
			bob.rewrite("bbb", "Roads.qix")
			expected["Roads.qix"] = "bbb"
		},
		"a deleted member": func(bob user, expected map[string]string) { bob.unlink("Roads.prj"); delete(expected, "Roads.prj") },
		"an open member":   func(bob user, _ map[string]string) { bob.openAll("Roads.prj") },
		"an idle lease": func(bob user, expected map[string]string) {
			bob.close(bob.openAll("Roads.prj")[0])
			clear(expected)
			maps.Copy(expected, map[string]string{"Roads.shp": "aaa", "Roads.shx": "aaa", "Roads.dbf": "aaa", "Roads.prj": "old"})
		},
	}
	for name, editElsewhere := range otherEdits {
		// savedInTerm members are saved right after the cut, and the others after the regrant.
		for _, savedInTerm := range []int{0, 1, 3} {
			for _, hasFailover := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/savedInTerm=%d/failover=%t", name, savedInTerm, hasFailover), func(t *testing.T) {
					t.Parallel()
					runWithFiles(t, append(slices.Clone(shapefile), "Roads.prj"), func(f *testCluster, alice, bob user) {
						handles := alice.openAll(shapefile...)
						f.leeds.IsCut = true
						alice.saveAndClose("aaa", handles[:savedInTerm]...)
						f.cutUntilRegrant()
						alice.saveAndClose("aaa", handles[savedInTerm:]...)
						expected := map[string]string{"Roads.shp": "old", "Roads.shx": "old", "Roads.dbf": "old", "Roads.prj": "old"}
						maps.Copy(expected, copies)
						editElsewhere(bob, expected)
						if hasFailover { // after the feed has brought the other office's change, and before the commit
							f.leeds.DelayRequest = delayCommits(time.Hour)
							f.healAndCommit()
							f.leeds.DelayRequest = nil
							f.leeds.restart()
						}
						f.healAndCommit()
						f.requireSets(expected)
					})
				})
			}
		}
	}
}

func delayCommits(delay time.Duration) func(*api.HubRequest) time.Duration {
	return func(request *api.HubRequest) time.Duration {
		if request.GetCommit() == nil {
			return 0
		}
		return delay
	}
}

func TestNewAndDeletedMembersFollowTheirSet(t *testing.T) {
	t.Parallel()
	for _, isContested := range []bool{false, true} {
		runWithFiles(t, []string{"Roads.shp", "Roads.dbf", "Roads.qix"}, func(f *testCluster, alice, bob user) {
			handles := alice.openAll("Roads.shp")
			f.leeds.IsCut = true
			f.world.Sleep(10 * time.Second)
			alice.unlink("Roads.qix")
			f.cutUntilRegrant()
			alice.rewrite("aaa", "Roads.cpg")
			alice.saveAndClose("aaa", handles...)
			expected := map[string]string{"Roads.shp": "aaa", "Roads.dbf": "old", "Roads.cpg": "aaa"}
			if isContested {
				bob.rewrite("bbb", "Roads.dbf")
				expected = map[string]string{
					"Roads.shp": "old", "Roads.dbf": "bbb", "Roads.qix": "old", "Roads~1.shp": "aaa", "Roads~1.dbf": "old", "Roads~1.cpg": "aaa",
				}
			}
			f.healAndCommit()
			f.requireSets(expected)
		})
	}
}

func TestLaterSavesFollowTheBranchUntilAllMembersAreClosed(t *testing.T) {
	t.Parallel()
	for _, savesBeforeHeal := range []bool{false, true} {
		runWithFiles(t, shapefile, func(f *testCluster, alice, bob user) {
			handle := alice.openAll("Roads.shp")[0]
			f.cutUntilRegrant()
			if bob.rewrite("bbb", "Roads.dbf"); savesBeforeHeal {
				alice.saveAndSync("aa1", handle)
			}
			f.healAndCommit()
			alice.saveAndSync("aa2", handle)
			f.world.Sleep(5 * time.Second)
			require.Equal(t, "old", alice.read("Roads.dbf"))
			label, err := alice.fs.GetLabel(alice.stat("Roads.dbf").Node)
			require.NoError(t, err)
			require.True(t, label.MayBeStale)
			_, err = f.leeds.as(3).tryOpen("Roads.dbf", forWriting)
			f.requireRefusal(err, "leeds")
			alice.rewrite("aa2", "Roads.dbf", "Roads.cpg")
			f.world.Sleep(5 * time.Second)
			require.Equal(t, "aa2", alice.read("Roads.cpg"))
			require.Contains(t, alice.listFiles("", filesystem.RootNode), "Roads.cpg")
			alice.unlink("Roads.shx")
			alice.close(handle)
			f.world.Sleep(5 * time.Second)

			alice = alice.startClient(1) // the buffer of the first may still hold the branch
			handle, text := alice.edit("Roads.dbf")
			require.Equal(t, "bbb", text)
			alice.saveAndClose("aa3", handle)
			f.requireSets(map[string]string{
				"Roads.shp": "old", "Roads.shx": "old", "Roads.dbf": "aa3", "Roads~1.shp": "aa2", "Roads~1.dbf": "aa2", "Roads~1.cpg": "aa2",
			})
		})
	}
}

func TestBranchStartsAnotherWholeCopyOnceAnotherUserEditsTheFirst(t *testing.T) {
	t.Parallel()
	runWithFiles(t, shapefile, func(f *testCluster, alice, bob user) {
		handles := alice.openAll("Roads.shp", "Roads.shx")
		f.cutUntilRegrant()
		bob.rewrite("bbb", "Roads.dbf")
		alice.saveAndSync("aa1", handles...)
		f.waitForSetSaves()
		f.healAndCommit()
		bob.rewrite("bb2", slices.Min(bob.listFiles("", filesystem.RootNode)))
		alice.saveAndClose("aa2", handles[0])
		alice.close(handles[1])
		f.requireSets(map[string]string{
			"Roads.shp": "old", "Roads.shx": "old", "Roads.dbf": "bbb",
			"Roads~1.shp": "aa1", "Roads~1.shx": "aa1", "Roads~1.dbf": "bb2",
			"Roads~2.shp": "aa2", "Roads~2.shx": "aa1", "Roads~2.dbf": "old",
		})
	})
}

func TestSetsThatTwoOfficesCreateInAShortOutageDoNotMix(t *testing.T) {
	t.Parallel()
	for _, text := range []string{"bbb", "aaa"} {
		runWithFiles(t, nil, func(f *testCluster, alice, bob user) {
			f.leeds.IsCut = true
			f.world.Sleep(10 * time.Second)
			alice.rewrite("aaa", "Roads.shp", "Roads.dbf", "notes.txt")
			bob.rewrite(text, "Roads.shp", "Roads.dbf")
			bob.rewrite("aaa", "notes.txt")
			expected := map[string]string{"Roads.shp": text, "Roads.dbf": text, "notes.txt": "aaa"} // equal files need no copy
			if text != "aaa" {
				alice.rewrite("aaa", "Roads.prj")
				maps.Copy(expected, map[string]string{"Roads~1.shp": "aaa", "Roads~1.dbf": "aaa", "Roads~1.prj": "aaa"})
			}
			f.healAndCommit()
			f.requireSets(expected)
		})
	}
}

func TestJournalOfAKilledEditorStaysWithItsDatabase(t *testing.T) {
	t.Parallel()
	for _, extension := range []string{".gpkg", ""} {
		for _, suffix := range []string{"-wal", "-journal"} {
			for _, isKilledAfterHeal := range []bool{false, true} {
				database := "roads" + extension
				t.Run(fmt.Sprint(database, suffix, "/", isKilledAfterHeal), func(t *testing.T) {
					runWithFiles(t, []string{database}, func(f *testCluster, alice, bob user) {
						handles := alice.openAll(database, database+suffix)
						f.cutUntilRegrant()
						if bob.rewrite("bbb", database); isKilledAfterHeal {
							f.healAndCommit()
						}
						alice.saveAndClose("aaa", handles[1])
						alice.close(handles[0])
						f.healAndCommit()
						f.requireSets(map[string]string{database: "bbb", "roads~1" + extension: "old", "roads~1" + extension + suffix: "aaa"})
					})
				})
			}
		}
	}
}

func TestDatabaseIsHandedOverWithItsJournal(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"roads.gpkg"}, func(f *testCluster, alice, bob user) {
		handles := alice.openAll("roads.gpkg", "roads.gpkg-wal")
		f.leeds.DelayRequest = delayCommits(10 * time.Second)
		alice.saveAndClose("aaa", handles[1])
		alice.close(handles[0])
		f.world.Sleep(8 * time.Second)
		bob.openAll("roads.gpkg")
		require.Equal(t, "aaa", bob.read("roads.gpkg-wal"))
	})
}

func TestDocumentDirectoryIsKeptWholeBesideTheOriginal(t *testing.T) {
	t.Parallel()
	// The larger count needs several commit groups.
	for _, newFileCount := range []int{1, 300} {
		runWithFiles(t, []string{"Site.gdb/a1.gdbtable", "Site.gdb/a2.gdbtable", "Site.gdb/timestamps"}, func(f *testCluster, alice, bob user) {
			expected := map[string]string{
				"Site.gdb/a1.gdbtable": "old", "Site.gdb/a2.gdbtable": "bbb", "Site.gdb/timestamps": "old",
				"Site~1.gdb/a1.gdbtable": "aaa", "Site~1.gdb/a2.gdbtable": "old", "Site~1.gdb/timestamps": "old",
			}
			f.leeds.IsCut = true
			f.world.Sleep(10 * time.Second)
			alice.rewrite("aaa", "Site.gdb/a1.gdbtable")
			for index := range newFileCount {
				alice.rewrite("new", fmt.Sprintf("Site.gdb/b%d.atx", index))
				expected[fmt.Sprintf("Site~1.gdb/b%d.atx", index)] = "new"
			}
			f.cutUntilRegrant()
			bob.rewrite("bbb", "Site.gdb/a2.gdbtable")
			f.leeds.restart()
			f.healAndCommit()
			f.requireSets(expected)
		})
	}
}

func TestCutDoesNotSeparateMembersThatWereSavedTogether(t *testing.T) {
	t.Parallel()
	paths := []string{"model.obj", "model.mtl", "model.png"}
	for cutDelay := time.Duration(0); cutDelay < 2*time.Second; cutDelay += 100 * time.Millisecond {
		runWithFiles(t, nil, func(f *testCluster, alice, bob user) {
			bob.rewrite("old", paths...)
			f.waitUntilConverged()
			// Each commit takes a second longer than the one before.
			commitCount := 0
			f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
				if request.GetCommit() != nil {
					commitCount++
				}
				return delayCommits(time.Duration(commitCount-1) * time.Second)(request)
			}
			for _, path := range paths {
				alice.rewrite("aaa", path)
				f.world.Sleep(150 * time.Millisecond)
			}
			f.world.Sleep(cutDelay)
			f.leeds.IsCut = true
			f.world.Sleep(10 * time.Second)
			for _, path := range paths {
				require.Equal(t, bob.read(paths[0]), bob.read(path), "%s after a cut at %s", path, cutDelay)
			}
		})
	}
}

func TestConnectedOfficesEditNamesWithOneStemIndependently(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan.dwg", "plan.xlsx"}, func(f *testCluster, alice, bob user) {
		drawing, sheet := alice.openAll("plan.dwg"), bob.openAll("plan.xlsx")
		f.leeds.IsCut = true // for less than the term
		bob.saveAndSync("bbb", sheet...)
		alice.saveAndClose("aaa", drawing...)
		f.world.Sleep(20 * time.Second)
		f.leeds.restart()
		f.healAndCommit()
		f.requireSets(map[string]string{"plan.dwg": "aaa", "plan.xlsx": "bbb"})
	})
}

func TestNameOfAnOwnerFileDoesNotReplaceANewerCommit(t *testing.T) {
	t.Parallel()
	for _, opened := range [][]string{{"x.dwl"}, {"x.dwg", "x.dwl"}} {
		runWithFiles(t, []string{"x.dwg", "x.dwl"}, func(f *testCluster, alice, bob user) {
			handles := alice.openAll(opened...)
			f.cutUntilRegrant()
			bob.rewrite("bbb", "x.dwl")
			alice.saveAndClose("aaa", handles[len(handles)-1])
			f.healAndCommit()
			require.Equal(t, "bbb", bob.read("x.dwl"))
			request := &api.HubRequest{Body: &api.HubRequest_ListConflicts{ListConflicts: &api.ListConflictsRequest{IncludeResolved: true}}}
			conflicts := f.CallHub("perth", request).GetListConflicts().GetConflicts()
			require.Len(t, conflicts, 1)
			require.Equal(t, "x.dwl", conflicts[0].GetOriginal().GetName())
			require.Equal(t, "leeds", conflicts[0].GetUser().GetOffice())
		})
	}
}

func (o *office) listSaveRecords() (records []replica.Record) {
	replica.ScanPrefix(o, replica.PrefixSave, func(record replica.Record) { records = append(records, record) })
	return append(records, o.ListHolds()...)
}

func (f *testCluster) salvageRecords(records []replica.Record) {
	require.NoError(f, replay.Salvage(vfs.Config{Hub: f.NewOffice("leeds"), Content: f.Blobs, Scheduler: f.world.Root()}, records))
}

func TestSalvagedSetIsKeptWholeAndOnlyOnce(t *testing.T) {
	t.Parallel()
	runWithFiles(t, shapefile, func(f *testCluster, alice, bob user) {
		f.leeds.IsCut = true
		alice.rewrite("aaa", "Roads.shp", "Roads.shx")
		f.cutUntilRegrant()
		bob.rewrite("bbb", "Roads.dbf")
		f.waitUntilConverged()
		f.salvageRecords(f.leeds.listSaveRecords())
		expected := map[string]string{
			"Roads.shp": "old", "Roads.shx": "old", "Roads.dbf": "bbb", "Roads~1.shp": "aaa", "Roads~1.shx": "aaa", "Roads~1.dbf": "old",
		}
		f.requireSets(expected)
		f.healAndCommit()
		f.requireSets(expected)
	})
}

func TestSalvagedFlushThatATakeoverPublishedMakesNoConflictCopy(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan.dwg"}, func(f *testCluster, alice, _ user) {
		handle := alice.openAll("plan.dwg")[0]
		alice.writeHandle(handle, "aa1")
		require.NoError(t, alice.fs.Flush(handle))
		records := f.leeds.listSaveRecords()
		f.leeds.IsCut = true
		f.leeds.restart()
		alice.rewrite("aa2", "plan.dwg") // supersedes the published flush, so that its version is in no history
		f.healAndCommit()
		f.salvageRecords(records)
		f.requireSets(map[string]string{"plan.dwg": "aa2"})
	})
}

func TestJournalThatGetsNoLeaseIsKeptWithItsDatabase(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"roads.gpkg"}, func(f *testCluster, alice, bob user) {
		f.world.Sleep(5 * time.Second) // the directory lease is returned
		handles := alice.openAll("roads.gpkg")
		f.leeds.IsCut = true
		alice.rewrite("aaa", "roads.gpkg-wal")
		alice.close(handles[0])
		_, err := bob.tryOpen("roads.gpkg-wal", forWriting)
		f.requireRefusal(err, "leeds")
		f.perth.IsCut = true
		bob.rewrite("bbb", "roads.gpkg-wal")
		f.perth.IsCut = false
		f.waitUntilConverged()
		f.healAndCommit()
		f.requireSets(map[string]string{"roads.gpkg": "old", "roads.gpkg-wal": "aaa", "roads~perth1.gpkg": "old", "roads~perth1.gpkg-wal": "bbb"})
	})
}

func TestCopyOfASetDoesNotTakeTheStemOfAnotherCopy(t *testing.T) {
	t.Parallel()
	runWithFiles(t, nil, func(f *testCluster, alice, bob user) {
		f.world.Sleep(time.Minute - time.Duration(f.leeds.Process.WallTime().Second())*time.Second) // both copies get one time
		for _, paths := range [][]string{{"roads.qix"}, {"roads.shp", "roads.dbf"}} {
			f.leeds.IsCut = true
			f.world.Sleep(6 * time.Second)
			alice.rewrite("aaa", paths...)
			bob.rewrite("bbb", paths...)
			f.waitUntilConverged()
			f.healAndCommit()
			bob.unlink(paths[0])
			f.waitUntilConverged()
		}
		f.requireSets(map[string]string{"roads.dbf": "bbb", "roads~1.qix": "aaa", "roads~2.shp": "aaa", "roads~2.dbf": "aaa"})
	})
}

func TestSalvagedDocumentIsKeptWithoutItsCompanions(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan.dwg", "plan.bak"}, func(f *testCluster, alice, _ user) {
		f.leeds.IsCut = true
		alice.rewrite("aaa", "plan.dwg")
		f.salvageRecords(f.leeds.listSaveRecords())
		f.requireSets(map[string]string{"plan.dwg": "old", "plan.bak": "old", "plan~1.dwg": "aaa"})
	})
}

func TestBranchWhoseRemovalWasLostInACrashEnds(t *testing.T) {
	t.Parallel()
	runWithFiles(t, shapefile, func(f *testCluster, alice, bob user) {
		handle := alice.openAll("Roads.shp")[0]
		f.cutUntilRegrant()
		bob.rewrite("bbb", "Roads.dbf")
		f.waitForSetSaves()
		f.healAndCommit()
		branch := slices.DeleteFunc(f.leeds.listSaveRecords(), func(record replica.Record) bool { return !strings.HasPrefix(record.Key, "s/b/") })
		require.NotEmpty(t, branch)
		alice.close(handle)
		f.world.Sleep(5 * time.Second)
		f.leeds.Apply(branch...)
		f.leeds.restart()
		f.requireSets(map[string]string{"Roads.shp": "old", "Roads.shx": "old", "Roads.dbf": "bbb"})
	})
}

func TestRestoredHubRepeatsTheOutcomeOfASet(t *testing.T) {
	t.Parallel()
	for _, isContested := range []bool{false, true} {
		runArchivedCluster(t, func(f archivedCluster) {
			alice := f.leeds.as(1)
			alice.rewrite("old", shapefile...)
			f.waitUntilConverged()
			handles := alice.openAll("Roads.shp")
			f.leeds.IsCut = true
			alice.unlink("Roads.shx")
			f.cutUntilRegrant()
			alice.saveAndClose("aaa", handles...)
			expected := map[string]string{"plan": "v1", "Roads.shp": "aaa", "Roads.dbf": "old"}
			if isContested {
				f.perth.as(2).rewrite("bbb", "Roads.dbf")
				expected = map[string]string{"plan": "v1", "Roads.shp": "old", "Roads.shx": "old", "Roads.dbf": "bbb", "Roads~1.shp": "aaa", "Roads~1.dbf": "old"}
			}
			f.leeds.DelayRequest = delayCommits(12 * time.Second)
			f.leeds.IsCut = false
			f.world.Sleep(4 * time.Second)
			f.requireSets(expected)
			f.leeds.DelayRequest = nil
			f.restoreHub()
			f.requireSets(expected)
		})
	}
}

func TestCommitThatArrivesAfterTheRegrantKeepsItsWholeSet(t *testing.T) {
	t.Parallel()
	runWithFiles(t, shapefile, func(f *testCluster, alice, bob user) {
		var delayed *api.HubRequest
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			if request.GetCommit() != nil && delayed == nil {
				delayed, f.leeds.IsCut = request, true
			}
			return 0
		}
		alice.rewrite("aaa", "Roads.shp")
		f.waitForSetSaves()
		f.world.Sleep(regrantWait)
		bob.rewrite("bbb", shapefile...)
		f.waitUntilConverged()
		require.True(t, f.CallHub("leeds", delayed).GetCommit().GetRejected())
		f.healAndCommit()
		f.requireSets(map[string]string{
			"Roads.shp": "bbb", "Roads.shx": "bbb", "Roads.dbf": "bbb", "Roads~1.shp": "aaa", "Roads~1.shx": "old", "Roads~1.dbf": "old",
		})
	})
}

func TestMovedFileSurvivesACollisionAndANewFileAtItsSource(t *testing.T) {
	t.Parallel()
	runWithFiles(t, nil, func(f *testCluster, alice, bob user) {
		names, expected := []string{"a", "b", "c", "d"}, map[string]string{} // some of these directories are in another shard than the root
		for _, name := range names {
			alice.mkdir(name)
			alice.rewrite("old", name+"1")
			maps.Copy(expected, map[string]string{name + "1": "aaa", name + "/plan": "bbb", name + "/plan~1": "old"})
		}
		f.world.Sleep(2*time.Minute - time.Duration(f.leeds.Process.WallTime().Second())*time.Second)
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		for _, name := range names {
			alice.rename(name+"1", name+"/plan")
			alice.rewrite("aaa", name+"1")
			bob.rewrite("bbb", name+"/plan")
		}
		f.healAndCommit()
		f.requireSets(expected)
	})
}

func TestJournalIsFoundWhileTheFeedLags(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"roads.gpkg"}, func(f *testCluster, alice, bob user) {
		bob.listFiles("", filesystem.RootNode)
		f.perth.DelayResponse = func(request *api.HubRequest) time.Duration {
			if request.GetFollow() != nil || request.GetWatch() != nil {
				return time.Minute
			}
			return 0
		}
		handles := alice.openAll("roads.gpkg", "roads.gpkg-wal")
		alice.saveAndClose("aaa", handles[1])
		alice.close(handles[0])
		require.NoError(t, alice.fs.WaitCommitted(time.Minute))
		bob.openAll("roads.gpkg")
		require.Equal(t, "aaa", bob.read("roads.gpkg-wal"))
	})
}

func TestFlushThatATakeoverPublishedSupersedesNoLaterFlush(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan.dwg"}, func(f *testCluster, alice, _ user) {
		handle := alice.openAll("plan.dwg")[0]
		var records [][]replica.Record
		for _, text := range []string{"aa1", "aa2"} {
			alice.writeHandle(handle, text)
			require.NoError(t, alice.fs.Flush(handle))
			records = append(records, f.leeds.listSaveRecords())
		}
		f.leeds.Apply(records[0]...) // the machine that takes over lacks the second flush
		f.leeds.restart()
		f.waitUntilConverged()
		f.salvageRecords(records[1])
		f.requireSets(map[string]string{"plan.dwg": "aa1", "plan~1.dwg": "aa2"})
	})
}

func TestIdleDatabaseKeepsItsLeaseUntilItsJournalIsCommitted(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"roads.gpkg"}, func(f *testCluster, alice, bob user) {
		bob.rewrite("bbb", "roads.gpkg") // the lease of a file that two offices write is returned when it is idle
		f.waitUntilConverged()
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			if request.GetCommit() != nil {
				return time.Hour
			}
			return 0
		}
		handles := alice.openAll("roads.gpkg", "roads.gpkg-wal")
		alice.saveAndClose("aaa", handles[1])
		alice.close(handles[0])
		f.world.Sleep(4 * time.Minute)
		bob.caller.MaxWait = 5 * time.Second
		_, err := bob.tryOpen("roads.gpkg", forWriting)
		require.ErrorIs(t, err, filesystem.ErrPending)
	})
}

func TestSalvagedMemberIsCopiedWithTheSavesBeforeIt(t *testing.T) {
	t.Parallel()
	runWithFiles(t, shapefile, func(f *testCluster, alice, bob user) {
		f.leeds.IsCut = true
		alice.rewrite("aa1", "Roads.shp")
		first := f.leeds.listSaveRecords()
		alice.rewrite("aa2", "Roads.shx")
		second := slices.DeleteFunc(f.leeds.listSaveRecords(), func(record replica.Record) bool {
			return slices.ContainsFunc(first, func(earlier replica.Record) bool { return earlier.Key == record.Key })
		})
		f.cutUntilRegrant()
		bob.rewrite("bbb", "Roads.dbf")
		f.waitUntilConverged()
		f.salvageRecords(first)
		f.salvageRecords(second)
		f.requireSets(map[string]string{
			"Roads.shp": "old", "Roads.shx": "old", "Roads.dbf": "bbb", "Roads~1.shp": "aa1", "Roads~1.shx": "old", "Roads~1.dbf": "old",
			"Roads~2.shp": "aa1", "Roads~2.shx": "aa2", "Roads~2.dbf": "old",
		})
	})
}

func TestSavesAndBranchOfASetAreOneSalvageUnit(t *testing.T) {
	t.Parallel()
	runWithFiles(t, append([]string{"plan.dwg"}, shapefile...), func(f *testCluster, alice, bob user) {
		handles := alice.openAll("Roads.shp", "Roads.shx", "plan.dwg")
		f.cutUntilRegrant()
		bob.rewrite("bbb", "Roads.dbf")
		f.waitForSetSaves()
		f.healAndCommit()
		f.leeds.IsCut = true
		alice.saveAndSync("aaa", handles...)
		recordCounts := map[string]int{}
		for _, record := range f.leeds.listSaveRecords() {
			recordCounts[replay.GetSalvageUnit(record)]++
		}
		delete(recordCounts, "")
		require.Equal(t, []int{1, 2 + 1 + len(shapefile)}, slices.Sorted(maps.Values(recordCounts)))
	})
}

func TestOfficeNeedsReplacedVersionsUntilItsSetIsCopied(t *testing.T) {
	t.Parallel()
	runWithFiles(t, shapefile, func(f *testCluster, alice, bob user) {
		handle := alice.openAll("Roads.shp")[0]
		require.False(t, alice.fs.NeedsReplacedVersions())
		f.cutUntilRegrant()
		bob.rewrite("bbb", "Roads.dbf")
		f.waitForSetSaves()
		f.healAndCommit()
		require.True(t, alice.fs.NeedsReplacedVersions())
		alice.saveAndSync("aaa", handle)
		f.world.Sleep(time.Minute)
		require.False(t, alice.fs.NeedsReplacedVersions())
	})
}

func TestCopyOfASetHasTheMemberThatATakeoverDidNotKnow(t *testing.T) {
	t.Parallel()
	runWithFiles(t, shapefile, func(f *testCluster, alice, bob user) {
		f.leeds.IsCut = true
		alice.rewrite("aaa", "Roads.shp")
		f.cutUntilRegrant()
		bob.rewrite("bbb", "Roads.dbf")
		f.waitUntilConverged()
		var deletions []replica.Record
		replica.ScanPrefix(f.leeds, replica.PrefixCache, func(record replica.Record) { deletions = append(deletions, replica.NewDeletion(record.Key)) })
		f.leeds.Apply(deletions...)
		f.leeds.restart()
		f.healAndCommit()
		f.requireSets(map[string]string{
			"Roads.shp": "old", "Roads.shx": "old", "Roads.dbf": "bbb", "Roads~1.shp": "aaa", "Roads~1.shx": "old", "Roads~1.dbf": "old",
		})
	})
}

func TestCollisionOfAnUncommittedOwnerFileCopiesNoDocumentWithItsStem(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"doc.xlsx"}, func(f *testCluster, alice, bob user) {
		f.cutUntilRegrant()
		alice.rewrite("aaa", "doc.dwl")
		f.world.Sleep(time.Minute)
		bob.rewrite("bbb", "doc.xlsx", "doc.dwl")
		f.waitUntilConverged()
		f.healAndCommit()
		f.waitUntilConverged()
		require.Equal(t, []string{"doc.xlsx"}, slices.DeleteFunc(bob.listFiles("", filesystem.RootNode), func(path string) bool {
			return !strings.HasSuffix(path, ".xlsx")
		}))
	})
}

func TestSalvagedCopyHasAMemberThatALaterSaveSuperseded(t *testing.T) {
	t.Parallel()
	runWithFiles(t, shapefile, func(f *testCluster, alice, _ user) {
		f.leeds.IsCut = true
		handles := alice.openAll("Roads.shp", "Roads.shx")
		alice.saveAndSync("aa1", handles...)
		records := f.leeds.listSaveRecords()
		for index, stored := range records { // the serving machine never had this save
			if !oplog.IsRecordKey(stored.Key) {
				continue
			}
			if record, _ := oplog.DecodeRecord(stored); record.Key().Name == "roads.shx" {
				record.Mutation.EditSessionId = record.Mutation.GetVersionId()
				records[index] = record.Encode(stored.Key)
			}
		}
		alice.saveAndClose("aa2", handles...)
		f.healAndCommit()
		f.salvageRecords(records)
		f.requireSets(map[string]string{
			"Roads.shp": "aa2", "Roads.shx": "aa2", "Roads.dbf": "old", "Roads~1.shp": "aa1", "Roads~1.shx": "aa1", "Roads~1.dbf": "old",
		})
	})
}

func TestJournalIsCopiedWithADatabaseThatBecameACopyAlone(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"roads.gpkg"}, func(f *testCluster, alice, bob user) {
		f.leeds.IsCut = true
		alice.rewrite("aa1", "roads.gpkg")
		first := f.leeds.listSaveRecords()
		alice.rewrite("aa2", "roads.gpkg-wal")
		second := f.leeds.listSaveRecords()
		f.cutUntilRegrant()
		bob.rewrite("bbb", "roads.gpkg")
		f.waitUntilConverged()
		f.salvageRecords(first)
		f.salvageRecords(second)
		f.requireSets(map[string]string{"roads.gpkg": "bbb", "roads~1.gpkg": "aa1", "roads~2.gpkg": "aa1", "roads~2.gpkg-wal": "aa2"})
	})
}

func TestJournalThatCollidesWithASalvagedOneIsKeptWithItsDatabase(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"roads.gpkg"}, func(f *testCluster, alice, _ user) {
		f.leeds.IsCut = true
		alice.rewrite("aa1", "roads.gpkg-wal")
		records := f.leeds.listSaveRecords()
		for _, record := range records {
			f.leeds.Apply(replica.NewDeletion(record.Key))
		}
		f.leeds.restart()
		alice.rewrite("aa2", "roads.gpkg-wal")
		f.salvageRecords(records)
		f.healAndCommit()
		f.requireSets(map[string]string{"roads.gpkg": "old", "roads.gpkg-wal": "aa2", "roads~1.gpkg": "old", "roads~1.gpkg-wal": "aa1"})
	})
}
