// Package scale measures a real cluster with a large namespace.
package scale

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"leasefs/api"
	"leasefs/internal/central"
	"leasefs/internal/chunk"
	"leasefs/internal/config"
	"leasefs/internal/devcluster"
	"leasefs/internal/identifier"
	"leasefs/internal/namespace"
	"leasefs/test/harness"
)

const (
	filesPerDirectory     = 100
	directoriesPerProject = 100
	filesPerProject       = filesPerDirectory * directoriesPerProject
	writerCount           = 24
	meanChunkBytes        = 64 << 10
)

var (
	entryCount = flag.Int("entries", 1_000_000, "files to create, a fifth of them (at most 200,000) in one directory")
	shardCount = flag.Int("shards", 16, "shards of the hub")
)

// BenchmarkLargeNamespace creates metadata without file contents, then times first write-opens through a
// mount while a hub node restarts and while one receives snapshots.
func BenchmarkLargeNamespace(b *testing.B) {
	cluster := harness.Start(b, harness.Options{Offices: 1, Shards: *shardCount, RTT: 30 * time.Millisecond})
	hubConfig, err := config.LoadHub(cluster.Node("hub0").Config)
	require.NoError(b, err)
	store, closeStore, err := central.Dial(hubConfig)
	require.NoError(b, err)
	defer closeStore()
	require.NoError(b, store.OpenForWriting(b.Context()))
	tree := &tree{ctx: b.Context(), store: store}
	require.NoError(b, tree.addProjects(1))
	tree.measureOpens(b, cluster, "small tree", func() { time.Sleep(10 * time.Second) })

	start, wideCount := time.Now(), min(*entryCount/5, 200_000)
	var writers errgroup.Group
	writers.Go(func() error { return tree.addDirectory(namespace.RootID, "wide", wideCount) })
	require.NoError(b, tree.addProjects((*entryCount-wideCount)/filesPerProject-1))
	require.NoError(b, writers.Wait())
	fmt.Printf("created %d entries in %s\n", *entryCount, time.Since(start).Round(time.Second))
	tree.measureOpens(b, cluster, "large tree", func() { time.Sleep(15 * time.Second) })
	printUsage(b, cluster, "hub1")

	start = time.Now()
	entries, err := os.ReadDir(cluster.Path(0, "wide"))
	require.NoError(b, err)
	require.Len(b, entries, wideCount)
	fmt.Printf("listed %d entries in %s\n", wideCount, time.Since(start).Round(time.Millisecond))

	tree.measureOpens(b, cluster, "hub1 is killed and restarts", func() {
		cluster.Kill("hub1")
		cluster.StartNode("hub1")
	})
	tree.measureOpens(b, cluster, "hub2 is wiped and receives snapshots", func() {
		cluster.Kill("hub2")
		cluster.Wipe("hub2")
		go func() { _, _ = cluster.Try(devcluster.Request{Action: devcluster.ActionStart, Target: "hub2"}) }() // may time out first
		require.Eventually(b, func() bool { return cluster.Node("hub2").IsReady }, time.Hour, 200*time.Millisecond)
	})
	printUsage(b, cluster, "hub2")
}

type tree struct {
	ctx          context.Context
	store        *central.Store
	projectCount int
}

func formatFileName(index int) string { return fmt.Sprintf("S-%06d general arrangement.dwg", index) }

func (t *tree) addProjects(count int) error {
	var writers errgroup.Group
	writers.SetLimit(writerCount)
	for range count {
		projectID, err := t.makeDirectory(namespace.RootID, fmt.Sprint("project", t.projectCount))
		if err != nil {
			return err
		}
		t.projectCount++
		for index := range directoriesPerProject {
			writers.Go(func() error { return t.addDirectory(projectID, fmt.Sprint("drawings", index), filesPerDirectory) })
		}
	}
	return writers.Wait()
}

func (t *tree) makeDirectory(parentID, name string) (directoryID string, err error) {
	change := newChange(parentID, name, api.Kind_KIND_DIRECTORY)
	err = t.commit([]*central.Change{change})
	return change.Inode.GetFileId(), err
}

func (t *tree) addDirectory(parentID, name string, fileCount int) error {
	directoryID, err := t.makeDirectory(parentID, name)
	for first := 0; first < fileCount && err == nil; first += filesPerDirectory {
		changes := make([]*central.Change, min(filesPerDirectory, fileCount-first))
		for index := range changes {
			changes[index] = newChange(directoryID, formatFileName(first+index), api.Kind_KIND_FILE)
			changes[index].Inode.Content = drawContent()
		}
		err = t.commit(changes)
	}
	return err
}

func (t *tree) commit(changes []*central.Change) error {
	err := t.store.Commit(t.ctx, changes)
	for _, change := range changes {
		err = errors.Join(err, change.Err)
	}
	return err
}

func newChange(directoryID, name string, kind api.Kind) *central.Change {
	now := time.Now().UnixNano()
	return &central.Change{
		Key:   namespace.NewKey(directoryID, name),
		Inode: &api.Inode{Kind: kind, Name: name, Mode: 0o777, AccessTime: now, ModifyTime: now, ChangeTime: now, BirthTime: now},
	}
}

// drawContent returns the root of a manifest whose chunks do not exist. Sizes are log-normal with a mean of 2.4 MB.
func drawContent() *api.Content {
	const sigma, meanBytes, nodeFanOut = 1.8, 2.4e6, 63
	size := uint64(min(max(meanBytes*math.Exp(sigma*mathrand.NormFloat64()-sigma*sigma/2), 50e3), 2e9))
	content, refCount := &api.Content{Size: size}, size/meanChunkBytes+1
	for ; refCount > chunk.MaxRootChunkCount; refCount = refCount/nodeFanOut + 1 {
		content.Depth++
	}
	packID := identifier.Generate(mathrand.NewPCG(mathrand.Uint64(), 0))
	for index := range refCount {
		hash := make([]byte, 32)
		rand.Read(hash)
		content.Chunks = append(content.Chunks, &api.ChunkRef{Hash: hash, Length: size*(index+1)/refCount - size*index/refCount, PackId: packID})
	}
	return content
}

// measureOpens write-opens a random file every 50 ms while action runs. No open may fail.
func (t *tree) measureOpens(b *testing.B, cluster *harness.Cluster, description string, action func()) {
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	var opens errgroup.Group
	var mutex sync.Mutex
	var waits []time.Duration
	opens.Go(func() error {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			path := cluster.Path(0, fmt.Sprint("project", mathrand.N(t.projectCount)),
				fmt.Sprint("drawings", mathrand.N(directoriesPerProject)), formatFileName(mathrand.N(filesPerDirectory)))
			opens.Go(func() error {
				start := time.Now()
				file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
				if err != nil {
					return err
				}
				mutex.Lock()
				waits = append(waits, time.Since(start).Round(time.Millisecond))
				mutex.Unlock()
				return file.Close()
			})
		}
		return nil
	})
	start := time.Now()
	action()
	duration := time.Since(start).Round(100 * time.Millisecond)
	time.Sleep(2 * time.Second)
	cancel()
	require.NoError(b, opens.Wait(), description)
	slices.Sort(waits)
	fmt.Printf("%s (%s): %d opens, p50 %s, p99 %s, maximum %s\n",
		description, duration, len(waits), waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)-1])
}

func printUsage(b *testing.B, cluster *harness.Cluster, name string) {
	node, diskBytes := cluster.Node(name), int64(0)
	require.NoError(b, filepath.Walk(node.DataDirectory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // compactions delete files meanwhile
			diskBytes += info.Size()
		}
		return nil
	}))
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.ProcessID))
	require.NoError(b, err)
	fmt.Printf("%s: %d MB on disk, %d bytes per entry, memory %q\n",
		name, diskBytes/1e6, diskBytes/int64(*entryCount), regexp.MustCompile(`Vm(RSS|HWM):.*`).FindAll(status, -1))
}
