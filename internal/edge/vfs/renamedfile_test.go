package vfs_test

import (
	"fmt"
	"testing"

	"leasefs/internal/core/filesystem"
)

// editStylesUnderOtherNames change plan.dwg to text, and read it only under another name.
var editStylesUnderOtherNames = map[string]func(u user, text string){
	"filter from a backup": func(u user, text string) {
		u.rename("plan.dwg", "plan.dwg.bak")
		reader, writer := u.openWithFlags("plan.dwg.bak", filesystem.OpenFlags{}), u.openPlan(forWriting)
		_, _ = u.fs.Read(reader, make([]byte, 1), 0)
		u.writeHandle(writer, text)
		u.readHandle(reader)
		u.close(writer)
		u.close(reader)
		u.unlink("plan.dwg.bak")
	},
	"read of a backup by another process": func(u user, text string) {
		u.rename("plan.dwg", "plan.bak")
		u.startClient(u.caller.Client + 1).read("plan.bak")
		u.write("plan.dwg", text)
		u.unlink("plan.bak")
	},
	"save under another name": func(u user, text string) {
		u.rename("plan.dwg", "work")
		editor := u.startClient(u.caller.Client + 1)
		editor.read("work")
		editor.write("sed1", text)
		editor.rename("sed1", "work")
		u.startClient(u.caller.Client+2).rename("work", "plan.dwg")
	},
}

func TestAuthorsOutdatedSaveKeepsAnEditThatIsNoPlot(t *testing.T) {
	t.Parallel()
	styles := map[string]func(u user, text string){
		"patch": func(u user, text string) { u.patchPlan(0, text[:2], 0) },
		"patch in two saves": func(u user, text string) {
			handle := u.openPlan(forWriting)
			u.writePart(handle, text[:1], 0)
			u.writePart(handle, text[1:2], 1)
			u.close(handle)
		},
		"patch under another name": func(u user, text string) {
			u.rename("plan.dwg", "work")
			u.saveAndClose(text[:2], u.openWithFlags("work", forWriting))
			u.rename("work", "plan.dwg")
		},
		"edit, and a rename and back by a third user": func(u user, text string) {
			u.revise("plan.dwg", text)
			u.as(3).rename("plan.dwg", "work")
			u.as(3).rename("work", "plan.dwg")
		},
	}
	for name, edit := range editStylesUnderOtherNames {
		styles[name] = edit
	}
	for name, edit := range styles {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				author := f.leeds.as(1)
				author.write("plan.dwg", "..eirs")
				f.waitUntilConverged()
				edit(f.perth.as(2), "theirs")
				f.waitUntilConverged()
				author.write("plan.dwg", "stale!")
				f.requireTree(map[string]string{"plan.dwg": "stale!", perthCopy: "theirs"})
			})
		})
	}
}

func TestFiltersInTurnMakeNoVisibleCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.as(1).write("plan.dwg", "base")
		for index := range 5 {
			f.waitUntilConverged()
			filter := []user{f.perth.as(2), f.leeds.as(1)}[index%2].startClient(filesystem.ClientID(index))
			filter.rename("plan.dwg", "plan.dwg.bak")
			reader, writer := filter.openWithFlags("plan.dwg.bak", filesystem.OpenFlags{}), filter.openPlan(forWriting)
			filter.readHandle(reader)
			filter.saveAndClose(fmt.Sprint("turn ", index), writer)
			filter.close(reader)
			filter.unlink("plan.dwg.bak")
		}
		f.requireTree(map[string]string{"plan.dwg": "turn 4"})
	})
}

func TestBlindWritersThatKeepABackupMakeNoVisibleCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.as(1).write("sheet.pdf", "first")
		for index := range 4 {
			f.waitUntilConverged()
			blindWriter := []user{f.perth.as(2), f.leeds.as(1)}[index%2]
			blindWriter.rename("sheet.pdf", "sheet.pdf.old")
			blindWriter.write("sheet.pdf", fmt.Sprint("plot ", index))
			blindWriter.unlink("sheet.pdf.old")
		}
		f.requireTree(map[string]string{"sheet.pdf": "plot 3"})
	})
}

func TestReadOfItsBackupDoesNotUpdateAnEditor(t *testing.T) {
	t.Parallel()
	for name, readBackup := range map[string]func(editor user) (saver user){
		"by the editor": func(u user) user {
			u.read("plan.bak")
			return u
		},
		"by another process": func(u user) user {
			u.startClient(1).read("plan.bak")
			return u.startClient(2)
		},
		"in part by a new process": func(u user) user {
			u = u.startClient(1)
			reader := u.openWithFlags("plan.bak", filesystem.OpenFlags{})
			_, _ = u.fs.Read(reader, make([]byte, 1), 0)
			u.close(reader)
			return u
		},
	} {
		for _, authorUID := range []uint32{1, 3} {
			t.Run(fmt.Sprint(name, "/", authorUID), func(t *testing.T) {
				runCluster(t, func(f *testCluster) {
					editor := f.leeds.as(1)
					f.leeds.as(authorUID).write("plan.dwg", "base")
					editor.read("plan.dwg")
					f.waitUntilConverged()
					f.perth.as(2).revise("plan.dwg", "theirs")
					f.waitUntilConverged()
					editor.rename("plan.dwg", "plan.bak")
					readBackup(editor).write("plan.dwg", "stale!")
					editor.unlink("plan.bak")
					f.requireTree(map[string]string{"plan.dwg": "stale!", perthCopy: "theirs"})
				})
			})
		}
	}
}
