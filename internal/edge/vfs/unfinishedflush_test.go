package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
)

func TestNoOtherCallPublishesAFlushWhoseSaveContinued(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]func(user, filesystem.HandleID){
		"end-session": func(u user, _ filesystem.HandleID) {
			require.NoError(u.testCluster, u.fs.EndSession(u.getKey("plan.dwg")))
		},
		"colleague's write": func(u user, _ filesystem.HandleID) {
			u.as(3).writeHandle(u.as(3).openWithFlags("plan.dwg", forWriting), "!")
		},
		"truncation": func(u user, handle filesystem.HandleID) {
			u.changeAttributes("plan.dwg", handle, filesystem.Change{Size: new(uint64(0))})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFailedSave(t, func(f *testCluster, author user) {
				handle := author.openWithFlags("plan.dwg", forOverwriting)
				author.writeHandle(handle, "n")
				require.NoError(t, author.fs.FlushInherited(handle, func() bool { return false }))
				author.writeHandle(handle, "ne")
				call(author, handle)
				f.leeds.restart()
				f.requireTree(map[string]string{"plan.dwg": "base", leedsCopy: "n"})
			})
		})
	}
}

func TestDisconnectBetweenTwoRenamesKeepsTheFirst(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.caller.IsRemote = true
		document, _ := author.edit("plan.dwg")
		author.write("sav1.tmp", "next")
		author.close(document)
		replacement := author.openWithFlags("sav1.tmp", forWriting)
		author.rename("plan.dwg", "plan.dwg~RF1.TMP")
		saveInterruptions["disconnect"](author, replacement)
		f.world.Sleep(3 * time.Minute)
		require.Equal(t, map[string]string{"plan.dwg~RF1.TMP": "base", "sav1.tmp": "next"}, f.perth.as(2).readTree(""))
	})
}

func TestLastCloseOfAnEmptiedFileSurvivesAFailoverBeforeItsRelease(t *testing.T) {
	t.Parallel()
	for isLast, expected := range map[bool]map[string]string{true: {"plan.dwg": "", leedsCopy: "base"}, false: {"plan.dwg": "base"}} {
		runFailedSave(t, func(f *testCluster, author user) {
			handle := author.openWithFlags("plan.dwg", forOverwriting)
			for _, isLastClose := range []bool{false, isLast} { // a shell closes a duplicate first
				require.NoError(t, author.fs.Flush(handle))
				require.NoError(t, author.fs.FinishClose(handle, func() bool { return isLastClose }))
			}
			f.leeds.restart()
			f.requireTree(expected)
		})
	}
}

func TestSecondChildsCloseEndsNoSaveWhileTheOpenerHoldsTheFile(t *testing.T) {
	t.Parallel()
	for _, isClosedByOpener := range []bool{false, true} {
		runFailedSave(t, func(f *testCluster, author user) {
			handle := author.openWithFlags("plan.dwg", forOverwriting)
			for _, text := range []string{"n", "ne"} {
				author.writeHandle(handle, text)
				require.NoError(t, author.fs.FlushInherited(handle, func() bool { return true }))
			}
			expected := map[string]string{"plan.dwg": "base", leedsCopy: "ne"}
			if isClosedByOpener {
				require.NoError(t, author.fs.Flush(handle))
				require.NoError(t, author.fs.FinishClose(handle, func() bool { return true }))
				expected = map[string]string{"plan.dwg": "ne"}
			}
			f.leeds.restart()
			f.requireTree(expected)
		})
	}
}

func TestFirstChildsCloseSurvivesAFailover(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		handle := author.openWithFlags("plan.dwg", forOverwriting)
		author.writeHandle(handle, "next")
		require.NoError(t, author.fs.FlushInherited(handle, func() bool { return true }))
		f.leeds.restart()
		f.requireTree(map[string]string{"plan.dwg": "next"})
	})
}
