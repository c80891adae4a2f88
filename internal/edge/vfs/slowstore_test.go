package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHandOffAndDirectoryMoveFinishOnASlowStore(t *testing.T) {
	t.Parallel()
	for _, requestTime := range []time.Duration{3 * time.Second, 6 * time.Second} {
		runArchivedCluster(t, func(f archivedCluster) {
			alice, bob := f.leeds.as(1), f.perth.as(2)
			for _, path := range []string{"active", "done", "active/bridge"} {
				alice.mkdir(path)
			}
			alice.write("active/bridge/deck", "deck")
			f.waitUntilConverged()
			f.objects.Delay = func() { f.world.Sleep(requestTime / 2) }
			wait := f.startTask(func() {
				for index := range 60 {
					f.perth.as(3).write(fmt.Sprint([]string{"", "active/", "done/"}[index%3], "photo", index), "photo")
					f.world.Sleep(time.Second)
				}
			})
			f.world.Sleep(10 * time.Second)
			alice.revise("plan", "v2")
			handle, text := bob.edit("plan")
			require.Equal(t, "v2", text)
			bob.close(handle)
			t.Log("with requests of", requestTime, "the move took", f.measure(func() { alice.rename("active/bridge", "done/bridge") }))
			wait()
			require.Equal(t, "deck", bob.read("done/bridge/deck"))
		})
	}
}

func TestOfficesWorkBesideACommitThatTheArchiveLacks(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		alice.write("notes", "first")
		f.waitUntilConverged()
		f.freezeArchive()
		alice.revise("plan", "v2")
		f.world.Sleep(time.Minute)
		require.Less(t, f.measure(func() {
			require.Equal(t, "v1", bob.read("plan"))
			bob.revise("notes", "second")
			bob.write("new", "third")
			bob.mkdir("site")
			bob.write("site/new", "fourth")
		}), 10*roundTrip)
		f.perth.restart()
		f.world.Sleep(5 * time.Second)
		f.perth.as(2).revise("notes", "fifth")
		f.leeds.as(1).revise("plan", "v3")
		f.objects.OutageCount = 0
		f.waitUntilConverged()
		f.requireTree(map[string]string{"plan": "v3", "notes": "fifth", "new": "third", "site/new": "fourth"})
	})
}
