package fuse

import (
	"log/slog"
	"sync/atomic"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/frontend/clientcache"
	"leasefs/internal/frontend/fuse/device"
	"leasefs/internal/frontend/fuse/overlay"
	"leasefs/internal/frontend/fuse/procinfo"
	"leasefs/internal/frontend/fuse/smbd"
)

const statfsBlockBytes = 4096

// adapter translates kernel requests. The kernel's node IDs are the FileSystem's.
type adapter struct {
	gofuse.RawFileSystem // answers ENOSYS, after which the kernel uses its generic implementation

	fileSystem   *placeholderFileSystem
	samba        Samba
	adminSocket  string
	logger       *slog.Logger
	connection   *device.Connection
	isUnmounting atomic.Bool

	files                      table[*openFile]
	directories                table[*openDirectory]
	restarts                   restartTable
	blockedLookups             blockedLookupTable
	flocks                     flockTable
	ranges                     rangeTable
	sharedMemories             sharedMemoryTable
	sambaWriters, localWriters writerTable
	symlinks                   symlinkTable

	clients clientTable
	smbd    *smbd.Observer
	breaker *clientcache.Breaker // nil without samba
}

func newAdapter(config Config) *adapter {
	var breaker *clientcache.Breaker
	if config.Samba != nil {
		breaker = clientcache.NewBreaker(config.Samba, config.CacheControl, config.Logger)
	}
	return &adapter{
		RawFileSystem: gofuse.NewDefaultRawFileSystem(),
		fileSystem:    &placeholderFileSystem{FileSystem: overlay.New(config.FileSystem, config.Hub)},
		samba:         config.Samba,
		adminSocket:   config.AdminSocket,
		logger:        config.Logger,
		clients:       newClientTable(),
		smbd:          smbd.NewObserver(),
		breaker:       breaker,
		symlinks:      newSymlinkTable(),
	}
}

func (a *adapter) String() string { return fileSystemName }

// request is the origin of one kernel request.
type request struct {
	caller   filesystem.Caller
	node     filesystem.NodeID
	threadID uint32
	isSamba  bool
}

func (a *adapter) parseRequest(cancel <-chan struct{}, header *gofuse.InHeader) request {
	threadID := header.Pid
	parsed := request{
		caller:   filesystem.Caller{UID: header.Uid, GID: header.Gid, ThreadID: threadID, ReadGroups: procinfo.ReadGroups},
		node:     filesystem.NodeID(header.NodeId),
		threadID: threadID,
		isSamba:  a.samba != nil && a.samba.OwnsThread(threadID),
	}
	if clientOpcodes>>header.Opcode&1 != 0 {
		parsed.caller.Client = a.clients.identifyThread(threadID)
		parsed.caller.Symlinks = a.symlinks.listRecent(threadID)
	}
	parsed.caller.IsInterrupted = func() bool {
		select {
		case <-cancel:
			// Any handled signal interrupts a request, and the kernel does not restart it. Programs do not
			// expect EINTR from a disk, so only a signal that asks for termination ends the wait.
			return a.isUnmounting.Load() || isTerminating(threadID)
		case <-a.connection.Ended():
			return true
		default:
			return false
		}
	}
	if parsed.isSamba {
		parsed.caller.MaxWait, parsed.caller.IsRemote = smbd.ChangeWait, true
		a.smbd.RecordUser(threadID, header.Uid)
	}
	return parsed
}

func (a *adapter) StatFs(_ <-chan struct{}, _ *gofuse.InHeader, out *gofuse.StatfsOut) gofuse.Status {
	status := a.fileSystem.GetSummary()
	freeBlocks := status.FreeBytes / statfsBlockBytes
	*out = gofuse.StatfsOut{
		Blocks: status.TotalBytes / statfsBlockBytes, Bfree: freeBlocks, Bavail: freeBlocks,
		Bsize: statfsBlockBytes, Frsize: statfsBlockBytes, NameLen: namespace.MaxNameBytes,
	}
	return gofuse.OK
}
