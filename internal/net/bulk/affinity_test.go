package bulk

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/dev/wanem"
)

func TestDownloadGoesToTheNodeThatHasCachedItsPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, wanem.Conditions{})
		time.Sleep(time.Second) // all connections are open
		var packs []*testPack
		for range 9 {
			pack := newTestPack(1)
			require.NoError(t, f.PutPack(t.Context(), pack.id, pack.chunks, ordinaryPriority))
			packs = append(packs, pack)
		}
		var requestCount atomic.Int64
		f.store.setHook(func() error {
			requestCount.Add(1)
			return nil
		})
		for _, pack := range packs {
			require.NoError(t, f.verifyRead(t.Context(), pack.requests, ordinaryPriority, nil))
		}
		require.Zero(t, requestCount.Load())
	})
}
