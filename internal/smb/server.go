// Package smb runs stock Samba on a mount.
package smb

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"

	"leasefs/internal/filesystem"
)

// User is a local account. It needs no Unix account, and must have the same UID in every office.
type User struct {
	Name     string
	UID      uint32
	Password string
}

// Domain is the Active Directory domain that the filer has joined.
type Domain struct {
	Realm, Workgroup string
}

// Config describes the export of one mount.
type Config struct {
	StateDirectory string
	MountPoint     string
	ShareName      string
	Address        netip.AddrPort
	Users          []User
	Domain         *Domain
	Logger         *slog.Logger
}

// Server supervises Samba.
type Server struct{}

// New validates config and prepares the state directory.
func New(Config) (*Server, error) { return nil, errors.ErrUnsupported }

// Start returns once Samba answers.
func (*Server) Start() error { return errors.ErrUnsupported }

// Stop ends Samba.
func (*Server) Stop() {}

// OwnsThread reports whether a thread belongs to Samba.
func (*Server) OwnsThread(uint32) bool { return false }

// NotifyChange tells SMB clients of a change.
func (*Server) NotifyChange(filesystem.RemoteChange) {}

// CheckHealth negotiates SMB with address.
func CheckHealth(context.Context, netip.AddrPort) error { return errors.ErrUnsupported }
