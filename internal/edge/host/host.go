// Package host describes the machine that runs a file system. Its values do not change during a primary term.
//
// Invariant: no component changes a Config.
package host

import (
	"log/slog"
	"time"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namepattern"
	"leasefs/internal/core/sched"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/replica"
)

// Config holds the collaborators of a FileSystem.
type Config struct {
	Office, Machine string
	Scheduler       sched.Scheduler
	Hub             control.Caller
	PrimaryTerm     replica.PrimaryTerm
	Content         content.Store
	GetUserName     func(uid uint32) string        // may block; called without locks
	IsClientRunning func(filesystem.ClientID) bool // likewise; nil if no client ends
	IsSambaRunning  func() bool                    // does not block; nil without an SMB export
	Patterns        *namepattern.Patterns          // nil selects the defaults
	CacheSize       uint64                         // of Content, in bytes; the catalog is filled in proportion
	Shares          []*api.Share                   // at the start; see vfs.FileSystem.SetShares
	MemoryLimit     uint64                         // of the process, in bytes; it bounds the operation log, unless it is 0
	Logger          *slog.Logger
	// EstimateUploadWindow is that of committer.Office, or nil.
	EstimateUploadWindow func(hubTime time.Duration) uint64
}

// NewCommitterConfig returns the collaborators that package committer needs.
func (c Config) NewCommitterConfig() committer.Config {
	return committer.Config{Scheduler: c.Scheduler, Hub: c.Hub, Content: c.Content, Logger: c.Logger}
}
