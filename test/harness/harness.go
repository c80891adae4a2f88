// Package harness runs a local cluster of real processes and mounts for a test.
//
// Invariants: when the test ends, nothing of its cluster is running or mounted. A node that crashed or
// reported a data race fails the test. A failed test keeps the directory of the logs, and with
// LEASEFS_TEST_KEEP=1 the cluster's whole directory.
package harness

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/dev/devcluster"
)

// Timeout bounds every wait. It is long, because tests must pass on a slow, busy machine.
const Timeout = 2 * time.Minute

const logTailLineCount = 30

// Options describes a cluster. The defaults are smaller and faster than those of `leasefs dev up`.
type Options struct {
	Offices     int           // default 2
	Hubs        int           // default 3
	Shards      int           // default 4
	RTT         time.Duration // default 10 ms
	LinkRate    string        // default "1Gbit"
	LeaseTerm   time.Duration // default 30 minutes
	CacheSize   string
	ObjectStore string
	SMB         bool
	Executables map[string]string // by node name; see SetExecutable
	Flags       []string          // further flags of `leasefs dev up`
}

// Cluster is a running cluster. Its methods fail the test on any error. Offices are given by index.
type Cluster struct {
	Directory string
	// AllowCrashes is set by a test that expects a node to exit by itself.
	AllowCrashes bool

	t         testing.TB
	arguments []string
	exited    <-chan struct{}
}

// Start returns a cluster whose mounts serve and whose pairs are in sync.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	BuildBinary(t)
	AcquireSlot(t)
	directory, err := os.MkdirTemp("", "leasefs-test-")
	require.NoError(t, err)
	c := &Cluster{t: t, Directory: directory, arguments: append([]string{
		"dev", "up", "--directory", directory,
		"--offices", strconv.Itoa(cmp.Or(options.Offices, 2)),
		"--hubs", strconv.Itoa(cmp.Or(options.Hubs, 3)),
		"--shards", strconv.Itoa(cmp.Or(options.Shards, 4)),
		"--rtt", cmp.Or(options.RTT, 10*time.Millisecond).String(),
		"--link-rate", cmp.Or(options.LinkRate, "1Gbit"),
		"--lease-term", cmp.Or(options.LeaseTerm, 30*time.Minute).String(),
		"--cache-size", cmp.Or(options.CacheSize, "10GiB"),
		"--object-store", options.ObjectStore,
		"--smb=" + strconv.FormatBool(options.SMB),
	}, options.Flags...)}
	t.Cleanup(c.cleanUp)
	for node, path := range options.Executables {
		c.SetExecutable(node, path)
	}
	c.Up()
	return c
}

// ForTest returns a view of the cluster that fails the subtest t instead.
func (c *Cluster) ForTest(t testing.TB) *Cluster { return &Cluster{t: t, Directory: c.Directory} }

// Up starts the cluster again after Down.
func (c *Cluster) Up() {
	c.t.Helper()
	logPath := filepath.Join(c.Directory, "logs", "supervisor.log")
	require.NoError(c.t, os.MkdirAll(filepath.Dir(logPath), 0o755))
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(c.t, err)
	defer logFile.Close()
	supervisor := exec.Command(BuildBinary(c.t), c.arguments...)
	supervisor.Stderr = logFile
	exited := startChild(c.t, supervisor, syscall.SIGTERM)
	c.exited = exited
	WaitUntil(c.t, "the cluster serves", func() bool {
		select {
		case <-exited:
			require.FailNow(c.t, "leasefs dev up failed")
		default:
		}
		_, err := c.Try(devcluster.Request{Action: devcluster.ActionStatus})
		return err == nil
	})
}

// Down stops the cluster and keeps its data.
func (c *Cluster) Down() {
	c.t.Helper()
	require.NoError(c.t, devcluster.Down(context.Background(), c.Directory))
	<-c.exited
}

func (c *Cluster) cleanUp() {
	if response, err := c.Try(devcluster.Request{Action: devcluster.ActionStatus}); err == nil && !c.AllowCrashes {
		for _, node := range response.Status.Nodes {
			if node.State == devcluster.NodeCrashed {
				c.t.Error(node.ExitError)
			}
		}
	}
	logs := c.readLogs()
	if err := devcluster.Down(context.Background(), c.Directory); err != nil {
		c.t.Errorf("stop the cluster: %v", err)
	}
	for name, log := range c.readLogs() {
		for _, marker := range []string{"WARNING: DATA RACE", "\npanic: ", "\nfatal error: "} {
			if index := strings.Index("\n"+log, marker); index >= 0 {
				c.t.Errorf("%s:\n%.6000s", name, log[index:])
			}
		}
	}
	if c.t.Failed() {
		for name, log := range logs {
			lines := strings.Split(strings.TrimSpace(log), "\n")
			c.t.Logf("%s ends with:\n%s", name, strings.Join(lines[max(len(lines)-logTailLineCount, 0):], "\n"))
		}
		if os.Getenv("LEASEFS_TEST_KEEP") != "" {
			c.t.Logf("kept %s", c.Directory)
			return
		}
		if err := os.Rename(filepath.Join(c.Directory, "logs"), c.Directory+"-logs"); err == nil {
			c.t.Logf("kept %s-logs", c.Directory)
		}
	}
	if err := os.RemoveAll(c.Directory); err != nil {
		c.t.Errorf("remove the cluster's directory: %v", err)
	}
}

func (c *Cluster) readLogs() map[string]string {
	logs := make(map[string]string)
	entries, _ := os.ReadDir(filepath.Join(c.Directory, "logs"))
	for _, entry := range entries {
		if log, err := os.ReadFile(filepath.Join(c.Directory, "logs", entry.Name())); err == nil && filepath.Ext(entry.Name()) == ".log" {
			logs[entry.Name()] = string(log)
		}
	}
	return logs
}

// Try sends a request to the supervisor and returns its error.
func (c *Cluster) Try(request devcluster.Request) (*devcluster.Response, error) {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	return devcluster.Send(ctx, c.Directory, request)
}

// Send sends a request to the supervisor.
func (c *Cluster) Send(request devcluster.Request) *devcluster.Response {
	c.t.Helper()
	response, err := c.Try(request)
	require.NoError(c.t, err, "%s %s", request.Action, request.Target)
	return response
}

func (c *Cluster) sendAction(action devcluster.Action, target string) {
	c.t.Helper()
	c.Send(devcluster.Request{Action: action, Target: target})
}

// Path returns a path in an office's mount. It follows a failover.
func (c *Cluster) Path(office int, elements ...string) string {
	return filepath.Join(append([]string{c.Directory, "offices", devcluster.FormatOfficeName(office)}, elements...)...)
}

// Status returns what `leasefs dev status --json` prints.
func (c *Cluster) Status() *devcluster.Status {
	c.t.Helper()
	return c.Send(devcluster.Request{Action: devcluster.ActionStatus}).Status
}

// Office returns the status of one office.
func (c *Cluster) Office(office int) devcluster.OfficeStatus { return c.Status().Offices[office] }

// Node returns the status of one node.
func (c *Cluster) Node(name string) devcluster.NodeStatus {
	c.t.Helper()
	for _, node := range c.Status().Nodes {
		if node.Name == name {
			return node
		}
	}
	require.FailNow(c.t, "unknown node", name)
	return devcluster.NodeStatus{}
}

// Cut cuts an office's WAN link silently.
func (c *Cluster) Cut(office int) { c.CutPath(office, devcluster.CutWAN) }

// CutPath cuts one direction of the WAN link, or the LAN between the filers.
func (c *Cluster) CutPath(office int, cut devcluster.Cut) {
	c.Send(devcluster.Request{Action: devcluster.ActionCut, Target: devcluster.FormatOfficeName(office), Cut: cut})
}

// Heal ends all cuts of an office and waits up to 10 s for it to recover.
func (c *Cluster) Heal(office int) {
	c.Send(devcluster.Request{Action: devcluster.ActionHeal, Target: devcluster.FormatOfficeName(office), Cut: devcluster.CutAll})
}

// Kill ends a node with SIGKILL.
func (c *Cluster) Kill(node string) { c.sendAction(devcluster.ActionKill, node) }

// Pause freezes a node.
func (c *Cluster) Pause(node string) { c.sendAction(devcluster.ActionPause, node) }

// Resume wakes a node and waits up to 10 s for it to recover.
func (c *Cluster) Resume(node string) { c.sendAction(devcluster.ActionResume, node) }

// StartNode starts a node that was killed and waits up to 10 s for it to recover.
func (c *Cluster) StartNode(node string) { c.sendAction(devcluster.ActionStart, node) }

// Wipe kills a node and empties its disk.
func (c *Cluster) Wipe(node string) { c.sendAction(devcluster.ActionWipe, node) }

// WaitCommitted waits until every office that is not cut has committed its saves and sees the others'.
func (c *Cluster) WaitCommitted() {
	c.t.Helper()
	c.sendAction(devcluster.ActionWaitCommitted, "")
}

// WaitServing waits until a machine of the office has a quorum, as after a failover.
func (c *Cluster) WaitServing(office int) {
	c.t.Helper()
	WaitUntil(c.t, fmt.Sprintf("office%d serves with a quorum", office), func() bool {
		status := c.Office(office)
		return status.IsServing && status.Mode != "alone"
	})
}

// WaitPaired waits until the office's standby is in sync.
func (c *Cluster) WaitPaired(office int) {
	c.t.Helper()
	WaitUntil(c.t, fmt.Sprintf("office%d is paired", office), func() bool { return c.Office(office).IsPaired })
}

// Run runs the leasefs program and returns its standard output. The error includes its standard error.
func Run(t testing.TB, arguments ...string) (string, error) {
	t.Helper()
	return RunWithInput(t, nil, arguments...)
}

// RunWithInput is Run with input as the standard input.
func RunWithInput(t testing.TB, input []byte, arguments ...string) (string, error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, BuildBinary(t), arguments...)
	var stderr bytes.Buffer
	command.Stdin, command.Stderr = bytes.NewReader(input), &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("leasefs %s: %w: %s", strings.Join(arguments, " "), err, stderr.Bytes())
	}
	return string(output), err
}

// RunJSON runs the leasefs program with --json and decodes its output into result.
func RunJSON(t testing.TB, result any, arguments ...string) {
	t.Helper()
	output, err := Run(t, append(arguments, "--json")...)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal([]byte(output), result), output)
}

// WaitUntil polls isDone on the test's goroutine, and fails the test after Timeout.
func WaitUntil(t testing.TB, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !isDone(); time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timed out after %s waiting until %s", Timeout, description)
	}
}

// CreateMemoryDirectory returns a temporary directory on a tmpfs. An export ends by syncing its whole file
// system, which on a disk would wait for every other test's writes.
func CreateMemoryDirectory(t testing.TB) string {
	directory, err := os.MkdirTemp("/dev/shm", "leasefs-test-")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	return directory
}
