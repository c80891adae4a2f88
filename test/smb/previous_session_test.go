package smb

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"testing"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

// sessionConn adds what go-smb2 lacks for a reconnection: the field PreviousSessionId of MS-SMB2 2.2.5.
type sessionConn struct {
	net.Conn
	sessionID, previousSessionID uint64
}

func (c *sessionConn) Write(data []byte) (int, error) {
	const commandOffset, sessionIDOffset, previousSessionIDOffset, sessionSetup = 12, 40, 64 + 16, 1
	if start := bytes.Index(data, []byte("\xfeSMB")); start >= 0 {
		if message := data[start:]; binary.LittleEndian.Uint16(message[commandOffset:]) == sessionSetup {
			binary.LittleEndian.PutUint64(message[previousSessionIDOffset:], c.previousSessionID)
			c.sessionID = binary.LittleEndian.Uint64(message[sessionIDOffset:]) // the second request has it
		}
	}
	return c.Conn.Write(data)
}

func (a account) openSession(t *testing.T, previousSessionID uint64) (connected *client, sessionID uint64) {
	const dialect302 = 0x0302 // the last whose session keys do not depend on the bytes of the request
	address := fmt.Sprint("127.0.0.1:", a.port)
	tcpConnection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	connection := &sessionConn{Conn: tcpConnection, previousSessionID: previousSessionID}
	connected = &client{connection: connection, t: t}
	t.Cleanup(func() { connected.connection.Close() })
	dialer := smb2.Dialer{Negotiator: smb2.Negotiator{SpecifiedDialect: dialect302}, Initiator: &smb2.NTLMInitiator{User: a.user, Password: a.password}}
	connected.session, err = dialer.DialConn(t.Context(), connection, address)
	require.NoError(t, err)
	connected.Share, err = connected.session.Mount(shareName)
	require.NoError(t, err)
	return connected, connection.sessionID
}

// TestSessionReplacedInMidWrite leaves the first connection open, as a network failure does on the server's side.
func TestSessionReplacedInMidWrite(t *testing.T) {
	t.Parallel()
	o := connectOffices(t, startCluster(t, harness.Options{}), "site")
	alice, others := getAccount(o.Cluster, 0, "alice"), []string{"first.dwg", "second.dwg"}
	var sessionID uint64
	o.alice, sessionID = alice.openSession(t, 0)
	for _, name := range others {
		o.alice.writeText(name, "complete")
		_, err := o.alice.openFile(name, os.O_RDWR|os.O_TRUNC).WriteString("torn")
		require.NoError(t, err)
	}
	interruptWrite(t, o, func(string) { alice.openSession(t, sessionID) })
	harness.WaitUntil(t, "each file has a recovery copy", func() bool { return len(o.bob.listConflictCopies("")) == len(others) })
	for _, name := range others {
		require.Equal(t, "complete", o.bob.readText(name))
	}
}
