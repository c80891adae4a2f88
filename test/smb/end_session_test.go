package smb

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

func TestEndSessionFreesTheFileInItsOwnOffice(t *testing.T) {
	t.Parallel()
	o := connectOffices(t, startCluster(t, harness.Options{}), "site")
	path, ownerPath := o.directory+"plan.dwg", o.directory+"plan.dwl"
	o.alice.writeText(path, "base")
	abandoned := o.alice.openFile(path, os.O_RDWR)
	require.NoError(t, o.alice.openFile(ownerPath, os.O_RDWR|os.O_CREATE).Sync())
	otherUser := getAccount(o.Cluster, 0, "bob").connect(t)
	requireSharingViolation(t, otherUser.Rename(path, o.directory+"plan.bak")) // the handle does not share deletion

	_, err := harness.Run(t, "end-session", o.Path(0, path))
	require.NoError(t, err)
	require.NoError(t, otherUser.Remove(ownerPath))
	require.NoError(t, otherUser.Rename(path, o.directory+"plan.bak"))
	otherUser.writeText(path, "next")
	_, err = abandoned.WriteAt([]byte("late"), 0)
	require.NoError(t, err)
	require.NoError(t, abandoned.Close())
	o.WaitCommitted()
	require.Equal(t, "next", o.bob.readText(path))
	copies := o.bob.listConflictCopies(o.directory)
	require.Len(t, copies, 1)
	require.Equal(t, "late", o.bob.readText(copies[0]))
}

func TestNewDirectoryIsRenamedAndRemovedDuringOutage(t *testing.T) {
	t.Parallel()
	o := connectOffices(t, startCluster(t, harness.Options{}), "site")
	o.WaitCommitted()
	require.Empty(t, o.alice.listNames(o.directory))
	o.Cut(0)
	for _, name := range []string{"survey", "mistake"} {
		require.NoError(t, o.alice.Mkdir(o.directory+"New folder", 0o777))
		require.NoError(t, o.alice.Rename(o.directory+"New folder", o.directory+name))
	}
	o.alice.writeText(o.directory+"survey/plan.dwg", "text")
	require.NoError(t, o.alice.Remove(o.directory+"mistake"))
	o.Heal(0)
	o.WaitCommitted()
	require.Equal(t, []string{"survey"}, o.bob.listNames(o.directory))
	require.Equal(t, "text", o.bob.readText(o.directory+"survey/plan.dwg"))
}
