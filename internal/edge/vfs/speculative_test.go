package vfs_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/edge/content"
)

func TestOutageBlocksNoReferenceThatWasNotOpened(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		parts, _ := f.createAssembly()
		f.leeds.as(1).editAll(append([]string{assemblyPath}, parts...)...)
		f.world.Sleep(10 * time.Second)
		recorder := f.perth.recordPrefetches()
		f.perth.as(1).editAll(assemblyPath)
		require.Equal(t, parts, recorder.Texts[content.UrgencyExpected])
		f.perth.as(1).editAll(parts[0])
		f.world.Sleep(time.Second)
		f.perth.IsCut = true
		f.leeds.as(1).editAll(parts[1:]...)
		f.perth.as(1).editAll(assemblyPath, parts[0])
	})
}

func TestReferenceIsNotRevokedFromACutOffOffice(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		parts, _ := f.createAssembly()
		engineer, last := f.leeds.as(1), parts[len(parts)-1]
		engineer.editAll(append([]string{assemblyPath}, parts...)...)
		f.world.Sleep(10 * time.Second)
		handle, _ := engineer.edit(last)
		f.leeds.IsCut = true
		engineer.writeHandle(handle, "saved in the outage")
		f.world.Sleep(2 * leaseTerm)
		f.perth.as(2).editAll(assemblyPath, parts[0], parts[1])
		f.leeds.IsCut = false
		engineer.close(handle)
		f.waitUntilConverged()
		require.Equal(t, "saved in the outage", f.perth.as(2).read(last))
	})
}

func TestDirectoryLeaseWithManyNamesIsReleasedInBoundedRequests(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		releases := f.leeds.recordRequests(func(request *api.HubRequest) bool { return request.GetRelease() != nil })
		author := f.leeds.as(1)
		author.mkdir("site")
		var paths []string
		for index := range 600 {
			paths = append(paths, fmt.Sprintf("site/%s%d.dwg", strings.Repeat("n", 200), index))
			author.write(paths[index], "text")
		}
		f.waitUntilConverged()
		f.world.Sleep(10 * time.Second)
		require.NotEmpty(t, *releases)
		for _, request := range *releases {
			require.Less(t, proto.Size(request), 130<<10)
		}
		f.perth.as(2).write("site/other.txt", "the directory lease has ended")
		f.leeds.IsCut = true
		author.editAll(paths[0], paths[len(paths)-1])
		_, err := f.perth.as(2).tryOpen(paths[0], forWriting)
		f.requireRefusal(err, "leeds")
	})
}
