package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/pair"
	"leasefs/internal/edge/userblock"
	"leasefs/internal/edge/vfs"
	"leasefs/internal/frontend/fuse"
)

const openRetryInterval = 200 * time.Millisecond

// primaryTermLoop mounts the file system during each PrimaryTerm of the machine.
type primaryTermLoop struct {
	edge        *edge
	reservation *mountPointReservation
	task        sync.WaitGroup
	mountMutex  sync.Mutex // held from before a mount until after its unmount

	lastServingSample *api.FilerSample // nil unless the process was serving when its context ended
}

func (e *edge) startServingPrimaryTerms(reservation *mountPointReservation) *primaryTermLoop {
	loop := &primaryTermLoop{edge: e, reservation: reservation}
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
	ctx, cancel := context.WithCancel(l.edge.ctx)
	defer cancel()
	l.edge.tasks.Go(func() {
		primaryTerm.WaitForEnd()
		cancel()
	})
	fileSystem, err := l.openFileSystem(ctx, primaryTerm)
	if fileSystem == nil {
		return err
	}
	closeFileSystem := sync.OnceFunc(fileSystem.Close)
	defer closeFileSystem()
	fileSystem.SetQuotas(l.edge.firm.Settings())
	l.edge.applyShares()
	l.edge.tasks.Go(func() { l.edge.replicateSettings(ctx, primaryTerm) })

	l.mountMutex.Lock()
	defer l.mountMutex.Unlock()
	for ctx.Err() == nil {
		if err := l.serveMount(ctx, fileSystem, closeFileSystem); err != nil {
			return err
		}
		if ctx.Err() == nil {
			l.edge.sleep(openRetryInterval)
		}
	}
	return nil
}

// openFileSystem waits for the first contact with the hub. It returns neither result if ctx ends first.
func (l *primaryTermLoop) openFileSystem(ctx context.Context, primaryTerm *pair.PrimaryTerm) (*vfs.FileSystem, error) {
	for attempt := 0; ctx.Err() == nil; attempt++ {
		var fileSystem *vfs.FileSystem
		err := l.edge.loadSettings(primaryTerm)
		if err == nil {
			fileSystem, err = vfs.New(l.edge.newFileSystemConfig(primaryTerm))
		}
		if !errors.Is(err, filesystem.ErrUnavailable) {
			return fileSystem, err
		}
		if attempt == 0 {
			l.edge.logger.Warn("cannot open the file system yet", "error", err)
		}
		l.edge.sleep(openRetryInterval)
	}
	return nil, nil
}

// serveMount returns when ctx ends or somebody else unmounts.
func (l *primaryTermLoop) serveMount(ctx context.Context, fileSystem *vfs.FileSystem, closeFileSystem func()) error {
	if err := fuse.Preflight(l.edge.config.MountPoint); err != nil {
		return err
	}
	defer l.reservation.reserve()
	mountConfig := fuse.Config{
		MountPoint: l.edge.config.MountPoint, FileSystem: l.edge.services.recorder.TimeCalls(userblock.New(fileSystem, l.edge.firm.IsBlocked)),
		Hub: l.edge.hub, AdminSocket: l.edge.config.AdminSocket,
		Logger: l.edge.logger, AdmitsUser: l.edge.config.AdmitsUnixAccount, IsCached: l.edge.content.SeemsCached,
	}
	if l.edge.samba != nil {
		mountConfig.Samba, mountConfig.CacheControl = l.edge.samba, fileSystem
	}
	mount, err := fuse.Mount(mountConfig)
	if err != nil {
		return err
	}
	defer func() {
		if err := mount.Unmount(); err != nil {
			l.edge.logger.Error("unmount failed", "error", err)
		}
		l.edge.logger.Info("unmounted", "mount_point", l.edge.config.MountPoint)
	}()
	if l.edge.samba != nil {
		if err := l.edge.samba.Start(ctx, mount.DeviceFile()); err != nil && ctx.Err() != nil {
			return nil //nolint:nilerr // the primary term has ended, so Samba could not open the share
		} else if err != nil {
			return fmt.Errorf("start Samba: %w", err)
		}
		defer l.edge.samba.Stop()
	}
	l.edge.mounted.Store(fileSystem)
	l.edge.packs.StartWarmUps()
	defer l.edge.mounted.Store(nil)
	l.edge.logger.Info("mounted", "mount_point", l.edge.config.MountPoint)
	// An open file, or a copy of the mount in another namespace such as Samba's, keeps a removed mount from ending.
	for isRemoved, ticks := false, time.Tick(time.Second); !isRemoved; {
		select {
		case <-ctx.Done():
			if l.edge.ctx.Err() != nil {
				l.lastServingSample = l.edge.takeSample()
			}
			if l.edge.samba != nil {
				l.edge.samba.Freeze()
			}
			closeFileSystem() // first, or the end of Samba would close its users' files and unlock them
			return nil
		case <-mount.Done():
			isRemoved = true
		case <-ticks:
			isRemoved = fuse.IsDetached(l.edge.config.MountPoint)
		}
	}
	l.edge.logger.Warn("another process removed the mount; mounting again")
	return nil
}

// mountPointReservation keeps programs from saving to the local disk while nothing is mounted.
type mountPointReservation struct {
	path    string
	logger  *slog.Logger
	isOwned bool // a reservation has succeeded
}

// reserve calls fuse.ReserveMountPoint.
//
// After another process has unmounted the share, root can create files in the directory beneath. They are set
// aside, or the directory would stay and take more. One that was never empty is not this node's.
func (r *mountPointReservation) reserve() {
	mountPoint := r.path
	err := fuse.ReserveMountPoint(mountPoint)
	if errors.Is(err, unix.ENOTEMPTY) && r.isOwned {
		strayDirectory := formatQuarantinePath(mountPoint, "unmounted")
		if err = os.Rename(mountPoint, strayDirectory); err == nil {
			r.logger.Error("files were saved to the mount point while nothing was mounted; they are not in the share", "moved_to", strayDirectory)
			err = fuse.ReserveMountPoint(mountPoint)
		}
	}
	if err == nil {
		r.isOwned = true
		return
	}
	r.logger.Warn("cannot remove the directory at the mount point", "mount_point", mountPoint, "error", err)
}
