package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"leasefs/internal/admin"
	"leasefs/test/harness"
)

func TestQuotaReachesEveryOffice(t *testing.T) {
	c, s := startWithJob(t)
	s.workingDirectory = c.Path(0)
	original := strings.Repeat("a", 600<<10)
	writeFile(t, c.Path(0, "job/plan"), original)
	c.WaitCommitted()
	expected := admin.Quota{Path: "job", LimitBytes: 1 << 20, UsedBytes: new(uint64(len(original)))}
	require.Equal(t, expected, runJSON[admin.QuotaChange](s, "quota", "set", "JOB", "1MiB").Quota)
	readFreeBytes := func(office int) uint64 {
		var space unix.Statfs_t
		require.NoError(t, unix.Statfs(c.Path(office, "job"), &space))
		return space.Bavail * uint64(space.Bsize)
	}
	require.EqualValues(t, 424<<10, readFreeBytes(0))
	harness.WaitUntil(t, "the other office has the quota", func() bool { return readFreeBytes(1) == 424<<10 })
	require.ErrorIs(t, os.WriteFile(c.Path(1, "job/new"), []byte(original), 0o644), unix.ENOSPC)
	require.ErrorIs(t, os.WriteFile(c.Path(0, "job/plan"), make([]byte, 2<<20), 0o644), unix.ENOSPC)
	c.WaitCommitted()
	require.Equal(t, original, readFile(t, c.Path(1, "job/plan")), "a refused save leaves the last version")

	require.NoError(t, os.Rename(c.Path(0, "job"), c.Path(0, "renamed")))
	require.Regexp(t, `\n1.0 MB +\d.*%\) +/renamed\n`, s.run("quota", "list"))
	s.requireFailure(`"/job" has no quota`, "quota", "remove", "job")
	require.Equal(t, "Removed the quota of /renamed.\n", s.run("quota", "remove", "renamed"))
	writeFile(t, c.Path(0, "renamed/large"), original+original)

	require.NoError(t, os.Mkdir(c.Path(0, "empty"), 0o755))
	s.run("quota", "set", "empty", "1GB")
	require.NoError(t, os.Remove(c.Path(0, "empty")))
	c.WaitCommitted()
	require.Contains(t, s.run("quota", "list"), "directory deleted")
	s.run("quota", "remove", "empty")

	s.requireFailure(`"/missing"`, "quota", "set", "missing", "1GB")
	s.requireFailure(`"/renamed/plan": not a directory`, "quota", "set", "renamed/plan", "1GB")
	for _, size := range []string{"", "0", "1,5GB", "much", "9EiB"} {
		s.requireFailure(`"`+size+`"`, "quota", "set", "renamed", size)
	}
	for _, arguments := range [][]string{{"set", c.Path(0, "renamed"), "1GB"}, {"remove", c.Path(0, "renamed")}, {"list"}} {
		s.asUser(aliceUID).requireFailure("needs root", append([]string{"quota"}, arguments...)...)
	}
	require.Equal(t, "No quotas.\n", s.run("quota", "list"))
}
