package transport

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/net/pki"
)

func TestDegradedNodeShortensTheDialInterval(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	credentials, err := authority.Issue(pki.NewIdentity("leeds", "a"))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // dials fail before they connect
	for isDegraded, expectedDialCount := range map[bool]int{false: 1, true: 5} {
		active := &subchannel{address: "active", socket: &observedConn{}}
		active.isDegraded.Store(isDegraded)
		m := &monitor{Conn: &Conn{ctx: ctx, options: DialOptions{Credentials: credentials, KeepSpare: true}, active: active}}
		m.SetAddresses([]string{"127.0.0.1:0", "127.0.0.1:0"})
		for now := probeInterval; now <= idleDialInterval; now += probeInterval {
			active.socket.readTime.Store(int64(now))
			m.check(now)
		}
		m.tasks.Wait()
		require.Equal(t, expectedDialCount, m.dials.addressIndex)
	}
}
