package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
)

// delayFeedBy delays each response of the change feed.
func (o *office) delayFeedBy(delay time.Duration) {
	o.DelayResponse = func(request *api.HubRequest) time.Duration {
		if request.GetFollow() != nil || request.GetWatch() != nil {
			return delay
		}
		return 0
	}
}

// cutAfter cuts the link of the office after delay.
func (o *office) cutAfter(delay time.Duration) {
	o.Process.Go(func() {
		o.testCluster.world.Sleep(delay)
		o.IsCut = true
	})
}

func TestLookupBringsNoMemberAheadOfItsCommit(t *testing.T) {
	t.Parallel()
	for _, paths := range [][2]string{{"Site.gdb/old", "Site.gdb/new"}, {"roads.shp", "roads.dbf"}} {
		for _, isCut := range []bool{false, true} {
			runWithFiles(t, paths[:1], func(f *testCluster, alice, bob user) {
				previous := bob.read(paths[0])
				f.perth.delayFeedBy(20 * time.Second)
				alice.revise(paths[0], "saved")
				alice.write(paths[1], "saved")
				f.leeds.Process.Go(func() { _ = f.leeds.fs.WaitCommitted(time.Second) }) // ends the wait for further members
				f.world.Sleep(6 * time.Second)
				if isCut {
					f.perth.cutAfter(time.Second)
					_, err := bob.lookup(paths[1])
					require.ErrorIs(t, err, filesystem.ErrNotFound)
					require.Equal(t, previous, bob.read(paths[0]))
				} else {
					require.Equal(t, "saved", bob.read(paths[1]))
					require.Equal(t, "saved", bob.read(paths[0]))
				}
			})
		}
	}
}

func TestLookupOfAnOrdinaryFileDoesNotWaitForTheFeed(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.waitUntilConverged()
		f.perth.delayFeedBy(20 * time.Second)
		f.leeds.as(1).write("plan.dwg", "saved")
		f.world.Sleep(6 * time.Second)
		require.Equal(t, roundTrip, f.measure(func() { f.perth.as(2).stat("plan.dwg") }))
	})
}

func TestGrantBringsNoMemberAheadOfItsCommit(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"roads.shp", "roads.dbf"}, func(f *testCluster, alice, bob user) {
		previous := bob.read("roads.shp")
		f.perth.delayFeedBy(time.Minute)
		for index := range 400 { // more changes than a grant carries
			alice.write(fmt.Sprint("other", index), "")
		}
		alice.rewrite("saved", "roads.shp", "roads.dbf")
		alice.write("roads.prj", "saved")
		f.world.Sleep(10 * time.Second)
		f.perth.cutAfter(2 * time.Second)
		_, err := bob.tryOpen("roads.shp", forWriting)
		require.ErrorIs(t, err, filesystem.ErrCutOff)
		require.Equal(t, previous, bob.read("roads.shp"))
		require.Equal(t, previous, bob.read("roads.dbf"))
	})
}

func TestListingHasNoPartOfACommit(t *testing.T) {
	t.Parallel()
	for _, isOnDemand := range []bool{false, true} {
		runWithFiles(t, []string{"Site.gdb/a", "Site.gdb/z"}, func(f *testCluster, alice, _ user) {
			for index := range 300 { // more than one page
				alice.write(fmt.Sprint("Site.gdb/m", index), "")
			}
			f.waitUntilConverged()
			quito, isSaved, saveTime := f.newOffice("quito"), false, time.Duration(0)
			quito.DelayRequest = func(request *api.HubRequest) time.Duration {
				for _, start := range request.GetList().GetDirectories() {
					if start.GetName() == "" {
						continue
					} else if !isSaved {
						isSaved, saveTime = true, f.world.Now()
						quito.delayFeedBy(20 * time.Second)
						f.leeds.Process.Go(func() {
							alice.rewrite("saved", "Site.gdb/a", "Site.gdb/z")
							_ = f.leeds.fs.WaitCommitted(time.Second) // ends the wait for further members
						})
					}
					return max(saveTime+2*time.Second-f.world.Now(), 0) // each further page follows the commit, whichever listing asks first
				}
				return 0
			}
			reader := quito.as(3)
			if f.world.Sleep(time.Second / 2); isOnDemand {
				_, err := quito.fs.ReadDirectory(reader.caller, reader.stat("Site.gdb").Node)
				require.NoError(t, err)
			} else {
				f.world.Sleep(10 * time.Second)
			}
			require.True(t, isSaved)
			require.Equal(t, "saved", reader.read("Site.gdb/z"))
			require.Equal(t, "saved", reader.read("Site.gdb/a"))
		})
	}
}

func TestRejectionBringsNoMemberAheadOfItsCommit(t *testing.T) {
	t.Parallel()
	for _, paths := range [][]string{shapefile, {"Site.gdb/a", "Site.gdb/b"}} {
		runWithFiles(t, paths, func(f *testCluster, alice, bob user) {
			f.leeds.IsCut = true
			alice.rewrite("aaa", paths[0])
			f.cutUntilRegrant()
			bob.saveAndSync("bbb", bob.openAll(paths...)...) // no grant brings this commit to leeds
			f.world.Sleep(20 * time.Second)
			f.leeds.delayFeedBy(30 * time.Second)
			f.leeds.IsCut = false
			for range 12 {
				f.world.Sleep(5 * time.Second)
				require.Equal(t, f.leeds.as(3).read(paths[0]) == "bbb", f.leeds.as(3).read(paths[1]) == "bbb")
			}
			require.Equal(t, "bbb", f.leeds.as(3).read(paths[0]))
		})
	}
}
