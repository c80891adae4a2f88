package smb

import (
	"encoding/json"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/admin"
	"leasefs/internal/dev/wanem"
	"leasefs/test/harness"
)

// readConflictCopies returns the contents of all visible and listed copies.
func (c cachingClient) readConflictCopies() (texts []string) {
	output, err := harness.Run(c.t, "conflicts", "list", "--all", "--json", c.Path(1))
	require.NoError(c.t, err)
	var response struct{ Conflicts []admin.Conflict }
	require.NoError(c.t, json.Unmarshal([]byte(output), &response))
	for _, conflict := range response.Conflicts {
		data, err := os.ReadFile(c.Path(1, conflict.CopyPath))
		require.NoError(c.t, err)
		texts = append(texts, string(data))
	}
	return texts
}

// startRelayedClient mounts the share with default options, through a relay that can close the connection.
func startRelayedClient(t *testing.T) (cachingClient, *wanem.Link) {
	cluster := startCluster(t, harness.Options{})
	alice, loopback := getAccount(cluster, 0, "alice"), netip.MustParseAddr("127.0.0.1")
	relay := wanem.NewLink(wanem.Conditions{})
	t.Cleanup(relay.Close)
	relayAddress, err := relay.ForwardToCurrent(netip.AddrPortFrom(loopback, 0), func() netip.AddrPort { return netip.AddrPortFrom(loopback, alice.port) })
	require.NoError(t, err)
	client := cachingClient{Cluster: cluster, Guest: harness.StartGuest(t), t: t}
	alice.connect(t)
	client.MountShare("/mnt", relayAddress.Port(), alice.user, alice.password)
	return client, relay
}

func (c cachingClient) failOver() {
	c.Kill(c.Office(0).Primary)
	c.WaitServing(0)
}

// commitAndReconnect commits text from office 1 while no lease break can reach the client.
func (c cachingClient) commitAndReconnect(text string) {
	harness.WaitUntil(c.t, "office 1 has saved", func() bool { return os.WriteFile(c.getDocumentPath(1), []byte(text), 0) == nil })
	c.WaitCommitted()
	c.waitForReconnect()
}

func (c cachingClient) waitForReconnect() {
	harness.WaitUntil(c.t, "the client has reconnected", func() bool {
		_, isConnected := c.TryScript("stat -f /mnt")
		return isConnected
	})
}

// The client keeps the cache of a file that a program holds open across the reconnect.
func TestOpenAfterAReconnectReadsTheLatestCommit(t *testing.T) {
	t.Parallel()
	client, relay := startRelayedClient(t)
	closeConnection := func(cachingClient) { relay.CloseConnections() }
	runCase := func(name, redirection string, disconnect func(cachingClient), check func(t *testing.T, c cachingClient)) {
		t.Run(name, func(t *testing.T) {
			c := client.enterDirectory(t, "old text")
			defer c.RunScript("exec 3<&-")
			c.RunScript("exec 3" + redirection + "project/plan.dwg; dd bs=1 count=1 <&3")
			disconnect(c)
			check(t, c)
		})
	}
	const readThroughWriteOpen = "dd <>project/plan.dwg 2>/dev/null"
	const patchAndRead = "printf f 1<>project/plan.dwg; dd if=project/plan.dwg iflag=direct 2>/dev/null"
	expectCommit := func(script, expected string) func(*testing.T, cachingClient) {
		return func(t *testing.T, c cachingClient) {
			c.commitAndReconnect("new")
			require.Equal(t, expected, c.RunScript(script))
		}
	}

	runCase("write-open", "<", closeConnection, expectCommit(readThroughWriteOpen, "new"))
	runCase("second-write-open", "<>", closeConnection, expectCommit(readThroughWriteOpen, "new"))
	runCase("read-only-open", "<", closeConnection, expectCommit("cat project/plan.dwg", "new"))
	runCase("append", "<>", closeConnection, expectCommit("printf er >>project/plan.dwg; dd if=project/plan.dwg iflag=direct 2>/dev/null", "newer"))
	runCase("patch", "<", closeConnection, expectCommit(patchAndRead, "few"))
	// Samba's lease ends with the second handle, and the client's does not.
	runCase("commit-after-another-open", "<", closeConnection, func(t *testing.T, c cachingClient) {
		c.waitForReconnect()
		require.Equal(t, "old text", c.RunScript("dd if=project/plan.dwg iflag=direct 2>/dev/null"))
		expectCommit(readThroughWriteOpen, "new")(t, c)
	})
	runCase("unchanged-file", "<", closeConnection, func(t *testing.T, c cachingClient) {
		c.waitForReconnect()
		inodeNumber := c.RunScript("stat -c %i project/plan.dwg")
		require.Equal(t, "old text", c.RunScript(readThroughWriteOpen))
		require.Equal(t, inodeNumber, c.RunScript("stat -c %i project/plan.dwg"))
	})
	runCase("open-on-another-computer", "<", closeConnection, func(t *testing.T, c cachingClient) {
		reader, err := getAccount(c.Cluster, 0, "bob").connect(t).Open(c.directory + `\project\plan.dwg`)
		require.NoError(t, err)
		c.waitForReconnect()
		c.writeSharedFile(c.getDocumentPath(0), "new")
		output, isOpened := c.TryScript(readThroughWriteOpen)
		require.False(t, isOpened, output)
		require.NoError(t, reader.Close())
		harness.WaitUntil(t, "the write-open succeeds", func() bool {
			output, isOpened = c.TryScript(readThroughWriteOpen)
			return isOpened
		})
		require.Equal(t, "new", output)
	})
	runCase("closed-file", "<", func(c cachingClient) {
		c.RunScript("exec 3<&-")
		harness.WaitUntil(c.t, "the client has closed the document", func() bool { return !c.hasDocumentHandle() })
		c.waitForReconnect()
		closeConnection(c)
	}, func(t *testing.T, c cachingClient) {
		c.waitForReconnect()
		inodeNumber := c.RunScript("stat -c %i project/plan.dwg")
		expectCommit(readThroughWriteOpen+"; stat -c %i project/plan.dwg", "new"+inodeNumber)(t, c)
	})
	runCase("failover", "<", cachingClient.failOver, expectCommit(readThroughWriteOpen+"; "+patchAndRead, "newfew"))
}

// The client saves without having loaded the other office's commit.
func TestSaveFromACacheThatSurvivedAReconnectKeepsTheOtherCommit(t *testing.T) {
	t.Parallel()
	client, relay := startRelayedClient(t)

	const loadAndEdit = "cat <&3 >/tmp/buffer; echo edit >>/tmp/buffer; "
	for _, test := range []struct {
		name, redirection, script string
		isFailover                bool
	}{
		{"overwrite", "<", loadAndEdit + "cat /tmp/buffer >project/plan.dwg", false},
		{"in-place", "<>", loadAndEdit + "cat /tmp/buffer 1<>project/plan.dwg", false},
		{"rename", "<", loadAndEdit + "cp /tmp/buffer project/sav1.tmp; exec 3<&-; mv project/sav1.tmp project/plan.dwg", false},
		// The program changes one byte, and the client writes back the whole outdated page.
		{"patch-through-old-handle", "<>", "printf x >&3", false},
		{"in-place-after-failover", "<", loadAndEdit + "cat /tmp/buffer 1<>project/plan.dwg", true},
	} {
		t.Run(test.name, func(t *testing.T) {
			oldText := strings.Repeat("o", 1<<14)
			committedText := "committed " + test.name
			committedText += oldText[len(committedText):]
			c := client.enterDirectory(t, oldText)
			c.RunScript("exec 3" + test.redirection + "project/plan.dwg; cat project/plan.dwg >/dev/null")
			if test.isFailover {
				c.failOver()
			} else {
				relay.CloseConnections()
			}
			c.commitAndReconnect(committedText)
			c.RunScript(test.script + "; exec 3<&-")
			harness.WaitUntil(t, "office 1 has the client's save", func() bool {
				data, err := os.ReadFile(c.getDocumentPath(1))
				return err == nil && string(data) != committedText
			})
			c.WaitCommitted()
			require.True(t, slices.Contains(c.readConflictCopies(), committedText), "no copy has the commit; the head begins with %.40q", c.readDocument(1))
		})
	}
}
