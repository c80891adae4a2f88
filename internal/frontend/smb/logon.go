package smb

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"time"

	"github.com/cloudsoda/go-smb2"
)

const logonTimeout = 15 * time.Second

// refusalStatuses are the NT statuses of a logon that the domain has refused: no such user, a wrong password or name, a restriction,
// the hours, the workstation, an expired password, a disabled or expired account, a password to change, and a lockout.
var refusalStatuses = map[uint32]bool{
	0xC0000064: true, 0xC000006A: true, 0xC000006D: true, 0xC000006E: true, 0xC000006F: true, 0xC0000070: true,
	0xC0000071: true, 0xC0000072: true, 0xC0000193: true, 0xC0000224: true, 0xC0000234: true,
}

func (s *Server) getDomainMember() (*instance, error) {
	if current := s.current.Load(); current != nil && current.isServing.Load() && s.config.Domain != nil {
		return current, nil
	}
	return nil, errors.New("only the serving filer of an office can ask the domain")
}

func (i *instance) queryWinbind(ctx context.Context, option string) (fields []string, err error) {
	output, err := i.sandbox.runCommand(exec.CommandContext(ctx, "wbinfo", option))
	if fields = strings.Fields(string(output)); err == nil && (len(fields) == 0 || !strings.HasPrefix(fields[0], "S-1-")) {
		err = fmt.Errorf("wbinfo %s printed %q, expected a SID", option, output)
	}
	return fields, err
}

// FindSID returns the SID of a user or a group of the domain.
func (s *Server) FindSID(name string) (string, error) {
	current, err := s.getDomainMember()
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(context.Background(), logonTimeout)
	defer cancel()
	fields, err := current.queryWinbind(ctx, "--name-to-sid="+s.config.Domain.Workgroup+`\`+name)
	if err != nil {
		return "", fmt.Errorf("find the user or group %q in the domain %s: %w", name, s.config.Domain.Workgroup, err)
	}
	return fields[0], nil
}

// LogOn returns the SIDs of a domain user and of that user's groups, or none if the domain refuses the password.
// It logs on to this filer's own Samba, so the password is in no command line.
func (s *Server) LogOn(name, password string) (sids []string, err error) {
	current, err := s.getDomainMember()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), logonTimeout)
	defer cancel()
	address := s.config.Address.String()
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("connect to Samba: %w", err)
	}
	defer connection.Close()
	dialer := smb2.Dialer{Initiator: &smb2.NTLMInitiator{Domain: s.config.Domain.Workgroup, User: name, Password: password}}
	_, err = dialer.DialConn(ctx, connection, address)
	if refusal, isResponse := errors.AsType[*smb2.ResponseError](err); isResponse && refusalStatuses[refusal.Code] {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("log on to the domain %s: %w", s.config.Domain.Workgroup, err)
	}
	userSID, err := s.FindSID(name)
	if err != nil {
		return nil, err
	}
	groupSIDs, err := current.queryWinbind(ctx, "--user-sids="+userSID)
	if err != nil {
		return nil, fmt.Errorf("read the groups of %q: %w", name, err)
	}
	return append(groupSIDs, userSID), nil
}
