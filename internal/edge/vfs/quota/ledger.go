// Package quota limits the bytes beneath directories. An office counts its own changes as they happen, and corrects
// that estimate by the hub's sums in the background.
//
// Invariant: only a write, a change of size or a move is refused, and before it has any effect. No close, fsync or commit is checked.
//
// Invariant: without a quota, a call costs one atomic load.
package quota

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/tree"
)

const (
	// usedBytesPrefix precedes a directory ID. The record lets the estimate survive a failover during an outage.
	usedBytesPrefix = replica.PrefixUser + "quota/"
	// maxSampledRecords bounds the time for which a sample holds the mutex.
	maxSampledRecords = 4096
	hubTimeout        = 3 * time.Second
)

// Ledger implements filesystem.QuotaControl and filesystem.SpaceReader.
type Ledger struct {
	config      *host.Config
	primaryTerm replica.PrimaryTerm
	catalog     *catalog.Catalog
	log         *oplog.Log
	monitor     *monitor.Monitor
	nodes       *nodes.Table
	opens       *opens.Table
	tree        *tree.Tree

	hasQuotas atomic.Bool
	settings  *api.FirmSettings
	accounts  map[string]*account // by directory ID
}

// NewLedger returns a Ledger without quotas.
func NewLedger(
	config *host.Config, primaryTerm replica.PrimaryTerm, catalog *catalog.Catalog, log *oplog.Log, monitor *monitor.Monitor, nodes *nodes.Table,
	opens *opens.Table, tree *tree.Tree,
) *Ledger {
	return &Ledger{config: config, primaryTerm: primaryTerm, catalog: catalog, log: log, monitor: monitor, nodes: nodes, opens: opens, tree: tree}
}

// SetQuotas implements filesystem.QuotaControl.
func (l *Ledger) SetQuotas(settings *api.FirmSettings) {
	l.monitor.Lock()
	defer l.monitor.Unlock()
	if l.settings == settings || l.monitor.IsClosed() {
		return
	}
	accounts := map[string]*account{}
	for _, quota := range settings.GetQuotas() {
		kept := l.accounts[quota.DirectoryId]
		if delete(l.accounts, quota.DirectoryId); kept == nil {
			storedBytes := replica.Load[wrapperspb.Int64Value](l.primaryTerm, usedBytesPrefix+quota.DirectoryId).GetValue()
			kept = &account{usedBytes: storedBytes, storedBytes: storedBytes}
		}
		kept.limitBytes, accounts[quota.DirectoryId] = quota.LimitBytes, kept
	}
	for _, directoryID := range slices.Sorted(maps.Keys(l.accounts)) {
		l.primaryTerm.Apply(replica.NewDeletion(usedBytesPrefix + directoryID))
	}
	l.settings, l.accounts = settings, accounts
	l.hasQuotas.Store(len(accounts) > 0)
}

// RefreshQuotas implements filesystem.QuotaControl.
func (l *Ledger) RefreshQuotas() error {
	if !l.hasQuotas.Load() {
		return nil
	}
	l.monitor.Lock()
	defer l.monitor.Unlock()
	l.storeEstimates()
	settings, requestTime := l.settings, l.monitor.Now()
	l.takeSample()
	response, err := l.inspectHub(&api.InspectRequest{Body: &api.InspectRequest_QuotaSums{QuotaSums: &api.QuotaSumsRequest{SettingsRevision: settings.Revision}}})
	sums := response.GetQuotaSums()
	if err != nil || settings != l.settings || sums.GetSettingsRevision() != settings.Revision || len(sums.GetCurrentBytes()) != len(settings.Quotas) ||
		!l.takeSample() {
		return err
	}
	for index, quota := range settings.Quotas {
		l.accounts[quota.DirectoryId].applySum(sums.CurrentBytes[index], requestTime-time.Duration(sums.Age))
	}
	l.storeEstimates()
	return nil
}

// inspectHub blocks.
func (l *Ledger) inspectHub(request *api.InspectRequest) (*api.InspectResponse, error) {
	var response *api.HubResponse
	err := l.monitor.RunUnlocked(func() (err error) {
		response, err = control.Call(l.config.Hub, &api.HubRequest{Body: &api.HubRequest_Inspect{Inspect: request}}, hubTimeout)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read the usage of a directory from the hub: %w", err)
	}
	return response.GetInspect(), nil
}

func (l *Ledger) storeEstimates() {
	var records []replica.Record
	for _, quota := range l.settings.Quotas {
		if changed := l.accounts[quota.DirectoryId]; changed.storedBytes != changed.usedBytes {
			changed.storedBytes = changed.usedBytes
			records = append(records, replica.NewRecord(usedBytesPrefix+quota.DirectoryId, wrapperspb.Int64(changed.usedBytes)))
		}
	}
	if len(records) > 0 && !l.monitor.IsClosed() {
		l.primaryTerm.Apply(records...)
	}
}

// takeSample gives each account the growth that the hub lacks, unless the log is too long for that.
func (l *Ledger) takeSample() (isTaken bool) {
	if l.log.Len() > maxSampledRecords || l.monitor.IsClosed() {
		return false
	}
	growth, unlocated := map[*account]int64{}, sample{time: l.monitor.Now()}
	for record := range l.log.Records {
		directory := l.nodes.GetDirectoryByID(record.Key().DirectoryID)
		if directory == nil { // it may be beneath any quota
			byteCount := l.measureRecord(record)
			unlocated.low, unlocated.high = unlocated.low+min(0, byteCount), unlocated.high+max(0, byteCount)
		}
		for _, limited := range l.listAccounts(directory) {
			growth[limited] += l.measureRecord(record)
		}
	}
	for writer := range l.opens.AllHandles() {
		if file := writer.Node(); file.Link() == nodes.LinkCurrent && slices.Index(opens.ListWriters(file), writer) == 0 {
			for _, limited := range l.listAccounts(file.Parent()) {
				growth[limited] += int64(file.File().Size()) - int64(l.tree.GetView(file.Key()).GetSize())
			}
		}
	}
	for _, limited := range l.accounts {
		limited.addSample(sample{unlocated.time, unlocated.low + growth[limited], unlocated.high + growth[limited]})
	}
	return true
}

// measureRecord attributes the uncommitted growth of a name to its last record.
func (l *Ledger) measureRecord(record *oplog.Record) (byteCount int64) {
	if record.Mutation.GetMode() == api.Mutation_RECOVERY && !record.Mutation.GetCompanion() {
		return int64(record.Draft.GetSize())
	} else if l.log.GetLast(record.Key()) != record {
		return 0
	}
	return int64(l.tree.GetView(record.Key()).GetSize()) - int64(nodes.View{Inode: l.catalog.Get(record.Key()).GetInode()}.GetSize())
}

// listAccounts returns those of a directory, which may be nil, and of its ancestors.
func (l *Ledger) listAccounts(directory *nodes.Node) (accounts []*account) {
	if directory == nil {
		return nil
	}
	for _, ancestor := range directory.ListAncestors() {
		if limited := l.accounts[ancestor.Inode().GetFileId()]; limited != nil {
			accounts = append(accounts, limited)
		}
	}
	if limited := l.accounts[namespace.RootID]; limited != nil {
		accounts = append(accounts, limited)
	}
	return accounts
}

// GetSpace implements filesystem.SpaceReader.
func (l *Ledger) GetSpace(id filesystem.NodeID) (totalBytes, freeBytes uint64) {
	if totalBytes, freeBytes = l.config.Content.GetUsage(); !l.hasQuotas.Load() {
		return totalBytes, freeBytes
	}
	l.monitor.Lock()
	defer l.monitor.Unlock()
	directory := l.nodes.Find(id)
	if directory != nil && !namespace.IsDirectory(directory.Inode()) {
		directory = directory.Parent()
	}
	for _, limited := range l.listAccounts(directory) {
		totalBytes, freeBytes = min(totalBytes, uint64(limited.limitBytes)), min(freeBytes, uint64(limited.getFreeBytes()))
	}
	return totalBytes, freeBytes
}
