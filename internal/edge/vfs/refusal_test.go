package vfs_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/replica"
)

var appendFlags = filesystem.OpenFlags{Write: true, Append: true, WriteOnly: true}

func (u user) writeUnsaved(handle filesystem.HandleID, text string, offset int64) {
	u.testCluster.Helper()
	require.NoError(u.testCluster, u.tryWriteAt(handle, text, offset))
}

func TestAppendsStayWhenAQuotaRefusesALaterOne(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob, _ := f.startWithQuota()
		carol := f.leeds.as(3)
		refused, other := alice.openWithFlags("job/plan.dwg", appendFlags), carol.openWithFlags("job/plan.dwg", appendFlags)
		alice.writeUnsaved(refused, "a", 60)
		require.ErrorIs(t, alice.tryWriteAt(refused, strings.Repeat("x", 50), 61), filesystem.ErrQuotaExceeded)
		carol.writeUnsaved(other, "c", 61)
		require.NoError(t, carol.fs.Fsync(other))
		alice.writeUnsaved(refused, "b", 62)
		alice.close(refused)
		carol.close(other)
		f.waitUntilConverged()
		require.Equal(t, map[string]string{"job/plan.dwg": strings.Repeat("p", 60) + "acb"}, bob.readTree("job/"))
	})
}

func TestQuotaFailsAnIncrementalSaveOverSMB(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob, _ := f.startWithQuota()
		alice.caller.IsRemote = true
		handle, saved := alice.edit("job/plan.dwg")
		alice.writeUnsaved(handle, "a", 60)
		require.ErrorIs(t, alice.tryWriteAt(handle, strings.Repeat("x", 50), 61), filesystem.ErrQuotaExceeded)
		require.ErrorIs(t, alice.tryClose(handle), filesystem.ErrQuotaExceeded)
		f.waitUntilConverged()
		require.Equal(t, saved, bob.read("job/plan.dwg"))
		require.ElementsMatch(t, []string{saved, saved + "a"}, slices.Collect(maps.Values(bob.readTree("job/"))))
	})
}

func TestRefusedRefillKeepsThePreviousVersion(t *testing.T) {
	t.Parallel()
	for name, isReleased := range map[string]bool{"published emptying": true, "unpublished emptying": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				alice, bob, _ := f.startWithQuota()
				emptier := alice.openWithFlags("job/plan.dwg", forOverwriting)
				if require.NoError(t, alice.fs.Flush(emptier)); isReleased {
					alice.fs.Release(emptier)
				}
				filler := alice.openWithFlags("job/plan.dwg", appendFlags)
				for range 2 {
					require.ErrorIs(t, alice.tryWriteAt(filler, strings.Repeat("x", 200), 0), filesystem.ErrQuotaExceeded)
				}
				if !isReleased {
					alice.fs.Release(emptier)
				}
				require.ErrorIs(t, alice.tryClose(filler), filesystem.ErrQuotaExceeded)
				f.waitUntilConverged()
				require.Equal(t, strings.Repeat("p", 60), strings.Join(slices.Collect(maps.Values(bob.readTree("job/"))), ""))
			})
		})
	}
}

func TestFailureDoesNotWithdrawAnAcknowledgedAppend(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		handle := author.openWithFlags("plan.dwg", appendFlags)
		author.writeUnsaved(handle, "1", 4)
		require.NoError(t, author.fs.FlushInherited(handle, func() bool { return true }))
		author.writeUnsaved(handle, "2", 5)
		f.leeds.DurableErr = replica.ErrNoQuorum
		require.ErrorIs(t, author.tryClose(handle), replica.ErrNoQuorum)
		f.leeds.DurableErr = nil
		f.waitUntilConverged()
		require.Equal(t, "base1", f.perth.as(2).read("plan.dwg"))
	})
}

func TestRollbackEndsTheRefusalOfAQuota(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob, _ := f.startWithQuota()
		handle, saved := alice.edit("job/plan.dwg")
		alice.writeUnsaved(handle, "grown", 58)
		require.ErrorIs(t, alice.tryWriteAt(handle, strings.Repeat("x", 50), 63), filesystem.ErrQuotaExceeded)
		alice.changeAttributes("job/plan.dwg", handle, filesystem.Change{Size: new(uint64(61))})
		require.ErrorIs(t, alice.fs.Fsync(handle), filesystem.ErrQuotaExceeded)
		alice.changeAttributes("job/plan.dwg", handle, filesystem.Change{Size: new(uint64(60))})
		alice.writeUnsaved(handle, "pp", 58)
		require.ErrorIs(t, alice.fs.Flush(handle), filesystem.ErrQuotaExceeded)
		require.NoError(t, alice.fs.Fsync(handle))
		alice.writeUnsaved(handle, "next", 60)
		alice.close(handle)
		f.waitUntilConverged()
		require.Equal(t, map[string]string{"job/plan.dwg": saved + "next"}, bob.readTree("job/"))
	})
}

func TestQuotaFailsOnlyTheWriteOfADatabaseWithAJournal(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, _, _ := f.startWithQuota()
		database, _ := alice.edit("job/plan.dwg")
		_, err := alice.tryLockRange(database)
		require.NoError(t, err)
		alice.writeUnsaved(alice.openWithFlags("job/plan.dwg-journal", forWriting), "p", 0)
		alice.writeUnsaved(database, "q", 0)
		require.ErrorIs(t, alice.tryWriteAt(database, strings.Repeat("x", 50), 60), filesystem.ErrQuotaExceeded)
		alice.writeUnsaved(database, "p", 0) // the file has not grown, so the rollback does not truncate it
		require.NoError(t, alice.fs.Fsync(database))
	})
}

func TestSaveWithoutItsRefusedFirstWriteFailsOnlyItsOwnHandle(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob, _ := f.startWithQuota()
		carol := f.leeds.as(3)
		refused, saved := alice.edit("job/plan.dwg")
		other, _ := carol.edit("job/plan.dwg")
		require.ErrorIs(t, alice.tryWriteAt(refused, strings.Repeat("x", 50), 60), filesystem.ErrQuotaExceeded)
		require.ErrorIs(t, alice.fs.Fsync(refused), filesystem.ErrQuotaExceeded)
		carol.writeUnsaved(other, "c", 0)
		carol.close(other)
		alice.writeUnsaved(refused, strings.Repeat("h", 60), 0)
		require.ErrorIs(t, alice.tryClose(refused), filesystem.ErrQuotaExceeded)
		f.waitUntilConverged()
		require.Equal(t, map[string]string{"job/plan.dwg": "c" + saved[1:]}, bob.readTree("job/"))
	})
}

func TestSaveAfterABlockSucceedsOnlyIfItTakesEffect(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		before, after string // written at offset 0, around a refused write of 3 bytes there
		expectedErr   error
		expected      string
	}{
		"repeated write":  {after: "new", expected: "newe"},
		"other write":     {after: "n", expectedErr: filesystem.ErrPermission, expected: "base"},
		"unfinished save": {before: "h", expectedErr: filesystem.ErrPermission, expected: "base"},
	} {
		t.Run(name, func(t *testing.T) {
			runFailedSave(t, func(f *testCluster, author user) {
				handle, _ := author.edit("plan.dwg")
				if testCase.before != "" {
					author.writeUnsaved(handle, testCase.before, 0)
				}
				author.fs.RefuseBlockedUser(handle, 0, 3)
				if testCase.after != "" {
					author.writeUnsaved(handle, testCase.after, 0)
				} else {
					require.ErrorIs(t, author.tryWriteAt(handle, "next", 0), filesystem.ErrPermission)
				}
				require.ErrorIs(t, author.tryClose(handle), testCase.expectedErr)
				f.waitUntilConverged()
				require.Equal(t, testCase.expected, f.perth.as(2).read("plan.dwg"))
				author.revise("plan.dwg", "again")
			})
		})
	}
}

func TestRepeatedCopyMayWriteInAnyOrder(t *testing.T) {
	t.Parallel()
	for name, interrupt := range saveInterruptions {
		t.Run(name, func(t *testing.T) {
			runFailedSave(t, func(f *testCluster, author user) {
				author.caller.IsRemote = true
				handle := author.openWithFlags("new.dwg", forWriting)
				author.writeUnsaved(handle, "ne", 0)
				interrupt(author, handle)
				f.waitUntilConverged()
				handle = author.openWithFlags("new.dwg", forWriting)
				for _, offset := range []int64{1, 3, 0, 2} {
					author.writeUnsaved(handle, "next"[offset:offset+1], offset)
				}
				author.close(handle)
				f.waitUntilConverged()
				require.Equal(t, "next", f.perth.as(2).read("new.dwg"))
			})
		})
	}
}

func TestNewConnectionRecoversItsDatabaseAfterAFailover(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.write("parts.db", "rows")
		database, journal := author.connect(), author.openWithFlags("parts.db-journal", forWriting)
		author.writeUnsaved(journal, "rows", 0)
		require.NoError(t, author.fs.Fsync(journal))
		author.writeUnsaved(database, "half", 0)
		author.writeUnsaved(journal, "more", 4)
		f.leeds.restart()
		f.waitUntilConverged()
		database, _ = author.edit("parts.db")
		require.NoError(t, author.fs.Fsync(author.openWithFlags("parts.db-journal", forWriting)))
		author.writeUnsaved(database, "w", 2)
		require.NoError(t, author.fs.Fsync(database))
	})
}

func TestRefusalFailsTheSavesOfOtherHandles(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		otherUID                             uint32
		isSynced, isRefusedToo, followsClose bool
	}{
		"fsync of the same client":      {otherUID: 1, isSynced: true},
		"close of another client":       {otherUID: 3},
		"close of the same client":      {otherUID: 1},
		"fsync after an own refusal":    {otherUID: 3, isSynced: true, isRefusedToo: true},
		"open that overtakes a release": {otherUID: 3, isSynced: true, followsClose: true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				alice, bob, _ := f.startWithQuota()
				refused, saved := alice.edit("job/plan.dwg")
				alice.writeUnsaved(refused, "h", 0)
				if testCase.followsClose {
					require.ErrorIs(t, alice.tryWriteAt(refused, strings.Repeat("x", 50), 60), filesystem.ErrQuotaExceeded)
					require.ErrorIs(t, alice.fs.Flush(refused), filesystem.ErrQuotaExceeded)
				}
				colleague := f.leeds.as(testCase.otherUID)
				other, _ := colleague.edit("job/plan.dwg")
				if colleague.writeUnsaved(other, "c", 1); testCase.isRefusedToo {
					require.ErrorIs(t, colleague.tryWriteAt(other, strings.Repeat("x", 50), 60), filesystem.ErrQuotaExceeded)
				}
				if !testCase.followsClose {
					require.ErrorIs(t, alice.tryWriteAt(refused, strings.Repeat("x", 50), 60), filesystem.ErrQuotaExceeded)
				}
				save := colleague.fs.Flush
				if testCase.isSynced {
					save = colleague.fs.Fsync
				}
				require.ErrorIs(t, save(other), filesystem.ErrQuotaExceeded)
				require.ErrorIs(t, alice.tryClose(refused), filesystem.ErrQuotaExceeded)
				require.ErrorIs(t, colleague.tryClose(other), filesystem.ErrQuotaExceeded)
				f.waitUntilConverged()
				require.Equal(t, saved, bob.read("job/plan.dwg"))
				require.Len(t, bob.readTree("job/"), 1)
			})
		})
	}
}

func TestLaterWriteDoesNotPublishARefusedSave(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ usesOtherHandle, isSynced bool }{
		"close of the refused connection": {},
		"fsync of the refused connection": {isSynced: true},
		"close of another user":           {usesOtherHandle: true},
		"fsync of another user":           {usesOtherHandle: true, isSynced: true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				alice, bob, _ := f.startWithQuota()
				alice.revise("job/plan.dwg", "SQLite format 3\x00")
				refused, saved := alice.edit("job/plan.dwg")
				writer, handle := alice, refused
				if testCase.usesOtherHandle {
					writer = f.leeds.as(3)
					handle, _ = writer.edit("job/plan.dwg")
				} else {
					_, err := alice.tryLockRange(refused)
					require.NoError(t, err)
				}
				alice.writeUnsaved(refused, "half", 16)
				require.ErrorIs(t, alice.tryWriteAt(refused, strings.Repeat("x", 200), 20), filesystem.ErrQuotaExceeded)
				if writer.writeUnsaved(handle, "r", 16); testCase.isSynced {
					require.ErrorIs(t, writer.fs.Fsync(handle), filesystem.ErrQuotaExceeded)
				}
				if require.ErrorIs(t, writer.tryClose(handle), filesystem.ErrQuotaExceeded); testCase.usesOtherHandle {
					require.ErrorIs(t, alice.tryClose(refused), filesystem.ErrQuotaExceeded)
				}
				f.waitUntilConverged()
				require.Equal(t, saved, bob.read("job/plan.dwg"))
			})
		})
	}
}
