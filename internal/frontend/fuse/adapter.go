package fuse

import (
	gofuse "github.com/hanwen/go-fuse/v2/fuse"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/frontend/clientcache"
	"leasefs/internal/frontend/fuse/device"
	"leasefs/internal/frontend/fuse/overlay"
	"leasefs/internal/frontend/fuse/smbd"
)

const statfsBlockBytes = 4096

// adapter translates kernel requests into calls of the FileSystem and of the types that own the state of the mount.
// The kernel's node IDs are the FileSystem's.
type adapter struct {
	gofuse.RawFileSystem // answers ENOSYS, after which the kernel uses its generic implementation

	fileSystem  *placeholderFileSystem
	connection  *device.Connection
	adminSocket string
	isCached    func(*api.Content) bool // may be nil

	requests       *requestParser
	errnos         *errorConverter
	rights         *sambaRights
	restarts       *restartManager
	files          *fileTable
	directories    table[*openDirectory]
	flocks         *flockManager
	ranges         *rangeLockManager
	sharedMemories *sharedMemoryTable
	caches         *cacheTracker
	pruner         *pruner
	smbd           *smbd.Observer
	breaker        *clientcache.Breaker // nil if the mount is not exported
}

func newAdapter(config Config, connection *device.Connection) *adapter {
	fileSystem, clients := &placeholderFileSystem{FileSystem: overlay.New(config.FileSystem, config.Hub)}, newClientTable()
	a := &adapter{
		RawFileSystem: gofuse.NewDefaultRawFileSystem(), fileSystem: fileSystem, connection: connection,
		adminSocket: config.AdminSocket, isCached: config.IsCached, smbd: smbd.NewObserver(), pruner: newPruner(connection),
	}
	if config.Samba != nil {
		a.breaker = clientcache.NewBreaker(config.Samba, config.CacheControl, config.Logger)
		connection.ExpectRemoteCallers()
	}
	a.requests = &requestParser{samba: config.Samba, smbd: a.smbd, connection: connection, clients: clients, symlinks: newSymlinkTable()}
	a.restarts = &restartManager{fileSystem: fileSystem, connection: connection}
	a.errnos = &errorConverter{connection: connection, restarts: a.restarts, clients: clients, caches: config.CacheControl, logger: config.Logger}
	a.rights = &sambaRights{fileSystem: fileSystem, samba: config.Samba}
	a.files = &fileTable{fileSystem: fileSystem, clients: clients, smbd: a.smbd}
	a.flocks = &flockManager{fileSystem: fileSystem, connection: connection, errnos: a.errnos}
	a.ranges = &rangeLockManager{fileSystem: fileSystem, connection: connection, errnos: a.errnos, files: a.files, flocks: a.flocks, breaker: a.breaker}
	a.sharedMemories = &sharedMemoryTable{fileSystem: fileSystem, clients: clients, isExported: config.Samba != nil}
	a.caches = &cacheTracker{fileSystem: fileSystem, connection: connection, clients: clients, ranges: a.ranges, breaker: a.breaker}
	return a
}

func (a *adapter) String() string { return fileSystemName }

func (a *adapter) StatFs(_ <-chan struct{}, in *gofuse.InHeader, out *gofuse.StatfsOut) gofuse.Status {
	totalBytes, freeBytes := a.fileSystem.GetSpace(filesystem.NodeID(in.NodeId))
	freeBlocks := freeBytes / statfsBlockBytes
	*out = gofuse.StatfsOut{
		Blocks: totalBytes / statfsBlockBytes, Bfree: freeBlocks, Bavail: freeBlocks,
		Bsize: statfsBlockBytes, Frsize: statfsBlockBytes, NameLen: namespace.MaxNameBytes,
	}
	return gofuse.OK
}
