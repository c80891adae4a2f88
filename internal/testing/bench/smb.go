package bench

import (
	"bytes"
	"context"
	"errors"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"leasefs/internal/dev/devcluster"
	"leasefs/internal/node/config"
	"leasefs/internal/testing/bench/workload"
)

// AddSMBServer returns a server whose connections close at the end of the run.
func (e *Environment) AddSMBServer(addresses, accountNames []string, password string) *workload.SMBServer {
	s := workload.NewSMBServer(addresses, accountNames, password)
	e.AddCleanup(s.Close)
	return s
}

// listSMBFlags returns the flags of `leasefs dev up` for userCount users. Builds without --smb-users have a
// fixed number of accounts.
func (e *Environment) listSMBFlags(ctx context.Context) ([]string, error) {
	usage, err := RunCommand(ctx, e.Executable, "dev", "up", "--help")
	if !bytes.Contains(usage, []byte("--smb-users")) {
		return []string{"--smb"}, err
	}
	return []string{"--smb", "--smb-users", strconv.Itoa(max(e.UserCount, len(devcluster.SMBUserNames)))}, err
}

// UseSMB makes the clients of c's offices use the shares.
func (e *Environment) UseSMB(ctx context.Context, c *Cluster) error {
	status, err := c.ReadMachineStatus(ctx)
	if err != nil {
		return err
	}
	if len(status.SMBUsers) == 0 {
		status.SMBUsers = devcluster.SMBUserNames
	}
	for _, o := range c.Offices {
		var addresses []string
		for _, node := range status.Nodes {
			if strings.HasPrefix(node.Name, o.Name+"-") && node.ProcessID != 0 {
				edge, err := config.LoadEdge(node.ConfigPath)
				if err != nil {
					return err
				}
				addresses = append(addresses, edge.SMB.Listen)
			}
		}
		o.SMB = e.AddSMBServer(addresses, status.SMBUsers, status.SMBPassword)
	}
	return nil
}

// AdmitUsers lets users other than root reach the mounts and change each other's files.
func (e *Environment) AdmitUsers() error {
	if os.Geteuid() != 0 {
		return errors.New("--smb, and --users above 1, need root")
	}
	unix.Umask(0)
	return os.Chmod(e.Directory, 0o711)
}
