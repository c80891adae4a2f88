// Package records stores what a failover needs of each working copy, and recovers it: write markers, checkpoints, flush records
// and emptied versions. It waits for no write; package saving does.
//
// Invariant: a stored flush record always says what must happen to its save if the primary is lost now.
package records

import (
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox/appender"
	"leasefs/internal/edge/provenance"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/workingcopy"
)

// A checkpoint stores unsaved writes as a flush record that becomes a recovery copy, unless they only append. An SMB client that has no
// dirty pages reports a successful close after a failover, so its program never learns that its writes were discarded.

const (
	checkpointPrefix = workingcopy.FlushPrefix + "checkpoint/"
	// previousVersionPrefix holds the checkpoints that have no unsaved writes, but the version before an unfinished save.
	previousVersionPrefix = checkpointPrefix + "previous/"
	// recoveredCheckpointDelay is how long after a failover a user can repeat a save, which makes its checkpoint needless.
	recoveredCheckpointDelay = 30 * time.Second
)

// Checkpoints has the checkpoints of this primary term and of the previous one.
type Checkpoints struct {
	primaryTerm replica.PrimaryTerm
	log         *oplog.Log
	monitor     *monitor.Monitor
	tree        *tree.Tree
	edits       *edits.Table
	branches    *filesets.Branches
	policy      *apppolicy.Policy
	appender    *appender.Appender

	checkpoints          map[*nodes.Node]*Checkpoint
	recoveredCheckpoints []*Checkpoint // of the previous primary term
	lostHoldDirectoryIDs []string      // the other filer may salvage unflushed writes into these
}

// NewCheckpoints returns a Checkpoints with its collaborators.
func NewCheckpoints(
	primaryTerm replica.PrimaryTerm, log *oplog.Log, monitor *monitor.Monitor, tree *tree.Tree, edits *edits.Table,
	branches *filesets.Branches, policy *apppolicy.Policy, appender *appender.Appender,
) *Checkpoints {
	return &Checkpoints{
		primaryTerm: primaryTerm, log: log, monitor: monitor, tree: tree, edits: edits, branches: branches, policy: policy, appender: appender,
		checkpoints: map[*nodes.Node]*Checkpoint{},
	}
}

// RecoveredCheckpoints returns the checkpoints of the previous primary term that are neither published nor superseded.
func (c *Checkpoints) RecoveredCheckpoints() []*Checkpoint { return c.recoveredCheckpoints }

// Checkpoint is the state of a node that has a stored or held checkpoint, or is about to get one.
type Checkpoint struct {
	storeKey string
	record   *oplog.Record // nil until it is stored
	serial   uint64        // the node's changeSerial at its snapshot
	held     heldCheckpoint
	// replication is the copy of a snapshot to its second place that is in progress, or nil.
	replication *CheckpointReplication
	// holdsUnreportedWrites marks a recovered one with writes whose loss no call has reported. No later save repeats those.
	holdsUnreportedWrites bool
	// Of a recovered one: its user has since changed existing bytes of the file, and has made these writes.
	isOverwritten bool
	rewritten     provenance.Coverage
}

// Record returns the stored record, or nil.
func (c *Checkpoint) Record() *oplog.Record { return c.record }

// Replication returns the copy to the second place that is in progress, or nil.
func (c *Checkpoint) Replication() *CheckpointReplication { return c.replication }

// CheckpointReplication gives its result to the writes that wait for it.
type CheckpointReplication struct{ err error }

// Err returns the result of a copy that has ended.
func (c *CheckpointReplication) Err() error { return c.err }

// BeginReplication precedes the copy of a snapshot to its second place.
func (c *Checkpoint) BeginReplication() { c.replication = &CheckpointReplication{} }

// EndReplication gives the result of that copy to the writes that wait for it.
func (c *Checkpoint) EndReplication(err error) { c.replication.err, c.replication = err, nil }

// SkipChanges counts the changes up to serial as stored, because they need no checkpoint.
func (c *Checkpoint) SkipChanges(serial uint64) { c.serial, c.held.serial = serial, serial }

// LacksChanges reports whether state is still the checkpoint of a node, and lacks changes up to serial.
func (c *Checkpoints) LacksChanges(written *nodes.Node, state *Checkpoint, serial uint64) bool {
	return c.checkpoints[written] == state && state.serial < serial
}

func (c *Checkpoint) getWriterKey() WriterKey {
	return WriterKey{c.record.Key(), c.record.Mutation.GetUser().GetUid()}
}

// GetCheckpoint returns the checkpoint of a node, and adds an empty one if it has none.
func (c *Checkpoints) GetCheckpoint(written *nodes.Node) *Checkpoint {
	if c.checkpoints[written] == nil {
		c.checkpoints[written] = &Checkpoint{storeKey: checkpointPrefix + c.monitor.GenerateID()}
	}
	return c.checkpoints[written]
}

// PutCheckpoint stores a draft that is durable in two places.
func (c *Checkpoints) PutCheckpoint(written *nodes.Node, draft *api.Draft, serial uint64, otherWrites ...replica.Record) {
	state := c.GetCheckpoint(written)
	write := replica.NewDeletion(state.storeKey)
	if state.record, state.serial = c.buildRecord(written, draft), serial; state.record != nil {
		write = state.record.Encode(write.Key)
	}
	c.primaryTerm.Apply(append(otherWrites, write)...)
}

// buildRecord returns the checkpoint of a node whose bytes are draft, or nil if that would hold nobody's work.
func (c *Checkpoints) buildRecord(written *nodes.Node, draft *api.Draft) *oplog.Record {
	if draft.GetSize() == 0 && len(c.listUnsavedStreams(written)) == 0 {
		return nil
	}
	record := c.newCheckpointRecord(written.Key(), written.GetAttributes().Inode, workingcopy.Get(written).Editor(), draft)
	record.Mutation.Coauthors = workingcopy.Get(written).ListCoauthors()
	if c.policy.IsTemporaryFile(written) { // its rename would report the loss, so the copy is only listed
		record.Mutation.Companion = true
	}
	if session := c.edits.GetSession(written.Key()); session != nil && written.Link() == nodes.LinkCurrent {
		record.Mutation.EditSessionId = session.ID() // see Salvage
		c.promoteCheckpoint(written, record)
	}
	return record
}

// newCheckpointRecord returns a recovery copy of key that has the attributes of inode.
func (c *Checkpoints) newCheckpointRecord(key namespace.Key, inode *api.Inode, user *api.User, draft *api.Draft) *oplog.Record {
	inode = proto.CloneOf(inode)
	inode.Content, inode.ContentId, inode.Author = nil, c.monitor.GenerateID(), user
	return &oplog.Record{Draft: draft, Mutation: &api.Mutation{
		Key: key.Encode(), VersionId: c.monitor.GenerateID(), Inode: inode, EditSessionId: c.monitor.GenerateID(), Sequence: c.log.GetNextSequence(),
		User: user, SaveTime: c.monitor.ReadWallTime(), Mode: api.Mutation_RECOVERY, IsSave: true, Companion: c.edits.IsCompanion(key), EpochPosition: c.edits.GetEpochPosition(key),
		IsInRepository: c.edits.IsInRepository(key),
	}}
}

// SupersedeCheckpoint returns the writes that delete a checkpoint whose changes are all among those up to serial.
func (c *Checkpoints) SupersedeCheckpoint(saved *nodes.Node, serial uint64) (deletions []replica.Record) {
	state := c.checkpoints[saved]
	if state == nil || state.serial > serial {
		return nil
	}
	if state.record != nil {
		deletions = append(deletions, replica.NewDeletion(state.storeKey))
	}
	if state.record, state.serial = nil, serial; state.held.serial <= serial {
		deletions = append(deletions, c.endHold(state, serial)...)
	}
	return deletions
}

// DropCheckpoint follows the end of a node's working copy.
func (c *Checkpoints) DropCheckpoint(closed *nodes.Node) {
	if deletions := c.SupersedeCheckpoint(closed, workingcopy.Get(closed).ChangeSerial()); deletions != nil {
		c.primaryTerm.Apply(deletions...)
	}
	delete(c.checkpoints, closed)
}

// holdRecoveredCheckpoint keeps a checkpoint of the previous primary term for recoveredCheckpointDelay.
func (c *Checkpoints) holdRecoveredCheckpoint(stored replica.Record) {
	if len(c.recoveredCheckpoints) == 0 {
		c.monitor.Spawn(c.publishAfterDelay)
	}
	record, _ := oplog.DecodeRecord(stored)
	c.recoveredCheckpoints = append(c.recoveredCheckpoints, &Checkpoint{
		storeKey: stored.Key, record: record, holdsUnreportedWrites: !strings.HasPrefix(stored.Key, previousVersionPrefix),
	})
}

// publishAfterDelay blocks for recoveredCheckpointDelay, and then publishes the recovered checkpoints.
func (c *Checkpoints) publishAfterDelay() {
	if c.monitor.Sleep(recoveredCheckpointDelay); !c.monitor.IsClosed() {
		c.PublishRecoveredCheckpoints()
	}
}

// PublishRecoveredCheckpoints makes recovery copies of the saves that nobody has repeated.
func (c *Checkpoints) PublishRecoveredCheckpoints() {
	for _, recovered := range c.recoveredCheckpoints {
		c.publishRecoveredRecord(recovered.record, recovered.storeKey)
	}
	c.recoveredCheckpoints = nil
}

// MayBeSalvagedIntoUnsent reports whether the other filer may have unflushed writes in an unsent directory, which must then keep its ID.
func (c *Checkpoints) MayBeSalvagedIntoUnsent() bool {
	return slices.ContainsFunc(c.lostHoldDirectoryIDs, func(id string) bool { return c.log.GetNewDirectory(id) != nil })
}

// PublishUnsentCheckpoints precedes a rewrite of an unsent directory, which finds only what is in the log.
func (c *Checkpoints) PublishUnsentCheckpoints() {
	c.recoveredCheckpoints = slices.DeleteFunc(c.recoveredCheckpoints, func(recovered *Checkpoint) bool {
		isUnsent := c.log.GetNewDirectory(recovered.record.Key().DirectoryID) != nil
		if isUnsent {
			c.publishRecoveredRecord(recovered.record, recovered.storeKey)
		}
		return isUnsent
	})
}

// noteReportedLoss follows the error that tells a user of discarded writes.
func (c *Checkpoints) noteReportedLoss(writer WriterKey) {
	for _, recovered := range c.recoveredCheckpoints {
		recovered.holdsUnreportedWrites = recovered.holdsUnreportedWrites && recovered.getWriterKey() != writer
	}
}

// NoteRepetition precedes a write of length bytes at offset, or a truncation with an offset of -1, with which a user may be repeating a save.
func (c *Checkpoints) NoteRepetition(writer *opens.Handle, offset int64, length int) {
	for _, recovered := range c.recoveredCheckpoints {
		if !recovered.holdsUnreportedWrites && recovered.getWriterKey() == GetWriterKey(writer) {
			recovered.isOverwritten = recovered.isOverwritten || offset < int64(writer.Node().File().Size())
			recovered.rewritten.AddWrite(uint64(max(offset, 0)), uint64(length))
		}
	}
}

// supersedeRecoveredCheckpoints returns the writes that delete the recovered checkpoints whose user has replaced the whole file with save.
func (c *Checkpoints) supersedeRecoveredCheckpoints(save *oplog.Record) (deletions []replica.Record) {
	c.recoveredCheckpoints = slices.DeleteFunc(c.recoveredCheckpoints, func(recovered *Checkpoint) bool {
		isRepeated := recovered.isOverwritten && save.Draft.GetSize() > 0 && recovered.rewritten.CoversFile(save.Draft.GetSize()) &&
			recovered.getWriterKey() == WriterKey{save.Key(), save.Mutation.GetUser().GetUid()}
		if isRepeated {
			deletions = append(deletions, replica.NewDeletion(recovered.storeKey))
		}
		return isRepeated
	})
	return deletions
}

// publishRecoveredRecord moves a stored flush record that has no handle any more from storeKey into the log.
func (c *Checkpoints) publishRecoveredRecord(record *oplog.Record, storeKey string) {
	// Salvage identifies a flush by its version. Its edit session may have later saves with the same sequence number.
	record.Mutation.FlushSessionId, record.Mutation.FlushSequence = record.Mutation.GetVersionId(), record.Mutation.GetSequence()
	// The record gets a sequence number of this primary term, so it needs a session ID of this primary term.
	record.Mutation.EditSessionId, record.AppendTime = c.monitor.GenerateID(), c.monitor.Now()
	isRecoveryCopy := record.Mutation.GetMode() == api.Mutation_RECOVERY
	if session := c.edits.GetSession(record.Key()); session != nil && !isRecoveryCopy {
		record.Mutation.EditSessionId = session.ID()
	}
	c.appender.AppendRecords([]*oplog.Record{record}, isRecoveryCopy, replica.NewDeletion(storeKey))
}

// listUnsavedStreams returns the streams of an overwritten file whose values SelectSavedXattrs has deferred.
func (c *Checkpoints) listUnsavedStreams(written *nodes.Node) []*api.Xattr {
	working := workingcopy.Get(written)
	if !working.IsRewritten() || !working.HasNewContent() || working.FlushRecord() != nil || written.Link() != nodes.LinkCurrent {
		return nil
	}
	return namespace.ListOverwrittenStreams(written.Inode(), c.tree.GetView(written.Key()).Inode)
}
