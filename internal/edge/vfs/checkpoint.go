package vfs

import (
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/provenance"
	"leasefs/internal/edge/replica"
)

// A checkpoint stores unsaved writes as a flush record that becomes a recovery copy, unless they only append. An SMB client that has no
// dirty pages reports a successful close after a failover, so its program never learns that its writes were discarded.

const (
	checkpointPrefix = flushPrefix + "checkpoint/"
	// previousVersionPrefix holds the checkpoints that have no unsaved writes, but the version before an unfinished save.
	previousVersionPrefix = checkpointPrefix + "previous/"
	// recoveredCheckpointDelay is how long after a failover a user can repeat a save, which makes its checkpoint needless.
	recoveredCheckpointDelay = 30 * time.Second
)

// checkpoint is the state of a node that has a stored checkpoint, or is about to get one.
type checkpoint struct {
	storeKey string
	record   *oplog.Record // nil until it is stored
	serial   uint64        // the node's changeSerial at its snapshot
	// replication is the copy of a snapshot to its second place that is in progress, or nil.
	replication *checkpointReplication
	// holdsUnreportedWrites marks a recovered one with writes whose loss no call has reported. No later save repeats those.
	holdsUnreportedWrites bool
	// Of a recovered one: its user has since changed existing bytes of the file, and has made these writes.
	isOverwritten bool
	rewritten     provenance.Coverage
}

// checkpointReplication gives its result to the writes that wait for it.
type checkpointReplication struct{ err error }

func (c *checkpoint) getWriterKey() writerKey {
	return writerKey{c.record.Key(), c.record.Mutation.GetUser().GetUid()}
}

func (fs *FileSystem) getCheckpoint(written *node) *checkpoint {
	if fs.checkpoints[written] == nil {
		fs.checkpoints[written] = &checkpoint{storeKey: checkpointPrefix + fs.generateID()}
	}
	return fs.checkpoints[written]
}

// checkpointChange may block. It precedes the reply to a change, which a remote client does not repeat.
func (fs *FileSystem) checkpointChange(writer *handle) error {
	if !writer.isRemote {
		return nil
	}
	return fs.storeCheckpoint(writer.node)
}

// isTemporaryFile reports whether written is a new file that a rename is expected to put in place.
func (fs *FileSystem) isTemporaryFile(written *node) bool {
	temporary, uid := fs.hints.GetTemporary(written.key), written.editor.GetUid()
	return fs.isUnpublishedTemporary(written.key) || temporary != nil && temporary.UID == uid && fs.isTemporaryName(uid, written.key)
}

// storeCheckpoint blocks until the node's unsaved writes are durable in two places. A node replicates one snapshot at a
// time, so the writes that arrive meanwhile share the next checkpoint.
func (fs *FileSystem) storeCheckpoint(written *node) (err error) {
	state, serial := fs.getCheckpoint(written), written.changeSerial
	if written.link == linkRemoved || fs.isOwnerFileInUse(written.key) {
		state.serial = serial
		return nil
	}
	for err == nil && fs.checkpoints[written] == state && state.serial < serial {
		if running := state.replication; running == nil {
			err = fs.replicateCheckpoint(written, state)
		} else if err = fs.waitUntil(&operation{}, nil, fs.changed, func() bool { return state.replication != running }); err == nil {
			err = running.err
		}
	}
	if err != nil {
		return err
	}
	return fs.waitDurable(fs.primaryTerm.Apply())
}

// replicateCheckpoint blocks until the node's present bytes are in two places, and stores their record.
func (fs *FileSystem) replicateCheckpoint(written *node, state *checkpoint) error {
	draft, serial, running := written.file.Snapshot(), written.changeSerial, &checkpointReplication{}
	defer fs.config.Content.Release(draft)
	state.replication = running
	running.err = fs.runUnlocked(func() error { return fs.primaryTerm.ReplicateDraft(draft) })
	state.replication = nil
	if running.err == nil && fs.checkpoints[written] == state && serial > state.serial {
		fs.putCheckpoint(written, draft, serial)
	}
	fs.changed.Broadcast()
	return running.err
}

// putCheckpoint stores a draft that is durable in two places.
func (fs *FileSystem) putCheckpoint(written *node, draft *api.Draft, serial uint64, otherWrites ...replica.Record) {
	state := fs.getCheckpoint(written)
	write := replica.NewDeletion(state.storeKey)
	if state.record, state.serial = nil, serial; draft.GetSize() > 0 || len(fs.listUnsavedStreams(written)) > 0 {
		state.record = fs.newCheckpointRecord(written.key, written.getAttributes().Inode, written.editor, draft)
		if fs.isTemporaryFile(written) { // its rename would report the loss, so the copy is only listed
			state.record.Mutation.Companion = true
		}
		if session := fs.getSession(written.key); session != nil && written.link == linkCurrent {
			state.record.Mutation.EditSessionId = session.id // see Salvage
			fs.promoteCheckpoint(written, state.record)
		}
		write = state.record.Encode(write.Key)
	}
	fs.primaryTerm.Apply(append(otherWrites, write)...)
}

// newCheckpointRecord returns a recovery copy of key that has the attributes of inode.
func (fs *FileSystem) newCheckpointRecord(key namespace.Key, inode *api.Inode, user *api.User, draft *api.Draft) *oplog.Record {
	inode = proto.CloneOf(inode)
	inode.Content, inode.ContentId, inode.Author = nil, fs.generateID(), user
	return &oplog.Record{Draft: draft, Mutation: &api.Mutation{
		Key: key.Encode(), VersionId: fs.generateID(), Inode: inode, EditSessionId: fs.generateID(), Sequence: fs.log.GetNextSequence(),
		User: user, SaveTime: fs.readWallTime(), Mode: api.Mutation_RECOVERY, IsSave: true, Companion: fs.isCompanion(key), EpochPosition: fs.getEpochPosition(key),
	}}
}

// updateCheckpoint follows a change of the node's attributes.
func (fs *FileSystem) updateCheckpoint(changed *node) {
	fs.restrictEmptiedVersion(changed)
	if state := fs.checkpoints[changed]; state != nil && state.record != nil {
		fs.putCheckpoint(changed, state.record.Draft, state.serial)
	} else if len(fs.listUnsavedStreams(changed)) > 0 {
		fs.putCheckpoint(changed, content.NewDraft(nil), fs.getCheckpoint(changed).serial)
	}
}

// supersedeCheckpoint returns the writes that delete a checkpoint whose changes are all among those up to serial.
func (fs *FileSystem) supersedeCheckpoint(saved *node, serial uint64) (deletions []replica.Record) {
	state := fs.checkpoints[saved]
	if state == nil || state.serial > serial {
		return nil
	}
	if state.record != nil {
		deletions = append(deletions, replica.NewDeletion(state.storeKey))
	}
	state.record, state.serial = nil, serial
	return deletions
}

// dropCheckpoint follows the end of a node's working copy.
func (fs *FileSystem) dropCheckpoint(closed *node) {
	if deletions := fs.supersedeCheckpoint(closed, closed.changeSerial); deletions != nil {
		fs.primaryTerm.Apply(deletions...)
	}
	delete(fs.checkpoints, closed)
}

// holdRecoveredCheckpoint keeps a checkpoint of the previous primary term for recoveredCheckpointDelay.
func (fs *FileSystem) holdRecoveredCheckpoint(stored replica.Record) {
	if len(fs.recoveredCheckpoints) == 0 {
		fs.spawn(func() {
			if fs.sleep(recoveredCheckpointDelay); !fs.isClosed {
				fs.publishRecoveredCheckpoints()
			}
		})
	}
	record, _ := oplog.DecodeRecord(stored)
	fs.recoveredCheckpoints = append(fs.recoveredCheckpoints, &checkpoint{
		storeKey: stored.Key, record: record, holdsUnreportedWrites: !strings.HasPrefix(stored.Key, previousVersionPrefix),
	})
}

// publishRecoveredCheckpoints makes recovery copies of the saves that nobody has repeated.
func (fs *FileSystem) publishRecoveredCheckpoints() {
	for _, recovered := range fs.recoveredCheckpoints {
		fs.publishRecoveredRecord(recovered.record, recovered.storeKey)
	}
	fs.recoveredCheckpoints = nil
}

// publishUnsentCheckpoints precedes a rewrite of an unsent directory, which finds only what is in the log.
func (fs *FileSystem) publishUnsentCheckpoints() {
	fs.recoveredCheckpoints = slices.DeleteFunc(fs.recoveredCheckpoints, func(recovered *checkpoint) bool {
		isUnsent := fs.log.GetNewDirectory(recovered.record.Key().DirectoryID) != nil
		if isUnsent {
			fs.publishRecoveredRecord(recovered.record, recovered.storeKey)
		}
		return isUnsent
	})
}

// noteReportedLoss follows the error that tells a user of discarded writes.
func (fs *FileSystem) noteReportedLoss(writer writerKey) {
	for _, recovered := range fs.recoveredCheckpoints {
		recovered.holdsUnreportedWrites = recovered.holdsUnreportedWrites && recovered.getWriterKey() != writer
	}
}

// noteRepetition precedes a write of length bytes at offset, or a truncation with an offset of -1, with which a user may be repeating a save.
func (fs *FileSystem) noteRepetition(writer *handle, offset int64, length int) {
	for _, recovered := range fs.recoveredCheckpoints {
		if !recovered.holdsUnreportedWrites && recovered.getWriterKey() == writer.getWriterKey() {
			recovered.isOverwritten = recovered.isOverwritten || offset < int64(writer.node.file.Size())
			recovered.rewritten.AddWrite(uint64(max(offset, 0)), uint64(length))
		}
	}
}

// supersedeRecoveredCheckpoints returns the writes that delete the recovered checkpoints whose user has replaced the whole file with save.
func (fs *FileSystem) supersedeRecoveredCheckpoints(save *oplog.Record) (deletions []replica.Record) {
	fs.recoveredCheckpoints = slices.DeleteFunc(fs.recoveredCheckpoints, func(recovered *checkpoint) bool {
		isRepeated := recovered.isOverwritten && save.Draft.GetSize() > 0 && recovered.rewritten.CoversFile(save.Draft.GetSize()) &&
			recovered.getWriterKey() == writerKey{save.Key(), save.Mutation.GetUser().GetUid()}
		if isRepeated {
			deletions = append(deletions, replica.NewDeletion(recovered.storeKey))
		}
		return isRepeated
	})
	return deletions
}
