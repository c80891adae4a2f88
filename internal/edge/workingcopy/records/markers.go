package records

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/api"
	"leasefs/internal/core/attachment"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/workingcopy"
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

// Markers has the write markers, the saves that have been discarded, and the databases that clients have failed to read.
type Markers struct {
	config      *host.Config
	primaryTerm replica.PrimaryTerm
	monitor     *monitor.Monitor
	nodes       *nodes.Table
	opens       *opens.Table
	tree        *tree.Tree
	edits       *edits.Table
	checkpoints *Checkpoints

	// guardEndTimes is nil if the markers are complete. Otherwise any remote client may be continuing a discarded save,
	// unless this table has 0, because its user has begun a new save. Any other value is resumeTimeout after the first refusal.
	guardEndTimes  *simplelru.LRU[WriterKey, time.Duration]
	discardedSaves *simplelru.LRU[WriterKey, *discardedSave]
	abandonedNodes map[WriterKey]*nodes.Node // have the marker of a disconnected client, and are still open

	unreadDatabases *simplelru.LRU[clientDatabase, *unreadDatabase]
}

// NewMarkers returns a Markers with its collaborators.
func NewMarkers(
	config *host.Config, primaryTerm replica.PrimaryTerm, monitor *monitor.Monitor, nodeTable *nodes.Table, opens *opens.Table,
	tree *tree.Tree, edits *edits.Table, checkpoints *Checkpoints,
) *Markers {
	unreadDatabases, _ := simplelru.NewLRU[clientDatabase, *unreadDatabase](maxUnreadDatabases, nil) // fails only for a size below 1
	return &Markers{
		config: config, primaryTerm: primaryTerm, monitor: monitor, nodes: nodeTable, opens: opens, tree: tree, edits: edits,
		checkpoints: checkpoints, abandonedNodes: map[WriterKey]*nodes.Node{}, unreadDatabases: unreadDatabases,
	}
}

// WriterKey identifies one user's writes to one name.
type WriterKey struct {
	Key namespace.Key
	UID uint32
}

type writeMarker struct {
	WriterKey
	storeKey string // a replaced file that is still open has its own
	position uint64
	// extendedSize is the size of the file before the writes, if they have changed no byte below it. Otherwise it is -1.
	extendedSize int64
}

// markerList has the stored write markers of a node.
type markerList struct {
	markers []writeMarker
}

func getMarkerList(n *nodes.Node) *markerList { return attachment.Get[markerList](n.Attachments()) }

// discardedSave stands for writes that succeeded and are in no version of the name. Its marker stays stored.
type discardedSave struct {
	storeKey    string
	onlyExtends bool                // the writes changed no saved byte, so a write at the end of the file cannot be their continuation
	isReported  bool                // to any client of the user
	expiryTime  time.Duration       // resumeTimeout after the first refused change, or 0
	reloadedBy  filesystem.ClientID // the last client that has read the file from its start after expiryTime
}

// GetWriterKey returns the present name and the user of a handle.
func GetWriterKey(h *opens.Handle) WriterKey { return WriterKey{h.Node().Key(), h.UID()} }

// LoadWriteMarkers finds the saves that the end of the previous primary term has discarded.
func (m *Markers) LoadWriteMarkers() {

	m.discardedSaves, _ = simplelru.NewLRU(maxDiscardedSaves, func(_ WriterKey, removed *discardedSave) { // fails only for a size below 1
		m.primaryTerm.Apply(replica.NewDeletion(removed.storeKey))
	})
	if owner, isFound := m.primaryTerm.Get(markerOwnerKey); string(owner.Value) != m.primaryTerm.LeaseSessionID() {
		if isFound || m.primaryTerm.State().Epoch > 1 {
			m.guardEndTimes, _ = simplelru.NewLRU[WriterKey, time.Duration](maxDiscardedSaves, nil)
			m.monitor.Spawn(m.awaitPartnerMarkers)
		} else {
			m.storeMarkerOwner()
		}
	}
	for _, marker := range m.listStoredMarkers() {
		m.addStoredMarker(marker)
	}
}

// storedMarker is a write marker that this primary term has not made.
type storedMarker struct {
	WriterKey
	discardedSave
}

func (m *Markers) listStoredMarkers() (markers []storedMarker) {
	replica.ScanPrefix(m.primaryTerm, replica.PrefixWriteMarker, func(record replica.Record) {
		stored := replica.Decode[api.WriteMarker](record)
		markers = append(markers, storedMarker{
			WriterKey{namespace.DecodeKey(stored.GetKey()), stored.GetUser().GetUid()},
			discardedSave{storeKey: record.Key, onlyExtends: stored.GetOnlyExtends(), isReported: stored.GetReported()},
		})
	})
	return markers
}

// putMarker stores the marker of writer under storeKey.
func (m *Markers) putMarker(storeKey string, writer WriterKey, onlyExtends, isReported bool) (position uint64) {
	user := &api.User{Office: m.config.Office, Uid: writer.UID}
	return m.primaryTerm.Apply(replica.NewRecord(storeKey, &api.WriteMarker{Key: writer.Key.Encode(), User: user, OnlyExtends: onlyExtends, Reported: isReported}))
}

// addStoredMarker lets a marker of an earlier lease session stop only blind writes, because its save may have finished.
func (m *Markers) addStoredMarker(marker storedMarker) {
	marker.isReported = marker.isReported || m.guardEndTimes != nil
	m.discardedSaves.Remove(marker.WriterKey) // deletes an earlier marker
	m.discardedSaves.Add(marker.WriterKey, &marker.discardedSave)
}

// awaitPartnerMarkers blocks until the pair is in sync, and then replaces the guard on all names with the partner's markers.
func (m *Markers) awaitPartnerMarkers() {
	for !m.monitor.IsClosed() && m.primaryTerm.State().Mode != replica.ModePaired {
		m.monitor.Sleep(time.Second)
	}
	if m.monitor.IsClosed() {
		return
	}
	isKnown := map[string]bool{}
	for _, discarded := range m.discardedSaves.Values() {
		isKnown[discarded.storeKey] = true
	}
	for open := range m.opens.AllHandles() {
		for _, marker := range getMarkerList(open.Node()).markers {
			isKnown[marker.storeKey] = true
		}
	}
	for _, marker := range m.listStoredMarkers() {
		if !isKnown[marker.storeKey] {
			m.addStoredMarker(marker)
		}
	}
	m.guardEndTimes = nil
	m.storeMarkerOwner()
}

func (m *Markers) mayLackMarker(writer WriterKey) bool {
	if m.guardEndTimes == nil {
		return false
	}
	endTime, isFound := m.guardEndTimes.Get(writer)
	return !isFound || endTime != 0
}

// HasRefusalExpired reports whether resumeTimeout has passed since the first refusal of a user's change.
func (m *Markers) HasRefusalExpired(writer WriterKey) bool {
	var expiryTime time.Duration
	if found := m.findDiscardedSave(writer); found != nil {
		expiryTime = found.expiryTime
	} else if m.guardEndTimes != nil {
		expiryTime, _ = m.guardEndTimes.Peek(writer)
	}
	return expiryTime != 0 && m.monitor.Now() >= expiryTime
}

// EndGuard records that a user has begun a new save of a name, or has removed its file.
func (m *Markers) EndGuard(writer WriterKey) {
	m.discardedSaves.Remove(writer)
	if m.guardEndTimes != nil {
		m.guardEndTimes.Add(writer, 0)
	}
}

// storeMarkerOwner declares the stored markers complete. Until then each primary term guards all remote write-opens anew.
func (m *Markers) storeMarkerOwner() {
	m.primaryTerm.Apply(replica.Record{Key: markerOwnerKey, Value: []byte(m.primaryTerm.LeaseSessionID())})
}

func (m *Markers) addDiscardedSave(marker writeMarker) {
	m.discardedSaves.Remove(marker.WriterKey) // deletes the marker of an earlier one
	m.discardedSaves.Add(marker.WriterKey, &discardedSave{storeKey: marker.storeKey, onlyExtends: marker.extendedSize >= 0})
}

// StoreWriteMarker returns the position of the marker for the handle's user, or 0 if the node needs none.
func (m *Markers) StoreWriteMarker(writer *opens.Handle) (position uint64) {
	return m.StoreWriteMarkerAt(writer, -1)
}

// StoreWriteMarkerAt is StoreWriteMarker for a write at offset, or for any other change if offset is -1.
func (m *Markers) StoreWriteMarkerAt(writer *opens.Handle, offset int64) (position uint64) {
	if writer.FormerName() != nil { // the client reopens the name that it opened, which may be either
		position = m.storeNameMarker(writer, WriterKey{writer.FormerName().Key(), writer.UID()}, offset)
	}
	return max(position, m.storeNameMarker(writer, GetWriterKey(writer), offset))
}

func (m *Markers) storeNameMarker(writer *opens.Handle, marked WriterKey, offset int64) (position uint64) {
	written := writer.Node()
	list := getMarkerList(written)
	if index := slices.IndexFunc(list.markers, func(marker writeMarker) bool { return marker.WriterKey == marked }); index >= 0 {
		marker := &list.markers[index]
		if offset < marker.extendedSize {
			marker.extendedSize, marker.position = -1, m.putMarker(marker.storeKey, marked, false, false)
		}
		return marker.position
	}
	if written.Link() == nodes.LinkRemoved || m.edits.IsOwnerFileInUse(written.Key()) {
		return 0
	}
	m.EndGuard(marked)
	storeKey := fmt.Sprintf("%s%s/%d/%d", replica.PrefixWriteMarker, marked.Key, writer.UID(), written.ID())
	extendedSize := int64(written.File().Size())
	if offset < extendedSize || workingcopy.Get(written).IsRewritten() {
		extendedSize = -1
	}
	position = m.putMarker(storeKey, marked, extendedSize >= 0, false)
	list.markers = append(list.markers, writeMarker{marked, storeKey, position, extendedSize})
	return position
}

// TakeMarkerDeletions returns the writes that delete the node's markers.
func TakeMarkerDeletions(n *nodes.Node) []replica.Record {
	var deletions []replica.Record
	for _, marker := range getMarkerList(n).markers {
		deletions = append(deletions, replica.NewDeletion(marker.storeKey))
	}
	getMarkerList(n).markers = nil
	return deletions
}

// DeleteWriteMarkers follows a save that has all writes to the node.
func (m *Markers) DeleteWriteMarkers(written *nodes.Node) {
	if len(getMarkerList(written).markers) > 0 {
		m.primaryTerm.Apply(TakeMarkerDeletions(written)...)
	}
}

// recordDiscardedSaves precedes the loss of a node's unsaved writes.
func (m *Markers) recordDiscardedSaves(closed *nodes.Node) {
	maps.DeleteFunc(m.abandonedNodes, func(_ WriterKey, abandoned *nodes.Node) bool { return abandoned == closed })
	if closed.Link() == nodes.LinkRemoved {
		m.DeleteWriteMarkers(closed) // its own client has discarded the file
	}
	for _, marker := range getMarkerList(closed).markers {
		m.addDiscardedSave(marker)
		if !slices.ContainsFunc(workingcopy.Get(closed).UnsavedWriters(), func(writer *opens.Handle) bool {
			return writer.UID() == marker.UID && writer.IsAbandoned() && CheckDiscardedSave(writer) == nil
		}) {
			_ = m.RefuseResumedSave(marker.WriterKey) // the call that failed has returned its own error
		}
	}
	getMarkerList(closed).markers = nil
}

// discardDisplacedSave precedes a write-open. Abandoned writes cannot be continued once their file has lost
// its name, although another handle may keep it open.
func (m *Markers) discardDisplacedSave(writer WriterKey) {
	displaced := m.abandonedNodes[writer]
	if displaced == nil || displaced == m.nodes.GetLinked(writer.Key) || displaced.Link() == nodes.LinkRemoved {
		return
	}
	if index := slices.IndexFunc(getMarkerList(displaced).markers, func(marker writeMarker) bool { return marker.WriterKey == writer }); index >= 0 {
		m.addDiscardedSave(getMarkerList(displaced).markers[index])
		getMarkerList(displaced).markers = slices.Delete(getMarkerList(displaced).markers, index, index+1)
	}
}

func (m *Markers) findDiscardedSave(writer WriterKey) *discardedSave {
	found, _ := m.discardedSaves.Peek(writer)
	return found
}

// ForgetDiscardedSave deletes the marker of a discarded save, if writer has one.
func (m *Markers) ForgetDiscardedSave(writer WriterKey) { m.discardedSaves.Remove(writer) }
