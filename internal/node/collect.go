package node

import (
	"time"

	"leasefs/api"
	"leasefs/internal/admin/deployment"
	"leasefs/internal/admin/enroll"
	"leasefs/internal/core/control"
	"leasefs/internal/edge/pair"
	"leasefs/internal/hub"
	"leasefs/internal/hub/collector"
	"leasefs/internal/node/config"
	"leasefs/internal/storage/bucket"
)

const (
	minCollectionGrace     = 10 * time.Second
	maxCollectionGrace     = 24 * time.Hour
	usageReportsPerGrace   = 10
	maxCollectionCheckTime = 10 * time.Minute
	collectionRetryTimeout = time.Hour

	usageRetryDelay = 5 * time.Second
	usageTimeout    = time.Minute
	maxUsedBases    = 10000 // fit in one request
)

func computeCollectionGrace(hubConfig *config.Hub) time.Duration {
	return min(max(time.Duration(hubConfig.CollectionInterval), minCollectionGrace), maxCollectionGrace)
}

// startCollector collects garbage while this node leads shard 0.
func (p *process) startCollector(hubConfig *config.Hub, hubs *enroll.Hubs, hubNode *hub.Node, objects *bucket.Store) {
	interval := time.Duration(hubConfig.CollectionInterval)
	hasRecordedMoves := false
	collectIfDue := func() error {
		retention, err := deployment.FindLongestRetention(p.ctx, objects, hubConfig, listHubNames(hubs.List()))
		if err != nil {
			return err
		}
		garbageCollector := collector.New(collector.Config{
			Hub: hubNode, ShardCount: hubConfig.ShardCount, Store: objects, Retention: retention.Duration, MinVersions: retention.MinVersions,
			Grace: computeCollectionGrace(hubConfig), RetryTimeout: collectionRetryTimeout, AwaitArchive: hubNode.AwaitCollectable,
			Now: time.Now, Logger: p.logger,
		})
		if err := garbageCollector.RunIfDue(p.ctx, interval); err != nil || hasRecordedMoves {
			return err
		}
		hasRecordedMoves, err = garbageCollector.RecordHistoricalMoves(p.ctx)
		return err
	}
	checkInterval := min(interval/2, maxCollectionCheckTime)
	p.runPeriodically(checkInterval, checkInterval, func() {
		if !hubNode.GroupStatuses()[0].IsLeader {
			return
		}
		if err := collectIfDue(); err != nil && p.ctx.Err() == nil {
			p.logger.Warn("garbage collection failed and will be retried", "error", err)
		}
	})
}

// usageReporter tells the hub which committed contents this machine still reads.
type usageReporter struct {
	edge         *edge
	previousTime int64
	wasCurrent   bool
	nextTime     time.Time
}

func (e *edge) startUsageReports() {
	reporter := &usageReporter{edge: e}
	e.runPeriodically(0, time.Second, reporter.reportIfDue)
}

func (r *usageReporter) reportIfDue() {
	if time.Now().Before(r.nextTime) {
		return
	}
	fileSystem := r.edge.mounted.Load()
	isCurrent := r.edge.machine.Status().Role == pair.RoleStandby || fileSystem != nil && fileSystem.GetSummary().IsConnected && !fileSystem.NeedsReplacedVersions()
	// A filer that has just reconnected may still open versions from its old catalog.
	request := &api.ReportUsageRequest{Machine: r.edge.config.Name, PreviousTime: r.previousTime, IsCurrent: isCurrent && r.wasCurrent}
	var bases []*api.Content
	if fileSystem != nil {
		bases = fileSystem.ListSessionContents() // first, because an open takes its base from there
	}
	if bases = append(bases, r.edge.content.ListUsedBases()...); len(bases) <= maxUsedBases {
		request.HasBases, request.Bases = true, bases
	}
	response, err := control.Call(r.edge.hub, &api.HubRequest{Body: &api.HubRequest_ReportUsage{ReportUsage: request}}, usageTimeout)
	if r.wasCurrent = isCurrent && err == nil; err != nil {
		r.edge.logger.Debug("cannot report the contents in use", "error", err)
		r.nextTime = time.Now().Add(usageRetryDelay)
		return
	}
	r.previousTime, r.nextTime = response.ReportUsage.GetTime(), time.Now().Add(time.Duration(response.ReportUsage.GetInterval()))
}
