package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeletedBackupWithARefusedNameMakesNoVisibleCopy(t *testing.T) {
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
		f.world.Sleep(5 * time.Second) // seals the commit group, which then waits for the lease of old1.tmp
		author.unlink("old1.tmp")
		_, text := third.as(5).edit("plan.dwg")
		require.Equal(t, "next", text)
		f.world.Sleep(8 * time.Second)
		require.Equal(t, map[string]string{"plan.dwg": "next"}, third.as(5).readTree(""))
		require.Equal(t, map[string]string{"plan.dwg": "next"}, author.readTree(""))
		require.NotContains(t, f.readConflictCopies(), "next")
	})
}
