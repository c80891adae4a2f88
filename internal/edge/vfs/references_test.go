package vfs_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/content"
)

const assemblyPath = "top/main.asm"

// createAssembly returns 12 parts in two directories, which also have decoys.
func (f *testCluster) createAssembly() (parts, decoys []string) {
	parts, decoys = append(formatPaths("a/part%d.prt", 6), formatPaths("b/part%d.prt", 6)...), []string{"a/decoy.prt", "b/decoy.prt"}
	f.leeds.as(1).createFiles(slices.Concat([]string{assemblyPath}, parts, decoys)...)
	f.world.Sleep(10 * time.Second)
	return parts, decoys
}

func (u user) editAll(paths ...string) {
	var handles []filesystem.HandleID
	for _, path := range paths {
		handle, _ := u.edit(path)
		handles = append(handles, handle)
	}
	for _, handle := range handles {
		u.close(handle)
	}
}

func (o *office) recordRequests(isSelected func(*api.HubRequest) bool) *[]*api.HubRequest {
	var requests []*api.HubRequest
	o.DelayRequest = func(request *api.HubRequest) time.Duration {
		if isSelected(request) {
			requests = append(requests, request)
		}
		return 0
	}
	return &requests
}

func TestReferencesAreSharedWithoutVersionsOrLeaseMoves(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		parts, _ := f.createAssembly()
		recorder := f.perth.recordPrefetches()
		commits := f.leeds.recordRequests(func(request *api.HubRequest) bool { return request.GetCommit() != nil })
		f.leeds.as(1).editAll(append([]string{assemblyPath}, parts...)...)
		f.world.Sleep(time.Second)

		changes := f.perth.recordRequests(func(request *api.HubRequest) bool {
			return request.GetAcquire() != nil || request.GetStoreReferences() != nil
		})
		f.perth.as(1).read(assemblyPath)
		f.world.Sleep(2 * roundTrip)
		require.Equal(t, map[content.Urgency][]string{content.UrgencyIdle: {assemblyPath}}, recorder.Texts, "a preview opens no references")
		for _, part := range slices.Backward(parts) {
			f.perth.as(1).read(part)
			f.world.Sleep(2 * roundTrip)
			require.Equal(t, parts, recorder.Texts[content.UrgencyExpected])
		}
		f.world.Sleep(10 * time.Second)
		require.Empty(t, *commits)
		require.Empty(t, *changes)
	})
}

func TestUnknownReferencesFetchTheirDirectories(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		parts, decoys := f.createAssembly()
		recorder := f.perth.recordPrefetches()
		f.perth.as(1).editAll(assemblyPath, parts[3], parts[9], parts[1], parts[7])
		require.ElementsMatch(t, append(decoys, parts...), recorder.Texts[content.UrgencyExpected])
	})
}

func TestListArrivesWithTheFirstDocumentOfADirectory(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.createAssembly()
		lookups := f.perth.recordRequests(func(request *api.HubRequest) bool { return request.GetReadReferences() != nil })
		f.perth.as(1).read(assemblyPath)
		f.world.Sleep(time.Millisecond)
		require.Len(t, *lookups, 1)
	})
}
