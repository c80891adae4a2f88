// Package comparison holds the scenarios that compare leasefs with a plain disk, default Samba and rclone.
package comparison

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"leasefs/internal/dev/devcluster"
	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/workload"
)

// defaultSambaFormat takes the state directory, the port, and the name and path of the share.
// Apart from the signing and encryption that a filer uses, it sets only what a second smbd on a machine needs.
const defaultSambaFormat = `[global]
server signing = mandatory
smb ports = %[2]d
interfaces = 127.0.0.1
bind interfaces only = yes
disable netbios = yes
multicast dns register = no
load printers = no
private dir = %[1]s
lock directory = %[1]s
state directory = %[1]s
cache directory = %[1]s
pid directory = %[1]s
ncalrpc dir = %[1]s/ncalrpc
log file = %[1]s/log
[%[3]s]
path = %[4]s
read only = no
server smb encrypt = desired
`

// fileServer is a directory and, if the scenario uses SMB, its share.
type fileServer struct {
	name string
	*workload.Office
}

// serverComparison has one office, and a plain directory on the same disk that default Samba serves.
type serverComparison struct {
	*bench.Cluster
	plain, filer fileServer
}

func startComparison(ctx context.Context, e *bench.Environment) (*serverComparison, error) {
	return startComparisonAt(ctx, e, bench.TypicalRTT)
}

func startComparisonAt(ctx context.Context, e *bench.Environment, rtt time.Duration, otherRTTs ...time.Duration) (*serverComparison, error) {
	e.AddParameter("office", "%s, %s", rtt, bench.FormatRate(bench.OfficeBitsPerSecond))
	c, err := e.StartCluster(ctx, append([]time.Duration{rtt}, otherRTTs...))
	if err != nil {
		return nil, err
	}
	plain := &workload.Office{Mount: filepath.Join(e.Directory, "plain")}
	if err = os.Mkdir(plain.Mount, 0o777); err == nil && e.UsesSMB {
		plain.SMB, err = startDefaultSamba(ctx, e, plain.Mount)
	}
	comparison := &serverComparison{c, fileServer{"plain", plain}, fileServer{"leasefs", c.Offices[0]}}
	return comparison, errors.Join(err, c.SetLinkRate(ctx, bench.OfficeBitsPerSecond, c.Offices...))
}

func startDefaultSamba(ctx context.Context, e *bench.Environment, sharePath string) (*workload.SMBServer, error) {
	const accountName = "nobody"
	address, err := findFreeAddress()
	stateDirectory, password := filepath.Join(e.Directory, "samba"), rand.Text()
	configPath := filepath.Join(stateDirectory, "smb.conf")
	config := fmt.Appendf(nil, defaultSambaFormat, stateDirectory, address.Port(), devcluster.SMBShareName, sharePath)
	if err := errors.Join(err, os.Mkdir(stateDirectory, 0o755), os.WriteFile(configPath, config, 0o644)); err != nil {
		return nil, err
	}
	addAccount := exec.CommandContext(ctx, "smbpasswd", "-c", configPath, "-s", "-a", accountName)
	addAccount.Stdin = strings.NewReader(strings.Repeat(password+"\n", 2))
	if output, err := addAccount.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("smbpasswd: %w: %s", err, output)
	}
	daemon := exec.Command("smbd", "--foreground", "--no-process-group", "--configfile", configPath, "--log-basename", stateDirectory)
	daemon.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // it signals its process group when it ends
	if err := daemon.Start(); err != nil {
		return nil, err
	}
	e.AddCleanup(func() error {
		_, _ = daemon.Process.Signal(syscall.SIGTERM), daemon.Wait() // it exits with the signal
		return nil
	})
	server := e.AddSMBServer([]string{address.String()}, []string{accountName}, password)
	for deadline := time.Now().Add(peerStartTimeout); ; time.Sleep(50 * time.Millisecond) {
		if _, err := server.GetClient(0).Connect(); err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return server, err
		}
	}
}

// compareServers reports the duration that measure returns for each server, and their ratio.
func compareServers(e *bench.Environment, c *serverComparison, name, note string, measure func(fileServer) (time.Duration, error)) error {
	var durations []time.Duration
	for _, server := range []fileServer{c.plain, c.filer} {
		e.LogProgress("%s, %s", name, server.name)
		duration, err := measure(server)
		if err != nil {
			return fmt.Errorf("%s, %s: %w", name, server.name, err)
		}
		durations = append(durations, duration)
	}
	addRatio(e, name, durations[1], durations[0], note)
	return nil
}

func addRatio(e *bench.Environment, name string, filerTime, plainTime time.Duration, note string) {
	e.AddMetric(name, float64(filerTime)/float64(plainTime), "times slower",
		fmt.Sprintf("%s against %s; %s", filerTime.Round(time.Microsecond), plainTime.Round(time.Microsecond), note))
}

// drainQuickly commits the filer's saves over a fast link, so that they do not load the next measurement.
func (c *serverComparison) drainQuickly(ctx context.Context) error {
	return errors.Join(c.SetLinkRate(ctx, bench.SetupBitsPerSecond, c.Offices...), c.WaitCommitted(ctx), c.SetLinkRate(ctx, bench.OfficeBitsPerSecond, c.Offices...))
}

// connectClients logs the first clientCount users on.
func connectClients(ctx context.Context, s *workload.SMBServer, clientCount int) error {
	return bench.RunForIndexes(ctx, clientCount, 8, func(index int) error {
		_, err := s.GetClient(index).Connect()
		return err
	})
}
