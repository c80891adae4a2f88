package smb

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/access/ntacl"
	"leasefs/internal/frontend/smb"
	"leasefs/test/harness"
)

const (
	insideVariable = "LEASEFS_TEST_INSIDE_NAMESPACES"
	domainPassword = "Test-password-1"
	// controllerWbinfo has the controller's version of Samba, which PATH need not have.
	controllerWbinfo = "/usr/bin/wbinfo"
)

// A domain controller needs the standard ports and must be the name server. /etc/hosts lacks the host name.
const isolateScript = `hostname unlisted; ip link set lo up; ip link add lan up type bridge; ip address add 192.0.2.1/24 dev lan
echo nameserver 192.0.2.1 > "$1/resolv.conf"; mount --bind "$1/resolv.conf" /etc/resolv.conf
mkdir -p /run/samba; mount -t tmpfs tmpfs /run/samba
exec "$2" -test.run '^TestDomainUsers$' -test.v`

// Packets for the controller's address then go to a bridge that has no ports.
const isolateControllerScript = `ip address flush dev lan; ip address add 192.0.2.2/24 dev lan
ip neighbor add 192.0.2.1 lladdr 02:00:00:00:00:01 dev lan`

const provisionScript = `samba-tool domain provision --configfile /dev/null --targetdir "$1" --realm FIRM.TEST --domain FIRM --host-name dc \
	--host-ip 192.0.2.1 --adminpass "$2" --server-role dc --dns-backend SAMBA_INTERNAL --option "interfaces = 192.0.2.1/24" \
	--option "bind interfaces only = yes" --option "log file = $1/log" --option "dns forwarder = " \
	--option "vfs objects = dfs_samba4 acl_xattr xattr_tdb"
for user in carol dave erin; do samba-tool user create $user "$2" --configfile "$1/etc/smb.conf"; done
samba-tool group add "Bridge Team" --configfile "$1/etc/smb.conf"
samba-tool group addmembers "Bridge Team" carol,dave --configfile "$1/etc/smb.conf"
samba-tool user create files "$2" --configfile "$1/etc/smb.conf"
samba-tool spn add cifs/files.firm.test files --configfile "$1/etc/smb.conf"
samba-tool domain exportkeytab "$1/files.keytab" --principal cifs/files.firm.test --configfile "$1/etc/smb.conf"`

const kerberosConfig = `[libdefaults]
default_realm = FIRM.TEST
dns_canonicalize_hostname = false
rdns = false
[realms]
FIRM.TEST = {
kdc = 192.0.2.1
}
`

// requireUserName repeats a lookup that has timed out, as a filer does. The first other result must be expected.
func requireUserName(t *testing.T, server *smb.Server, uid uint32, expected string) {
	var name string
	harness.WaitUntil(t, "winbind answers", func() bool {
		startTime := time.Now()
		name = server.FindUserName(uid)
		return name != "" || time.Since(startTime) < time.Second // the timeout of a lookup
	})
	require.Equal(t, expected, name)
}

// testKerberosFailover lets two filers take turns at the one address that files.firm.test stands for.
func testKerberosFailover(t *testing.T, shareDirectory string, keytab []byte) {
	const port = 1450
	configPath := filepath.Join(t.TempDir(), "krb5.conf")
	require.NoError(t, os.WriteFile(configPath, []byte(kerberosConfig), 0o644))
	for index, filerKeytab := range [][]byte{keytab, keytab, nil} {
		server, err := smb.New(smb.Config{
			StateDirectory: t.TempDir(), MountPoint: shareDirectory, ShareName: shareName, Address: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port),
			Domain: &smb.Domain{
				Realm: "FIRM.TEST", Workgroup: "FIRM", Groups: []string{"Bridge Team"}, Keytab: filerKeytab,
				MachineName: fmt.Sprint("pair", index), JoinUser: "Administrator", JoinPassword: domainPassword,
			},
		})
		require.NoError(t, err)
		t.Cleanup(server.Stop)
		require.NoError(t, server.Start(t.Context()))
		name := fmt.Sprint("kerberos", index)
		putFile := func(user string) string {
			command := exec.Command("smbclient", "//files.firm.test/"+shareName, "--configfile", os.DevNull, "--ip-address", "127.0.0.1", "--port", fmt.Sprint(port),
				"--use-kerberos", "required", "--user", user+"@FIRM.TEST%"+domainPassword, "--command", "put /etc/hostname "+name)
			command.Env = append(os.Environ(), "KRB5_CONFIG="+configPath)
			output, _ := command.CombinedOutput() // it names the status of a failure
			return string(output)
		}
		if filerKeytab == nil {
			require.Contains(t, putFile("carol"), "NT_STATUS_LOGON_FAILURE", "a filer's own key does not fit the ticket")
		} else {
			require.Contains(t, putFile("erin"), "NT_STATUS_ACCESS_DENIED")
			require.NotContains(t, putFile("carol"), "NT_STATUS_")
			info, err := os.Stat(filepath.Join(shareDirectory, name))
			require.NoError(t, err)
			requireUserName(t, server, info.Sys().(*syscall.Stat_t).Uid, "carol")
			require.NotContains(t, account{port: port, user: `FIRM\dave`, password: domainPassword}.runSmbclient(t, "ls"), "NT_STATUS_", "NTLM still works")
		}
		server.Stop()
	}
}

// findGroupsOfUser returns the supplementary groups of a process whose effective UID is uid.
func findGroupsOfUser(t *testing.T, uid uint32) (gids []uint32) {
	paths, err := filepath.Glob("/proc/[0-9]*/status")
	require.NoError(t, err)
	pattern := regexp.MustCompile(fmt.Sprintf(`(?s)\nUid:\t\d+\t%d\t.*\nGroups:([^\n]*)`, uid))
	for _, path := range paths {
		status, _ := os.ReadFile(path) // the process may have ended
		if match := pattern.FindSubmatch(status); match != nil {
			for field := range strings.FieldsSeq(string(match[1])) {
				gid, err := strconv.ParseUint(field, 10, 32)
				require.NoError(t, err)
				gids = append(gids, uint32(gid))
			}
			return gids
		}
	}
	require.Fail(t, "no process runs as the user", "uid=%d", uid)
	return nil
}

// TestDomainUsers joins two filers to a Samba domain controller. Both export one local directory,
// which stands for the replicated tree.
func TestDomainUsers(t *testing.T) {
	t.Parallel()
	requireRoot(t)
	if os.Getenv(insideVariable) == "" {
		harness.AcquireSlot(t)
		command := exec.Command("unshare", "--net", "--uts", "--pid", "--mount-proc", "--kill-child", "bash", "-ec", isolateScript, "bash", t.TempDir(), os.Args[0])
		command.Env = append(os.Environ(), insideVariable+"=1")
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), "--- PASS: TestDomainUsers")
		return
	}
	const controllerDirectory = "/run/samba/dc"
	output, err := exec.Command("bash", "-ec", provisionScript, "bash", controllerDirectory, domainPassword).CombinedOutput()
	require.NoError(t, err, "%s", output)
	// It ends with this process, which is the first of its PID namespace.
	controller := exec.Command("samba", "--foreground", "--model", "single", "--configfile", controllerDirectory+"/etc/smb.conf")
	require.NoError(t, controller.Start())
	harness.WaitUntil(t, "the domain controller serves", func() bool {
		return exec.Command("smbclient", "//dc.firm.test/sysvol", "--configfile", os.DevNull, "--user", `FIRM\carol%`+domainPassword, "--command", "ls").Run() == nil
	})

	shareDirectory := t.TempDir()
	require.NoError(t, os.Chmod(shareDirectory, 0o777))
	group := "Bridge Team" // the second filer names it by its SID
	var servers []*smb.Server
	newServer := func(index int) *smb.Server {
		server, err := smb.New(smb.Config{
			StateDirectory: t.TempDir(), MountPoint: shareDirectory, ShareName: shareName,
			Address: netip.MustParseAddrPort(fmt.Sprintf("127.0.0.1:%d", 1445+index)),
			Users:   []smb.User{{Name: "alice", UID: 61001, Password: domainPassword}},
			Domain: &smb.Domain{
				Realm: "FIRM.TEST", Workgroup: "FIRM", Groups: []string{group},
				MachineName: fmt.Sprint("filer", index), JoinUser: "Administrator", JoinPassword: domainPassword,
			},
		})
		require.NoError(t, err)
		t.Cleanup(server.Stop)
		return server
	}
	standby := newServer(2)
	for index := range 2 {
		servers = append(servers, newServer(index))
		require.NoError(t, servers[index].Start(t.Context()))
		groupSID, err := exec.Command(controllerWbinfo, "--name-to-sid", `FIRM\Bridge Team`).Output()
		require.NoError(t, err)
		group = strings.Fields(string(groupSID))[0]
	}
	getDomainAccount := func(filer int, user string) account {
		return account{port: uint16(1445 + filer), user: `FIRM\` + user, password: domainPassword}
	}
	getLocalAccount := func(filer int) account {
		return account{port: uint16(1445 + filer), user: fmt.Sprintf(`filer%d\alice`, filer), password: domainPassword}
	}
	for filer := range servers {
		require.Contains(t, getDomainAccount(filer, "erin").runSmbclient(t, "ls"), "NT_STATUS_ACCESS_DENIED")
		require.NotContains(t, getLocalAccount(filer).runSmbclient(t, "ls"), "NT_STATUS_")
	}
	// The users arrive in a different order at each filer, which would give them different allocated IDs.
	uids := map[string]uint32{}
	for filer, users := range [][]string{{"carol", "dave"}, {"dave", "carol"}} {
		for _, user := range users {
			name := fmt.Sprint(user, filer)
			require.NotContains(t, getDomainAccount(filer, user).runSmbclient(t, "put /etc/hostname "+name), "NT_STATUS_")
			info, err := os.Stat(filepath.Join(shareDirectory, name))
			require.NoError(t, err)
			uids[name] = info.Sys().(*syscall.Stat_t).Uid
			requireUserName(t, servers[filer], uids[name], user)
		}
	}
	require.Equal(t, []uint32{uids["carol0"], uids["dave0"]}, []uint32{uids["carol1"], uids["dave1"]})
	require.NotEqual(t, uids["carol0"], uids["dave0"])

	domainSID, err := exec.Command(controllerWbinfo, "--name-to-sid", `FIRM\carol`).Output()
	require.NoError(t, err)
	var domain [3]uint32
	var rid uint32
	_, err = fmt.Sscanf(string(domainSID), "S-1-5-21-%d-%d-%d-%d", &domain[0], &domain[1], &domain[2], &rid)
	require.NoError(t, err)
	require.Equal(t, ntacl.MakeAccountSID(domain, rid), servers[1].FindUserSID(uids["carol0"]))
	// The mount derives a user's SIDs from the groups of the process that serves her.
	getDomainAccount(0, "carol").connect(t).readText("carol0")
	var groupRID uint32
	_, err = fmt.Sscan(group[strings.LastIndexByte(group, '-')+1:], &groupRID)
	require.NoError(t, err)
	const domainUsersRID = 513
	require.Subset(t, servers[0].ListUserSIDs(uids["carol0"], findGroupsOfUser(t, uids["carol0"])),
		[]ntacl.SID{ntacl.MakeAccountSID(domain, rid), ntacl.MakeAccountSID(domain, groupRID), ntacl.MakeAccountSID(domain, domainUsersRID)})
	require.Contains(t, servers[0].ListUserGroups(uids["carol0"]), ntacl.FirstDomainID+groupRID)
	getDomainAccount(0, "carol").connect(t).admitOnly("carol0", strings.Fields(string(domainSID))[0])
	servers[1].Stop()
	require.NoError(t, servers[1].Start(t.Context())) // without joining again
	getDomainAccount(1, "carol").connect(t).readText("carol0")
	_, err = getDomainAccount(1, "dave").connect(t).ReadFile("carol0")
	require.ErrorIs(t, err, os.ErrPermission)
	require.Contains(t, account{port: 1445, user: `FIRM\carol`, password: "wrong"}.runSmbclient(t, "ls"), "NT_STATUS_LOGON_FAILURE")

	foundSID, err := servers[1].FindSID("Bridge Team")
	require.NoError(t, err)
	require.Equal(t, group, foundSID)
	_, err = servers[1].FindSID("Tunnel Team")
	require.ErrorContains(t, err, `"Tunnel Team"`)
	logOn := func(user, password string) []string {
		sids, err := servers[1].LogOn(user, password)
		require.NoError(t, err, user)
		return sids
	}
	require.Subset(t, logOn("carol", domainPassword), []string{group, strings.Fields(string(domainSID))[0]})
	require.NotEmpty(t, logOn("erin", domainPassword), "a login needs no access to the share")
	require.NotContains(t, logOn("erin", domainPassword), group)
	require.Empty(t, logOn("carol", "wrong"))
	require.Empty(t, logOn("alice", domainPassword), "a local user is not the domain's")

	keytab, err := os.ReadFile(controllerDirectory + "/files.keytab")
	require.NoError(t, err)
	testKerberosFailover(t, shareDirectory, keytab)

	// A filer whose controller does not answer must keep the virtual IP.
	require.NoError(t, exec.Command("bash", "-ec", isolateControllerScript).Run())
	require.NoError(t, servers[0].CheckHealth(t.Context()))

	// A failover during that outage starts Samba, also on a machine that has never served.
	servers[1].Stop()
	for filer, server := range map[int]*smb.Server{1: servers[1], 2: standby} {
		require.NoError(t, server.Start(t.Context()))
		require.NoError(t, server.CheckHealth(t.Context()))
		require.NotContains(t, getLocalAccount(filer).runSmbclient(t, "ls"), "NT_STATUS_")
	}
}
