package state

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/net/wire"
	"leasefs/internal/storage/kv"
)

// View reads one state of a shard. Every message that it returns belongs to the caller.
type View struct {
	reader kv.Reader
	stems  namespace.StemRule // of the commit group that is being applied; see selectStemRule
}

// NewView returns a View of a group's keys.
func NewView(reader kv.Reader) View { return View{reader: reader} }

type messagePointer[M any] interface {
	*M
	proto.Message
}

func decodeRecord[M any, P messagePointer[M]](key string, value []byte) P {
	return wire.MustUnmarshal(key, value, P(new(M)))
}

// getRecord returns nil if key is missing.
func getRecord[M any, P messagePointer[M]](v View, key string) P {
	value, found := v.reader.Get(key)
	if !found {
		return nil
	}
	return decodeRecord[M, P](key, value)
}

// scanRecords visits the records under prefix from start on, until visit returns false.
func scanRecords[M any, P messagePointer[M]](v View, prefix, start string, visit func(key string, record P) bool) {
	v.reader.Scan(start, kv.ComputePrefixEnd(prefix), func(key string, value []byte) bool {
		return visit(key, decodeRecord[M, P](key, value))
	})
}

func listRecords[M any, P messagePointer[M]](v View, prefix, start string) []P {
	var records []P
	scanRecords(v, prefix, start, func(_ string, record P) bool {
		records = append(records, record)
		return true
	})
	return records
}

func (v View) scanKeys(prefix string, visit func(key string) bool) {
	v.reader.Scan(prefix, kv.ComputePrefixEnd(prefix), func(key string, _ []byte) bool { return visit(key) })
}

func (v View) hasKey(key string) bool {
	_, found := v.reader.Get(key)
	return found
}

func (v View) getShard() *api.ShardRecord {
	record := getRecord[api.ShardRecord](v, keyShard)
	if record == nil {
		return &api.ShardRecord{FormatVersion: formatVersion, FeedPosition: 1, FeedStart: 1}
	}
	if record.FormatVersion > formatVersion {
		panic(fmt.Sprintf("shard format version %d is above the supported %d", record.FormatVersion, formatVersion))
	}
	return record
}

// GetFeedPosition returns the position of the last change; it is at least 1.
func (v View) GetFeedPosition() uint64 { return v.getShard().FeedPosition }

// ScanFeed visits the feed after cursor in order. It returns false if the feed does not contain cursor.
func (v View) ScanFeed(cursor uint64, visit func(record *api.FeedRecord) bool) bool {
	if shard := v.getShard(); cursor < shard.FeedStart || cursor > shard.FeedPosition {
		return false
	}
	scanRecords(v, prefixFeed, joinNumber(prefixFeed, cursor+1), func(_ string, record *api.FeedRecord) bool {
		return visit(record)
	})
	return true
}

// GetEpoch returns the installed pair epoch of office, or 0.
func (v View) GetEpoch(office string) uint64 {
	return getRecord[api.OfficeRecord](v, joinParts(prefixOffice, office)).GetEpoch()
}

// GetSession returns nil for an unknown session.
func (v View) GetSession(holder lease.Holder) *api.SessionRecord {
	return getRecord[api.SessionRecord](v, joinHolder(prefixSession, holder))
}

// ListSessions returns all sessions, expired ones included.
func (v View) ListSessions() []*api.SessionRecord {
	return listRecords[api.SessionRecord](v, prefixSession, prefixSession)
}

// ListRevocations returns the revocations of holder after cursor.
func (v LeaseView) ListRevocations(holder lease.Holder, cursor uint64) []*api.LeaseRef {
	prefix := joinHolder(prefixRevocation, holder)
	return listRecords[api.LeaseRef](v.View, prefix, joinNumber(prefix, cursor)+terminator)
}

// GetOutcome returns nil unless the operation has taken effect in this shard.
func (v View) GetOutcome(office, operationID string) *api.OutcomeRecord {
	return getRecord[api.OutcomeRecord](v, joinParts(prefixOutcome, office, operationID))
}

// GetLink returns nil unless the name of the directory is in this shard.
func (v View) GetLink(directoryID string) *api.DirectoryLink {
	return getRecord[api.DirectoryLink](v, joinParts(prefixLink, directoryID))
}

// GetRemoval returns nil unless the directory has been removed and not yet restored.
func (v View) GetRemoval(directoryID string) *api.DirectoryRemoval {
	return getRecord[api.DirectoryRemoval](v, joinParts(prefixRemoval, directoryID))
}

// ListRestorations returns the IDs of the removed directories that have received a put.
func (v DirectoryView) ListRestorations() []string {
	var directoryIDs []string
	v.scanKeys(prefixRestoration, func(key string) bool {
		directoryIDs = append(directoryIDs, key[len(prefixRestoration):len(key)-1])
		return true
	})
	return directoryIDs
}

// ListPrepared returns the transactions that wait for a decision in this shard.
func (v TransactionView) ListPrepared() []*api.PreparedRecord {
	return listRecords[api.PreparedRecord](v.View, prefixPrepared, prefixPrepared)
}

// GetDecision returns nil unless this shard has decided the transaction as its coordinator.
func (v TransactionView) GetDecision(transactionID string) *api.TransactionDecision {
	return getRecord[api.TransactionDecision](v.View, joinParts(prefixDecision, transactionID))
}

// GetLastMove returns the last committed move to another parent that this shard coordinated, or nil.
func (v TransactionView) GetLastMove() *api.TransactionDecision {
	return getRecord[api.TransactionDecision](v.View, keyLastMove)
}

// IsLocked reports whether a prepared transaction may change key.
func (v View) IsLocked(key namespace.Key) bool {
	return v.hasKey(joinKey(prefixLock, key)) || v.hasKey(joinKey(prefixLock, key.Directory()))
}

// ScanConflicts visits the conflicts in no useful order.
func (v CopyView) ScanConflicts(visit func(*api.Conflict)) {
	scanRecords(v.View, prefixConflict, prefixConflict, func(_ string, conflict *api.Conflict) bool {
		visit(conflict)
		return true
	})
}

func (v View) getConflict(conflictID string) *api.Conflict {
	return getRecord[api.Conflict](v, joinParts(prefixConflict, conflictID))
}
