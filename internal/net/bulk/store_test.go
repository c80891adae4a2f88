package bulk

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"leasefs/internal/core/packstore"
	"leasefs/internal/dev/wanem"
	"leasefs/internal/storage/objectstore"
)

func TestOverloadedStoreFailsNoCall(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, slot, startTime := newFixture(t, wanem.Conditions{}), make(chan struct{}, 1), time.Now()
		f.store.setHook(func() error {
			slot <- struct{}{}
			time.Sleep(time.Second)
			<-slot
			return nil
		})
		var calls errgroup.Group
		for range 60 {
			p := newTestPack(1)
			calls.Go(func() error {
				if err := f.PutPack(t.Context(), p.id, p.chunks, ordinaryPriority); err != nil {
					return err
				}
				return f.verifyRead(t.Context(), p.requests, ordinaryPriority, nil)
			})
			synctest.Wait()
		}
		require.NoError(t, calls.Wait())
		require.GreaterOrEqual(t, time.Since(startTime), time.Minute)
	})
}

func TestStoreWithoutProgressIsUnavailable(t *testing.T) {
	t.Parallel()
	for _, isThrottling := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f, p, startTime := newFixture(t, wanem.Conditions{}), newTestPack(1), time.Now()
			f.store.setHook(func() error {
				if !isThrottling {
					<-t.Context().Done()
				}
				return objectstore.ErrThrottled
			})
			err := f.verifyRead(t.Context(), p.requests, ordinaryPriority, nil)
			require.ErrorIs(t, err, packstore.ErrUnavailable)
			require.ErrorContains(t, err, "completed no request")
			require.Less(t, time.Since(startTime), 45*time.Second)
		})
	}
}

// busyConnection leads to a hub node that has no memory until idleTime.
type busyConnection struct {
	Connection
	idleTime time.Time
}

func (c busyConnection) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	if time.Now().Before(c.idleTime) {
		return nil, status.Error(codes.ResourceExhausted, "no memory")
	}
	return c.Connection.NewStream(ctx, description, method, options...)
}

func TestDownloadFailsSoonInAKnownOutageOfTheStore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, wanem.Conditions{})
		p, returned := newTestPack(1), make(chan struct{})
		f.store.setHook(func() error {
			<-returned
			time.Sleep(3 * time.Second)
			return nil
		})
		var readTime time.Duration
		for range 4 { // each hub node notices by itself
			startTime := time.Now()
			require.ErrorIs(t, f.verifyRead(t.Context(), p.requests, ordinaryPriority, nil), packstore.ErrUnavailable)
			readTime = time.Since(startTime)
		}
		require.Less(t, readTime, 2*stallTimeout)
		close(returned)
		time.Sleep(time.Minute)
		require.ErrorIs(t, f.verifyRead(t.Context(), p.requests, ordinaryPriority, nil), packstore.ErrNotFound, "a slow store is used again")
	})
}

func TestBusyHubIsNotAnOutage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, p := newFixture(t, wanem.Conditions{}), newTestPack(1)
		client := NewClient(Options{Connections: []Connection{busyConnection{f.dial(0, true), time.Now().Add(5 * stallTimeout)}}, Probe: f.dial(0, false)})
		defer client.Close()
		require.NoError(t, client.PutPack(t.Context(), p.id, p.chunks, ordinaryPriority))
	})
}
