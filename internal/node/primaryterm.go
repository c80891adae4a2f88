package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/pair"
	"leasefs/internal/edge/userblock"
	"leasefs/internal/edge/vfs"
	"leasefs/internal/frontend/fuse"
)

const openRetryInterval = 200 * time.Millisecond

// primaryTermLoop mounts the file system during each PrimaryTerm of the machine.
type primaryTermLoop struct {
	*edge
	task       sync.WaitGroup
	mountMutex sync.Mutex // held from before a mount until after its unmount
}

func (e *edge) startServingPrimaryTerms() *primaryTermLoop {
	loop := &primaryTermLoop{edge: e}
	loop.task.Go(func() {
		for e.ctx.Err() == nil {
			primaryTerm := e.machine.WaitForPrimaryTerm()
			if primaryTerm == nil {
				if err := e.machine.Err(); err != nil {
					e.cancel(taskError{err})
				}
				return
			}
			if err := loop.servePrimaryTerm(primaryTerm); err != nil {
				e.cancel(taskError{err}) // the partner takes over
			}
		}
	})
	return loop
}

// waitForUnmount is called after the process's context has ended. Nothing is mounted afterwards.
func (l *primaryTermLoop) waitForUnmount() {
	l.mountMutex.Lock()
	defer l.mountMutex.Unlock()
}

// wait is called after the machine has been closed.
func (l *primaryTermLoop) wait() { l.task.Wait() }

func (l *primaryTermLoop) servePrimaryTerm(primaryTerm *pair.PrimaryTerm) error {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	l.tasks.Go(func() {
		primaryTerm.WaitForEnd()
		cancel()
	})
	fileSystem, err := l.openFileSystem(ctx, primaryTerm)
	if fileSystem == nil {
		return err
	}
	closeFileSystem := sync.OnceFunc(fileSystem.Close)
	defer closeFileSystem()

	l.mountMutex.Lock()
	defer l.mountMutex.Unlock()
	for ctx.Err() == nil {
		if err := l.serveMount(ctx, fileSystem, closeFileSystem); err != nil {
			return err
		}
		if ctx.Err() == nil {
			l.sleep(openRetryInterval)
		}
	}
	return nil
}

// openFileSystem waits for the first contact with the hub. It returns neither result if ctx ends first.
func (l *primaryTermLoop) openFileSystem(ctx context.Context, primaryTerm *pair.PrimaryTerm) (*vfs.FileSystem, error) {
	for attempt := 0; ctx.Err() == nil; attempt++ {
		fileSystem, err := vfs.New(l.newFileSystemConfig(primaryTerm))
		if !errors.Is(err, filesystem.ErrUnavailable) {
			return fileSystem, err
		}
		if attempt == 0 {
			l.logger.Warn("cannot open the file system yet", "error", err)
		}
		l.sleep(openRetryInterval)
	}
	return nil, nil
}

// serveMount returns when ctx ends or somebody else unmounts.
func (l *primaryTermLoop) serveMount(ctx context.Context, fileSystem *vfs.FileSystem, closeFileSystem func()) error {
	if err := fuse.Preflight(l.config.MountPoint); err != nil {
		return err
	}
	defer l.reserveMountPoint()
	mountConfig := fuse.Config{
		MountPoint: l.config.MountPoint, FileSystem: userblock.New(fileSystem, l.firm.IsBlocked), Hub: l.hub, AdminSocket: l.config.AdminSocket,
		Logger: l.logger, AdmitsUser: l.config.AdmitsUnixAccount,
	}
	if l.samba != nil {
		mountConfig.Samba, mountConfig.CacheControl = l.samba, fileSystem
	}
	mount, err := fuse.Mount(mountConfig)
	if err != nil {
		return err
	}
	defer func() {
		if err := mount.Unmount(); err != nil {
			l.logger.Error("unmount failed", "error", err)
		}
		l.logger.Info("unmounted", "mount_point", l.config.MountPoint)
	}()
	if l.samba != nil {
		if err := l.samba.Start(ctx); err != nil && ctx.Err() != nil {
			return nil //nolint:nilerr // the primary term has ended, so Samba could not open the share
		} else if err != nil {
			return fmt.Errorf("start Samba: %w", err)
		}
		defer l.samba.Stop()
	}
	l.mounted.Store(fileSystem)
	l.packs.StartWarmUps()
	defer l.mounted.Store(nil)
	l.logger.Info("mounted", "mount_point", l.config.MountPoint)
	// An open file, or a copy of the mount in another namespace such as Samba's, keeps a removed mount from ending.
	for isRemoved, ticks := false, time.Tick(time.Second); !isRemoved; {
		select {
		case <-ctx.Done():
			if l.ctx.Err() != nil {
				l.lastServingSample = l.takeSample()
			}
			closeFileSystem() // first, or the end of Samba would close its users' files and unlock them
			return nil
		case <-mount.Done():
			isRemoved = true
		case <-ticks:
			isRemoved = fuse.IsDetached(l.config.MountPoint)
		}
	}
	l.logger.Warn("another process removed the mount; mounting again")
	return nil
}

// reserveMountPoint keeps programs from saving to the local disk while nothing is mounted.
//
// After another process has unmounted the share, root can create files in the directory beneath. They are set
// aside, or the directory would stay and take more. One that was never empty is not this node's.
func (e *edge) reserveMountPoint() {
	mountPoint := e.config.MountPoint
	err := fuse.ReserveMountPoint(mountPoint)
	if errors.Is(err, unix.ENOTEMPTY) && e.ownsMountPoint {
		strayDirectory := formatQuarantinePath(mountPoint, "unmounted")
		if err = os.Rename(mountPoint, strayDirectory); err == nil {
			e.logger.Error("files were saved to the mount point while nothing was mounted; they are not in the share", "moved_to", strayDirectory)
			err = fuse.ReserveMountPoint(mountPoint)
		}
	}
	if err == nil {
		e.ownsMountPoint = true
		return
	}
	e.logger.Warn("cannot remove the directory at the mount point", "mount_point", mountPoint, "error", err)
}
