package workload

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/cloudsoda/go-smb2"

	"leasefs/internal/dev/devcluster"
)

const (
	logonTimeout           = time.Minute
	statusSharingViolation = 0xc0000043
	statusWriteProtected   = 0xc00000a2
)

// SMBServer is the share of one office, and the connections to it.
type SMBServer struct {
	// addresses stand in for the virtual IP address: only the serving filer accepts connections.
	addresses    []string
	accountNames []string // users share them if there are too few
	password     string

	mutex   sync.Mutex
	clients map[int]*SMBClient // by user index
}

// NewSMBServer returns a server without connections.
func NewSMBServer(addresses, accountNames []string, password string) *SMBServer {
	return &SMBServer{addresses: addresses, accountNames: accountNames, password: password, clients: map[int]*SMBClient{}}
}

// Close closes the connections. It never fails.
func (s *SMBServer) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, c := range s.clients {
		c.disconnect(nil)
	}
	return nil
}

// GetClient returns the user's client, which connects at its first request.
func (s *SMBServer) GetClient(userIndex int) *SMBClient {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.clients[userIndex] == nil {
		s.clients[userIndex] = &SMBClient{Server: s, accountName: s.accountNames[userIndex%len(s.accountNames)]}
	}
	return s.clients[userIndex]
}

// SMBClient is one user's signed connection. It has no cache, so Windows may be faster.
type SMBClient struct {
	Server      *SMBServer
	accountName string

	mutex      sync.Mutex // guards the fields below, which are nil while it is disconnected
	Connection net.Conn
	share      *smb2.Share
}

// Connect logs on unless the client is connected.
func (c *SMBClient) Connect() (*smb2.Share, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := errors.New("no filer of this machine accepts an SMB logon")
	for index := 0; c.share == nil; index++ {
		if index == len(c.Server.addresses) {
			return nil, err
		}
		err = errors.Join(err, c.logOnLocked(c.Server.addresses[index]))
	}
	return c.share, nil
}

func (c *SMBClient) logOnLocked(address string) error {
	ctx, cancel := context.WithTimeout(context.Background(), logonTimeout)
	defer cancel()
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	dialer := smb2.Dialer{
		Negotiator: smb2.Negotiator{RequireMessageSigning: true},
		Initiator:  &smb2.NTLMInitiator{User: c.accountName, Password: c.Server.password},
	}
	session, err := dialer.DialConn(ctx, connection, address)
	var share *smb2.Share
	if err == nil {
		share, err = session.WithContext(ctx).Mount(devcluster.SMBShareName)
	}
	if err != nil {
		connection.Close()
		return fmt.Errorf("log on to %s as %s: %w", address, c.accountName, err)
	}
	c.Connection, c.share = connection, share.WithContext(context.Background())
	return nil
}

// disconnect closes the connection if it is that of share, or if share is nil.
func (c *SMBClient) disconnect(share *smb2.Share) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.share != nil && (share == nil || share == c.share) {
		c.Connection.Close()
		c.Connection, c.share = nil, nil
	}
}

// sendRequest repeats request once on a new connection if the connection is broken, as Windows does.
func (c *SMBClient) sendRequest(request func(*smb2.Share) error) error {
	for isRetry := false; ; isRetry = true {
		share, err := c.Connect()
		if err != nil {
			return err
		}
		err = request(share)
		if _, isBroken := errors.AsType[*smb2.TransportError](err); isBroken {
			if c.disconnect(share); !isRetry {
				continue
			}
		}
		if response, ok := errors.AsType[*smb2.ResponseError](err); ok && response.Code == statusSharingViolation {
			return fmt.Errorf("%w: %w", syscall.EACCES, err)
		} else if ok && response.Code == statusWriteProtected {
			return fmt.Errorf("%w: %w", syscall.EROFS, err)
		}
		return err
	}
}

// OpenFile implements Client.
func (c *SMBClient) OpenFile(path string, flags int) (file ClientFile, err error) {
	err = c.sendRequest(func(share *smb2.Share) error {
		opened, err := share.OpenFile(path, flags, 0o666)
		if err == nil {
			file = opened
		}
		return err
	})
	return file, err
}

// Rename implements Client.
func (c *SMBClient) Rename(oldPath, newPath string) error {
	return c.sendRequest(func(share *smb2.Share) error { return share.Rename(oldPath, newPath) })
}

// Remove implements Client.
func (c *SMBClient) Remove(path string) error {
	return c.sendRequest(func(share *smb2.Share) error { return share.Remove(path) })
}

// MakeDirectories implements Client.
func (c *SMBClient) MakeDirectories(path string) error {
	return c.sendRequest(func(share *smb2.Share) error { return share.MkdirAll(path, 0o777) })
}

// Stat implements Client.
func (c *SMBClient) Stat(path string) (info fs.FileInfo, err error) {
	err = c.sendRequest(func(share *smb2.Share) (err error) {
		info, err = share.Stat(path)
		return err
	})
	return info, err
}

// ReadDirectory implements Client.
func (c *SMBClient) ReadDirectory(path string) (infos []fs.FileInfo, err error) {
	err = c.sendRequest(func(share *smb2.Share) (err error) {
		infos, err = share.ReadDir(path)
		return err
	})
	return infos, err
}

// canRenameOpenFiles is false because files are opened without FILE_SHARE_DELETE.
func (*SMBClient) canRenameOpenFiles() bool { return false }
