// Package smb configures, runs and supervises stock Samba on a mount. It needs root.
//
// Samba runs in namespaces of its own, so it changes no account or configuration of the host.
//
// Invariant: no Samba process outlives Stop or this process, however that ends.
package smb

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"leasefs/internal/frontend/fuse/procinfo"
)

const restartDelay = time.Second

// Server supervises Samba. It can be started again after Stop.
type Server struct {
	config    Config
	prepared  *instance                // see prepareStateDirectory; nil if that has failed
	current   atomic.Pointer[instance] // nil while stopped
	shareList shareList

	mutex          sync.Mutex // serializes Start and Stop
	stopSupervisor func()     // nil while stopped
}

// New validates config, checks that Samba is installed and prepares the state directory.
func New(config Config) (*Server, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	if os.Geteuid() != 0 {
		return nil, fmt.Errorf("serving SMB needs root, and the effective UID is %d", os.Geteuid())
	}
	config.Logger, config.healthPassword = cmp.Or(config.Logger, slog.Default()), rand.Text()
	var err error
	if config.minorVersion, err = checkInstallation(&config); err != nil {
		return nil, err
	}
	for _, path := range []*string{&config.StateDirectory, &config.MountPoint} {
		if *path, err = filepath.Abs(*path); err != nil {
			return nil, err
		}
	}
	if err := os.MkdirAll(config.StateDirectory, 0o755); err != nil {
		return nil, fmt.Errorf("create Samba's state directory: %w", err)
	}
	for name, mode := range map[string]os.FileMode{"state": 0o755, "cache": 0o755, "log": 0o700, "private": 0o700} {
		if err := os.MkdirAll(filepath.Join(config.StateDirectory, name), mode); err != nil {
			return nil, fmt.Errorf("create Samba's state directory: %w", err)
		}
	}
	prepared, err := prepareStateDirectory(config)
	if err != nil {
		config.Logger.Error("preparing Samba or joining the domain failed, and is repeated when Samba starts", "error", err)
	}
	return &Server{config: config, prepared: prepared}, nil
}

// Start exports what is mounted at the mount point now, and returns once the share can be opened or startContext ends.
// Until Stop, Samba is restarted whenever one of its daemons ends.
//
// mountFiles keep the mount alive, and stay open for as long as Samba runs. If this process crashes, Samba's calls therefore wait
// until Samba is killed. It would report their errors as a missing path or as denied access.
func (s *Server) Start(startContext context.Context, mountFiles ...*os.File) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stopSupervisor != nil {
		return errors.New("start Samba: it is already running")
	}
	ctx, cancel := context.WithCancel(context.Background())
	detach := context.AfterFunc(startContext, cancel) // only Stop ends a server that has started
	defer detach()
	if err := s.startInstance(ctx, mountFiles); err != nil {
		cancel()
		return fmt.Errorf("start Samba: %w", err)
	}
	var supervisor sync.WaitGroup
	supervisor.Go(func() { s.supervise(ctx, mountFiles) })
	s.stopSupervisor = func() {
		cancel()
		supervisor.Wait()
	}
	return nil
}

// IsRunning reports false from the exit of a daemon until the next start. It does not block.
func (s *Server) IsRunning() bool {
	current := s.current.Load()
	if current == nil || current.isEnding.Load() {
		return false
	}
	// The children of smbd can close their files before its exit is reported.
	return !procinfo.IsExiting(uint32(current.sessionID.Load()))
}

// Freeze keeps smbd from answering until Stop, without closing its files. It would report the errors of a closed file system
// as a missing path or as denied access.
func (s *Server) Freeze() {
	current := s.current.Load()
	if current == nil || current.isEnding.Load() {
		return
	}
	if groupID := int(current.sessionID.Load()); groupID > 1 {
		_ = unix.Kill(-groupID, unix.SIGSTOP) // fails only if the process group has ended
	}
}

// Stop kills Samba, which resets its connections. Call it before unmounting. It is idempotent.
func (s *Server) Stop() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stopSupervisor != nil {
		s.stopSupervisor()
		s.stopSupervisor = nil
	}
}

func (s *Server) startInstance(ctx context.Context, mountFiles []*os.File) error {
	started, err := newInstance(&s.config, s.listSections())
	if err != nil {
		return err
	}
	s.current.Store(started) // OwnsThread must be right from the first connection
	if err = started.sandbox.holdFiles(mountFiles); err == nil {
		err = started.startDaemons(ctx, s.prepared)
	}
	if err != nil {
		s.stopInstance()
	}
	started.isServing.Store(err == nil)
	return err
}

func (s *Server) stopInstance() {
	s.current.Load().stop()
	s.current.Store(nil)
}

func (s *Server) supervise(ctx context.Context, mountFiles []*os.File) {
	for {
		var err error
		select {
		case <-ctx.Done():
			s.stopInstance()
			return
		case err = <-s.current.Load().exits:
			s.stopInstance()
		}
		for ; err != nil; err = s.startInstance(ctx, mountFiles) {
			s.config.Logger.Error("restarting Samba", "error", err, "delay", restartDelay)
			select {
			case <-ctx.Done():
				return
			case <-time.After(restartDelay):
			}
		}
	}
}

// ReportsStreamRenameErrors is true for Samba 4.17. It is false for 4.22, and for the untested versions in between.
func (s *Server) ReportsStreamRenameErrors() bool { return s.config.minorVersion <= 17 }

// OwnsThread reports whether a thread belongs to smbd or one of its connections.
func (s *Server) OwnsThread(threadID uint32) bool {
	current := s.current.Load()
	if current == nil || threadID == 0 {
		return false
	}
	sessionID, err := unix.Getsid(int(threadID))
	return err == nil && int64(sessionID) == current.sessionID.Load()
}
