package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNewNameInAGeodatabaseDoesNotWaitForASaveThatNobodyFinishes(t *testing.T) {
	t.Parallel()
	runClusterWithTerm(t, 12*time.Second, func(f *testCluster) {
		editor := f.leeds.as(1)
		makeSymlink := func(path string) {
			parent, name := editor.resolveParent(path)
			_, err := editor.fs.MakeSymlink(editor.caller, parent, name, "target")
			require.NoError(t, err)
		}
		editor.write("x.db", "base")
		editor.write("x.db-journal", "base")
		f.waitUntilConverged()
		editor.readTree("")
		f.leeds.IsCut = true
		f.world.Sleep(4 * time.Second)
		editor.revise("x.db-journal", "next")
		editor.revise("x.db", "next")
		editor.mkdir("p.gdb")
		editor.rename("x.db", "p.gdb/x.db-journal")
		editor.rename("p.gdb/x.db-journal", "p.gdb/r.dbf")
		makeSymlink("p.gdb/x.db-journal")
		f.world.Sleep(15 * time.Second)
		editor.write("p.gdb/x.db", "new")
		editor.unlink("p.gdb/x.db")
		f.leeds.IsCut = false
		f.world.Sleep(2 * time.Second)
		require.Less(t, f.measure(func() { makeSymlink("p.gdb/x.db") }), 3*time.Second)
	})
}
