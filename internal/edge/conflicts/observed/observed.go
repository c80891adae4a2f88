// Package observed stores which versions each user's clients have read and written, and the versions that were deleted without proof.
// Package provenance has the rules of those records.
//
// Invariant: no call waits until one of its records is durable, so a missing record must never count as proof.
package observed

import (
	"bytes"
	"cmp"
	"fmt"
	"path"
	"slices"
	"strconv"
	"time"

	"leasefs/api"
	"leasefs/internal/core/attachment"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/provenance"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/tree"
)

// This file stores the records of package provenance. Nothing waits until they are durable.

const (
	serviceClockKey = replica.PrefixUser + "service-clock"
	// ObservationRetentionHours is measured by the service clock.
	ObservationRetentionHours = 90 * 24
	// lostObservedVersionsHours is how long after a takeover out of sync or a reconnect an editor may still hold a version whose record is lost.
	lostObservedVersionsHours = 7 * 24
	// ObservationSweepRecords bounds the records that one step of a sweep reads.
	ObservationSweepRecords = 256
	maxFormerPaths          = 16
	// MinPrunedClients is the number of clients from which a record is checked for ended ones before it gets another.
	MinPrunedClients = 4
)

// Store reads and writes the records.
type Store struct {
	config      *host.Config
	primaryTerm replica.PrimaryTerm
	catalog     *catalog.Catalog
	log         *oplog.Log
	monitor     *monitor.Monitor
	nodes       *nodes.Table
	hub         *hubsession.Sessions
	tree        *tree.Tree
	edits       *edits.Table

	stampTerm         uint64
	stampSequence     uint64
	serviceClock      *api.ServiceClock
	serviceHourStart  time.Duration
	lacksDeletedPaths bool // the last sweep has found no record below PrefixDeletedPath, and none has been added since
}

// New returns a Store with its collaborators.
func New(
	config *host.Config, primaryTerm replica.PrimaryTerm, catalog *catalog.Catalog, log *oplog.Log, monitor *monitor.Monitor,
	nodes *nodes.Table, hub *hubsession.Sessions, tree *tree.Tree, edits *edits.Table,
) *Store {
	return &Store{
		config: config, primaryTerm: primaryTerm, catalog: catalog, log: log, monitor: monitor, nodes: nodes, hub: hub, tree: tree,
		edits: edits,
	}
}

// StampTerm identifies this primary term in its stamps.
func (s *Store) StampTerm() uint64 { return s.stampTerm }

// LacksDeletedPaths reports whether the last sweep has found no record below PrefixDeletedPath, and none has been added since.
func (s *Store) LacksDeletedPaths() bool { return s.lacksDeletedPaths }

// SetLacksDeletedPaths changes LacksDeletedPaths.
func (s *Store) SetLacksDeletedPaths(lacksDeletedPaths bool) { s.lacksDeletedPaths = lacksDeletedPaths }

// observedNode is a node's part in the records.
type observedNode struct {
	knownPaths             []string         // under which users may have records of the names in this directory, newest first
	formerObservedVersions []replica.Record // undoes what the flush record has added to the records of package provenance
}

func getObservedNode(n *nodes.Node) *observedNode {
	return attachment.Get[observedNode](n.Attachments())
}

// ListKnownPaths returns the paths under which users may have records of the names in directory, newest first.
func ListKnownPaths(directory *nodes.Node) []string {
	return slices.Clone(getObservedNode(directory).knownPaths)
}

// LoadServiceState loads the service clock and the outages of each shard.
func (s *Store) LoadServiceState() {
	s.stampTerm, s.serviceHourStart = s.config.Scheduler.Uint64(), s.monitor.Now()
	s.serviceClock = cmp.Or(replica.Load[api.ServiceClock](s.primaryTerm, serviceClockKey), &api.ServiceClock{})
	for _, shard := range s.hub.Shards() {
		stored := replica.Load[api.OutageRecord](s.primaryTerm, formatOutagesKey(replica.PrefixUser, shard))
		if stored == nil { // format 3
			stored = replica.Load[api.OutageRecord](s.primaryTerm, formatOutagesKey(replica.PrefixLease, shard))
		}
		*getOutages(shard) = provenance.NewOutages(stored, shard.Cursor())
	}
	// A takeover out of sync drops the lease records, and lacks the latest records of this file.
	if clock := s.serviceClock; s.primaryTerm.State().Epoch > 1 &&
		!slices.ContainsFunc(s.hub.Shards(), func(shard *hubsession.Shard) bool { return shard.LastGeneration() > 0 }) {
		clock.IncompleteUntilHour = clock.GetHours() + lostObservedVersionsHours
		s.primaryTerm.Apply(replica.NewRecord(serviceClockKey, clock))
	}
	s.noteTakeover()
}

// MayLackObservedVersions reports whether a takeover may have lost the record of a version that an editor still holds.
func (s *Store) MayLackObservedVersions() bool {
	return s.GetServiceHours() < s.serviceClock.GetIncompleteUntilHour()
}

// GetServiceHours returns the reading of the service clock, which runs only while the office is served.
func (s *Store) GetServiceHours() uint64 { return s.serviceClock.GetHours() }

// AdvanceServiceClock counts an hour if one has passed.
func (s *Store) AdvanceServiceClock() {
	s.noteMerge()
	if s.monitor.Now()-s.serviceHourStart >= time.Hour {
		s.serviceClock.Hours, s.serviceHourStart = s.serviceClock.GetHours()+1, s.monitor.Now()
		s.primaryTerm.Apply(replica.NewRecord(serviceClockKey, s.serviceClock))
	}
}

// ShareLoad precedes an update of record for a save by client; see provenance.Record.ShareLoad.
func (s *Store) ShareLoad(record provenance.Record, client filesystem.ClientID, isRemote bool) {
	if hour := s.GetServiceHours(); isRemote {
		record.ShareLoad(uint64(client), hour, (hour/24+1)*24+lostObservedVersionsHours)
	}
}

func formatOutagesKey(prefix string, shard *hubsession.Shard) string {
	return fmt.Sprintf("%soutages/%d", prefix, shard.Index())
}

func getOutages(s *hubsession.Shard) *provenance.Outages {
	return &attachment.Get[outageState](s.Attachments()).outages
}

// outageState has the ranges of a shard's feed that this office has received late.
type outageState struct{ outages provenance.Outages }

// NoteContact records the feed position of a renewal.
func (s *Store) NoteContact(shard *hubsession.Shard, position uint64) {
	if getOutages(shard).NoteContact(position) {
		s.primaryTerm.Apply(replica.NewRecord(formatOutagesKey(replica.PrefixUser, shard), getOutages(shard).Encode()))
	}
}

// NoteInterruption records that the renewals of shard have stopped.
func NoteInterruption(shard *hubsession.Shard) { getOutages(shard).NoteInterruption() }

// IsFromOutage reports whether this office was cut off from shard when it committed position.
func IsFromOutage(shard *hubsession.Shard, position uint64) bool {
	if !shard.HasRecentContact() {
		NoteInterruption(shard)
	}
	return getOutages(shard).Contains(position)
}

// NewStamp returns a stamp that is later than each earlier one of this primary term.
func (s *Store) NewStamp() *api.Stamp {
	s.stampSequence++
	return &api.Stamp{Term: s.stampTerm, Sequence: s.stampSequence}
}

// FormatObservationKey returns the key of the record of the user uid for filePath.
func FormatObservationKey(uid uint32, filePath string) string {
	return replica.PrefixObservedVersions + identifier.Derive(strconv.FormatUint(uint64(uid), 10), namespace.FoldName(filePath))
}

// ObservationKeys locates a user's record of a name.
type ObservationKeys struct {
	UID               uint32
	DirectoryID, Name string
	// prefixes are the paths of the directory, with a final slash, the present one first.
	Prefixes []string
}

// FormatKey returns the key under the path at index.
func (k ObservationKeys) FormatKey(index int) string {
	return FormatObservationKey(k.UID, k.Prefixes[index]+k.Name)
}

// ListObservationKeys returns the keys under which a user may have a record of a name.
// A program whose working directory is moved reaches the name under a new path.
func ListObservationKeys(uid uint32, directory *nodes.Node, name string) ObservationKeys {
	RecordPath(directory)
	return ObservationKeys{uid, directory.Inode().GetFileId(), name, slices.Clone(getObservedNode(directory).knownPaths)}
}

// NewObservationKeys returns the keys of the file at key under paths, which differ only in their directories.
func NewObservationKeys(uid uint32, key namespace.Key, paths ...string) ObservationKeys {
	keys := ObservationKeys{UID: uid, DirectoryID: key.DirectoryID, Name: key.Name}
	for _, filePath := range paths {
		prefix, _ := path.Split(filePath)
		keys.Prefixes = append(keys.Prefixes, prefix)
	}
	return keys
}

// RecordPath puts the present path of a directory first in knownPaths.
func RecordPath(n *nodes.Node) {
	if prefix := n.JoinPath(""); len(getObservedNode(n).knownPaths) == 0 || getObservedNode(n).knownPaths[0] != prefix {
		former := slices.DeleteFunc(getObservedNode(n).knownPaths, func(other string) bool { return other == prefix })
		getObservedNode(n).knownPaths = slices.Insert(former[:min(len(former), maxFormerPaths)], 0, prefix)
	}
}

// FindObservedVersions returns the first record of keys that applies to their file, and its encoding.
func (s *Store) FindObservedVersions(keys ObservationKeys) (replica.Record, provenance.Record) {
	if stored, record := s.LoadObservedVersions(keys.FormatKey(0)); stored.Key != "" {
		if s.mergeRenamedObservedVersions(keys, record) {
			stored = replica.NewRecord(stored.Key, record.ObservedVersions)
		}
		return stored, record
	}
	keys = s.AddRecordedPaths(keys)
	for index := 1; index < len(keys.Prefixes); index++ {
		if stored, record := s.LoadObservedVersions(keys.FormatKey(index)); stored.Key != "" {
			if record = record.SelectMoved(keys.DirectoryID, s.tree.FindDirectoryID(keys.Prefixes[index])); !record.IsEmpty() {
				return replica.NewRecord(stored.Key, record.ObservedVersions), record
			}
		}
	}
	if record := s.findRenamedObservedVersions(keys); !record.IsEmpty() {
		return replica.NewRecord(keys.FormatKey(0), record.ObservedVersions), record
	}
	return replica.Record{}, provenance.NewRecord(nil)
}

// LoadObservedVersions does not need the mutex.
func (s *Store) LoadObservedVersions(key string) (replica.Record, provenance.Record) {
	if stored, isFound := s.primaryTerm.Get(key); isFound {
		return stored, provenance.NewRecord(replica.Decode[api.ObservedVersions](stored))
	}
	return replica.Record{}, provenance.NewRecord(nil)
}

// UpdateObservedVersions stores what update leaves of a user's record of a name, and returns the write that undoes it.
func (s *Store) UpdateObservedVersions(uid uint32, directory *nodes.Node, name string, update Update) (former replica.Record) {
	return s.updateRecord(ListObservationKeys(uid, directory, name), update)
}

// Update changes a record. It is called once, before the function that takes it returns.
type Update func(provenance.Record)

// updateRecord is UpdateObservedVersions for the record of keys.
func (s *Store) updateRecord(keys ObservationKeys, update Update) (former replica.Record) {
	return s.storeRecordUpdate(keys, false, update)
}

// storeRecordUpdate is updateRecord with a value for replica.Record.KeepsStamp.
func (s *Store) storeRecordUpdate(keys ObservationKeys, keepsStamp bool, update Update) (former replica.Record) {
	stored, record := s.FindObservedVersions(keys)
	former = replica.Record{Key: keys.FormatKey(0), Value: stored.Value, Delete: stored.Key == ""}
	record.SetDirectory(keys.DirectoryID)
	SetDocument(record, s.FindDocument(keys))
	if update(record); record.IsEmpty() {
		if stored.Key == former.Key {
			s.primaryTerm.Apply(replica.NewDeletion(stored.Key))
		}
		return former
	}
	record.ServiceHour = s.GetServiceHours() / 24 * 24 // an unchanged record is renewed once a day
	// A pair that re-forms merges only the records that were written while it was split, so a machine alone writes each that it uses.
	next, isAlone := replica.NewRecord(former.Key, record.ObservedVersions), s.primaryTerm.State().Mode == replica.ModeAlone
	if next.KeepsStamp = keepsStamp; next.Key != stored.Key || !bytes.Equal(next.Value, stored.Value) || isAlone {
		s.primaryTerm.Apply(append(s.listRecordedPathWrites(keys, record.GetServiceHour()), next)...)
	}
	return former
}
