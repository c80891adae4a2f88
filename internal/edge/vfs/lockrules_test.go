package vfs_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
)

func (u user) tryCreateExclusively(path string) (filesystem.HandleID, error) {
	parent, name := u.resolveParent(path)
	_, result, err := u.fs.Create(u.caller, parent, name, 0o644, filesystem.OpenFlags{Write: true, Exclusive: true})
	return result.Handle, err
}

// startBranch leaves plan.dwg open in Leeds after an outage in which Perth has committed "theirs".
func (f *testCluster) startBranch() (first user, handle filesystem.HandleID) {
	first, second, handle := f.startEdit()
	f.leeds.IsCut = true
	f.world.Sleep(regrantWait)
	second.write("plan.dwg", "theirs")
	f.leeds.IsCut = false
	f.waitUntilConverged()
	return first, handle
}

func TestConnectedWriteOpenAfterABranchGetsTheLatestCommit(t *testing.T) {
	t.Parallel()
	for name, closeBranch := range map[string]func(user, filesystem.HandleID){
		"close":    user.close,
		"failover": func(u user, _ filesystem.HandleID) { u.restart() },
		"save by rename without an owner file": func(u user, handle filesystem.HandleID) {
			u.close(handle)
			u.saveLikeAutoCAD("plan", "branch")
		},
		"late close after a save by rename": func(u user, handle filesystem.HandleID) {
			u.saveLikeAutoCAD("plan", "branch")
			u.testCluster.world.Sleep(2 * time.Second)
			u.close(handle)
		},
		"repeated reopens after a save by rename": func(u user, handle filesystem.HandleID) {
			u.saveLikeAutoCAD("plan", "branch")
			for range 3 {
				u.close(handle)
				u.testCluster.world.Sleep(500 * time.Millisecond)
				handle, _ = u.edit("plan.dwg")
			}
			u.close(handle)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				first, handle := f.startBranch()
				closeBranch(first, handle)
				_, text := first.edit("plan.dwg")
				require.Equal(t, "theirs", text)
			})
		})
	}
}

func TestSecondWriteOpenOfAnOpenBranchIsRefusedWhileConnected(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, _ := f.startBranch()
		_, err := first.tryOpen("plan.dwg", forWriting)
		f.requireRefusal(err, "leeds")
	})
}

func TestReopensOfOneSaveContinueTheBranch(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, handle := f.startBranch()
		requireReopen := func(expected string) {
			first.close(handle)
			var text string
			handle, text = first.edit("plan.dwg")
			require.Equal(t, expected, text)
		}
		first.write(".~lock.plan.dwg#", "owner")
		first.write("lu1.tmp", "branch")
		requireReopen("base")
		first.close(handle)
		first.rename("lu1.tmp", "plan.dwg")
		f.world.Sleep(5 * time.Second)
		handle, _ = first.edit("plan.dwg")
		requireReopen("branch")
		first.close(handle)
		first.unlink(".~lock.plan.dwg#")
		f.requireTree(map[string]string{"plan.dwg": "theirs", leedsCopy: "branch"})
	})
}

func TestReopenAfterASaveInPlaceContinuesTheBranchWhileTheOwnerFileIsOpen(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, handle := f.startBranch()
		first.edit("plan.dwl")
		first.writeHandle(handle, "branch")
		for _, expected := range []string{"branch", "theirs"} {
			first.close(handle)
			f.world.Sleep(600 * time.Millisecond)
			handle, _ = first.edit("plan.dwg")
			require.Equal(t, expected, first.readHandle(handle))
		}
	})
}

func TestExclusiveCreateSucceedsInOneOffice(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, _ := f.startEdit()
		first.mkdir("jobs")
		f.waitUntilConverged()
		for _, path := range []string{"jobs/20270108", "jobs/job.tmp", "jobs/x.dwl", "jobs/~$x.xlsx", "jobs/.~lock.x.ods#", "plan.dwl", ".~lock.plan.dwg#"} {
			successCount := 0
			for _, creator := range []user{second, first} {
				f.world.Root().Go(func() {
					if handle, err := creator.tryCreateExclusively(path); err == nil {
						successCount++
						creator.close(handle)
					}
				})
			}
			f.world.Sleep(900 * time.Millisecond)
			require.Equal(t, 1, successCount, path)
		}
	})
}

func TestCollidingTemporaryFileBecomesAVisibleCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, _ := f.startEdit()
		require.Zero(t, f.measure(func() { first.write("job.tmp", "leeds") }))
		second.write("job.tmp", "perth")
		f.requireTree(map[string]string{"plan.dwg": "base", "job.tmp": "perth", "job (conflict, leeds, user1": "leeds"})
	})
}

func TestFileThatOnlyLooksTemporaryAppearsAndLocksNothing(t *testing.T) {
	t.Parallel()
	for name, repeat := range map[string]func(u user, second int){
		"written once": func(u user, second int) {
			if second == 0 {
				u.startClient(1).write("job.tmp", "job") // the editor's own would be a save that has stalled
			}
		},
		"rewritten": func(u user, _ int) { u.write("job.tmp", "job") },
		"kept open": func(u user, second int) {
			if second == 0 {
				u.edit("job.tmp")
			}
		},
	} {
		for _, isDocumentClosed := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", document closed: ", isDocumentClosed), func(t *testing.T) {
				runCluster(t, func(f *testCluster) {
					first, other, handle := f.startEdit()
					for second := range 7 {
						if repeat(first, second); second == 0 && isDocumentClosed {
							first.close(handle)
						} else if second == 4 && isDocumentClosed {
							other.edit("plan.dwg")
						}
						f.world.Sleep(time.Second)
					}
					other.stat("job.tmp")
				})
			})
		}
	}
}

func TestDocumentStaysReadableElsewhereFor30SecondsOfAStalledSave(t *testing.T) {
	t.Parallel()
	saves := map[string]struct{ directory, temporary, backup string }{
		"backup":         {"", "sav.tmp", "plan.bak"},
		"deletion":       {"", "sav.tmp", ""},
		"unknown name":   {"", "scratch", "plan.dwg.old"},
		"temporary name": {"", "sav.tmp", "old.tmp"},
	}
	for index := range 4 { // some of the directories are on another shard
		for _, directory := range []string{fmt.Sprint("plan.dwg.sb-", index), fmt.Sprint("work", index)} {
			saves[directory] = struct{ directory, temporary, backup string }{directory, directory + "/new", directory + "/plan.dwg"}
		}
	}
	for name, save := range saves {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				first, second, handle := f.startEdit()
				if save.directory != "" {
					first.mkdir(save.directory)
				}
				first.write(save.temporary, "next")
				first.close(handle)
				if save.backup == "" {
					first.unlink("plan.dwg")
				} else {
					first.rename("plan.dwg", save.backup)
				}
				for range 29 {
					f.world.Sleep(time.Second)
					require.Equal(t, "base", second.read("plan.dwg"))
				}
				f.world.Sleep(3 * time.Second)
				require.Equal(t, first.readTree(""), second.readTree(""), "the publication is due after 30 s")
				f.world.Sleep(68 * time.Second)
				if first.rename(save.temporary, "plan.dwg"); save.backup != "" {
					first.unlink(save.backup)
				}
				if save.directory != "" {
					require.NoError(t, first.fs.RemoveDirectory(first.caller, filesystem.RootNode, save.directory))
				}
				f.requireTree(map[string]string{"plan.dwg": "next"})
			})
		})
	}
}

func TestRecallDoesNotSplitASaveByDeletionAndCreation(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first := f.leeds.as(1)
		first.write("main.c", "base")
		f.waitUntilConverged()
		err := f.perth.as(2).startWriteOpen("main.c")
		first.rename("main.c", "main.c~")
		f.world.Sleep(700 * time.Millisecond)
		first.edit("main.c")
		f.world.Sleep(time.Second)
		f.requireRefusal(*err, "leeds")
	})
}

func TestFileMovedToAnotherShardSurvivesARejectionWhenItsNameIsReused(t *testing.T) {
	t.Parallel()
	for index := range 4 { // some of the directories are on another shard
		runCluster(t, func(f *testCluster) {
			first, path := f.leeds.as(1), fmt.Sprint("issued", index, "/plan.dwg")
			first.mkdir(fmt.Sprint("issued", index))
			first.write("plan.dwg", "moved")
			f.waitUntilConverged()
			handle, _ := first.edit("plan.dwg")
			f.leeds.IsCut = true
			f.world.Sleep(10 * time.Second)
			first.rename("plan.dwg", path)
			f.world.Sleep(regrantWait)
			first.close(handle)
			first.write("plan.dwg", "next")
			f.leeds.IsCut = false
			f.waitUntilConverged()
			require.Subset(t, slices.Collect(maps.Values(f.perth.as(2).readTree(""))), []string{"moved", "next"}, path)
		})
	}
}

func TestDeliberateRemovalIsPublishedWithinSeconds(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second := f.leeds.as(1), f.perth.as(2)
		for _, name := range []string{"deleted", "moved"} {
			first.write(name, name)
		}
		f.waitUntilConverged()
		first.write("job.tmp", "job")
		first.mkdir("archive")
		first.unlink("deleted")
		first.rename("moved", "archive/moved")
		f.world.Sleep(3 * time.Second)
		require.Equal(t, map[string]string{"job.tmp": "job", "archive/moved": "moved"}, second.readTree(""))
	})
}

func TestNewFileThatStaysOpenIsListedElsewhere(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, _, _ := f.startEdit()
		// Only of a lock file are bytes published that no call has acknowledged.
		expected := map[string]string{"roads.shp.pc1.40.12.sr.lock": "owner", "~book~0x1f.idlk": "owner", "parts.laccdb": "owner", "other": ""}
		var handles []filesystem.HandleID
		for name := range expected {
			handle, _ := first.edit(name)
			first.writeHandle(handle, "owner")
			handles = append(handles, handle)
		}
		expected["plan.dwg"] = "base"
		f.world.Sleep(5 * time.Second)
		require.Equal(t, expected, f.perth.as(2).readTree(""))
		for _, handle := range handles {
			first.close(handle)
		}
		expected["other"] = "owner"
		f.requireTree(expected)
	})
}

func TestNewFileKeepsItsLockThroughAFailover(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.as(1).edit("plan.dwg")
		f.leeds.restart()
		_, err := f.perth.as(2).tryOpen("plan.dwg", forWriting)
		f.requireRefusal(err, "leeds")
	})
}

func TestHandOffDoesNotWaitAfterTheOwnerFileIsRemoved(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		first.write("plan.dwl", "owner")
		f.waitUntilConverged()
		f.world.Root().Go(func() {
			f.world.Sleep(roundTrip - time.Millisecond) // until just before the recall arrives
			first.close(handle)
			first.unlink("plan.dwl")
		})
		require.Less(t, f.measure(func() { second.edit("plan.dwg") }), 2*roundTrip+50*time.Millisecond)
	})
}

// BenchmarkOpenHandles creates files in one directory and keeps them open. The time per handle must not grow with their number.
func BenchmarkOpenHandles(b *testing.B) {
	for _, handleCount := range []int{1000, 5000, 25000} {
		b.Run(fmt.Sprint(handleCount), func(b *testing.B) {
			var openTime, closeTime time.Duration
			for range b.N {
				runClusterWithTerm(b, leaseTerm, func(f *testCluster) {
					first, handles, startTime := f.leeds.as(1), make([]filesystem.HandleID, handleCount), time.Now()
					for index := range handles {
						handles[index], _ = first.edit(fmt.Sprintf("part%d.dwg", index))
					}
					openTime, startTime = openTime+time.Since(startTime), time.Now()
					for _, handle := range handles {
						first.close(handle)
					}
					closeTime += time.Since(startTime)
				})
			}
			b.ReportMetric(float64(openTime.Microseconds())/float64(b.N*handleCount), "µs/open")
			b.ReportMetric(float64(closeTime.Microseconds())/float64(b.N*handleCount), "µs/close")
		})
	}
}
