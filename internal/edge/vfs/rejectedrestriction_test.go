package vfs_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

// listPermissionConflicts returns the paths of the originals of all conflicts that have the cause PERMISSIONS.
func (f *testCluster) listPermissionConflicts() (paths []string) {
	request := &api.HubRequest{Body: &api.HubRequest_ListConflicts{ListConflicts: &api.ListConflictsRequest{IncludeResolved: true}}}
	for _, conflict := range f.CallHub("leeds", request).GetListConflicts().GetConflicts() {
		if conflict.GetCause() == api.Conflict_PERMISSIONS {
			paths = append(paths, strings.TrimPrefix(conflict.GetOriginalPath(), "/"))
		}
	}
	return paths
}

// requirePrivateCopy requires that exactly one file has text, and is a conflict copy that only its owner may use.
func (f *testCluster) requirePrivateCopy(text string) {
	f.Helper()
	owner := f.perth.as(ownerUID)
	tree := owner.readTree("")
	maps.DeleteFunc(tree, func(_, contents string) bool { return contents != text })
	paths := slices.Collect(maps.Keys(tree))
	require.Len(f, paths, 1, text)
	require.Contains(f, paths[0], " (conflict, leeds")
	directory, prefix := paths[0][:strings.LastIndex(paths[0], "/")], paths[0][strings.LastIndex(paths[0], "/")+1:]
	entries, err := owner.fs.ReadDirectory(owner.caller, owner.stat(directory).Node)
	require.NoError(f, err)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name, prefix) {
			require.Zero(f, owner.stat(directory+"/"+entry.Name).Inode.GetMode()&0o077, entry.Name)
			return
		}
	}
	require.Failf(f, "missing copy", "%s is not in %v", paths[0], entries)
}

func TestContestedChangeOfAFilesPermissionsIsOnlyListed(t *testing.T) {
	t.Parallel()
	for steps, finalName := range map[string]string{"write d/a": "d/a", "mv d/a e/b": "e/b", "write d/s.tmp; mv d/s.tmp d/a; mv d/a d/b": "d/b"} {
		for _, mode := range []uint32{0o600, 0o666} {
			t.Run(fmt.Sprintf("%s %o", steps, mode), func(t *testing.T) {
				runCluster(t, func(f *testCluster) {
					owner := f.leeds.as(ownerUID)
					owner.runSteps("mkdir d; mkdir e; write d/a; commit")
					f.leeds.IsCut = true
					owner.changeMode("d/a", mode)
					f.world.Sleep(2 * regrantWait)
					f.perth.as(ownerUID).runSteps(steps + "; commit")
					f.leeds.IsCut = false
					f.requireMode(0o644, finalName)
					require.Equal(t, []string{"d/a"}, f.listPermissionConflicts())
				})
			})
		}
	}
}

func TestUncontestedRestrictionUnderAnExpiredLeaseIsApplied(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		owner := f.leeds.as(ownerUID)
		owner.runSteps("mkdir d; commit")
		f.leeds.IsCut = true
		owner.runSteps("restrict d")
		owner.write("d/a", "secret")
		f.world.Sleep(2 * regrantWait)
		f.leeds.IsCut = false
		f.requireMode(0o700, "d")
		f.requireTree(map[string]string{"d/a": "secret"})
	})
}

func TestFilesBeneathARejectedRestrictionBecomeCopiesThatHaveIt(t *testing.T) {
	t.Parallel()
	// Some of the destinations are in another shard.
	for steps, finalName := range map[string]string{"chmod": "p/d", "mv p/d q0/d": "q0/d", "mv p/d q1/d": "q1/d", "mv p/d q2/d": "q2/d"} {
		for _, hasFailover := range []bool{false, true} {
			t.Run(fmt.Sprint(steps, hasFailover), func(t *testing.T) {
				runCluster(t, func(f *testCluster) {
					owner, otherUser, expectedMode := f.leeds.as(ownerUID), f.perth.as(ownerUID), uint32(0o755)
					owner.runSteps("mkdir p; mkdir q0; mkdir q1; mkdir q2; mkdir p/d; mkdir p/d/e; write p/d/e/old; write p/d/open; commit")
					handle, _ := owner.edit("p/d/open")
					f.leeds.IsCut = true
					owner.runSteps("restrict p/d")
					owner.write("p/d/new", "created")
					owner.write("p/d/e/old", "overwritten")
					owner.writeHandle(handle, "saved through an open handle")
					require.NoError(t, owner.fs.Fsync(handle))
					f.world.Sleep(2 * regrantWait)
					if steps == "chmod" {
						expectedMode = 0o775
						otherUser.changeMode("p/d", expectedMode)
					} else {
						otherUser.runSteps(steps)
					}
					lastText := "saved through an open handle"
					if f.leeds.IsCut = false; hasFailover { // between the outcome of the restriction and the commits of the files
						f.leeds.delayCommitsOf("new")
						f.world.Sleep(4 * time.Second)
						f.leeds.restart()
						f.leeds.DelayRequest = nil
					} else {
						f.world.Sleep(20 * time.Second)
						lastText = "saved through an open handle after the rejection"
						owner.saveAndClose(lastText, handle)
					}
					f.world.Sleep(2 * regrantWait)
					f.requireMode(expectedMode, finalName)
					require.Subset(t, f.listPermissionConflicts(), []string{"p/d", finalName + "/new", finalName + "/e/old"})
					for _, text := range []string{"created", "overwritten", lastText} {
						f.requirePrivateCopy(text)
					}
				})
			})
		}
	}
}

func TestRejectedChangeOfPermissionsIsListedUnderItsUser(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		owner := f.leeds.as(ownerUID)
		owner.runSteps("write a; commit")
		f.perth.as(outsiderUID).revise("a", "theirs")
		f.waitUntilConverged()
		handle, _ := owner.edit("a")
		owner.close(handle)
		f.leeds.IsCut = true
		owner.changeMode("a", 0o666)
		f.world.Sleep(2 * regrantWait)
		f.perth.as(outsiderUID).revise("a", "later")
		f.healAndCommit()
		conflicts := f.CallHub("leeds", &api.HubRequest{Body: &api.HubRequest_ListConflicts{ListConflicts: &api.ListConflictsRequest{IncludeResolved: true}}}).GetListConflicts().GetConflicts()
		conflicts = slices.DeleteFunc(conflicts, func(conflict *api.Conflict) bool { return conflict.GetCause() != api.Conflict_PERMISSIONS })
		require.Len(t, conflicts, 1)
		require.EqualValues(t, ownerUID, conflicts[0].GetUser().GetUid())
	})
}
