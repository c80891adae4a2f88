// Package device mounts a FUSE file system, and passes the kernel's requests to go-fuse's decoder.
//
// It replaces go-fuse's request loop, whose idle readers each block a processor of the Go scheduler in read(2).
// Here one worker waits in the runtime's poller, and a worker that has just replied polls briefly for the
// caller's next request. See journal/fuse-request-loop.md.
//
// Invariant: a worker is waiting for the device, or about to, however many handlers block.
//
// This process must not open a file of the mount with package os: adding it to the poller would block the poller
// on a request that only the poller can deliver.
package device

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// MaxDataBytes is the size of the largest READ or WRITE.
const MaxDataBytes = 1 << 20

// Connection is the server's end of one mount.
type Connection struct {
	file   *os.File
	device syscall.RawConn // of file, which is nonblocking
	// readiness is an epoll instance in the runtime's poller. It has the device except while a worker polls, so that
	// the requests which that worker reads wake no other thread.
	readiness           *os.File
	readinessDescriptor int
	decoder             *gofuse.ProtocolServer
	logger              *slog.Logger
	kernelFlags         uint64
	kernelMinorVersion  atomic.Uint32 // of the protocol

	workers sync.WaitGroup
	// waitSignal passes the duty of waiting for the device to an idle worker.
	waitSignal chan struct{}
	ended      chan struct{}
	idleCount  atomic.Int32
	isPolling  atomic.Bool
	isAborted  atomic.Bool
	mayPoll    bool
	// pollDuration is how long a worker that has replied polls for the next request.
	pollDuration   time.Duration
	pollResumeTime time.Time // owned by the worker that has set isPolling
}

// fileSystemFunc returns the handler of the requests of connection.
type fileSystemFunc = func(connection *Connection) gofuse.RawFileSystem

// Mount mounts the result of newFileSystem at mountPoint under options.Name. Root mounts directly and admits all users.
// Any other user mounts through fusermount3 and is the only one admitted. The caller must call Serve.
func Mount(newFileSystem fileSystemFunc, mountPoint string, options gofuse.MountOptions, logger *slog.Logger) (*Connection, error) {
	mount := mountWithFusermount
	if os.Geteuid() == 0 {
		mount = mountDirectly
	}
	return mountWith(mount, newFileSystem, mountPoint, options, logger)
}

// mountFunc returns a descriptor of the device that serves a new mount.
type mountFunc func(name, mountPoint string) (descriptor int, err error)

func mountWith(mount mountFunc, newFileSystem fileSystemFunc, mountPoint string, options gofuse.MountOptions, logger *slog.Logger) (*Connection, error) {
	descriptor, err := mount(options.Name, mountPoint)
	if err != nil {
		return nil, err
	}
	options.MaxWrite, options.Logger = MaxDataBytes, slog.NewLogLogger(logger.Handler(), slog.LevelWarn)
	c := &Connection{
		file: os.NewFile(uintptr(descriptor), Path), logger: logger, pollDuration: localPollDuration,
		waitSignal: make(chan struct{}), ended: make(chan struct{}), mayPoll: runtime.GOMAXPROCS(0) >= minPollingProcessorCount,
	}
	c.device, _ = c.file.SyscallConn() // fails only for a nil file
	if c.readinessDescriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, errors.Join(fmt.Errorf("create an epoll instance: %w", err), c.file.Close())
	}
	err = errors.Join(unix.SetNonblock(descriptor, true), unix.SetNonblock(c.readinessDescriptor, true), c.addToReadiness(descriptor))
	if c.readiness = os.NewFile(uintptr(c.readinessDescriptor), "epoll"); err != nil {
		return nil, errors.Join(fmt.Errorf("poll the FUSE device: %w", err), c.file.Close(), c.readiness.Close())
	}
	c.decoder = gofuse.NewProtocolServer(newFileSystem(c), &options)
	return c, nil
}

func (c *Connection) addToReadiness(descriptor int) error {
	return unix.EpollCtl(c.readinessDescriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN})
}

// ExpectRemoteCallers makes the workers poll for the next request of a file server's client too. It must precede Serve.
func (c *Connection) ExpectRemoteCallers() { c.pollDuration = remotePollDuration }

// Serve returns when the mount has ended and all handlers have returned.
func (c *Connection) Serve() {
	c.workers.Go(c.runWorker)
	c.workers.Wait()
	c.file.Close()
	c.readiness.Close()
}

// Abort stops reading requests. The kernel fails the unread ones, and all later ones, once Serve has returned.
func (c *Connection) Abort() {
	c.isAborted.Store(true)
	_ = c.readiness.SetReadDeadline(time.Now()) // fails only after Serve has returned
}

// File returns the device, which Serve closes. The mount lasts while any process has it open.
func (c *Connection) File() *os.File { return c.file }

// Ended is closed when the mount has ended. Handlers may still be running.
func (c *Connection) Ended() <-chan struct{} { return c.ended }

// HasCapability reports whether the kernel offers a gofuse.CAP_ flag. Only handlers may call it.
func (c *Connection) HasCapability(flag uint64) bool { return c.kernelFlags&flag != 0 }

// InvalidateAttributes makes the kernel drop the attributes of node.
func (c *Connection) InvalidateAttributes(node uint64) {
	const noPagesOffset = math.MaxUint64 // -1
	c.invalidateInode(node, noPagesOffset)
}

// WriteBackPages blocks until the kernel has written back the dirty pages of node. It also drops the clean ones.
func (c *Connection) WriteBackPages(node uint64) { c.invalidateInode(node, 0) }

// InvalidateName makes the kernel drop its entry for name. It blocks while a request holds the lock of the directory parent.
func (c *Connection) InvalidateName(parent uint64, name string) {
	message := append(append(make([]byte, outHeaderBytes+16), name...), 0)
	putOutHeader(message, gofuse.NOTIFY_INVAL_ENTRY, 0)
	binary.NativeEndian.PutUint64(message[outHeaderBytes:], parent)
	binary.NativeEndian.PutUint32(message[outHeaderBytes+8:], uint32(len(name)))
	c.writeMessage(message)
}

// CanPrune reports whether the kernel has protocol 7.45, which came with Linux 6.18.
func (c *Connection) CanPrune() bool { return c.kernelMinorVersion.Load() >= 45 }

// PruneNodes makes the kernel forget those of nodes that are not in use, if CanPrune.
func (c *Connection) PruneNodes(nodes []uint64) {
	const maxNodeCount, pruneHeaderBytes = 512, 16
	if !c.CanPrune() {
		return
	}
	for batch := range slices.Chunk(nodes, maxNodeCount) {
		message, _ := binary.Append(make([]byte, outHeaderBytes+pruneHeaderBytes), binary.NativeEndian, batch) // fails only for a type of variable size
		putOutHeader(message, gofuse.NOTIFY_PRUNE, 0)
		binary.NativeEndian.PutUint32(message[outHeaderBytes:], uint32(len(batch)))
		c.writeMessage(message)
	}
}

func (c *Connection) invalidateInode(node, offset uint64) {
	var message [outHeaderBytes + 24]byte
	putOutHeader(message[:], gofuse.NOTIFY_INVAL_INODE, 0)
	binary.NativeEndian.PutUint64(message[outHeaderBytes:], node)
	binary.NativeEndian.PutUint64(message[outHeaderBytes+8:], offset)
	c.writeMessage(message[:])
}

func putOutHeader(message []byte, status gofuse.Status, requestID uint64) {
	binary.NativeEndian.PutUint32(message, uint32(len(message)))
	binary.NativeEndian.PutUint32(message[4:], uint32(-status))
	binary.NativeEndian.PutUint64(message[8:], requestID)
}

func (c *Connection) writeMessage(message []byte) {
	_ = c.device.Control(func(descriptor uintptr) { // fails only after the end of the mount
		// ENOENT means that the kernel no longer has the request or the node.
		if _, err := unix.Write(int(descriptor), message); err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ENODEV) {
			c.logger.Warn("the kernel has refused a FUSE message", "length", len(message), "error", err)
		}
	})
}
