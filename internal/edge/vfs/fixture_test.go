package vfs_test

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namepattern"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/replica/replicatest"
	"leasefs/internal/edge/vfs"
	"leasefs/internal/hub"
	"leasefs/internal/storage/kv/memkv"
	"leasefs/internal/testing/sim/simsched"
)

const (
	roundTrip = 100 * time.Millisecond
	leaseTerm = 60 * time.Second
	// regrantWait exceeds the hub's wait for leaseTerm.
	regrantWait = 80 * time.Second
)

// testCluster is two offices and a one-node hub in virtual time. Its pairs never fail.
type testCluster struct {
	testing.TB
	world        *simsched.World
	hub          *hub.Node
	hubConfig    hub.Config
	blobs        blobStore
	leeds, perth *office
}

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
		f := &testCluster{TB: t, world: world, hubConfig: config, blobs: blobStore{}}
		f.startEmptyHub()
		world.Sleep(10 * time.Second)
		f.leeds, f.perth = f.newOffice("leeds"), f.newOffice("perth")
		world.Sleep(2 * time.Second)
		scenario(f)
	})
}

func (f *testCluster) startEmptyHub() {
	config := f.hubConfig
	config.Node, config.Nodes, config.ShardCount = "hub0", []string{"hub0"}, 4
	if config.Store, config.Logger = memkv.New(nil), slog.New(slog.DiscardHandler); config.Scheduler == nil {
		config.Scheduler = f.world.Root()
	}
	var err error
	f.hub, err = hub.NewNode(config)
	require.NoError(f, err)
}

// waitUntilConverged waits until the connected offices have committed their saves and seen each other's.
func (f *testCluster) waitUntilConverged() {
	f.Helper()
	f.world.Sleep(2 * time.Second)
	for _, wait := range []func(*vfs.FileSystem, time.Duration) error{(*vfs.FileSystem).WaitCommitted, (*vfs.FileSystem).WaitCurrent} {
		for _, o := range []*office{f.leeds, f.perth} {
			if !o.isCut {
				require.NoError(f, wait(o.fs, 30*time.Second))
			}
		}
	}
}

func (f *testCluster) measure(action func()) time.Duration {
	start := f.world.Now()
	action()
	return f.world.Now() - start
}

type office struct {
	testCluster *testCluster
	name        string
	replicatest.Store
	machine      *simsched.Machine
	process      *simsched.Process
	fs           *vfs.FileSystem
	isCut        bool
	durableErr   error         // of WaitDurable
	durableDelay time.Duration // of the next WaitDurable
	pairState    replica.State
	endedClients []filesystem.ClientID
	// hasStandbyRebooted leaves the standby without a clock reading from the last renewal.
	hasStandbyRebooted bool
	standbyClock       replica.ClockReading
	content            content.Store // nil selects the testCluster's
	// delayResponse, if set, returns an extra delay for the response to a request.
	delayResponse func(*api.HubRequest) time.Duration
	delayRequest  func(*api.HubRequest) time.Duration // likewise, before the hub gets the request
	patterns      *namepattern.Patterns
}

func (f *testCluster) newOffice(name string) *office {
	created := &office{testCluster: f, name: name, machine: f.world.NewMachine(name), pairState: replica.State{Mode: replica.ModePaired, Epoch: 1}}
	created.patterns = namepattern.NewDefaultPatterns()
	created.restart()
	return created
}

// restart kills the file system and recovers it from its records.
func (o *office) restart() { o.restartWith(o) }

func (o *office) restartWith(primaryTerm replica.PrimaryTerm) {
	if o.process != nil {
		o.process.Kill()
		o.testCluster.world.Sleep(time.Millisecond)
	}
	o.process = o.machine.StartProcess()
	var err error
	o.fs, err = vfs.New(vfs.Config{
		Office: o.name, Machine: o.name, Scheduler: o.process, Hub: o, PrimaryTerm: primaryTerm, Content: cmp.Or[content.Store](o.content, o.testCluster.blobs),
		Patterns: o.patterns, GetUserName: getUserName, IsClientRunning: func(client filesystem.ClientID) bool { return !slices.Contains(o.endedClients, client) },
	})
	require.NoError(o.testCluster, err)
}

// callHub runs the hub in a task of its own, which survives the death of the caller's process.
func (f *testCluster) callHub(officeName string, request *api.HubRequest) (response *api.HubResponse) {
	var mutex sync.Mutex
	answered := f.world.Root().NewCond(&mutex)
	f.world.Root().Go(func() {
		response = f.hub.Handle(officeName, request)
		answered.Broadcast()
	})
	mutex.Lock()
	defer mutex.Unlock()
	answered.Wait()
	return response
}

func (o *office) Call(request *api.HubRequest, timeout time.Duration) (*api.HubResponse, error) {
	world, deadline := o.testCluster.world, o.testCluster.world.Now()+timeout
	if o.delayRequest != nil {
		world.Sleep(o.delayRequest(request))
	}
	if world.Sleep(roundTrip / 2); !o.isCut {
		response := o.testCluster.callHub(o.name, request)
		if o.delayResponse != nil {
			world.Sleep(o.delayResponse(request))
		}
		if world.Sleep(roundTrip / 2); !o.isCut && world.Now() < deadline {
			return response, nil
		}
	}
	world.Sleep(min(deadline-world.Now(), time.Second))
	return nil, errors.New("timeout")
}

func (o *office) LeaseSessionID() string                 { return o.name }
func (o *office) State() replica.State                   { return o.pairState }
func (*office) ReplicateDraft(*api.Draft) error          { return nil }
func (o *office) ReadStandbyClock() replica.ClockReading { return o.standbyClock }

func (o *office) IsTermConfirmed(replica.ClockReading, time.Duration) bool {
	return !o.hasStandbyRebooted
}

func (o *office) Confirm(_ replica.ClockReading, term time.Duration) error {
	if term != 0 && o.hasStandbyRebooted {
		return replica.ErrTermExpired
	}
	return nil
}

func (o *office) WaitDurable(uint64) error {
	if delay := o.durableDelay; delay > 0 {
		o.durableDelay = 0
		o.testCluster.world.Sleep(delay)
	}
	return o.durableErr
}

// blobStore is a content.Store that all machines share, with one chunk per file.
type blobStore map[string][]byte

type blobFile struct {
	store blobStore
	data  []byte
}

func (s blobStore) Open(draft *api.Draft) content.File {
	file := &blobFile{store: s}
	for _, chunk := range draft.GetBase().GetChunks() {
		file.data = slices.Clone(s[string(chunk.GetHash())])
	}
	return file
}

func (blobStore) Retain(*api.Draft)  {}
func (blobStore) Release(*api.Draft) {}
func (blobStore) Prefetch(*api.Content, content.Urgency) content.Fetch {
	return content.FinishedFetch{}
}
func (blobStore) GetUsage() (total, free uint64) { return 1 << 40, 1 << 40 }
func (blobStore) Upload(draft *api.Draft, _ *content.Transfer) (*api.Content, error) {
	return draft.GetBase(), nil
}

func (f *blobFile) Size() uint64 { return uint64(len(f.data)) }
func (*blobFile) Close()         {}
func (f *blobFile) Truncate(size uint64) {
	f.data = append(f.data, make([]byte, size)...)[:size]
}

func (f *blobFile) ZeroRange(start, end uint64) {
	clear(f.data[min(start, f.Size()):min(end, f.Size())])
}

// unreadableText is content whose download fails with errUnreadable.
const unreadableText = "unreadable"

var errUnreadable = errors.New("download failed")

func (f *blobFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if string(f.data) == unreadableText {
		return 0, errUnreadable
	}
	return copy(buffer, f.data[offset:]), io.EOF
}

func (f *blobFile) WriteAt(data []byte, offset int64) (int, error) {
	f.Truncate(max(f.Size(), uint64(offset)+uint64(len(data))))
	return copy(f.data[offset:], data), nil
}

func (f *blobFile) Snapshot() *api.Draft {
	base := &api.Content{Size: f.Size()}
	if hash := sha256.Sum256(f.data); f.Size() > 0 {
		f.store[string(hash[:])] = slices.Clone(f.data)
		base.Chunks = []*api.ChunkRef{{Hash: hash[:], Length: f.Size(), PackId: strings.Repeat("0", 26)}}
	}
	draft := content.NewDraft(base)
	draft.LineageId = string(f.data)
	return draft
}

// user makes the calls that the kernel would.
type user struct {
	*office
	caller filesystem.Caller
}

func (o *office) as(uid uint32) user {
	return user{o, filesystem.Caller{UID: uid, Client: filesystem.ClientID(uid)}}
}

func (u user) resolveParent(path string) (parent filesystem.NodeID, name string) {
	parent = filesystem.RootNode
	components := strings.Split(path, "/")
	for _, component := range components[:len(components)-1] {
		attributes, err := u.fs.Lookup(u.caller, parent, component)
		require.NoError(u.testCluster, err, path)
		parent = attributes.Node
	}
	return parent, components[len(components)-1]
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

// tryOpen creates a missing file if flags.Write is set, and walks the path again after ErrStale.
func (u user) tryOpen(path string, flags filesystem.OpenFlags) (handle filesystem.HandleID, err error) {
	for range 2 {
		var attributes filesystem.Attributes
		var result filesystem.OpenResult
		if attributes, err = u.lookup(path); err == nil {
			result, err = u.fs.Open(u.caller, attributes.Node, flags)
		} else if errors.Is(err, filesystem.ErrNotFound) && flags.Write {
			parent, name := u.resolveParent(path)
			_, result, err = u.fs.Create(u.caller, parent, name, 0o644, flags)
		}
		if !errors.Is(err, filesystem.ErrStale) {
			return result.Handle, err
		}
	}
	return 0, err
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
	buffer := make([]byte, 256)
	count, err := u.fs.Read(handle, buffer, 0)
	require.NoError(u.testCluster, err)
	return string(buffer[:count])
}

func (u user) read(path string) string {
	u.testCluster.Helper()
	handle, err := u.tryOpen(path, filesystem.OpenFlags{})
	require.NoError(u.testCluster, err, path)
	defer u.close(handle)
	return u.readHandle(handle)
}

func (u user) writeHandle(handle filesystem.HandleID, text string) {
	_, err := u.fs.Write(handle, []byte(text), 0)
	require.NoError(u.testCluster, err)
}

func (u user) close(handle filesystem.HandleID) {
	require.NoError(u.testCluster, u.fs.Flush(handle))
	u.fs.Release(handle)
}

func (u user) write(path, text string) {
	u.testCluster.Helper()
	handle, err := u.tryOpen(path, filesystem.OpenFlags{Write: true, Truncate: true})
	require.NoError(u.testCluster, err, path)
	u.writeHandle(handle, text)
	u.close(handle)
}

// revise loads path before it overwrites it.
func (u user) revise(path, text string) {
	u.testCluster.Helper()
	handle, _ := u.edit(path)
	u.write(path, text)
	u.close(handle)
}

func (u user) tryRename(path, newPath string) error {
	parent, name := u.resolveParent(path)
	newParent, newName := u.resolveParent(newPath)
	return u.fs.Rename(u.caller, parent, name, newParent, newName, false)
}

func (u user) rename(path, newPath string) {
	u.testCluster.Helper()
	require.NoError(u.testCluster, u.tryRename(path, newPath))
}

func (u user) unlink(path string) {
	u.testCluster.Helper()
	parent, name := u.resolveParent(path)
	require.NoError(u.testCluster, u.fs.Unlink(u.caller, parent, name))
}

func (u user) mkdir(path string) {
	u.testCluster.Helper()
	parent, name := u.resolveParent(path)
	_, err := u.fs.MakeDirectory(u.caller, parent, name, 0o755)
	require.NoError(u.testCluster, err)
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
	node := filesystem.RootNode
	if directory != "" {
		node = u.stat(strings.TrimSuffix(directory, "/")).Node
	}
	entries, err := u.fs.ReadDirectory(u.caller, node)
	require.NoError(u.testCluster, err)
	files := map[string]string{}
	for _, entry := range entries {
		if entry.Kind != api.Kind_KIND_DIRECTORY {
			key, _, _ := strings.Cut(directory+entry.Name, ", 2")
			require.NotContains(u.testCluster, files, key)
			files[key] = u.read(directory + entry.Name)
			continue
		}
		for path, text := range u.readTree(directory + entry.Name + "/") {
			files[path] = text
		}
	}
	return files
}

// requireTree checks both offices, as a user who edits nothing.
func (f *testCluster) requireTree(expected map[string]string) {
	f.Helper()
	f.waitUntilConverged()
	for _, o := range []*office{f.leeds, f.perth} {
		if !o.isCut {
			require.Equal(f, expected, o.as(99).readTree(""), o.name)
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
