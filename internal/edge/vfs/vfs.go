// Package vfs assembles the file system of one office.
//
// The packages below it have the sequence of each operation, and may block. The components beside it own the state, and never
// release their caller's mutex. Each package uses only those that startComponents creates before it; see docs/architecture.md.
//
// Invariant: no call reaches a component before all have recovered their state.
package vfs

import (
	"log/slog"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namepattern"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/kernelcompat"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/outbox"
	"leasefs/internal/edge/prefetcher"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/vfs/changefeed"
	"leasefs/internal/edge/vfs/manage"
	"leasefs/internal/edge/vfs/pins"
	"leasefs/internal/edge/vfs/shares"
)

// Config holds the collaborators of a FileSystem.
type Config = host.Config

// FileSystem implements filesystem.FileSystem for the duration of one replica.PrimaryTerm.
type FileSystem struct {
	filesystem.NameCalls
	filesystem.Renamer
	filesystem.AttributeCalls
	filesystem.OpenCalls
	filesystem.HandleCalls
	filesystem.FileLocker
	filesystem.StatusCalls
	filesystem.SpaceReader
	filesystem.QuotaControl
	filesystem.AdministrationCalls
	filesystem.ChangeSource
	filesystem.History
	filesystem.Pinner
	filesystem.CacheControl

	monitor    *monitor.Monitor
	handles    *opens.Table
	retries    *kernelcompat.Retries
	prefetcher *prefetcher.Prefetcher
	changeFeed *changefeed.Receiver
	branches   *filesets.Branches
	outcomes   *outbox.Outcomes
	status     *manage.StatusReader
	manager    *manage.Manager
	shares     *shares.Table
	pinner     *pins.Pinner
}

var _ filesystem.FileSystem = (*FileSystem)(nil)

// New recovers the office's state from config.PrimaryTerm and starts serving.
// It returns filesystem.ErrUnavailable if this office has never reached the hub and cannot now.
func New(config Config) (*FileSystem, error) {
	if config.Patterns == nil {
		config.Patterns = namepattern.NewDefaultPatterns()
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	isBeforeVersion4 := replica.Load[api.EdgeFormat](config.PrimaryTerm, formatKey).GetFormatVersion() < 4
	shardCount, err := loadShardCount(config)
	if err != nil {
		return nil, err
	}
	return startComponents(&config, shardCount, isBeforeVersion4), nil
}

// loadLeaseParts blocks. It uses several tasks, because a takeover waits for it.
func loadLeaseParts(store replica.Store, waitLoop *monitor.Monitor) (parts [leaseclient.PartCount]leaseclient.Part) {
	partLoaded, pendingCount, now := waitLoop.NewCondition(), len(parts), waitLoop.Now()
	for index := range parts {
		waitLoop.Spawn(func() {
			waitLoop.ReleaseMutexDuring(func() { parts[index] = leaseclient.LoadPart(store, index, now) })
			pendingCount--
			partLoaded.Broadcast()
		})
	}
	for pendingCount > 0 {
		partLoaded.Wait()
	}
	return parts
}

// Close stops the file system and closes its files. Tasks that wait for the hub end when their call does.
func (fs *FileSystem) Close() {
	fs.monitor.Lock()
	defer fs.monitor.Unlock()
	fs.changeFeed.StopFeed()
	fs.retries.ClearStaleReads()
	fs.handles.CloseFiles()
	fs.monitor.MarkClosed()
	fs.prefetcher.WakePrefetchTasks()
}

// SetShares replaces Config.Shares.
func (fs *FileSystem) SetShares(firmShares []*api.Share) {
	fs.monitor.Lock()
	defer fs.monitor.Unlock()
	if fs.shares.SetShares(firmShares) {
		fs.pinner.InvalidateCachePins()
	}
}

// CountGuesses is prefetcher.Prefetcher.CountGuesses.
func (fs *FileSystem) CountGuesses() (guessedBytes, readBytes uint64) {
	fs.monitor.Lock()
	defer fs.monitor.Unlock()
	return fs.prefetcher.CountGuesses()
}

// ReturnLeases is manage.Manager.ReturnLeases.
func (fs *FileSystem) ReturnLeases(timeout time.Duration) error {
	return fs.manager.ReturnLeases(timeout)
}

// ListSessionContents is manage.StatusReader.ListSessionContents.
func (fs *FileSystem) ListSessionContents() []*api.Content { return fs.status.ListSessionContents() }

// NeedsReplacedVersions is filesets.Branches.NeedsReplacedVersions.
func (fs *FileSystem) NeedsReplacedVersions() bool { return fs.branches.NeedsReplacedVersions() }

// WaitCommittedBeneath is manage.StatusReader.WaitCommittedBeneath.
func (fs *FileSystem) WaitCommittedBeneath(caller filesystem.Caller, directory filesystem.NodeID, name string, timeout time.Duration) ([]filesystem.QuarantinedSave, error) {
	return fs.status.WaitCommittedBeneath(caller, directory, name, timeout, fs.outcomes.FindQuarantined)
}

// ListQuarantined is outbox.Outcomes.ListQuarantined.
func (fs *FileSystem) ListQuarantined() []filesystem.QuarantinedSave {
	return fs.outcomes.ListQuarantined()
}

// DiscardQuarantined is outbox.Outcomes.DiscardQuarantined.
func (fs *FileSystem) DiscardQuarantined() { fs.outcomes.DiscardQuarantined() }
