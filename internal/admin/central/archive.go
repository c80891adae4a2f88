package central

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"leasefs/api"
	"leasefs/internal/node/config"
)

// AwaitArchive returns once the archive has every commit. An office would resend one that a restore loses;
// an administrative program cannot.
func (s *Store) AwaitArchive(ctx context.Context, shardCount uint32) error {
	var calls errgroup.Group
	for shard := range shardCount {
		calls.Go(func() error {
			_, err := s.call(ctx, &api.HubRequest{Body: &api.HubRequest_ConfirmArchive{ConfirmArchive: &api.ConfirmArchiveRequest{Shard: shard}}})
			return err
		})
	}
	return calls.Wait()
}

// CloseForWriting returns once the commits since OpenForWriting are archived.
func (s *Store) CloseForWriting(ctx context.Context) error {
	return s.AwaitArchive(ctx, uint32(len(s.sessions)))
}

// AwaitArchive is Store.AwaitArchive on a connection of its own, for timeout at most.
func AwaitArchive(ctx context.Context, hubConfig *config.Hub, timeout time.Duration) error {
	store, closeStore, err := Dial(hubConfig)
	if err != nil {
		return err
	}
	closeStore = sync.OnceFunc(closeStore)
	defer closeStore()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	context.AfterFunc(ctx, closeStore)
	return store.AwaitArchive(ctx, hubConfig.ShardCount)
}
