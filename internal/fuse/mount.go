// Package fuse exposes a filesystem.FileSystem as a Linux mount.
package fuse

import (
	"errors"
	"log/slog"

	"leasefs/internal/control"
	"leasefs/internal/filesystem"
)

// Computed extended attributes.
const (
	XattrAdminSocket = "user.leasefs.admin_socket"
	XattrNode        = "user.leasefs.node"
	XattrVersion     = "user.leasefs.version"
	XattrStale       = "user.leasefs.stale"
)

// Samba is the SMB server that exports a mount.
type Samba interface {
	OwnsThread(threadID uint32) bool
	NotifyChange(change filesystem.RemoteChange)
}

// Config describes a mount.
type Config struct {
	MountPoint  string
	FileSystem  filesystem.FileSystem
	Hub         control.Caller
	AdminSocket string
	Samba       Samba
	Logger      *slog.Logger
}

// Server serves one mount.
type Server struct{}

// Preflight checks that mountPoint can be mounted.
func Preflight(string) error { return errors.ErrUnsupported }

// ClearDeadMount unmounts what a killed process left.
func ClearDeadMount(string) error { return errors.ErrUnsupported }

// Mount mounts and serves.
func Mount(Config) (*Server, error) { return nil, errors.ErrUnsupported }

// Unmount unmounts.
func (*Server) Unmount() error { return errors.ErrUnsupported }

// Done is closed when the mount has ended.
func (*Server) Done() <-chan struct{} { return nil }
