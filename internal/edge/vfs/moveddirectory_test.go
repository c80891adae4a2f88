package vfs_test

import "testing"

func TestReplayDiscardsDeletionsInAMovedDirectory(t *testing.T) {
	t.Parallel()
	runReplay(t, []string{"Site.gdb/a1", "Site.gdb/a2"}, func(alice user) {
		alice.unlink("Site.gdb/a1")
		alice.unlink("Site.gdb/a2")
	}, func(_ *testCluster, bob user) {
		bob.rename("Site.gdb", "Issue.gdb")
	}, map[string]string{"Issue.gdb/a1": "old", "Issue.gdb/a2": "old"})
}
