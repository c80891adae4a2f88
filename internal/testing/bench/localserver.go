package bench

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
	*office
}

// serverComparison has an office at typicalRTT, and a plain directory on the same disk that default Samba serves.
type serverComparison struct {
	*cluster
	plain, filer fileServer
}

func (e *environment) startComparison(ctx context.Context) (*serverComparison, error) {
	e.addParameter("office", "%s, %s", typicalRTT, formatRate(officeBitsPerSecond))
	c, err := e.startCluster(ctx, []time.Duration{typicalRTT})
	if err != nil {
		return nil, err
	}
	plain := &office{mount: filepath.Join(e.directory, "plain")}
	if err = os.Mkdir(plain.mount, 0o777); err == nil && e.UsesSMB {
		plain.smb, err = e.startDefaultSamba(ctx, plain.mount)
	}
	comparison := &serverComparison{c, fileServer{"plain", plain}, fileServer{"leasefs", c.offices[0]}}
	return comparison, errors.Join(err, c.setLinkRate(ctx, officeBitsPerSecond, c.offices...))
}

func (e *environment) startDefaultSamba(ctx context.Context, sharePath string) (*smbServer, error) {
	const accountName = "nobody"
	address, err := findFreeAddress()
	stateDirectory, password := filepath.Join(e.directory, "samba"), rand.Text()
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
	e.cleanups = append(e.cleanups, func() error {
		_, _ = daemon.Process.Signal(syscall.SIGTERM), daemon.Wait() // it exits with the signal
		return nil
	})
	server := e.addSMBServer([]string{address.String()}, []string{accountName}, password)
	for deadline := time.Now().Add(peerStartTimeout); ; time.Sleep(50 * time.Millisecond) {
		if _, err := server.getClient(0).connect(); err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return server, err
		}
	}
}

// compareServers reports the duration that measure returns for each server, and their ratio.
func (e *environment) compareServers(c *serverComparison, name, note string, measure func(fileServer) (time.Duration, error)) error {
	var durations []time.Duration
	for _, server := range []fileServer{c.plain, c.filer} {
		e.logProgress("%s, %s", name, server.name)
		duration, err := measure(server)
		if err != nil {
			return fmt.Errorf("%s, %s: %w", name, server.name, err)
		}
		durations = append(durations, duration)
	}
	e.addMetric(name, float64(durations[1])/float64(durations[0]), "times slower",
		fmt.Sprintf("%s against %s; %s", durations[1].Round(time.Microsecond), durations[0].Round(time.Microsecond), note))
	return nil
}

// drainQuickly commits the filer's saves over a fast link, so that they do not load the next measurement.
func (c *serverComparison) drainQuickly(ctx context.Context) error {
	return errors.Join(c.setLinkRate(ctx, setupBitsPerSecond, c.offices...), c.waitCommitted(ctx), c.setLinkRate(ctx, officeBitsPerSecond, c.offices...))
}

// runForIndexes is runForEach for the indexes below count.
func runForIndexes(ctx context.Context, count, concurrency int, work func(index int) error) error {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return runForEach(ctx, indexes, concurrency, work)
}

// connectClients logs the first clientCount users on.
func (s *smbServer) connectClients(ctx context.Context, clientCount int) error {
	return runForIndexes(ctx, clientCount, 8, func(index int) error {
		_, err := s.getClient(index).connect()
		return err
	})
}
