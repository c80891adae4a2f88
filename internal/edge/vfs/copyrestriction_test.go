package vfs_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

// restrictionCases has changes of the document plan.dwg, and whether others may read its copies afterwards. The directory p is private.
var restrictionCases = map[string]bool{
	"mv plan.dwg p/a":                                        false,
	"mv plan.dwg p/s/a":                                      false,
	"mv plan.dwg a; mv a d/b; mv d/b p/c":                    false,
	"mv plan.dwg p/a; write plan.dwg":                        false,
	"mv plan.dwg p/a; rm p/a":                                false,
	"mv plan.dwg d/a; restrict d":                            false,
	"mv plan.dwg d/s/a; mv d/s/a d/s/b; restrict d":          false,
	"mv plan.dwg d/s/a; mv d p/d":                            false,
	"mkdir n; mv plan.dwg n/a; restrict n":                   false,
	"mv plan.dwg d/a":                                        true,
	"mv plan.dwg d/a; restrict d/s":                          true,
	"mv plan.dwg d/a; mv d/a a; commit; restrict d":          true,
	"mv plan.dwg a; commit; write plan.dwg; mv plan.dwg p/a": true,
	"mkdir t; restrict t; write t/new; mv plan.dwg t/old, mv t/new plan.dwg; rm t/old": true,
}

func runRestrictionCases(t *testing.T, makeCopy func(*testCluster) (owner user, copyPath string)) {
	for steps, isReadable := range restrictionCases {
		for _, separator := range []string{"; commit; ", "; "} {
			steps := strings.NewReplacer("; ", separator, ", ", "; ").Replace(steps)
			t.Run(steps, func(t *testing.T) {
				runCluster(t, func(f *testCluster) {
					owner, copyPath := makeCopy(f)
					owner.runSteps("mkdir d; mkdir d/s; mkdir p; mkdir p/s; restrict p; commit; sleep 1s; " + steps)
					f.requireMode(map[bool]uint32{true: 0o644, false: 0o600}[isReadable], copyPath)
				})
			})
		}
	}
}

func TestDirectoriesOfADocumentRestrictItsConflictCopy(t *testing.T) {
	t.Parallel()
	runRestrictionCases(t, func(f *testCluster) (user, string) {
		_, second, conflict := f.makeConflict()
		return second, conflict.CopyHead.Inode.Name
	})
}

func TestDirectoriesOfADocumentRestrictItsBackup(t *testing.T) {
	t.Parallel()
	for backup, steps := range map[string]string{
		"plan.bak":           "",
		"plan.dwg~":          "mv plan.dwg plan.dwg~; write plan.dwg",
		"old/plan.dwg~":      "mv plan.dwg plan.dwg~; write plan.dwg; mkdir old; commit; mv plan.dwg~ old/plan.dwg~",
		"plan.dwg.old/first": "mkdir plan.dwg.old; mv plan.dwg plan.dwg.old/first; write plan.dwg",
	} {
		t.Run(backup, func(t *testing.T) {
			runRestrictionCases(t, func(f *testCluster) (user, string) {
				owner := f.leeds.as(ownerUID)
				if owner.runSteps("write plan.dwg; commit"); steps != "" {
					owner.runSteps(steps)
					return owner, backup
				}
				handle, _ := owner.edit("plan.dwg")
				owner.saveLikeAutoCAD("plan", "second")
				owner.saveLikeAutoCAD("plan", "third")
				owner.close(handle)
				return owner, backup
			})
		})
	}
}

func TestRestrictionOfADocumentLeavesFilesThatAreNotItsBackups(t *testing.T) {
	t.Parallel()
	for steps, path := range map[string]string{
		"mv a a~; write a; commit; mv a~ b":                 "b",
		"mv a a~; write a; commit; rm a~; write a~":         "a~",
		"mv a a~; write a; commit; write b; mv b a~":        "a~",
		"mv a a~; write a; commit; mv a b; commit; write a": "a~",
		"mv a b; write a": "b",
	} {
		t.Run(steps, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				f.leeds.as(ownerUID).runSteps("write a; commit; " + steps + "; mkdir p; restrict p; commit; mv a p/a")
				f.requireMode(0o644, path)
			})
		})
	}
}

func (f *testCluster) fetchVisibleConflicts() []*api.Conflict {
	request := &api.HubRequest{Body: &api.HubRequest_ListConflicts{ListConflicts: &api.ListConflictsRequest{}}}
	return f.callHub("leeds", request).GetListConflicts().GetConflicts()
}

func TestBackupMovesBeforeItsOfficeHasSeenItsRestriction(t *testing.T) {
	t.Parallel()
	for _, steps := range []string{"mv a p/a", "mv a p/a; rm p/a"} {
		t.Run(steps, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				owner := f.leeds.as(ownerUID)
				owner.runSteps("mkdir d; mkdir p; restrict p; write a; commit; mv a a~; write a; commit")
				f.leeds.delayRequest = func(request *api.HubRequest) time.Duration {
					if mutations := request.GetCommit().GetMutations(); len(mutations) > 0 {
						return map[string]time.Duration{"a": time.Second, "a~": 3 * time.Second}[mutations[0].Key.Name]
					}
					return 0
				}
				owner.runSteps(steps + "; mv a~ d/a~")
				f.requireMode(0o600, "d/a~")
				require.Nil(t, f.listVersions(owner.getKey("a~"))[0].Inode)
				require.Empty(t, f.fetchVisibleConflicts())
			})
		})
	}
}

func TestCopyFromAnOutageGetsTheRestrictionOfItsOriginalsDirectory(t *testing.T) {
	t.Parallel()
	for _, steps := range [][2]string{{"restrict e", "commit"}, {"commit", "restrict e"}} {
		t.Run(fmt.Sprint(steps), func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				owner := f.leeds.as(ownerUID)
				owner.runSteps("mkdir e; write a; commit")
				handle, _ := owner.edit("a")
				f.leeds.isCut = true
				f.world.Sleep(2 * regrantWait)
				f.perth.as(ownerUID).runSteps("mv a e/b; " + steps[0] + "; commit")
				owner.writeHandle(handle, "late")
				owner.close(handle)
				f.leeds.isCut = false
				f.perth.as(ownerUID).runSteps("commit; " + steps[1])
				conflicts := f.fetchVisibleConflicts()
				require.Len(t, conflicts, 1)
				f.requireMode(0o600, conflicts[0].CopyHead.Inode.Name)
			})
		})
	}
}

func TestRestrictionOfADocumentDirectoryReachesItsCopy(t *testing.T) {
	t.Parallel()
	for _, steps := range []string{"restrict Site.gdb", "mkdir p; restrict p; mv Site.gdb p/Site.gdb", "mkdir p; mv Site.gdb p/Site.gdb; restrict p"} {
		t.Run(steps, func(t *testing.T) {
			runWithTree(t, func(f *testCluster, _, bob user) {
				f.leeds.as(3).read("Site.gdb/" + geodatabaseTree[1])
				bob.applyChanges(fillTree("bbb"))
				f.waitUntilConverged()
				f.leeds.as(3).startClient(1).writeGeodatabase("Site.gdb", 0)
				bob.runSteps("commit; " + steps + "; commit")
				f.requireWholeTree()
				for _, conflict := range f.fetchVisibleConflicts() {
					require.EqualValues(t, 0o600, conflict.CopyHead.Inode.Mode, conflict.CopyPath)
				}
			})
		})
	}
}
