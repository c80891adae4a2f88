package pebblekv

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

// Only the scheduler that Pebble creates itself starts a waiting compaction when a flush raises the concurrency limit.
func TestPebbleCreatesTheCompactionScheduler(t *testing.T) {
	options := &pebble.Options{CacheSize: 1 << 20}
	store, err := openWithOptions(t.TempDir(), slog.New(slog.DiscardHandler), options, false)
	require.NoError(t, err)
	require.Nil(t, options.Experimental.CompactionScheduler)
	require.NoError(t, store.Close())
}
