package collector

import (
	"context"
	"errors"
	"time"

	"github.com/cenkalti/backoff/v5"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/storage/objectstore"
)

// retryRequest repeats one request of a round until it succeeds, fails permanently or exceeds config.RetryTimeout.
func retryRequest[T any](ctx context.Context, config *Config, request func() (T, error)) (T, error) {
	if config.RetryTimeout == 0 {
		return request()
	}
	delays := backoff.NewExponentialBackOff()
	delays.InitialInterval = 10 * time.Millisecond
	return backoff.Retry(ctx, func() (T, error) {
		result, err := request()
		if isPermanent(err) {
			err = backoff.Permanent(err)
		}
		return result, err
	}, backoff.WithBackOff(delays), backoff.WithMaxElapsedTime(config.RetryTimeout))
}

func isPermanent(err error) bool {
	if hubError, isHubError := errors.AsType[*control.Error](err); isHubError {
		// A generation in the error means that another collector has overtaken this one.
		return hubError.GetCode() != api.HubError_UNAVAILABLE || hubError.GetCollectionGeneration() != 0
	}
	return isMissing(err) || errors.Is(err, objectstore.ErrExists)
}

// newRetryingStore applies retryRequest to each request. A late repetition is as safe as the request of a paused collector.
func newRetryingStore(store objectstore.Store, config *Config) objectstore.Store {
	return objectstore.RetryingStore{Store: store, Retry: func(ctx context.Context, request func() error) error {
		_, err := retryRequest(ctx, config, func() (struct{}, error) { return struct{}{}, request() })
		return err
	}}
}
