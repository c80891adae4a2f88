package device

import (
	"log/slog"
	"os"
	"sync"
	"testing"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// barrierFileSystem answers STATFS only when all expected requests have arrived.
type barrierFileSystem struct {
	gofuse.RawFileSystem
	missingRequests sync.WaitGroup
}

func (b *barrierFileSystem) StatFs(_ <-chan struct{}, _ *gofuse.InHeader, out *gofuse.StatfsOut) gofuse.Status {
	b.missingRequests.Done()
	b.missingRequests.Wait()
	out.Blocks = 7
	return gofuse.OK
}

func TestBlockedHandlersDelayNoRequest(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a direct mount needs root")
	}
	for name, mount := range map[string]mountFunc{"direct": mountDirectly, "fusermount3": mountWithFusermount} {
		t.Run(name, func(t *testing.T) {
			const requestCount = 3 * maxIdleWorkerCount
			fileSystem, mountPoint := &barrierFileSystem{RawFileSystem: gofuse.NewDefaultRawFileSystem()}, t.TempDir()
			fileSystem.missingRequests.Add(requestCount)
			connection, err := mountWith(mount, func(*Connection) gofuse.RawFileSystem { return fileSystem }, mountPoint, gofuse.MountOptions{Name: "test"}, slog.Default())
			require.NoError(t, err)
			var serving sync.WaitGroup
			serving.Go(connection.Serve)
			defer serving.Wait()
			defer func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_FORCE|unix.MNT_DETACH)) }()
			var callers errgroup.Group
			results := make([]unix.Statfs_t, requestCount)
			for index := range results {
				callers.Go(func() error { return unix.Statfs(mountPoint, &results[index]) })
			}
			require.NoError(t, callers.Wait())
			for _, result := range results {
				require.EqualValues(t, 7, result.Blocks)
			}
		})
	}
}
