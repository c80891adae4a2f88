package devcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"leasefs/internal/admin"
	"leasefs/internal/core/channel"
	"leasefs/internal/frontend/fuse"
	"leasefs/internal/net/pki"
)

// NodeState is the state of a node's process.
type NodeState string

// The states of a node.
const (
	NodeRunning NodeState = "running"
	NodePaused  NodeState = "paused"
	NodeStopped NodeState = "stopped"
	NodeCrashed NodeState = "crashed" // it exited although the supervisor did not end it
	NodeRemote  NodeState = "remote"  // another machine's supervisor runs it
)

const (
	stopTimeout      = 8 * time.Second
	statusTimeout    = 2 * time.Second
	fastPollInterval = 25 * time.Millisecond
	idlePollInterval = time.Second
	// quietPollInterval applies to a primary after quietDelay without a fault. Its standby's report shows a failover.
	quietPollInterval = 10 * time.Second
	quietDelay        = time.Minute
)

// node is one hub node or filer.
type node struct {
	cluster    *Cluster
	name       string
	role       pki.Role
	office     *office // nil for a hub node
	mountPoint string  // empty for a hub node
	isRemote   bool
	admin      *admin.Client
	pollNow    chan struct{}

	// operationMutex serializes the operations on the process. It is acquired before Cluster.mutex.
	operationMutex sync.Mutex

	// Cluster.mutex guards the fields below.
	state     NodeState
	processID int
	exited    chan struct{} // closed once the process has ended and its mount is gone
	exitError string
	report    *admin.Status // the answer to the last poll; nil if there was none
	// changeTime is when a fault last affected the node. A poll sent earlier describes the past.
	changeTime, reportTime time.Time
}

func (c *Cluster) addNode(name string, role pki.Role) *node {
	n := &node{cluster: c, name: name, role: role, state: NodeStopped, pollNow: make(chan struct{}, 1)}
	if n.isRemote = c.options.Placement.isRemote(name); n.isRemote {
		n.state = NodeRemote
	}
	n.admin = admin.NewClient(n.getPath("admin.sock"))
	c.nodes = append(c.nodes, n)
	return n
}

func (n *node) getPath(name string) string { return n.cluster.layout.join("nodes", n.name, name) }

func (n *node) isAliveLocked() bool { return n.state == NodeRunning || n.state == NodePaused }

// setStateLocked also forgets the node's report and moves its office's symlink away if necessary.
func (n *node) setStateLocked(state NodeState) {
	n.state, n.report = state, nil
	n.markChangedLocked()
	if n.office != nil {
		n.office.markChangedLocked()
		n.office.choosePrimaryLocked()
	}
}

func (n *node) markChangedLocked() {
	n.changeTime = time.Now()
	channel.Notify(n.pollNow)
}

// getFreshReportLocked returns the node's report if it was made after the last fault.
func (n *node) getFreshReportLocked() *admin.Status {
	if n.reportTime.Before(n.changeTime) {
		return nil
	}
	return n.report
}

// start starts the process unless it is alive.
func (n *node) start() error {
	n.operationMutex.Lock()
	defer n.operationMutex.Unlock()
	c := n.cluster
	c.mutex.Lock()
	isAlive, previousExited, isStopping := n.isAliveLocked(), n.exited, c.isStopping
	c.mutex.Unlock()
	if isStopping {
		return errors.New("the cluster is stopping")
	}
	if isAlive {
		return nil
	}
	if previousExited != nil {
		<-previousExited
	}
	logFile, err := os.OpenFile(c.layout.logPath(n.name), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	executable := n.getPath("leasefs")
	if _, err := os.Lstat(executable); err != nil {
		executable = c.layout.executablePath()
	}
	command := exec.Command(executable, string(n.role), "--config", n.getPath("leasefs.toml"))
	command.Dir, command.Stdout, command.Stderr = "/", logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if cpuCount := runtime.NumCPU(); len(c.nodes) > cpuCount {
		// Threads that only compete for cores cost memory and scheduling. A later duplicate takes precedence.
		command.Env = append([]string{fmt.Sprintf("GOMAXPROCS=%d", min(cpuCount, max(2, 16*cpuCount/len(c.nodes))))}, os.Environ()...)
	}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", n.name, err)
	}
	exited := make(chan struct{})
	c.mutex.Lock()
	n.processID, n.exited, n.exitError = command.Process.Pid, exited, ""
	n.setStateLocked(NodeRunning)
	c.mutex.Unlock()

	ctx, cancel := context.WithCancel(context.Background())
	c.goroutines.Go(func() { n.pollStatus(ctx) })
	c.goroutines.Go(func() {
		defer close(exited)
		defer cancel()
		n.waitForExit(command)
	})
	return nil
}

func (n *node) waitForExit(command *exec.Cmd) {
	_ = command.Wait() // ProcessState has the outcome
	logTail := readLogTail(n.cluster.layout.logPath(n.name))
	n.cluster.mutex.Lock()
	if n.isAliveLocked() {
		n.exitError = fmt.Sprintf("%s ended with %s: %s", n.name, command.ProcessState, logTail)
		n.setStateLocked(NodeCrashed)
		slog.Warn("node exited", "node", n.name, "status", command.ProcessState.String())
	}
	n.processID = 0
	n.cluster.mutex.Unlock()
	// A crashed machine takes its other processes, such as Samba, with it.
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
	if n.mountPoint != "" {
		if err := fuse.ClearDeadMount(n.mountPoint); err != nil {
			slog.Warn("remove mount", "node", n.name, "error", err)
		}
	}
}

// removeMount removes the mount point of a filer that has ended.
func removeMount(mountPoint string) error {
	if err := fuse.ClearDeadMount(mountPoint); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := os.Remove(mountPoint); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

func readLogTail(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	buffer := make([]byte, 1024)
	var offset int64
	if info, err := file.Stat(); err == nil {
		offset = max(info.Size()-int64(len(buffer)), 0)
	}
	size, _ := file.ReadAt(buffer, offset)
	lines := strings.Split(strings.TrimSpace(string(buffer[:size])), "\n")
	return fmt.Sprintf("%s (see %s)", lines[len(lines)-1], path)
}

// stopLocked sends signal to the process, and SIGKILL after stopTimeout. The caller holds operationMutex.
func (n *node) stopLocked(signal syscall.Signal) {
	n.cluster.mutex.Lock()
	processID, exited := n.processID, n.exited
	n.exitError = ""
	n.setStateLocked(NodeStopped)
	n.cluster.mutex.Unlock()
	if exited == nil {
		return
	}
	if processID != 0 {
		_ = syscall.Kill(processID, signal) // fails only if the process has just ended
		_ = syscall.Kill(-processID, syscall.SIGCONT)
		select {
		case <-exited:
		case <-time.After(stopTimeout):
			slog.Warn("node did not stop in time", "node", n.name, "timeout", stopTimeout)
			_ = syscall.Kill(-processID, syscall.SIGKILL)
			// A thread that waits for the process's own mount ends only when the mount is aborted.
			_ = syscall.Unmount(n.mountPoint, syscall.MNT_FORCE|syscall.MNT_DETACH)
		}
	}
	<-exited
}

func (n *node) stop(signal syscall.Signal) {
	n.operationMutex.Lock()
	defer n.operationMutex.Unlock()
	n.stopLocked(signal)
}

// wipe kills the node and empties its disk. Its configuration and credentials stay.
func (n *node) wipe() error {
	n.operationMutex.Lock()
	defer n.operationMutex.Unlock()
	n.stopLocked(syscall.SIGKILL)
	entries, err := os.ReadDir(n.getPath("data"))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(n.getPath("data"), entry.Name())))
	}
	return err
}

func (n *node) setPaused(isPaused bool) error {
	n.operationMutex.Lock()
	defer n.operationMutex.Unlock()
	n.cluster.mutex.Lock()
	defer n.cluster.mutex.Unlock()
	if !n.isAliveLocked() {
		return fmt.Errorf("%s is %s; use 'leasefs dev start'", n.name, n.state)
	}
	state, signal := NodeRunning, syscall.SIGCONT
	if isPaused {
		state, signal = NodePaused, syscall.SIGSTOP
	}
	if n.state != state {
		n.setStateLocked(state)
	}
	if err := syscall.Kill(-n.processID, signal); err != nil || !isPaused {
		return err
	}
	return waitUntilStopped(n.processID)
}

// waitUntilStopped follows SIGSTOP. On a busy machine the threads of a child run on for a while after kill has returned.
func waitUntilStopped(processID int) error {
	const timeout = 5 * time.Second // a thread that waits for a stalled disk never stops
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		var info unix.Siginfo
		if err := unix.Waitid(unix.P_PID, processID, &info, unix.WSTOPPED|unix.WNOHANG|unix.WNOWAIT, nil); err != nil || info.Signo != 0 {
			return err
		}
	}
	return nil
}

// pollStatus keeps the node's report current: quickly while it may change, and slowly otherwise.
func (n *node) pollStatus(ctx context.Context) {
	c := n.cluster
	for ctx.Err() == nil {
		requestTime := time.Now()
		callContext, cancel := context.WithTimeout(ctx, statusTimeout)
		report, _ := n.admin.GetStatus(callContext) // a node that does not answer has no report
		cancel()

		c.mutex.Lock()
		// A slow answer from a busy filer must not take its office's path away.
		isBusy := report == nil && time.Since(requestTime) >= statusTimeout
		if n.state == NodeRunning && ctx.Err() == nil && !isBusy {
			n.report, n.reportTime = report, requestTime
		}
		interval := max(idlePollInterval, time.Duration(len(c.nodes))*10*time.Millisecond)
		if n.office != nil {
			n.office.choosePrimaryLocked()
		}
		if !n.isReadyLocked() || n.office != nil && !n.office.isPairedLocked() {
			// After a fault a change is due soon. A long outage or a large cluster needs fewer polls.
			interval = min(max(fastPollInterval, time.Since(n.changeTime)/100, time.Duration(len(c.nodes))*time.Millisecond/2), interval)
		} else if n.getServingReportLocked() != nil && time.Since(n.changeTime) > quietDelay {
			interval = max(interval, quietPollInterval)
		}
		c.mutex.Unlock()

		select {
		case <-time.After(interval):
		case <-n.pollNow:
		case <-ctx.Done():
		}
	}
}

// isReadyLocked reports whether the node has found its role and, if it serves, the rest of the cluster.
func (n *node) isReadyLocked() bool {
	switch report := n.getFreshReportLocked(); {
	case report == nil:
		return false
	case report.Hub != nil:
		return report.Hub.IsReady
	case report.Edge != nil:
		return report.Edge.PairRole == admin.PairRoleStandby || report.Edge.IsMounted && report.Edge.IsConnected
	}
	return false
}
