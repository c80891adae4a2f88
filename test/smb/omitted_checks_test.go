package smb

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

// modifyRights lacks FILE_DELETE_CHILD.
const modifyRights = "0x1301bf"

func TestMountMakesTheChecksThatSambaOmits(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	for name, test := range map[string]func(*testing.T, offices){
		"replace": testReplacementNeedsTheRightToDelete, "read-only": testReadOnlyFileIsNotReplaced,
		"stream": testStreamNeedsTheRightToWrite, "append": testAppendOnlyFileKeepsItsBytes,
		"new-file": testRenameKeepsTheACLAndANewFileInherits, "directory-mode": testDeletionNeedsTheDirectorysMode,
	} {
		t.Run(name, func(t *testing.T) {
			o := connectOffices(t, cluster.ForTest(t), name)
			o.alice.setDescriptor(o.directory, "D:P(A;OICI;FA;;;"+aliceSID+")(A;OICI;"+modifyRights+";;;WD)")
			test(t, o)
		})
	}
}

// writeProtected makes a file to which Alice has all rights, and other users those of entries.
func (o offices) writeProtected(name, entries string) (path string) {
	o.alice.writeText(o.directory+name, "approved")
	o.alice.writeText(o.directory+name+":signature", "signed")
	o.alice.setDescriptor(o.directory+name, "D:P(A;;FA;;;"+aliceSID+")"+entries)
	o.WaitCommitted()
	return o.directory + name
}

// tryReplace reports whether Bob can rename a new file onto path.
func (o offices) tryReplace(t *testing.T, path string) bool {
	o.bob.writeText(path+".new", "by bob")
	output := getAccount(o.Cluster, 1, "bob").runSmbclient(t, fmt.Sprintf("rename %s.new %[1]s -f", path))
	o.WaitCommitted()
	isReplaced := o.alice.readText(path) == "by bob"
	require.Equal(t, !isReplaced, strings.Contains(output, "NT_STATUS_ACCESS_DENIED"), output)
	return isReplaced
}

func testReplacementNeedsTheRightToDelete(t *testing.T, o offices) {
	allow := func(sid string) string { return "(A;;" + modifyRights + ";;;" + sid + ")" }
	for index, test := range []struct {
		entries   string
		isAllowed bool
	}{
		{"", false}, {"(A;;FR;;;WD)", false}, {"(D;;SD;;;" + bobSID + ")" + allow("WD"), false}, {allow("S-1-5-21-1-2-3-513"), false},
		{allow(bobSID), true}, {allow("AU"), true}, {allow("S-1-5-2"), true}, {allow("S-1-22-2-61000"), true},
		{allow("S-1-5-21-1818583411-1701213043-1-513"), true}, {"(D;;FA;;;S-1-5-21-1-2-3-1104)" + allow("WD"), true},
	} {
		require.Equal(t, test.isAllowed, o.tryReplace(t, o.writeProtected(fmt.Sprint("replaced", index), test.entries)), test.entries)
		err := o.bob.Remove(o.writeProtected(fmt.Sprint("deleted", index), test.entries))
		require.Equal(t, test.isAllowed, err == nil, "Samba's own verdict on %s: %v", test.entries, err)
	}
}

func testReadOnlyFileIsNotReplaced(t *testing.T, o offices) {
	path := o.writeProtected("plan", "(A;;"+modifyRights+";;;WD)")
	require.NoError(t, o.alice.Chmod(path, 0o444))
	o.WaitCommitted()
	require.False(t, o.tryReplace(t, path))
	_, err := o.bob.OpenFile(path, os.O_RDONLY|os.O_TRUNC, 0o666)
	require.ErrorIs(t, err, os.ErrPermission)
	require.NoError(t, o.bob.Chmod(path, 0o666))
	require.True(t, o.tryReplace(t, path))
}

func testStreamNeedsTheRightToWrite(t *testing.T, o offices) {
	stream := o.writeProtected("plan", "(A;;FR;;;WD)") + ":signature"
	_, err := o.bob.OpenFile(stream, os.O_RDONLY|os.O_TRUNC, 0o666)
	require.ErrorIs(t, err, os.ErrPermission)
	require.Equal(t, "signed", o.bob.readText(stream))
	stream = o.writeProtected("shared", "(A;;"+modifyRights+";;;WD)") + ":signature"
	o.bob.writeText(stream, "by bob")
	require.Equal(t, "by bob", o.bob.readText(stream))
}

func testAppendOnlyFileKeepsItsBytes(t *testing.T, o offices) {
	path := o.writeProtected("log", "(A;;0x12008d;;;WD)")
	file := o.bob.openFile(path, os.O_RDONLY|os.O_APPEND)
	_, err := file.WriteAt([]byte("rejected"), 0)
	require.ErrorIs(t, err, os.ErrPermission)
	_, err = file.WriteAt([]byte(" twice"), int64(len("approved")))
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.Equal(t, "approved twice", o.bob.readText(path))
}

func testRenameKeepsTheACLAndANewFileInherits(t *testing.T, o offices) {
	path := o.writeProtected("plan.dwg", "")
	require.NoError(t, o.alice.Rename(path, o.directory+"plan.bak"))
	o.alice.writeText(path, "new")
	o.WaitCommitted()
	o.assertPrivate(t, "plan.bak", "approved")
	require.Equal(t, "new", o.bob.readText(path))
}

func testDeletionNeedsTheDirectorysMode(t *testing.T, o offices) {
	for _, mode := range []string{"755", "1777"} {
		script := fmt.Sprintf("mkdir -m %s %[1]s && echo text > %[1]s/plan && chmod 666 %[1]s/plan", mode)
		require.Empty(t, runAsUser(t, aliceUID, o.Path(0), script))
		o.WaitCommitted()
		require.ErrorIs(t, o.bob.Remove(mode+"/plan"), os.ErrPermission)
		require.Equal(t, []string{"plan"}, o.bob.listNames(mode))
		require.NoError(t, o.alice.Remove(mode+"/plan"))
	}
}
