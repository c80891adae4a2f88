package smb

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConnectionsWaitForABusySamba(t *testing.T) {
	const connectionCount = 120 // below the smallest default of net.core.somaxconn
	config := makeTestConfig(t)
	startServer(t, config).Freeze()
	for index := range connectionCount {
		connection, err := net.DialTimeout("tcp", config.Address.String(), healthTimeout)
		require.NoError(t, err, "connection %d", index)
		defer connection.Close()
	}
}
