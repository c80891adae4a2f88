package vfs_test

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/edge/content"
	"leasefs/internal/testing/edgetest"
)

func (o *office) recordPrefetches() *edgetest.PrefetchRecorder {
	recorder := edgetest.NewPrefetchRecorder(o.testCluster.Blobs)
	o.Content = recorder
	o.restart()
	o.testCluster.waitUntilConverged()
	return recorder
}

// createFiles creates files whose texts are their paths, with their directories.
func (u user) createFiles(paths ...string) {
	for _, filePath := range paths {
		directory := ""
		for name := range strings.SplitSeq(path.Dir(filePath), "/") {
			directory = path.Join(directory, name)
			if _, err := u.lookup(directory); err != nil {
				u.mkdir(directory)
			}
		}
		u.write(filePath, filePath)
	}
}

func formatPaths(format string, count int) (paths []string) {
	for index := range count {
		paths = append(paths, fmt.Sprintf(format, index))
	}
	return paths
}

func TestProjectIsFetchedWhenIdleAndAfterRestart(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		project := []string{"bridge/civil/a.dwg", "bridge/civil/b.dwg", "bridge/steel/a.dwg", "bridge/survey/north/a.dwg"}
		f.leeds.as(1).createFiles(append([]string{"tower/civil/a.dwg", "bridge/civil/a.bak"}, project...)...)
		f.waitUntilConverged()
		recorder := f.perth.recordPrefetches()
		f.perth.as(1).read("bridge/civil/a.dwg")
		f.perth.as(2).read("bridge/steel/a.dwg")
		f.world.Sleep(10 * time.Second)
		require.ElementsMatch(t, project, recorder.Texts[content.UrgencyIdle])

		clear(recorder.Texts)
		f.leeds.as(1).createFiles("bridge/survey/north/b.dwg", "tower/civil/b.dwg")
		f.world.Sleep(5 * time.Minute)
		require.Equal(t, []string{"bridge/survey/north/b.dwg"}, recorder.Texts[content.UrgencyIdle])

		f.perth.Process.Kill()
		f.leeds.as(1).createFiles("bridge/survey/south/c.dwg")
		recorder.Err = errors.New("the download failed")
		f.perth.restart()
		f.world.Sleep(30 * time.Second)
		recorder.Err = nil
		f.world.Sleep(2 * time.Minute)
		require.Contains(t, recorder.Texts[content.UrgencyIdle], "bridge/survey/south/c.dwg")
	})
}

func TestPollingProgramDoesNotPreventSweep(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.as(1).createFiles(append(formatPaths("p/%d.dwg", 49), "p/a.dwg")...)
		f.waitUntilConverged()
		recorder := f.perth.recordPrefetches()
		for _, expectedCount := range []int{0, 50} {
			for range 40 {
				f.perth.as(1).read("p/a.dwg")
				f.world.Sleep(time.Second)
			}
			require.Len(t, recorder.Texts[content.UrgencyIdle], expectedCount)
		}
	})
}

func TestLikelyFilesAreFetchedWhileUsersWork(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		small, large := formatPaths("small/%d.dwg", 10), formatPaths("large/%d.dwg", 100)
		f.leeds.as(1).createFiles(slices.Concat(small, large)...)
		f.waitUntilConverged()
		recorder := f.perth.recordPrefetches()
		for range 5 {
			f.perth.as(1).read(small[0])
			f.perth.as(2).read(large[0])
			f.world.Sleep(time.Second)
		}
		require.ElementsMatch(t, small, recorder.Texts[content.UrgencyIdle])
		f.world.Sleep(10 * time.Second)
		require.ElementsMatch(t, slices.Concat(small, large), recorder.Texts[content.UrgencyIdle])
	})
}

func TestUnreadFetchesAreLimitedWhileUsersWork(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		paths := formatPaths("p/%d.dwg", 8)
		f.leeds.as(1).mkdir("p")
		for _, filePath := range paths {
			f.leeds.as(1).write(filePath, filePath+strings.Repeat(" ", 1_000_000))
		}
		f.waitUntilConverged()
		recorder := f.perth.recordPrefetches()
		f.perth.as(1).read(paths[0])
		f.world.Sleep(30 * time.Second)
		require.Len(t, recorder.Texts[content.UrgencyIdle], 4)
		f.world.Sleep(2 * time.Minute)
		require.Len(t, recorder.Texts[content.UrgencyIdle], len(paths))
	})
}

func TestProjectSweepOfFullCacheStopsAtAllowance(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		paths := formatPaths("p/%04d.dwg", 30) // 10 bytes each
		f.leeds.as(1).createFiles(paths...)
		f.waitUntilConverged()
		recorder := f.perth.recordPrefetches()
		recorder.CapacityBytes, recorder.FreeBytes = 800, 0
		f.perth.as(1).read(paths[0])
		f.world.Sleep(3 * time.Minute)
		require.Len(t, recorder.Texts[content.UrgencyIdle], 10)
		f.perth.restart()
		f.world.Sleep(3 * time.Minute)
		require.Len(t, recorder.Texts[content.UrgencyIdle], 10)
	})
}
