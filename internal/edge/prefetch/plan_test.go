package prefetch

import (
	"fmt"
	"math"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// testOffice uses the path of a directory as its ID.
type testOffice struct {
	*Interests
	entries    map[string][]*api.Entry
	now        time.Duration
	isCreating bool
}

// newTestOffice returns projectCount projects of 4 directories with 10 files of 100 bytes, and 10 times as many in an archive.
func newTestOffice(projectCount int) *testOffice {
	o := &testOffice{Interests: NewInterests(Snapshot{}), entries: map[string][]*api.Entry{}, now: 1000 * time.Hour}
	for index := range 400 * projectCount {
		if o.addFile(formatPath("archive", index)); index < 40*projectCount {
			o.addFile(formatPath("projects", index))
		}
	}
	return o
}

func formatPath(top string, index int) string {
	return fmt.Sprintf("/%s/%d/%d/%d.dwg", top, index/40, index/10%4, index%10)
}

func parseKey(filePath string) namespace.Key {
	return namespace.Key{DirectoryID: path.Dir(filePath), Name: path.Base(filePath)}
}

func (o *testOffice) addFile(filePath string) {
	inode := &api.Inode{Kind: api.Kind_KIND_FILE, Content: &api.Content{Size: 100}}
	for isNew := true; isNew && filePath != "/"; filePath = path.Dir(filePath) {
		key := parseKey(filePath)
		isNew = o.entries[key.DirectoryID] == nil
		o.entries[key.DirectoryID] = append(o.entries[key.DirectoryID], &api.Entry{Key: key.Encode(), Inode: inode})
		inode = &api.Inode{Kind: api.Kind_KIND_DIRECTORY, FileId: key.DirectoryID}
	}
}

func (o *testOffice) openAfter(delay time.Duration, uid uint32, filePath string) {
	o.now += delay
	o.NoteOpen(Open{Key: parseKey(filePath), UID: uid, IsWrite: o.isCreating, IsWriteOnly: o.isCreating, StartTime: o.now, Time: o.now, WallTime: int64(o.now)}, func() (ancestorIDs []string) {
		for directory := path.Dir(filePath); directory != "/"; directory = path.Dir(directory) {
			ancestorIDs = append(ancestorIDs, path.Dir(directory))
		}
		return ancestorIDs
	})
}

func (o *testOffice) computePlan(budgetBytes uint64) Plan {
	return o.Snapshot().ComputePlan(func(directoryID string) Listing { return NewListing(o.entries[directoryID]) }, budgetBytes, int64(o.now))
}

func (o *testOffice) countFilesByProject() map[string]int {
	counts := map[string]int{}
	for _, file := range o.computePlan(math.MaxUint64).Files {
		counts[strings.TrimPrefix(path.Dir(file.Key.DirectoryID), "/")]++
	}
	return counts
}

func TestPlanHasWholeProjectsAndNotTheirSiblings(t *testing.T) {
	o := newTestOffice(50)
	for _, filePath := range []string{"/projects/1/0/0.dwg", "/projects/1/2/5.dwg", "/projects/7/1/0.dwg", "/projects/7/3/0.dwg", "/archive/9/0/0.dwg"} {
		o.openAfter(time.Minute, 1, filePath)
	}
	require.Equal(t, map[string]int{"projects/1": 40, "projects/7": 40, "archive/9": 10}, o.countFilesByProject())
	o.now += 60 * 24 * time.Hour
	require.Empty(t, o.countFilesByProject())
}

func TestBusyProjectsPredictNoOthers(t *testing.T) {
	o := newTestOffice(12)
	for index := range 6 * 40 {
		o.openAfter(time.Minute, 1, formatPath("projects", index))
	}
	require.Len(t, o.countFilesByProject(), 6)
}

func TestCreatingFilesPredictsNoOpens(t *testing.T) {
	o := newTestOffice(6)
	o.isCreating = true
	for index := range 3 * 40 {
		o.openAfter(time.Second, 1, formatPath("projects", index))
	}
	require.Empty(t, o.countFilesByProject())
	require.True(t, o.IsUsed("/projects/2/3", int64(o.now+7*24*time.Hour)))
}

func TestPlanKeepsMostLikelyFilesWithinBudget(t *testing.T) {
	o := newTestOffice(50)
	o.entries["/projects/2/0"][7].Inode.ModifyTime = int64(o.now)
	for index := range 9 {
		o.openAfter(time.Minute, 1, "/projects/1/0/0.dwg") // counts once
		o.openAfter(time.Minute, 1, fmt.Sprintf("/projects/2/0/%d.dwg", index%3))
	}
	files := o.computePlan(1050).Files
	require.Len(t, files, 10)
	require.Equal(t, "7.dwg", files[0].Key.Name)
	for _, file := range files {
		require.Equal(t, "/projects/2/0", file.Key.DirectoryID)
	}
}

func TestScanLeavesNoInterest(t *testing.T) {
	for _, scan := range []struct {
		gap       time.Duration
		fileCount int
	}{{time.Millisecond, 200}, {time.Millisecond, 20_000}, {5 * time.Second, 20_000}} {
		o := newTestOffice(50)
		o.openAfter(0, 1, formatPath("archive", 5))
		for index := range scan.fileCount {
			o.openAfter(scan.gap, 2, formatPath("archive", index))
		}
		require.Equal(t, map[string]int{"archive/0": 10}, o.countFilesByProject(), "%+v", scan)
		require.Len(t, o.Snapshot(), 1)
	}
}

func TestInterestsAreBounded(t *testing.T) {
	o := newTestOffice(0)
	for index := range 3 * maxDirectoryCount {
		o.openAfter(time.Second, uint32(index), fmt.Sprintf("/%d/a.dwg", index))
	}
	require.LessOrEqual(t, len(o.Snapshot()), maxDirectoryCount)
	require.LessOrEqual(t, len(o.users), maxUserCount)
	require.True(t, o.IsUsed(fmt.Sprintf("/%d", 3*maxDirectoryCount-1), int64(o.now)))
}
