package state

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/net/wire"
	"leasefs/internal/storage/kv"
)

// DefaultFeedBytes holds some weeks of one shard's changes at the expected load.
const DefaultFeedBytes = 256 << 20

// Store reads and writes a shard's keys. Reads see earlier writes.
type Store interface {
	kv.Reader
	Set(key string, value []byte)
	Delete(key string)
}

// Machine applies the commands of one shard. All replicas must use equal values.
type Machine struct {
	Shard      uint32
	ShardCount uint32
	FeedBytes  uint64 // the feed drops its oldest records above this size
}

// Result tells the leader what a command did.
type Result struct {
	Error *api.HubError
	// IsBlocked: a prepared transaction locks a key. Nothing has changed; retry when it has finished.
	IsBlocked bool
	// Announced is set if the command only announced these names; retry after the barrier of Position.
	Announced []*api.Key

	Grants     []*api.Grant // empty if another session holds the name
	Successors []GrantedSuccessor
	Commit     *api.CommitResponse
	Prepare    *api.PrepareResult
	Decision   *api.TransactionDecision
	Restoring  []string // the command's directories that still need a link

	IsMigrating     bool            // see View.IsMigrating
	Position        uint64          // the feed position after the command
	Feed            *api.FeedRecord // nil if no name changed
	HasAnnouncement bool
	Sessions        []*api.SessionRecord // changed
	RegrantWait     time.Duration        // of the renewal of Sessions[0], if the command was one
	WasExpired      bool                 // the lease session, before the command opened it
	Requester       *api.Requester
	Released        []namespace.Key
	Prepared        *api.TransactionPart
	FinishedID      string
	OfficeList      *api.OfficeList // nil if unchanged

	Time   int64 // of the command
	Events []Event
}

// Event is a change for the audit log.
type Event struct {
	Kind     string
	Key      namespace.Key
	Lease    lease.Lease
	Conflict *api.Conflict
}

// GrantedSuccessor is a waiter that got its name in the entry of the release.
type GrantedSuccessor struct {
	Successor *api.Successor
	Grants    []*api.Grant
}

// NewError formats a HubError.
func NewError(code api.HubError_Code, format string, arguments ...any) *api.HubError {
	return &api.HubError{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// EncodeCommand stamps command with the format version of its request, and returns its log entry. Nodes of the
// previous release therefore apply the same log until a filer is upgraded, and then stop instead of diverging.
func EncodeCommand(command *api.ShardCommand) []byte {
	command.FormatVersion = max(1, command.GetRequester().GetControlVersion())
	return wire.MustMarshal(command)
}

// Apply runs one log entry.
func (m Machine) Apply(store Store, entry []byte) *Result {
	command := decodeRecord[api.ShardCommand]("log entry", entry)
	if command.FormatVersion > api.ControlVersion {
		panic(fmt.Sprintf("command format version %d is above the supported %d", command.FormatVersion, api.ControlVersion))
	}
	view := NewView(store)
	c := &change{View: view, machine: m, store: store, command: command, shard: view.getShard()}
	c.setRequester(command.Requester)
	c.result.Requester, c.result.Time = command.Requester, command.Time
	c.shard.HasLineage = c.shard.HasLineage || command.FormatVersion >= LineageVersion
	c.startFoldingMigration()
	c.result.Error = c.runCommand()
	if !c.result.IsBlocked && c.result.Announced == nil {
		for _, key := range command.AnnouncedKeys {
			c.clearUnusedAnnouncement(namespace.DecodeKey(key))
		}
		c.continueFoldingMigration()
	}
	c.result.IsMigrating = len(c.shard.FoldingCursor) > 0
	c.logActivity()
	c.publishChanges()
	c.result.Position = c.shard.FeedPosition
	c.putRecord(keyShard, c.shard)
	return &c.result
}

// change is the state of a shard during one log entry.
type change struct {
	View
	machine        Machine
	store          Store
	command        *api.ShardCommand
	requester      *api.Requester
	holder         lease.Holder // of requester
	shard          *api.ShardRecord
	names          []*nameChange // in order of their first change
	nameIndex      map[namespace.Key]*nameChange
	isTrial        bool
	isResent       bool             // the entry repeats an outcome that a restore has lost
	resentCopies   []*api.Key       // the conflict copies of that outcome
	groupMutations []*api.Mutation  // of the commit group that is being applied
	copyLimits     []*api.CopyLimit // likewise
	undoLog        []kv.Write
	result         Result
}

func (c *change) setRequester(requester *api.Requester) {
	c.requester, c.holder = requester, lease.DecodeHolder(requester)
}

func (c *change) runCommand() *api.HubError {
	if err := c.checkFencesConfirmed(); err != nil {
		return err
	}
	switch body := c.command.Body.(type) {
	case *api.ShardCommand_OpenSession:
		return c.openSession(body.OpenSession)
	case *api.ShardCommand_Renew:
		return c.renewSession(body.Renew)
	case *api.ShardCommand_Checkpoint:
		c.checkpointSessions(body.Checkpoint)
	case *api.ShardCommand_Acquire:
		return c.acquireLeases(body.Acquire)
	case *api.ShardCommand_Release:
		return c.releaseLeases(body.Release)
	case *api.ShardCommand_Commit:
		return c.commitGroup(body.Commit)
	case *api.ShardCommand_Prepare:
		return c.prepareTransaction(body.Prepare)
	case *api.ShardCommand_RegisterOffice:
		c.registerOffice(body.RegisterOffice)
	case *api.ShardCommand_ResynchronizedGeneration:
		return c.resynchronizeOffice(body.ResynchronizedGeneration)
	case *api.ShardCommand_CloseOffice:
		c.closeOffice()
	case *api.ShardCommand_Reclaim:
		return c.reclaimLeases(body.Reclaim)
	case *api.ShardCommand_Decide:
		c.decideTransaction(body.Decide)
	case *api.ShardCommand_Finish:
		c.finishTransaction(body.Finish)
	case *api.ShardCommand_Relink:
		c.relinkDirectory(body.Relink)
	case *api.ShardCommand_CompleteRestoration:
		c.completeRestoration(body.CompleteRestoration)
	case *api.ShardCommand_LostDirectoryId:
		c.recoverDirectory(body.LostDirectoryId)
	case *api.ShardCommand_Collect:
		return c.runCollection(body.Collect)
	case *api.ShardCommand_Restrict:
		return c.restrictHead(body.Restrict)
	case *api.ShardCommand_CopyDocument:
		c.runDocumentCopyStep(body.CopyDocument)
	case *api.ShardCommand_StoreReferences:
		c.storeReferences(body.StoreReferences)
	case *api.ShardCommand_StoreSettings:
		c.storeSettings(body.StoreSettings)
	case *api.ShardCommand_ReportUsage:
		return c.recordUsage(body.ReportUsage)
	case *api.ShardCommand_ResolveConflict:
		if !c.resolveConflict(body.ResolveConflict.Id) {
			return NewError(api.HubError_NOT_FOUND, "conflict %q does not exist", body.ResolveConflict.Id)
		}
	default:
		panic(fmt.Sprintf("unknown command %v", c.command))
	}
	return nil
}

func (c *change) putRecord(key string, record proto.Message) {
	c.setValue(key, wire.MustMarshal(record))
}

func (c *change) setValue(key string, value []byte) {
	c.logUndo(key)
	c.store.Set(key, value)
}

func (c *change) deleteKey(key string) {
	c.logUndo(key)
	c.store.Delete(key)
}

func (c *change) logUndo(key string) {
	if c.isTrial {
		value, found := c.store.Get(key)
		c.undoLog = append(c.undoLog, kv.Write{Key: key, Value: value, Delete: !found})
	}
}

// runTrial runs work as the first step of a command, and returns a function that reverts it.
func (c *change) runTrial(work func()) (revert func()) {
	lastFence := c.shard.LastFence
	c.isTrial = true
	work()
	c.isTrial = false
	return func() {
		for _, write := range slices.Backward(c.undoLog) {
			if write.Delete {
				c.store.Delete(write.Key)
			} else {
				c.store.Set(write.Key, write.Value)
			}
		}
		c.shard.LastFence, c.names, c.nameIndex, c.undoLog, c.result.Events = lastFence, nil, nil, nil, nil
	}
}

// isLocked is IsLocked without reads in the usual case.
func (c *change) isLocked(key namespace.Key) bool {
	return c.shard.PreparedCount > 0 && c.IsLocked(key)
}

// blockIfLocked marks the command as blocked if one of keys is locked.
func (c *change) blockIfLocked(keys ...namespace.Key) bool {
	c.result.IsBlocked = slices.ContainsFunc(keys, c.isLocked)
	return c.result.IsBlocked
}

func (c *change) containsDirectory(directoryID string) bool {
	return namespace.SelectShard(directoryID, c.machine.ShardCount) == c.machine.Shard
}
