package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/replica"
)

// failLock makes the lock of u on parts.db fail while another office has the file, which then closes it.
func (u user) failLock(holder user) {
	holder.write("parts.db", "rows")
	holder.abandonTransaction("more")
	u.testCluster.waitUntilConverged()
	held, reader := holder.connect(), u.openWithFlags("parts.db", filesystem.OpenFlags{})
	_, err := u.tryLockRange(reader)
	require.Error(u.testCluster, err)
	u.close(reader)
	holder.close(held)
	u.testCluster.waitUntilConverged()
}

func TestClientCannotReplaceADatabaseThatItHasFailedToLock(t *testing.T) {
	t.Parallel()
	for name, endRestriction := range map[string]func(user) user{
		"read":          func(u user) user { u.read("parts.db"); return u },
		"granted lock":  func(u user) user { u.close(u.connect()); return u },
		"other process": func(u user) user { return u.startClient(u.caller.Client + 1000) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				bob := f.perth.as(2)
				bob.failLock(f.leeds.as(1))
				reader := bob.openWithFlags("parts.db", filesystem.OpenFlags{})
				_, err := bob.fs.Read(reader, make([]byte, 2), 0) // the header is not the file
				require.NoError(t, err)
				bob.close(reader)
				f.world.Sleep(time.Minute)

				require.ErrorIs(t, bob.getClient().Unlink("parts.db"), filesystem.ErrPermission)
				_, err = bob.tryOpen("parts.db", forOverwriting)
				require.ErrorIs(t, err, filesystem.ErrPermission)
				_, err = bob.fs.SetAttributes(bob.caller, bob.stat("parts.db").Node, 0, filesystem.Change{Size: new(uint64(1))})
				require.ErrorIs(t, err, filesystem.ErrPermission)
				bob.write("other", "new")
				require.ErrorIs(t, bob.tryRename("other", "parts.db"), filesystem.ErrPermission)
				endRestriction(bob).unlink("parts.db")
			})
		})
	}
}

func TestFailedLockRestrictsAnSMBClientOnlyBriefly(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		bob := f.perth.as(2)
		bob.caller.IsRemote = true
		bob.failLock(f.leeds.as(1))
		bob.read("parts.db")
		require.ErrorIs(t, bob.getClient().Unlink("parts.db"), filesystem.ErrPermission)
		f.world.Sleep(time.Minute)
		bob.unlink("parts.db")
	})
}

func TestRefusedOverwriteOfADatabaseCanBeRepeated(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		alice.write("parts.db", "rows")
		alice.abandonTransaction("more")
		f.waitUntilConverged()
		held, loader := alice.connect(), bob.startClient(bob.caller.Client+1000)
		_, err := bob.tryOpen("parts.db", forOverwriting)
		require.Error(t, err)
		_, err = loader.tryOpen("parts.db", forWriting)
		require.Error(t, err)
		alice.close(held)
		f.waitUntilConverged()
		require.ErrorIs(t, loader.getClient().Unlink("parts.db"), filesystem.ErrPermission)
		bob.close(bob.openWithFlags("parts.db", forOverwriting))
	})
}

func TestNoConnectionRecoversAFailedTransaction(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.write("parts.db", "rows")
		author.connect()
		log, index := author.openWithFlags("parts.db-wal", forWriting), author.openWithFlags("parts.db-shm", forWriting)
		author.writePart(log, "committed", 0)
		author.writeUnsaved(log, "failed", 9)
		f.leeds.DurableErr = replica.ErrNoQuorum
		require.ErrorIs(t, author.fs.Fsync(log), replica.ErrNoQuorum)
		f.leeds.DurableErr = nil
		colleague := f.leeds.as(3)
		colleague.read("parts.db-wal") // the index still says which frames count
		author.close(index)
		_, err := colleague.getClient().ReadFile("parts.db-wal")
		require.ErrorIs(t, err, replica.ErrNoQuorum)
		author.fs.Release(log)
		require.Equal(t, "committed", colleague.read("parts.db-wal"))
	})
}
