// Package oplog holds an edge's uncommitted mutations and arranges them in commit groups.
//
// It reads no clock and never blocks. The caller serializes all calls.
//
// Invariants:
//   - The mutations of one name commit in order, and the two halves of a rename are in one group.
//   - A change to a directory's permissions commits before the later mutations of the names in it,
//     unless it only opens the directory and waits for earlier ones; see widening.go.
//   - The groups of one file set commit in the order in which they were sealed.
//   - An unsealed group is the last one for each of its names, so merging groups makes no cycle.
//   - A save leaves the log only when it commits, when a later save of the same edit session and user
//     replaces it, when its content moves to another name, or when it is a deleted temporary or owner file,
//     or a deleted file in a directory that the hub has never seen and that the save's user removes.
//
// Key layout, below replica.PrefixSave:
//
//	m/<sequence>   api.LogRecord, with the draft
//	g/<group ID>   api.SealedGroup
package oplog

import (
	"container/list"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/replica"
)

const (
	recordPrefix = replica.PrefixSave + "m/"
	groupPrefix  = replica.PrefixSave + "g/"
	// FlushPrefix holds encoded records that are acknowledged and not yet appended.
	FlushPrefix = replica.PrefixSave + "f/"
)

// Record is one uncommitted mutation.
type Record struct {
	Mutation    *api.Mutation // a file's Inode.Content is unset; Draft has the bytes
	Draft       *api.Draft
	IsTemporary bool
	// RemovedDirectoryID is set if the record is an rmdir. It commits alone, after the records inside that directory.
	RemovedDirectoryID string
	// DocumentDirectory is the name of the record's directory, if that is one document.
	DocumentDirectory *api.Key
	// FeedPosition is how far the catalog had followed the record's shard.
	FeedPosition uint64
	// OtherMembers are the versions beside which the record was made, where FeedPosition may not identify them.
	OtherMembers []*api.FileSetMember
	// KeepsContents is set if the name had the same bytes and named streams before the record.
	KeepsContents bool
	// RestrictedAncestorIDs are the directories above the record's own whose uncommitted restrictions it follows.
	RestrictedAncestorIDs []string
	// RevokingDirectoryIDs, of a change that opens a directory, are those at or beneath it whose revocations it follows.
	RevokingDirectoryIDs []string
	// Orders are those of the critical sections in which the record was made.
	Orders []*api.CommitOrder
	// SessionOpenTime is the wall time at which the record's edit session began, or 0.
	SessionOpenTime int64
	// IsUnacknowledged is set for a recovery copy of writes that no call has made durable. A crash may lose its bytes.
	IsUnacknowledged bool
	// DiscardsPrevious lets a deletion replace the save before it. It is not stored.
	DiscardsPrevious bool
	// MayBeCopied keeps the record from being superseded, because a save in progress may replace it. It is not stored.
	MayBeCopied bool
	// HasFailed is set by FailRevocation. It is not stored.
	HasFailed bool
	// AppendTime is for the caller's timers. It is not stored.
	AppendTime time.Duration
	// SupersededTime is the AppendTime of the oldest record that this one has superseded, or 0. It is not stored.
	SupersededTime time.Duration
	group          *Group
	holdCount      int           // of the operations that may withdraw or have amended it; see Hold
	previous       *Record       // in the queue of its name
	element        *list.Element // in Log.records
	memoryBytes    uint64        // its share of Log.Usage
}

// Key returns the record's name.
func (r *Record) Key() namespace.Key { return namespace.DecodeKey(r.Mutation.GetKey()) }

// Group returns the record's commit group.
func (r *Record) Group() *Group { return r.group }

// IsDeletion reports whether the record removes its name.
func (r *Record) IsDeletion() bool { return r.Mutation.GetInode() == nil }

// IsNewDirectory reports whether the record is a mkdir.
func (r *Record) IsNewDirectory() bool {
	inode := r.Mutation.GetInode()
	return inode.GetKind() == api.Kind_KIND_DIRECTORY && r.Mutation.GetBaseVersionId() == "" && inode.GetFileId() != namespace.RootID
}

func (r *Record) changesDirectoryPermissions() bool {
	return r.Mutation.GetChangesPermissions() && namespace.IsDirectory(r.Mutation.GetInode())
}

// isDetached reports whether the record can only become a recovery copy, and so is no state of its name.
func (r *Record) isDetached() bool { return r.Mutation.GetMode() == api.Mutation_RECOVERY }

func (r *Record) formatStoreKey() string {
	return fmt.Sprintf("%s%016x", recordPrefix, r.Mutation.GetSequence())
}

// IsRecordKey reports whether storeKey holds a record of the log.
func IsRecordKey(storeKey string) bool { return strings.HasPrefix(storeKey, recordPrefix) }

// Encode returns the stored form of the record, under storeKey.
func (r *Record) Encode(storeKey string) replica.Record {
	stored := &api.LogRecord{
		Mutation: r.Mutation, Temporary: r.IsTemporary, RemovedDirectoryId: r.RemovedDirectoryID,
		DocumentDirectory: r.DocumentDirectory, FeedPosition: r.FeedPosition, OtherMembers: r.OtherMembers, KeepsContents: r.KeepsContents, Unacknowledged: r.IsUnacknowledged,
		RestrictedAncestorIds: r.RestrictedAncestorIDs, RevokingDirectoryIds: r.RevokingDirectoryIDs,
		Orders: r.Orders, SessionOpenTime: r.SessionOpenTime,
	}
	if r.group != nil {
		stored.GroupId = r.group.id
	}
	encoded := replica.NewRecord(storeKey, stored)
	encoded.Draft = r.Draft
	return encoded
}

// Group is a set of mutations that commit as a unit. Only the Log changes its fields, except Transfer and IsSent.
type Group struct {
	Records     []*Record         // in sequence order
	Sets        []namespace.SetID // of the records
	IsSealed    bool
	OperationID string // set once the group is frozen
	Transfer    content.Transfer
	IsSent      bool   // the first attempt of a request with all its records is in flight, under OperationID
	id          uint64 // the sequence number of its first record, which may have been superseded
	sealOrder   uint64
	isChanged   bool          // it is in Log.changed
	waiting     *list.Element // nil while the group is claimed
}

func formatGroupKey(id uint64) string { return fmt.Sprintf("%s%016x", groupPrefix, id) }

// Log is the operation log of an office.
type Log struct {
	Usage Usage

	vacated []vacatedName // oldest first

	store             replica.Store
	queues            map[string]map[string][]*Record // by directory ID, then name
	groups            map[uint64]*Group
	waiting           list.List // the unclaimed groups, oldest first
	newDirectories    map[string]*Record
	permissionChanges map[string][]*Record // of directories, by their ID
	detached          map[string][]*Record // by directory ID
	revocations       map[string][]*Record // likewise
	sets              map[namespace.SetID]*setGroups
	sharedSets        sharedSetIndex
	changed           []*Group
	records           list.List // oldest first
	byteCount         uint64
	lastSealOrder     uint64
	nextSequence      uint64
}

// Load reads the log in store. Its records get appendTime.
func Load(store replica.Store, appendTime time.Duration) *Log {
	log := &Log{
		store: store, nextSequence: 1, detached: map[string][]*Record{}, revocations: map[string][]*Record{},
		queues: map[string]map[string][]*Record{}, groups: map[uint64]*Group{}, newDirectories: map[string]*Record{},
		permissionChanges: map[string][]*Record{}, sets: map[namespace.SetID]*setGroups{}, sharedSets: sharedSetIndex{},
	}
	seals := map[string]*api.SealedGroup{}
	replica.ScanPrefix(store, groupPrefix, func(stored replica.Record) { seals[stored.Key] = replica.Decode[api.SealedGroup](stored) })
	replica.ScanPrefix(store, recordPrefix, func(stored replica.Record) {
		record, groupID := DecodeRecord(stored)
		record.AppendTime = appendTime
		group := log.groups[groupID]
		if group == nil {
			group = log.addGroup(groupID)
		}
		log.link(record, group)
		log.nextSequence = max(log.nextSequence, record.Mutation.GetSequence()+1, groupID+1)
	})
	var sealedGroups []*Group
	for group := range log.Waiting {
		if sealed := seals[formatGroupKey(group.id)]; sealed != nil {
			sealedGroups, group.sealOrder, group.OperationID = append(sealedGroups, group), sealed.GetSealOrder(), sealed.GetOperationId()
		}
	}
	slices.SortStableFunc(sealedGroups, compareSealOrder)
	for _, group := range sealedGroups {
		log.markSealed(group, group.sealOrder)
	}
	return log
}

// DecodeRecord returns the record and group ID in a stored api.LogRecord.
func DecodeRecord(stored replica.Record) (record *Record, groupID uint64) {
	decoded := replica.Decode[api.LogRecord](stored)
	return &Record{
		Mutation: decoded.GetMutation(), Draft: stored.Draft, RemovedDirectoryID: decoded.GetRemovedDirectoryId(), IsTemporary: decoded.GetTemporary(),
		DocumentDirectory: decoded.GetDocumentDirectory(), FeedPosition: decoded.GetFeedPosition(), OtherMembers: decoded.GetOtherMembers(),
		KeepsContents: decoded.GetKeepsContents(), IsUnacknowledged: decoded.GetUnacknowledged(), RestrictedAncestorIDs: decoded.GetRestrictedAncestorIds(),
		Orders: decoded.GetOrders(), SessionOpenTime: decoded.GetSessionOpenTime(),
		RevokingDirectoryIDs: decoded.GetRevokingDirectoryIds(),
	}, decoded.GetGroupId()
}

// Len returns the number of records.
func (l *Log) Len() int { return l.records.Len() }

// CountBytes returns the total size of the records' drafts.
func (l *Log) CountBytes() uint64 { return l.byteCount }

// GetOldest returns nil if the log is empty.
func (l *Log) GetOldest() *Record {
	if front := l.records.Front(); front != nil {
		return front.Value.(*Record)
	}
	return nil
}

// TakeChanged returns the groups that have been loaded, extended, sealed or dropped since the last call.
func (l *Log) TakeChanged() (groups []*Group) {
	groups, l.changed = l.changed, nil
	for _, group := range groups {
		group.isChanged = false
	}
	return groups
}

func (l *Log) markChanged(group *Group) {
	if !group.isChanged {
		l.changed, group.isChanged = append(l.changed, group), true
	}
}

// GetNextSequence returns the sequence number that the next record will get.
func (l *Log) GetNextSequence() uint64 { return l.nextSequence }

// GetQueue returns the records of a name, oldest first.
func (l *Log) GetQueue(key namespace.Key) []*Record { return l.queues[key.DirectoryID][key.Name] }

// GetLast returns the newest record of a name, or nil.
func (l *Log) GetLast(key namespace.Key) *Record {
	if queue := l.GetQueue(key); len(queue) > 0 {
		return queue[len(queue)-1]
	}
	return nil
}

// AllNames yields the names of a directory that have records, in no order.
func (l *Log) AllNames(directoryID string) iter.Seq[string] { return maps.Keys(l.queues[directoryID]) }

// GetNewDirectory returns the uncommitted mkdir of a directory, or nil.
func (l *Log) GetNewDirectory(directoryID string) *Record { return l.newDirectories[directoryID] }

// Records iterates over all records in sequence order.
func (l *Log) Records(yield func(*Record) bool) {
	for element := l.records.Front(); element != nil && yield(element.Value.(*Record)); {
		element = element.Next()
	}
}

// Waiting iterates over the unclaimed groups. The loop body may claim the current group.
func (l *Log) Waiting(yield func(*Group) bool) {
	for element := l.waiting.Front(); element != nil; {
		next := element.Next()
		if !yield(element.Value.(*Group)) {
			return
		}
		element = next
	}
}

// ListPredecessors returns the groups that must commit immediately before group.
func (l *Log) ListPredecessors(group *Group) []*Group {
	return slices.DeleteFunc(l.listDependencies(group), func(predecessor *Group) bool { return l.closesCycle(group, predecessor) })
}

func (l *Log) listDependencies(group *Group) []*Group {
	var predecessors []*Group
	for _, record := range group.Records {
		key := record.Key()
		if record.previous != nil && record.previous.group != group {
			predecessors = append(predecessors, record.previous.group)
		}
		predecessors = l.sharedSets.appendPredecessor(l.appendDisplacementOrder(predecessors, record), record)
		for _, member := range l.listCopiedMembers(record) {
			predecessors = append(predecessors, member.group)
		}
		if parent := l.newDirectories[key.DirectoryID]; parent != nil {
			predecessors = append(predecessors, parent.group)
		}
		if record.RemovedDirectoryID != "" {
			// The last record comes first, so that the group is not examined again after each of the others.
			for _, inside := range slices.Backward(l.ListRecordsIn(record.RemovedDirectoryID)) {
				predecessors = append(predecessors, inside.group)
			}
		}
		for _, directoryID := range append([]string{key.DirectoryID}, record.RestrictedAncestorIDs...) {
			isDelayed := false
			for _, change := range l.permissionChanges[directoryID] {
				isDelayed = isDelayed || len(change.RevokingDirectoryIDs) > 0
				if change.Mutation.GetSequence() < record.Mutation.GetSequence() && (!isDelayed || change.isBarrier()) {
					predecessors = append(predecessors, change.group)
				}
			}
		}
		predecessors = slices.AppendSeq(predecessors, l.listAwaitedRevocations(record))
	}
	for _, id := range group.Sets {
		if predecessor := l.findSetPredecessor(id, group); predecessor != nil {
			predecessors = append(predecessors, predecessor)
		}
	}
	return predecessors
}

// appendDisplacementOrder keeps a detached record with a displaced version in sequence with the queue of its name,
// because the hub compares that version with the head. Any record with one follows the save of that version, which has its contents.
func (l *Log) appendDisplacementOrder(predecessors []*Group, record *Record) []*Group {
	if saved := l.findDisplacedSave(record); saved != nil && saved.group != record.group {
		predecessors = append(predecessors, saved.group)
	}
	key, others := record.Key(), l.detached[record.Key().DirectoryID]
	if record.isDetached() {
		others = l.GetQueue(key)
	}
	for _, other := range others {
		if (record.carriesDisplacedVersion() || other.carriesDisplacedVersion()) && other.Key() == key && other.Mutation.GetSequence() < record.Mutation.GetSequence() {
			predecessors = append(predecessors, other.group)
		}
	}
	return predecessors
}

// findDisplacedSave returns the last uncommitted record with the version that record displaces, or nil.
func (l *Log) findDisplacedSave(record *Record) *Record {
	if displaced := record.Mutation.GetReplaced().GetDisplaced(); displaced != nil {
		for _, saved := range slices.Backward(l.GetQueue(namespace.DecodeKey(displaced.GetKey()))) {
			if saved.Mutation.GetVersionId() == displaced.GetVersionId() {
				return saved
			}
		}
	}
	return nil
}

func (r *Record) carriesDisplacedVersion() bool {
	return r.isDetached() && r.Mutation.GetReplaced().GetDisplaced() != nil
}

// HasRestriction reports whether a directory has an uncommitted restriction.
func (l *Log) HasRestriction(directoryID string) bool {
	return slices.ContainsFunc(l.permissionChanges[directoryID], func(change *Record) bool { return change.Mutation.GetIsRestriction() })
}

// Claim seals a waiting group and takes it out of Waiting, until Remove.
func (l *Log) Claim(group *Group) {
	l.waiting.Remove(group.waiting)
	group.waiting = nil
	l.Seal(group)
}

// Unclaim puts a claimed group that has no operation ID back in Waiting.
func (l *Log) Unclaim(group *Group) {
	group.waiting = l.waiting.PushBack(group)
	l.markChanged(group)
}

// Seal makes later records start a new group.
func (l *Log) Seal(group *Group) {
	if writes := l.seal(group); writes != nil {
		l.store.Apply(writes...)
	}
}

// IsClaimed reports whether Claim has been called.
func (g *Group) IsClaimed() bool { return g.waiting == nil }

// Freeze gives a claimed group its operation ID, if it has none. The group may be sent once the
// returned position is durable.
func (l *Log) Freeze(group *Group, operationID string) (position uint64) {
	if group.OperationID == "" {
		group.OperationID = operationID
	}
	return l.store.Apply(encodeSeal(group))
}

// Remove drops a group whose outcome the hub has recorded.
func (l *Log) Remove(group *Group) {
	writes := []replica.Record{replica.NewDeletion(formatGroupKey(group.id))}
	for _, record := range slices.Clone(group.Records) {
		writes = append(writes, l.unlink(record))
	}
	l.dropGroup(group)
	l.store.Apply(writes...)
}

func (l *Log) seal(group *Group) []replica.Record {
	if group.IsSealed {
		return nil
	}
	l.markSealed(group, l.lastSealOrder+1)
	l.markChanged(group)
	return []replica.Record{encodeSeal(group)}
}

func encodeSeal(group *Group) replica.Record {
	return replica.NewRecord(formatGroupKey(group.id), &api.SealedGroup{OperationId: group.OperationID, SealOrder: group.sealOrder})
}

func (l *Log) addGroup(id uint64) *Group {
	group := &Group{id: id}
	group.waiting = l.waiting.PushBack(group)
	l.groups[id] = group
	return group
}

func (l *Log) dropGroup(group *Group) {
	if group.waiting != nil {
		l.waiting.Remove(group.waiting)
		group.waiting = nil
	}
	l.leaveSets(group, nil)
	l.markChanged(group)
	delete(l.groups, group.id)
}

func (l *Log) link(record *Record, group *Group) {
	record.group, record.element = group, l.records.PushBack(record)
	l.markChanged(group)
	l.joinSet(record)
	l.sharedSets.addRecord(record)
	group.Records = append(group.Records, record)
	l.byteCount += record.Draft.GetSize()
	l.Usage.addRecord(record)
	l.indexByName(record)
}

func (l *Log) indexByName(record *Record) {
	key := record.Key()
	if record.isDetached() {
		l.detached[key.DirectoryID] = append(l.detached[key.DirectoryID], record)
		return
	}
	if l.queues[key.DirectoryID] == nil {
		l.queues[key.DirectoryID] = map[string][]*Record{}
	}
	record.previous = l.GetLast(key)
	l.queues[key.DirectoryID][key.Name] = append(l.GetQueue(key), record)
	if record.revokesAccess() {
		l.revocations[key.DirectoryID] = append(l.revocations[key.DirectoryID], record)
	}
	if record.IsNewDirectory() {
		l.newDirectories[record.Mutation.GetInode().GetFileId()] = record
	}
	if id := record.Mutation.GetInode().GetFileId(); record.changesDirectoryPermissions() {
		l.permissionChanges[id] = append(l.permissionChanges[id], record)
	}
}

// unlink removes record, the first or last of its name, from memory and returns the write that removes it from the store.
func (l *Log) unlink(record *Record) replica.Record {
	record.group.Records = slices.DeleteFunc(record.group.Records, func(other *Record) bool { return other == record })
	l.byteCount -= record.Draft.GetSize()
	l.Usage.removeRecord(record)
	l.records.Remove(record.element)
	l.sharedSets.removeRecord(record)
	l.removeFromNameIndex(record)
	return replica.NewDeletion(record.formatStoreKey())
}

func (l *Log) removeFromNameIndex(record *Record) {
	key := record.Key()
	if record.isDetached() {
		if l.detached[key.DirectoryID] = removeElement(l.detached[key.DirectoryID], record); len(l.detached[key.DirectoryID]) == 0 {
			delete(l.detached, key.DirectoryID)
		}
		return
	}
	if queue := removeElement(l.GetQueue(key), record); len(queue) > 0 {
		l.queues[key.DirectoryID][key.Name], queue[0].previous = queue, nil
	} else if delete(l.queues[key.DirectoryID], key.Name); len(l.queues[key.DirectoryID]) == 0 {
		delete(l.queues, key.DirectoryID)
	}
	if record.revokesAccess() {
		if l.revocations[key.DirectoryID] = removeElement(l.revocations[key.DirectoryID], record); len(l.revocations[key.DirectoryID]) == 0 {
			delete(l.revocations, key.DirectoryID)
		}
	}
	if record.IsNewDirectory() {
		delete(l.newDirectories, record.Mutation.GetInode().GetFileId())
	}
	if id := record.Mutation.GetInode().GetFileId(); record.changesDirectoryPermissions() {
		if l.permissionChanges[id] = removeElement(l.permissionChanges[id], record); len(l.permissionChanges[id]) == 0 {
			delete(l.permissionChanges, id)
		}
	}
}
