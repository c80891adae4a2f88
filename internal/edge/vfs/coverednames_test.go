package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runWithDirectoryLease starts scenario while leeds holds the lease of the new directory "site", just after a cut, with one uncommitted file.
func runWithDirectoryLease(t *testing.T, scenario func(f *testCluster, alice, bob user)) {
	runCluster(t, func(f *testCluster) {
		store := &failingStore{blobStore: f.blobs, testCluster: f, isDown: true}
		f.leeds.content = store
		f.leeds.restart()
		alice := f.leeds.as(1)
		alice.mkdir("site")
		f.world.Sleep(time.Second)
		alice.write("site/early.dwg", "early")
		f.world.Sleep(roundTrip)
		f.leeds.isCut, store.isDown = true, false
		scenario(f, alice, f.perth.as(2))
	})
}

func TestUnreachableOfficeKeepsOnlyTheReportedNamesOfItsNewDirectory(t *testing.T) {
	runWithDirectoryLease(t, func(f *testCluster, alice, bob user) {
		alice.write("site/unreported.dwg", "unreported")
		bob.write("site/new.dwg", "new")
		bob.mkdir("site/parts")
		bob.write("site/parts/bolt.dwg", "bolt")
		_, err := bob.tryCreateExclusively("site/early.dwg")
		require.True(t, f.requireRefusal(err, "leeds").GetUnreachable())
		f.waitUntilConverged()
		alice.revise("site/early.dwg", "revised")
		alice.mkdir("site/parts")
		alice.write("site/parts/nut.dwg", "nut")
		f.leeds.isCut = false
		f.requireTree(map[string]string{
			"site/early.dwg": "revised", "site/unreported.dwg": "unreported", "site/new.dwg": "new", "site/parts/bolt.dwg": "bolt", "site/parts/nut.dwg": "nut",
		})
	})
}

func TestCollisionOnAnUnreportedNameKeepsBothFiles(t *testing.T) {
	for _, delay := range []time.Duration{0, 10 * time.Second} {
		for _, hasRestart := range []bool{false, true} {
			runWithDirectoryLease(t, func(f *testCluster, alice, bob user) {
				f.world.Sleep(delay)
				alice.write("site/plan.dwg", "alice")
				alice.mkdir("site/parts")
				alice.write("site/parts/nut.dwg", "nut")
				bob.write("site/plan.dwg", "bob")
				bob.mkdir("site/parts")
				if f.waitUntilConverged(); hasRestart {
					f.leeds.restart()
				}
				label, err := f.leeds.fs.GetLabel(alice.stat("site/plan.dwg").Node)
				require.NoError(t, err)
				require.True(t, label.MayBeStale)
				f.leeds.isCut = false
				f.waitUntilConverged()
				require.ElementsMatch(t, []string{"site/early.dwg=early", "site/parts/nut.dwg=nut", "site/plan~.dwg=alice", "site/plan.dwg=bob"}, bob.listTexts())
				_, text := bob.edit("site/plan.dwg")
				require.Equal(t, "bob", text)
				_, err = alice.tryOpen("site/plan.dwg", forWriting)
				f.requireRefusal(err, "perth")
			})
		}
	}
}

func TestDirectoryLeaseCoversNoNewNameWhileTheHubMayRevokeIt(t *testing.T) {
	runWithDirectoryLease(t, func(f *testCluster, alice, bob user) {
		_, err := bob.tryCreateExclusively("site/job.pid")
		require.NoError(t, err)
		f.leeds.isCut = false // before leeds counts it as an outage
		_, err = alice.tryCreateExclusively("site/job.pid")
		require.Error(t, err)
	})
}
