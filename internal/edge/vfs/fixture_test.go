package vfs_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/vfs"
	"leasefs/internal/hub"
	"leasefs/internal/testing/edgetest"
	"leasefs/internal/testing/sim/simsched"
)

const (
	roundTrip = edgetest.RoundTrip
	leaseTerm = edgetest.LeaseTerm
	// regrantWait exceeds the hub's wait for leaseTerm.
	regrantWait = 80 * time.Second
)

// testCluster, office and user add assertions to the types of package edgetest.
type testCluster struct {
	*edgetest.Cluster
	world        *simsched.World
	leeds, perth *office
}

type blobStore = edgetest.BlobStore

func runCluster(t *testing.T, scenario func(*testCluster)) {
	runClusterWithTerm(t, leaseTerm, scenario)
}

func runClusterWithTerm(t testing.TB, term time.Duration, scenario func(*testCluster)) {
	runClusterWithHub(t, hub.Config{LeaseTerm: term}, scenario)
}

func runClusterWithHub(t testing.TB, config hub.Config, scenario func(*testCluster)) {
	world := simsched.NewWorld(1)
	defer world.Close()
	world.Run(func() {
		f := &testCluster{Cluster: edgetest.StartCluster(t, world, config), world: world}
		f.leeds, f.perth = f.wrapOffice(f.Offices[0]), f.wrapOffice(f.Offices[1])
		scenario(f)
	})
}

func (f *testCluster) waitUntilConverged() {
	f.Helper()
	require.NoError(f, f.WaitUntilConverged(f.leeds.Office, f.perth.Office))
}

func (f *testCluster) measure(action func()) time.Duration {
	start := f.world.Now()
	action()
	return f.world.Now() - start
}

type office struct {
	*edgetest.Office
	testCluster *testCluster
	fs          *vfs.FileSystem
}

func (f *testCluster) wrapOffice(wrapped *edgetest.Office) *office {
	return &office{Office: wrapped, testCluster: f, fs: wrapped.FileSystem}
}

func (f *testCluster) newOffice(name string) *office { return f.wrapOffice(f.StartOffice(name)) }

// restart kills the file system and recovers it from its records.
func (o *office) restart() { o.restartWith(o) }

func (o *office) restartWith(primaryTerm replica.PrimaryTerm) {
	o.Restart(primaryTerm)
	o.fs = o.FileSystem
}

// user makes the calls that the kernel would.
type user struct {
	*office
	caller filesystem.Caller
}

func (o *office) as(uid uint32) user {
	return user{o, filesystem.Caller{UID: uid, Client: filesystem.ClientID(uid)}}
}

func (u user) getClient() edgetest.Client { return edgetest.Client{Office: u.Office, Caller: u.caller} }

func (u user) resolveParent(path string) (parent filesystem.NodeID, name string) {
	parent, name, err := u.getClient().ResolveParent(path)
	require.NoError(u.testCluster, err, path)
	return parent, name
}

func (u user) lookup(path string) (filesystem.Attributes, error) {
	parent, name := u.resolveParent(path)
	return u.fs.Lookup(u.caller, parent, name)
}

func (u user) stat(path string) filesystem.Attributes {
	u.testCluster.Helper()
	attributes, err := u.lookup(path)
	require.NoError(u.testCluster, err, path)
	return attributes
}

func (u user) tryOpen(path string, flags filesystem.OpenFlags) (filesystem.HandleID, error) {
	return u.getClient().Open(path, flags)
}

var forWriting = filesystem.OpenFlags{Write: true}

// edit opens path for writing and reads it, as an application does.
func (u user) edit(path string) (handle filesystem.HandleID, text string) {
	u.testCluster.Helper()
	handle, err := u.tryOpen(path, forWriting)
	require.NoError(u.testCluster, err, path)
	return handle, u.readHandle(handle)
}

func (u user) readHandle(handle filesystem.HandleID) string {
	text, err := u.ReadHandle(handle)
	require.NoError(u.testCluster, err)
	return text
}

func (u user) read(path string) string {
	u.testCluster.Helper()
	text, err := u.getClient().ReadFile(path)
	require.NoError(u.testCluster, err, path)
	return text
}

func (u user) writeHandle(handle filesystem.HandleID, text string) {
	_, err := u.fs.Write(handle, []byte(text), 0)
	require.NoError(u.testCluster, err)
}

func (u user) close(handle filesystem.HandleID) {
	require.NoError(u.testCluster, u.CloseHandle(handle))
}

func (u user) write(path, text string) {
	u.testCluster.Helper()
	require.NoError(u.testCluster, u.getClient().WriteFile(path, text), path)
}

// revise loads path before it overwrites it.
func (u user) revise(path, text string) {
	u.testCluster.Helper()
	handle, _ := u.edit(path)
	u.write(path, text)
	u.close(handle)
}

func (u user) tryRename(path, newPath string) error {
	return u.getClient().Rename(path, newPath)
}

func (u user) rename(path, newPath string) {
	u.testCluster.Helper()
	require.NoError(u.testCluster, u.tryRename(path, newPath))
}

func (u user) unlink(path string) {
	u.testCluster.Helper()
	require.NoError(u.testCluster, u.getClient().Unlink(path))
}

func (u user) mkdir(path string) {
	u.testCluster.Helper()
	require.NoError(u.testCluster, u.getClient().MakeDirectory(path))
}

// saveLikeAutoCAD replaces stem.dwg through a temporary file and a backup.
func (u user) saveLikeAutoCAD(stem, text string) {
	u.testCluster.Helper()
	u.write(stem+"-sav.tmp", text)
	if _, err := u.lookup(stem + ".bak"); err == nil {
		u.unlink(stem + ".bak")
	}
	u.rename(stem+".dwg", stem+".bak")
	u.rename(stem+"-sav.tmp", stem+".dwg")
}

// readTree returns the contents of the files below directory. A conflict copy's key ends before its time.
func (u user) readTree(directory string) map[string]string {
	files := map[string]string{}
	require.NoError(u.testCluster, u.getClient().WalkTree(directory, func(path string, isDirectory bool) {
		if !isDirectory {
			key, _, _ := strings.Cut(path, ", 2")
			require.NotContains(u.testCluster, files, key)
			files[key] = u.read(path)
		}
	}))
	return files
}

// requireTree checks both offices, as a user who edits nothing.
func (f *testCluster) requireTree(expected map[string]string) {
	f.Helper()
	f.waitUntilConverged()
	for _, o := range []*office{f.leeds, f.perth} {
		if !o.IsCut {
			require.Equal(f, expected, o.as(99).readTree(""), o.Name)
		}
	}
}

func (f *testCluster) requireRefusal(err error, officeName string) *api.Refusal {
	f.Helper()
	busy, isBusy := errors.AsType[*filesystem.BusyError](err)
	require.True(f, isBusy, "expected a refusal, got %v", err)
	require.Equal(f, officeName, busy.Refusal.GetUser().GetOffice())
	return busy.Refusal
}
