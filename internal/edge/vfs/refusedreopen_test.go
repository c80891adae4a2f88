package vfs_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefusedOpensDoNotProlongARecoveredSession(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, _ := f.startEdit()
		f.cutUntilRegrant()
		f.leeds.restart()
		for range 7 {
			f.world.Sleep(leaseTerm / 6)
			_, err := first.tryOpen("plan.dwg", forWriting)
			require.Error(t, err)
		}
		f.healAndCommit()
		second.edit("plan.dwg")
	})
}
