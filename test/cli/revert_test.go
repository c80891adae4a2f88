package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/admin"
)

func listKeptPaths(response admin.RevertResponse) (paths []string) {
	for _, kept := range response.Kept {
		paths = append(paths, kept.Path)
	}
	return paths
}

func TestRevertFollowsDocumentsThroughRenames(t *testing.T) {
	c, s := startWithJob(t)
	commitScript(t, c, 0, aliceUID, `mkdir other; for name in left other/right log0 log1 log2 edited blocked target; do echo $name > $name; done; chmod 640 left`)
	expected, since := describeTree(t, c.Path(0, "job")), time.Now().Format(time.RFC3339Nano)
	commitScript(t, c, 1, bobUID, "mv left swap; mv other/right left; mv swap other/right; mv log2 log3; mv log1 log2; mv log0 log1; mv edited renamed; mv blocked target",
		"sed -i '$a bob' renamed target", "mv target final; chmod 600 renamed")
	commitScript(t, c, 0, aliceUID, "echo later > blocked")
	changed := describeTree(t, c.Path(0, "job"))
	expected["/blocked"], expected["/final"] = changed["/blocked"], changed["/final"]

	response := runJSON[admin.RevertResponse](s, "revert", c.Path(0, "job"), "--user=3002", "--since", since)
	require.Equal(t, expected, describeTree(t, c.Path(0, "job")))
	require.ElementsMatch(t, []string{"job/blocked", "job/final"}, listKeptPaths(response))
}

func TestRevertFollowsDirectoriesOutOfItsPath(t *testing.T) {
	c, s := startWithJob(t)
	commitScript(t, c, 0, aliceUID, "mkdir -p site/bridge/piers site/bridge/deck other; echo intact | tee site/bridge/a site/bridge/piers/b site/bridge/deck/c other/d")
	expected, since := describeTree(t, c.Path(0, "job")), time.Now().Format(time.RFC3339Nano)
	commitScript(t, c, 1, bobUID, "echo encrypted | tee site/bridge/a site/bridge/piers/b other/d",
		"mv site/bridge/piers site/bridge/deck other; mv site/bridge site/locked", "rm -r other/deck")
	expected["/other/d"] = describeTree(t, c.Path(0, "job"))["/other/d"]

	require.Empty(t, runJSON[admin.RevertResponse](s, "revert", c.Path(0, "job/site/bridge"), "--user=3002", "--since", since).Kept)
	require.Equal(t, expected, describeTree(t, c.Path(0, "job")))
}

func TestRevertLooksPastAnEarlierRevertAndAttributes(t *testing.T) {
	c, s := startWithJob(t)
	commitScript(t, c, 0, aliceUID, "echo intact | tee twice touched")
	expected, since := describeTree(t, c.Path(0, "job")), time.Now().Format(time.RFC3339Nano)
	commitScript(t, c, 1, bobUID, "echo encrypted | tee twice touched")
	commitScript(t, c, 0, aliceUID, "touch -d 2020-01-01 touched")
	laterSince := time.Now().Format(time.RFC3339Nano)
	commitScript(t, c, 1, bobUID, "echo again > twice")

	s.run("revert", c.Path(0, "job"), "--user=3002", "--since", laterSince)
	require.Equal(t, "encrypted\n", readFile(t, c.Path(0, "job/twice")))
	require.Empty(t, runJSON[admin.RevertResponse](s, "revert", c.Path(0, "job"), "--user=3002", "--since", since).Kept)
	require.Equal(t, expected, describeTree(t, c.Path(0, "job")))
}
