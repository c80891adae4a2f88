package smb

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/frontend/fuse/overlay"
	"leasefs/test/harness"
)

// offices has Alice in office 0 and Bob in office 1, and one test's directory.
type offices struct {
	*harness.Cluster
	alice, bob *client
	directory  string // ends with a slash
}

func connectOffices(t testing.TB, cluster *harness.Cluster, name string) offices {
	o := offices{cluster, getAccount(cluster, 0, "alice").connect(t), getAccount(cluster, 1, "bob").connect(t), name + "/"}
	require.NoError(t, o.alice.Mkdir(name, 0o777))
	return o
}

func TestFeatures(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	for name, test := range map[string]func(*testing.T, offices){
		"busy": testBusyFile, "owner": testOwnerFile, "no-handle": testEditorWithoutHandle, "disconnect": testDisconnectInMidWrite,
		"metadata": testWindowsMetadata, "share-modes": testShareModes, "notify": testRemoteCommit, "names": testNames,
		"long-names": testLongNames, "versions": testPreviousVersions, "version-acl": testOldVersionPermissions, "revit": testRevit,
		"size": testOpenReportsNewSize, "browse": testBrowsingWhileEditing, "killed": testSambaKilledInMidWrite,
		"local-acl": testLocalProgramsObeyACLs, "reset": testResetInMidWrite, "logoff": testLogoffInMidWrite,
		"tree-disconnect": testTreeDisconnectInMidWrite, "terminated": testSambaTerminatedInMidWrite, "closed": testDisconnectAfterClose,
		"quota": testQuota,
	} {
		t.Run(name, func(t *testing.T) { test(t, connectOffices(t, cluster.ForTest(t), name)) })
	}
}

func testBusyFile(t *testing.T, o offices) {
	path := o.directory + "Plan.dwg"
	o.alice.writeText(path, "text")
	o.WaitCommitted()
	file := o.alice.openFile(path, os.O_RDWR)
	_, err := o.bob.OpenFile(o.directory+"plan.DWG", os.O_RDWR, 0)
	requireSharingViolation(t, err)
	requireSharingViolation(t, o.bob.Rename(path, o.directory+"other.dwg"))
	require.Contains(t, getAccount(o.Cluster, 1, "bob").runSmbclient(t, "put /etc/hostname "+path), "NT_STATUS_SHARING_VIOLATION")
	requireSharingViolation(t, o.bob.Remove(path))
	require.Equal(t, "text", o.bob.readText(path))
	require.NoError(t, file.Close())
	require.NoError(t, o.bob.openWhenFree(path).Close())
}

func testOwnerFile(t *testing.T, o offices) {
	document, owner := o.directory+"Costs.xlsx", o.directory+"~$Costs.xlsx"
	o.alice.writeText(document, "text")
	o.alice.openFile(document, os.O_RDWR)
	_, err := o.alice.openFile(owner, os.O_RDWR|os.O_CREATE).WriteString("Alice")
	require.NoError(t, err)
	harness.WaitUntil(t, "Bob sees who is editing", func() bool {
		data, _ := o.bob.ReadFile(owner)
		return string(data) == "Alice"
	})

	require.NoError(t, o.alice.connection.Close()) // Alice's program crashes
	file := o.bob.openWhenFree(document)
	require.NoError(t, o.bob.openWhenFree(owner).Close())
	o.bob.writeText(owner, "Bob")
	require.NoError(t, file.Close())
	require.NoError(t, o.bob.Remove(owner))
	o.WaitCommitted()
	require.Equal(t, []string{"Costs.xlsx"}, o.bob.listNames(o.directory))
}

func testEditorWithoutHandle(t *testing.T, o offices) {
	path := o.directory + "notes.txt"
	o.alice.writeText(path, "original")
	o.WaitCommitted()
	require.Equal(t, "original", o.bob.readText(path))
	o.alice.writeText(path, "alice")
	o.WaitCommitted()
	o.bob.writeText(path, "bob")
	o.WaitCommitted()
	copies := o.alice.listConflictCopies(o.directory)
	require.Len(t, copies, 1)
	require.Equal(t, []string{"bob", "alice"}, []string{o.alice.readText(path), o.alice.readText(copies[0])})
}

func testWindowsMetadata(t *testing.T, o offices) {
	private, marked := o.directory+"private.docx", o.directory+"marked.docx"
	o.alice.writeText(private, "secret")
	o.alice.admitOnly(private, aliceSID)
	o.alice.writeText(marked, "text")
	o.alice.writeText(marked+":Zone.Identifier", "ZoneId=3")
	require.NotContains(t, getAccount(o.Cluster, 0, "alice").runSmbclient(t, "setmode "+marked+" +rhs"), "NT_STATUS")
	o.WaitCommitted()

	_, err := o.bob.ReadFile(private)
	require.ErrorIs(t, err, os.ErrPermission)
	require.ErrorIs(t, o.bob.Remove(private), os.ErrPermission)
	require.Equal(t, "secret", getAccount(o.Cluster, 1, "alice").connect(t).readText(private))
	require.Equal(t, "ZoneId=3", o.bob.readText(marked+":Zone.Identifier"))
	require.Equal(t, "text", o.bob.readText(marked)) // An uncached file has the offline attribute too.
	information := getAccount(o.Cluster, 1, "bob").runSmbclient(t, "allinfo "+marked)
	require.Contains(t, information, "attributes: RHSA")
	require.Regexp(t, `marked.docx +AHSR +4 `, getAccount(o.Cluster, 1, "bob").runSmbclient(t, "ls "+o.directory+"*"))
	require.Contains(t, information, "stream: [:Zone.Identifier:$DATA], 8 bytes")
	require.NotContains(t, information, ":version:")
	_, err = o.bob.OpenFile(marked, os.O_RDWR, 0o666)
	require.ErrorIs(t, err, os.ErrPermission)
}

func testShareModes(t *testing.T, o offices) {
	path, otherUser := o.directory+"shared.dat", getAccount(o.Cluster, 0, "bob").connect(t)
	first, second := o.alice.openFile(path, os.O_RDWR|os.O_CREATE), otherUser.openFile(path, os.O_RDWR)
	_, err := first.WriteString("alice")
	require.NoError(t, err)
	text, err := io.ReadAll(second)
	require.NoError(t, err)
	require.Equal(t, "alice", string(text))
	require.NoError(t, second.Close())
	requireSharingViolation(t, otherUser.Remove(path)) // the open handle does not share deletion
	require.NoError(t, first.Close())
	require.NoError(t, otherUser.Remove(path))
}

func testRemoteCommit(t *testing.T, o offices) {
	path := o.directory + "inner/Plan.dwg"
	require.NoError(t, o.alice.Mkdir(o.directory+"inner", 0o777))
	o.alice.writeText(path, "version A")
	o.WaitCommitted()
	require.Equal(t, "version A", o.bob.readText(path))
	o.bob.openFile(path, os.O_RDONLY) // an open handle must not keep later opens on its version

	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	watcher := getAccount(o.Cluster, 1, "bob").makeSmbclient(ctx, "notify "+strings.TrimSuffix(o.directory, "/"))
	output, err := watcher.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, watcher.Start())
	defer func() {
		cancel()
		_ = watcher.Wait() // it was killed
	}()
	lines := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(output).ReadString('\n')
		lines <- line
	}()
	harness.WaitUntil(t, "the watcher is notified", func() bool { // it may not be watching at first
		o.alice.writeText(path, "version B")
		o.WaitCommitted()
		return len(lines) > 0
	})
	require.Equal(t, "0003 inner\\Plan.dwg\n", <-lines)
	require.Equal(t, "version B", o.bob.readText(path))
	text, err := io.ReadAll(o.bob.openFile(path, os.O_RDWR))
	require.NoError(t, err)
	require.Equal(t, "version B", string(text))
}

// testOpenReportsNewSize does not wait for commits, so each open brings the other office's version.
func testOpenReportsNewSize(t *testing.T, o offices) {
	path := o.directory + "Plan.dwg"
	o.alice.writeText(path, "")
	o.WaitCommitted()
	for index, size := range []int{2 << 20, 100, 3 << 20, 7} {
		writer, reader := []*client{o.alice, o.bob}[index%2], []*client{o.bob, o.alice}[index%2]
		writer.writeText(path, generateContent("v", size))
		file := reader.openWhenFree(path)
		end, err := file.Seek(0, io.SeekEnd)
		require.NoError(t, err)
		require.EqualValues(t, size, end)
		data, err := io.ReadAll(io.NewSectionReader(file, 0, 4<<20))
		require.NoError(t, errors.Join(err, file.Close()))
		require.Equal(t, "v", identifyContent(string(data), size))
	}
}

func testNames(t *testing.T, o offices) {
	const decomposed, composed = "Cafe\u0301.xlsx", "Caf\u00e9.xlsx"
	o.alice.writeText(o.directory+"Plan.dwg", "first")
	o.alice.writeText(o.directory+"plan.DWG", "second")
	o.alice.writeText(o.directory+decomposed, "first")
	require.NoError(t, o.alice.Mkdir(o.directory+"Чертежи", 0o777))
	o.alice.writeText(o.directory+"ЧЕРТЕЖИ/図面.dwg", "text")
	o.WaitCommitted()
	o.bob.writeText(o.directory+composed, "second")
	require.Equal(t, []string{decomposed, "Plan.dwg", "Чертежи"}, o.bob.listNames(o.directory))
	require.Contains(t, getAccount(o.Cluster, 1, "bob").runSmbclient(t, "ls "+o.directory+"*.DWG"), "Plan.dwg")

	require.NoError(t, o.bob.Rename(o.directory+"Plan.dwg", o.directory+"PLAN.DWG"))
	require.NoError(t, o.bob.Rename(o.directory+"Чертежи", o.directory+"чертежи"))
	o.WaitCommitted()
	require.Equal(t, []string{decomposed, "PLAN.DWG", "чертежи"}, o.alice.listNames(o.directory))
	require.Equal(t, "second", o.alice.readText(o.directory+"Plan.dwg"))
	require.Equal(t, "second", o.alice.readText(o.directory+decomposed))
	require.Equal(t, "text", o.alice.readText(strings.ToUpper(o.directory)+"Чертежи/図面.DWG"))
}

func testLongNames(t *testing.T, o offices) {
	directory := o.directory + strings.Repeat("a long directory name/", 20) + strings.Repeat("ж", 120)
	require.NoError(t, o.alice.MkdirAll(directory, 0o777))
	path := directory + "/" + strings.Repeat("Я", 125) + ".dwg" // 254 bytes
	o.alice.writeText(path, "original")
	o.WaitCommitted()
	require.Equal(t, "original", o.bob.readText(strings.ToLower(path)))
	o.alice.writeText(path, "alice")
	o.WaitCommitted()
	o.bob.writeText(path, "bob")
	o.WaitCommitted()
	copies := o.alice.listConflictCopies(directory)
	require.Len(t, copies, 1)
	require.Regexp(t, `/Я+[^<>:"/\\|?*]+\.dwg$`, copies[0])
	require.Equal(t, "alice", o.bob.readText(copies[0]))
	require.NoError(t, o.bob.Remove(copies[0]))
}

// testRevit replays file-based worksharing: in two offices, every user keeps the log open for writing, and a
// synchronization opens the central model and the permission files.
func testRevit(t *testing.T, o offices) {
	model, log, permissions := o.directory+"Tower.rvt", o.directory+"Tower_backup/Tower.slog", o.directory+"Tower_backup/eperms.dat"
	require.NoError(t, o.alice.Mkdir(o.directory+"Tower_backup", 0o777))
	for _, path := range []string{model, log, permissions} {
		o.alice.writeText(path, "")
	}
	o.WaitCommitted()
	users := []*client{o.alice, getAccount(o.Cluster, 0, "bob").connect(t), o.bob, o.alice}
	var closers []io.Closer
	for round, text := range []string{"a1", "b1", "a2", "b2"} {
		for _, path := range []string{log, permissions, model} {
			file := users[round].openFile(path, os.O_RDWR)
			existing, err := io.ReadAll(file)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte(text), int64(len(existing)))
			require.NoError(t, err)
			if path == log {
				closers = append(closers, file)
			} else {
				require.NoError(t, file.Close())
			}
		}
	}
	for _, file := range closers {
		require.NoError(t, file.Close())
	}
	for _, path := range []string{permissions, model, log} {
		if path == log { // its open takes no lease
			o.WaitCommitted()
		}
		text, err := io.ReadAll(o.bob.openWhenFree(path))
		require.NoError(t, err)
		require.Equal(t, "a1b1a2b2", string(text), path)
	}
	o.WaitCommitted()
	require.Empty(t, append(o.bob.listConflictCopies(o.directory), o.bob.listConflictCopies(o.directory+"Tower_backup")...))
}

func TestOutageIsVisibleToReaders(t *testing.T) {
	t.Parallel()
	o := connectOffices(t, startCluster(t, harness.Options{}), "site")
	path := o.directory + "Plan.dwg"
	o.alice.writeText(path, "first")
	o.WaitCommitted()
	require.Equal(t, "first", o.bob.readText(path))
	require.Equal(t, []string{"site"}, o.bob.listNames(""))
	require.Equal(t, "Version 1\r\n", o.bob.readText(path+":version"))

	o.Cut(1)
	harness.WaitUntil(t, "the status file appears", func() bool { return slices.Contains(o.bob.listNames(""), overlay.StatusFileName) })
	require.Contains(t, o.bob.readText(overlay.StatusFileName), "Files may be stale")
	o.alice.writeText(path, "second")
	require.Equal(t, "first", o.bob.readText(path))
	harness.WaitUntil(t, "the version is labeled", func() bool { return strings.HasPrefix(o.bob.readText(path+":version"), "Version 1\r\nIt may be stale") })

	o.Heal(1)
	o.WaitCommitted()
	require.Equal(t, "second", o.bob.readText(path))
	harness.WaitUntil(t, "the labels disappear", func() bool {
		return len(o.bob.listNames("")) == 1 && o.bob.readText(path+":version") == "Version 2\r\n"
	})
}

// TestHandOffDoesNotStallConnection expects other requests to complete during a hand-off of 8 seconds.
func TestHandOffDoesNotStallConnection(t *testing.T) {
	t.Parallel()
	const size = 10 << 20
	o := connectOffices(t, startCluster(t, harness.Options{LinkRate: "10Mbit"}), "site")
	path, other := o.directory+"Plan.dwg", o.directory+"other.txt"
	o.alice.writeText(path, "original")
	o.alice.writeText(other, "text")
	o.WaitCommitted()
	require.Equal(t, "text", o.bob.readText(other))
	o.alice.writeText(path, generateContent("alice", size))

	start := time.Now()
	file, delays := o.bob.openBesideEchoes(path)
	longestDelay := slices.Max(delays)
	t.Logf("the open took %s, and delayed another request by at most %s", time.Since(start), longestDelay)
	require.Less(t, longestDelay, time.Since(start)/2)
	text, err := io.ReadAll(file)
	require.NoError(t, err)
	require.Equal(t, "alice", identifyContent(string(text), size))
}
