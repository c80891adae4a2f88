package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/replica"
)

func TestResumedSaveFailsAfterASecondTakeoverWithoutTheMarkers(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.caller.IsRemote = true
		for range 2 {
			f.leeds.PairState.Epoch++
			f.leeds.PairState.Mode = replica.ModeWriteThrough
			f.leeds.restartWith(staleReplica{f.leeds})
			f.world.Sleep(regrantWait)
		}
		require.ErrorIs(t, author.tryWriteAt(author.openPlan(forWriting), "xt", 2), filesystem.ErrSaveInterrupted)
	})
}

func TestFailedReplacementKeepsTheLease(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.unlink("plan.dwg")
		handle := author.openPlan(forOverwriting)
		require.ErrorIs(t, author.tryWriteAt(handle, oversizedText, 0), content.ErrNoSpace)
		require.Error(t, author.tryClose(handle))
		author.write("plan.dwg", "retry")
		f.requireTree(map[string]string{"plan.dwg": "retry"})
		require.Empty(t, f.readConflictCopies())
	})
}

// stalledPair is an office whose standby answers no call for stallDuration.
type stalledPair struct {
	laggingPair
	stallDuration time.Duration
}

func (p *stalledPair) Confirm(renewal replica.ClockReading, term time.Duration) error {
	p.testCluster.world.Sleep(p.stallDuration)
	return p.office.Confirm(renewal, term)
}

func (p *stalledPair) WaitDurable(position uint64) error {
	p.testCluster.world.Sleep(p.stallDuration)
	return p.laggingPair.WaitDurable(position)
}

// crash fails over without the writes of the deferred calls that a killed task runs.
func (p *stalledPair) crash() {
	p.replicate()
	p.Process.Kill()
	p.testCluster.world.Sleep(time.Millisecond)
	p.failOver()
}

func TestRecoveredWriteOpenShowsACommitThatOvertookIt(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		pair := &stalledPair{laggingPair: laggingPair{office: f.leeds, prefix: replica.PrefixSave}}
		f.leeds.restartWith(pair)
		f.leeds.DelayRequest = delayCommits(8 * time.Second)
		author.write("plan.dwg", "next")
		f.world.Sleep(5 * time.Second)
		pair.stallDuration = time.Hour
		f.leeds.Process.Go(func() { _, _ = author.tryOpen("plan.dwg", forWriting) })
		f.world.Sleep(20 * time.Second)
		pair.crash()
		_, text := f.leeds.as(3).edit("plan.dwg")
		require.Equal(t, "next", text)
	})
}

func TestWriteOpenThatNeverReturnedGivesNoAccessToABranch(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		pair := &stalledPair{laggingPair: laggingPair{office: f.leeds, prefix: replica.PrefixSave}}
		f.leeds.restartWith(pair)
		author.edit("plan.dwg")
		f.waitUntilConverged()
		pair.stallDuration = time.Hour
		f.leeds.Process.Go(func() { _, _ = f.leeds.as(3).tryOpen("plan.dwg", forWriting) })
		f.world.Sleep(time.Second)
		f.cutUntilRegrant()
		f.perth.as(2).write("plan.dwg", "theirs")
		f.healAndCommit()
		f.leeds.IsCut = true
		pair.crash()
		f.world.Sleep(10 * time.Second)
		_, err := f.leeds.as(3).tryOpen("plan.dwg", forWriting)
		f.requireRefusal(err, "leeds")
	})
}

func TestReopenOfASaveContinuesAfterALongWaitForTheHub(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		author, _ := f.startBranch()
		f.leeds.PairState.Epoch++ // the lease session must be opened again
		f.leeds.DelayResponse = func(*api.HubRequest) time.Duration { return 2 * time.Second }
		author.write("sav1.tmp", "next")
		_, err := author.tryOpen("plan.dwg", forWriting)
		require.NoError(t, err)
	})
}

func TestSlowSaveKeepsItsPublishedTemporaryFileDuringAnOutage(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.edit("plan.dwg")
		author.write("sav1.tmp", "ha")
		f.world.Sleep(10 * time.Second)
		f.cutUntilRegrant()
		_, err := f.leeds.as(3).tryOpen("sav1.tmp", forWriting)
		require.ErrorIs(t, err, filesystem.ErrCutOff)
		author.write("sav1.tmp", "next")
		author.rename("sav1.tmp", "plan.dwg")
		f.healAndCommit()
		require.Equal(t, "next", f.perth.as(2).read("plan.dwg"))
	})
}

func TestSaveTakesEffectAlthoughItsBackupsNameIsRefused(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		f.perth.as(2).write("old1.tmp", "scratch")
		f.perth.as(2).unlink("old1.tmp")
		f.waitUntilConverged()
		f.perth.IsCut = true
		f.world.Sleep(10 * time.Second)
		handle, _ := author.edit("plan.dwg")
		author.write("sav1.tmp", "next")
		author.close(handle)
		author.rename("plan.dwg", "old1.tmp")
		author.rename("sav1.tmp", "plan.dwg")
		third := f.newOffice("york")
		f.world.Sleep(5 * time.Second)
		_, text := third.as(5).edit("plan.dwg")
		require.Equal(t, "next", text)
		require.Equal(t, map[string]string{"plan.dwg": "next", "old1 (conflict, leeds, user1": "base"}, third.as(5).readTree(""))
	})
}

func TestSlowFlushOfATemporaryFileKeepsTheClosedDocumentLocked(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		document, _ := author.edit("plan.dwg")
		temporary := author.openWithFlags("sav1.tmp", forWriting)
		f.leeds.DurableDelay = 4 * time.Second
		author.saveAndClose("next", temporary)
		author.close(document)
		_, err := f.perth.as(2).tryOpen("plan.dwg", forWriting)
		f.requireRefusal(err, "leeds")
	})
}

func TestRetryOfARenameIsRecognizedAfterASlowLookup(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second := f.leeds.as(1), f.perth.as(2)
		for _, path := range []string{"from", "from/site", "to"} {
			second.mkdir(path)
		}
		f.requireTree(map[string]string{})
		from, to := first.stat("from").Node, first.stat("to").Node
		second.rename("from", "source")
		second.rename("to", "destination")
		f.world.Sleep(3 * time.Second) // a directory lease from a burst would announce no name
		second.edit("announced")
		require.ErrorIs(t, first.fs.Rename(first.caller, from, "site", to, "site", false), filesystem.ErrStale)
		f.leeds.DelayResponse = func(*api.HubRequest) time.Duration { return 200 * time.Millisecond }
		lookupDuration := f.measure(func() { _, _ = first.lookup("announced") })
		require.Greater(t, lookupDuration, 200*time.Millisecond)
		f.requireRefusal(first.fs.Rename(first.caller, from, "site", to, "site", false), "perth")
	})
}

func TestTemporaryFileWhoseSaveWasRejectedDoesNotEmptyTheDocument(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		handle := author.openWithFlags("plan.next", forWriting)
		f.world.Sleep(10 * time.Second) // publishes the empty file
		f.cutUntilRegrant()
		f.perth.as(2).write("plan.dwg", "theirs")
		author.saveAndClose("next", handle)
		f.healAndCommit()
		require.ErrorIs(t, author.tryRename("plan.next", "plan.dwg"), filesystem.ErrSaveInterrupted)
	})
}

func TestLockOnALostNewFileDoesNotHideAnotherOfficesFile(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.openWithFlags("new.dwg", forWriting)
		f.leeds.IsCut = true
		for range 2 { // each failover keeps the lock for another term
			f.leeds.restart()
			f.world.Sleep(regrantWait / 2)
		}
		f.perth.as(2).write("new.dwg", "theirs")
		f.healAndCommit()
		require.Equal(t, "theirs", f.leeds.as(3).read("new.dwg"))
	})
}

func TestSetIsAppliedWithAMemberThatWasSalvagedIntoACopy(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"Roads.shp", "Roads.dbf"}, func(f *testCluster, alice, bob user) {
		handles := alice.openAll("Roads.shp", "Roads.dbf")
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		alice.saveAndSync("aaa", handles[0])
		f.salvageRecords(f.leeds.listSaveRecords())
		f.cutUntilRegrant()
		alice.saveAndSync("aaa", handles[1])
		f.healAndCommit()
		f.waitUntilConverged()
		require.Equal(t, "aaa", bob.read("Roads.dbf"))
		require.Equal(t, "aaa", bob.read("Roads.shp"))
	})
}

func TestFailoverAfterARenameToBakDelaysItsPublicationAndKeepsIt(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan.dgn"}, func(f *testCluster, alice, bob user) {
		handle, _ := alice.edit("plan.dgn")
		alice.write("sav1.tmp", "next")
		alice.close(handle)
		alice.rename("plan.dgn", "plan.bak")
		f.leeds.restart()
		expected := map[string]string{"plan.bak": "old", "sav1.tmp": "next"}
		require.Equal(t, expected, f.leeds.as(3).readTree(""))
		f.world.Sleep(25 * time.Second)
		require.Equal(t, "old", bob.read("plan.dgn"))
		f.world.Sleep(7 * time.Second)
		require.Equal(t, expected, bob.readTree(""))
	})
}
