package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/replica"
)

func (u user) tryRemoveDirectory(path string) error {
	parent, name := u.resolveParent(path)
	return u.fs.RemoveDirectory(u.caller, parent, name)
}

func (f *testCluster) startOutage() (first user) {
	first = f.leeds.as(1)
	first.mkdir("jobs")
	first.write("plan.dwg", "base")
	f.waitUntilConverged()
	f.leeds.IsCut = true
	f.world.Sleep(10 * time.Second)
	return first
}

func TestDirectoryOfAnOutageCanBeRenamedDuringIt(t *testing.T) {
	t.Parallel()
	for _, failsOver := range []bool{false, true} {
		t.Run(fmt.Sprint("failover: ", failsOver), func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				first, second := f.startOutage(), f.perth.as(2)
				second.mkdir("New folder")
				second.write("New folder/other", "other")
				first.mkdir("New folder")
				first.mkdir("New folder/survey")
				first.write("New folder/survey/points.csv", "points")
				first.rename("plan.dwg", "New folder/plan.dwg")
				survey := first.stat("New folder/survey").Node
				first.rename("New folder", "Site")
				first.rename("Site", "site")
				first.rename("site", "jobs/site")
				require.Equal(t, survey, first.stat("jobs/site/survey").Node, "a working directory stays valid")
				if failsOver {
					f.leeds.restart()
				}
				first.write("jobs/site/survey/notes.txt", "notes")
				first.mkdir("New folder")
				require.Empty(t, first.readTree("New folder/"))
				require.ErrorIs(t, first.tryRename("jobs", "work"), filesystem.ErrCutOff)
				f.leeds.IsCut = false
				f.requireTree(map[string]string{
					"New folder/other": "other", "jobs/site/plan.dwg": "base", "jobs/site/survey/points.csv": "points", "jobs/site/survey/notes.txt": "notes",
				})
			})
		})
	}
}

func TestDirectoryOfAnOutageCanBeRemovedDuringIt(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first := f.startOutage()
		for index := range 2 {
			first.mkdir("work")
			first.mkdir("work/nested")
			first.write("work/kept", fmt.Sprint("kept", index))
			handle, _ := first.edit("work/nested/scratch")
			f.requireRefusal(first.tryRename("work", "other"), "leeds")
			first.close(handle)
			require.ErrorIs(t, first.tryRemoveDirectory("work/nested"), filesystem.ErrNotEmpty)
			first.unlink("work/nested/scratch")
			first.rename("work/kept", "kept")
			require.NoError(t, first.tryRemoveDirectory("work/nested"))
			require.NoError(t, first.tryRemoveDirectory("work"))
		}
		f.leeds.restart()
		f.leeds.IsCut = false
		f.requireTree(map[string]string{"plan.dwg": "base", "kept": "kept1"})
		_, err := f.perth.as(2).lookup("work")
		require.ErrorIs(t, err, filesystem.ErrNotFound)
	})
}

// readHistory returns the contents of the versions of a name, newest first.
func (f *testCluster) readHistory(directoryID, name string) (texts []string) {
	f.waitUntilConverged()
	for _, version := range f.ListVersions(namespace.NewKey(directoryID, name).Encode(), 100) {
		if version.GetInode() != nil {
			texts = append(texts, f.Blobs.ReadText(version.GetInode().GetContent()))
		}
	}
	return texts
}

func TestSavesInARemovedDirectoryOfAnOutageReachTheHistory(t *testing.T) {
	t.Parallel()
	for _, removerUID := range []uint32{1, 3} {
		runCluster(t, func(f *testCluster) {
			author, remover := f.startOutage(), f.leeds.as(removerUID)
			author.mkdir("jobs/new")
			for _, text := range []string{"first", "again"} {
				author.mkdir("jobs/new/tender")
				author.write("jobs/new/tender/deck.dwg", text)
				f.world.Sleep(time.Minute)
				remover.revise("jobs/new/tender/deck.dwg", "#####")
				remover.unlink("jobs/new/tender/deck.dwg")
				remover.removeEmptyDirectory("jobs/new/tender")
			}
			author.rename("jobs/new", "jobs/site")
			key := namespace.NewKey(author.stat("jobs/site").Inode.GetFileId(), "tender")
			f.leeds.restart()
			f.healAndCommit()
			for generation, text := range []string{"first", "again"} {
				expected := []string{"#####", text}
				if removerUID == 1 { // the directory has only the remover's saves, so it is dropped
					expected = nil
				}
				require.Equal(t, expected, f.readHistory(namespace.DeriveDirectoryID(key, uint64(generation)), "deck.dwg"))
			}
			_, err := f.perth.as(2).lookup("jobs/site/tender")
			require.ErrorIs(t, err, filesystem.ErrNotFound)
		})
	}
}

func TestMoveOfAnUnsentDirectoryThatExceedsOneBatchWaitsForTheLink(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		author, stream := f.startOutage(), make([]byte, namespace.MaxXattrValueBytes)
		author.mkdir("new")
		author.mkdir("new/photos")
		for index := range replica.MaxBatchBytes/len(stream) + 1 {
			path := fmt.Sprint("new/photos/", index)
			author.write(path, "photo")
			require.NoError(t, author.fs.SetXattr(author.caller, author.stat(path).Node, "user.thumbnail", stream, filesystem.XattrCreate))
		}
		require.ErrorIs(t, author.tryRename("new", "survey"), filesystem.ErrCutOff)
		f.healAndCommit()
		f.waitUntilConverged()
		author.rename("new", "survey")
		require.Equal(t, "photo", author.read("survey/photos/0"))
	})
}

func TestDirectoryOfAnOutageTakesTheNameOfARemovedOne(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		author := f.startOutage()
		for _, directory := range []string{"out", "out.new"} {
			author.mkdir(directory)
			author.write(directory+"/part", directory)
		}
		author.unlink("out/part")
		author.removeEmptyDirectory("out")
		author.rename("out.new", "out")
		f.healAndCommit()
		f.requireTree(map[string]string{"plan.dwg": "base", "out/part": "out.new"})
	})
}
