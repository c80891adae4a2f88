package smbd

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/frontend/fuse/procinfo"
)

// A blocked request stalls the whole connection of an SMB client, so Samba's waits for a hand-off are short.
const (
	// ChangeWait applies to renames, deletions and attribute changes, which Samba does not retry.
	ChangeWait = 2 * time.Second
	// idleChangeWait replaces it while the connection has no other work. smbclient times out after 20 s.
	idleChangeWait = 15 * time.Second
	// idleWait applies while the connection has no other work.
	idleWait = 5 * time.Second
	// openWait applies if other work cannot be detected. It covers an ordinary lease move.
	openWait = 600 * time.Millisecond
	// retryWait replaces it for the retries.
	retryWait = 10 * time.Millisecond
)

const (
	maxPendingOpens = 4096
	// retryInterval is above the second that Samba waits between retries.
	retryInterval = 3 * time.Second
	// A retry follows after minRetryDelay, in which the connection does its other work, or after 1/retryDelayDivisor of the wait so far.
	minRetryDelay     = 10 * time.Millisecond
	retryDelayDivisor = 16
	// maxEventDescriptor bounds the search for epoll descriptors, which Samba opens before any file of a client.
	maxEventDescriptor = 64
)

// OpenTarget is a node, or a name in a directory node.
type OpenTarget struct {
	Node filesystem.NodeID
	Name string
}

// LimitOpenWait lets the open of caller block only until its process has other work.
// Call finish after the open.
func (o *Observer) LimitOpenWait(processID uint32, target OpenTarget, caller *filesystem.Caller) (finish func()) {
	probe := &eventLoopProbe{processID: processID, blindDeadline: time.Now().Add(openWait)}
	caller.MaxWait, caller.HasOtherWork = idleWait, probe.hasEvents
	if attempts, _ := o.pendingOpens.Peek(target); time.Since(attempts.lastTime) < retryInterval {
		probe.blindDeadline = time.Now().Add(retryWait)
	}
	return probe.close
}

// LimitChangeWait lets a change by caller block beyond ChangeWait until its process has other work.
// Call finish after the change.
func LimitChangeWait(processID uint32, caller *filesystem.Caller) (finish func()) {
	deadline := time.Now().Add(ChangeWait)
	probe := &eventLoopProbe{processID: processID, blindDeadline: deadline}
	caller.MaxWait, caller.HasOtherWork = idleChangeWait, func() bool { return time.Now().After(deadline) && probe.hasEvents() }
	return probe.close
}

// openAttempts are the ends of the first and the last attempt of an open that Samba repeats.
type openAttempts struct{ firstTime, lastTime time.Time }

// RecordOpenResult lets LimitOpenWait recognize the retries of an open. It returns when the next one is due, or 0 if Samba makes none.
func (o *Observer) RecordOpenResult(target OpenTarget, err error) (retryDelay time.Duration) {
	if !errors.Is(err, filesystem.ErrPending) && !errors.Is(err, filesystem.ErrStale) {
		o.pendingOpens.Remove(target)
		return 0
	}
	now := time.Now()
	attempts, _ := o.pendingOpens.Peek(target)
	if now.Sub(attempts.lastTime) >= retryInterval {
		attempts.firstTime = now
	}
	o.pendingOpens.Add(target, openAttempts{attempts.firstTime, now})
	return max(minRetryDelay, now.Sub(attempts.firstTime)/retryDelayDivisor)
}

// eventLoopProbe tells whether a blocked process has other work: a client's request, a completed read or write, or
// a message such as a lease break. An epoll descriptor is readable while one of its own is ready, and polling a
// duplicate consumes no event. A probe that finds no descriptor reports work from blindDeadline on.
type eventLoopProbe struct {
	processID     uint32
	blindDeadline time.Time
	isOpen        bool
	descriptors   []unix.PollFd
}

func (p *eventLoopProbe) hasEvents() bool {
	if !p.isOpen {
		p.isOpen = true
		p.duplicateDescriptors()
	}
	if len(p.descriptors) == 0 {
		return time.Now().After(p.blindDeadline)
	}
	readyCount, _ := unix.Poll(p.descriptors, 0)
	return readyCount > 0
}

func (p *eventLoopProbe) duplicateDescriptors() {
	for descriptor := range maxEventDescriptor {
		if target, _ := procinfo.ReadDescriptorTarget(p.processID, descriptor); target != "anon_inode:[eventpoll]" {
			continue
		}
		if duplicate, err := procinfo.DuplicateDescriptor(p.processID, descriptor); err == nil {
			p.descriptors = append(p.descriptors, unix.PollFd{Fd: int32(duplicate), Events: unix.POLLIN})
		}
	}
}

func (p *eventLoopProbe) close() {
	for _, descriptor := range p.descriptors {
		unix.Close(int(descriptor.Fd))
	}
}
