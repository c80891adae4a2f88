package vfs_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
)

// leaseMove is the time of one request with its recall.
const leaseMove = 2 * roundTrip

// burstSteps are the changes that a burst consists of.
var burstSteps = map[string]func(u user, path string){
	"write-opens": func(u user, path string) { u.editAll(path) },
	"deletions":   user.unlink,
	"modes":       func(u user, path string) { u.changeMode(path, 0o664) },
	"creations":   func(u user, path string) { u.write(strings.Replace(path, "part", "new", 1), "text") },
}

// createIdleFiles has leeds write paths, and keep their leases.
func (f *testCluster) createIdleFiles(paths ...string) {
	f.leeds.as(1).createFiles(paths...)
	f.waitUntilConverged()
	f.world.Sleep(10 * time.Second)
}

// listLeasedPaths returns what the hub has leased to holder, without the names that do not exist. A directory lease has the path of its directory.
func (f *testCluster) listLeasedPaths(holder *office) (paths []string) {
	request := &api.ListLocksRequest{Limit: 10_000, IncludeIdle: true, Filter: &api.ListFilter{}}
	for _, lock := range f.CallHub(holder.Name, &api.HubRequest{Body: &api.HubRequest_ListLocks{ListLocks: request}}).GetListLocks().GetLocks() {
		if lock.GetUser().GetOffice() == holder.Name {
			paths = append(paths, strings.Trim(lock.GetPath(), "/"))
		}
	}
	return paths
}

func isRequestAhead(request *api.HubRequest) bool { return request.GetAcquire().GetIsAhead() }

func formatPartsIn(directoryCount, partCount int) (paths []string) {
	for index := range directoryCount {
		paths = append(paths, formatPaths(fmt.Sprintf("site/d%d/part%%02d.prt", index), partCount)...)
	}
	return paths
}

func TestBurstTakesFewLeaseMoves(t *testing.T) {
	t.Parallel()
	for name, change := range burstSteps {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				parts := formatPartsIn(4, 15)
				f.createIdleFiles(parts...)
				if name == "write-opens" {
					rand.New(rand.NewPCG(1, 0)).Shuffle(len(parts), func(a, b int) { parts[a], parts[b] = parts[b], parts[a] })
				}
				require.Less(t, f.measure(func() {
					for _, path := range parts {
						change(f.perth.as(1), path)
					}
				}), 8*leaseMove)
				f.waitUntilConverged()
				require.Empty(t, f.ListConflicts())
			})
		})
	}
}

func TestRemovalOfATreeWaitsForFewDirectories(t *testing.T) {
	t.Parallel()
	for _, isHolder := range []bool{false, true} {
		runCluster(t, func(f *testCluster) {
			parts, remover := formatPartsIn(30, 2), map[bool]*office{false: f.perth, true: f.leeds}[isHolder].as(1)
			f.createIdleFiles(parts...)
			slices.Sort(parts)
			require.Less(t, f.measure(func() {
				for index, path := range parts {
					if remover.unlink(path); index%2 == 1 {
						require.NoError(t, remover.tryRemoveDirectory(strings.TrimSuffix(path, "/part01.prt")))
					}
				}
			}), 10*leaseMove)
			require.NoError(t, remover.tryRemoveDirectory("site"))
			f.requireTree(map[string]string{})
		})
	}
}

func TestOutageThreeSecondsAfterABurstBlocksNoOtherName(t *testing.T) {
	t.Parallel()
	for name, change := range burstSteps {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				changed, untouched := formatPartsIn(2, 10), []string{"site/d0/other.prt", "site/d1/other.prt", "site/d2/other.prt"}
				f.createIdleFiles(append(untouched, changed...)...)
				for _, path := range changed {
					change(f.perth.as(1), path)
				}
				f.world.Sleep(2 * time.Second)
				f.perth.IsCut = true
				f.leeds.as(1).editAll(untouched...)
				f.leeds.as(1).write("site/d1/added.prt", "text")
			})
		})
	}
}

func TestEditorGetsBackTheLeasesThatABurstHasNotUsed(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		parts := formatPartsIn(1, 40)
		f.createIdleFiles(parts...)
		requests := f.leeds.recordRequests(func(request *api.HubRequest) bool { return request.GetAcquire() != nil || request.GetRelease() != nil })
		f.perth.as(1).editAll(parts[:10]...)
		require.Subset(t, f.listLeasedPaths(f.perth), parts)
		f.world.Sleep(3 * time.Second)
		require.Less(t, len(*requests), 12)
		f.leeds.IsCut = true
		f.leeds.as(1).editAll(parts...)
	})
}

func TestOutageDuringABurstLocksABoundedNumberOfFiles(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		parts, others := formatPaths("site/a/part%03d.prt", 700), []string{"site/a/report.pdf", "site/a/nested/part.prt", "site/b/part.prt"}
		f.createIdleFiles(append(others, parts...)...)
		f.perth.as(1).editAll(parts[:4]...)
		f.world.Sleep(time.Second)
		f.perth.IsCut = true
		leased := slices.DeleteFunc(f.listLeasedPaths(f.perth), func(path string) bool { return !slices.Contains(parts[4:], path) })
		require.Greater(t, len(leased), 256)
		require.LessOrEqual(t, len(leased), 4*128)
		f.leeds.as(1).editAll(others...)
		f.leeds.as(1).write("site/a/added.prt", "text")
	})
}

func TestOutageDuringABurstLocksNoOtherDirectory(t *testing.T) {
	t.Parallel()
	for name, change := range burstSteps {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				parts, other := formatPartsIn(1, 20), "site/d1/other.prt"
				f.createIdleFiles(append(parts, other)...)
				for _, path := range parts[:10] {
					change(f.perth.as(1), path)
				}
				f.perth.IsCut = true
				f.leeds.as(1).editAll(other)
				f.leeds.as(1).write("site/d1/added.prt", "text")
			})
		})
	}
}

func TestOutageAfterThreeStepsBlocksNoOtherName(t *testing.T) {
	t.Parallel()
	for name, change := range burstSteps {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				parts := formatPartsIn(1, 10)
				f.createIdleFiles(parts...)
				for _, path := range parts[:3] {
					change(f.perth.as(1), path)
				}
				f.world.Sleep(leaseMove)
				f.perth.IsCut = true
				f.leeds.as(1).editAll(parts[3:]...)
				f.leeds.as(1).write("site/d0/added.prt", "text")
			})
		})
	}
}

func TestOutageWhileADirectoryIsFilledLocksOnlyItsNewNames(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		parts := formatPaths("site/part%d.prt", 3)
		f.createIdleFiles(parts...)
		f.perth.as(1).editAll(parts[0]) // its lease is then free
		f.leeds.IsCut = true            // it would take that lease back
		f.world.Sleep(3 * time.Second)
		f.perth.as(1).createFiles(formatPaths("site/new%d.prt", 6)...)
		require.Contains(t, f.listLeasedPaths(f.perth), "site")
		f.perth.IsCut = true
		sydney := f.newOffice("sydney")
		f.world.Sleep(time.Second)
		sydney.as(1).editAll(parts[0])
	})
}

func TestRemovalOfAnEmptiedDirectoryTakesOneRoundTrip(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.createIdleFiles("site/plan.dwg")
		f.leeds.as(1).unlink("site/plan.dwg")
		require.Less(t, f.measure(func() { require.NoError(t, f.leeds.as(1).tryRemoveDirectory("site")) }), roundTrip*3/2)
		f.requireTree(map[string]string{})
	})
}

func TestBurstOutlastsASlowLeaseMove(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		parts := formatPaths("site/part%02d.prt", 12)
		f.createIdleFiles(append(parts, "site/slow.pdf")...)
		f.perth.as(1).editAll(parts[:5]...)
		f.perth.DelayResponse = func(request *api.HubRequest) time.Duration {
			return map[bool]time.Duration{true: 2 * time.Second}[request.GetAcquire().GetKey().GetName() == "slow.pdf"]
		}
		f.perth.as(1).editAll("site/slow.pdf")
		require.Less(t, f.measure(func() { f.perth.as(1).editAll(parts[5:]...) }), roundTrip)
	})
}

func TestBurstTakesNoFileThatIsOpenOrWasJustInUse(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		parts, holder := formatPaths("site/part%02d.shp", 12), f.leeds.as(1)
		f.createIdleFiles(append(parts, "site/part11.dbf")...)
		writer, _ := holder.edit(parts[8])
		holder.openWithFlags(parts[9], filesystem.OpenFlags{})
		holder.revise(parts[10], "saved")
		holder.edit("site/part11.dbf")
		f.perth.as(2).editAll(parts[:5]...)
		leased := f.listLeasedPaths(f.perth)
		require.Subset(t, leased, parts[:8])
		require.Subset(t, f.listLeasedPaths(f.leeds), parts[8:])
		_, err := f.perth.as(2).tryOpen(parts[8], forWriting)
		f.requireRefusal(err, "leeds")
		holder.saveAndClose("later", writer)
		f.waitForSetSaves()
		require.Equal(t, "saved", f.perth.as(2).read(parts[10]))
		// A lease that was taken ahead goes back on request.
		require.LessOrEqual(t, f.measure(func() { holder.editAll(parts[7]) }), leaseMove+roundTrip)
	})
}

func TestOneDocumentOrSlowStepsAreNoBurst(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		members, parts := []string{"site/roads.shp", "site/roads.shx", "site/roads.dbf", "site/roads.prj", "site/roads.cpg"}, formatPaths("site/part%d.prt", 6)
		distant := formatPaths("project%d/part.prt", 6)
		f.createIdleFiles(slices.Concat(members, parts, distant, []string{"site/plan.dwg", "site/plan.bak"})...)
		requests, editor := f.perth.recordRequests(isRequestAhead), f.perth.as(1)
		editor.editAll(members...)
		handle, _ := editor.edit("site/plan.dwg")
		editor.createFiles("site/plan.dwl", "site/plan.dwl2")
		editor.saveLikeAutoCAD("site/plan", "text")
		editor.close(handle)
		for _, path := range parts {
			f.world.Sleep(time.Second)
			editor.editAll(path)
		}
		editor.editAll(distant...)
		require.Empty(t, *requests)
	})
}

func TestOrdinaryEditingIsNoBurst(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		saved, concurrent, mixed := formatPaths("a/part%d.prt", 6), formatPaths("b/part%d.prt", 6), formatPaths("c/part%d.prt", 6)
		f.createIdleFiles(slices.Concat(saved, concurrent, mixed)...)
		requests, editor := f.perth.recordRequests(isRequestAhead), f.perth.as(1)
		for _, path := range saved {
			editor.revise(path, "text")
		}
		for index, path := range mixed {
			editor.editAll(path, saved[index])
		}
		for _, path := range saved {
			editor.createFiles(path + "-journal")
		}
		f.world.Sleep(time.Second)
		for _, path := range concurrent {
			f.perth.Process.Go(func() { editor.editAll(path) })
			f.world.Sleep(roundTrip)
		}
		f.world.Sleep(time.Second)
		require.Empty(t, *requests)
	})
}

func TestLeasesOfALostResponseAreReturned(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		parts, isLost := formatPaths("site/part%02d.prt", 12), false
		f.createIdleFiles(parts...)
		f.perth.DelayResponse = func(request *api.HubRequest) time.Duration {
			if isLost || !isRequestAhead(request) {
				return 0
			}
			isLost = true
			f.leeds.Process.Go(func() {
				f.leeds.Process.Sleep(roundTrip)
				f.perth.IsCut = true
				f.leeds.Process.Sleep(time.Second)
				f.perth.IsCut = false
			})
			return 2 * roundTrip
		}
		f.perth.as(1).editAll(parts[:4]...)
		f.world.Sleep(15 * time.Second)
		require.True(t, isLost)
		require.Empty(t, f.listLeasedPaths(f.perth))
	})
}

func TestTwoOfficesInOneDirectoryNeedAtMostOneRoundTripForEachNewFile(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		const fileCount = 60
		f.createIdleFiles("site/first.txt")
		var waitTimes [2]time.Duration
		for index := range 2 * fileCount {
			writer := []*office{f.leeds, f.perth}[index%2].as(1)
			waitTimes[index%2] += f.measure(func() { writer.write(fmt.Sprintf("site/%d.txt", index), "text") })
		}
		require.LessOrEqual(t, max(waitTimes[0], waitTimes[1]), fileCount*(roundTrip+5*time.Millisecond))
	})
}
