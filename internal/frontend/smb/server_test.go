package smb

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"leasefs/internal/core/filesystem"
)

const (
	waitTimeout  = time.Minute
	testPassword = "pä:ss wörd"
	// ownerVariable makes the test binary a process that serves the address in it until it is killed.
	ownerVariable = "LEASEFS_TEST_SAMBA_OWNER"
)

func TestMain(m *testing.M) {
	if address := os.Getenv(ownerVariable); address != "" {
		server, err := New(makeConfig(os.Args[1], os.Args[2], netip.MustParseAddrPort(address)))
		if err != nil || server.Start(context.Background()) != nil {
			os.Exit(1)
		}
		fmt.Println(server.current.Load().sessionID.Load())
		time.Sleep(waitTimeout)
		return
	}
	os.Exit(m.Run())
}

func makeConfig(stateDirectory, mountPoint string, address netip.AddrPort) Config {
	return Config{
		StateDirectory: stateDirectory, MountPoint: mountPoint, ShareName: "projects", Address: address,
		Users: []User{{Name: "alice", UID: 61001, Password: testPassword}},
	}
}

func makeTestConfig(t testing.TB) Config {
	if os.Geteuid() != 0 {
		t.Skip("Samba needs root")
	}
	listener, err := net.Listen("tcp", "127.0.0.2:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	// The share's parent admits only root, and the state's path is too long for a socket address.
	shareDirectory := filepath.Join(t.TempDir(), "share")
	require.NoError(t, os.Mkdir(shareDirectory, 0))
	require.NoError(t, os.Chmod(shareDirectory, 0o777))
	require.NoError(t, os.Chmod(filepath.Dir(shareDirectory), 0o700))
	return makeConfig(filepath.Join(t.TempDir(), strings.Repeat("state", 30)), shareDirectory, netip.MustParseAddrPort(listener.Addr().String()))
}

func startServer(t testing.TB, config Config) *Server {
	server, err := New(config)
	require.NoError(t, err)
	require.NoError(t, server.Start(t.Context()))
	t.Cleanup(server.Stop)
	return server
}

func makeClient(ctx context.Context, config Config, arguments ...string) *exec.Cmd {
	common := []string{"-oL", "smbclient", "//127.0.0.2/projects", "--configfile", os.DevNull, "--port", strconv.Itoa(int(config.Address.Port()))}
	return exec.CommandContext(ctx, "stdbuf", append(common, arguments...)...)
}

// listSession returns the live processes of a session.
func listSession(sessionID int) (processIDs []int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, path := range paths {
		processID, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
		status, _ := os.ReadFile(path)
		if found, err := unix.Getsid(processID); err == nil && found == sessionID && !strings.Contains(string(status), ") Z ") {
			processIDs = append(processIDs, processID)
		}
	}
	return processIDs
}

func TestOnlyConfiguredUsersAreAdmitted(t *testing.T) {
	config := makeTestConfig(t)
	server := startServer(t, config)
	output, err := makeClient(t.Context(), config, "--user", "alice%"+testPassword, "--command", "mkdir made").CombinedOutput()
	require.NoError(t, err, "%s", output)
	var status unix.Stat_t
	require.NoError(t, unix.Stat(filepath.Join(config.MountPoint, "made"), &status))
	require.Equal(t, []uint32{61001, UserGID}, []uint32{status.Uid, status.Gid})
	require.Equal(t, "alice", server.FindUserName(61001))
	for _, account := range []string{"alice%wrong", "%", "guest%", "nobody%", "root%", healthUserName + "%"} {
		output, err := makeClient(t.Context(), config, "--user", account, "--command", "ls").CombinedOutput()
		require.Error(t, err, account)
		require.Regexp(t, "NT_STATUS_(LOGON_FAILURE|ACCESS_DENIED)", string(output))
	}
}

func TestServerRestartsAndStops(t *testing.T) {
	config := makeTestConfig(t)
	server := startServer(t, config)
	firstSession := int(server.current.Load().sessionID.Load())
	require.True(t, server.OwnsThread(uint32(firstSession)))
	require.False(t, server.OwnsThread(uint32(os.Getpid())))

	require.NoError(t, unix.Kill(firstSession, unix.SIGKILL))
	require.Eventually(t, func() bool {
		return len(listSession(firstSession)) == 0 && server.CheckHealth(t.Context()) == nil
	}, waitTimeout, pollInterval)

	secondSession := int(server.current.Load().sessionID.Load())
	server.Stop()
	require.Error(t, server.CheckHealth(t.Context()))
	require.Eventually(t, func() bool { return len(listSession(secondSession)) == 0 }, waitTimeout, pollInterval)
	require.NoError(t, server.Start(t.Context()))
	require.NoError(t, server.CheckHealth(t.Context()))
}

func TestSambaEndsWithItsKilledOwner(t *testing.T) {
	config := makeTestConfig(t)
	owner := exec.CommandContext(t.Context(), os.Args[0], config.StateDirectory, config.MountPoint)
	owner.Env = append(os.Environ(), ownerVariable+"="+config.Address.String())
	output, err := owner.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, owner.Start())
	var sessionID int
	_, err = fmt.Fscan(output, &sessionID)
	require.NoError(t, err)
	connection, err := net.Dial("tcp", config.Address.String())
	require.NoError(t, err)
	defer connection.Close()
	require.NotEmpty(t, listSession(sessionID))

	require.NoError(t, owner.Process.Kill())
	require.Error(t, owner.Wait())
	require.Eventually(t, func() bool { return len(listSession(sessionID)) == 0 }, waitTimeout, pollInterval)
}

func TestTakenPortIsReported(t *testing.T) {
	config := makeTestConfig(t)
	listener, err := net.Listen("tcp", config.Address.String())
	require.NoError(t, err)
	defer listener.Close()
	server, err := New(config)
	require.NoError(t, err)
	require.ErrorIs(t, server.Start(t.Context()), unix.EADDRINUSE)
}

func TestChangeReachesRecursiveWatch(t *testing.T) {
	config := makeTestConfig(t)
	server := startServer(t, config)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	client := makeClient(ctx, config, "--user", "alice%"+testPassword, "--command", `notify \`)
	output, err := client.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, client.Start())
	go func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) { // until the watch is in place
			server.NotifyChange(filesystem.RemoteChange{Path: "site/Café.dwg", IsCreated: true})
		}
	}()
	line, err := bufio.NewReader(output).ReadString('\n')
	cancel()
	require.NoError(t, err)
	require.Equal(t, "0001 site\\Café.dwg\n", line)
	require.Error(t, client.Wait())
}

func TestInvalidConfigIsRefused(t *testing.T) {
	for expected, modify := range map[string]func(*Config){
		"share name":     func(c *Config) { c.ShareName = "a]\nguest ok = yes" },
		"reserved by":    func(c *Config) { c.ShareName = "Global" },
		"user name":      func(c *Config) { c.Users[0].Name = "a:x:0" },
		"outside":        func(c *Config) { c.Users[0].UID = 0 },
		"repeated":       func(c *Config) { c.Users = append(c.Users, User{Name: "Alice", UID: 61002, Password: "p"}) },
		"empty password": func(c *Config) { c.Users[0].Password = "" },
		"no guest":       func(c *Config) { c.Users = nil },
		"realm":          func(c *Config) { c.Domain = &Domain{Realm: "%U", Workgroup: "FIRM"} },
		"needs a group":  func(c *Config) { c.Domain = &Domain{Realm: "FIRM.TEST", Workgroup: "FIRM"} },
		"must be a SID":  func(c *Config) { c.Domain = &Domain{Realm: "FIRM.TEST", Workgroup: "FIRM", Groups: []string{`a" "%U`}} },
		"and a port":     func(c *Config) { c.Address = netip.AddrPort{} },
		"keytab":         func(c *Config) { c.Domain = &Domain{Realm: "FIRM.TEST", Workgroup: "FIRM", Keytab: []byte("text")} },
	} {
		config := makeConfig("state", "share", netip.MustParseAddrPort("127.0.0.1:445"))
		require.NoError(t, config.validate())
		modify(&config)
		require.ErrorContains(t, config.validate(), expected)
	}
}

const headerBytes = 64

// encodeNegotiateRequest returns an SMB2 NEGOTIATE for dialects 2.1 and 3.0, with its transport header.
func encodeNegotiateRequest() []byte {
	const bodyBytes, signingEnabled = 36, 1
	message := make([]byte, headerBytes+bodyBytes)
	copy(message, "\xfeSMB")
	message[4] = headerBytes
	body := message[headerBytes:]
	body[0], body[2], body[4] = bodyBytes, 2, signingEnabled
	copy(body[12:], "leasefs-test") // the client GUID
	message = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(message, 0x0210), 0x0300)
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(message))), message...)
}

func TestSigningIsRequired(t *testing.T) {
	const securityModeIndex, signingRequired = 4 + headerBytes + 2, 2
	config := makeTestConfig(t)
	startServer(t, config)
	connection, err := net.Dial("tcp", config.Address.String())
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.Write(encodeNegotiateRequest())
	require.NoError(t, err)
	response := make([]byte, securityModeIndex+1)
	_, err = io.ReadFull(connection, response)
	require.NoError(t, err)
	require.NotZero(t, response[securityModeIndex]&signingRequired)
}

func TestHealthFailsIfShareCannotBeOpened(t *testing.T) {
	server := startServer(t, makeTestConfig(t))
	require.NoError(t, os.Chmod(server.config.MountPoint, 0o700))
	require.NoError(t, server.CheckHealth(t.Context()), "a private root directory is healthy")

	// Each connection's process reads the configuration again.
	broken := strings.Replace(string(formatSambaConfig(&server.config, server.listSections())), "glusterfs_fuse", "removed_module", 1)
	path, later := server.current.Load().sandbox.getHostPath(configPath), time.Now().Add(time.Hour)
	require.NoError(t, os.WriteFile(path, []byte(broken), 0o644))
	require.NoError(t, os.Chtimes(path, later, later))
	require.ErrorContains(t, server.CheckHealth(t.Context()), `open the share "leasefs-health$"`)
}

func TestHealthAccountCannotWrite(t *testing.T) {
	server := startServer(t, makeTestConfig(t))
	output, _ := makeClient(t.Context(), server.config, "--user", healthUserName+"%"+server.config.healthPassword, "--command", "mkdir made").CombinedOutput()
	require.Regexp(t, "NT_STATUS_(ACCESS_DENIED|MEDIA_WRITE_PROTECTED) making", string(output))
	require.NoDirExists(t, filepath.Join(server.config.MountPoint, "made"))
}

func TestIncompleteInstallationIsReported(t *testing.T) {
	config, directory := makeTestConfig(t), t.TempDir()
	config.Domain = &Domain{Realm: "FIRM.TEST", Workgroup: "FIRM", Groups: []string{"Staff"}}
	t.Setenv("PATH", directory+":"+os.Getenv("PATH"))
	require.NoError(t, os.MkdirAll(directory+"/samba/vfs", 0o755))
	installVersion := func(version string) {
		script := fmt.Sprintf("#!/bin/sh\necho 'Version %s'\necho '   MODULESDIR: %s/samba'\n", version, directory)
		require.NoError(t, os.WriteFile(directory+"/smbd", []byte(script), 0o755))
	}
	installVersion("4.15.13-Ubuntu")
	_, err := New(config)
	require.ErrorContains(t, err, "needs Samba 4.17")
	installVersion("4.19.5-Ubuntu")
	for _, module := range vfsModules {
		_, err = New(config)
		require.ErrorContains(t, err, "module "+module.Name+" is missing; install the package samba-vfs-")
		require.NoError(t, os.WriteFile(directory+"/samba/vfs/"+module.Name+".so", nil, 0o644))
	}
	_, err = New(config)
	require.ErrorContains(t, err, "install the package libnss-winbind")
	config.Domain = nil
	_, err = New(config)
	require.NoError(t, err)
}
