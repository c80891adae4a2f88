package objectstore

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/cenkalti/backoff/v5"
)

// RetryingStore makes each request to Store through Retry, which may repeat it.
type RetryingStore struct {
	Store Store
	Retry func(ctx context.Context, request func() error) error
}

// NewBackoffStore repeats each request to store for up to timeout while the service is throttling or unavailable.
func NewBackoffStore(store Store, timeout time.Duration) Store {
	return RetryingStore{store, func(ctx context.Context, request func() error) error {
		delays := backoff.NewExponentialBackOff()
		delays.MaxInterval = 10 * time.Second
		_, err := backoff.Retry(ctx, func() (struct{}, error) {
			err := request()
			if !errors.Is(err, ErrThrottled) && getStatusCode(err) != http.StatusServiceUnavailable {
				err = backoff.Permanent(err)
			}
			return struct{}{}, err
		}, backoff.WithBackOff(delays), backoff.WithMaxElapsedTime(timeout))
		return err
	}}
}

// Put implements Store.
func (s RetryingStore) Put(ctx context.Context, key string, data []byte) error {
	return s.Retry(ctx, func() error { return s.Store.Put(ctx, key, data) })
}

// Create implements Store.
func (s RetryingStore) Create(ctx context.Context, key string, data []byte) error {
	return s.Retry(ctx, func() error { return s.Store.Create(ctx, key, data) })
}

// Delete implements Store.
func (s RetryingStore) Delete(ctx context.Context, key string) error {
	return s.Retry(ctx, func() error { return s.Store.Delete(ctx, key) })
}

// Get implements Store.
func (s RetryingStore) Get(ctx context.Context, key string, offset, length int64) (data []byte, err error) {
	err = s.Retry(ctx, func() (err error) {
		data, err = s.Store.Get(ctx, key, offset, length)
		return err
	})
	return data, err
}

// List implements Store.
func (s RetryingStore) List(ctx context.Context, prefix, startAfter string, pageSize int) (page []Object, err error) {
	err = s.Retry(ctx, func() (err error) {
		page, err = s.Store.List(ctx, prefix, startAfter, pageSize)
		return err
	})
	return page, err
}
