package smb

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// queueConnections returns a frozen server with waiting connections.
func queueConnections(t *testing.T) *Server {
	const connectionCount = 120 // below the smallest default of net.core.somaxconn
	config := makeTestConfig(t)
	server := startServer(t, config)
	server.Freeze()
	for index := range connectionCount {
		connection, err := net.DialTimeout("tcp", config.Address.String(), healthTimeout)
		require.NoError(t, err, "connection %d", index)
		t.Cleanup(func() { connection.Close() })
	}
	return server
}

func TestConnectionsWaitForABusySamba(t *testing.T) { queueConnections(t) }

func TestHealthBehindALongQueueRequiresOnlyThatItAdvances(t *testing.T) {
	server := queueConnections(t)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.Error(t, server.CheckHealth(ctx), "the queue does not advance")

	result := make(chan error, 1)
	go func() { result <- server.CheckHealth(t.Context()) }()
	for {
		select {
		case err := <-result:
			require.NoError(t, err)
			return
		case <-time.After(100 * time.Millisecond): // the test accepts in place of a slow smbd
			require.NoError(t, server.current.Load().visitListeners(func(socket int) error {
				if accepted, _, err := unix.Accept(socket); err == nil {
					return unix.Close(accepted)
				}
				return nil
			}))
		}
	}
}
