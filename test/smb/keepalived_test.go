package smb

import (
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

	"leasefs/test/harness"
)

const virtualIP = "192.0.2.10"

// networkNamespace is the ID of a process that keeps a network namespace.
type networkNamespace int

// startContained runs script as the first process of new namespaces, so that all it starts ends with the test.
func startContained(t *testing.T, script string, arguments ...string) networkNamespace {
	command := exec.Command("bash", append([]string{"-ec", script, "bash"}, arguments...)...)
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWPID}
	_, err := command.StdinPipe() // the script ends by reading it
	require.NoError(t, err)
	var output strings.Builder
	command.Stdout, command.Stderr = &output, &output
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, command.Process.Kill())
		if _ = command.Wait(); t.Failed() { // it was killed
			t.Log(output.String())
		}
	})
	return networkNamespace(command.Process.Pid)
}

func (n networkNamespace) runScript(script string) (string, error) {
	output, err := exec.Command("nsenter", "--net", "--target", strconv.Itoa(int(n)), "bash", "-ec", script).CombinedOutput()
	return string(output), err
}

// TestVirtualIPFollowsServingFiler runs the shipped configuration for each filer of a real pair, in a
// network namespace of its own. The health check joins the cluster's namespace, where the filers listen.
func TestVirtualIPFollowsServingFiler(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Offices: 1})
	shipped, err := os.ReadFile(filepath.Join(harness.FindModuleRoot(), "packaging/keepalived.conf"))
	require.NoError(t, err)
	// keepalived runs a script only if no other user can write to any directory above it.
	directory, err := os.MkdirTemp("/run", "leasefs-test-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })

	lan, filers := startContained(t, "read"), map[string]networkNamespace{}
	setUp := "ip link add lan up type bridge; ip address add 192.0.2.100/24 dev lan"
	for index, name := range []string{"office0-a", "office0-b"} {
		checkPath, configPath := filepath.Join(directory, name), filepath.Join(directory, name+".conf")
		check := fmt.Sprintf("#!/bin/sh\nexec nsenter --net=/proc/%d/ns/net %s health --config %s\n", os.Getpid(), harness.BuildBinary(t), cluster.Node(name).Config)
		require.NoError(t, os.WriteFile(checkPath, []byte(check), 0o700))
		config := strings.Replace(string(shipped), "/usr/bin/leasefs health", checkPath, 1)
		require.NoError(t, os.WriteFile(configPath, []byte(config), 0o600))
		filers[name] = startContained(t, `until ip address add "$2" dev eth0 2>/dev/null; do sleep 0.05; done; ip link set eth0 up
			keepalived --dont-fork --log-console --no-syslog --vrrp --use-file "$1" --pid "$1.pid" --vrrp_pid "$1.vrrp" & read`,
			configPath, fmt.Sprintf("192.0.2.%d/24", index+1))
		setUp += fmt.Sprintf("; ip link add port%d up master lan type veth peer name eth0 address 02:00:00:00:00:0%[1]d netns %d", index+1, filers[name])
	}
	output, err := lan.runScript(setUp)
	require.NoError(t, err, output)

	waitForAddress := func(name string, others ...string) {
		start, hardwareAddress := time.Now(), map[string]string{"office0-a": "02:00:00:00:00:01", "office0-b": "02:00:00:00:00:02"}[name]
		harness.WaitUntil(t, name+" alone has the virtual IP, and the client reaches it", func() bool {
			for _, other := range others {
				if addresses, _ := filers[other].runScript("ip address"); strings.Contains(addresses, virtualIP+"/") {
					return false
				}
			}
			// Nothing listens there, so a refusal shows that the address answers.
			output, _ := lan.runScript("timeout 1 bash -c ': </dev/tcp/" + virtualIP + "/445' || ip neighbor show " + virtualIP)
			return strings.Contains(output, "Connection refused") && strings.Contains(output, hardwareAddress)
		})
		t.Logf("the client reached %s after %s", name, time.Since(start))
	}
	office := cluster.Office(0)
	waitForAddress(office.Primary, office.Standby)
	cluster.Kill(office.Primary)
	waitForAddress(office.Standby, office.Primary)
	cluster.StartNode(office.Primary)
	cluster.WaitPaired(0)
	waitForAddress(office.Standby, office.Primary)
	cluster.Pause(office.Standby)
	waitForAddress(office.Primary, office.Standby)
	cluster.Resume(office.Standby)
	cluster.WaitPaired(0)
	waitForAddress(office.Primary, office.Standby)
}
