package vfs_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/namespace"
)

func TestFailoverKeepsTheVersionThatAnUnfinishedSaveEmptied(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		require.NoError(t, author.fs.Fsync(author.openPlan(forOverwriting)))
		f.leeds.restart()
		f.requireTree(map[string]string{"plan.dwg": "", leedsCopy: "base"})
	})
}

func TestHistoryHasTheUncommittedSaveOfEachClientOfOneUser(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		f.leeds.IsCut = true
		for _, text := range []string{"one1", "two2", "six6", "ten0"} {
			author.caller.Client++
			author.revise("plan.dwg", text)
		}
		f.healAndCommit()
		require.Len(t, f.listVersions(namespace.NewKey(namespace.RootID, "plan.dwg").Encode()), 5)
	})
}
