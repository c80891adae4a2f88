package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/edge/content"
)

// runWithOwnerName commits "base" under each name that counts as an owner file while plan.dwg is open.
func runWithOwnerName(t *testing.T, scenario func(f *testCluster, author user, path string)) {
	for _, path := range []string{"plan.dwl", "~$notes.xlsx"} {
		t.Run(path, func(t *testing.T) {
			runFailedSave(t, func(f *testCluster, author user) {
				author.edit("plan.dwg")
				author.write(path, "base")
				f.waitUntilConverged()
				scenario(f, author, path)
			})
		})
	}
}

func TestFailedSaveUnderAnOwnerNameKeepsThePreviousVersion(t *testing.T) {
	t.Parallel()
	runWithOwnerName(t, func(f *testCluster, author user, path string) {
		handle := author.openWithFlags(path, forOverwriting)
		require.NoError(f, author.fs.Fsync(handle))
		require.ErrorIs(f, author.tryWriteAt(handle, oversizedText, 0), content.ErrNoSpace)
		author.fs.Release(handle)
		f.waitUntilConverged()
		require.Contains(f, f.readConflictCopies(), "base")
	})
}

func TestSaveUnderAnOwnerNameIsSalvaged(t *testing.T) {
	t.Parallel()
	runWithOwnerName(t, func(f *testCluster, author user, path string) {
		f.leeds.IsCut = true
		author.write(path, "next")
		f.salvageRecords(f.leeds.listSaveRecords())
		require.Contains(f, f.readConflictCopies(), "next")
	})
}

func TestEachContestedSaveUnderAnOwnerNameIsKept(t *testing.T) {
	t.Parallel()
	runWithOwnerName(t, func(f *testCluster, author user, path string) {
		if path == "~$notes.xlsx" { // without an edit session on its document, an existing name needs its lease
			author.edit("notes.xlsx")
		}
		f.cutUntilRegrant()
		f.perth.as(2).write(path, "theirs")
		author.saveAndClose("first", author.openWithFlags(path, forOverwriting))
		colleague := f.leeds.as(3)
		colleague.saveAndClose("second", colleague.openWithFlags(path, forOverwriting))
		f.healAndCommit()
		require.Subset(f, f.readConflictCopies(), []string{"first", "second"})
	})
}

func TestSaveToAReplacedFileUnderAnOwnerNameIsKept(t *testing.T) {
	t.Parallel()
	runWithOwnerName(t, func(f *testCluster, author user, path string) {
		handle, _ := author.edit(path)
		f.leeds.as(3).unlink(path)
		author.saveAndClose("next", handle)
		f.waitUntilConverged()
		require.Contains(f, f.readConflictCopies(), "next")
	})
}

func TestDocumentThatAnUnfinishedSaveRenamedIsKeptUnderAnyName(t *testing.T) {
	t.Parallel()
	for _, names := range [][2]string{{"notes.txt", "new 1.dat"}, {"notes.dwl", "notes.1f"}, {"notes.dwl", "notes.2f/notes.dwl"}, {"notes.tmp", "notes.bak"}, {"~$notes.xlsx", "old.tmp"}} {
		t.Run(names[0], func(t *testing.T) {
			runFailedSave(t, func(f *testCluster, author user) {
				author.write(names[0], "mine")
				f.waitUntilConverged()
				author.mkdir("notes.2f")
				author.rename(names[0], names[1])
				f.world.Sleep(time.Minute)
				f.perth.as(2).write(names[0], "theirs")
				f.waitUntilConverged()
				require.Equal(t, []string{"mine"}, f.readConflictCopies())
			})
		})
	}
}

func TestOwnerFileThatIsWrittenSlowlyMakesNoCopy(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.edit("plan.dwg")
		handle := author.openWithFlags("plan.dwl", forOverwriting)
		for offset := range int64(3) {
			require.NoError(t, author.tryWriteAt(handle, "x", offset))
			f.world.Sleep(2 * time.Second)
		}
		author.close(handle)
		f.waitUntilConverged()
		require.Empty(t, f.readConflictCopies())
	})
}

func TestCompanionOfAnotherKindOfDocumentIsInNoFileSet(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"site.dwl", "site.bak"} {
		runWithFiles(t, []string{"site.dgn", path}, func(f *testCluster, alice, bob user) {
			handle, _ := alice.edit(path)
			f.cutUntilRegrant()
			bob.rewrite("bbb", "site.dgn")
			alice.saveAndClose("aaa", handle)
			f.healAndCommit()
			f.requireSets(map[string]string{"site.dgn": "bbb", path: "aaa"})
		})
	}
}

func TestOpenOwnerFileKeepsNoDocumentOnABranch(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"site.dgn", "site.dwl"}, func(f *testCluster, alice, bob user) {
		alice.edit("site.dwl")
		f.cutUntilRegrant()
		bob.rewrite("bbb", "site.dgn", "site.dwl")
		f.healAndCommit()
		_, text := alice.edit("site.dgn")
		require.Equal(t, "bbb", text)
	})
}

func TestRenameOfACommittedTemporaryFileToAContestedNewNameIsKept(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.write("new 1.dat", "mine")
		f.requireTree(map[string]string{"plan.dwg": "base", "new 1.dat": "mine"})
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		author.rename("new 1.dat", "notes.txt")
		f.cutUntilRegrant()
		f.perth.as(2).write("notes.txt", "theirs")
		f.healAndCommit()
		require.Equal(t, []string{"mine", "mine"}, f.readConflictCopies())
		require.Equal(t, []string{"mine"}, f.readListedCopies()) // of the source, which stays
	})
}

func TestUncommittedOwnerFileKeepsNoDocumentOnABranch(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"site.dgn", "site.dwl"}, func(f *testCluster, alice, bob user) {
		f.leeds.DelayRequest = delayCommits(time.Hour)
		alice.rewrite("aaa", "site.dwl")
		f.cutUntilRegrant()
		bob.rewrite("bbb", "site.dgn")
		f.healAndCommit()
		require.Equal(t, "bbb", alice.read("site.dgn"))
	})
}
