package smb

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"leasefs/internal/core/access/ntacl"
)

const (
	startTimeout = time.Minute
	stopTimeout  = 2 * time.Second
	pollInterval = 5 * time.Millisecond
	// joinedMarker exists in the state directory once the machine account has been created.
	joinedMarker = "joined"
	logTailBytes = 1000
)

// instance is one run of Samba's daemons.
type instance struct {
	config      *Config
	sandbox     *sandbox
	machineName string                    // the NetBIOS name; set before sessionID
	sessionID   atomic.Int64              // smbd's process ID, or -1 before it has started
	domain      atomic.Pointer[[3]uint32] // identifies the joined domain's SID
	exits       chan error                // has room for every daemon
	isEnding    atomic.Bool               // a daemon has exited, or stop has begun
	isServing   atomic.Bool               // the daemons have started
	sections    []section                 // in smb.conf; guarded by shareList.mutex
	daemons     sync.WaitGroup
	notifier    notifier
	helper      helperConnection
	grants      atomic.Pointer[grantTable] // nil until smbd has started, and if it grants no leases
}

func listDaemons(config *Config) []string {
	if config.Domain != nil {
		return []string{"winbindd", "smbd"}
	}
	return []string{"smbd"}
}

func newInstance(config *Config, sections []section) (*instance, error) {
	// Otherwise the health check could be answered by whatever has the port.
	listener, err := net.Listen("tcp", config.Address.String())
	if err != nil {
		return nil, err
	}
	listener.Close()
	started, err := startSandbox(config, sections)
	if err != nil {
		return nil, err
	}
	created := &instance{config: config, sandbox: started, sections: sections, exits: make(chan error, len(listDaemons(config)))}
	created.sessionID.Store(-1)
	created.helper.handles = semaphore.NewWeighted(maxHelperHandles)
	return created, nil
}

// startDaemons repeats the work of prepareStateDirectory if prepared is nil.
func (i *instance) startDaemons(ctx context.Context, prepared *instance) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if prepared == nil {
		if err := i.prepareState(ctx); err != nil {
			return err
		}
	} else {
		i.machineName = prepared.machineName
		i.domain.Store(prepared.domain.Load())
	}
	if i.config.Domain != nil {
		if err := i.startDaemon("winbindd"); err != nil {
			return err
		}
		err := i.waitUntilReady(ctx, func() error {
			_, err := i.sandbox.runCommand(exec.CommandContext(ctx, "wbinfo", "--ping"))
			return err
		})
		if err != nil {
			return err
		}
	}
	if err := i.startDaemon("smbd"); err != nil {
		return err
	}
	if err := i.waitUntilReady(ctx, func() error {
		_ = i.raiseListenBacklog() // returning clients must not displace this logon; an error is reported below
		return i.openShare(ctx)
	}); errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%w; the log of smbd ends with %q", err, i.readLogTail("smbd"))
	} else if err != nil {
		return err
	}
	if err := i.raiseListenBacklog(); err != nil {
		i.config.Logger.Warn("cannot raise the listen backlog of smbd, so many simultaneous logons will be slow", "error", err)
	}
	if !i.config.allowsCaching() {
		return nil
	}
	grants, err := openGrantTable(i.sandbox)
	i.grants.Store(grants)
	return err
}

func (i *instance) readLogTail(program string) []byte {
	log, _ := os.ReadFile(filepath.Join(i.config.StateDirectory, "log", "log."+program))
	return log[max(0, len(log)-logTailBytes):]
}

func (i *instance) loadMachineName(ctx context.Context) error {
	return i.sandbox.runInside(func() error {
		name, err := exec.CommandContext(ctx, "testparm", "--suppress-prompt", "--parameter-name", "netbios name", configPath).Output()
		if err != nil {
			return fmt.Errorf("read the NetBIOS name with testparm: %w", err)
		}
		i.machineName = string(bytes.TrimSpace(name))
		return nil
	})
}

// prepareState stores the machine's identity in the state directory, and loads it. It is idempotent.
func (i *instance) prepareState(ctx context.Context) error {
	localSID := fmt.Sprintf(domainSIDFormat, ntacl.LocalDomain[0], ntacl.LocalDomain[1], ntacl.LocalDomain[2])
	if _, err := i.sandbox.runCommand(exec.CommandContext(ctx, "net", "--configfile", configPath, "setlocalsid", localSID)); err != nil {
		return err
	}
	if err := i.loadMachineName(ctx); err != nil || i.config.Domain == nil {
		return err
	}
	if err := i.joinDomain(ctx); err != nil {
		return err
	}
	if err := i.loadDomainSID(ctx); err != nil {
		return err
	}
	return i.assignIDRange(ctx)
}

// prepareStateDirectory runs prepareState without a daemon, so that a takeover waits neither for that nor for a domain controller.
// The instance that it returns has ended.
func prepareStateDirectory(config Config) (*instance, error) {
	config.MountPoint = config.StateDirectory // nothing is mounted yet, and nothing is exported
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	started, err := startSandbox(&config, listSections(&config, nil, nil))
	if err != nil {
		return nil, err
	}
	defer started.stop()
	prepared := &instance{config: &config, sandbox: started}
	if err := prepared.prepareState(ctx); err != nil {
		return nil, err
	}
	return prepared, nil
}

// joinDomain creates the machine account once. Later starts need no domain controller.
func (i *instance) joinDomain(ctx context.Context) error {
	domain, markerPath := i.config.Domain, filepath.Join(i.config.StateDirectory, joinedMarker)
	if realm, err := os.ReadFile(markerPath); err == nil && string(realm) == domain.Realm {
		return nil
	}
	if domain.JoinUser == "" {
		return fmt.Errorf("this filer has not joined %s, and no join user is configured", domain.Realm)
	}
	command := exec.CommandContext(ctx, "net", "--configfile", configPath, "ads", "join", "--no-dns-updates", "--user", domain.JoinUser)
	command.Env = append(os.Environ(), "PASSWD="+domain.JoinPassword)
	if _, err := i.sandbox.runCommand(command); err != nil {
		return err
	}
	// An earlier domain would keep the first ID range.
	if err := os.RemoveAll(filepath.Join(i.config.StateDirectory, "state", "autorid.tdb")); err != nil {
		return err
	}
	return os.WriteFile(markerPath, []byte(domain.Realm), 0o600)
}

func (i *instance) loadDomainSID(ctx context.Context) error {
	output, err := i.sandbox.runCommand(exec.CommandContext(ctx, "net", "--configfile", configPath, "getdomainsid"))
	if err != nil {
		return err
	}
	var domain [3]uint32
	// The machine's own SID comes first.
	if _, err := fmt.Sscanf(string(output[max(bytes.LastIndex(output, []byte("S-1-5-21-")), 0):]), domainSIDFormat, &domain[0], &domain[1], &domain[2]); err != nil {
		return fmt.Errorf("find the domain's SID in %q: %w", output, err)
	}
	i.domain.Store(&domain)
	return nil
}

// assignIDRange must precede winbindd, which would allocate the first range for another purpose. It is idempotent.
func (i *instance) assignIDRange(ctx context.Context) error {
	domain := i.domain.Load()
	sid := fmt.Sprintf(domainSIDFormat, domain[0], domain[1], domain[2])
	ranges := fmt.Sprintf("minvalue:%d rangesize:%d maxranges:%d", ntacl.FirstDomainID, idRangeSize, idRangeCount)
	if _, err := i.sandbox.runCommand(exec.CommandContext(ctx, "net", "--configfile", configPath, "idmap", "set", "config", ranges)); err != nil {
		return err
	}
	_, err := i.sandbox.runCommand(exec.CommandContext(ctx, "net", "--configfile", configPath, "idmap", "set", "range", "0", sid))
	return err
}

func (i *instance) startDaemon(program string) error {
	command := exec.Command(program, "--foreground", "--no-process-group", "--configfile", configPath, "--log-basename", statePath+"/log")
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if program == "smbd" {
		command.Env = makePreloadEnvironment()
	}
	if err := i.sandbox.runInside(command.Start); err != nil {
		return err
	}
	if program == "smbd" {
		i.sessionID.Store(int64(command.Process.Pid))
	}
	i.daemons.Go(func() {
		_ = command.Wait() // ProcessState has the result
		i.isEnding.Store(true)
		i.exits <- fmt.Errorf("%s ended with %s, and its log with %q", program, command.ProcessState, i.readLogTail(program))
	})
	return nil
}

func (i *instance) waitUntilReady(ctx context.Context, checkReady func() error) error {
	for {
		err := checkReady()
		if err == nil {
			return nil
		}
		select {
		case err := <-i.exits:
			return err
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		case <-time.After(pollInterval):
		}
	}
}

// stop returns when the port is free, unless smbd is blocked in the kernel.
func (i *instance) stop() {
	i.isEnding.Store(true)
	i.notifier.close()
	i.sandbox.stop()
	if grants := i.grants.Swap(nil); grants != nil {
		go grants.close() // a read may be waiting for the lock of a process that has not ended yet
	}
	ended := make(chan struct{})
	go func() {
		i.daemons.Wait()
		close(ended)
	}()
	select {
	case <-ended:
	case <-time.After(stopTimeout):
	}
}
