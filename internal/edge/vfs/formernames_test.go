package vfs_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// renamingEdits turn notes.txt into minutes.txt with the contents "theirs".
var renamingEdits = map[string]func(u user){
	"edit and rename": func(u user) {
		u.revise("notes.txt", "theirs")
		u.rename("notes.txt", "minutes.txt")
	},
	"two renames and an edit": func(u user) {
		u.rename("notes.txt", "draft.txt")
		u.testCluster.waitUntilConverged()
		u.rename("draft.txt", "minutes.txt")
		u.revise("minutes.txt", "theirs")
	},
	"rename between saves by recreation and by rename": func(u user) {
		u.read("notes.txt")
		u.unlink("notes.txt")
		u.write("notes.txt", "draft")
		u.rename("notes.txt", "minutes.txt")
		u.write("sed1", "theirs")
		u.rename("sed1", "minutes.txt")
	},
}

func TestObservedVersionsFollowAnotherUsersRename(t *testing.T) {
	t.Parallel()
	for editName, edit := range renamingEdits {
		for name, test := range map[string]struct {
			prepare    func(editor user)
			isOutdated bool
		}{
			"no read":                    {func(user) {}, true},
			"preview":                    {func(editor user) { editor.startClient(1).read("minutes.txt") }, true},
			"save under the former name": {func(editor user) { editor.write("notes.txt", "my text") }, true},
			"reload":                     {func(editor user) { editor.read("minutes.txt") }, false},
		} {
			t.Run(editName+"/"+name, func(t *testing.T) {
				runCluster(t, func(f *testCluster) {
					editor := f.leeds.as(1)
					editor.write("notes.txt", "base")
					f.waitUntilConverged()
					edit(f.perth.as(2))
					f.waitUntilConverged()
					test.prepare(editor)
					editor.write("minutes.txt", "my text")
					f.waitUntilConverged()
					require.Equal(t, test.isOutdated, slices.Contains(slices.Collect(maps.Values(editor.readTree(""))), "theirs"))
				})
			})
		}
	}
}

func TestEditorStaysOutdatedAfterARenameByAnotherProcessOfItsUser(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor, otherUser := f.leeds.as(1), f.perth.as(2)
		otherUser.write("notes.txt", "base")
		f.waitUntilConverged()
		editor.read("notes.txt")
		otherUser.revise("notes.txt", "theirs")
		f.waitUntilConverged()
		editor.startClient(1).read("notes.txt")
		editor.startClient(1).rename("notes.txt", "plan.dwg")
		editor.write("plan.dwg", "stale!")
		f.waitUntilConverged()
		require.ElementsMatch(t, []string{"stale!", "theirs"}, slices.Collect(maps.Values(editor.readTree(""))))
	})
}

func TestRotationsAndDeliveriesInTurnMakeNoVisibleCopy(t *testing.T) {
	t.Parallel()
	for _, isRotation := range []bool{true, false} {
		t.Run(fmt.Sprint("rotation ", isRotation), func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				f.leeds.as(1).write("data.csv", "first")
				for index := range 4 {
					writer := []user{f.leeds.as(1), f.perth.as(2)}[index%2]
					if isRotation {
						writer.rename("data.csv", "other.csv")
					}
					writer.write("data.csv", fmt.Sprint("turn ", index))
					if f.waitUntilConverged(); !isRotation {
						writer.rename("data.csv", "other.csv")
					}
					f.waitUntilConverged()
				}
				require.Subset(t, []string{"data.csv", "other.csv"}, slices.Collect(maps.Keys(f.leeds.as(1).readTree(""))))
			})
		})
	}
}

func TestObservedVersionsFollowARenameOntoAFileOfTheEditor(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor := f.leeds.as(1)
		editor.write("minutes.txt", "last week")
		editor.write("notes.txt", "base")
		f.waitUntilConverged()
		renamingEdits["edit and rename"](f.perth.as(2))
		f.waitUntilConverged()
		editor.write("minutes.txt", "stale!")
		editor.write("minutes.txt", "second")
		f.waitUntilConverged()
		require.ElementsMatch(t, []string{"second", "theirs"}, slices.Collect(maps.Values(editor.readTree(""))))
	})
}

func TestPlotsToARenamedFileMakeNoVisibleCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.as(1).write("layout.pdf", "first")
		f.waitUntilConverged()
		f.perth.as(2).rename("layout.pdf", "sheet.pdf")
		for index := range 3 {
			[]user{f.perth.as(2), f.leeds.as(1)}[index%2].write("sheet.pdf", fmt.Sprint("plot ", index))
			f.waitUntilConverged()
		}
		f.requireTree(map[string]string{"sheet.pdf": "plot 2"})
	})
}
