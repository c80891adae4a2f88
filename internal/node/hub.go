package node

import (
	"context"
	"io"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/enroll"
	"leasefs/internal/admin/report"
	"leasefs/internal/core/cpugate"
	"leasefs/internal/core/lease"
	"leasefs/internal/hub"
	"leasefs/internal/hub/blob"
	"leasefs/internal/hub/collector"
	"leasefs/internal/hub/multiraft"
	"leasefs/internal/net/pki"
	"leasefs/internal/net/transport"
	"leasefs/internal/node/config"
	"leasefs/internal/storage/kv/pebblekv"
)

const isolationCheckInterval = 250 * time.Millisecond

// RunHub runs a hub node until ctx ends. See multiraft.Config for trustDisk.
func RunHub(ctx context.Context, hubConfig *config.Hub, trustDisk bool) error {
	if err := pki.RenewIfExpired(hubConfig.CredentialsDirectory); err != nil {
		return err
	}
	return runProcess(ctx, &hubConfig.Node, hubConfig.Identity(), func(p *process) error { return startHub(p, hubConfig, trustDisk) })
}

func startHub(p *process, hubConfig *config.Hub, trustDisk bool) error {
	objects, err := openBucket(hubConfig)
	if err != nil {
		return err
	}
	if err := p.checkDeployment(); err != nil { // after the key has been checked against the store
		return err
	}
	hubs, err := enroll.LoadHubs(hubConfig.CredentialsDirectory, hubConfig.Hubs)
	if err != nil {
		return err
	}
	list := hubs.List()
	store, err := p.openMetadata(pebblekv.OpenLarge, len(list.GetAddresses()) >= 3)
	if err != nil {
		return err
	}
	auditCopy, err := p.startAuditCopy(objects)
	if err != nil {
		return err
	}
	peers := newHubLinks(p)
	peers.update(list)
	server := transport.NewServer(p.credentials, transport.AnyHub, transport.AnyEdge, enroll.AnyToken)
	server.SetRegion(hubConfig.Region)
	server.DeferHandshakes()
	blobServer := blob.NewServer(blob.Options{
		GetWindowBytes:    transport.GetWindowBytes,
		Datagrams:         p.startDatagramServer(),
		Store:             objects,
		GetOffice:         func(ctx context.Context) string { return transport.GetPeer(ctx).Office },
		Logger:            p.logger,
		MeasureQueueDelay: server.MeasureQueueDelay,
	})
	hubNode, err := hub.NewNode(hub.Config{
		Node:          hubConfig.Name,
		Nodes:         listHubNames(list),
		LeavingNodes:  list.GetLeaving(),
		Region:        hubConfig.Region,
		ShardCount:    hubConfig.ShardCount,
		LeaseTerm:     time.Duration(hubConfig.LeaseTerm),
		Scheduler:     p.scheduler,
		Store:         store,
		RaftTransport: peers,
		Forwarder:     peers,
		Objects:       objects,
		TrustDisk:     trustDisk,
		Audit:         io.MultiWriter(auditCopy, p.openAudit(hubConfig.DataDirectory)),
		HasPack:       func(packID string) (bool, error) { return blob.HasPack(p.ctx, objects, packID) },
		Verifier:      collector.NewVerifier(p.ctx, objects),
		UsageInterval: computeCollectionGrace(hubConfig) / usageReportsPerGrace,
		Logger:        p.logger,

		ReportPeerLoss: server.ReportLostNode,
		DeferCommit:    newDeferral(p.ctx),
		DeferFeed:      newDeferral(p.ctx),
		ReadChunks:     blobServer.LoadChunks,
	})
	if err != nil {
		return err
	}
	hubs.Watch(func(list *api.HubList) {
		peers.update(list)
		if err := hubNode.SetNodes(listHubNames(list), list.GetLeaving()); err != nil {
			p.logger.Error("cannot use the new list of hub nodes", "error", err)
		}
	})
	issuer := enroll.NewIssuer(hubConfig, p.credentials, hubs, peers.getForwardingConns, hubNode.CountQuorumPeers, p.logger)
	issuer.Register(server)
	server.ServeControl(p.metrics.ObserveControl(hubNode.Handle), issuer.AwaitRevocations)
	server.ServeHubPeers(hubNode.HandleRaft, hubNode.HandleForward)
	api.RegisterBlobServer(server.Allow(transport.AnyEdge), blobServer)
	reports := &report.Server{
		FindContact:    server.FindContact,
		GetRevocations: p.credentials.Revocations,
		ListPeers:      func() []grpc.ClientConnInterface { return slices.Collect(maps.Values(peers.getForwardingConns())) },
	}
	api.RegisterReportsServer(server.Allow(transport.AnyEdge, transport.AnyHub), reports)
	p.startCollector(hubConfig, hubs, hubNode, objects) // before serve, so that closing the node ends its calls
	p.startBurstDetection(hubNode)                      // likewise
	p.serve(server, hubNode.Close)
	p.runPeriodically(0, isolationCheckInterval, func() {
		server.SetDegraded(slices.Contains(hubs.List().GetLeaving(), hubConfig.Name) || !slices.ContainsFunc(hubNode.GroupStatuses(), hasLeader))
	})
	p.maintainCertificates(issuer.Maintain)
	p.refreshRevocations(issuer)
	storeBackup, err := p.startBackups(hubConfig, objects)
	if err != nil {
		return err
	}
	p.serveIssuerMethods(issuer, storeBackup)
	p.serveOfficeMethods(issuer, hubNode, reports, storeBackup)
	p.serveMembershipMethods(issuer, hubNode, hubs, peers, storeBackup)
	p.serveStatus(func(status *admin.Status) {
		status.Hub = describeHub(hubConfig, hubNode.GroupStatuses())
		status.Hub.UnreachableNodes = peers.listUnreachable()
		if err := hubNode.FindArchiveError(); err != nil {
			status.Hub.ArchiveError = err.Error()
		}
		status.Hub.Nodes, status.Hub.LeavingNodes, status.Hub.IsBalanced = listHubNames(hubs.List()), hubs.List().GetLeaving(), hubNode.IsBalanced()
	})
	return nil
}

// newDeferral returns the Wait of a new gate, for protocol code, which has no contexts.
func newDeferral(ctx context.Context) func() {
	gate := cpugate.New()
	return func() { _ = gate.Wait(ctx) } // fails only during a shutdown
}

func hasLeader(group multiraft.Status) bool { return group.Leader != "" }

func describeHub(hubConfig *config.Hub, groups []multiraft.Status) *admin.HubStatus {
	leaseTerm := time.Duration(hubConfig.LeaseTerm)
	status := &admin.HubStatus{
		ShardCount:         hubConfig.ShardCount,
		IsReady:            true,
		LeaseTermSeconds:   leaseTerm.Seconds(),
		RegrantWaitSeconds: lease.ComputeRegrantWait(leaseTerm).Seconds(),
	}
	for index, group := range groups {
		status.IsReady = status.IsReady && hasLeader(group) && group.HasJoined
		if group.IsLeader && index < int(hubConfig.ShardCount) {
			status.LedShardCount++
		}
	}
	return status
}
