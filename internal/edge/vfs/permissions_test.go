package vfs_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/access/accesstest"
	"leasefs/internal/core/access/ntacl"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
)

func (u user) trySetPermissions(path string, permissions *api.Inode) error {
	attributes, err := u.lookup(path)
	if err != nil {
		return err
	}
	change := filesystem.Change{Mode: &permissions.Mode, UID: &permissions.Uid, GID: &permissions.Gid}
	if _, err = u.fs.SetAttributes(u.caller, attributes.Node, 0, change); err != nil || !access.HasACL(permissions) {
		return err
	}
	return u.fs.SetXattr(u.caller, attributes.Node, ntacl.XattrName, access.GetACL(permissions), filesystem.XattrSet)
}

// permissionsWorkload is what one office does during an outage.
type permissionsWorkload struct {
	user
	acknowledged map[string]*api.Inode // the last permissions that the office set, by path
}

func (w *permissionsWorkload) runStep(random *rand.Rand) {
	path, kind := "plan.dwg", api.Kind_KIND_FILE
	step := random.IntN(8)
	w.testCluster.Logf("%s: step %d", w.Name, step)
	switch step {
	case 0, 1, 2: // a write-open alone, a save in place, a save by rename
		handle, err := w.tryOpen(path, forWriting)
		if err != nil {
			return
		}
		defer w.close(handle)
		if text := fmt.Sprint(w.Name, random.Int()); step == 1 {
			w.writeHandle(handle, text)
		} else if step == 2 {
			w.write("save.tmp", text)
			require.NoError(w.testCluster, w.trySetPermissions("save.tmp", w.stat(path).Inode))
			w.rename("save.tmp", path)
		}
		return
	case 3:
		created, err := w.fs.MakeDirectory(w.caller, filesystem.RootNode, "new", 0o700|random.Uint32N(0o100))
		if err == nil {
			w.acknowledged["new"] = created.Inode
			w.write("new/"+w.Name, w.Name)
		}
		return
	case 4, 5:
		path, kind = []string{"new", "old"}[step-4], api.Kind_KIND_DIRECTORY
	}
	if w.trySetPermissions(path, accesstest.GenerateInode(random, kind)) == nil {
		w.acknowledged[path] = w.stat(path).Inode
	}
}

func TestOutageGivesNobodyAccess(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runCluster(t, func(f *testCluster) { checkPermissionsAfterOutage(f, rand.New(rand.NewPCG(seed, 1))) })
		})
	}
}

func checkPermissionsAfterOutage(f *testCluster, random *rand.Rand) {
	workloads := []*permissionsWorkload{{f.leeds.as(1), map[string]*api.Inode{}}, {f.perth.as(2), map[string]*api.Inode{}}}
	workloads[0].write("plan.dwg", "base")
	workloads[0].mkdir("old")
	require.NoError(f, workloads[0].trySetPermissions("plan.dwg", accesstest.GenerateInode(random, api.Kind_KIND_FILE)))
	f.requireTree(map[string]string{"plan.dwg": "base"})
	f.leeds.IsCut = true
	for index, workload := range workloads {
		f.world.Sleep(time.Duration(index*min(random.IntN(5), 1)) * regrantWait)
		for range 1 + random.IntN(8) {
			workload.runStep(random)
			f.world.Sleep(time.Duration(random.IntN(2)) * 5 * time.Second)
		}
	}
	f.leeds.IsCut = false
	f.world.Sleep(10 * time.Second)
	f.waitUntilConverged()

	observer := f.perth.as(99)
	request := &api.ListConflictsRequest{IncludeResolved: true, Limit: 100}
	response, err := control.Call(f.perth, &api.HubRequest{Body: &api.HubRequest_ListConflicts{ListConflicts: request}}, time.Minute)
	require.NoError(f, err)
	conflicts := response.GetListConflicts().GetConflicts()
	for _, workload := range workloads {
		for path, acknowledged := range workload.acknowledged {
			isListed := slices.ContainsFunc(conflicts, func(c *api.Conflict) bool { return c.GetOriginal().GetName() == path && !c.GetApplied() })
			if !isListed || path == "new" || workload.Name == "perth" { // only a stale change of leeds is rejected
				require.Empty(f, accesstest.ListExtraReaders(observer.stat(path).Inode, acknowledged, 0), "%s restricted %s", workload.Name, path)
			}
		}
		for _, conflict := range conflicts {
			if conflict.GetOriginal().GetName() != "plan.dwg" || conflict.GetUser().GetOffice() != workload.Name || conflict.GetListedVersionNumber() != 0 {
				continue
			}
			copied := observer.stat(strings.TrimPrefix(conflict.GetCopyPath(), "/")).Inode
			for _, limit := range []*api.Inode{observer.stat("plan.dwg").Inode, workload.acknowledged["plan.dwg"]} {
				if limit != nil {
					require.Empty(f, accesstest.ListExtraReaders(copied, limit, workload.caller.UID), "%v exceeds %v", conflict, limit)
				}
			}
		}
	}
}

func TestFilesWaitForTheRestrictionOfTheirDirectory(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		author, reader := f.leeds.as(1), f.perth.as(2)
		author.mkdir("private")
		f.waitUntilConverged()
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			if slices.ContainsFunc(request.GetCommit().GetMutations(), (*api.Mutation).GetChangesPermissions) {
				return 8 * time.Second
			}
			return 0
		}
		require.NoError(f, author.trySetPermissions("private", &api.Inode{Mode: 0o700, Uid: 1}))
		author.write("private/costs", "secret")
		f.world.Sleep(4 * time.Second)
		require.Empty(f, reader.readTree(""))
		f.requireTree(map[string]string{"private/costs": "secret"})
	})
}

func TestCopyOfAnUnchangedSetMemberHasItsLatestPermissions(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		author, otherUser := f.leeds.as(1), f.perth.as(2)
		otherUser.write("roads.dbf", "records")
		author.write("roads.shp", "shapes")
		author.write("roads.shx", "index")
		f.requireTree(map[string]string{"roads.dbf": "records", "roads.shp": "shapes", "roads.shx": "index"})
		f.leeds.IsCut = true
		author.write("roads.shp", "new shapes")
		author.write("roads.shx", "new index")
		f.world.Sleep(regrantWait)
		otherUser.write("roads.dbf", "new records")
		require.NoError(f, otherUser.trySetPermissions("roads.dbf", &api.Inode{Mode: 0o600, Uid: 2}))
		f.leeds.IsCut = false
		f.waitUntilConverged()
		entries, err := otherUser.fs.ReadDirectory(otherUser.caller, filesystem.RootNode)
		require.NoError(f, err)
		index := slices.IndexFunc(entries, func(entry filesystem.DirectoryEntry) bool { return strings.HasSuffix(entry.Name, ").dbf") })
		require.GreaterOrEqual(f, index, 0, "%v", entries)
		require.Empty(f, accesstest.ListExtraReaders(otherUser.stat(entries[index].Name).Inode, otherUser.stat("roads.dbf").Inode, 0))
	})
}
