// Package archive copies the state of a Raft group to the object store, and loads an empty group from there.
//
// Each log entry also records the keys that it changed, in a ring inside the group's state. The leader
// uploads their values as increments, so any new leader continues where the archive ends. The package
// follows the discipline of package sched.
//
// Invariant: a group serves nothing until it has loaded the archive or found that there is none, so an
// empty hub never replaces the archive or collects its packs.
//
// Invariant: a group serves nothing once it has found the archive ahead of it.
//
// Invariant: every state that can be read from the archive is one that the group has committed.
//
// Invariant: no two hubs that served used the same generation.
package archive

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"leasefs/api"
	"leasefs/internal/core/sched"
	"leasefs/internal/hub/multiraft"
	"leasefs/internal/net/wire"
	"leasefs/internal/storage/kv"
	"leasefs/internal/storage/objectstore"
)

const (
	// headerKey holds the api.ArchiveHeader. Followed by a slot of the ring, it holds an api.ArchiveChange.
	headerKey = "A"
	// ringSize is how many log entries the archive can lag before it needs a snapshot. It is part of the format.
	ringSize = 1 << 18
	// commandPrefix starts an api.ArchiveCommand. No protocol buffer starts with it.
	commandPrefix = 0
)

// Machine is the state machine of a group. It uses no key that starts with "A".
type Machine interface {
	multiraft.StateMachine
	multiraft.Observer
}

// Config describes one replica of an archived group.
type Config struct {
	Group, GroupCount uint32
	// OmittedPrefix, if not empty, starts the keys that are not archived.
	OmittedPrefix string
	// Restore adapts a loaded state to the loss of later log entries. It is deterministic.
	Restore     func(multiraft.Transaction, *api.Restoration)
	RegrantWait time.Duration
	// OnLoaded is called before this node first serves the group as its leader.
	OnLoaded  func(*multiraft.Group)
	Objects   objectstore.Store
	Scheduler sched.Scheduler
	Logger    *slog.Logger
}

// Archiver implements Machine around the group's own.
type Archiver struct {
	config   Config
	machine  Machine
	isLoaded atomic.Bool
	// isOutdated: the archive has commits that the group lacks, so any grant or commit could overwrite one.
	isOutdated atomic.Bool

	mutex    sync.Mutex // guards the fields below, and those of writer
	group    *multiraft.Group
	status   multiraft.Status
	writer   *writer // nil unless this node leads
	isClosed bool
}

// New returns an Archiver that does nothing before Start.
func New(config Config) *Archiver {
	config.Logger = config.Logger.With("group", config.Group)
	return &Archiver{config: config}
}

// Wrap sets the group's own state machine, before Raft starts.
func (a *Archiver) Wrap(machine Machine) Machine {
	a.machine = machine
	return a
}

// Start connects the Archiver to its Raft group.
func (a *Archiver) Start(group *multiraft.Group) { a.updateWriter(func() { a.group = group }) }

// Close ends the calls that wait, and the background tasks.
func (a *Archiver) Close() { a.updateWriter(func() { a.isClosed = true }) }

// IsLoaded reports whether Config.OnLoaded has been called.
func (a *Archiver) IsLoaded() bool { return a.isLoaded.Load() }

// IsServing reports whether the group is loaded, and is not known to be older than the archive.
func (a *Archiver) IsServing() bool { return a.IsLoaded() && !a.isOutdated.Load() }

// LastError returns why the leader cannot load or write the archive. It is nil while the store is only slow.
func (a *Archiver) LastError() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.writer == nil {
		return nil
	}
	return a.writer.findFailureLocked()
}

// ObserveLeadership implements multiraft.Observer.
func (a *Archiver) ObserveLeadership(status multiraft.Status) {
	a.machine.ObserveLeadership(status)
	a.updateWriter(func() { a.status = status })
}

// ObserveApplied implements multiraft.Observer.
func (a *Archiver) ObserveApplied(index uint64, result any) {
	if result != nil {
		a.machine.ObserveApplied(index, result)
	}
}

func (a *Archiver) updateWriter(change func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	change()
	isLeader := a.status.IsLeader && a.group != nil && !a.isClosed
	if w := a.writer; w != nil && (!isLeader || w.term != a.status.Term) {
		w.cancel()
		w.changed.Broadcast()
		a.writer = nil
	}
	if isLeader && a.writer == nil {
		ctx, cancel := context.WithCancel(context.Background())
		progress := &progressStore{Store: a.config.Objects, scheduler: a.config.Scheduler}
		a.writer = &writer{
			Archiver: a, store: groupStore{ctx, progress, a.config.Group, a.config.GroupCount}, progress: progress, cancel: cancel,
			term: a.status.Term, changed: a.config.Scheduler.NewCond(&a.mutex),
		}
		a.config.Scheduler.Go(a.writer.run)
	}
}

func formatChangeKey(sequence uint64) string {
	return string(binary.BigEndian.AppendUint32([]byte(headerKey), uint32(sequence%ringSize)))
}

func readHeader(state kv.Reader) *api.ArchiveHeader {
	encoded, _ := state.Get(headerKey)
	return wire.MustUnmarshal(headerKey, encoded, &api.ArchiveHeader{})
}

func (a *Archiver) isArchived(key string) bool {
	return !strings.HasPrefix(key, headerKey) && (a.config.OmittedPrefix == "" || !strings.HasPrefix(key, a.config.OmittedPrefix))
}

// Apply implements multiraft.StateMachine.
func (a *Archiver) Apply(transaction multiraft.Transaction, command []byte) any {
	header := readHeader(transaction)
	if len(command) > 0 && command[0] == commandPrefix {
		if decoded := wire.MustUnmarshal("log entry", command[1:], &api.ArchiveCommand{}); header.Generation == 0 {
			a.applyLoad(transaction, decoded)
		} else if decoded.HasDiverged {
			header.HasDiverged = true
			a.isOutdated.Store(true)
			transaction.Set(headerKey, wire.MustMarshal(header))
		}
		return nil
	}
	recording := &recordingTransaction{Transaction: transaction, archiver: a}
	result := a.machine.Apply(recording, command)
	if len(recording.change.Keys) > 0 {
		header.Sequence++
		transaction.Set(formatChangeKey(header.Sequence), wire.MustMarshal(&recording.change))
		transaction.Set(headerKey, wire.MustMarshal(header))
	}
	return result
}

func (a *Archiver) applyLoad(transaction multiraft.Transaction, command *api.ArchiveCommand) {
	if command.FormatVersion > formatVersion {
		panic(fmt.Sprintf("archive command has format version %d, above %d", command.FormatVersion, formatVersion))
	}
	if command.Clear {
		transaction.DeleteRange("", "")
	}
	for _, write := range command.Writes {
		if write.Delete {
			transaction.Delete(string(write.Key))
		} else {
			transaction.Set(string(write.Key), write.Value)
		}
	}
	if finish := command.Finish; finish != nil {
		if finish.Generation > 1 {
			a.config.Restore(transaction, finish)
		}
		transaction.Set(headerKey, wire.MustMarshal(&api.ArchiveHeader{Generation: finish.Generation}))
	}
}

// recordingTransaction notes the archived keys that change.
type recordingTransaction struct {
	multiraft.Transaction
	archiver *Archiver
	change   api.ArchiveChange
}

func (t *recordingTransaction) recordKey(key string) {
	if t.archiver.isArchived(key) {
		t.change.Keys = append(t.change.Keys, []byte(key))
	}
}

func (t *recordingTransaction) Set(key string, value []byte) {
	t.recordKey(key)
	t.Transaction.Set(key, value)
}

func (t *recordingTransaction) Delete(key string) {
	t.recordKey(key)
	t.Transaction.Delete(key)
}

func (t *recordingTransaction) DeleteRange(start, end string) {
	t.Scan(start, end, func(key string, _ []byte) bool {
		t.Delete(key)
		return true
	})
}
