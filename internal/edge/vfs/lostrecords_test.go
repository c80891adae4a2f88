package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
)

func TestSaveAfterLostRecordsMakesAVisibleCopy(t *testing.T) {
	t.Parallel()
	for name, save := range map[string]func(editor user){
		"rename to a backup": func(editor user) {
			editor.saveLikeAutoCAD("plan", "stale!")
			editor.unlink("plan.bak")
		},
		"deletion": func(editor user) {
			editor.unlink("plan.dwg")
			editor.write("plan.dwg", "stale!")
		},
		"preview by another client": func(editor user) {
			editor.startClient(1).read("plan.dwg")
			editor.write("plan.dwg", "stale!")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				f.perth.as(4).write("plan.dwg", "base")
				f.waitUntilConverged()
				f.leeds.as(1).read("plan.dwg")
				f.perth.as(2).revise("plan.dwg", "theirs")
				f.leeds.takeOverOutOfSync(nil)
				save(f.leeds.as(1))
				f.requireCopies([]string{"theirs"}, nil)
			})
		})
	}
}

func TestLocksSurviveTwoFailovers(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor, otherUser, handle := f.startEdit()
		editor.saveAndSync("owner", editor.openWithFlags("plan.dwl", forWriting))
		editor.saveAndSync("log", editor.openWithFlags("plan.dwg.log", forWriting))
		editor.close(handle)
		for range 2 {
			editor.restart()
			f.world.Sleep(10 * time.Second)
			for _, name := range []string{"plan.dwg", "plan.dwg.log"} {
				_, err := otherUser.tryOpen(name, forWriting)
				f.requireRefusal(err, "leeds")
			}
		}
		editor.unlink("plan.dwl")
		otherUser.edit("plan.dwg")
	})
}

func TestReconnectedEditorIsNoBlindWriter(t *testing.T) {
	t.Parallel()
	for _, isEditor := range []bool{true, false} {
		runCluster(t, func(f *testCluster) {
			f.leeds.as(3).write("plan.dwg", "base")
			for index, text := range []string{"first", "second", "third", "fourth"} {
				saver := []user{f.leeds.as(1), f.perth.as(2)}[index%2].connectRemotely(filesystem.ClientID(index))
				if isEditor && index < 2 {
					saver.read("plan.dwg")
				}
				saver.write("plan.dwg", text)
				f.waitUntilConverged()
			}
			if isEditor {
				f.requireCopies([]string{"second", "third"}, []string{"base", "first"})
			} else {
				f.requireTree(map[string]string{"plan.dwg": "fourth"})
			}
		})
	}
}

func TestReconnectBeforeEachSave(t *testing.T) {
	versions := []string{"base", "first", "second", "third", "fourth"}
	for loaderCount, visibleCount := range []int{0, 0, 2} { // the first save of each user knows no older version
		runCluster(t, func(f *testCluster) {
			f.leeds.as(3).write("plan.dwg", versions[0])
			for index, text := range versions[1:] {
				saver := []user{f.leeds.as(1), f.perth.as(2)}[index%2]
				if index < loaderCount {
					saver.connectRemotely(filesystem.ClientID(10 + index)).read("plan.dwg")
				}
				saver.connectRemotely(filesystem.ClientID(index)).write("plan.dwg", text)
				f.waitUntilConverged()
			}
			require.Len(t, f.leeds.as(3).readTree(""), 1+visibleCount, "loaderCount %d", loaderCount)
		})
	}
}
