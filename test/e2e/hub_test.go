package e2e

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/admin"
	"leasefs/internal/dev/devcluster"
	"leasefs/internal/dev/editor"
	"leasefs/internal/testing/faulttest"
	"leasefs/test/harness"
)

var hubNames = []string{"hub0", "hub1", "hub2"}

func (f *fixture) findBusiestHub() string {
	name, err := faulttest.FindBusiestHub(f.t.Context(), f.Status())
	require.NoError(f.t, err)
	return name
}

func (f *fixture) waitForHub(name string) {
	f.t.Helper()
	harness.WaitUntil(f.t, name+" has caught up", func() bool { return f.Node(name).IsReady })
}

func TestLeasesMoveWithoutAHubLeader(t *testing.T) {
	t.Parallel()
	for action, undo := range map[devcluster.Action]devcluster.Action{
		devcluster.ActionKill: devcluster.ActionStart, devcluster.ActionPause: devcluster.ActionResume,
	} {
		t.Run(string(action), func(t *testing.T) {
			f := startCluster(t, harness.Options{})
			expected := f.createDocument("plan.dwg")
			f.createDocument("open.dwg")
			f.open(0, "open.dwg", editor.InPlace, alice)
			load := f.startWriter(1)
			for round, hub := range hubNames {
				f.Send(devcluster.Request{Action: action, Target: hub})
				expected = f.edit(1-round%2, "plan.dwg", bob, expected)
				f.requireRefusal(1, "open.dwg", bob)
				f.Send(devcluster.Request{Action: undo, Target: hub})
				f.waitForHub(hub)
			}
			load.stopAndVerify()
			f.requireConverged("plan.dwg", expected)
		})
	}
}

// In the end no original disk is left, so every replacement must have caught up.
func TestHubNodesWithEmptyOrOldDisksAreReplaced(t *testing.T) {
	f := startCluster(t, harness.Options{})
	expected := f.createDocument("plan.dwg")
	load := f.startWriter(0)
	for round, hub := range hubNames {
		replaceDisk := func() { f.Wipe(hub) }
		if round != 1 {
			replaceDisk = f.snapshotDisk(hub)
			f.waitForHub(hub)
		}
		expected = f.edit(1-round%2, "plan.dwg", bob, expected)
		load.waitForSaves()
		replaceDisk()
		f.StartNode(hub)
		f.waitForHub(hub)
	}
	load.stopAndVerify()
	f.requireConverged("plan.dwg", expected)
}

// hub0 and hub1 commit a save. Then hub1 loses it, and with hub2 forms a majority that has never seen it.
func TestOldHubDiskCannotOutvoteACommit(t *testing.T) {
	f := startCluster(t, harness.Options{Offices: 3})
	original := f.createDocument("plan.dwg")
	restoreOldDisk := f.snapshotDisk("hub1")
	f.waitForHub("hub1")
	f.Kill("hub2")
	saved := f.edit(1, "plan.dwg", bob, original)
	f.WaitCommitted()
	f.Kill("hub0")
	restoreOldDisk()
	f.startNodes("hub1", "hub2")
	for deadline := time.Now().Add(4 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		require.False(t, f.Node("hub1").IsReady || f.Node("hub2").IsReady)
	}
	f.StartNode("hub0")
	f.requireConverged("plan.dwg", f.edit(2, "plan.dwg", carol, saved))
}

func TestOfficesKeepSavingWhileTheWholeHubIsDown(t *testing.T) {
	f := startCluster(t, harness.Options{})
	original := f.createDocument("plan.dwg")
	saved := f.edit(1, "plan.dwg", bob, original)
	f.WaitCommitted()
	loads := []*writer{f.startWriter(0), f.startWriter(1)}
	for _, hub := range hubNames {
		f.Kill(hub)
	}
	harness.WaitUntil(t, "the office notices", func() bool { return !f.Office(1).IsConnected })
	saved = f.edit(1, "plan.dwg", bob, saved)
	f.requireWriteProtection(0, "plan.dwg", alice)
	for _, load := range loads {
		load.waitForSaves()
	}
	f.startNodes(hubNames...)
	for _, load := range loads {
		load.waitForSaves()
		load.isStopping.Store(true)
	}
	for _, load := range loads {
		load.verify()
	}
	f.requireConverged("plan.dwg", f.edit(0, "plan.dwg", alice, saved))
}

func TestAllNodesCrashAtOnce(t *testing.T) {
	f := startCluster(t, harness.Options{})
	f.createDocument("plan.dwg")
	readFence := func() uint64 {
		f.WaitCommitted()
		var history admin.HistoryResponse
		harness.RunJSON(t, &history, "history", f.Path(0, "plan.dwg"))
		return history.Versions[0].Fence
	}
	firstFence := readFence()
	require.NoError(t, os.Remove(f.Path(0, "plan.dwg")))
	load := f.startWriter(0)
	nodes := f.Status().Nodes
	for _, node := range nodes {
		f.Pause(node.Name)
	}
	for _, node := range nodes {
		f.Kill(node.Name)
	}
	for _, node := range nodes {
		f.startNodes(node.Name)
	}
	load.stopAndVerify()
	f.writeFile(1, "plan.dwg", 1000)
	require.Greater(t, readFence(), firstFence, "the fence of a recreated name")
}

func TestOfficesKeepSavingWhileTheObjectStoreIsDown(t *testing.T) {
	location, objectStore := harness.StartMinIO(t)
	f := startCluster(t, harness.Options{ObjectStore: location})
	original := f.createDocument("plan.dwg")
	require.NoError(t, objectStore.Signal(syscall.SIGSTOP))
	saved := f.edit(0, "plan.dwg", alice, original)
	load := f.startWriter(0)
	time.Sleep(3 * time.Second)
	require.Positive(t, f.getEdgeStatus(0).UncommittedCount, "nothing commits before its chunks are stored")
	f.requireContent(1, "plan.dwg", original)
	require.NoError(t, objectStore.Signal(syscall.SIGCONT))
	load.stopAndVerify()
	f.requireConverged("plan.dwg", saved)
}

// Files and directories move between eight directories, most of them on different shards, while hub nodes
// crash. The simulation interrupts each step of a move; here the crashes fall where they may.
func TestMovesAcrossShardsSurviveHubCrashes(t *testing.T) {
	const directoryCount = 8
	f := startCluster(t, harness.Options{})
	for index := range directoryCount {
		f.makeDirectory(0, fmt.Sprint(index))
	}
	file, part := f.writeFile(0, "0/plan.dwg", 1000), f.writeFile(0, "0/parts/bolt.dwg", 1000)
	f.WaitCommitted()
	var movers sync.WaitGroup
	stop, moveCounts := make(chan struct{}), map[string]*atomic.Int64{"plan.dwg": {}, "parts": {}}
	for name, moveCount := range moveCounts {
		movers.Go(func() {
			for index := 0; ; index++ {
				select {
				case <-stop:
					return
				case <-time.After(10 * time.Millisecond):
				}
				if os.Rename(f.Path(0, fmt.Sprint(index%directoryCount), name), f.Path(0, fmt.Sprint((index+1)%directoryCount), name)) == nil {
					moveCount.Add(1)
				}
			}
		})
	}
	for range 4 {
		for name, moveCount := range moveCounts {
			moveCount.Store(0)
			harness.WaitUntil(t, name+" has passed through every directory", func() bool { return moveCount.Load() >= directoryCount })
		}
		hub := f.findBusiestHub()
		f.Kill(hub)
		f.StartNode(hub)
		f.waitForHub(hub)
	}
	close(stop)
	movers.Wait()
	f.WaitCommitted()

	for office := range 2 {
		var names []string
		for index := range directoryCount {
			for _, name := range f.listNames(office, fmt.Sprint(index)) {
				if names = append(names, name); name == "parts" {
					f.requireContent(office, fmt.Sprint(index, "/parts/bolt.dwg"), part)
				} else {
					f.requireContent(office, fmt.Sprint(index, "/", name), file)
				}
			}
		}
		require.ElementsMatch(t, []string{"plan.dwg", "parts"}, names)
	}
}
