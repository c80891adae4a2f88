package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"leasefs/internal/admin"
	"leasefs/internal/frontend/smb"
	"leasefs/internal/net/pki"
)

// sambaExitTimeout lets the Samba of a killed predecessor release its port.
const sambaExitTimeout = 5 * time.Second

// checkSambaPort tolerates an address that the machine lacks, which may be the pair's virtual IP.
func (e *edge) checkSambaPort() error {
	for deadline := time.Now().Add(sambaExitTimeout); ; {
		listener, err := net.Listen("tcp", e.config.SMB.Listen)
		if err == nil {
			return listener.Close()
		}
		if !errors.Is(err, syscall.EADDRINUSE) {
			return nil
		}
		if time.Now().After(deadline) || !e.sleep(openRetryInterval) {
			return fmt.Errorf("smb.listen: %w", err)
		}
	}
}

func readPassword(userName, path string) (string, error) {
	password, err := pki.ReadPrivateFile(path)
	if err != nil {
		return "", fmt.Errorf("read password of %q: %w", userName, err)
	}
	return strings.TrimRight(string(password), "\r\n"), nil
}

func (e *edge) prepareSamba() (err error) {
	smbConfig := e.config.SMB
	if smbConfig == nil {
		return nil
	}
	if err := e.checkSambaPort(); err != nil {
		return err
	}
	serverConfig := smb.Config{
		StateDirectory: filepath.Join(e.config.DataDirectory, sambaDirectory),
		MountPoint:     e.config.MountPoint,
		ShareName:      smbConfig.Share,
		Address:        smbConfig.Address(),
		Logger:         e.logger,
	}
	for _, user := range smbConfig.Users {
		password, err := readPassword(user.Name, user.PasswordFile)
		if err != nil {
			return err
		}
		serverConfig.Users = append(serverConfig.Users, smb.User{Name: user.Name, UID: user.UID, Password: password})
	}
	if domain := smbConfig.Domain; domain != nil {
		serverConfig.Domain = &smb.Domain{
			Realm: domain.Realm, Workgroup: domain.Workgroup, Groups: domain.Groups, MachineName: domain.MachineName, JoinUser: domain.JoinUser,
		}
		if domain.KeytabFile != "" {
			if serverConfig.Domain.Keytab, err = pki.ReadPrivateFile(domain.KeytabFile); err != nil {
				return fmt.Errorf("smb.domain.keytab_file: %w", err)
			}
		}
		if domain.JoinUser != "" {
			if serverConfig.Domain.JoinPassword, err = readPassword(domain.JoinUser, domain.JoinPasswordFile); err != nil {
				return err
			}
		}
	}
	if e.samba, err = smb.New(serverConfig); err != nil {
		return fmt.Errorf("prepare Samba: %w", err)
	}
	admin.CheckShare.Handle(e.admin, func(ctx context.Context, _ admin.Caller, _ admin.Empty) (admin.Empty, error) {
		return admin.Empty{}, e.samba.CheckHealth(ctx)
	})
	return nil
}
