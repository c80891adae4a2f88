package smb

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/cloudsoda/sddl"
	"github.com/pkg/xattr"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"leasefs/internal/admin"
	"leasefs/internal/frontend/fuse/overlay"
	"leasefs/test/harness"
)

const denied = "Permission denied"

// assertPrivate checks that Alice reads expected from a file, and that Bob can read it neither over SMB nor on the mount.
func (o offices) assertPrivate(t *testing.T, name, expected string) {
	t.Helper()
	assert.Equal(t, expected, o.alice.readText(o.directory+name))
	_, err := o.bob.ReadFile(o.directory + name)
	assert.ErrorIs(t, err, os.ErrPermission, name) //nolint:testifylint // the other checks are independent
	assert.Contains(t, runAsUser(t, bobUID, o.Path(1, o.directory), "cat '"+name+"'"), denied, name)
}

func TestPermissions(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{LeaseTerm: 10 * time.Second})
	for name, test := range map[string]func(*testing.T, offices){
		"inherit": testLocalFilesInheritACL, "rename": testSaveByRenameKeepsRestrictions, "history": testHistoryKeepsRestrictions,
		"outage": testOutageKeepsRestrictions,
	} {
		t.Run(name, func(t *testing.T) { test(t, connectOffices(t, cluster.ForTest(t), name)) })
	}
}

func testLocalFilesInheritACL(t *testing.T, o offices) {
	for name, flags := range map[string]string{"inheritable": "OICI", "plain": ""} {
		require.NoError(t, o.alice.Mkdir(o.directory+name, 0o777))
		o.alice.setDescriptor(o.directory+name, "D:P(A;"+flags+";FA;;;"+aliceSID+")")
		require.Empty(t, runAsUser(t, 0, o.Path(0, o.directory, name), "printf secret > file && mkdir nested && printf secret > nested/file"))
		o.alice.writeText(o.directory+name+"/remote", "secret")
		o.WaitCommitted()
		for _, file := range []string{"/file", "/nested/file", "/remote"} {
			o.assertPrivate(t, name+file, "secret")
		}
	}
}

func testSaveByRenameKeepsRestrictions(t *testing.T, o offices) {
	o.alice.setDescriptor(o.directory, "D:P(A;OICIIO;GA;;;CO)(A;OICI;FA;;;WD)")
	require.NoError(t, o.alice.Mkdir(o.directory+"private", 0o777))
	o.alice.setDescriptor(o.directory+"private", "D:P(A;OICI;FA;;;"+aliceSID+")(A;;FA;;;WD)")
	o.WaitCommitted() // the other office opens the directory
	for _, name := range []string{"explicit.xlsx", "private/inherited.xlsx", "private/sed", "private/moved-away"} {
		path, temporary := o.directory+name, filepath.Join(o.directory, filepath.Dir(name), "save.tmp")
		o.alice.writeText(path, "old")
		switch name {
		case "private/sed":
			require.Empty(t, runAsUser(t, aliceUID, o.Path(0, o.directory, "private"), "sed -i s/old/secret/ sed"))
		case "private/moved-away":
			require.Empty(t, runAsUser(t, aliceUID, o.Path(0, o.directory, "private"), "exec 4>> moved-away && mv moved-away backup && printf secret > moved-away"))
		default:
			document := o.alice.openFile(path, os.O_RDWR)
			if o.alice.writeText(temporary, "secret"); name == "explicit.xlsx" {
				o.alice.admitOnly(temporary, aliceSID)
			}
			require.NoError(t, document.Close())
			require.NoError(t, o.alice.Remove(path))
			require.NoError(t, o.alice.Rename(temporary, path))
		}
		harness.WaitUntil(t, name+" is committed", func() bool { return runAsUser(t, 0, o.Path(1, o.directory), "cat "+name) == "secret" })
		o.assertPrivate(t, name, "secret")
	}
}

func testHistoryKeepsRestrictions(t *testing.T, o offices) {
	directory := o.Path(0, o.directory)
	require.Empty(t, runAsUser(t, aliceUID, directory, "printf secret > deleted; printf secret > replaced; printf secret > moved"))
	o.WaitCommitted()
	snapshot := ".snapshots/" + time.Now().UTC().Format(overlay.SnapshotLayout)
	harness.WaitForNextSecond()
	for _, script := range []string{"chmod 600 deleted replaced", "rm deleted replaced; mv moved new-name", "chmod 600 new-name"} {
		require.Empty(t, runAsUser(t, aliceUID, directory, script))
		o.WaitCommitted()
	}
	require.Empty(t, runAsUser(t, bobUID, directory, "printf other > replaced"))
	o.WaitCommitted()
	binary := filepath.Join(o.Directory, "leasefs")
	require.Empty(t, runAsUser(t, 0, o.Directory, "chmod 755 . && cp "+harness.BuildBinary(t)+" "+binary))
	for _, name := range []string{"deleted", "replaced", "moved"} {
		assert.Contains(t, runAsUser(t, bobUID, directory, "cat "+snapshot+"/"+name), denied, name)
		assert.Contains(t, runAsUser(t, bobUID, directory, binary+" restore --version 1 "+name), "permission denied", name)
	}
	runAsUser(t, aliceUID, directory, binary+" restore --version 1 deleted")
	runAsUser(t, 0, directory, binary+" restore --version 1 replaced")
	o.WaitCommitted()
	o.assertPrivate(t, "deleted", "secret")
	o.assertPrivate(t, "replaced", "secret")
}

func testOutageKeepsRestrictions(t *testing.T, o offices) {
	const stream = "user.DosStream.notes:$DATA"
	run := func(uid uint32, office int, script string) {
		require.Empty(t, runAsUser(t, uid, o.Path(office, o.directory), "set -e; umask 0; "+script))
	}
	run(aliceUID, 0, "for name in opened renamed tightened; do printf secret > $name.dwg; done; ls > /dev/null")
	o.WaitCommitted()
	var documents []*os.File
	for _, name := range []string{"opened.dwg", "renamed.dwg", "tightened.dwg"} {
		document, err := os.OpenFile(o.Path(0, o.directory, name), os.O_RDWR, 0)
		require.NoError(t, err)
		documents = append(documents, document)
	}
	o.Cut(0)
	run(0, 0, `chmod 600 opened.dwg; printf ' edit' >> tightened.dwg; printf 'secret edit' > save.tmp; chown `+strconv.Itoa(aliceUID)+` save.tmp
		chmod 600 save.tmp; setfattr -n '`+stream+`' -v note save.tmp; mv save.tmp renamed.dwg`)
	run(aliceUID, 0, "mkdir -m 700 mode; printf secret > mode/file")
	require.NoError(t, o.alice.Mkdir(o.directory+"acl", 0o777))
	o.alice.admitOnly(o.directory+"acl", aliceSID)
	o.alice.writeText(o.directory+"acl/file", "secret")
	for _, document := range documents {
		require.NoError(t, document.Close())
	}
	require.NoError(t, o.bob.openWhenFree(o.directory+"opened.dwg").Close())
	run(bobUID, 1, "mkdir mode acl; printf other > renamed.dwg")
	getAccount(o.Cluster, 1, "alice").connect(t).admitOnly(o.directory+"tightened.dwg", aliceSID)
	o.WaitCommitted()
	o.Heal(0)
	o.WaitCommitted()

	var response admin.ConflictsResponse
	harness.RunJSON(t, &response, "conflicts", "list", o.Path(1, o.directory))
	copies := map[string]string{}
	for _, conflict := range response.Conflicts {
		copies[filepath.Base(conflict.OriginalPath)] = filepath.Base(conflict.CopyPath)
	}
	for _, name := range []string{"mode", "acl"} {
		assert.Contains(t, copies, name)
		assert.Contains(t, runAsUser(t, bobUID, o.Path(1, o.directory), "ls "+name), denied)
		o.assertPrivate(t, name+"/file", "secret")
	}
	o.assertPrivate(t, copies["renamed.dwg"], "secret edit")
	o.assertPrivate(t, copies["tightened.dwg"], "secret edit")
	note, _ := xattr.Get(o.Path(1, o.directory, copies["renamed.dwg"]), stream)
	assert.Equal(t, "note", string(note))
	require.Contains(t, copies, "opened.dwg")
	o.assertPrivate(t, copies["opened.dwg"], "secret")
}

// setDescriptor sets the parts that a descriptor in SDDL has.
func (c *client) setDescriptor(name, text string) {
	c.t.Helper()
	descriptor, err := sddl.FromString(text)
	require.NoError(c.t, err)
	parts := smb2.DACLSecurityInformation
	if strings.HasPrefix(text, "O:") {
		parts |= smb2.OwnerSecurityInformation
	}
	require.NoError(c.t, c.SetSecurityInfo(strings.TrimSuffix(name, "/"), parts, descriptor))
}
