// Package vfs is the file system of one office: it holds the leases, runs the edit sessions, turns
// saves into log records and commits them.
//
// A save travels in one direction: file.go (write) -> save.go (acknowledge) -> package oplog ->
// package committer (when to commit) -> commit.go (upload and commit). Leases enter through acquire.go,
// are checked in lock.go and leave through recall.go and surrender.go.
//
// The package follows the discipline of package sched. One mutex guards all state; unexported methods
// require it, and those that release it say that they block.
//
// Invariants:
//   - A write-open needs a lease that this machine's clock and a second party both hold valid, an edit
//     session of the same user, or a name that does not exist at the hub as far as the office can know.
//   - A fence is durably marked as surrendered before its release is sent, and is never used again.
//   - An edit session that has lost its lease keeps saving to its branch until it ends.
//   - Only a save that was acknowledged whole enters the log as a version of its name.
//   - A group is frozen and durable in two places before it is sent, and leaves the log only with an outcome.
package vfs

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/feed"
	"leasefs/internal/edge/fileset"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/savehint"
)

const (
	formatKey     = replica.PrefixUser + "format"
	formatVersion = 6 // version 5 would ignore fields of the records, and send them under an earlier api.MutationRevision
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
	Patterns        *savehint.Patterns             // nil selects the defaults
	CacheSize       uint64                         // of Content, in bytes; the catalog is filled in proportion
	Logger          *slog.Logger
}

func (c Config) newCommitterConfig() committer.Config {
	return committer.Config{Scheduler: c.Scheduler, Hub: c.Hub, Content: c.Content, Logger: c.Logger}
}

// FileSystem implements filesystem.FileSystem for the duration of one replica.PrimaryTerm.
type FileSystem struct {
	config      Config
	scheduler   sched.Scheduler
	primaryTerm replica.PrimaryTerm
	userNames   sync.Map // uid to name

	mutex    sched.YieldingMutex
	isClosed bool
	// changed is broadcast when a lease, edit session, name lock or group changes, or a shard is renewed.
	changed sched.Cond
	// heartbeatDue, workDue and fillDue wake the heartbeat, dispatch and catalog fill tasks.
	heartbeatDue, workDue, fillDue sched.Cond

	link
	leaseTable
	editSessionTable
	nodeTable
	saveTable
	runs           map[runKey]*clientRun
	projects       projectTable
	follower       *feed.Follower
	knowledge      knowledgeTable
	cacheRecords   cacheRecordTable
	cachePins      cachePinTable
	catalog        *catalog.Catalog
	listings       map[string]*listing // the directories being listed
	resetCount     uint64              // counts catalog resets and hub restores, which invalidate responses in flight
	log            *oplog.Log
	lastPosition   uint64 // of the newest log record
	dispatcher     *committer.Dispatcher
	commitFailures map[*oplog.Group]*commitFailure
	fileSets       *fileset.Table
	endedWriters   []*handle // see checkEndedSets
	drainCount     int       // callers of WaitCommitted
	notifications  notificationQueue
}

var _ filesystem.FileSystem = (*FileSystem)(nil)

// New recovers the office's state from config.PrimaryTerm and starts serving.
// It returns filesystem.ErrUnavailable if this office has never reached the hub and cannot now.
func New(config Config) (*FileSystem, error) {
	if config.Patterns == nil {
		config.Patterns = savehint.NewDefaultPatterns()
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	isBeforeVersion4 := replica.Load[api.EdgeFormat](config.PrimaryTerm, formatKey).GetFormatVersion() < 4
	shardCount, err := loadShardCount(config)
	if err != nil {
		return nil, err
	}
	fs := &FileSystem{
		config: config, scheduler: config.Scheduler, primaryTerm: config.PrimaryTerm,
		catalog:        catalog.New(config.PrimaryTerm, shardCount),
		runs:           map[runKey]*clientRun{},
		listings:       map[string]*listing{},
		commitFailures: map[*oplog.Group]*commitFailure{},
		log:            oplog.Load(config.PrimaryTerm, config.Scheduler.Now()),
	}
	fs.changed, fs.heartbeatDue, fs.workDue, fs.fillDue = fs.newCond(), fs.newCond(), fs.newCond(), fs.newCond()

	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if isBeforeVersion4 {
		fs.log.ForgetDiscardedMembers(func(key namespace.Key) bool { return fs.catalog.Get(key).GetInode() != nil })
	}
	fs.loadLink(shardCount)
	fs.initKnowledge()
	fs.loadCacheRecords()
	fs.initNodes()
	fs.dispatcher = committer.NewDispatcher(commitOffice{fs}, fs.log, shardCount)
	fs.loadFileSets(shardCount)
	fs.loadLeases()
	fs.loadProjects()
	fs.loadWriteMarkers()
	fs.recoverSessions()
	fs.returnInheritedLockLeases()
	fs.spawn(fs.runHeartbeats)
	fs.spawn(fs.runDispatcher)
	fs.spawn(fs.runCatalogFill)
	fs.spawn(fs.runCachePins)
	return fs, nil
}

func loadShardCount(config Config) (uint32, error) {
	if format := replica.Load[api.EdgeFormat](config.PrimaryTerm, formatKey); format != nil {
		if format.GetFormatVersion() > formatVersion {
			return 0, fmt.Errorf("edge data has format version %d; this program reads up to %d", format.GetFormatVersion(), formatVersion)
		}
		if format.GetFormatVersion() < formatVersion { // the previous release must not serve the records that follow
			format.FormatVersion = formatVersion
			config.PrimaryTerm.Apply(replica.NewRecord(formatKey, format))
		}
		return format.GetShardCount(), nil
	}
	request := &api.HubRequest{Body: &api.HubRequest_Describe{Describe: &api.DescribeRequest{}}}
	response, err := control.Call(config.Hub, request, callTimeout)
	if err != nil {
		return 0, fmt.Errorf("first contact with the hub: %w: %w", filesystem.ErrUnavailable, err)
	}
	shardCount := response.GetDescribe().GetShardCount()
	if shardCount == 0 {
		return 0, errors.New("first contact with the hub: shard_count is 0")
	}
	config.PrimaryTerm.Apply(replica.NewRecord(formatKey, &api.EdgeFormat{FormatVersion: formatVersion, ShardCount: shardCount}))
	return shardCount, nil
}

// Close stops the file system and closes its files. Tasks that wait for the hub end when their call does.
func (fs *FileSystem) Close() {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.isClosed = true
	fs.follower.Close()
	fs.closeFiles()
	for _, cond := range []sched.Cond{fs.changed, fs.heartbeatDue, fs.workDue, fs.fillDue, fs.projects.due} {
		cond.Broadcast()
	}
}

func (fs *FileSystem) newCond() sched.Cond { return fs.scheduler.NewCond(&fs.mutex) }

func (fs *FileSystem) now() time.Duration { return fs.scheduler.Now() }

func (fs *FileSystem) readWallTime() int64 { return fs.scheduler.WallTime().UnixNano() }

func (fs *FileSystem) generateID() string { return identifier.Generate(fs.scheduler) }

// spawn runs task in the background with the mutex held.
func (fs *FileSystem) spawn(task func()) {
	fs.scheduler.Go(func() {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		if !fs.isClosed {
			task()
		}
	})
}

// runUnlocked blocks on call. It returns ErrClosed if the file system closed meanwhile.
func (fs *FileSystem) runUnlocked(call func() error) (err error) {
	sched.RunUnlocked(&fs.mutex, func() { err = call() })
	if fs.isClosed {
		return filesystem.ErrClosed
	}
	return err
}

// sleep blocks for duration.
func (fs *FileSystem) sleep(duration time.Duration) {
	sched.RunUnlocked(&fs.mutex, func() { fs.scheduler.Sleep(duration) })
}

// waitDurable blocks until position is fsynced in two places.
func (fs *FileSystem) waitDurable(position uint64) error {
	return fs.runUnlocked(func() error { return fs.primaryTerm.WaitDurable(position) })
}

// operation is the context of one call from an adapter, or of a background task.
type operation struct {
	filesystem.Caller
	user              *api.User // nil for a background task, and for a call that changes nothing
	start             time.Duration
	readsContent      bool // the file is worth fetching while its lease is acquired
	truncatesFile     bool // the call is an open with O_TRUNC
	sustained         []*editSession
	directoryCalls    []*savehint.Call
	opening           *opening
	isAwaitingHandOff bool
	hasOtherWork      bool            // the last result of HasOtherWork during that wait
	retry, pathRetry  *expectedRetry  // nil for a first attempt
	isPartOfRecovery  bool            // a recovering shard serves it
	endsSessions      bool            // the call is no step of a save, and needs its names unused
	names             []*lockedName   // those that the call has resolved
	lockedKeys        []namespace.Key // the names that no recall may take until the call returns
	lockedSetKeys     []namespace.Key // the same for the lease keys of their sets
	watchedNames      []watchedName   // see watchLocalChange
}

// run executes a call that changes nothing, with the mutex held.
func (fs *FileSystem) run(caller filesystem.Caller, call func(*operation) error) error {
	return fs.runAs(caller, nil, call)
}

// runChange executes a call on behalf of a named user, with the mutex held.
func (fs *FileSystem) runChange(caller filesystem.Caller, call func(*operation) error) error {
	name, isKnown := fs.userNames.Load(caller.UID)
	if !isKnown {
		name = strings.ToValidUTF8(fs.config.GetUserName(caller.UID), "_") // protobuf encodes no other string
		fs.userNames.Store(caller.UID, name)
	}
	return fs.runAs(caller, &api.User{Office: fs.config.Office, Uid: caller.UID, Name: name.(string)}, call)
}

func (fs *FileSystem) runAs(caller filesystem.Caller, user *api.User, call func(*operation) error) error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if fs.isClosed {
		return filesystem.ErrClosed
	}
	op := &operation{Caller: caller, user: user, start: fs.now()}
	defer fs.finishOperation(op)
	err := call(op)
	if errors.Is(err, filesystem.ErrWouldBlock) {
		err = fs.deferChange(op)
	}
	if isRefusal(err) || errors.Is(err, filesystem.ErrCutOff) || errors.Is(err, content.ErrNoSpace) {
		fs.noteRefusedStep(op)
	}
	return err
}
