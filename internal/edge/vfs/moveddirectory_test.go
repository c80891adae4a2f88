package vfs_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMovedFileIsNotJudgedByTheNextFileOfItsFormerPath(t *testing.T) {
	t.Parallel()
	const planPath, movedPath = "site/floor/plan.dwg", "archive/floor/plan.dwg"
	for name, test := range map[string]struct {
		prepare    func(editor, otherUser user)
		isOutdated bool
	}{
		"no record": {func(_, otherUser user) { otherUser.revise(planPath, "theirs") }, false},
		"current": {func(editor, otherUser user) {
			otherUser.revise(planPath, "theirs")
			editor.testCluster.waitUntilConverged()
			editor.read(planPath)
		}, false},
		"outdated by an edit": {func(editor, otherUser user) {
			editor.read(planPath)
			otherUser.revise(planPath, "theirs")
		}, true},
		"outdated by an overwrite": {func(editor, otherUser user) {
			editor.read(planPath)
			otherUser.write(planPath, "theirs")
		}, true},
		"outdated by a new directory": {func(editor, otherUser user) {
			editor.read(planPath)
			otherUser.read(planPath)
			otherUser.removeSite("site")
			otherUser.testCluster.waitUntilConverged()
			otherUser.createSite("site", "theirs")
		}, true},
	} {
		for _, change := range []string{"overwrite", "delete", "delete after a failover"} {
			t.Run(fmt.Sprint(name, "/", change), func(t *testing.T) {
				runCluster(t, func(f *testCluster) {
					editor := f.leeds.as(1)
					f.perth.as(4).createSite("site", "base")
					f.waitUntilConverged()
					test.prepare(editor, f.perth.as(2))
					f.waitUntilConverged()
					f.leeds.as(5).read(planPath)
					editor.rename("site", "archive")
					editor.startClient(1).createSite("site", "next")
					if f.waitUntilConverged(); change == "delete after a failover" {
						f.leeds.restart()
					}
					expected := []string{"next"}
					if change == "overwrite" {
						editor.startClient(2).write(movedPath, "saved")
						expected = append(expected, "saved")
					} else {
						editor.startClient(2).unlink(movedPath)
					}
					if f.world.Sleep(40 * time.Second); test.isOutdated {
						expected = append(expected, "theirs")
					} else {
						require.Contains(t, f.readListedCopies(), "theirs")
					}
					require.ElementsMatch(t, expected, slices.Collect(maps.Values(f.perth.as(99).readTree(""))))
				})
			})
		}
	}
}

func TestObservedVersionsFollowAMovedDirectoryAcrossAFailover(t *testing.T) {
	t.Parallel()
	for _, isMovedLocally := range []bool{false, true} {
		for _, isCurrent := range []bool{false, true} {
			runCluster(t, func(f *testCluster) {
				editor, otherUser, mover := f.leeds.as(1), f.perth.as(2), f.perth.as(4)
				if isMovedLocally {
					mover = f.leeds.as(4)
				}
				otherUser.createSite("first", "base")
				f.waitUntilConverged()
				editor.read("first/floor/plan.dwg")
				otherUser.write("first/floor/plan.dwg", "theirs")
				f.waitUntilConverged()
				mover.rename("first", "second")
				if f.waitUntilConverged(); isCurrent {
					editor.read("second/floor/plan.dwg")
				}
				mover.rename("second", "site")
				f.waitUntilConverged()
				f.leeds.restart()
				if editor.write("site/floor/plan.dwg", "saved"); isCurrent {
					f.requireSiteFiles([]string{"saved"}, []string{"theirs"})
				} else {
					f.requireSiteFiles([]string{"saved", "theirs"}, nil)
				}
			})
		}
	}
}

func TestReplayDiscardsDeletionsInAMovedDirectory(t *testing.T) {
	t.Parallel()
	runReplay(t, []string{"Site.gdb/a1", "Site.gdb/a2"}, func(alice user) {
		alice.unlink("Site.gdb/a1")
		alice.unlink("Site.gdb/a2")
	}, func(_ *testCluster, bob user) {
		bob.rename("Site.gdb", "Issue.gdb")
	}, map[string]string{"Issue.gdb/a1": "old", "Issue.gdb/a2": "old"})
}
