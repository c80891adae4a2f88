// Package channel has the waits and signals of adapters. Protocol code uses package sched instead.
//
// Invariant: only Sleep blocks.
package channel

import (
	"context"
	"time"
)

// Notify sends to signal unless its buffer is full.
func Notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// IsClosed requires a signal to which nothing is sent.
func IsClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// Sleep returns nil after duration, or the cause of ctx if that ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
