package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEditorKeepsItsNewFileWhoseNameAnUnreachableOfficeHolds(t *testing.T) {
	t.Parallel()
	for _, stall := range []time.Duration{4 * time.Second, 40 * time.Second} {
		t.Run(stall.String(), func(t *testing.T) {
			runFailedSave(t, func(f *testCluster, author user) {
				f.world.Sleep(20 * time.Second)
				f.perth.as(2).write("lu1.tmp", "scratch")
				f.perth.as(2).unlink("lu1.tmp")
				f.waitUntilConverged()
				f.perth.IsCut = true
				f.world.Sleep(10 * time.Second)
				handle, _ := author.edit("plan.dwg")
				author.close(handle)
				author.write("lu1.tmp", "")
				f.world.Sleep(stall)
				author.write("lu1.tmp", "next")
				author.rename("lu1.tmp", "plan.dwg")
				f.perth.IsCut = false
				f.world.Sleep(8 * time.Second)
				f.requireTree(map[string]string{"plan.dwg": "next"})
			})
		})
	}
}

func TestRecreatedDocumentCommitsWhileItsEditorKeepsSaving(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.write("new 1.dat", "next")
		author.rename("plan.dwg", "plan.old")
		f.world.Sleep(15 * time.Second)
		author.rename("new 1.dat", "plan.dwg")
		handle, _ := author.edit("plan.dwg")
		for index := range 4 {
			author.saveAndSync(fmt.Sprint("sav", index), handle)
			f.world.Sleep(500 * time.Millisecond)
		}
		_, err := f.perth.as(2).lookup("plan.dwg")
		require.NoError(t, err)
	})
}

func TestStalledSaveMakesAVisibleCopyOfADocumentThatAnotherOfficeHasRecreated(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		other := f.perth.as(2)
		author.read("plan.dwg")
		other.read("plan.dwg")
		author.write("plan.1234", "ours")
		author.mkdir("aside")
		author.rename("plan.dwg", "aside/plan.dwg")
		f.world.Sleep(150 * time.Second)
		other.write("plan.dwg", "theirs")
		f.waitUntilConverged()
		author.rename("plan.1234", "plan.dwg")
		author.unlink("aside/plan.dwg")
		f.requireTree(map[string]string{"plan.dwg": "ours", "plan (conflict, perth, user2": "theirs"})
	})
}

func TestSaveThroughANewDirectoryKeepsItsMoveAfterARefusedRename(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		f.perth.as(2).edit("new 1.dat")
		f.waitUntilConverged()
		f.perth.as(2).write("new 1.dat", "next")
		f.waitUntilConverged()
		author.edit("plan.dwg")
		author.mkdir("plan.dwg.1234")
		author.rename("plan.dwg", "plan.dwg.1234/plan.dwg")
		f.requireRefusal(author.tryRename("new 1.dat", "plan.dwg"), "perth")
		f.world.Sleep(35 * time.Second)
		require.Equal(t, map[string]string{"plan.dwg.1234/plan.dwg": "base", "new 1.dat": "next"}, f.leeds.as(3).readTree(""))
		f.requireTree(f.leeds.as(3).readTree(""))
	})
}

func TestOverwriteInPlaceDoesNotResumeAStalledSave(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.write("sav1.tmp", "unused")
		author.rename("plan.dwg", "plan.bak")
		f.world.Sleep(150 * time.Second)
		author.unlink("sav1.tmp")
		f.perth.as(2).write("plan.dwg", "theirs")
		f.waitUntilConverged()
		author.write("plan.dwg", "ours")
		f.requireTree(map[string]string{"plan.dwg": "ours", "plan.bak": "base"})
	})
}
