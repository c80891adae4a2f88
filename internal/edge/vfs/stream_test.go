package vfs_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
)

const notesStream = "user.DosStream.notes:$DATA"

// writeNotes sets a named stream of plan.dwg as Samba does.
func (u user) writeNotes(text string) {
	require.NoError(u.testCluster, u.fs.SetXattr(u.caller, u.stat("plan.dwg").Node, notesStream, []byte(text+"\x00"), 0))
}

func (f *testCluster) readCopiedNotes() (texts []string) {
	f.waitUntilConverged()
	list := &api.HubRequest_ListConflicts{ListConflicts: &api.ListConflictsRequest{IncludeResolved: true}}
	for _, conflict := range f.CallHub("leeds", &api.HubRequest{Body: list}).GetListConflicts().GetConflicts() {
		for _, xattr := range f.listVersions(conflict.GetCopy())[0].GetInode().GetXattrs() {
			texts = append(texts, string(xattr.GetValue()[:len(xattr.GetValue())-1]))
		}
	}
	return texts
}

func TestAnotherClientsNamedStreamIsKeptWhenItIsOverwritten(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		change   func(user)
		expected []string
	}{
		"two overwrites": {func(u user) {
			u.writeNotes("first")
			u.writeNotes("second")
		}, []string{"theirs"}},
		"removal": {func(u user) {
			require.NoError(u.testCluster, u.fs.RemoveXattr(u.caller, u.stat("plan.dwg").Node, notesStream))
		}, []string{"theirs"}},
		"append": {func(u user) { u.writeNotes("theirs and ours") }, nil},
		"append and overwrite": {func(u user) {
			u.writeNotes("theirs and ours")
			u.writeNotes("ours")
		}, []string{"theirs and ours"}},
		"overwrite with unsaved writes": {func(u user) {
			handle := u.openPlan(filesystem.OpenFlags{Write: true, Append: true})
			require.NoError(u.testCluster, u.tryWriteAt(handle, "more", int64(u.stat("plan.dwg").Size)))
			u.writeNotes("ours")
			u.close(handle)
		}, []string{"theirs"}},
	} {
		for _, bytes := range []string{"base", ""} {
			t.Run(name+" beside "+bytes, func(t *testing.T) {
				runCluster(t, func(f *testCluster) {
					author := f.perth.as(2)
					author.write("plan.dwg", bytes)
					author.writeNotes("draft")
					author.writeNotes("theirs")
					f.waitUntilConverged()
					test.change(f.leeds.as(1))
					require.Equal(t, test.expected, f.readCopiedNotes())
				})
			})
		}
	}
}

func TestNamedStreamThatHasChangedSinceItsOpenBecomesAVisibleCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor, otherUser := f.leeds.as(1), f.perth.as(2)
		otherUser.write("plan.dwg", "base")
		otherUser.writeNotes("draft")
		f.waitUntilConverged()
		opened := editor.stat("plan.dwg")
		editor.caller.IsChecked = func(revision filesystem.Revision) bool { return revision == opened.Revision }
		otherUser.writeNotes("theirs")
		f.waitUntilConverged()
		require.Error(t, editor.fs.SetXattr(editor.caller, opened.Node, "user.other", []byte("ours"), 0))
		require.NoError(t, editor.fs.SetXattr(editor.caller, opened.Node, notesStream, []byte("ours\x00"), 0))
		require.Equal(t, []string{"theirs"}, f.readCopiedNotes())
		f.requireTree(map[string]string{"plan.dwg": "base", perthCopy: "base"})
	})
}

func (u user) removeNotes() {
	require.NoError(u.testCluster, u.fs.RemoveXattr(u.caller, u.stat("plan.dwg").Node, notesStream))
}

func TestReplacementOfAFileKeepsOnlyAnotherClientsNamedStream(t *testing.T) {
	t.Parallel()
	for name, replace := range map[string]func(user){
		"rename": func(u user) {
			u.write("sav.tmp", "next")
			u.rename("sav.tmp", "plan.dwg")
		},
		"two renames": func(u user) {
			u.write("sav.tmp", "next")
			u.rename("plan.dwg", "old.tmp")
			u.rename("sav.tmp", "plan.dwg")
			u.unlink("old.tmp")
		},
		"recreation": func(u user) {
			u.unlink("plan.dwg")
			u.write("plan.dwg", "next")
		},
		"overwrite": func(u user) {
			u.caller.IsRemote = true
			handle := u.openPlan(forOverwriting)
			u.removeNotes()
			u.writeNotes("next")
			u.saveAndClose("next", handle)
			u.restart()
			u.testCluster.world.Sleep(time.Minute) // a leftover checkpoint would become a copy
		},
	} {
		for _, bytes := range []string{"base", ""} {
			for _, expected := range [][]string{nil, {"review"}} {
				t.Run(name+" of "+bytes, func(t *testing.T) {
					runCluster(t, func(f *testCluster) {
						author, reviewer := f.leeds.as(1), f.perth.as(2)
						if expected == nil {
							reviewer = author
						}
						author.write("plan.dwg", bytes)
						f.waitUntilConverged()
						reviewer.writeNotes("review")
						f.waitUntilConverged()
						replace(author)
						require.Equal(t, expected, f.readCopiedNotes())
					})
				})
			}
		}
	}
}

func TestInterruptedOverwriteKeepsTheSavedNamedStreams(t *testing.T) {
	t.Parallel()
	for name, interrupt := range saveInterruptions {
		t.Run(name, func(t *testing.T) {
			runFailedSave(t, func(f *testCluster, author user) {
				author.caller.IsRemote = true
				author.writeNotes("saved")
				f.waitUntilConverged()
				handle := author.openPlan(forOverwriting)
				author.removeNotes()
				author.writeHandle(handle, "ha")
				author.writeNotes("next")
				interrupt(author, handle)
				f.world.Sleep(2 * leaseTerm)
				require.Equal(t, []string{"next"}, f.readCopiedNotes())
				require.Equal(t, "saved\x00", string(f.perth.as(2).stat("plan.dwg").Inode.GetXattrs()[0].GetValue()))
			})
		})
	}
}

func TestNamedStreamOfADirectoryIsKept(t *testing.T) {
	t.Parallel()
	for name, collide := range map[string]func(f *testCluster, first, second user){
		"overwrite": func(f *testCluster, first, _ user) {
			first.mkdir("plan.dwg")
			first.writeNotes("first")
			f.waitUntilConverged()
		},
		"expired lease": func(f *testCluster, first, _ user) {
			first.mkdir("plan.dwg")
			first.writeNotes("draft")
			f.waitUntilConverged()
			f.leeds.IsCut = true
			first.writeNotes("first")
			f.cutUntilRegrant()
		},
		"merge": func(f *testCluster, first, second user) {
			f.cutUntilRegrant()
			first.mkdir("plan.dwg")
			first.writeNotes("first")
			second.mkdir("plan.dwg")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				second := f.perth.as(2)
				collide(f, f.leeds.as(1), second)
				second.writeNotes("second")
				f.world.Sleep(5 * time.Second)
				f.healAndCommit()
				require.Equal(t, []string{"first"}, slices.DeleteFunc(f.readCopiedNotes(), func(text string) bool { return text == "draft" }))
			})
		})
	}
}

func TestRootAcceptsAttributesAndRefusesNamedStreams(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		for index, owner := range []user{f.leeds.as(1), f.perth.as(2)} {
			mode := uint32(0o770 + index)
			_, err := owner.fs.SetAttributes(owner.caller, filesystem.RootNode, 0, filesystem.Change{Mode: &mode})
			require.NoError(t, err)
			require.NoError(t, owner.fs.SetXattr(owner.caller, filesystem.RootNode, "user.other", []byte("value"), 0))
			require.ErrorIs(t, owner.fs.SetXattr(owner.caller, filesystem.RootNode, notesStream, []byte("notes\x00"), 0), filesystem.ErrInvalid)
			f.waitUntilConverged()
			root, err := f.leeds.fs.GetAttributes(filesystem.RootNode)
			require.NoError(t, err)
			require.Equal(t, mode, root.Inode.GetMode())
			require.Len(t, root.Inode.GetXattrs(), 1)
		}
	})
}

func TestNamedStreamOfAnEmptiedFileIsKept(t *testing.T) {
	t.Parallel()
	for name, discard := range map[string]func(user, filesystem.HandleID){
		"failover": func(u user, _ filesystem.HandleID) { u.restart() },
		"overwrite by a colleague": func(u user, handle filesystem.HandleID) {
			u.as(3).startClient(3).writeNotes("theirs")
			u.saveAndClose("next", handle)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFailedSave(t, func(f *testCluster, author user) {
				author.caller.IsRemote = true
				author.writeNotes("saved")
				f.waitUntilConverged()
				handle := author.openPlan(forOverwriting)
				author.removeNotes()
				author.writeNotes("next")
				discard(author, handle)
				f.world.Sleep(2 * leaseTerm)
				require.Contains(t, f.readCopiedNotes(), "next")
			})
		})
	}
}
