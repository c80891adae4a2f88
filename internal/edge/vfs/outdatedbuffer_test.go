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
	"leasefs/internal/edge/provenance"
	"leasefs/internal/edge/replica"
)

// patchPlan writes text at offset through a new handle, after it has read the first readCount bytes.
func (u user) patchPlan(readCount int, text string, offset int64) {
	handle := u.openPlan(forWriting)
	if readCount > 0 {
		_, err := u.fs.Read(handle, make([]byte, readCount), 0)
		require.NoError(u.testCluster, err)
	}
	u.writePart(handle, text, offset)
	u.close(handle)
}

func (u user) connectRemotely(client filesystem.ClientID) user {
	u = u.startClient(client)
	u.caller.IsRemote = true
	return u
}

// requireCopies checks the contents of the visible and the listed copies of plan.dwg.
func (f *testCluster) requireCopies(expectedVisible, expectedListed []string) {
	f.Helper()
	require.ElementsMatch(f, expectedListed, f.readListedCopies(), "listed copies")
	files := f.perth.as(99).readTree("")
	delete(files, "plan.dwg")
	require.ElementsMatch(f, expectedVisible, slices.Collect(maps.Values(files)), "visible copies")
}

func TestSmallChangeKeepsAHeadWhoseBytesItHasNotRead(t *testing.T) {
	t.Parallel()
	theirs := []string{"theirs"}
	for name, test := range map[string]struct {
		save                            func(user)
		expectedVisible, expectedListed []string
	}{
		"no read":                  {func(u user) { u.patchPlan(0, "X", 1) }, theirs, nil},
		"append at the former end": {func(u user) { u.patchPlan(0, "XYZ", 4) }, theirs, nil},
		"write beyond the end":     {func(u user) { u.patchPlan(0, "X", 9) }, theirs, nil},
		"append at the end":        {func(u user) { u.patchPlan(0, "X", 6) }, nil, nil},
		"read of the same bytes":   {func(u user) { u.patchPlan(2, "X", 1) }, nil, theirs},
		"read of other bytes":      {func(u user) { u.patchPlan(1, "X", 1) }, nil, theirs},
		"read without a record":    {func(u user) { u.as(3).patchPlan(2, "X", 1) }, nil, nil},
		"read by a later process":  {func(u user) { u.startClient(1).patchPlan(6, "X", 1) }, nil, theirs},
		"no record":                {func(u user) { u.as(3).patchPlan(0, "X", 1) }, nil, theirs},
		"read through another handle": {func(u user) {
			reader := u.openPlan(filesystem.OpenFlags{})
			_, err := u.fs.Read(reader, make([]byte, 1), 0)
			require.NoError(u.testCluster, err)
			u.close(reader)
			u.patchPlan(0, "X", 1)
		}, nil, theirs},
		"three handles without a read": {func(u user) {
			for offset := range int64(3) {
				u.patchPlan(0, "X", offset)
			}
		}, theirs, nil},
		"three handles without a record": {func(u user) {
			for offset := range int64(3) {
				u.as(3).patchPlan(0, "X", offset)
			}
		}, nil, theirs},
		"a listed copy, and then the rest of the file": {func(u user) {
			handle := u.openPlan(forWriting)
			_, err := u.fs.Read(handle, make([]byte, 1), 0)
			require.NoError(u.testCluster, err)
			u.writePart(handle, "st", 0)
			u.testCluster.waitUntilConverged()
			u.writePart(handle, "ale!", 2)
			u.close(handle)
		}, theirs, theirs},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				test.save(f.startStaleEditor())
				f.requireCopies(test.expectedVisible, test.expectedListed)
			})
		})
	}
}

func TestOutdatedSaveWhoseFirstPartChangesNoByteKeepsTheHead(t *testing.T) {
	t.Parallel()
	for _, unchanged := range []string{"t", "their"} {
		runCluster(t, func(f *testCluster) {
			editor := f.startStaleEditor()
			editor.patchPlan(0, unchanged, 0)
			f.waitUntilConverged()
			editor.write("plan.dwg", "stale!")
			f.requireCopies([]string{"theirs"}, nil)
		})
	}
}

func TestRewriteOfARereadHeadIsNoProofForAnOutdatedSave(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor := f.startStaleEditor()
		editor.write("plan.dwg", editor.read("plan.dwg"))
		f.waitUntilConverged()
		editor.write("plan.dwg", "stale!")
		f.requireCopies(nil, []string{"theirs"})
	})
}

func TestSmallChangeKeepsTheHeadOfTheSameAccount(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.as(1).write("plan.dwg", "laptop")
		f.leeds.as(1).connectRemotely(1).patchPlan(0, "X", 1)
		f.requireCopies(nil, []string{"laptop"})
	})
}

func TestClientsThatShareAnOpenFileMakeNoVisibleCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second := f.leeds.as(1), f.leeds.as(3)
		first.write("plan.dwg", "base")
		firstHandle, _ := first.edit("plan.dwg")
		secondHandle, _ := second.edit("plan.dwg")
		first.writePart(firstHandle, "1", 0)
		second.writePart(secondHandle, "2", 3)
		first.close(firstHandle)
		second.close(secondHandle)
		f.requireTree(map[string]string{"plan.dwg": "1as2"})
	})
}

func TestAnyOverwriteBesideAnOlderOpenVersionMakesAVisibleCopy(t *testing.T) {
	t.Parallel()
	for _, text := range []string{"X", "stale!"} {
		runCluster(t, func(f *testCluster) {
			f.perth.as(2).write("plan.dwg", "base")
			f.waitUntilConverged()
			editor := f.leeds.as(1)
			editor.readHandle(editor.openPlan(filesystem.OpenFlags{}))
			f.perth.as(2).write("plan.dwg", "theirs")
			f.waitUntilConverged()
			editor.patchPlan(6, text, 0)
			f.requireCopies([]string{"theirs"}, nil)
		})
	}
}

func TestReloadAfterALostLeaseIsNoSignOfACurrentBuffer(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// finishEdit runs after the other office's commit, and returns the client that saves next.
		finishEdit      func(editor user, handle filesystem.HandleID) user
		expectedVisible []string
	}{
		"a save to a branch": {func(u user, handle filesystem.HandleID) user {
			u.saveAndClose("branch", handle)
			return u
		}, []string{"theirs", "branch"}},
		"a close without a save": {func(u user, handle filesystem.HandleID) user {
			u.close(handle)
			return u
		}, []string{"theirs"}},
		"a reconnect": {func(u user, handle filesystem.HandleID) user {
			u.close(handle)
			return u.connectRemotely(2)
		}, []string{"theirs"}},
		"a failover": {func(u user, _ filesystem.HandleID) user {
			u.restart()
			return u.connectRemotely(2)
		}, []string{"theirs"}},
	} {
		for _, text := range []string{"stale!", "X"} {
			t.Run(name+", then "+text, func(t *testing.T) {
				runCluster(t, func(f *testCluster) {
					f.perth.as(2).write("plan.dwg", "base")
					f.waitUntilConverged()
					editor := f.leeds.as(1).connectRemotely(1)
					handle, _ := editor.edit("plan.dwg")
					f.cutUntilRegrant()
					f.perth.as(2).write("plan.dwg", "theirs")
					editor = test.finishEdit(editor, handle)
					f.healAndCommit()
					f.world.Sleep(2 * leaseTerm)
					editor.patchPlan(6, text, 0)
					f.requireCopies(test.expectedVisible, nil)

					f.perth.as(4).revise("plan.dwg", "third!")
					editor.revise("plan.dwg", "merged")
					f.requireCopies(test.expectedVisible, []string{"third!"})
				})
			})
		}
	}
}

func TestReloadAfterARejectedSaveIsNoSignOfACurrentBuffer(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor, otherUser, handle := f.startEdit()
		f.leeds.IsCut = true
		editor.saveAndClose("ours", handle)
		f.world.Sleep(regrantWait)
		otherUser.write("plan.dwg", "theirs")
		f.healAndCommit()
		editor.revise("plan.dwg", "stale!")
		f.requireCopies([]string{"ours", "theirs"}, []string{"base"})
	})
}

func TestTurnAfterAnAppliedBranchMakesNoVisibleCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor, _, handle := f.startEdit()
		f.cutUntilRegrant()
		editor.saveAndClose("branch", handle)
		f.healAndCommit()
		f.perth.as(4).revise("plan.dwg", "theirs")
		editor.revise("plan.dwg", "merged")
		f.requireTree(map[string]string{"plan.dwg": "merged"})
	})
}

func TestReopenBetweenTheCreationOfATemporaryFileAndItsFirstWriteIsNoReload(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor := f.startStaleEditor()
		temporary := editor.openWithFlags("lu1.tmp", forWriting)
		handle, _ := editor.edit("plan.dwg")
		editor.close(handle)
		editor.saveAndClose("stale!", temporary)
		editor.rename("lu1.tmp", "plan.dwg")
		f.requireCopies([]string{"theirs"}, nil)
	})
}

func TestEditorThatHasLoadedTheFileIsNoBlindWriter(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.perth.as(4).write("plan.dwg", "base")
		f.waitUntilConverged()
		alice, bob := f.leeds.as(1), f.perth.as(2)
		for _, editor := range []user{alice, bob} {
			editor.read("plan.dwg")
			editor.write("plan.dwg", fmt.Sprint("first of ", editor.Name))
			f.waitUntilConverged()
		}
		alice.write("plan.dwg", "second of leeds")
		bob.write("plan.dwg", "second of perth")
		f.requireCopies([]string{"first of perth", "second of leeds"}, []string{"base", "first of leeds"})
	})
}

func TestClientThatReadsOnlyItsOwnOutputIsABlindWriter(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		for index := range 4 {
			blindWriter := []user{f.leeds.as(1), f.perth.as(2)}[index%2]
			blindWriter.write("sheet.pdf", fmt.Sprint("plot ", index))
			blindWriter.read("sheet.pdf")
			f.waitUntilConverged()
		}
		f.requireTree(map[string]string{"sheet.pdf": "plot 3"})
	})
}

// takeOverOutOfSync restarts the office as a machine whose replica.PrefixUser records are userRecords.
func (o *office) takeOverOutOfSync(userRecords []replica.Record) {
	for _, prefix := range []string{replica.PrefixLease, replica.PrefixCache, replica.PrefixUser} {
		o.Apply(replica.NewPrefixDeletion(prefix))
	}
	o.Apply(userRecords...)
	o.PairState.Epoch++
	o.restart()
	o.testCluster.world.Sleep(5 * time.Second)
}

func (o *office) listUserRecords() (records []replica.Record) {
	replica.ScanPrefix(o, replica.PrefixUser, func(record replica.Record) { records = append(records, record) })
	return records
}

func TestLoadThatATakeoverHasLostStillMakesAVisibleCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.perth.as(4).write("plan.dwg", "base")
		f.waitUntilConverged()
		standbyRecords := f.leeds.listUserRecords()
		f.leeds.as(1).read("plan.dwg")
		f.perth.as(2).revise("plan.dwg", "theirs")
		f.leeds.takeOverOutOfSync(standbyRecords)
		f.leeds.as(1).write("plan.dwg", "stale!")
		f.requireCopies([]string{"theirs"}, nil)
	})
}

func TestTakeoverOutOfSyncDoesNotVoidReadsOfEarlierCommits(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor := f.startStaleEditor()
		f.world.Sleep(3 * time.Second)
		f.leeds.takeOverOutOfSync(f.leeds.listUserRecords())
		editor.read("plan.dwg")
		editor.write("plan.dwg", "merged")
		f.requireCopies(nil, []string{"theirs"})
	})
}

// recordingTerm collects the records that a primary term writes. A pair that re-forms merges only those.
type recordingTerm struct {
	*office
	written *[]replica.Record
}

func (t recordingTerm) Apply(records ...replica.Record) uint64 {
	*t.written = append(*t.written, records...)
	return t.office.Apply(records...)
}

func TestLoadFromTheLoneMachineOfASplitPairSurvivesTheMerge(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor := f.leeds.as(1)
		f.perth.as(2).write("plan.dwg", "base")
		f.waitUntilConverged()
		editor.read("plan.dwg")
		var written []replica.Record
		lone := f.wrapOffice(f.NewOffice("leeds"))
		lone.Machine, lone.IsCut = f.world.NewMachine("lone"), true
		f.leeds.Scan("", "z", func(record replica.Record) bool { return lone.Apply(record) > 0 })
		lone.restartWith(recordingTerm{lone, &written})
		f.perth.as(2).write("plan.dwg", "theirs")
		f.waitUntilConverged()
		require.Equal(t, "theirs", editor.read("plan.dwg"))
		require.Equal(t, "base", lone.as(1).read("plan.dwg"))
		lone.Process.Kill()
		for _, record := range written {
			if strings.HasPrefix(record.Key, replica.PrefixObservedVersions) {
				merged := provenance.NewRecord(replica.Load[api.ObservedVersions](f.leeds, record.Key))
				merged.Merge(provenance.NewRecord(replica.Decode[api.ObservedVersions](record)))
				f.leeds.Apply(replica.NewRecord(record.Key, merged.ObservedVersions))
			}
		}
		editor.write("plan.dwg", "stale!")
		f.requireCopies([]string{"theirs"}, nil)
	})
}

func TestCallThatFoundItsNameAbsentKeepsAnotherOfficesFileVisible(t *testing.T) {
	t.Parallel()
	for name, save := range map[string]func(user){
		"creation": func(u user) { u.write("plan.dwg", "ours") },
		"rename":   func(u user) { u.rename("draft", "plan.dwg") },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				f.leeds.as(1).write("draft", "ours")
				f.waitUntilConverged()
				f.perth.DelayRequest = func(request *api.HubRequest) time.Duration {
					return map[bool]time.Duration{true: time.Second}[request.GetCommit() != nil]
				}
				f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
					return map[bool]time.Duration{true: time.Second}[request.GetWatch() != nil]
				}
				f.perth.as(2).write("plan.dwg", "theirs")
				save(f.leeds.as(1))
				f.waitUntilConverged()
				require.Equal(t, "theirs", f.perth.as(99).readTree("")[perthCopy])
			})
		})
	}
}

func TestDeltaAgainstAnOlderOpenVersionIsRefused(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		rsync := f.leeds.as(1)
		f.perth.as(2).write("plan.dwg", "base")
		f.waitUntilConverged()
		basis := rsync.openPlan(filesystem.OpenFlags{})
		rsync.readHandle(basis)
		f.perth.as(2).write("plan.dwg", "theirs")
		handle := rsync.openPlan(filesystem.OpenFlags{Write: true, WriteOnly: true})
		require.ErrorIs(t, rsync.tryWriteAt(handle, "E", 3), filesystem.ErrStale)
		rsync.close(basis)
		require.ErrorIs(t, rsync.tryWriteAt(handle, "E", 3), filesystem.ErrStale, "rsync repeats the write before it exits")
		rsync.close(handle)
		f.requireTree(map[string]string{"plan.dwg": "theirs"})

		rsync.saveAndClose("whole", rsync.openPlan(filesystem.OpenFlags{Write: true, WriteOnly: true, Truncate: true}))
		f.requireTree(map[string]string{"plan.dwg": "whole", perthCopy: "theirs"})
	})
}

func TestSharedOpenFileExemptsOnlyTheRangesThatAClientHasRequested(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		readCount            int
		isMapped, hasJournal bool
		expectedListed       []string
	}{
		"database": {2, false, true, nil}, "buffered stream": {3, false, true, []string{"THse of it"}}, "mapping": {2, true, true, []string{"THse of it"}},
		"whole buffer of a stream": {2, false, false, []string{"THse of it"}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				editor := f.leeds.as(1)
				editor.write("plan.dwg", "base of it")
				handle, _ := editor.edit("plan.dwg")
				f.leeds.as(3).patchPlan(2, "TH", 0)
				if test.hasJournal {
					editor.write("plan.dwg-journal", "")
				}
				_, err := editor.fs.Read(handle, make([]byte, test.readCount), 0)
				require.NoError(t, err)
				write := editor.fs.Write
				if test.isMapped {
					write = editor.fs.WriteMapped
				}
				_, err = write(handle, []byte("my"), 0)
				require.NoError(t, err)
				if editor.close(handle); test.hasJournal {
					editor.unlink("plan.dwg-journal")
				}
				f.requireCopies(nil, test.expectedListed)
			})
		})
	}
}
