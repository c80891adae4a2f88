package node

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"leasefs/internal/admin"
	"leasefs/internal/admin/enroll"
	"leasefs/internal/admin/filer"
	"leasefs/internal/admin/firm"
	"leasefs/internal/admin/performance"
	"leasefs/internal/core/control"
	"leasefs/internal/edge/filestore"
	"leasefs/internal/edge/outbox/replay"
	"leasefs/internal/edge/pair"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/vfs"
	"leasefs/internal/frontend/fuse"
	"leasefs/internal/frontend/smb"
	"leasefs/internal/net/bulk"
	"leasefs/internal/net/transport"
	"leasefs/internal/node/config"
)

// edge is the process of a filer.
type edge struct {
	*process
	config      *config.Edge
	controlConn *transport.Conn
	hub         control.Caller
	services    services
	firm        *firm.Service
	packs       *bulk.Client
	content     *filestore.Store
	machine     *pair.Machine
	samba       *smb.Server                    // nil without an SMB export
	mounted     atomic.Pointer[vfs.FileSystem] // nil while the machine does not serve
}

// services answer administrators.
type services struct {
	files     *filer.Service
	recorder  *performance.Recorder
	userNames sync.Map // a cachedName by UID
}

// RunEdge runs a filer until ctx ends.
func RunEdge(ctx context.Context, edgeConfig *config.Edge) error {
	return runProcess(ctx, &edgeConfig.Node, edgeConfig.Identity(), func(p *process) error {
		return (&edge{process: p, config: edgeConfig}).start()
	})
}

func (e *edge) start() error {
	if err := e.checkDeployment(); err != nil {
		return err
	}
	// A standby checks too, or it would discover at a failover that it cannot mount.
	if err := fuse.Preflight(e.config.MountPoint); err != nil {
		return err
	}
	reservation := &mountPointReservation{path: e.config.MountPoint, logger: e.logger}
	reservation.reserve()
	if err := e.prepareSamba(); err != nil {
		return err
	}
	startConsole, err := e.prepareConsole()
	if err != nil {
		return err
	}
	store, err := e.openStore()
	if err != nil {
		return err
	}
	directory, err := e.makePrivateDirectory(contentDirectory)
	if err != nil {
		return err
	}

	hubs, err := enroll.LoadHubs(e.config.CredentialsDirectory, nil)
	if err != nil {
		return err
	}
	dialer := &hubDialer{process: e.process, office: e.config.Office, configuredAddresses: e.config.HubAddresses, hubs: hubs}
	e.controlConn = dialer.dialHub("control", 0, transport.DialOptions{KeepSpare: true})
	e.hub = transport.NewFeedSplitter(e.controlConn, dialer.dialHub("feed", 0, transport.DialOptions{IsUnmirrored: true}))
	if err := e.startFirmSettings(); err != nil {
		return err
	}
	// On the control connection, a lost pacing probe would delay the calls behind it.
	bulkOptions := bulk.Options{Probe: dialer.dialHub("pacing", 0, transport.DialOptions{}), MeasureOutage: e.controlConn.MeasureOutage, Logger: e.logger}
	if bulkOptions.Datagrams, err = e.startDatagramClient(); err != nil {
		return err
	}
	for index := range bulk.ConnectionCount {
		bulkOptions.Connections = append(bulkOptions.Connections, dialer.dialHub("bulk", index, transport.DialOptions{IsBulk: true}))
	}
	e.packs = bulk.NewClient(bulkOptions)
	e.undo.push(e.packs.Close)
	partner, err := e.dialPartner()
	if err != nil {
		return err
	}

	e.content, err = filestore.Open(filestore.Config{
		Directory: directory, CacheSize: uint64(e.config.CacheSize), Packs: e.packs, Peer: partner, Records: store, Logger: e.logger,
		EstimateLink: e.packs.EstimateLink,
	})
	if err != nil {
		return fmt.Errorf("open content in %s: %w", directory, err)
	}
	e.pushClose("content", e.content.Close)
	e.services.files, e.services.recorder = filer.NewService(e.hub, e.firm.Patterns(), e.firm.FindUser), performance.NewRecorder(e.countBytes)
	e.startPerformance()
	e.machine, err = pair.New(pair.Config{
		Machine:   e.config.Name,
		Partner:   e.config.PartnerName,
		Scheduler: e.scheduler,
		Store:     store,
		Content:   e.content,
		Peer:      partner,
		Hub:       e.hub,
		Salvage: func(records []replica.Record, abandonedSessionID string) error {
			return replay.RecoverLog(e.newFileSystemConfig(nil), records, abandonedSessionID)
		},
		GetSalvageUnit: replay.GetSalvageUnit, GetSaveID: replay.GetSaveID,
		Witness: keyringWitness{},
		CPU:     processCPUMeter{},
		Logger:  e.logger,
	})
	if err != nil {
		return err
	}
	store.syncDatabase()

	server := transport.NewServer(e.credentials, e.config.PartnerIdentity())
	server.ServePartner(e.config.PartnerIdentity(), e.machine.Handle, e.content.CallSegment)
	primaryTerms := e.startServingPrimaryTerms(reservation)
	e.startUsageReports() // before serve, so that closing the connections ends its call
	e.serve(server, func() {
		primaryTerms.waitForUnmount()
		e.sendFinalReport(primaryTerms.lastServingSample)
		for _, conn := range e.conns {
			conn.Close() // fails the calls that the machine and the file system wait for
		}
		e.machine.Close()
		primaryTerms.wait()
	})
	e.serveStatus(func(status *admin.Status) { status.Edge = e.describe() })
	e.serveFileMethods()
	e.runPeriodically(0, firm.RefreshInterval/4, e.answerSessionEnds)
	startConsole()
	hubs.Watch(dialer.followHubs)
	e.releaseMemoryWhenIdle(store.evictCaches)
	e.maintainCertificates(func(ctx context.Context) error {
		if err := enroll.MaintainFiler(ctx, e.credentials, e.config.CredentialsDirectory, e.controlConn); err != nil {
			return err
		}
		return hubs.Exchange(ctx, e.controlConn)
	})
	return nil
}

func (e *edge) newFileSystemConfig(primaryTerm replica.PrimaryTerm) vfs.Config {
	return vfs.Config{
		Office:          e.config.Office,
		Machine:         e.config.Name,
		Scheduler:       e.scheduler,
		Hub:             e.hub,
		PrimaryTerm:     primaryTerm,
		Content:         e.content,
		GetUserName:     e.findUserName,
		IsClientRunning: fuse.IsClientRunning,
		IsSambaRunning:  func() bool { return e.samba == nil || e.samba.IsRunning() },
		Patterns:        e.firm.Patterns(),
		CacheSize:       uint64(e.config.CacheSize),
		Shares:          e.firm.Settings().Shares,
		MemoryLimit:     readMemoryLimit(),
		Logger:          e.logger,

		EstimateUploadWindow: func(hubTime time.Duration) uint64 { return e.packs.EstimateLink().ComputeUploadWindow(hubTime) },
	}
}

func (e *edge) describe() *admin.EdgeStatus {
	machine := e.machine.Status()
	status := &admin.EdgeStatus{
		PairRole:     string(machine.Role),
		Mode:         machine.Mode.String(),
		Epoch:        machine.Epoch,
		Partner:      e.config.PartnerName,
		PartnerState: string(machine.Partner),
		HubAddress:   e.controlConn.Address(),
		MountPoint:   e.config.MountPoint,
	}
	status.CacheTotalBytes, status.CacheFreeBytes = e.content.GetUsage()
	fileSystem := e.mounted.Load()
	if fileSystem == nil {
		return status
	}
	office := fileSystem.GetStatus()
	status.IsMounted = true
	status.IsConnected, status.AwaitedOffice = office.IsConnected, office.AwaitedOffice
	status.SinceContactSeconds = office.SinceContact.Seconds()
	status.LeaseRemainingSeconds = office.LeaseRemaining.Seconds()
	status.LeaseCount = office.LeaseCount
	status.OpenFileCount = len(office.OpenFiles)
	status.UncommittedCount = office.UncommittedCount + machine.SalvageCount
	status.UncommittedBytes = office.UncommittedBytes
	status.OldestUncommittedTime = office.OldestUncommittedTime
	status.BlockingCallCount = office.BlockingCallCount
	for _, save := range fileSystem.ListQuarantined() {
		status.Quarantined = append(status.Quarantined, admin.QuarantinedSave(save))
	}
	return status
}
