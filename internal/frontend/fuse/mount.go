// Package fuse exposes a filesystem.FileSystem as a Linux mount.
//
// The kernel checks modes.
// This package implements flock and fcntl locks, checks Windows ACLs, converts errors to errno values and treats Samba's requests as Samba needs.
//
// Invariant: the kernel caches no miss, and no name or attribute beyond filesystem.CacheLifetime.
//
// Invariant: the serving process never accesses its own mount, and no child inherits the FUSE
// descriptor. Either would keep the connection open after the process is killed, and hang every caller.
package fuse

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"

	"leasefs/api"
	"leasefs/internal/core/access/ntacl"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/frontend/clientcache"
	"leasefs/internal/frontend/fuse/device"
	"leasefs/internal/frontend/fuse/overlay"
)

const (
	fileSystemName  = "leasefs"
	maxRequestBytes = device.MaxDataBytes
	// drainTimeout bounds the wait for request handlers after an unmount. Those that wait for the hub
	// return only when the FileSystem is closed.
	drainTimeout = time.Second
)

// Samba is the SMB server that exports a mount.
type Samba interface {
	clientcache.Server
	// OwnsThread reports whether a thread belongs to the server.
	OwnsThread(threadID uint32) bool
	// FindUserSID returns the SID that the server has for uid.
	FindUserSID(uid uint32) ntacl.SID
	// ListUserGroups returns the groups of uid, or none if they are unknown. It may block.
	ListUserGroups(uid uint32) []uint32
	// ListUserSIDs returns the SIDs of the session that the server runs under uid and the groups gids.
	ListUserSIDs(uid uint32, gids []uint32) []ntacl.SID
	// ReportsStreamRenameErrors is false if the server may report success for a named stream's rename whose write has failed.
	ReportsStreamRenameErrors() bool
	// ComputeStreamInode returns the number under which the server records the handles of a named stream of the file inode.
	ComputeStreamInode(inode uint64, xattrName string) uint64
	// PrepareRetry lets finish have an open of path repeated after retryDelay. finish precedes the reply, with 0 unless that is EAGAIN.
	PrepareRetry(path string, inode uint64) (finish func(retryDelay time.Duration))
	// NotifyChange passes another office's change on to SMB clients.
	NotifyChange(change filesystem.RemoteChange)
}

// Config describes a mount.
type Config struct {
	MountPoint   string
	FileSystem   filesystem.FileSystem
	Hub          control.Caller          // reads history; nil disables the snapshot directories
	AdminSocket  string                  // the value of XattrAdminSocket
	Samba        Samba                   // nil if the mount is not exported
	CacheControl filesystem.CacheControl // of FileSystem; required with Samba
	IsCached     func(*api.Content) bool // SMB clients see other files as offline; nil for all
	AdmitsUser   func(uid uint32) bool   // for local programs of users other than root; nil admits all
	Logger       *slog.Logger            // nil selects the default
}

// Server serves one mount.
type Server struct {
	mountPoint string
	adapter    *adapter
	done       chan struct{}
	unmount    func() error
}

// CheckDevice reports whether this process can open the FUSE device.
func CheckDevice() error { return device.CheckAccess() }

// Mount mounts config.FileSystem and serves it until Unmount. Root mounts directly and admits all users.
// Any other user mounts through fusermount3 and is the only one admitted.
func Mount(config Config) (*Server, error) {
	mountPoint, err := filepath.Abs(config.MountPoint)
	if err != nil {
		return nil, fmt.Errorf("resolve mount point: %w", err)
	}
	if err := Preflight(mountPoint); err != nil {
		return nil, err
	}
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	server := &Server{mountPoint: mountPoint, done: make(chan struct{})}
	server.unmount = sync.OnceValue(server.detachAndDrain)
	directory, err := createMountDirectory(mountPoint)
	if err != nil {
		return nil, fmt.Errorf("create mount point: %w", err)
	}
	connection, err := device.Mount(func(connection *device.Connection) gofuse.RawFileSystem {
		server.adapter = newAdapter(config, connection)
		return newAccessGuard(server.adapter, config)
	}, directory, mountOptions, config.Logger)
	if err != nil {
		return nil, fmt.Errorf("mount %s: %w", mountPoint, err)
	}
	go func() {
		defer close(server.done)
		defer server.adapter.requests.clients.close()
		connection.Serve()
	}()
	go server.adapter.pruner.runPruning()
	if directory != mountPoint {
		if err := exposeMount(mountPoint); err != nil {
			return nil, fmt.Errorf("mount %s: %w", mountPoint, err)
		}
	}
	if config.Samba != nil {
		config.FileSystem.Subscribe(config.Samba.NotifyChange)
		go monitorStatusFile(config, server.done)
		go server.adapter.breaker.RunSweeps(server.done)
	}
	return server, nil
}

// releaseRemainingFiles follows the end of the connection. One that is aborted sends no releases, and its files would stay locked.
// Any unmount also discards the queued releases of files whose close(2) has succeeded.
func (a *adapter) releaseRemainingFiles() {
	a.ranges.unlockAll()
	files := a.files.removeAll()
	for _, file := range files { // first, because a release may save the writes of the file's other handles
		a.fileSystem.AbandonUnlessSaved(file.handle)
	}
	for _, file := range files {
		a.flocks.releaseFileLock(file)
		file.cached.Remove()
		a.fileSystem.Release(file.handle)
	}
}

// monitorStatusFile tells SMB clients when the status file appears or disappears, until done is closed.
func monitorStatusFile(config Config, done <-chan struct{}) {
	for wasConnected, ticks := true, time.Tick(time.Second); ; {
		select {
		case <-done:
			return
		case <-ticks:
		}
		if isConnected := config.FileSystem.GetSummary().IsConnected; isConnected != wasConnected {
			config.Samba.NotifyChange(filesystem.RemoteChange{Path: overlay.StatusFileName, IsCreated: !isConnected, IsDeleted: isConnected})
			wasConnected = isConnected
		}
	}
}

var mountOptions = gofuse.MountOptions{
	Name:          fileSystemName,
	MaxBackground: 1024, // reads that wait for the link must not delay RELEASE, which shares this limit
	ExtraCapabilities: gofuse.CAP_ATOMIC_O_TRUNC | gofuse.CAP_FLOCK_LOCKS | gofuse.CAP_POSIX_LOCKS |
		gofuse.CAP_HANDLE_KILLPRIV_V2 | gofuse.CAP_READDIRPLUS_AUTO | gofuse.CAP_DIRECT_IO_ALLOW_MMAP,
	DisabledCapabilities: gofuse.CAP_PASSTHROUGH,
	// A panic in the FileSystem leaves its state unknown, so the standby must take over.
	PanicHandler: func(value any) gofuse.Status { panic(value) },
}

// Unmount ends the mount even if files are open. Call it before closing the FileSystem. It is idempotent.
// Stop Samba first, or the release of its files counts as their users' close.
func (s *Server) Unmount() error { return s.unmount() }

func (s *Server) detachAndDrain() (err error) {
	select {
	case <-s.done: // the mount point may already belong to a successor
	default:
		s.adapter.requests.isUnmounting.Store(true)
		err = detachMount(s.mountPoint)
		// A mount that another process has detached would go on serving its open files, with its own locks and page cache.
		s.adapter.connection.Abort()
	}
	released := make(chan struct{})
	go func() {
		defer close(released)
		<-s.done
		s.adapter.releaseRemainingFiles()
	}()
	select {
	case <-released:
	case <-time.After(drainTimeout):
	}
	return err
}

// DeviceFile returns device.Connection.File.
func (s *Server) DeviceFile() *os.File { return s.adapter.connection.File() }

// Done is closed when the mount has ended, also if another process unmounted it.
func (s *Server) Done() <-chan struct{} { return s.done }
