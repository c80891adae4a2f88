package e2e

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"leasefs/internal/admin"
	"leasefs/internal/dev/devcluster"
	"leasefs/internal/dev/editor"
	"leasefs/test/harness"
)

// shortTerm is the lease term of the tests that wait for expiry.
const shortTerm = 6 * time.Second

// The users. They differ only when the tests run as root.
const (
	alice = 61001
	bob   = 61002
	carol = 61003
)

// fixture is a cluster with the steps that the tests share. Offices are given by index.
type fixture struct {
	*harness.Cluster
	t *testing.T
}

func startCluster(t *testing.T, options harness.Options) *fixture {
	t.Parallel()
	return &fixture{harness.Start(t, options), t}
}

func requireRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
}

func generateContent(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func describeContent(data []byte) string {
	return fmt.Sprintf("%d bytes, SHA-256 %.8x", len(data), sha256.Sum256(data))
}

// saveFile is os.WriteFile with an fsync, which publishes the version. A close alone publishes only when the
// last descriptor is gone, and a child process of a parallel test holds one until its exec has finished.
func saveFile(path string, data []byte) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// writeFile saves new content under name, creating its directories, for every user to edit.
func (f *fixture) writeFile(office int, name string, size int) []byte {
	f.t.Helper()
	f.makeDirectory(office, filepath.Dir(name))
	data := generateContent(size)
	require.NoError(f.t, saveFile(f.Path(office, name), data))
	require.NoError(f.t, os.Chmod(f.Path(office, name), 0o666))
	return data
}

func (f *fixture) makeDirectory(office int, name string) {
	f.t.Helper()
	if _, err := os.Stat(f.Path(office, name)); name != "." && errors.Is(err, fs.ErrNotExist) {
		f.makeDirectory(office, filepath.Dir(name))
		require.NoError(f.t, os.Mkdir(f.Path(office, name), 0o777))
		require.NoError(f.t, os.Chmod(f.Path(office, name), 0o777))
	}
}

// createDocument commits a file, and has both offices cache it and its directory.
func (f *fixture) createDocument(name string) []byte {
	f.t.Helper()
	openFileCount := f.getEdgeStatus(0).OpenFileCount
	data := f.writeFile(0, name, 200_000)
	f.waitForRelease(0, openFileCount)
	f.WaitCommitted()
	for office := range 2 {
		f.listNames(office, filepath.Dir(name))
		f.requireContent(office, name, data)
	}
	return data
}

func (f *fixture) requireContent(office int, name string, expected []byte) {
	f.t.Helper()
	actual, err := os.ReadFile(f.Path(office, name))
	require.NoError(f.t, err)
	require.Equal(f.t, describeContent(expected), describeContent(actual), "%s in office%d", name, office)
}

// waitForContent tolerates errors and other versions until the office serves expected.
func (f *fixture) waitForContent(office int, name string, expected []byte) {
	f.t.Helper()
	harness.WaitUntil(f.t, fmt.Sprintf("office%d serves the expected %s", office, name), func() bool {
		actual, err := os.ReadFile(f.Path(office, name))
		return err == nil && slices.Equal(expected, actual)
	})
}

func (f *fixture) tryOpen(office int, name string, style editor.Style, uid int) (*editor.Document, error) {
	document, err := editor.Open(f.Path(office, name), style, uid)
	if err == nil {
		f.t.Cleanup(func() { document.Close() })
	}
	return document, err
}

// open retries until the office gets the file, and loads it. A closed file stays in use for a short delay.
func (f *fixture) open(office int, name string, style editor.Style, uid int) (document *editor.Document) {
	f.t.Helper()
	var err error
	defer func() { require.NoError(f.t, err) }()
	harness.WaitUntil(f.t, fmt.Sprintf("office%d opens %s for writing", office, name), func() bool {
		document, err = f.tryOpen(office, name, style, uid)
		return err == nil
	})
	_, err = document.Read()
	return document
}

func (f *fixture) requireRefusal(office int, name string, uid int) {
	f.t.Helper()
	_, err := f.tryOpen(office, name, editor.InPlace, uid)
	require.ErrorIs(f.t, err, unix.EACCES)
}

func (f *fixture) requireWriteProtection(office int, name string, uid int) {
	f.t.Helper()
	_, err := f.tryOpen(office, name, editor.InPlace, uid)
	require.ErrorIs(f.t, err, unix.EROFS)
}

func (f *fixture) requireDocument(document *editor.Document, expected []byte) {
	f.t.Helper()
	actual, err := document.Read()
	require.NoError(f.t, err)
	require.Equal(f.t, describeContent(expected), describeContent(actual))
}

func (f *fixture) save(document *editor.Document) []byte {
	f.t.Helper()
	data := generateContent(150_000)
	_, err := document.Save(data)
	require.NoError(f.t, err)
	return data
}

// edit opens name, checks that it holds expected, saves new content and closes it.
func (f *fixture) edit(office int, name string, uid int, expected []byte) []byte {
	f.t.Helper()
	document := f.open(office, name, editor.InPlace, uid)
	f.requireDocument(document, expected)
	data := f.save(document)
	openFileCount := f.getEdgeStatus(office).OpenFileCount
	require.NoError(f.t, document.Close())
	f.waitForRelease(office, openFileCount-1)
	return data
}

// waitForRelease waits until the filer has seen the last close of a file. That can be late, because a child
// process of a parallel test holds every descriptor until its exec has finished. A failover before then
// would keep the file locked for a whole term.
func (f *fixture) waitForRelease(office, remainingCount int) {
	f.t.Helper()
	harness.WaitUntil(f.t, fmt.Sprintf("office%d has at most %d open files", office, remainingCount), func() bool {
		return f.getEdgeStatus(office).OpenFileCount <= remainingCount
	})
}

func (f *fixture) listNames(office int, directory string) (names []string) {
	f.t.Helper()
	entries, err := os.ReadDir(f.Path(office, directory))
	require.NoError(f.t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

// listCopies returns the conflict and recovery copies that are visible in directory.
func (f *fixture) listCopies(office int, directory string) (paths []string) {
	f.t.Helper()
	for _, name := range f.listNames(office, directory) {
		if strings.Contains(name, " (") {
			paths = append(paths, filepath.Join(directory, name))
		}
	}
	return paths
}

func (f *fixture) listConflicts() []admin.Conflict {
	f.t.Helper()
	var response admin.ConflictsResponse
	harness.RunJSON(f.t, &response, "conflicts", "list", "--all", f.Path(1))
	require.Empty(f.t, response.HubError)
	return response.Conflicts
}

// requireNoConflict accepts only the listed copies of turns. A user who returns to a file lists another user's version, because a reload is no proof.
// After a takeover in the first office no read may be proof.
func (f *fixture) requireNoConflict() {
	f.t.Helper()
	require.Empty(f.t, slices.DeleteFunc(f.listConflicts(), func(conflict admin.Conflict) bool {
		if !conflict.IsListed || conflict.Cause != "unseen-head" {
			return conflict.IsResolved && conflict.Cause == "restored-backup"
		}
		var status admin.Status
		if harness.RunJSON(f.t, &status, "status", f.Path(0)); status.Edge.Epoch > 1 {
			return true
		}
		var history admin.HistoryResponse
		harness.RunJSON(f.t, &history, "history", f.Path(1, conflict.OriginalPath))
		index := slices.IndexFunc(history.Versions, func(version admin.Version) bool { return version.SaveTime.Equal(conflict.SaveTime) })
		return index > 0 && history.Versions[index-1].User != conflict.User
	}))
}

// requireConverged checks that all offices get expected under name, and that no conflict arose.
func (f *fixture) requireConverged(name string, expected []byte) {
	f.t.Helper()
	f.WaitCommitted()
	for office := range f.Status().Offices {
		f.requireContent(office, name, expected)
	}
	f.requireNoConflict()
}

func (f *fixture) getXattr(office int, name, attribute string) string {
	f.t.Helper()
	value := make([]byte, 256)
	size, err := unix.Getxattr(f.Path(office, name), attribute, value)
	require.NoError(f.t, err)
	return string(value[:size])
}

func (f *fixture) getNodeStatus(node string) *admin.Status {
	f.t.Helper()
	status, err := admin.NewClient(f.Node(node).AdminSocket).GetStatus(f.t.Context())
	require.NoError(f.t, err)
	return status
}

func (f *fixture) getEdgeStatus(office int) *admin.EdgeStatus {
	f.t.Helper()
	return f.getNodeStatus(f.Office(office).Primary).Edge
}

func (f *fixture) waitForMode(office int, mode string) {
	f.t.Helper()
	harness.WaitUntil(f.t, fmt.Sprintf("office%d is in mode %s", office, mode), func() bool { return f.Office(office).Mode == mode })
}

// waitForTerm returns once a lease that was last renewed before cutTime has expired.
func waitForTerm(cutTime time.Time) {
	time.Sleep(time.Until(cutTime.Add(shortTerm + 100*time.Millisecond)))
}

func runCommand(t *testing.T, name string, arguments ...string) {
	t.Helper()
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// snapshotDisk kills a node, copies its disk and starts it again. The result kills it and restores the copy.
func (f *fixture) snapshotDisk(node string) (restore func()) {
	f.t.Helper()
	dataDirectory, snapshot := f.Node(node).DataDirectory, filepath.Join(f.t.TempDir(), "disk")
	f.Kill(node)
	runCommand(f.t, "cp", "-a", dataDirectory, snapshot)
	f.StartNode(node)
	return func() {
		f.Wipe(node)
		runCommand(f.t, "cp", "-aT", snapshot, dataDirectory)
	}
}

// startNodes starts nodes at the same time.
func (f *fixture) startNodes(nodes ...string) {
	for _, node := range nodes {
		f.Send(devcluster.Request{Action: devcluster.ActionStart, Target: node, NoWait: true})
	}
}
