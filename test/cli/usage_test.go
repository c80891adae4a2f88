package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/admin"
)

func TestUsageFollowsSavesRenamesAndDeletions(t *testing.T) {
	c, s := startWithJob(t)
	s.workingDirectory = c.Path(0)
	commitScript(t, c, 0, aliceUID,
		"mkdir -p Large/inner small gone/inner; printf 1 > own; printf %1000s > Large/inner/a; printf %20s > small/b; printf %300s > gone/inner/c",
		"printf %4000s > Large/inner/a", "chmod 600 Large/inner/a", "mv small/b small/renamed", "rm -r gone")
	copies := runJSON[admin.ConflictsResponse](s, "conflicts", "list", "--all").Conflicts
	require.Len(t, copies, 1, "the overwrite without a read leaves a listed copy, which counts besides the version")
	require.Equal(t, "job/Large/inner/a", copies[0].OriginalPath)
	expected := admin.UsageResponse{
		Total: admin.Usage{Path: "job", FileCount: 3, CurrentBytes: 4021, VersionCount: 3, HistoricalBytes: 2300},
		Own:   admin.Usage{Path: "job", FileCount: 1, CurrentBytes: 1, VersionCount: 1, HistoricalBytes: 300},
		Subdirectories: []admin.Usage{
			{Path: "job/Large", FileCount: 1, CurrentBytes: 4000, VersionCount: 2, HistoricalBytes: 2000},
			{Path: "job/small", FileCount: 1, CurrentBytes: 20},
		},
	}
	require.Equal(t, expected, runJSON[admin.UsageResponse](s, "usage", c.Path(1, "job")))

	commitScript(t, c, 0, aliceUID, "mv Large/inner small/moved")
	expected.Subdirectories = []admin.Usage{{Path: "job/small", FileCount: 2, CurrentBytes: 4020, VersionCount: 2, HistoricalBytes: 2000}}
	expected.OmittedCount = 1
	require.Equal(t, expected, runJSON[admin.UsageResponse](s, "usage", "job", "--limit=1"))
	require.Regexp(t, `\n4.0 kB +3 +2.3 kB +3 +/\n`, s.run("usage", "."))

	s.requireFailure(`"/job/missing"`, "usage", "job/missing")
	s.requireFailure(`"/job/own": not a directory`, "usage", "job/own")
	s.requireFailure("limit -1", "usage", "job", "--limit=-1")
	s.asUser(aliceUID).requireFailure("needs root", "usage", c.Path(0, "job"))
}
