package vfs_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
)

// makeTree makes six files in each directory, and four subdirectories down to depth.
func (u user) makeTree(directory string, depth int) {
	u.mkdir(directory)
	for index := range 6 {
		u.write(fmt.Sprint(directory, "/file", index), "text")
	}
	for index := 0; depth > 0 && index < 4; index++ {
		u.makeTree(fmt.Sprint(directory, "/part", index), depth-1)
	}
}

// visitTree calls visit for each name beneath directory, and last for directory.
func (u user) visitTree(directory string, visit func(path string, isDirectory bool)) {
	entries, err := u.fs.ReadDirectory(u.caller, u.stat(directory).Node)
	require.NoError(u.testCluster, err)
	for _, entry := range entries {
		if entry.Kind == api.Kind_KIND_DIRECTORY {
			u.visitTree(directory+"/"+entry.Name, visit)
		} else {
			visit(directory+"/"+entry.Name, false)
		}
	}
	visit(directory, true)
}

func (u user) removeTree(directory string) {
	u.visitTree(directory, func(path string, isDirectory bool) {
		if parent, name := u.resolveParent(path); isDirectory {
			require.NoError(u.testCluster, u.fs.RemoveDirectory(u.caller, parent, name))
		} else {
			u.unlink(path)
		}
	})
}

// startLoggedRemoval leaves perth cut off, with the acknowledged removal of "site" in its log.
func startLoggedRemoval(f *testCluster) {
	f.perth.as(2).makeTree("site", 0)
	f.waitUntilConverged()
	f.leeds.as(1).readTree("")
	f.perth.IsCut = true
	f.perth.as(2).removeTree("site")
}

func TestLoggedRemovalSurvivesARestartAndPrecedesANewDirectory(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		startLoggedRemoval(f)
		f.perth.restart()
		_, err := f.perth.as(2).lookup("site")
		require.ErrorIs(t, err, filesystem.ErrNotFound)
		f.perth.IsCut = false
		f.perth.as(2).mkdir("site")
		f.perth.as(2).write("site/new", "new")
		f.requireTree(map[string]string{"site/new": "new"})
	})
}

func TestLoggedRemovalKeepsAnotherOfficesLaterFile(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		startLoggedRemoval(f)
		f.world.Sleep(regrantWait)
		f.leeds.as(1).write("site/new", "new")
		f.waitUntilConverged()
		f.perth.IsCut = false
		f.requireTree(map[string]string{"site/new": "new"})
	})
}

func TestTreeOfAnotherOfficeIsRemoved(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.as(1).makeTree("tree", 2)
		f.waitUntilConverged()
		f.perth.as(0).removeTree("tree")
		f.requireTree(map[string]string{})
		_, err := f.leeds.as(1).lookup("tree")
		require.ErrorIs(t, err, filesystem.ErrNotFound)
	})
}
