package smb

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"time"

	"github.com/cloudsoda/go-smb2"

	"leasefs/internal/core/channel"
	"leasefs/internal/core/sharerules"
)

const (
	healthTimeout = 5 * time.Second
	// The health check has a read-only account, whose random password only this process knows.
	healthUserName = "leasefs-health"
	healthUID      = minUID - 1
	// maxHealthQueueLength is the most connections behind which a check logs on. smbd forks for each in turn, in up to 10 ms.
	maxHealthQueueLength = 50
)

// CheckHealth does what a client does first: it logs on, connects to a share of the whole tree and opens its root directory.
// Behind a long queue of connections it checks only that smbd accepts them. A logon would time out while an office returns
// from a failover, and that would remove the virtual IP.
func (s *Server) CheckHealth(ctx context.Context) error {
	current := s.current.Load()
	if current == nil || current.sessionID.Load() < 0 {
		return errors.New("smbd is not running")
	}
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	for queueLength := current.countQueuedConnections(); queueLength > maxHealthQueueLength; {
		if err := channel.Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("smbd accepts none of %d waiting connections: %w", queueLength, err)
		}
		previousLength := queueLength
		if queueLength = current.countQueuedConnections(); queueLength > maxHealthQueueLength && queueLength < previousLength {
			return nil
		}
	}
	return current.openShare(ctx)
}

func (i *instance) openShare(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	share, connection, err := i.connectShare(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	// The root directory's permissions may admit only some users.
	if _, err = share.Stat(""); err != nil && !errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("open the share %q at %s: %w", sharerules.HelperName, i.config.Address, err)
	}
	return nil
}

// connectShare logs on with the account of the health check. ctx bounds only this call.
func (i *instance) connectShare(ctx context.Context) (*smb2.Share, net.Conn, error) {
	address := i.config.Address.String() // an unspecified IP address means this machine
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, nil, fmt.Errorf("connect to Samba: %w", err)
	}
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	// The machine's name selects a local account, which needs no domain controller.
	dialer := smb2.Dialer{Initiator: &smb2.NTLMInitiator{Domain: i.machineName, User: healthUserName, Password: i.config.healthPassword}}
	session, err := dialer.DialConn(ctx, connection, address)
	var share *smb2.Share
	if err == nil {
		share, err = session.Mount(sharerules.HelperName)
	}
	if err != nil {
		connection.Close()
		return nil, nil, fmt.Errorf("open the share %q at %s: %w", sharerules.HelperName, address, err)
	}
	return share, connection, nil
}
