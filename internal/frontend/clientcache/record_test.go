package clientcache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
)

func (f *fixture) addCacheEvent(event any) {
	f.runLocked(func() { f.cacheEvents = append(f.cacheEvents, event) })
}

func (f *fixture) RecordCache(filesystem.HandleID, filesystem.CacheID) func() {
	f.addCacheEvent("recorded")
	return func() { f.addCacheEvent("durable") }
}

func (f *fixture) DetachCache(_ filesystem.HandleID, _ filesystem.CacheID, reason filesystem.DetachReason) {
	f.addCacheEvent(reason)
}

func (f *fixture) CheckDetachedCaches(filesystem.HandleID) error { return nil }

func (f *fixture) RenumberGrownFile(filesystem.HandleID, bool) error { return filesystem.ErrStale }

func (f *fixture) RenumberClosedFile(filesystem.NodeID) bool { return true }

func (f *fixture) takeCacheEvents() (events []any) {
	f.runLocked(func() { events, f.cacheEvents = f.cacheEvents, nil })
	return events
}

func (f *fixture) readIntoRetainedCache(t *testing.T) *File {
	file := f.openHandle(2)
	f.grantLease()
	f.runLocked(func() { f.grants[0].RetainedCache = "cache" })
	file.PrepareAccess()
	require.Equal(t, []any{"recorded", "durable"}, f.takeCacheEvents())
	return file
}

func TestOnlyTheClientsCloseEndsARetainedCache(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.readIntoRetainedCache(t).Remove()
		require.Equal(t, []any{filesystem.DetachDisconnected}, f.takeCacheEvents())
		file := f.readIntoRetainedCache(t)
		file.RecordClose(func() bool { return true })
		file.Remove()
		require.Equal(t, []any{filesystem.DetachClosed}, f.takeCacheEvents())
	})
}

func TestBreakEndsARetainedCacheOnlyAfterALaterRequest(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		file := f.readIntoRetainedCache(t)
		require.Equal(t, Read|Write, f.acknowledgeBreaks())
		f.outdateHandle(2)
		require.Zero(t, f.acknowledgeBreaks())
		file.PrepareAccess()
		time.Sleep(time.Minute + sweepInterval/2)
		require.Empty(t, f.takeCacheEvents())
		file.PrepareAccess()
		time.Sleep(sweepInterval)
		require.Equal(t, []any{filesystem.DetachInvalidated}, f.takeCacheEvents())
	})
}
