package state

import (
	"cmp"
	"fmt"
	"time"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/net/wire"
	"leasefs/internal/storage/kv"
)

// DefaultFeedBytes holds some weeks of one shard's changes at the expected load.
const DefaultFeedBytes = 256 << 20

// SharedCommitTimeVersion is the first control version whose transactions and staged saves have one commit time. An older replica would ignore it.
const SharedCommitTimeVersion = 7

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
	// IsBlocked: a prepared transaction or a decided save locks a key. Nothing has changed; retry when it has finished.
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
	PreviousHeads   []PreviousHead  // of the names in Feed that have changed by more than their announcement
	HasAnnouncement bool
	Sessions        []*api.SessionRecord // changed
	RegrantWait     time.Duration        // of the renewal of Sessions[0], if the command was one
	WasExpired      bool                 // the lease session, before the command opened it
	Requester       *api.Requester
	Released        []namespace.Key
	Prepared        *api.TransactionPart
	FinishedID      string // of a transaction, or of a save in parts
	DecidedSave     *api.StagedSave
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

// GetSharedCommitTime returns the time that the versions of command share with the other parts of its transaction or staged save, or 0.
// A snapshot therefore has all parts or none. A time after that of the command has no effect, so the times in a history never fall.
func GetSharedCommitTime(command *api.ShardCommand) int64 {
	return cmp.Or(command.GetDecide().GetCommitTime(), command.GetFinish().GetCommitTime(), command.GetCommit().GetRequest().GetCommitTime())
}

// Apply runs one log entry.
func (m Machine) Apply(store Store, entry []byte) *Result {
	command := decodeRecord[api.ShardCommand]("log entry", entry)
	if command.FormatVersion > api.ControlVersion {
		panic(fmt.Sprintf("command format version %d is above the supported %d", command.FormatVersion, api.ControlVersion))
	}
	tracker := &versionTracker{Store: store}
	a := newApplier(m, tracker, command)
	a.setRequester(command.Requester)
	a.result.Requester, a.result.Time = command.Requester, command.Time
	command.Time = min(command.Time, cmp.Or(GetSharedCommitTime(command), command.Time))
	a.shard.HasLineage = a.shard.HasLineage || command.FormatVersion >= LineageVersion
	a.folding.startFoldingMigration()
	a.result.Error = a.runCommand()
	if !a.result.IsBlocked && a.result.Announced == nil {
		for _, key := range command.AnnouncedKeys {
			a.names.clearUnusedAnnouncement(namespace.DecodeKey(key))
		}
		a.folding.continueFoldingMigration()
	}
	(&spaceCounter{change: &a.change, tracker: tracker}).updateCounters()
	a.result.IsMigrating = isMigrating(a.shard)
	activity := activityLog{change: &a.change, names: &a.names}
	activity.logActivity()
	a.names.publishChanges()
	a.result.Position = a.shard.FeedPosition
	a.putRecord(keyShard, a.shard)
	return &a.result
}
