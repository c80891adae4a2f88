package smb

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

// startCalc returns a function that applies one command of testdata/calc.py and returns the reply.
func startCalc(t *testing.T) func(command ...string) string {
	// Debian installs the UNO module for its own Python only.
	process := exec.Command("/usr/bin/python3", "testdata/calc.py", t.TempDir())
	process.Stderr = os.Stderr
	input, err := process.StdinPipe()
	require.NoError(t, err)
	output, err := process.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	t.Cleanup(func() {
		input.Close()
		require.NoError(t, process.Wait())
	})
	replies := bufio.NewReader(output)
	return func(command ...string) string {
		t.Helper()
		require.NoError(t, json.NewEncoder(input).Encode(command))
		reply, err := replies.ReadString('\n')
		require.NoError(t, err, "%q", command)
		return strings.TrimSpace(reply)
	}
}

// TestLibreOfficeThroughLinkDrop edits on the mounts, because Linux needs a kernel module to use a share
// as a directory.
func TestLibreOfficeThroughLinkDrop(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{LeaseTerm: shortLeaseTerm})
	alice, bob := startCalc(t), startCalc(t)
	alice("create", cluster.Path(0, sheet), "Calc MS Excel 2007 XML")
	alice("set", "A1", "original")
	alice("save")
	alice("close")
	require.Equal(t, "writable", alice("open", cluster.Path(0, sheet)))
	cluster.WaitCommitted()
	require.Equal(t, "read-only", bob("open", cluster.Path(1, sheet)))
	require.Equal(t, "original", bob("get", "A1"))
	bob("close")

	cluster.Cut(0)
	share := getAccount(cluster, 1, "bob").connect(t)
	harness.WaitUntil(t, "Alice's lease has run out", func() bool {
		// LibreOffice asks whether to ignore the other user's owner file, which a script can answer only by removing it.
		return os.Remove(cluster.Path(1, sheetLock)) == nil
	})
	harness.WaitUntil(t, "Bob may edit", func() bool {
		if bob("open", cluster.Path(1, sheet)) == "writable" {
			return true
		}
		bob("close")
		return false
	})
	bob("set", "C1", "bob")
	bob("save")
	bob("close")
	alice("set", "B1", "alice offline")
	alice("save")
	cluster.Heal(0)
	alice("set", "B2", "alice online")
	alice("save")
	alice("close")
	cluster.WaitCommitted()

	copies := share.listConflictCopies("")
	require.Len(t, copies, 1)
	require.Len(t, share.listNames(""), 2)
	for name, expected := range map[string]string{sheet: "original|||bob", copies[0]: "original|alice offline|alice online|"} {
		for office, calc := range []func(...string) string{alice, bob} {
			require.NotEqual(t, "failed", calc("open", cluster.Path(office, name)))
			require.Equal(t, expected, calc("get", "A1", "B1", "B2", "C1"), name)
			calc("close")
		}
	}
}
