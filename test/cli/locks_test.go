package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/admin"
	"leasefs/test/harness"
)

func TestEveryLockThatRefusesIsListed(t *testing.T) {
	c, s := startCluster(t, 0)
	expected := []string{"bridge/a", "bridge/deck/b", "bridge/deck/c.dwg"} // a drawing has the leases of its absent owner files
	for _, name := range append([]string{"bridge2/d"}, expected...) {
		writeFile(t, c.Path(0, name), "one")
	}
	writeFile(t, c.Path(0, "bridge/deleted"), "one")
	require.NoError(t, os.Remove(c.Path(0, "bridge/deleted")))
	c.WaitCommitted()
	require.Equal(t, "No locks.\n", s.run("locks", c.Path(1, "bridge")))
	require.Contains(t, s.run("status", "--json", "--config", c.Node(c.Office(0).Standby).Config), `"uncommitted_count": null`)
	c.Cut(0)
	listPaths := func(arguments ...string) (paths []string) {
		for after, isLast := "", false; !isLast; {
			page := runJSON[admin.LocksResponse](s, append([]string{"locks", c.Path(1, "bridge"), "--limit", "2", "--after", after}, arguments...)...)
			for _, lock := range page.Locks {
				if lock.IsUnreachable && !strings.HasSuffix(lock.Path, "bridge") && !strings.HasSuffix(lock.Path, "deck") {
					paths = append(paths, lock.Path)
				}
			}
			after, isLast = page.Next, page.Next == ""
		}
		return paths
	}
	harness.WaitUntil(t, "the idle leases of office0 are listed", func() bool { return len(listPaths()) >= len(expected) })
	require.Equal(t, expected, listPaths())
	require.Equal(t, expected, listPaths("--all"))
	require.Equal(t, expected[1:], listPaths("--filter", "DECK"))
	require.Regexp(t, `office unreachable, locked until \d{4}-\d\d-\d\d \d\d:\d\d:\d\d [+-]\d\d:\d\d `, s.run("locks", c.Path(1)))

	harness.WaitUntil(t, "office0 notices the cut", func() bool { return !runJSON[admin.Status](s, "status", c.Path(0)).Edge.IsConnected })
	require.Regexp(t, "^The locks are unknown.\nThis is only what", s.run("locks", c.Path(0)))
	require.Regexp(t, "^The conflicts are unknown.\nThis is only what", s.run("conflicts", "list", c.Path(0)))
	require.Regexp(t, "Lock: +unknown", s.run("stat", c.Path(0, "bridge/a")))
	s.requireFailure("the hub has been unreachable", "browse", c.Path(0, "bridge"))
	s.requireFailure("the hub has been unreachable", "history", c.Path(0, "bridge/absent"))
}
