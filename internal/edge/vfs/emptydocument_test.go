package vfs_test

import (
	"fmt"
	"testing"

	"leasefs/internal/core/filesystem"
)

// previewPlan opens plan.dwg and sends no read, as a client does for an empty file.
func (u user) previewPlan(flags filesystem.OpenFlags) { u.close(u.openPlan(flags)) }

func TestOutdatedSaveOfAnEmptyDocumentKeepsTheHead(t *testing.T) {
	t.Parallel()
	readOnly := filesystem.OpenFlags{}
	for name, prepare := range map[string]func(creator, otherUser user) (editor user){
		"the colleague has opened it": func(creator, otherUser user) user {
			otherUser.previewPlan(readOnly)
			otherUser.write("plan.dwg", "theirs")
			return creator
		},
		"the colleague has opened it for writing": func(creator, otherUser user) user {
			otherUser.previewPlan(forWriting)
			otherUser.write("plan.dwg", "theirs")
			return creator
		},
		"the colleague appends": func(creator, otherUser user) user {
			otherUser.saveAndClose("theirs", otherUser.openPlan(filesystem.OpenFlags{Write: true, WriteOnly: true, Append: true}))
			return creator
		},
		"another process of the creator has opened it": func(creator, otherUser user) user {
			creator.startClient(1).previewPlan(readOnly)
			otherUser.write("plan.dwg", "theirs")
			return creator.startClient(1)
		},
		"a third user has opened it for writing": func(creator, otherUser user) user {
			creator.as(3).previewPlan(forWriting)
			otherUser.write("plan.dwg", "theirs")
			return creator.as(3)
		},
		"two editors of one user": func(creator, _ user) user {
			creator.startClient(1).previewPlan(readOnly)
			creator.startClient(2).previewPlan(readOnly)
			creator.startClient(2).write("plan.dwg", "theirs")
			return creator.startClient(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				f.leeds.as(1).write("plan.dwg", "")
				f.waitUntilConverged()
				editor := prepare(f.leeds.as(1), f.perth.as(2))
				f.waitUntilConverged()
				editor.write("plan.dwg", "stale!")
				f.requireCopies([]string{"theirs"}, nil)
			})
		})
	}
}

func TestBlindWriterThatEmptiesItsOutputFirstMakesNoVisibleCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		for index := range 4 {
			blindWriter := []user{f.leeds.as(1), f.perth.as(2)}[index%2]
			blindWriter.write("plan.dwg", "")
			blindWriter.saveAndClose(fmt.Sprint("plot ", index), blindWriter.openPlan(forWriting))
			f.waitUntilConverged()
		}
		f.requireTree(map[string]string{"plan.dwg": "plot 3"})
	})
}

func TestOverwriteAndEmptyingInTurnMakeNoVisibleCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		for index := range 3 {
			f.leeds.as(1).write("status", "")
			f.waitUntilConverged()
			f.perth.as(2).write("status", fmt.Sprint("run ", index))
			f.waitUntilConverged()
		}
		f.requireTree(map[string]string{"status": "run 2"})
	})
}

func TestPreviewDoesNotUpdateTheEditorOfAnEmptyDocument(t *testing.T) {
	t.Parallel()
	for _, isOwn := range []bool{true, false} {
		for _, flags := range []filesystem.OpenFlags{{}, forWriting} {
			t.Run(fmt.Sprint("own ", isOwn, ", write ", flags.Write), func(t *testing.T) {
				runCluster(t, func(f *testCluster) {
					creator, otherUser := f.leeds.as(1), f.perth.as(2)
					creator.write("plan.dwg", "")
					if f.waitUntilConverged(); !isOwn {
						otherUser.write("plan.dwg", "draft")
						otherUser.write("plan.dwg", "")
						f.waitUntilConverged()
					}
					creator.startClient(1).previewPlan(flags)
					f.waitUntilConverged()
					otherUser.write("plan.dwg", "theirs")
					f.waitUntilConverged()
					creator.startClient(2).read("plan.dwg")
					creator.startClient(1).write("plan.dwg", "stale!")
					f.requireCopies([]string{"theirs"}, nil)
				})
			})
		}
	}
}
