package console

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

func TestUsageLeadsToTheLargestDirectory(t *testing.T) {
	cluster, b := startLoggedIn(t, harness.Options{})
	require.NoError(t, os.MkdirAll(cluster.Path(1, "<b>job", "models"), 0o755))
	require.NoError(t, os.Mkdir(cluster.Path(1, "0 empty"), 0o755))
	for _, size := range []int{3000, 5000} {
		require.NoError(t, os.WriteFile(cluster.Path(1, "<b>job", "models", "a.bin"), make([]byte, size), 0o644))
		cluster.WaitCommitted()
	}
	require.Regexp(t, `<b>job/\s+5.0 kB\s+1\s+3.0 kB\s+1\s`, b.clickElement(`nav a[href="/usage"]`))
	b.requireReadable("usage")
	require.Regexp(t, `models/\s+5.0 kB`, b.clickElement("td a"))
	require.Contains(t, b.openPage("/usage?path=missing"), `"/missing"`)
}
