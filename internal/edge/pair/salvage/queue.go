// Package salvage keeps the saves that the serving machine may lack, until the hub has them.
// It follows the locking rule of package monitor.
//
//	"x" SET INDEX       PairRecord that awaits salvage; SET is random, and both are 16 hex digits
//
// Invariant: a record and its draft leave the queue only after Config.Salvage has succeeded.
package salvage

import (
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/edge/pair/drafttable"
	"leasefs/internal/edge/pair/localstore"
	"leasefs/internal/edge/pair/monitor"
	"leasefs/internal/edge/pair/recordset"
	"leasefs/internal/edge/replica"
	"leasefs/internal/net/wire"
	"leasefs/internal/storage/kv"
)

const (
	keyPrefix     = "x"
	setIDLength   = 16
	retryInterval = time.Second
	// maxRetryInterval applies to a set that keeps failing, as one with a damaged save does.
	maxRetryInterval = 30 * time.Second
)

// Config holds the dependencies of a Queue. The functions are those of pair.Config.
type Config struct {
	Monitor   *monitor.Monitor
	Store     *localstore.Store
	Drafts    *drafttable.Table
	Salvage   func(records []replica.Record, abandonedSessionID string) error
	GetUnit   func(record replica.Record) string
	GetSaveID func(record replica.Record) string
}

// Queue holds sets of records. Each set is salvaged in one call.
type Queue struct {
	config Config
	sets   []*queuedSet
}

type queuedSet struct {
	id                 string
	abandonedSessionID string
	records            []replica.Record
	drafts             []*drafttable.Entry
	failureCount       int
}

// Open loads the queue from reader, and holds its drafts.
func Open(config Config, reader kv.Reader) (*Queue, error) {
	q := &Queue{config: config}
	return q, recordset.ScanMessages(reader, keyPrefix, func(key string, record *api.PairRecord) {
		q.addRecord(key[:setIDLength], record)
	})
}

// StageRecords queues records as one set, and returns the writes that make the set durable.
func (q *Queue) StageRecords(records []*api.PairRecord, abandonedSessionID string) (writes []kv.Write) {
	id := fmt.Sprintf("%0*x", setIDLength, q.config.Monitor.GenerateID())
	for index, record := range records {
		if strings.HasPrefix(string(record.GetKey()), replica.PrefixRevival) {
			continue
		}
		record = proto.CloneOf(record)
		record.AbandonedSessionId = abandonedSessionID
		q.addRecord(id, record)
		writes = append(writes, kv.Write{Key: fmt.Sprintf("%s%s%016x", keyPrefix, id, index), Value: wire.MustMarshal(record)})
	}
	q.config.Monitor.RoleChanged.Broadcast()
	return writes
}

func (q *Queue) addRecord(setID string, record *api.PairRecord) {
	if len(q.sets) == 0 || q.sets[len(q.sets)-1].id != setID {
		q.sets = append(q.sets, &queuedSet{id: setID, abandonedSessionID: record.GetAbandonedSessionId()})
	}
	set := q.sets[len(q.sets)-1]
	set.records = append(set.records, replica.Record{Key: string(record.GetKey()), Value: record.GetValue(), Draft: record.GetDraft()})
	if record.GetDraft() != nil {
		set.drafts = append(set.drafts, q.config.Drafts.Hold(record.GetDraft()))
	}
}

// CountRecords returns the number of records that await salvage on this machine.
func (q *Queue) CountRecords() (recordCount uint32) {
	for _, set := range q.sets {
		recordCount += uint32(len(set.records))
	}
	return recordCount
}

// Run blocks until the monitor closes. It takes the sets in turn, so that one that keeps failing delays no other.
func (q *Queue) Run() {
	for monitor := q.config.Monitor; !monitor.IsClosed(); {
		if len(q.sets) == 0 {
			monitor.RoleChanged.Wait()
			continue
		}
		set := q.sets[0]
		var err error
		monitor.RunUnlocked(func() { err = q.config.Salvage(set.records, set.abandonedSessionID) })
		if monitor.IsClosed() {
			return
		}
		if q.sets = q.sets[1:]; err != nil {
			monitor.Logger.Warn("cannot salvage saves yet", "record_count", len(set.records), "error", err)
			q.sets = append(q.sets, set)
			set.failureCount++
			monitor.Sleep(min(time.Duration(1+set.failureCount/30)*retryInterval, maxRetryInterval))
			continue
		}
		monitor.Logger.Info("salvaged the saves that the serving machine may lack", "record_count", len(set.records))
		q.config.Drafts.ReleaseAfterFlush(set.drafts...)
		q.config.Store.Commit([]kv.Write{{Key: keyPrefix + set.id, End: kv.ComputePrefixEnd(keyPrefix + set.id), Delete: true}})
	}
}
