// Package collector applies the retention policy, and deletes or compacts the packs that nothing needs.
//
// A round retires old versions, marks the live chunks, and condemns the packs with many dead ones. It then
// raises the generation in every shard's log. From there on a shard accepts only manifests that a Verifier
// has checked against the condemned packs, so a second mark is final. Its result is the round's plan.
//
// Invariant: no version, prepared commit, retained content or base in use loses a chunk.
//
// Invariant: a round has one list of condemned packs and one plan, and the next round starts only after
// that plan is complete. A collector that was paused or deposed can therefore only repeat finished work.
package collector

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/hub/state"
	"leasefs/internal/storage/objectstore"
)

const (
	stepTimeout = 30 * time.Second
	// storeConcurrency bounds the requests that a round or a verification has in flight.
	storeConcurrency = 32
	// silenceWarningAge is when a machine's old usage report is worth an administrator's attention.
	silenceWarningAge = 30 * 24 * time.Hour
)

// Hub is implemented by hub.Node.
type Hub interface {
	Collect(group uint32, request *api.CollectionRequest, timeout time.Duration) (*api.CollectionResponse, *api.HubError)
}

// Config describes a Collector.
type Config struct {
	Hub         Hub
	ShardCount  uint32
	Store       objectstore.Store
	Retention   time.Duration // of a version, from when it was replaced or deleted
	MinVersions uint32        // earlier versions of an existing file that are kept at any age
	// Grace is the least age of a condemned pack, and the margin on the times of the machines' usage reports.
	Grace time.Duration
	// RetryTimeout is how long one failing request is repeated. A round makes millions, and one that ends
	// with an error loses its marks. Zero means a single attempt.
	RetryTimeout time.Duration
	// AwaitArchive, if set, returns once the archive has all that the shards have applied, and no office
	// can still resend a commit that a restore has lost.
	AwaitArchive func(context.Context) error
	Now          func() time.Time
	Logger       *slog.Logger
}

// Report counts the work of a round.
type Report struct {
	RetiredVersionCount int
	DeletedPackCount    int
	CompactedPackCount  int
	FreedBytes          int64
}

// Collector may run on several nodes at once, which only wastes work.
type Collector struct {
	config Config
}

// New returns an idle Collector.
func New(config Config) *Collector {
	created := &Collector{config: config}
	created.config.Store = newRetryingStore(config.Store, &created.config)
	return created
}

// RunIfDue runs a round if one is unfinished, or the last one ended at least interval ago.
func (c *Collector) RunIfDue(ctx context.Context, interval time.Duration) error {
	ledger, err := readLedger(ctx, c.config.Store)
	if err != nil || !ledger.isSweeping && c.config.Now().Sub(ledger.lastRunTime) < interval {
		return err
	}
	report, err := c.RunRound(ctx)
	if err == nil && report != (Report{}) {
		c.config.Logger.Info("collected garbage", "retired_versions", report.RetiredVersionCount,
			"deleted_packs", report.DeletedPackCount, "compacted_packs", report.CompactedPackCount, "freed_bytes", report.FreedBytes)
	}
	return err
}

// RunRound completes the unfinished round, or runs a new one.
func (c *Collector) RunRound(ctx context.Context) (report Report, err error) {
	ledger, err := readLedger(ctx, c.config.Store)
	if err != nil {
		return report, err
	}
	// The marks must include the commits that offices resend after a restore.
	if c.config.AwaitArchive != nil {
		if err := c.config.AwaitArchive(ctx); err != nil {
			return report, err
		}
	}
	marks := newMarker(c)
	if !ledger.isSweeping {
		if err := c.raiseGeneration(ctx, ledger.getGeneration()); err != nil {
			return report, err
		}
		if report.RetiredVersionCount, err = c.applyRetention(ctx, ledger.getGeneration()); err != nil {
			return report, fmt.Errorf("apply the retention policy: %w", err)
		}
		if ledger.isSweeping, err = c.condemnPacks(ctx, ledger.round+1, marks); err != nil {
			return report, fmt.Errorf("find dead packs: %w", err)
		}
		if !ledger.isSweeping {
			return report, c.config.Store.Put(ctx, lastRunKey, nil)
		}
		ledger.round++
	}
	if err := c.sweepPacks(ctx, ledger, marks, &report); err != nil {
		return report, fmt.Errorf("sweep round %d: %w", ledger.round, err)
	}
	return report, nil
}

// runStep sends request to a group once for each page.
func (c *Collector) runStep(ctx context.Context, group uint32, request *api.CollectionRequest, visit func(*api.CollectionResponse) error) error {
	for cursor := []byte(nil); ctx.Err() == nil; {
		page, err := retryRequest(ctx, &c.config, func() (*api.CollectionResponse, error) {
			page, hubError := c.config.Hub.Collect(group, &api.CollectionRequest{Generation: request.Generation, Cursor: cursor, Step: request.Step}, stepTimeout)
			if hubError != nil {
				return nil, &control.Error{HubError: hubError}
			}
			return page, nil
		})
		if err != nil {
			return err
		}
		if err := visit(page); err != nil || len(page.Cursor) == 0 {
			return err
		}
		cursor = page.Cursor
	}
	return ctx.Err()
}

func (c *Collector) runStepInShards(ctx context.Context, request *api.CollectionRequest) (count int, err error) {
	for shard := uint32(0); shard < c.config.ShardCount && err == nil; shard++ {
		err = c.runStep(ctx, shard, request, func(page *api.CollectionResponse) error {
			count += int(page.Count)
			return nil
		})
	}
	return count, err
}

// raiseGeneration fails if a shard is past generation, which means that another collector has overtaken this one.
func (c *Collector) raiseGeneration(ctx context.Context, generation uint64) error {
	_, err := c.runStepInShards(ctx, &api.CollectionRequest{Generation: generation, Step: &api.CollectionRequest_RaiseGeneration{RaiseGeneration: true}})
	return err
}

// applyRetention removes versions from the histories. Their contents are retained until a later round finds
// that no machine can need them, as are the contents that have left the registry.
func (c *Collector) applyRetention(ctx context.Context, generation uint64) (retiredCount int, err error) {
	usage := &api.UsageHorizons{Grace: int64(c.config.Grace)}
	if err := c.runStep(ctx, state.UsageShard, &api.CollectionRequest{Step: &api.CollectionRequest_ListHorizons{}}, func(page *api.CollectionResponse) error {
		usage.Horizons = page.Horizons
		return nil
	}); err != nil {
		return 0, err
	}
	for _, horizon := range usage.Horizons {
		if contactTime := time.Unix(0, horizon.ContactTime); c.config.Now().Sub(contactTime) > silenceWarningAge {
			c.config.Logger.Warn("the versions that a silent filer may need stay in the object store", "filer", horizon.Machine, "last_report", contactTime)
		}
	}
	if _, err := c.runStepInShards(ctx, &api.CollectionRequest{Generation: generation, Step: &api.CollectionRequest_ReleaseRetained{ReleaseRetained: usage}}); err != nil {
		return 0, err
	}
	if err := c.runStep(ctx, c.config.ShardCount, &api.CollectionRequest{Step: &api.CollectionRequest_ScanRegistry{}}, func(page *api.CollectionResponse) error {
		retain := &api.CollectionRequest_Retain{Retain: &api.ContentList{Contents: page.Contents}}
		return c.runStep(ctx, state.UsageShard, &api.CollectionRequest{Generation: generation, Step: retain}, func(*api.CollectionResponse) error { return nil })
	}); err != nil {
		return 0, err
	}
	if _, err := c.recordHistoricalMoves(ctx, generation); err != nil {
		return 0, err
	}
	policy := &api.RetentionPolicy{Retention: int64(c.config.Retention), MinVersions: c.config.MinVersions, Usage: usage}
	return c.runStepInShards(ctx, &api.CollectionRequest{Generation: generation, Step: &api.CollectionRequest_RetireVersions{RetireVersions: policy}})
}
