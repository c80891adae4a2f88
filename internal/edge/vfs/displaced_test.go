package vfs_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (u user) removeEmptyDirectory(path string) {
	parent, name := u.resolveParent(path)
	require.NoError(u.testCluster, u.fs.RemoveDirectory(u.caller, parent, name))
}

func (u user) createSite(directory, text string) {
	u.mkdir(directory)
	u.mkdir(directory + "/floor")
	u.write(directory+"/floor/plan.dwg", text)
}

func (u user) removeSite(directory string) {
	u.unlink(directory + "/floor/plan.dwg")
	u.removeEmptyDirectory(directory + "/floor")
	u.removeEmptyDirectory(directory)
}

// requireSiteFiles checks the contents of the files in site/floor, visible copies included, and of the listed copies.
func (f *testCluster) requireSiteFiles(expectedVisible, expectedListed []string) {
	f.Helper()
	require.ElementsMatch(f, expectedListed, f.readListedCopies(), "listed copies")
	require.ElementsMatch(f, expectedVisible, slices.Collect(maps.Values(f.perth.as(99).readTree("site/floor/"))), "files")
}

func TestReplacedDirectoryKeepsTheVersionsThatItsUserDidNotKnow(t *testing.T) {
	t.Parallel()
	for style, replace := range map[string]func(u user, text string){
		"remove and create": func(u user, text string) {
			u.removeSite("site")
			u.createSite("site", text)
		},
		"remove and rename": func(u user, text string) {
			u.createSite("site.new", text)
			u.removeSite("site")
			u.rename("site.new", "site")
		},
		"swap and remove": func(u user, text string) {
			u.createSite("site.new", text)
			u.rename("site", "site.old")
			u.rename("site.new", "site")
			u.removeSite("site.old")
		},
		"rename, remove and create": func(u user, text string) {
			u.rename("site", "site.old")
			u.removeSite("site.old")
			u.createSite("site", text)
		},
	} {
		for name, test := range map[string]struct {
			save                            func(editor user)
			expectedVisible, expectedListed []string
		}{
			"outdated":       {func(u user) { replace(u, "stale!") }, []string{"stale!", "theirs"}, nil},
			"equal contents": {func(u user) { replace(u, "theirs") }, []string{"theirs"}, nil},
			"no record":      {func(u user) { replace(u.as(3), "other") }, []string{"other"}, []string{"theirs"}},
			"reloaded": {func(u user) {
				u.read("site/floor/plan.dwg")
				replace(u, "merged")
			}, []string{"merged"}, []string{"theirs"}},
			"no record, and saved twice": {func(u user) {
				replace(u.as(3), "first")
				replace(u.as(3), "second")
			}, []string{"second"}, []string{"theirs"}},
		} {
			t.Run(style+"/"+name, func(t *testing.T) {
				runCluster(t, func(f *testCluster) {
					editor, author := f.leeds.as(1), f.perth.as(2)
					author.createSite("site", "base")
					f.waitUntilConverged()
					editor.read("site/floor/plan.dwg")
					author.write("site/floor/plan.dwg", "theirs")
					f.waitUntilConverged()
					test.save(editor)
					f.requireSiteFiles(test.expectedVisible, test.expectedListed)
				})
			})
		}
	}
}

func TestDisplacedVersionAdmitsOnlyTheReadersOfItsFormerDirectories(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor, author := f.leeds.as(1), f.perth.as(2)
		author.createSite("site", "base")
		require.NoError(t, author.setMode(author.stat("site").Node, 0o750))
		f.waitUntilConverged()
		editor.read("site/floor/plan.dwg")
		author.write("site/floor/plan.dwg", "theirs")
		f.waitUntilConverged()
		editor.removeSite("site")
		f.waitUntilConverged()
		f.leeds.restart()
		editor.createSite("site", "stale!")
		f.waitUntilConverged()
		entries, err := editor.fs.ReadDirectory(editor.caller, editor.stat("site/floor").Node)
		require.NoError(t, err)
		isPublicByText := map[string]bool{}
		for _, entry := range entries {
			path := "site/floor/" + entry.Name
			isPublicByText[editor.read(path)] = editor.stat(path).Inode.GetMode()&0o004 != 0
		}
		require.Equal(t, map[string]bool{"stale!": true, "theirs": false}, isPublicByText)
	})
}

func TestRemovalOfAnUnsentDirectoryKeepsAnotherUsersVersion(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		editor := f.leeds.as(1)
		editor.createSite("site", "base")
		f.world.Sleep(10 * time.Second)
		f.leeds.as(3).revise("site/floor/plan.dwg", "theirs")
		f.world.Sleep(10 * time.Second)
		editor.removeSite("site")
		editor.createSite("site", "stale!")
		f.leeds.IsCut = false
		f.requireSiteFiles([]string{"stale!", "theirs"}, nil)
	})
}

// removeSiteWithUnknownVersion returns the user of Leeds who has removed site without knowing its version "theirs".
func (f *testCluster) removeSiteWithUnknownVersion() user {
	editor, author := f.leeds.as(1), f.perth.as(2)
	author.createSite("site", "base")
	f.waitUntilConverged()
	editor.read("site/floor/plan.dwg")
	author.write("site/floor/plan.dwg", "theirs")
	f.waitUntilConverged()
	editor.removeSite("site")
	f.waitUntilConverged()
	return editor
}

func TestDirectoryThatAnotherOfficeRecreatesKeepsTheDeletedVersions(t *testing.T) {
	t.Parallel()
	for text, expectedListed := range map[string][]string{"other": {"theirs"}, "theirs": nil} {
		runCluster(t, func(f *testCluster) {
			f.removeSiteWithUnknownVersion()
			f.leeds.restart()
			f.perth.as(3).createSite("site", text)
			f.world.Sleep(20 * time.Second)
			f.requireSiteFiles([]string{text}, expectedListed)
		})
	}
}

func TestUnsentDirectoryKeepsTheVersionsUnderItsPath(t *testing.T) {
	t.Parallel()
	renameOntoPath := func(u user, text string) {
		u.createSite("site.new", text)
		u.rename("site.new", "site")
	}
	for style, create := range map[string]func(u user, text string){"rename": renameOntoPath, "mkdir": func(u user, text string) { u.createSite("site", text) }} {
		for _, isRepeated := range []bool{false, true} {
			t.Run(fmt.Sprint(style, "/", isRepeated), func(t *testing.T) {
				runCluster(t, func(f *testCluster) {
					editor := f.removeSiteWithUnknownVersion()
					f.leeds.IsCut = true
					if f.world.Sleep(10 * time.Second); isRepeated {
						create(editor, "discarded")
						editor.removeSite("site")
					}
					create(editor, "stale!")
					f.leeds.IsCut = false
					f.world.Sleep(40 * time.Second)
					f.requireSiteFiles([]string{"stale!", "theirs"}, nil)
				})
			})
		}
	}
}

func TestSaveInAMovedDirectoryMakesNoCopyUnderItsFormerPath(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor := f.leeds.as(1)
		f.perth.as(2).createSite("site", "theirs")
		f.waitUntilConverged()
		editor.rename("site", "archive")
		editor.createSite("site", "next")
		f.waitUntilConverged()
		editor.unlink("archive/floor/plan.dwg")
		editor.write("archive/floor/plan.dwg", "corrected")
		f.world.Sleep(40 * time.Second)
		f.requireSiteFiles([]string{"next"}, []string{"theirs"}) // listed in archive alone
	})
}
