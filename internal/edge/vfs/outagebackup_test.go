package vfs_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

func TestSaveInAnOutageReplacesAnUnleasedBackup(t *testing.T) {
	t.Parallel()
	for _, backup := range []string{"plan.dwg~", "plan.dwg.orig"} {
		for _, isContested := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isContested=%t", backup, isContested), func(t *testing.T) {
				runClusterWithTerm(t, 30*time.Minute, func(f *testCluster) {
					f.perth.as(2).write(backup, "older")
					f.perth.as(2).write("other.txt", "other")
					editor, otherUser, handle := f.startEdit()
					editor.readTree("")
					f.leeds.IsCut = true
					f.world.Sleep(10 * time.Second)
					editor.write("sav1.tmp", "next")
					require.ErrorIs(t, editor.tryRename("sav1.tmp", "other.txt"), filesystem.ErrCutOff)
					editor.close(handle)
					if backup == "plan.dwg~" {
						editor.unlink(backup)
					}
					editor.rename("plan.dwg", backup)
					editor.rename("sav1.tmp", "plan.dwg")
					expected := map[string]string{"plan.dwg": "next", backup: "base", "other.txt": "other"}
					if isContested {
						otherUser.write(backup, "theirs")
						expected[backup] = "theirs"
					}
					f.healAndCommit()
					f.requireTree(expected)
				})
			})
		}
	}
}

func TestRenameOntoAContestedBackupKeepsTheDocumentVisible(t *testing.T) {
	t.Parallel()
	for _, isOpen := range []bool{false, true} {
		runClusterWithTerm(t, 30*time.Minute, func(f *testCluster) {
			f.perth.as(2).write("plan.dwg.old", "older")
			editor, otherUser, handle := f.startEdit()
			if !isOpen {
				editor.close(handle)
			}
			editor.readTree("")
			f.leeds.IsCut = true
			f.world.Sleep(10 * time.Second)
			editor.rename("plan.dwg", "plan.dwg.old")
			if isOpen {
				editor.close(handle)
			}
			otherUser.write("plan.dwg.old", "theirs")
			f.healAndCommit()
			f.world.Sleep(3 * time.Minute)
			f.waitUntilConverged()
			texts := slices.Collect(maps.Values(otherUser.readTree("")))
			assert.ElementsMatch(t, []string{"base", "theirs"}, texts, "isOpen=%t", isOpen)
		})
	}
}

func TestSaveInAnOutageSucceedsWhateverItDoesWithItsBackup(t *testing.T) {
	t.Parallel()
	renameToBackup := func(editor user, backup string) { editor.rename("plan.dwg", backup) }
	for name, save := range map[string]struct {
		backup     string
		isAbsent   bool
		makeBackup func(editor user, backup string)
	}{
		"unknown suffix": {backup: "plan.skb", makeBackup: renameToBackup},
		"unrelated name": {backup: "previous.sav", makeBackup: renameToBackup},
		"new name":       {backup: "previous.sav", isAbsent: true, makeBackup: renameToBackup},
		"subdirectory":   {backup: "old/plan.dwg", makeBackup: renameToBackup},
		"overwritten":    {backup: "plan.dwg~", makeBackup: func(editor user, backup string) { editor.write(backup, editor.read("plan.dwg")) }},
		"deleted earlier": {backup: "Backup of plan.wbk", makeBackup: func(editor user, backup string) {
			editor.unlink(backup)
			editor.testCluster.world.Sleep(5 * time.Second)
			editor.rename("plan.dwg", backup)
		}},
		"deleted and copied": {backup: "plan.dwg1", makeBackup: func(editor user, backup string) {
			editor.unlink(backup)
			editor.write(backup, editor.read("plan.dwg"))
		}},
		"rotated": {backup: "plan.dwg1", makeBackup: func(editor user, backup string) {
			editor.rename(backup, "plan.dwg2")
			editor.rename("plan.dwg", backup)
		}},
	} {
		for _, isContested := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isContested=%t", name, isContested), func(t *testing.T) {
				runClusterWithTerm(t, 30*time.Minute, func(f *testCluster) {
					f.perth.as(2).mkdir("old")
					if f.perth.as(2).write("plan.dwg2", "oldest"); !save.isAbsent {
						f.perth.as(2).write(save.backup, "older")
					}
					editor, otherUser, handle := f.startEdit()
					editor.readTree("")
					f.leeds.IsCut = true
					f.world.Sleep(10 * time.Second)
					for _, text := range []string{"first", "second"} {
						save.makeBackup(editor, save.backup)
						editor.write("sav1.tmp", text)
						editor.close(handle)
						editor.rename("sav1.tmp", "plan.dwg")
						handle, _ = editor.edit("plan.dwg")
						f.world.Sleep(10 * time.Second)
					}
					editor.close(handle)
					expectedBackup := "first"
					if isContested {
						expectedBackup = "theirs"
						otherUser.write(save.backup, expectedBackup)
					}
					f.healAndCommit()
					require.Equal(t, "second", otherUser.read("plan.dwg"))
					require.Equal(t, expectedBackup, otherUser.read(save.backup))
					if isContested {
						require.Contains(t, append(f.readConflictCopies(), f.readListedCopies()...), "first")
					} else {
						require.Empty(t, otherUser.listVisibleCopies())
					}
				})
			})
		}
	}
}

func TestOutageRefusesChangesOfFilesThatAreNoBackups(t *testing.T) {
	t.Parallel()
	runClusterWithTerm(t, 30*time.Minute, func(f *testCluster) {
		for _, name := range []string{"plan.xlsx", "planet.dwg"} {
			f.perth.as(2).write(name, "theirs")
		}
		editor, _, _ := f.startEdit()
		editor.readTree("")
		slow, err := editor.tryCreateExclusively("planet.new")
		require.NoError(t, err)
		editor.saveAndSync("ours", slow)
		f.waitUntilConverged()
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		editor.write("sav1.tmp", "ours")
		require.ErrorIs(t, editor.tryRename("planet.new", "planet.dwg"), filesystem.ErrCutOff)
		require.ErrorIs(t, editor.tryRename("sav1.tmp", "plan.xlsx"), filesystem.ErrCutOff)
		require.ErrorIs(t, editor.tryRename("planet.dwg", "moon.dwg"), filesystem.ErrCutOff)
		require.ErrorIs(t, editor.startClient(77).tryRename("plan.xlsx", "moon.xlsx"), filesystem.ErrCutOff)
		for _, flags := range []filesystem.OpenFlags{forWriting, {Write: true, Truncate: true}} {
			_, err := editor.tryOpen("plan.xlsx", flags)
			require.ErrorIs(t, err, filesystem.ErrCutOff)
		}
	})
}

func TestDocumentIsNoBackupOfItsTemporaryFile(t *testing.T) {
	t.Parallel()
	for _, document := range []string{"~$draft.xlsx", "draft.dwl", "draft.txt"} {
		for _, isCommitted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isCommitted=%t", document, isCommitted), func(t *testing.T) {
				runClusterWithTerm(t, 30*time.Minute, func(f *testCluster) {
					f.perth.as(2).write(document, "theirs")
					f.waitUntilConverged()
					editor, temporary := f.leeds.as(1), document+".3c9e8ab3"
					editor.readTree("")
					cutLink := func() {
						f.leeds.IsCut = true
						f.world.Sleep(10 * time.Second)
					}
					if !isCommitted {
						cutLink()
					}
					creator, err := editor.tryCreateExclusively(temporary)
					require.NoError(t, err)
					editor.saveAndSync("part", creator)
					handle, _ := editor.edit(temporary)
					editor.close(creator)
					if editor.saveAndSync("ours", handle); isCommitted {
						f.waitUntilConverged()
						cutLink()
					}
					require.ErrorIs(t, editor.tryRename(document, document+".9de7d3a9"), filesystem.ErrCutOff)
					require.ErrorIs(t, editor.tryRename(temporary, document), filesystem.ErrCutOff)
					editor.close(handle)
					f.healAndCommit()
					f.requireTree(map[string]string{document: "theirs", temporary: "ours"})
				})
			})
		}
	}
}

func TestDocumentThatPassesAsBackupKeepsEverySave(t *testing.T) {
	t.Parallel()
	for _, document := range []string{"plan final.dwg", "plan.dxf", "~$plan.xlsx"} {
		for _, isContested := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isContested=%t", document, isContested), func(t *testing.T) {
				runClusterWithTerm(t, 30*time.Minute, func(f *testCluster) {
					f.perth.as(2).write(document, "older")
					editor, otherUser, handle := f.startEdit()
					second := editor.startClient(77)
					second.read(document)
					editor.readTree("")
					f.leeds.IsCut = true
					f.world.Sleep(10 * time.Second)
					editor.saveAndClose("first", handle)
					editor.rename("plan.dwg", document)
					second.write(document, "second")
					if isContested {
						otherUser.write(document, "theirs")
					}
					f.healAndCommit()
					texts := slices.Concat(slices.Collect(maps.Values(otherUser.readTree(""))), f.readListedCopies())
					require.Subset(t, texts, []string{"first", "second"})
					require.Equal(t, map[bool]string{false: "second", true: "theirs"}[isContested], otherUser.read(document))
				})
			})
		}
	}
}

func TestCollisionOfNewFileLeavesLeasedSaveOfItsStem(t *testing.T) {
	t.Parallel()
	for _, isOpen := range []bool{false, true} {
		runClusterWithTerm(t, 30*time.Minute, func(f *testCluster) {
			editor, otherUser, handle := f.startEdit()
			editor.readTree("")
			f.leeds.IsCut = true
			f.world.Sleep(10 * time.Second)
			editor.write("plan.skb", "base")
			if editor.saveAndSync("ours", handle); !isOpen {
				editor.close(handle)
			}
			otherUser.write("plan.skb", "theirs")
			f.healAndCommit()
			expected := "ours"
			if isOpen {
				expected = "next"
				editor.saveAndClose(expected, handle)
			}
			f.requireTree(map[string]string{"plan.dwg": expected, "plan.skb": "theirs", "plan (conflict, leeds, user1": "base"})
		})
	}
}

func TestPublishedTemporaryFileNeedsNoVerifiedPathInAnOutage(t *testing.T) {
	t.Parallel()
	runClusterWithTerm(t, time.Minute, func(f *testCluster) {
		author := f.leeds.as(1)
		f.perth.as(2).mkdir("site")
		f.waitUntilConverged()
		author.write("site/plan.dwg", "base")
		author.edit("site/plan.dwg")
		author.write("site/sav1.tmp", "")
		f.world.Sleep(10 * time.Second)
		f.leeds.IsCut = true
		f.world.Sleep(90 * time.Second)
		f.leeds.IsCut = false
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration { // the shard with the name "site" stays down
			if open := request.GetOpenSession(); open != nil && open.GetShard() == namespace.SelectShard(namespace.RootID, 4) {
				return time.Hour
			}
			return 0
		}
		f.world.Sleep(10 * time.Second)
		author.write("site/sav1.tmp", "next")
		author.rename("site/sav1.tmp", "site/plan.dwg")
		f.leeds.DelayRequest = nil
		f.healAndCommit()
		require.Equal(t, "next", f.perth.as(2).read("site/plan.dwg"))
	})
}
