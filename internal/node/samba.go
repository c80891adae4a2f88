package node

import (
	"fmt"
	"path/filepath"
	"strings"

	"leasefs/internal/pki"
	"leasefs/internal/smb"
)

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
		serverConfig.Domain = &smb.Domain{Realm: domain.Realm, Workgroup: domain.Workgroup, MachineName: domain.MachineName, JoinUser: domain.JoinUser}
		if domain.JoinUser != "" {
			if serverConfig.Domain.JoinPassword, err = readPassword(domain.JoinUser, domain.JoinPasswordFile); err != nil {
				return err
			}
		}
	}
	if e.samba, err = smb.New(serverConfig); err != nil {
		return fmt.Errorf("prepare Samba: %w", err)
	}
	return nil
}
