package vfs_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/provenance"
	"leasefs/internal/edge/replica"
)

func TestTakeoverThatServesNobodyLeavesThePrimarysEditorItsProof(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan.dwg"}, func(f *testCluster, alice, _ user) {
		editor := alice.startClient(7)
		handle, _ := editor.edit("plan.dwg")
		editor.saveAndSync("first", handle)
		f.waitUntilConverged()
		var written []replica.Record
		lone := f.wrapOffice(f.NewOffice("leeds"))
		lone.Machine, lone.IsCut = f.world.NewMachine("lone"), true
		f.leeds.Scan("", "z", func(record replica.Record) bool { return lone.Apply(record) > 0 })
		lone.restartWith(recordingTerm{lone, &written})
		lone.Process.Kill()
		require.True(t, slices.ContainsFunc(written, func(record replica.Record) bool { return strings.HasPrefix(record.Key, replica.PrefixObservedVersions) }))
		editor.saveAndSync("second", handle)
		f.waitUntilConverged()
		for _, record := range written {
			if strings.HasPrefix(record.Key, replica.PrefixObservedVersions) && !record.KeepsStamp {
				merged := provenance.NewRecord(replica.Load[api.ObservedVersions](f.leeds, record.Key))
				merged.Merge(provenance.NewRecord(replica.Decode[api.ObservedVersions](record)))
				f.leeds.Apply(replica.NewRecord(record.Key, merged.ObservedVersions))
			}
		}
		editor.write("plan.tmp", "third save")
		editor.close(handle)
		editor.rename("plan.tmp", "plan.dwg")
		f.requireCopies(nil, nil)
	})
}

// unpairedTerm is a primary term without a standby, whose Confirm returns *confirmErr unless that is nil.
type unpairedTerm struct {
	*office
	confirmErr *error
}

func (t unpairedTerm) Confirm(renewal replica.ClockReading, term time.Duration) error {
	if *t.confirmErr != nil {
		return *t.confirmErr
	}
	return t.office.Confirm(renewal, term)
}

func TestOpenOfALeasedFileReportsALossOfQuorumDuringItsWait(t *testing.T) {
	t.Parallel()
	for finalErr, expected := range map[error]error{replica.ErrNoQuorum: replica.ErrNoQuorum, replica.ErrNotPaired: filesystem.ErrCutOff} {
		runWithFiles(t, []string{"plan.dwg"}, func(f *testCluster, _, _ user) {
			var confirmErr error
			f.leeds.restartWith(unpairedTerm{f.leeds, &confirmErr})
			f.leeds.as(1).write("plan.dwg", "ours")
			f.waitUntilConverged()
			confirmErr, f.leeds.PairState.Mode, f.leeds.IsCut = replica.ErrNotPaired, replica.ModeWriteThrough, true
			f.leeds.Process.Go(func() {
				f.world.Sleep(time.Millisecond)
				confirmErr = finalErr
			})
			_, err := f.leeds.as(3).tryOpen("plan.dwg", filesystem.OpenFlags{Write: true})
			require.ErrorIs(t, err, expected)
		})
	}
}

func TestRecallOfABackupWaitsForASaveThatBeginsDuringTheHandOff(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan.dwg", "plan.bak"}, func(f *testCluster, alice, bob user) {
		original, _ := alice.edit("plan.dwg")
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		alice.saveLikeAutoCAD("plan", "ours")
		alice.close(original)
		reopened, _ := alice.edit("plan.dwg")
		f.world.Sleep(regrantWait)
		bob.edit("plan.dwg")
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			if request.GetCommit() != nil { // the hand-off of the backup waits for it
				return 9 * time.Second
			}
			return 0
		}
		f.leeds.IsCut = false
		f.world.Sleep(5 * time.Second)
		f.leeds.Process.Go(func() {
			f.world.Sleep(1500 * time.Millisecond)
			alice.saveLikeAutoCAD("plan", "ours again")
			f.world.Sleep(300 * time.Millisecond)
			alice.close(reopened)
		})
		require.NoError(t, bob.fs.Unlink(bob.caller, filesystem.RootNode, "plan.bak"))
	})
}
