package vfs

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
)

// After a disconnect or a failover an SMB client reopens its file and continues to write, without telling the
// application. A write marker records that a user has unsaved writes to a name. If those writes are discarded,
// the marker makes the continuation fail, so that the rest of the save does not land on another version.

const (
	// markerOwnerKey holds the last lease session whose markers are complete. A new one lacks those that only the partner has.
	markerOwnerKey    = replica.PrefixUser + "write-markers"
	maxDiscardedSaves = 100_000
	// resumeTimeout is how long after a refused change the user's fsyncs and renames fail too. Blind writes fail without a time limit.
	resumeTimeout = 2 * time.Minute
)

type saveTable struct {
	// guardEndTimes is nil if the markers are complete. Otherwise any remote client may be continuing a discarded save,
	// unless this table has 0, because its user has begun a new save. Any other value is resumeTimeout after the first refusal.
	guardEndTimes        *simplelru.LRU[writerKey, time.Duration]
	discardedSaves       *simplelru.LRU[writerKey, *discardedSave]
	checkpoints          map[*node]*checkpoint
	recoveredCheckpoints []*checkpoint // of the previous primary term
	emptiedVersions      map[*node]*emptiedVersion
	loggedRemovals       map[string]*oplog.Record         // by the ID of the removed directory
	removedDirectories   *simplelru.LRU[string, struct{}] // the IDs that the hub has reported as removed
	abandonedNodes       map[writerKey]*node              // have the marker of a disconnected client, and are still open
}

type writerKey struct {
	key namespace.Key
	uid uint32
}

type writeMarker struct {
	writerKey
	storeKey string // a replaced file that is still open has its own
	position uint64
	// extendedSize is the size of the file before the writes, if they have changed no byte below it. Otherwise it is -1.
	extendedSize int64
}

// discardedSave stands for writes that succeeded and are in no version of the name. Its marker stays stored.
type discardedSave struct {
	storeKey    string
	onlyExtends bool                // the writes changed no saved byte, so a write at the end of the file cannot be their continuation
	isReported  bool                // to any client of the user
	expiryTime  time.Duration       // resumeTimeout after the first refused change, or 0
	reloadedBy  filesystem.ClientID // the last client that has read the file from its start after expiryTime
}

func (h *handle) getWriterKey() writerKey { return writerKey{h.node.key, h.uid} }

// resumeGuard restricts a write handle that may continue a discarded save. A truncation to 0 lifts any guard.
type resumeGuard int

const (
	guardNone       resumeGuard = iota
	guardBlindWrite             // the handle must read from offset 0 first, or rewrite the whole file
	guardAllAccess              // the open has failed in effect; Samba truncates only after its open has succeeded
)

// loadWriteMarkers finds the saves that the end of the previous primary term has discarded.
func (fs *FileSystem) loadWriteMarkers() {
	fs.emptiedVersions, fs.loggedRemovals = map[*node]*emptiedVersion{}, map[string]*oplog.Record{}
	fs.recoverLoggedRemovals()
	fs.removedDirectories, _ = simplelru.NewLRU[string, struct{}](maxRemovedDirectories, nil) // fails only for a size below 1
	fs.abandonedNodes, fs.checkpoints = map[writerKey]*node{}, map[*node]*checkpoint{}
	fs.discardedSaves, _ = simplelru.NewLRU(maxDiscardedSaves, func(_ writerKey, removed *discardedSave) { // fails only for a size below 1
		fs.primaryTerm.Apply(replica.NewDeletion(removed.storeKey))
	})
	if owner, isFound := fs.primaryTerm.Get(markerOwnerKey); string(owner.Value) != fs.primaryTerm.LeaseSessionID() {
		if isFound || fs.primaryTerm.State().Epoch > 1 {
			fs.guardEndTimes, _ = simplelru.NewLRU[writerKey, time.Duration](maxDiscardedSaves, nil)
			fs.spawn(fs.awaitPartnerMarkers)
		} else {
			fs.storeMarkerOwner()
		}
	}
	for _, marker := range fs.listStoredMarkers() {
		fs.addStoredMarker(marker)
	}
}

// storedMarker is a write marker that this primary term has not made.
type storedMarker struct {
	writerKey
	discardedSave
}

func (fs *FileSystem) listStoredMarkers() (markers []storedMarker) {
	replica.ScanPrefix(fs.primaryTerm, replica.PrefixWriteMarker, func(record replica.Record) {
		stored := replica.Decode[api.WriteMarker](record)
		markers = append(markers, storedMarker{
			writerKey{namespace.DecodeKey(stored.GetKey()), stored.GetUser().GetUid()},
			discardedSave{storeKey: record.Key, onlyExtends: stored.GetOnlyExtends(), isReported: stored.GetReported()},
		})
	})
	return markers
}

// putMarker stores the marker of writer under storeKey.
func (fs *FileSystem) putMarker(storeKey string, writer writerKey, onlyExtends, isReported bool) (position uint64) {
	user := &api.User{Office: fs.config.Office, Uid: writer.uid}
	return fs.primaryTerm.Apply(replica.NewRecord(storeKey, &api.WriteMarker{Key: writer.key.Encode(), User: user, OnlyExtends: onlyExtends, Reported: isReported}))
}

// addStoredMarker lets a marker of an earlier lease session stop only blind writes, because its save may have finished.
func (fs *FileSystem) addStoredMarker(marker storedMarker) {
	marker.isReported = marker.isReported || fs.guardEndTimes != nil
	fs.discardedSaves.Remove(marker.writerKey) // deletes an earlier marker
	fs.discardedSaves.Add(marker.writerKey, &marker.discardedSave)
}

// awaitPartnerMarkers blocks until the pair is in sync, and then replaces the guard on all names with the partner's markers.
func (fs *FileSystem) awaitPartnerMarkers() {
	for !fs.isClosed && fs.primaryTerm.State().Mode != replica.ModePaired {
		fs.sleep(time.Second)
	}
	if fs.isClosed {
		return
	}
	isKnown := map[string]bool{}
	for _, discarded := range fs.discardedSaves.Values() {
		isKnown[discarded.storeKey] = true
	}
	for _, open := range fs.handles {
		for _, marker := range open.node.markers {
			isKnown[marker.storeKey] = true
		}
	}
	for _, marker := range fs.listStoredMarkers() {
		if !isKnown[marker.storeKey] {
			fs.addStoredMarker(marker)
		}
	}
	fs.guardEndTimes = nil
	fs.storeMarkerOwner()
}

func (fs *FileSystem) mayLackMarker(writer writerKey) bool {
	if fs.guardEndTimes == nil {
		return false
	}
	endTime, isFound := fs.guardEndTimes.Get(writer)
	return !isFound || endTime != 0
}

// hasRefusalExpired reports whether resumeTimeout has passed since the first refusal of a user's change.
func (fs *FileSystem) hasRefusalExpired(writer writerKey) bool {
	var expiryTime time.Duration
	if found := fs.findDiscardedSave(writer); found != nil {
		expiryTime = found.expiryTime
	} else if fs.guardEndTimes != nil {
		expiryTime, _ = fs.guardEndTimes.Peek(writer)
	}
	return expiryTime != 0 && fs.now() >= expiryTime
}

// endGuard records that a user has begun a new save of a name, or has removed its file.
func (fs *FileSystem) endGuard(writer writerKey) {
	fs.discardedSaves.Remove(writer)
	if fs.guardEndTimes != nil {
		fs.guardEndTimes.Add(writer, 0)
	}
}

// storeMarkerOwner declares the stored markers complete. Until then each primary term guards all remote write-opens anew.
func (fs *FileSystem) storeMarkerOwner() {
	fs.primaryTerm.Apply(replica.Record{Key: markerOwnerKey, Value: []byte(fs.primaryTerm.LeaseSessionID())})
}

func (fs *FileSystem) addDiscardedSave(marker writeMarker) {
	fs.discardedSaves.Remove(marker.writerKey) // deletes the marker of an earlier one
	fs.discardedSaves.Add(marker.writerKey, &discardedSave{storeKey: marker.storeKey, onlyExtends: marker.extendedSize >= 0})
}

// storeWriteMarker returns the position of the marker for the handle's user, or 0 if the node needs none.
func (fs *FileSystem) storeWriteMarker(writer *handle) (position uint64) {
	return fs.storeWriteMarkerAt(writer, -1)
}

// storeWriteMarkerAt is storeWriteMarker for a write at offset, or for any other change if offset is -1.
func (fs *FileSystem) storeWriteMarkerAt(writer *handle, offset int64) (position uint64) {
	if writer.formerName != nil { // the client reopens the name that it opened, which may be either
		position = fs.storeNameMarker(writer, writerKey{writer.formerName.key, writer.uid}, offset)
	}
	return max(position, fs.storeNameMarker(writer, writer.getWriterKey(), offset))
}

func (fs *FileSystem) storeNameMarker(writer *handle, marked writerKey, offset int64) (position uint64) {
	written := writer.node
	if index := slices.IndexFunc(written.markers, func(marker writeMarker) bool { return marker.writerKey == marked }); index >= 0 {
		marker := &written.markers[index]
		if offset < marker.extendedSize {
			marker.extendedSize, marker.position = -1, fs.putMarker(marker.storeKey, marked, false, false)
		}
		return marker.position
	}
	if written.link == linkRemoved || fs.isOwnerFileInUse(written.key) {
		return 0
	}
	fs.endGuard(marked)
	storeKey := fmt.Sprintf("%s%s/%d/%d", replica.PrefixWriteMarker, marked.key, writer.uid, written.id)
	extendedSize := int64(written.file.Size())
	if offset < extendedSize || written.isRewritten {
		extendedSize = -1
	}
	position = fs.putMarker(storeKey, marked, extendedSize >= 0, false)
	written.markers = append(written.markers, writeMarker{marked, storeKey, position, extendedSize})
	return position
}

// waitForMarker may block. A remote client does not repeat a change that has succeeded, so its marker must survive a failover.
func (fs *FileSystem) waitForMarker(writer *handle, position uint64) error {
	if !writer.isRemote || position <= writer.durableMarkerPosition {
		return nil
	}
	err := fs.waitDurable(position)
	if err == nil {
		writer.durableMarkerPosition = position
	}
	return err
}

// takeMarkerDeletions returns the writes that delete the node's markers.
func (n *node) takeMarkerDeletions() []replica.Record {
	var deletions []replica.Record
	for _, marker := range n.markers {
		deletions = append(deletions, replica.NewDeletion(marker.storeKey))
	}
	n.markers = nil
	return deletions
}

func (fs *FileSystem) deleteWriteMarkers(written *node) {
	if len(written.markers) > 0 {
		fs.primaryTerm.Apply(written.takeMarkerDeletions()...)
	}
}

// recordDiscardedSaves precedes the loss of a node's unsaved writes.
func (fs *FileSystem) recordDiscardedSaves(closed *node) {
	maps.DeleteFunc(fs.abandonedNodes, func(_ writerKey, abandoned *node) bool { return abandoned == closed })
	if closed.link == linkRemoved {
		fs.deleteWriteMarkers(closed) // its own client has discarded the file
	}
	for _, marker := range closed.markers {
		fs.addDiscardedSave(marker)
		if !slices.ContainsFunc(closed.unsavedWriters, func(writer *handle) bool { return writer.uid == marker.uid && writer.isAbandoned }) {
			_ = fs.refuseResumedSave(marker.writerKey) // the call that failed has returned its own error
		}
	}
	closed.markers = nil
}

// discardDisplacedSave precedes a write-open. Abandoned writes cannot be continued once their file has lost
// its name, although another handle may keep it open.
func (fs *FileSystem) discardDisplacedSave(writer writerKey) {
	displaced := fs.abandonedNodes[writer]
	if displaced == nil || displaced == fs.linkedNodes[writer.key] || displaced.link == linkRemoved {
		return
	}
	if index := slices.IndexFunc(displaced.markers, func(marker writeMarker) bool { return marker.writerKey == writer }); index >= 0 {
		fs.addDiscardedSave(displaced.markers[index])
		displaced.markers = slices.Delete(displaced.markers, index, index+1)
	}
}

func (fs *FileSystem) findDiscardedSave(writer writerKey) *discardedSave {
	found, _ := fs.discardedSaves.Peek(writer)
	return found
}

// reportDiscardedSave returns the error for an open or a read that may continue a discarded save.
func (fs *FileSystem) reportDiscardedSave(writer writerKey) error {
	fs.noteReportedLoss(writer)
	if found := fs.findDiscardedSave(writer); found != nil && !found.isReported {
		found.isReported = true
		fs.putMarker(found.storeKey, writer, found.onlyExtends, true)
	}
	return fmt.Errorf("%q: %w", writer.key.Name, filesystem.ErrSaveInterrupted)
}

// refuseResumedSave is reportDiscardedSave for a change.
func (fs *FileSystem) refuseResumedSave(writer writerKey) error {
	if fs.guardEndTimes != nil && !fs.guardEndTimes.Contains(writer) {
		fs.guardEndTimes.Add(writer, fs.now()+resumeTimeout)
	}
	if found := fs.findDiscardedSave(writer); found != nil && found.expiryTime == 0 {
		found.expiryTime = fs.now() + resumeTimeout
	}
	return fs.reportDiscardedSave(writer)
}

// selectResumeGuard returns the guard for a write-open of key, or the error that refuses it.
func (fs *FileSystem) selectResumeGuard(op *operation, key namespace.Key, flags filesystem.OpenFlags) (resumeGuard, error) {
	writer := writerKey{key, op.UID}
	fs.discardDisplacedSave(writer)
	found := fs.findDiscardedSave(writer)
	isReported := found != nil && found.isReported || found == nil && fs.guardEndTimes != nil && fs.guardEndTimes.Contains(writer)
	switch {
	case isReported && namespace.IsJournalName(key.Name):
		return guardNone, nil // its database syncs and rewrites it to recover, and verifies what it replays
	case found != nil && found.reloadedBy != 0 && found.reloadedBy == op.Client:
		return guardNone, nil
	case found == nil && op.IsRemote && !flags.Truncate && !flags.Exclusive && fs.mayLackMarker(writer):
		return guardBlindWrite, nil
	case found == nil, flags.Truncate, found.isReported && (flags.Append || flags.Exclusive):
		return guardNone, nil
	case found.isReported, flags.Exclusive:
		return guardBlindWrite, nil
	case op.IsRemote:
		return guardAllAccess, nil
	}
	return guardNone, fs.reportDiscardedSave(writer)
}

// checkGuardedRead precedes a read at offset.
func (fs *FileSystem) checkGuardedRead(reader *handle, offset int64) error {
	if reader.isWriter() {
		if err := fs.checkAbandonedWrites(reader); err != nil {
			return err
		}
	}
	if reader.node.noteSharedRead(reader); reader.guard == guardAllAccess {
		return fs.reportDiscardedSave(writerKey{reader.node.key, reader.uid})
	}
	if offset == 0 {
		reader.guard = guardNone
		if found := fs.findDiscardedSave(reader.getWriterKey()); found != nil && fs.hasRefusalExpired(reader.getWriterKey()) {
			found.reloadedBy = reader.client
		}
	}
	return nil
}

// checkGuardedChange precedes a write at offset, or a change of the size with an offset of 0.
func (fs *FileSystem) checkGuardedChange(writer *handle, offset int64) error {
	if err := fs.checkAbandonedWrites(writer); err != nil {
		return err
	}
	if writer.guard == guardBlindWrite && offset > 0 && uint64(offset) == writer.node.file.Size() && fs.mayAppend(writer.getWriterKey()) {
		writer.guard = guardNone
	}
	if writer.guard == guardNone {
		return nil
	}
	err := fs.refuseResumedSave(writerKey{writer.node.key, writer.uid})
	if writer.guard == guardAllAccess || offset > 0 {
		if writer.guard = guardAllAccess; writer.isCreator {
			fs.failSave(writer.node, &saveFailure{cause: err})
		}
		return err
	}
	writer.guard = guardNone
	if writer.node.flushState != flushUnfinished {
		fs.publishFlushed(writer.node)
	}
	fs.failSave(writer.node, &saveFailure{cause: err, acceptsRewrite: true})
	return nil
}

// mayAppend reports whether a user who has received the error may write at the end of the file without reading it.
func (fs *FileSystem) mayAppend(writer writerKey) bool {
	if found := fs.findDiscardedSave(writer); found != nil {
		return found.onlyExtends
	}
	return fs.hasRefusalExpired(writer)
}

// checkRenamedSave refuses to make a document of a file whose last save did not finish: the name holds an earlier state.
func (fs *FileSystem) checkRenamedSave(op *operation, source, destination *lockedName) error {
	writer, moved := writerKey{source.key, op.UID}, fs.linkedNodes[source.key]
	if moved != nil && moved.isTorn() {
		return fs.refuseResumedSave(writer)
	}
	inode, isDiscarded := fs.getLiveInode(source.key), fs.findDiscardedSave(writer) != nil && !fs.hasRefusalExpired(writer)
	if !isDiscarded && inode.GetContentId() != deriveUnsavedContentID(inode) || source.key == destination.key {
		return nil
	}
	replaced := fs.getSession(destination.key)
	replacesFile := fs.getLiveInode(destination.key) != nil || replaced != nil && fs.isDocumentMissing(replaced)
	if isDiscarded && fs.config.Patterns.IsTemporary(source.key.Name) || replacesFile && destination.role == editsession.Document {
		return fs.refuseResumedSave(writer)
	}
	return nil
}
