package device

import (
	"cmp"
	"errors"
	"sync"
	"time"
	"unsafe"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"leasefs/internal/core/bufferpool"
)

const (
	opcodeRead, opcodeGetXattr, opcodeListXattr, opcodeInit, opcodeReadDirectory, opcodeIoctl, opcodeReadDirectoryPlus = 15, 22, 23, 26, 28, 39, 44

	outHeaderBytes = 16
	// overheadBytes has room for the headers and names of any message.
	overheadBytes = 4096
	// maxCopiedRequestBytes bounds the requests that move to a buffer of their own size, because a read needs a largeBuffer.
	maxCopiedRequestBytes = 128<<10 + overheadBytes
	maxIdleWorkerCount    = 256

	// localPollDuration covers the time in which a caller wakes up and makes its next system call.
	localPollDuration = 300 * time.Microsecond
	// remotePollDuration also covers a server's round trip to its client.
	remotePollDuration = 1500 * time.Microsecond
	// A worker polls only if GOMAXPROCS is at least this, since it occupies a processor.
	minPollingProcessorCount = 4
	// A poll in which the thread loses its core for minPreemption has delayed any request that came meanwhile, whereas a
	// thread that wakes up preempts others. So nobody polls for pollPauseFactor times that long, up to maxPollPause.
	minPreemption   = time.Millisecond
	pollPauseFactor = 100
	maxPollPause    = time.Second
)

type largeBuffer = [MaxDataBytes + overheadBytes]byte

var (
	largeBuffers = sync.Pool{New: func() any { return new(largeBuffer) }}
	// workers outlast their goroutines, of which a busy mount starts thousands a second.
	workers = sync.Pool{New: func() any { return &worker{} }}
)

// worker serves one request at a time. While its handler blocks, it holds a largeBuffer only for a large WRITE.
type worker struct {
	*Connection
	request      []byte       // in smallRequest, largeRequest or a buffer of package bufferpool
	largeRequest *largeBuffer // nil for a copied request
	smallRequest [overheadBytes]byte
	smallReply   [2 * overheadBytes]byte // has room for the target of a symlink
}

// runWorker starts with the duty of waiting for the device.
func (c *Connection) runWorker() {
	w := workers.Get().(*worker)
	defer workers.Put(w)
	for w.Connection = c; w.waitForRequest(); {
		select {
		case c.waitSignal <- struct{}{}:
		default:
			c.workers.Go(c.runWorker)
		}
		for hasRequest := true; hasRequest; hasRequest = w.pollForRequest() {
			w.serveRequest()
		}
		if !c.waitWhileIdle() {
			return
		}
	}
}

// waitWhileIdle returns true when the worker must wait for the device, and false when it must exit.
func (c *Connection) waitWhileIdle() bool {
	defer c.idleCount.Add(-1)
	if c.idleCount.Add(1) > maxIdleWorkerCount {
		return false
	}
	select {
	case <-c.waitSignal:
		return true
	case <-c.ended:
		return false
	}
}

// waitForRequest returns false if the mount has ended.
func (w *worker) waitForRequest() bool {
	var readErr error
	readiness, _ := w.readiness.SyscallConn() // fails only for a nil file
	pollErr := readiness.Read(func(uintptr) bool {
		_ = w.device.Control(func(descriptor uintptr) { readErr = w.readRequest(descriptor) }) // the device outlasts the workers
		return !errors.Is(readErr, unix.EAGAIN)
	})
	err := cmp.Or(pollErr, readErr)
	if err == nil {
		return true
	}
	if !errors.Is(err, unix.ENODEV) && !w.isAborted.Load() {
		w.logger.Error("cannot read from the FUSE device", "error", err)
	}
	close(w.ended)
	return false
}

// pollForRequest reports whether it has read a request. It leaves errors to waitForRequest.
func (w *worker) pollForRequest() (hasRequest bool) {
	_ = w.device.Control(func(descriptor uintptr) { // the device outlasts the workers
		if hasRequest = w.readRequest(descriptor) == nil; hasRequest || !w.mayPoll || w.isPolling.Swap(true) {
			return
		}
		defer w.isPolling.Store(false)
		startTime := time.Now()
		if startTime.Before(w.pollResumeTime) || unix.EpollCtl(w.readinessDescriptor, unix.EPOLL_CTL_DEL, int(descriptor), nil) != nil {
			return
		}
		for elapsed := time.Duration(0); !hasRequest && elapsed < w.pollDuration; {
			_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // the caller may be waiting for this core
			previous := elapsed
			if elapsed = time.Since(startTime); elapsed-previous >= minPreemption {
				w.pollResumeTime = startTime.Add(elapsed + min(pollPauseFactor*(elapsed-previous), maxPollPause))
			}
			hasRequest = w.readRequest(descriptor) == nil
		}
		for err := w.addToReadiness(int(descriptor)); err != nil; err = w.addToReadiness(int(descriptor)) {
			w.logger.Error("cannot poll the FUSE device", "error", err) // the kernel is out of memory
			time.Sleep(time.Second)
		}
	})
	return hasRequest
}

// readRequest returns EAGAIN if the kernel has no request.
func (w *worker) readRequest(descriptor uintptr) error {
	if w.isAborted.Load() {
		return unix.ENODEV
	}
	buffer := largeBuffers.Get().(*largeBuffer)
	length, err := unix.Read(int(descriptor), buffer[:])
	for errors.Is(err, unix.EINTR) || errors.Is(err, unix.ENOENT) { // ENOENT: the caller has withdrawn its request
		length, err = unix.Read(int(descriptor), buffer[:])
	}
	if length > maxCopiedRequestBytes {
		w.request, w.largeRequest = buffer[:length], buffer
		return nil
	}
	defer largeBuffers.Put(buffer)
	if err != nil {
		return err
	}
	if length > len(w.smallRequest) {
		w.request = bufferpool.Clone(buffer[:length])
		return nil
	}
	w.request = w.smallRequest[:copy(w.smallRequest[:], buffer[:length])]
	// The kernel sends INIT first, so no other worker exists yet.
	if request := (*gofuse.InitIn)(unsafe.Pointer(&w.request[0])); request.Opcode == opcodeInit {
		w.kernelFlags = request.Flags64()
		w.kernelMinorVersion.Store(request.Minor)
	}
	return nil
}

// getReplyPayloadBytes returns the most bytes of data that a request asks for.
func getReplyPayloadBytes(header *gofuse.InHeader) int {
	switch header.Opcode {
	case opcodeRead, opcodeReadDirectory, opcodeReadDirectoryPlus:
		return int((*gofuse.ReadIn)(unsafe.Pointer(header)).Size)
	case opcodeGetXattr, opcodeListXattr:
		return int((*gofuse.GetXAttrIn)(unsafe.Pointer(header)).Size)
	case opcodeIoctl:
		return int((*gofuse.IoctlIn)(unsafe.Pointer(header)).OutSize)
	}
	return 0
}

func (w *worker) serveRequest() {
	header, reply := (*gofuse.InHeader)(unsafe.Pointer(&w.request[0])), w.smallReply[:]
	if replyBytes := getReplyPayloadBytes(header) + overheadBytes; replyBytes > len(reply) {
		reply = bufferpool.Get(replyBytes)
		defer bufferpool.Put(reply)
	}
	length, status := w.decoder.HandleRequest([][]byte{w.request}, [][]byte{reply})
	if !status.Ok() {
		length = outHeaderBytes
		putOutHeader(reply[:length], status, header.Unique)
	}
	if length > 0 {
		w.writeMessage(reply[:length])
	}
	if w.largeRequest != nil {
		largeBuffers.Put(w.largeRequest)
	} else if len(w.request) > len(w.smallRequest) {
		bufferpool.Put(w.request)
	}
	w.request, w.largeRequest = nil, nil
}
