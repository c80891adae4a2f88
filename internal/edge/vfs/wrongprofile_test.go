package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
)

// These profiles take notes.txt for a companion of every file with its stem, for an owner file by its prefix, or for a temporary file.
const (
	wrongBackupProfile      = "[[documents]]\nbackups = ['{stem}.txt']"
	wrongOwnerProfile       = "[[documents]]\nowners = ['{stem}.txt']"
	wrongOwnerPrefixProfile = "[[documents]]\nowners = ['n{word}']"
	wrongTemporaryProfile   = "temporary = ['*.txt']"
)

func runWithWrongProfile(t *testing.T, text string, scenario func(f *testCluster, alice, bob user)) {
	t.Run(text, func(t *testing.T) {
		t.Parallel()
		runWithFiles(t, []string{"notes.txt", "notes.dwg"}, scenario)
	})
}

func TestSaveThroughAFileThatAProfileTakesForTheDocumentIsKept(t *testing.T) {
	t.Parallel()
	for _, text := range []string{wrongBackupProfile, wrongOwnerProfile, wrongTemporaryProfile + "\n" + wrongBackupProfile} {
		for _, secondName := range []string{"notes.new", "notes.part"} {
			for _, pause := range []time.Duration{0, time.Minute} {
				runWithWrongProfile(t, fmt.Sprintf("%s # %s after %s", text, secondName, pause), func(f *testCluster, alice, _ user) {
					f.leeds.addProfile(text)
					save := func(saver user, temporary, contents string) {
						saver.write(temporary, contents)
						f.world.Sleep(pause)
						saver.rename(temporary, "notes.txt")
						f.waitUntilConverged()
					}
					save(alice, "notes.new", "aaa")
					save(f.leeds.as(3), secondName, "ccc")
					require.Contains(f, f.readConflictCopies(), "aaa")
				})
			}
		}
	}
}

func TestNoProfileOpensAFileThatAnotherOfficeEdits(t *testing.T) {
	t.Parallel()
	runWithWrongProfile(t, wrongOwnerProfile, func(f *testCluster, alice, bob user) {
		f.leeds.addProfile(wrongOwnerProfile)
		bob.openAll("notes.txt")
		alice.openAll("notes.dwg")
		_, err := alice.tryOpen("notes.txt", forWriting)
		f.requireRefusal(err, "perth")
	})
}

func TestNoProfileReopensAnOwnFileThatAnotherOfficeHasTakenSince(t *testing.T) {
	t.Parallel()
	runWithWrongProfile(t, wrongOwnerProfile, func(f *testCluster, alice, bob user) {
		f.leeds.addProfile(wrongOwnerProfile)
		alice.rewrite("aaa", "notes.dwg", "notes.txt")
		bob.openAll("notes.txt")
		_, err := alice.tryOpen("notes.txt", forWriting)
		f.requireRefusal(err, "perth")
	})
}

func TestNoProfileOpensAnOutdatedVersionAfterExpiry(t *testing.T) {
	t.Parallel()
	for _, text := range []string{wrongOwnerProfile, wrongTemporaryProfile} {
		runWithWrongProfile(t, text, func(f *testCluster, alice, bob user) {
			f.leeds.addProfile(text)
			f.leeds.IsCut = true
			alice.rewrite("aaa", "notes.txt")
			f.world.Sleep(5 * time.Second)
			alice.openAll("notes.dwg")
			f.cutUntilRegrant()
			bob.rewrite("bbb", "notes.txt")
			_, err := alice.tryOpen("notes.txt", forWriting)
			require.ErrorIs(f, err, filesystem.ErrCutOff)
		})
	}
}

func TestEditorReopensItsOwnerFileAfterExpiry(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan.dwg"}, func(f *testCluster, alice, _ user) {
		alice.openAll("plan.dwg")
		alice.write("plan.dwl", "alice")
		f.waitUntilConverged()
		f.cutUntilRegrant()
		alice.openAll("plan.dwl")
	})
}

func TestFailoverKeepsTheLockOfADocumentWhateverTheNewProfiles(t *testing.T) {
	t.Parallel()
	runWithWrongProfile(t, wrongOwnerPrefixProfile, func(f *testCluster, alice, bob user) {
		alice.openAll("notes.txt")
		f.leeds.addProfile(wrongOwnerPrefixProfile)
		f.leeds.restart()
		f.world.Sleep(5 * time.Second)
		_, err := bob.tryOpen("notes.txt", forWriting)
		f.requireRefusal(err, "leeds")
	})
}

func TestUnfinishedWriteBesideAClosedTemporaryFileIsNotPublished(t *testing.T) {
	t.Parallel()
	runWithWrongProfile(t, wrongOwnerProfile, func(f *testCluster, alice, bob user) {
		f.leeds.addProfile(wrongOwnerProfile)
		alice.write("notes.new", "aaa")
		alice.rename("notes.new", "notes.txt")
		require.NoError(f, alice.tryWriteAt(alice.openAll("notes.txt")[0], "x", 0))
		f.world.Sleep(5 * time.Second)
		require.Equal(f, "aaa", bob.read("notes.txt"))
	})
}
