package transport_test

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/net/transport"
)

func TestSlowHubGetsFewConcurrentHandshakes(t *testing.T) {
	for isNeeded, expectedCount := range map[bool]int64{false: 1, true: 5} {
		synctest.Test(t, func(t *testing.T) {
			var dialCount atomic.Int64
			conn := transport.Dial(transport.DialOptions{
				Credentials: newDeployment(t).issue(leedsA), Addresses: []string{"hub0"}, Peer: transport.AnyHub, IsWideArea: true,
				Dial: func(context.Context, string, string) (net.Conn, error) {
					dialCount.Add(1)
					client, server := net.Pipe()
					go io.Copy(io.Discard, server) //nolint:errcheck // ends when the client closes
					return client, nil
				},
			})
			defer conn.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			defer cancel()
			if isNeeded {
				require.Error(t, conn.WaitConnected(ctx))
			}
			<-ctx.Done()
			require.Equal(t, expectedCount, dialCount.Load())
		})
	}
}
