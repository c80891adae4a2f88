package ordering

import (
	"math"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/oplog"
)

// maxCriticalSections bounds orderingTable.sections. Beyond it a user's last section of the same scope is extended.
const maxCriticalSections = 1024

const objectsDirectoryName = "objects"

// criticalSection is the range of log sequence numbers in which a user has had a lock file in a git repository.
// Its records there commit after that user's earlier ones, because references and their logs refer to objects.
// The deletion of objects is a section too, because a new pack has them, and git takes no lock file for it.
type criticalSection struct {
	key        namespace.Key // of the lock file
	isPruning  bool
	uid        uint32
	scopeID    string // the directory beneath which records are ordered
	start, end uint64
	checkTime  time.Duration   // when earlier saves were last found
	earlierSet namespace.SetID // of the save that was found then
}

// findScopeID returns the ID of the git repository that contains directory, or "".
func (o *Order) findScopeID(directory *nodes.Node) string {
	for _, directoryID := range append(directory.ListAncestorIDs(), namespace.RootID) {
		if namespace.IsDirectory(o.tree.GetLiveInode(namespace.NewKey(directoryID, objectsDirectoryName))) &&
			o.tree.GetLiveInode(namespace.NewKey(directoryID, "HEAD")) != nil {
			return directoryID
		}
	}
	return ""
}

// mayBeBeneath is also true for a record whose directory the adapter has forgotten.
func (o *Order) mayBeBeneath(record *oplog.Record, scopeID string) bool {
	directory := o.nodes.GetDirectoryByID(record.Key().DirectoryID)
	return scopeID == namespace.RootID || directory == nil || slices.Contains(directory.ListAncestorIDs(), scopeID)
}

// BeginCriticalSection follows the creation of name.
func (o *Order) BeginCriticalSection(uid uint32, name *call.Name) {
	if o.log.GetOldest() == nil || !o.config.Patterns.IsMutex(name.Key.Name) {
		return
	}
	if scopeID := o.findScopeID(name.Directory); scopeID != "" {
		o.addCriticalSection(&criticalSection{key: name.Key, uid: uid, scopeID: scopeID, end: math.MaxUint64})
	}
}

// OrderObjectDeletion precedes the record that deletes name.
func (o *Order) OrderObjectDeletion(uid uint32, name *call.Name) {
	for _, ancestor := range name.Directory.ListAncestors() {
		if ancestor.Key().Name == objectsDirectoryName && o.log.GetOldest() != nil && o.findScopeID(ancestor) == ancestor.Key().DirectoryID {
			// Otherwise an uncommitted object would wait for the pack with its deletion, and the references would overtake it.
			if last := o.log.GetLast(name.Key); last != nil && !last.IsTemporary {
				o.log.Seal(last.Group())
			}
			o.addCriticalSection(&criticalSection{isPruning: true, uid: uid, scopeID: ancestor.Inode().GetFileId(), end: o.log.GetNextSequence() + 1})
			return
		}
	}
}

// HasPrunedObjects reports whether the log has deleted objects in directoryID, of a repository that other offices can read.
// Earlier references need them, so they must not be dropped with an unsent directory.
func (o *Order) HasPrunedObjects(directoryID string) bool {
	return slices.ContainsFunc(o.log.ListRecordsIn(directoryID), func(record *oplog.Record) bool {
		return slices.ContainsFunc(record.Orders, func(order *api.CommitOrder) bool {
			objects := o.nodes.GetDirectoryByID(order.GetScopeId())
			return order.GetIsPruning() && objects != nil && !o.tree.IsOnlyLocal(objects.Key())
		})
	})
}

// addCriticalSection starts added at the next record. The log must not be empty.
func (o *Order) addCriticalSection(added *criticalSection) {
	oldestSequence := o.log.GetOldest().Mutation.GetSequence()
	o.sections = slices.DeleteFunc(o.sections, func(past *criticalSection) bool { return past.start <= oldestSequence })
	added.start, added.checkTime = o.log.GetNextSequence(), -monitor.PollInterval
	for _, last := range slices.Backward(o.sections) {
		if last.uid == added.uid && last.scopeID == added.scopeID && (len(o.sections) >= maxCriticalSections || added.isPruning && last.end == added.start) {
			last.key, last.end = added.key, added.end
			return
		}
	}
	if len(o.sections) < maxCriticalSections {
		o.sections = append(o.sections, added)
	}
}

// EndCriticalSection precedes the records that remove key, or rename it. They are a section of their own, because
// the lock file's contents can refer to objects that were written while it existed, as git's index does to its trees.
func (o *Order) EndCriticalSection(key namespace.Key) {
	const renameRecordCount = 2
	end := o.log.GetNextSequence() + renameRecordCount
	for _, section := range o.sections {
		if section.key == key {
			section.end = min(section.end, end)
		}
	}
	directory, holder := o.nodes.GetDirectoryByID(key.DirectoryID), o.edits.GetSession(key)
	if o.log.GetOldest() == nil || !o.config.Patterns.IsMutex(key.Name) || directory == nil || holder == nil {
		return
	}
	if scopeID := o.findScopeID(directory); scopeID != "" {
		o.addCriticalSection(&criticalSection{uid: holder.User().GetUid(), scopeID: scopeID, end: end})
	}
}

// MarkCommitOrders runs before records enter the log, so that their critical sections survive a failover.
func (o *Order) MarkCommitOrders(records []*oplog.Record) {
	for _, section := range o.sections {
		for _, record := range records {
			if section.end > o.log.GetNextSequence() && section.uid == record.Mutation.GetUser().GetUid() && o.mayBeBeneath(record, section.scopeID) {
				record.Orders = slices.DeleteFunc(record.Orders, func(earlier *api.CommitOrder) bool { return earlier.GetScopeId() == section.scopeID })
				record.Orders = append(record.Orders, &api.CommitOrder{ScopeId: section.scopeID, StartSequence: section.start, IsPruning: section.isPruning})
			}
		}
	}
}

// RecoverCriticalSections gives the records of the previous primary term their sections, which end with them.
func (o *Order) RecoverCriticalSections() {
	recovered := map[criticalSection]*criticalSection{}
	for record := range o.log.Records {
		for _, order := range record.Orders {
			section := criticalSection{
				uid: record.Mutation.GetUser().GetUid(), scopeID: order.GetScopeId(), start: order.GetStartSequence(), isPruning: order.GetIsPruning(), checkTime: -monitor.PollInterval,
			}
			if recovered[section] == nil {
				recovered[section] = new(section)
				o.sections = append(o.sections, recovered[section])
			}
			recovered[section].end = record.Mutation.GetSequence() + 1
		}
	}
}

// IsBehindEarlierSaves reports whether record is in a critical section whose user has uncommitted saves from before it.
// A group that somebody waits for overtakes those, unless it changes a lock file or deletes objects. The members of a file set do not wait for
// each other here, because they commit together or in order.
func (o *Order) IsBehindEarlierSaves(record *oplog.Record) bool {
	isLockFile := func(other *oplog.Record) bool { return o.config.Patterns.IsMutex(other.Key().Name) }
	if len(o.sections) == 0 {
		return false
	}
	mayOvertake := record.Group().Transfer.IsAwaited.Load() && !slices.ContainsFunc(record.Group().Records, isLockFile)
	sequence, uid := record.Mutation.GetSequence(), record.Mutation.GetUser().GetUid()
	var checkedScopeIDs []string
	for _, section := range slices.Backward(o.sections) {
		isInScope := func(other *oplog.Record) bool { return o.mayBeBeneath(other, section.scopeID) }
		if mayOvertake && !section.isPruning || section.uid != uid || sequence < section.start || sequence >= section.end ||
			slices.Contains(checkedScopeIDs, section.scopeID) || !isInScope(record) {
			continue
		}
		if o.monitor.Now()-section.checkTime < monitor.PollInterval/2 && !slices.Contains(record.Group().Sets, section.earlierSet) {
			return true
		}
		var earlierSet namespace.SetID
		isAwaited := func(other *oplog.Record) bool {
			earlierSet, _ = other.SetID()
			return !other.IsTemporary && isInScope(other) && (namespace.IsDirectory(other.Mutation.GetInode()) || !slices.Contains(record.Group().Sets, earlierSet))
		}
		// A group with a later record may be waiting for this section.
		if o.hasUncommittedSave(uid, section.start, isAwaited, section.start) {
			section.checkTime, section.earlierSet = o.monitor.Now(), earlierSet
			return true
		}
		checkedScopeIDs = append(checkedScopeIDs, section.scopeID)
	}
	return false
}
