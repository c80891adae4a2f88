// Package manage has the calls of the administration commands.
//
// Invariant: a call that changes files takes the same leases, and logs the same records, as a user's.
package manage

import (
	"fmt"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/conflicts/loadedsets"
	"leasefs/internal/edge/conflicts/verdict"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/edits/lifecycle"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/leases/idle"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens/readerlocks"
	"leasefs/internal/edge/outbox/appender"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/vfs/locking"
	"leasefs/internal/edge/vfs/pins"
	"leasefs/internal/edge/vfs/runner"
	"leasefs/internal/edge/vfs/saving"
)

// Manager implements filesystem.AdministrationCalls and filesystem.Pinner.
type Manager struct {
	config      *host.Config
	catalog     *catalog.Catalog
	leaseTable  *leaseclient.Table
	monitor     *monitor.Monitor
	nodes       *nodes.Table
	tree        *tree.Tree
	edits       *edits.Table
	pins        *pins.Pinner
	leases      *leases.Manager
	sets        *filesets.Index
	policy      *apppolicy.Policy
	readerLocks *readerlocks.Table
	idleLeases  *idle.Releaser
	lifecycle   *lifecycle.Driver
	loadedSets  *loadedsets.Table
	appender    *appender.Appender
	judge       *verdict.Judge
	resolver    *locking.Resolver
	locker      *locking.Locker
	runner      *runner.Runner
	saver       *saving.Saver
}

// NewManager returns a Manager with its collaborators.
func NewManager(
	config *host.Config, catalog *catalog.Catalog, leaseTable *leaseclient.Table, monitor *monitor.Monitor, nodes *nodes.Table,
	tree *tree.Tree, edits *edits.Table, pins *pins.Pinner, leases *leases.Manager, sets *filesets.Index, policy *apppolicy.Policy,
	readerLocks *readerlocks.Table, idleLeases *idle.Releaser, lifecycle *lifecycle.Driver, loadedSets *loadedsets.Table,
	appender *appender.Appender, judge *verdict.Judge, resolver *locking.Resolver, locker *locking.Locker, runner *runner.Runner,
	saver *saving.Saver,
) *Manager {
	return &Manager{
		config: config, catalog: catalog, leaseTable: leaseTable, monitor: monitor, nodes: nodes, tree: tree, edits: edits, pins: pins,
		leases: leases, sets: sets, policy: policy, readerLocks: readerLocks, idleLeases: idleLeases, lifecycle: lifecycle,
		loadedSets: loadedSets, appender: appender, judge: judge, resolver: resolver, locker: locker, runner: runner, saver: saver,
	}
}

// ReturnLeases ends the edit sessions that are not in use or have lost their handles in a failover, returns every lease that
// nothing depends on, and waits until the hub has acknowledged the releases.
func (m *Manager) ReturnLeases(timeout time.Duration) error {
	return m.runner.Run(filesystem.Caller{}, func(*call.Operation) error {
		for _, session := range m.edits.ListSessions(editsession.All()) {
			// A failover between a close and its release leaves a lock that no client will reopen.
			if session.State().HasFileOpen() && !session.State().HasHandle() && session.State().Content == editsession.Intact {
				m.lifecycle.EndSession(session)
			}
			m.lifecycle.EndSessionIfUnused(session.Key())
		}
		var idle []leaseclient.Ref
		for _, held := range m.leaseTable.Select(func(held *leaseclient.Lease) bool { return m.idleLeases.IsNameIdle(held.Key) }) {
			idle = append(idle, held.Ref)
		}
		m.leases.ReleaseLeases(idle...)
		if !m.monitor.WaitForChange(timeout, func() bool { return m.leaseTable.CountReleased() == 0 }) {
			return fmt.Errorf("the hub has not acknowledged %d releases after %s", m.leaseTable.CountReleased(), timeout)
		}
		return nil
	})
}

// PinDirectory implements filesystem.Pinner.
func (m *Manager) PinDirectory(caller filesystem.Caller, id filesystem.NodeID) error {
	return m.runner.Run(caller, func(op *call.Operation) error {
		directory, err := m.nodes.GetDirectory(id)
		if err != nil {
			return err
		}
		return m.pins.AddPin(op, directory)
	})
}

// UnpinDirectory implements filesystem.Pinner.
func (m *Manager) UnpinDirectory(directoryID string) error {
	return m.runner.Run(filesystem.Caller{}, func(*call.Operation) error { return m.pins.RemovePin(directoryID) })
}

// ListPins implements filesystem.Pinner.
func (m *Manager) ListPins() (pins []filesystem.Pin, limitBytes uint64, err error) {
	err = m.runner.Run(filesystem.Caller{}, func(*call.Operation) (err error) {
		pins, err = m.pins.DescribePins()
		return err
	})
	return pins, m.config.Content.GetPinLimit(), err
}

// OpenVersion implements filesystem.FileSystem.
func (m *Manager) OpenVersion(version *api.Entry) filesystem.Attributes {
	m.monitor.Lock()
	defer m.monitor.Unlock()
	return m.nodes.NewHistoricNode(version).GetAttributes()
}
