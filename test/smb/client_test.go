// Package smb tests real SMB clients against the Samba servers of a real cluster. It needs root.
package smb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cloudsoda/go-smb2"
	"github.com/cloudsoda/sddl"
	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

const (
	statusSharingViolation = 0xc0000043
	statusWriteProtected   = 0xc00000a2
	shareName              = "projects"

	// A local user's RID is twice the UID plus 1000.
	aliceSID = "S-1-5-21-1818583411-1701213043-1-123002"
	bobSID   = "S-1-5-21-1818583411-1701213043-1-123004"
)

func requireRoot(t testing.TB) {
	if os.Geteuid() != 0 {
		t.Skip("Samba needs root")
	}
}

func startCluster(t testing.TB, options harness.Options) *harness.Cluster {
	requireRoot(t)
	options.SMB = true
	return harness.Start(t, options)
}

// account is a user of one server.
type account struct {
	host           string // empty for 127.0.0.1
	port           uint16
	user, password string
	share          string // empty for shareName
}

func getAccount(cluster *harness.Cluster, office int, user string) account {
	status := cluster.Status()
	return account{port: status.Offices[office].SMBPort, user: user, password: status.SMBPassword}
}

// client is one SMB connection.
type client struct {
	*smb2.Share
	session    *smb2.Session
	connection net.Conn
	t          testing.TB
	files      []*smb2.File // go-smb2 closes a file when it is garbage collected
}

func (a account) dial(t testing.TB) (*client, error) {
	address := net.JoinHostPort(cmp.Or(a.host, "127.0.0.1"), strconv.Itoa(int(a.port)))
	connection, err := net.Dial("tcp", address)
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { connection.Close() })
	initiator := &smb2.NTLMInitiator{User: a.user, Password: a.password}
	if domain, user, hasDomain := strings.Cut(a.user, `\`); hasDomain {
		initiator.Domain, initiator.User = domain, user
	}
	dialer := &smb2.Dialer{Initiator: initiator}
	session, err := dialer.DialConn(context.Background(), connection, address)
	if err != nil {
		return nil, err
	}
	share, err := session.Mount(cmp.Or(a.share, shareName))
	connected := &client{Share: share, session: session, connection: connection, t: t}
	t.Cleanup(func() { runtime.KeepAlive(connected) })
	return connected, err
}

// connect waits for the server, as a client does after a failover.
func (a account) connect(t testing.TB) (connected *client) {
	t.Helper()
	harness.WaitUntil(t, "Samba accepts "+a.user, func() bool {
		var err error
		connected, err = a.dial(t)
		return err == nil
	})
	return connected
}

func (a account) makeSmbclient(ctx context.Context, commands string) *exec.Cmd {
	return exec.CommandContext(ctx, "stdbuf", "-oL", "smbclient", "//127.0.0.1/"+cmp.Or(a.share, shareName), "--configfile", os.DevNull,
		"--port", strconv.Itoa(int(a.port)), "--user", a.user+"%"+a.password, "--command", commands)
}

// runSmbclient returns the output, which names the status of any command that failed.
func (a account) runSmbclient(t testing.TB, commands string) string {
	t.Helper()
	output, err := a.makeSmbclient(t.Context(), commands).CombinedOutput()
	if _, hasExited := errors.AsType[*exec.ExitError](err); !hasExited {
		require.NoError(t, err)
	}
	return string(output)
}

func hasStatus(err error, status uint32) bool {
	response, isResponse := errors.AsType[*smb2.ResponseError](err)
	return isResponse && response.Code == status
}

func requireSharingViolation(t testing.TB, err error) {
	t.Helper()
	require.True(t, hasStatus(err, statusSharingViolation), "expected a sharing violation, and the result is %v", err)
}

func (c *client) readText(name string) string {
	c.t.Helper()
	data, err := c.ReadFile(name)
	require.NoError(c.t, err)
	return string(data)
}

func (c *client) writeText(name, text string) {
	c.t.Helper()
	file, err := c.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o666)
	require.NoError(c.t, err)
	_, err = file.WriteString(text)
	require.NoError(c.t, errors.Join(err, file.Close()))
}

func (c *client) openFile(name string, flags int) *smb2.File {
	c.t.Helper()
	file, err := c.OpenFile(name, flags, 0o666)
	require.NoError(c.t, err)
	c.files = append(c.files, file)
	return file
}

// openWhenFree retries a write-open for as long as the file is in use or write-protected.
func (c *client) openWhenFree(name string) (file *smb2.File) {
	c.t.Helper()
	var err error
	harness.WaitUntil(c.t, name+" is free", func() bool {
		file, err = c.OpenFile(name, os.O_RDWR, 0o666)
		return !hasStatus(err, statusSharingViolation) && !hasStatus(err, statusWriteProtected)
	})
	require.NoError(c.t, err)
	c.files = append(c.files, file)
	return file
}

func (c *client) listNames(directory string) (names []string) {
	c.t.Helper()
	entries, err := c.ReadDir(directory)
	require.NoError(c.t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

// listConflictCopies returns paths.
func (c *client) listConflictCopies(directory string) (paths []string) {
	c.t.Helper()
	for _, name := range c.listNames(directory) {
		if strings.Contains(name, " (conflict, ") {
			paths = append(paths, path.Join(directory, name))
		}
	}
	return paths
}

// admitOnly gives full control of name to sids and nobody else.
func (c *client) admitOnly(name string, sids ...string) {
	c.t.Helper()
	text := "D:P"
	for _, sid := range sids {
		text += "(A;;FA;;;" + sid + ")"
	}
	descriptor, err := sddl.FromString(text)
	require.NoError(c.t, err)
	require.NoError(c.t, c.SetSecurityInfo(name, smb2.DACLSecurityInformation, descriptor))
}

// listAdmitted returns the sorted SIDs in the DACL of name.
func (c *client) listAdmitted(name string) (sids []string) {
	c.t.Helper()
	descriptor, err := c.SecurityInfo(name, smb2.DACLSecurityInformation)
	require.NoError(c.t, err)
	for _, entry := range strings.Split(descriptor.String(), "(")[1:] {
		sids = append(sids, strings.TrimSuffix(entry[strings.LastIndexByte(entry, ';')+1:], ")"))
	}
	return slices.Sorted(slices.Values(sids))
}

// generateContent returns label, a newline and incompressible bytes that depend on label.
func generateContent(label string, size int) string {
	var key [32]byte
	copy(key[:], label)
	data, _ := io.ReadAll(io.LimitReader(rand.NewChaCha8(key), int64(size-len(label)-1))) // never fails
	return label + "\n" + string(data)
}

// identifyContent returns the label of generated content, or describes anything else.
func identifyContent(data string, size int) string {
	if label, _, _ := strings.Cut(data, "\n"); len(label) < 32 && data == generateContent(label, size) {
		return label
	}
	return fmt.Sprintf("%d other bytes starting with %.20q", len(data), data)
}
