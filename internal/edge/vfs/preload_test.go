package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/replica"
)

// slowDisk is a store in which each scan, and the first read of each key, takes a millisecond.
type slowDisk struct {
	*office
	isCached    map[string]bool // nil while the file system starts
	lockedReads []string
}

func (o *office) restartWithSlowDisk() *slowDisk {
	disk := &slowDisk{office: o}
	o.restartWith(disk)
	o.testCluster.waitUntilConverged()
	disk.isCached = map[string]bool{}
	return disk
}

func (d *slowDisk) read(key string) {
	if d.isCached == nil {
		return
	}
	if d.isCached[key] = true; d.IsLocked() {
		d.lockedReads = append(d.lockedReads, key)
	} else {
		d.testCluster.world.Sleep(time.Millisecond)
	}
}

func (d *slowDisk) Get(key string) (replica.Record, bool) {
	if !d.isCached[key] {
		d.read(key)
	}
	return d.office.Get(key)
}

func (d *slowDisk) Scan(start, end string, visit func(replica.Record) bool) {
	d.read(start)
	d.office.Scan(start, end, visit)
}

func (d *slowDisk) Apply(records ...replica.Record) uint64 {
	for _, record := range records {
		if d.isCached != nil {
			d.isCached[record.Key] = true
		}
	}
	return d.office.Apply(records...)
}

func TestFileOperationsReadNoDiskUnderTheMutex(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.as(1).mkdir("project")
		f.leeds.as(1).write("project/plan.dwg", "one")
		f.waitUntilConverged()
		disk := f.perth.restartWithSlowDisk()
		require.Equal(t, map[string]string{"project/plan.dwg": "one"}, f.perth.as(2).readTree(""))
		f.perth.as(2).saveLikeAutoCAD("project/plan", "two")
		f.leeds.as(1).write("project/other.dwg", "three")
		f.waitUntilConverged()
		f.perth.as(2).unlink("project/other.dwg")
		f.waitUntilConverged()
		require.NotEmpty(t, disk.isCached)
		require.Empty(t, disk.lockedReads)
	})
}

func TestPinsAndTheCatalogFillReadNoDiskUnderTheMutex(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.as(1).mkdir("project")
		f.leeds.as(1).write("project/plan.dwg", "one")
		f.waitUntilConverged()
		disk := f.perth.restartWithSlowDisk()
		require.NoError(t, f.perth.fs.PinDirectory(filesystem.Caller{}, filesystem.RootNode))
		f.leeds.as(1).mkdir("project/site")
		f.leeds.as(1).write("project/site/survey.dwg", "two")
		f.waitUntilConverged()
		f.world.Sleep(10 * time.Second)
		f.leeds.as(1).write("project/other.dwg", "three")
		f.waitUntilConverged()
		pins, _, err := f.perth.fs.ListPins()
		require.NoError(t, err)
		require.EqualValues(t, 3, pins[0].FileCount)
		require.Empty(t, disk.lockedReads)
	})
}

func TestCallsOnANodeWhoseEntryWasEvictedReadNoDiskUnderTheMutex(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.as(1).write("plan.dwg", "one")
		f.waitUntilConverged()
		disk := f.perth.restartWithSlowDisk()
		fs, caller := f.perth.fs, filesystem.Caller{UID: 2}
		plan, err := fs.Lookup(caller, filesystem.RootNode, "plan.dwg")
		require.NoError(t, err)
		evictEntries := func() {
			disk.isCached = nil
			for index := range 5000 {
				_, err := fs.Lookup(caller, filesystem.RootNode, fmt.Sprint(index))
				require.ErrorIs(t, err, filesystem.ErrNotFound)
			}
			disk.isCached = map[string]bool{}
		}
		evictEntries()
		_, err = fs.GetAttributes(plan.Node)
		require.NoError(t, err)
		evictEntries()
		opened, err := fs.Open(caller, plan.Node, filesystem.OpenFlags{})
		require.NoError(t, err)
		fs.Release(opened.Handle)
		require.NotEmpty(t, disk.isCached)
		require.Empty(t, disk.lockedReads)
	})
}

func TestDirectoryLeaseCoversALargeBacklogGradually(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		const fileCount = 2000
		first, second, expected := f.startOutage(), f.perth.as(2), map[string]string{"plan.dwg": "base"}
		first.mkdir("work")
		for index := range fileCount {
			path := fmt.Sprintf("work/%04d", index)
			expected[path] = "saved"
			first.write(path, "saved")
		}
		f.world.Sleep(5 * time.Second)
		f.leeds.IsCut = false
		for _, err := second.lookup("work"); err != nil; _, err = second.lookup("work") {
			f.world.Sleep(10 * time.Millisecond)
		}
		require.Less(t, f.leeds.fs.GetSummary().LeaseCount, fileCount)
		_, err := second.tryCreateExclusively("work/1999")
		require.ErrorIs(t, err, filesystem.ErrExists, "the recall of an uncovered name must commit its save first")
		f.requireTree(expected)
	})
}
