package vfs_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/replica"
)

// oversizedText is data for which a fullStore has no space.
const oversizedText = "oversized"

var forOverwriting = filesystem.OpenFlags{Write: true, Truncate: true}

type fullStore struct{ content.Store }

type fullFile struct{ content.File }

func (s fullStore) Open(draft *api.Draft) content.File { return fullFile{s.Store.Open(draft)} }

func (f fullFile) WriteAt(data []byte, offset int64) (int, error) {
	if string(data) == oversizedText {
		return 0, content.ErrNoSpace
	}
	return f.File.WriteAt(data, offset)
}

// runFailedSave commits "base" as plan.dwg in an office that has a fullStore.
func runFailedSave(t *testing.T, scenario func(f *testCluster, author user)) {
	runCluster(t, func(f *testCluster) {
		f.leeds.Content = fullStore{f.Blobs}
		f.leeds.restart()
		f.waitUntilConverged()
		f.leeds.as(1).write("plan.dwg", "base")
		f.waitUntilConverged()
		scenario(f, f.leeds.as(1))
	})
}

func (u user) openWithFlags(path string, flags filesystem.OpenFlags) filesystem.HandleID {
	u.testCluster.Helper()
	handle, err := u.tryOpen(path, flags)
	require.NoError(u.testCluster, err, path)
	return handle
}

func (u user) tryWriteAt(handle filesystem.HandleID, text string, offset int64) error {
	_, err := u.fs.Write(handle, []byte(text), offset)
	return err
}

func (u user) tryClose(handle filesystem.HandleID) error {
	defer u.fs.Release(handle)
	return u.fs.Flush(handle)
}

func TestSaveWithAFailedWriteNeverBecomesTheHead(t *testing.T) {
	t.Parallel()
	for _, written := range []string{"", "ha"} {
		for _, isFlushed := range []bool{false, true} {
			t.Run(fmt.Sprintf("written=%q,isFlushed=%t", written, isFlushed), func(t *testing.T) {
				runFailedSave(t, func(f *testCluster, author user) {
					handle := author.openWithFlags("plan.dwg", forOverwriting)
					author.writeHandle(handle, written)
					if isFlushed {
						require.NoError(t, f.leeds.fs.Flush(handle))
					}
					require.ErrorIs(t, author.tryWriteAt(handle, oversizedText, 2), content.ErrNoSpace)
					closeErr := author.tryClose(handle)
					expected := map[string]string{"plan.dwg": "base"}
					if written != "" {
						expected[leedsCopy] = written
					}
					f.requireTree(expected)
					require.ErrorIs(t, closeErr, content.ErrNoSpace)

					author.write("plan.dwg", "retry")
					expected["plan.dwg"] = "retry"
					f.requireTree(expected)
				})
			})
		}
	}
}

func TestRefusedSaveDoesNotBecomeTheHeadLater(t *testing.T) {
	t.Parallel()
	calls := map[string]func(filesystem.FileSystem, filesystem.HandleID) error{"fsync": filesystem.FileSystem.Fsync, "close": filesystem.FileSystem.Flush}
	for name, save := range calls {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,restarts=%t", name, restarts), func(t *testing.T) {
				runFailedSave(t, func(f *testCluster, author user) {
					handle := author.openWithFlags("plan.dwg", forOverwriting)
					author.writeHandle(handle, "ha")
					f.leeds.DurableErr = replica.ErrNoQuorum
					require.ErrorIs(t, save(f.leeds.fs, handle), replica.ErrNoQuorum)
					f.leeds.DurableErr = nil
					if restarts {
						f.leeds.restart()
					} else {
						require.ErrorIs(t, author.tryClose(handle), replica.ErrNoQuorum)
					}
					f.requireTree(map[string]string{"plan.dwg": "base", leedsCopy: "ha"})
				})
			})
		}
	}
}

func TestRefusedSaveCanBeRepeatedThroughItsHandle(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		handle, _ := author.edit("plan.dwg")
		author.writeHandle(handle, "ne")
		f.leeds.DurableErr = replica.ErrNoQuorum
		require.Error(t, f.leeds.fs.Fsync(handle))
		f.leeds.DurableErr = nil
		author.writeHandle(handle, "ne")
		require.Error(t, f.leeds.fs.Fsync(handle))
		require.NoError(t, author.tryWriteAt(handle, "xt", 2))
		author.close(handle)
		f.requireTree(map[string]string{"plan.dwg": "next", leedsCopy: "nese"})
	})
}

func TestFailedWriteKeepsTheFinishedSaveOfAnotherHandle(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		handle, _ := author.edit("plan.dwg")
		author.write("plan.dwg", "next")
		require.Error(t, author.tryWriteAt(handle, oversizedText, 0))
		require.Error(t, author.tryClose(handle))
		f.requireTree(map[string]string{"plan.dwg": "next"})
	})
}

func TestFailedReplacementKeepsTheDeletionAndThePreviousVersion(t *testing.T) {
	t.Parallel()
	faults := maps.Clone(saveInterruptions)
	faults["full disk"] = func(u user, handle filesystem.HandleID) {
		require.Error(u.testCluster, u.tryWriteAt(handle, oversizedText, 2))
		require.Error(u.testCluster, u.tryClose(handle))
	}
	for name, interrupt := range faults {
		t.Run(name, func(t *testing.T) {
			runFailedSave(t, func(f *testCluster, author user) {
				author.unlink("plan.dwg")
				handle := author.openWithFlags("plan.dwg", forWriting)
				author.writeHandle(handle, "ha")
				interrupt(author, handle)
				f.world.Sleep(2 * leaseTerm)
				_, err := f.perth.as(2).lookup("plan.dwg")
				require.ErrorIs(t, err, filesystem.ErrNotFound)
				versions := f.listVersions(namespace.NewKey(namespace.RootID, "plan.dwg").Encode())
				require.Len(t, versions, 2)
				require.Nil(t, versions[0].GetInode())
				require.EqualValues(t, len("base"), versions[1].GetInode().GetContent().GetSize())
			})
		})
	}
}

func TestFailedSaveKeepsTheEarlierFlushOfItsHandle(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		handle, _ := author.edit("plan.dwg")
		author.writeHandle(handle, "next")
		require.NoError(t, f.leeds.fs.Flush(handle))
		author.writeHandle(handle, "la")
		require.Error(t, author.tryWriteAt(handle, oversizedText, 2))
		require.Error(t, author.tryClose(handle))
		f.waitUntilConverged()
		entries, err := f.leeds.fs.ReadDirectory(author.caller, filesystem.RootNode)
		require.NoError(t, err)
		var texts []string
		for _, entry := range entries {
			texts = append(texts, author.read(entry.Name))
		}
		require.ElementsMatch(t, []string{"base", "next", "laxt"}, texts)
	})
}

func TestFailedTemporaryFileCannotReplaceTheDocument(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"sav1.tmp", "unrecognized"} {
		for _, state := range []string{"open", "closed", "synced and closed"} {
			t.Run(name+","+state, func(t *testing.T) {
				runFailedSave(t, func(f *testCluster, author user) {
					handle := author.openWithFlags(name, forWriting)
					author.writeHandle(handle, "ha")
					if state == "synced and closed" {
						require.NoError(t, f.leeds.fs.Fsync(handle))
					}
					require.Error(t, author.tryWriteAt(handle, oversizedText, 2))
					if state != "open" {
						_ = author.tryClose(handle) // the program ignores errors
					}
					require.Error(t, author.tryRename(name, "plan.dwg"))
					f.waitUntilConverged()
					require.Equal(t, "base", f.perth.as(2).read("plan.dwg"))
				})
			})
		}
	}
}

func TestEmptyingIsPublishedWithItsReplacement(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		handle := author.openWithFlags("plan.dwg", forOverwriting)
		require.NoError(t, f.leeds.fs.Fsync(handle))
		f.world.Sleep(10 * time.Second)
		require.Equal(t, "base", f.perth.as(2).read("plan.dwg"))
		author.close(handle)
		f.world.Sleep(500 * time.Millisecond)
		require.Equal(t, "base", f.perth.as(2).read("plan.dwg"))
		handle, text := author.edit("plan.dwg")
		require.Empty(t, text)
		author.writeHandle(handle, "v2")
		author.close(handle)
		f.requireTree(map[string]string{"plan.dwg": "v2"})
	})
}

func TestEmptyingIsPublishedWhenTheEditSessionEnds(t *testing.T) {
	t.Parallel()
	for name, endSession := range map[string]func(*testCluster){
		"idle":     func(f *testCluster) { require.NoError(f, f.leeds.fs.WaitCommitted(time.Minute)); f.leeds.IsCut = true },
		"failover": func(f *testCluster) { f.leeds.restart() },
		"recall": func(f *testCluster) {
			_, text := f.perth.as(2).edit("plan.dwg")
			require.Empty(f, text)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFailedSave(t, func(f *testCluster, author user) {
				author.write("plan.dwg", "")
				endSession(f)
				f.requireTree(map[string]string{"plan.dwg": ""})
			})
		})
	}
}

func TestSaveThroughAHandleOfAReplacedFileBecomesACopy(t *testing.T) {
	t.Parallel()
	for name, replace := range map[string]func(user){
		"rename":   func(u user) { u.write("sav1.tmp", "other"); u.rename("sav1.tmp", "plan.dwg") },
		"recreate": func(u user) { u.unlink("plan.dwg"); u.write("plan.dwg", "other") },
	} {
		t.Run(name, func(t *testing.T) {
			runFailedSave(t, func(f *testCluster, author user) {
				handle, _ := author.edit("plan.dwg")
				otherProcess := author
				otherProcess.caller.Client += 1000
				replace(otherProcess)
				author.writeHandle(handle, "edit")
				require.NoError(t, f.leeds.fs.Fsync(handle))
				author.close(handle)
				f.requireTree(map[string]string{"plan.dwg": "other", leedsCopy: "edit"})
			})
		})
	}
}

func TestUnlinkedScratchFileLeavesNoCopy(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		handle := author.openWithFlags("scratch", forWriting)
		author.unlink("scratch")
		author.writeHandle(handle, "private")
		author.close(handle)
		f.requireTree(map[string]string{"plan.dwg": "base"})
	})
}

func TestOpenFileKeepsItsVersionNumberThroughARename(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.write("plan.dwg", "second")
		f.waitUntilConverged()
		node := author.stat("plan.dwg").Node
		f.leeds.as(3).openWithFlags("plan.dwg", filesystem.OpenFlags{})
		author.saveLikeAutoCAD("plan", "third")
		for range 2 {
			label, err := f.leeds.fs.GetLabel(node)
			require.NoError(t, err)
			require.Equal(t, uint64(2), label.VersionNumber)
			f.waitUntilConverged()
		}
	})
}

func TestReleasePublishesItsSaveAlthoughAnOpenOvertookIt(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		handle, _ := author.edit("plan.dwg")
		author.writeHandle(handle, "next")
		require.NoError(t, f.leeds.fs.Flush(handle))
		author.edit("plan.dwg")
		f.leeds.fs.Release(handle)
		f.requireTree(map[string]string{"plan.dwg": "next"})
	})
}

func TestFailedCreationByAnotherClientUndoesNoRemoval(t *testing.T) {
	t.Parallel()
	faults := maps.Clone(saveInterruptions)
	faults["full disk"] = func(u user, handle filesystem.HandleID) {
		require.Error(u.testCluster, u.tryWriteAt(handle, oversizedText, 2))
		require.Error(u.testCluster, u.tryClose(handle))
	}
	for name, interrupt := range faults {
		t.Run(name, func(t *testing.T) {
			runFailedSave(t, func(f *testCluster, author user) {
				author.startClient(1).unlink("plan.dwg")
				handle := author.openWithFlags("plan.dwg", forWriting)
				author.writeHandle(handle, "ha")
				interrupt(author, handle)
				f.world.Sleep(2 * leaseTerm)
				require.NotEqual(t, "base", f.perth.as(2).readTree("")["plan.dwg"])
			})
		})
	}
}

func TestFailedCreationUndoesNoMoveToAnotherDirectory(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		f.perth.as(2).mkdir("processed")
		f.waitUntilConverged()
		author.rename("plan.dwg", "processed/plan.dwg")
		handle := author.openWithFlags("plan.dwg", forWriting)
		require.Error(t, author.tryWriteAt(handle, oversizedText, 0))
		require.Error(t, author.tryClose(handle))
		f.world.Sleep(2 * leaseTerm)
		f.requireTree(map[string]string{"processed/plan.dwg": "base"})
	})
}
