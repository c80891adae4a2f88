package smb

import (
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

func testQuota(t *testing.T, o offices) {
	o.alice.writeText(o.directory+"plan.dwg", "text")
	o.WaitCommitted()
	_, err := harness.Run(t, "quota", "set", o.Path(0, o.directory), "1MiB")
	require.NoError(t, err)
	require.Contains(t, getAccount(o.Cluster, 0, "alice").runSmbclient(t, "cd "+o.directory+"; ls"), "1024 blocks of size 1024. 1020 blocks available")
	require.ErrorContains(t, o.alice.WriteFile(o.directory+"plan.dwg", make([]byte, 2<<20), 0o666), "disk was full")
	o.WaitCommitted()
	require.Equal(t, "text", o.bob.readText(o.directory+"plan.dwg"))
	require.Empty(t, o.bob.listConflictCopies(o.directory), "a visible copy would use up the quota")
}
