package cli

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"leasefs/internal/admin"
	"leasefs/test/harness"
)

func (d *deployment) startAll() {
	for _, name := range []string{"hub0", "hub1", "hub2", "leeds-a", "leeds-b"} {
		if name != "hub0" {
			d.join(name)
		}
		if address, found := d.addresses[name+"-metrics"]; found {
			d.prependSetting(name, `metrics_listen = "`+address+`"`)
		}
		d.start(name)
	}
}

func TestEnrollAndWatch(t *testing.T) {
	d := newDeployment(t)
	d.startAll()
	require.Equal(t, "leeds-a", d.waitForPrimary())
	writeFile(t, d.getPath("leeds-a", "mount", "plan"), "one")
	d.run("drain", d.getConfigFlag("leeds-a"))
	require.Regexp(t, "shard_count = 2\n#.*\nlease_term = '20m0s'", d.run("config", "check", d.getConfigFlag("hub2")))
	require.Regexp(t, `msg="administrative action" .*method=drain uid=\d+ `, readFile(t, d.getPath("leeds-a.log")))
	require.Equal(t, "leeds-a serves office leeds as primary\n", d.run("health", d.getConfigFlag("leeds-a")))
	d.requireFailure("leeds-b does not serve", "health", d.getConfigFlag("leeds-b"))

	metrics := d.scrape("hub0") + d.scrape("leeds-a")
	require.Contains(t, metrics, `leasefs_edge_paired{node="leeds-a",office="leeds"} 1`)
	require.Contains(t, metrics, `leasefs_edge_uncommitted_changes{node="leeds-a",office="leeds"} 0`)
	alertRules := readFile(t, filepath.Join(harness.FindModuleRoot(), "packaging", "alerts.yml"))
	dashboard := readFile(t, filepath.Join(harness.FindModuleRoot(), "packaging", "grafana.json"))
	for _, name := range regexp.MustCompile(`leasefs_\w+`).FindAllString(alertRules+dashboard, -1) {
		require.Contains(t, metrics, "\n"+name+"{", "a metric of the alert rules or the dashboard")
	}
	ordinaryUser := d.asUser(61001)
	ordinaryUser.requireFailure("needs root", "token", "create", "hub1", d.getConfigFlag("hub0"))
	ordinaryUser.requireFailure("needs root", "revoke", "hub1", d.getConfigFlag("hub0"))
}

func TestRestartAndReplaceNodes(t *testing.T) {
	d := newDeployment(t)
	d.startAll()
	writeFile(t, d.getPath(d.waitForPrimary(), "mount", "plan"), "one")

	for _, name := range []string{"hub0", "hub1", "hub2"} {
		d.stop(name)
		d.start(name)
		d.waitForStatus(name, "is ready", func(status *admin.Status) bool { return status.Hub.IsReady })
	}

	// A primary that is killed leaves a dead mount, and one that is stopped has files open.
	for _, end := range []func(string){d.kill, d.stop} {
		primary := d.waitForPrimary()
		saveText(t, openForWriting(t, d.getPath(primary, "mount", "plan")), "saved on "+primary)
		end(primary)
		d.start(primary)
		require.Equal(t, "saved on "+primary, readFile(t, d.getPath(d.waitForPrimary(), "mount", "plan")))
	}

	// A revoked filer is shut out while it still runs, and a replacement with an empty disk takes its name.
	survivor := d.waitForPrimary()
	lost := partners[survivor]
	d.run("revoke", lost, "--office", "leeds", d.getConfigFlag("hub1"))
	d.waitForWriteThrough(survivor)
	writeFile(t, d.getPath(survivor, "mount", "new"), "two")
	d.stop(lost)
	require.NoError(t, os.RemoveAll(d.getPath(lost)))
	d.join(lost)
	d.start(lost)
	require.Equal(t, survivor, d.waitForPrimary())
	d.stop(survivor)
	d.waitForWriteThrough(lost)
	require.Equal(t, "two", readFile(t, d.getPath(lost, "mount", "new")))
}

func TestEnrollmentErrors(t *testing.T) {
	d := newDeployment(t)
	d.requireFailure("no answer from the node", "token", "create", "hub1", d.getConfigFlag("hub0"))
	d.start("hub0")
	require.Contains(t, d.run("status", d.getConfigFlag("hub0")), "unreachable: hub1, hub2")
	d.requireFailure("exists already", "hub", "init", d.getConfigFlag("hub0"), "--name", "x", "--hub", "x=x:1", "--object-store", "x")
	d.requireFailure("is not a hub node", "token", "create", "leeds-a", d.getConfigFlag("hub0"))
	d.requireFailure("a token starts with", "join", d.getConfigFlag("leeds-a"))

	withToken, joinArguments := d.withToken("leeds-a"), append(d.listNodeFlags("leeds-a"), "join")
	withToken.requireFailure("a filer needs NAME=HOST:PORT", "join", d.getConfigFlag("leeds-a"))
	withToken.requireFailure(`"nowhere" is not HOST:PORT`, append(joinArguments, "--partner=b=nowhere")...)
	withToken.requireFailure(`the token is for edge node "leeds-a"`, "join", d.getConfigFlag("hub0"))
	withToken.run(joinArguments...)
	withToken.requireFailure("already been used", "join", d.getConfigFlag("leeds-a"))
	d.withToken("leeds-a").run("join", d.getConfigFlag("leeds-a"))
	require.NotContains(t, readFile(t, d.getPath("hub0.log")), "leasefs-token-")
}

func TestStartupErrorsLeaveNothing(t *testing.T) {
	d := newDeployment(t)
	d.start("hub0")
	d.join("leeds-a")
	d.join("leeds-b")
	d.requireFailure("is in use by another process", "hub", d.getConfigFlag("hub0"))
	d.run("status", d.getConfigFlag("hub0"))

	// leeds-b would be the standby, which must check as much as a primary.
	path := d.getPath("leeds-b", "leasefs.toml")
	validText := readFile(t, path)
	requireFailure := func(expectedMessage, text string, arguments ...string) {
		t.Helper()
		writeFile(t, path, text)
		d.requireFailure(expectedMessage, append([]string{"edge", d.getConfigFlag("leeds-b")}, arguments...)...)
		d.requireNothingLeft("leeds-b")
	}
	requireFailure("unknown flag: --mount", validText, "--mount")
	requireFailure(`leasefs.toml:3: unknown key "cache"`, "\r\n\r\ncache = 1\r\n"+validText)
	requireFailure("address already in use", strings.Replace(validText, d.addresses["leeds-b"], d.addresses["hub0"], 1))
	requireFailure("metrics_listen: open port", "metrics_listen = '"+d.addresses["hub0"]+"'\n"+validText)
	requireFailure("smb.listen: listen tcp", validText+"[smb]\nlisten = '"+d.addresses["hub0"]+"'\ndomain = {realm = 'r', workgroup = 'w', groups = ['g']}")
	writeFile(t, d.getPath("console.key"), "")
	requireFailure("expected 0600", validText+"[console]\nlisten = '"+d.addresses["hub5"]+"'\ncertificate_file = 'console.crt'\nkey_file = '../console.key'")
	requireFailure("another process listens there", "admin_socket = '../hub0/data/admin.sock'\n"+validText)
	requireFailure(`is for edge node "leeds-a"`, "credentials_directory = '../leeds-a/credentials'\n"+validText)
	requireFailure("leasefs.toml", strings.Replace(validText, "leeds-b/mount", "leeds-b/leasefs.toml/mount", 1))
	d.stop("hub0")
	requireFailure(`belongs to hub node "hub0"`, strings.Replace(validText, "leeds-b/data", "hub0/data", 1))

	listener, err := net.Listen("tcp", d.addresses["leeds-b"])
	require.NoError(t, err, "the port is free again")
	require.NoError(t, listener.Close())
}

func TestMissingFUSEDevice(t *testing.T) {
	d := newDeployment(t)
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	d.start("hub0")
	d.join("leeds-b")
	edge := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-c", `mount -t tmpfs none /dev && exec "$@"`, "sh",
		harness.BuildBinary(t), "edge", d.getConfigFlag("leeds-b"))
	output, err := edge.CombinedOutput()
	require.EqualError(t, err, "exit status 1")
	require.Contains(t, string(output), "/dev/fuse")
	d.requireNothingLeft("leeds-b")
}

func TestForeignUnmountAndCorruptMetadata(t *testing.T) {
	d := newDeployment(t)
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	d.startAll()
	primary := d.waitForPrimary()
	writeFile(t, d.getPath(primary, "mount", "plan"), "one")

	// A copy of the parent's mount, without its submounts, reaches the bare mount point.
	parent, err := unix.OpenTree(unix.AT_FDCWD, d.getPath(primary), unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	require.NoError(t, err)
	writeFile(t, fmt.Sprintf("/proc/self/fd/%d/mount/stray", parent), "local")
	require.NoError(t, unix.Close(parent))
	require.NoError(t, unix.Unmount(d.getPath(primary, "mount"), unix.MNT_DETACH))
	harness.WaitUntil(t, "a filer mounts again", func() bool {
		_, err := os.Stat(d.getPath(d.waitForPrimary(), "mount", "plan"))
		return err == nil
	})
	d.stop(primary)
	strayPaths, err := filepath.Glob(d.getPath(primary, "mount.unmounted-*", "stray"))
	require.NoError(t, err)
	require.Len(t, strayPaths, 1)

	manifestPaths, err := filepath.Glob(d.getPath(primary, "data", "metadata", "MANIFEST-*"))
	require.NoError(t, err)
	for _, path := range manifestPaths {
		writeFile(t, path, strings.Repeat("corrupt", 10_000))
	}
	d.start(primary)
	require.Contains(t, readFile(t, d.getPath(primary+".log")), "metadata is corrupt")
	d.waitForPrimary()
	d.stop(partners[primary])
	d.waitForWriteThrough(primary)
	require.Equal(t, "one", readFile(t, d.getPath(primary, "mount", "plan")))
}

// TestUpgradeUnderLoad stops each node with SIGTERM while files are being saved.
func TestUpgradeUnderLoad(t *testing.T) {
	d := newDeployment(t)
	d.startAll()
	require.NoError(t, os.Mkdir(d.getPath(d.waitForPrimary(), "mount", "project"), 0o755))
	writeFile(t, d.getPath(d.waitForPrimary(), "mount", "project", "first"), "makes the directory durable")
	const writerCount = 4
	var savedCounts [writerCount]atomic.Int64
	getPath := func(machine string, writer int, sequence int64) string {
		return d.getPath(machine, "mount", "project", fmt.Sprintf("file-%d-%d", writer, sequence))
	}
	generateText := func(writer int, sequence int64) string { return strings.Repeat(fmt.Sprintln(writer, sequence), 10_000) }
	ctx, stopWriters := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopWriters()
	for writer := range writerCount {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				for machine := range partners {
					sequence := savedCounts[writer].Load()
					if os.WriteFile(getPath(machine, writer, sequence), []byte(generateText(writer, sequence)), 0o644) == nil {
						savedCounts[writer].Add(1)
					}
				}
			}
		})
	}
	for _, name := range []string{"hub0", "hub1", "hub2", "leeds-b", "leeds-a", "leeds-b"} {
		d.stop(name)
		d.start(name)
		d.waitForStatus(name, "is ready", func(status *admin.Status) bool { return status.Hub == nil || status.Hub.IsReady })
		d.waitForPrimary()
		savedCount := savedCounts[0].Load()
		harness.WaitUntil(t, "saves resume", func() bool { return savedCounts[0].Load() > savedCount+1 })
	}
	stopWriters()
	writers.Wait()
	primary := d.waitForPrimary()
	d.run("drain", d.getConfigFlag(primary))
	for writer := range writerCount {
		for sequence := range savedCounts[writer].Load() {
			path := getPath(primary, writer, sequence)
			require.True(t, readFile(t, path) == generateText(writer, sequence), "content of %s", path)
		}
	}
}

func TestForeignUnmountIsNoticedWhileTheMountHasAReference(t *testing.T) {
	d := newDeployment(t)
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	d.startAll()
	primary := d.waitForPrimary()
	path := d.getPath(primary, "mount", "plan")
	writeFile(t, path, "one")
	directory, err := os.Open(d.getPath(primary, "mount"))
	require.NoError(t, err)
	defer directory.Close()
	require.NoError(t, unix.Unmount(d.getPath(primary, "mount"), unix.MNT_DETACH))
	harness.WaitUntil(t, "the filer mounts again", func() bool {
		_, err := os.Stat(path)
		return err == nil
	})
	writeFile(t, path, "two")
	require.NoError(t, directory.Close())
	require.Equal(t, "two", readFile(t, path))
}

// The kernel sends RELEASE after close(2) has returned, and discards it if the connection ends first.
func TestForeignUnmountBeforeReleaseKeepsClosedFiles(t *testing.T) {
	d := newDeployment(t)
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	d.startAll()
	primary := d.waitForPrimary()
	getPath := func(name string) string { return d.getPath(primary, "mount", name) }
	// The close of a duplicate sends FLUSH without RELEASE.
	writeAndFlush := func(name, text string) *os.File {
		file, err := os.Create(getPath(name))
		require.NoError(t, err)
		t.Cleanup(func() { file.Close() })
		_, err = file.WriteString(text)
		require.NoError(t, err)
		duplicate, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
		require.NoError(t, err)
		require.NoError(t, unix.Close(duplicate))
		return file
	}
	func() {
		// The child process of a parallel test would flush the descriptors at its execve(2).
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
		for _, name := range []string{"overwritten", "truncated", "continued"} {
			file := writeAndFlush(name, "old")
			require.NoError(t, file.Sync())
			require.NoError(t, file.Close())
		}
		writeAndFlush("created", "new")
		writeAndFlush("empty", "")
		writeAndFlush("overwritten", "new")
		writeAndFlush("truncated", "")
		_, err := writeAndFlush("continued", "first part").WriteString("second part")
		require.NoError(t, err)
		require.NoError(t, unix.Unmount(getPath(""), unix.MNT_FORCE|unix.MNT_DETACH))
	}()
	harness.WaitUntil(t, "the filer mounts again", func() bool {
		return strings.Count(readFile(t, d.getPath(primary+".log")), "msg=mounted") > 1
	})
	for name, expectedText := range map[string]string{"created": "new", "empty": "", "overwritten": "new", "truncated": "old", "continued": "old"} {
		require.Equal(t, expectedText, readFile(t, getPath(name)), name)
	}
}
