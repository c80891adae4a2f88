package smb

import (
	"fmt"
	"net/netip"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/dev/wanem"
	"leasefs/test/harness"
)

const halfSaveBytes = 1 << 20

// summarizeFile counts the bytes of the old version, of the new version and of neither.
func summarizeFile(t *testing.T, path string) string {
	data, err := os.ReadFile(path)
	if os.IsNotExist(err) {
		return "absent"
	}
	require.NoError(t, err)
	oldCount, newCount := strings.Count(string(data), "o"), strings.Count(string(data), "n")
	return fmt.Sprintf("old=%d new=%d other=%d", oldCount, newCount, len(data)-oldCount-newCount)
}

// Linux's SMB client reconnects, reopens the file and writes the second half without telling the program.
func TestLinuxClientInterruptedInMidSave(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	alice, loopback := getAccount(cluster, 0, "alice"), netip.MustParseAddr("127.0.0.1")
	relay := wanem.NewLink(wanem.Conditions{})
	t.Cleanup(relay.Close)
	relayAddress, err := relay.ForwardToCurrent(netip.AddrPortFrom(loopback, 0), func() netip.AddrPort { return netip.AddrPortFrom(loopback, alice.port) })
	require.NoError(t, err)
	guest := harness.StartGuest(t)
	alice.connect(t)
	guest.MountShare("/mnt", relayAddress.Port(), alice.user, alice.password)
	guest.RunScript(fmt.Sprintf(`head -c %d /dev/zero | tr '\0' n >/tmp/half && mkfifo /tmp/input`, halfSaveBytes))
	newVersion := fmt.Sprintf("old=0 new=%d other=0", 2*halfSaveBytes)

	for _, fault := range []string{"disconnect", "failover"} {
		for _, save := range []struct{ name, writtenName, conversions string }{
			{"overwrite", "plan.dwg", "fsync"}, {"in-place", "plan.dwg", "notrunc"}, {"new-file", "plan.dwg", "fsync"}, {"rename", "sav1.tmp", "fsync"},
		} {
			directory := fault + "-" + save.name
			t.Run(directory, func(t *testing.T) {
				cluster, guest := cluster.ForTest(t), guest.ForTest(t)
				guest.RunScript(fmt.Sprintf("mkdir /mnt/%s && cd /mnt/%[1]s", directory))
				headPath := cluster.Path(1, directory, "plan.dwg")
				if save.name != "new-file" {
					guest.RunScript("cat /tmp/half /tmp/half | tr n o | dd of=plan.dwg bs=1M iflag=fullblock")
					// The client can send the close that publishes this version after dd has exited.
					harness.WaitUntil(t, "the other office has the old version", func() bool {
						return summarizeFile(t, headPath) == fmt.Sprintf("old=%d new=0 other=0", 2*halfSaveBytes)
					})
				}
				cluster.WaitCommitted()
				cluster.WaitPaired(0)
				expectedHeads := []string{summarizeFile(t, headPath)}
				if save.name == "new-file" {
					expectedHeads = append(expectedHeads, "old=0 new=0 other=0") // the client flushes a file when it truncates it
				}

				guest.RunScript(fmt.Sprintf("dd if=/tmp/input of=%s bs=64k iflag=fullblock conv=%s 2>/tmp/errors & exec 3>/tmp/input; cat /tmp/half >&3",
					save.writtenName, save.conversions))
				// sync sends the client's dirty pages, and no SMB flush.
				harness.WaitUntil(t, "the filer has the first half", func() bool {
					guest.RunScript("sync")
					return strings.Contains(summarizeFile(t, cluster.Path(0, directory, save.writtenName)), fmt.Sprintf(" new=%d ", halfSaveBytes))
				})
				if fault == "disconnect" {
					relay.CloseConnections()
				} else {
					primary := cluster.Office(0).Primary
					cluster.Kill(primary)
					cluster.WaitServing(0)
					defer cluster.StartNode(primary)
				}
				harness.WaitUntil(t, "the client has reconnected", func() bool {
					_, isConnected := guest.TryScript("stat -f /mnt")
					return isConnected
				})
				output, isSaved := guest.TryScript("cat /tmp/half >&3; exec 3>&-; wait $! || ! cat /tmp/errors")
				if save.writtenName != "plan.dwg" {
					_, isRenamed := guest.TryScript("mv sav1.tmp plan.dwg") // even after an error
					isSaved = isSaved && isRenamed
				}
				t.Logf("isSaved=%t: %s", isSaved, output)
				cluster.WaitCommitted()
				if isSaved {
					expectedHeads = []string{newVersion}
				}
				require.Contains(t, expectedHeads, summarizeFile(t, headPath))

				// Linux repeats a write-back error that only close(2) has reported at the file's next fsync.
				if !isSaved && save.conversions != "fsync" {
					guest.TryScript("sync plan.dwg")
				}
				guest.RunScript("cat /tmp/half /tmp/half | dd of=plan.dwg bs=1M iflag=fullblock conv=fsync")
				cluster.WaitCommitted()
				require.Equal(t, newVersion, summarizeFile(t, headPath))
			})
		}
	}
}
