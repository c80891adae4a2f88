package vfs_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

const (
	ownerUID    = 1
	outsiderUID = 3
)

func (u user) changeMode(path string, mode uint32) {
	u.testCluster.Helper()
	_, err := u.fs.SetAttributes(u.caller, u.stat(path).Node, 0, filesystem.Change{Mode: &mode})
	require.NoError(u.testCluster, err, path)
}

func (u user) getKey(path string) *api.Key {
	parent, name := u.resolveParent(path)
	directory, err := u.fs.GetAttributes(parent)
	require.NoError(u.testCluster, err)
	return namespace.NewKey(directory.Inode.GetFileId(), name).Encode()
}

// canRead reports whether u may read version from the history.
func (u user) canRead(version *api.Entry) bool {
	limits, err := u.fs.ReadLimits([]*api.VersionRef{{Key: version.Key, VersionNumber: version.VersionNumber}})
	require.NoError(u.testCluster, err)
	reader := access.User{UID: u.caller.UID, GID: u.caller.UID, Groups: []uint32{}}
	return access.CanReach(limits[0], reader) && access.Allows(access.ApplyLimits(version.Inode, limits[0].Files, access.RootUID), reader, access.Read)
}

// runSteps runs steps such as "mv a b", and after "commit" waits until they have been committed.
func (u user) runSteps(steps string) {
	for step := range strings.SplitSeq(steps, "; ") {
		switch words := strings.Fields(step); words[0] {
		case "mv":
			u.rename(words[1], words[2])
		case "rm":
			u.unlink(words[1])
		case "write":
			u.write(words[1], fmt.Sprint(u.testCluster.world.Now()))
		case "mkdir":
			u.mkdir(words[1])
		case "rmdir":
			parent, name := u.resolveParent(words[1])
			require.NoError(u.testCluster, u.fs.RemoveDirectory(u.caller, parent, name))
		case "restrict":
			u.changeMode(words[1], u.stat(words[1]).Inode.Mode&0o700)
		case "open":
			u.changeMode(words[1], 0o755)
		case "sleep":
			duration, err := time.ParseDuration(words[1])
			require.NoError(u.testCluster, err)
			u.testCluster.world.Sleep(duration)
		case "commit":
			u.testCluster.waitUntilConverged()
		default:
			require.Failf(u.testCluster, "unknown step", "%q", step)
		}
	}
}

func TestLaterPermissionsFollowADocument(t *testing.T) {
	t.Parallel()
	for steps, isReadable := range map[string]bool{
		"mv d/a d/b; mv d/b e/c; restrict e/c":                                           false,
		"mv d/a d/b; mv d/b e/c":                                                         true,
		"write d/s.tmp; mv d/s.tmp d/a; mv d/a d/b; restrict d/b":                        false,
		"mv d/a d/b; write d/s.tmp; mv d/s.tmp d/b; restrict d/b":                        false,
		"mv d/a e/b; write d/a; restrict e/b":                                            false,
		"mv d/a d/a~; write d/a; rm d/a~; mv d/a e/b; restrict e/b":                      false,
		"mv d/a d/a.old; write d/a; restrict d/a.old":                                    false,
		"mv d/a d/b; mv d/b d/c; write d/a; mv d/a d/b; mv d/c e/c; restrict e/c":        false,
		"rm d/a; write d/a; mv d/a e/b; restrict e/b":                                    false,
		"mv d/a e/a; write d/a; rm e/a; restrict e":                                      false,
		"mv d/a e/a; restrict e":                                                         false,
		"mv d/a e/a; restrict e; open e":                                                 true,
		"mv d/a e/a; rm e/a; restrict e":                                                 false,
		"restrict e; mv d e/d":                                                           false,
		"rm d/a; rmdir d; mkdir d; write d/a; restrict d/a":                              false,
		"restrict d/a; rm d/a; write d/a":                                                false,
		"restrict d/a; open d/a":                                                         true,
		"mv d/a d/b; commit; write d/a; mv d/a e/c; restrict e":                          true,
		"mkdir d/a.sb; restrict d/a.sb; mv d/a d/a.sb/a; write d/a; rm d/a.sb/a":         true,
		"mv d/a d/x.tmp; write d/a; rm d/x.tmp; write d/b; restrict d/b; mv d/b d/x.tmp": true,
	} {
		// The hub gets the steps one by one, or as one group in which some supersede others.
		for _, separator := range []string{"; commit; ", "; "} {
			t.Run(strings.ReplaceAll(steps, "; ", separator), func(t *testing.T) {
				runCluster(t, func(f *testCluster) {
					owner := f.leeds.as(ownerUID)
					owner.runSteps("mkdir d; mkdir e; write d/a; commit")
					version := f.listVersions(owner.getKey("d/a"))[0]
					owner.runSteps(strings.ReplaceAll(steps, "; ", separator) + "; commit")
					require.Equal(t, isReadable, f.perth.as(outsiderUID).canRead(version))
					require.True(t, f.perth.as(ownerUID).canRead(version))
				})
			})
		}
	}
}

func TestLaterFilesStandForTheDeletedOriginalOfACopy(t *testing.T) {
	t.Parallel()
	const (
		replace = "write s.tmp; mv s.tmp plan.dwg; commit; "
		backUp  = "write s.tmp; mv plan.dwg plan.bak; mv s.tmp plan.dwg; commit; "
		move    = "mv plan.dwg private/plan.dwg; write plan.dwg; commit"
	)
	for steps, isReadable := range map[string]bool{
		replace + move:                           false,
		replace + replace + move:                 false,
		replace + move + "; rm private/plan.dwg": false,
		replace + move + "; open private":        true,
		backUp + backUp + move:                   false,
		backUp + move + "; rm plan.bak":          false,
		backUp + move:                            true,
		backUp + backUp + backUp + "sleep 1s":    true,
	} {
		t.Run(steps, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				owner, _, conflict := f.makeConflict()
				owner.runSteps("mkdir private; restrict private; " + steps + "; commit")
				require.Equal(t, isReadable, f.perth.as(outsiderUID).canRead(f.listVersions(conflict.GetCopy())[0]))
			})
		})
	}
}

func TestOnlyTheRemovedDirectoryOfABackupLimitsNothing(t *testing.T) {
	t.Parallel()
	for directory, isReadable := range map[string]bool{"a.sb-1": true, "save.tmp": true, "private": false} {
		t.Run(directory, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				owner := f.leeds.as(ownerUID)
				owner.runSteps(fmt.Sprintf("mkdir %s; restrict %[1]s; write a; commit", directory))
				version := f.listVersions(owner.getKey("a"))[0]
				owner.runSteps(fmt.Sprintf("mv a %s/a; write a; rm %[1]s/a; commit; rmdir %[1]s; commit", directory))
				require.Equal(t, isReadable, f.perth.as(outsiderUID).canRead(version))
			})
		})
	}
}

func TestTemporaryDirectoryOfASaveLimitsNoEarlierVersion(t *testing.T) {
	t.Parallel()
	const (
		create   = "mkdir t; restrict t; "
		exchange = "write t/new; mv a t/old; mv t/new a; "
		remove   = "rm t/old; rmdir t"
		save     = create + exchange + remove
	)
	for steps, isReadable := range map[string]bool{
		save:                         true,
		save + "; sleep 1s; " + save: true,
		create + "write t/new; sleep 20s; mv a t/old; mv t/new a; sleep 5s; " + remove:                                true,
		create + "mv a t/old; write t/new; mv t/new a; " + remove:                                                     true,
		create + "mv a t/a; rm t/a; rmdir t":                                                                          false,
		"mkdir t; mv a t/a; rm t/a; rmdir t":                                                                          true,
		"mkdir t; mv a t/a; restrict t/a; rm t/a; rmdir t":                                                            false,
		create + "mv a t/old; write t/new; sleep 20s; mv t/new a; " + remove:                                          true,
		create + "mkdir t/o; mkdir t/n; write t/n/a; mv a t/o/a; mv t/n/a a; rm t/o/a; rmdir t/o; rmdir t/n; rmdir t": true,
		create + "mv a t/old; write t/new; sleep 20s; mv t/new a; " + remove + "; mv a b; restrict b":                 false,
		create + "mv a t/old; write t/new; sleep 70s; mv t/new a; " + remove:                                          false,
		"mkdir older/t; write older/t/new; mv a older/t/old; mv older/t/new a; rm older/t/old":                        false,
		save + "; restrict a":                                                        false,
		save + "; mv a older/a":                                                      false,
		create + exchange + "sleep 5s":                                               false,
		create + exchange + "sleep 70s; " + remove:                                   false,
		create + exchange + "restrict t/old; " + remove:                              false,
		create + exchange + "mv t/old t/kept; sleep 70s; rm t/kept; rmdir t":         false,
		create + "mv a t/old; write a; " + remove:                                    false,
		"write older/new; mv a older/old; mv older/new a; rm older/old; rmdir older": false,
	} {
		for _, isCut := range []bool{false, true} {
			t.Run(fmt.Sprint(steps, isCut), func(t *testing.T) {
				runClusterWithTerm(t, 10*time.Minute, func(f *testCluster) {
					owner := f.leeds.as(ownerUID)
					owner.runSteps("mkdir older; restrict older; sleep 1s; write a; commit; sleep 1s")
					version := f.listVersions(owner.getKey("a"))[0]
					if f.leeds.IsCut = isCut; isCut {
						f.world.Sleep(10 * time.Second)
					}
					// An outage delays the last step, an rmdir, if the hub must learn of a restriction.
					earlierSteps, directory, hasRemoval := strings.Cut(steps, "; rmdir ")
					if isCut && !isReadable && hasRemoval && !strings.Contains(directory, ";") {
						owner.runSteps(earlierSteps)
						require.ErrorIs(t, owner.fs.RemoveDirectory(owner.caller, filesystem.RootNode, directory), filesystem.ErrCutOff)
						f.leeds.IsCut = false
						owner.runSteps("commit; rmdir " + directory)
					} else {
						owner.runSteps(steps)
					}
					f.leeds.IsCut = false
					f.waitUntilConverged()
					require.Equal(t, isReadable, f.perth.as(outsiderUID).canRead(version))
				})
			})
		}
	}
}

func TestUncommittedRestrictionLimitsEarlierVersionsInItsOffice(t *testing.T) {
	t.Parallel()
	for _, steps := range []string{"restrict d/a", "restrict d", "mv d/a d/b; restrict d/b", "mv d/a e/b"} {
		runCluster(t, func(f *testCluster) {
			owner := f.leeds.as(ownerUID)
			owner.runSteps("mkdir d; mkdir e; restrict e; write d/a; commit")
			version := f.listVersions(owner.getKey("d/a"))[0]
			f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
				if request.GetCommit() != nil {
					return 5 * time.Second
				}
				return 0
			}
			owner.runSteps(steps)
			require.False(t, f.leeds.as(outsiderUID).canRead(version), steps)
		})
	}
}

func TestRestrictionOfADocumentLimitsItsDeletedBackups(t *testing.T) {
	t.Parallel()
	for _, backup := range []string{"5E6F7A8B.tmp", "plan.dwg~", "plan.bak", "previous"} {
		runCluster(t, func(f *testCluster) {
			owner := f.leeds.as(ownerUID)
			owner.runSteps("write plan.dwg; commit")
			if backup == "plan.bak" { // a companion of the open document
				handle, _ := owner.edit("plan.dwg")
				owner.saveLikeAutoCAD("plan", "second")
				owner.close(handle)
			} else {
				owner.runSteps(fmt.Sprintf("mv plan.dwg %s; write plan.dwg", backup))
			}
			owner.runSteps(fmt.Sprintf("commit; rm %s; commit", backup))
			version := f.listVersions(owner.getKey(backup))[1]
			require.True(t, f.perth.as(outsiderUID).canRead(version), backup)
			owner.runSteps("mv plan.dwg final.dwg; commit; restrict final.dwg; commit")
			require.False(t, f.perth.as(outsiderUID).canRead(version), backup)
		})
	}
}

func TestDeletedSwapFileKeepsItsOwnLastPermissions(t *testing.T) {
	t.Parallel()
	for _, name := range []string{".plan.txt.swp", ".plan.txt.swo", "#plan.txt#", ".other.txt.swp", ".swp", "#"} {
		for _, restricted := range []string{name, "plan.txt"} {
			runCluster(t, func(f *testCluster) {
				owner := f.leeds.as(ownerUID)
				owner.runSteps(fmt.Sprintf("write plan.txt; commit; write %s; commit", name))
				version := f.listVersions(owner.getKey(name))[0]
				require.True(t, f.perth.as(outsiderUID).canRead(version), name)
				owner.runSteps(fmt.Sprintf("restrict %s; commit; rm %s; commit", restricted, name))
				require.Equal(t, restricted != name, f.perth.as(outsiderUID).canRead(version), name)
			})
		}
	}
}

func TestFileThatExistedOnlyInAPrivateDirectoryStaysPrivate(t *testing.T) {
	t.Parallel()
	for _, steps := range []string{"open p", "mv p/d d"} {
		runCluster(t, func(f *testCluster) {
			owner, outsider := f.leeds.as(ownerUID), f.perth.as(outsiderUID)
			owner.runSteps("mkdir p; restrict p; mkdir p/d; write p/d/deleted; write p/d/kept; commit")
			deleted, kept := f.listVersions(owner.getKey("p/d/deleted"))[0], f.listVersions(owner.getKey("p/d/kept"))[0]
			owner.runSteps("rm p/d/deleted; commit; " + steps + "; commit")
			require.False(t, outsider.canRead(deleted), steps)
			require.True(t, outsider.canRead(kept), steps)
		})
	}
}

func TestVersionNumbersContinueAcrossQuickRenames(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		owner := f.leeds.as(ownerUID)
		owner.runSteps("mkdir d; write a; commit; write a; commit; write a; commit; mv a b")
		f.world.Sleep(time.Second)
		f.leeds.as(2).runSteps("mv b d/c; commit")
		require.Greater(t, f.listVersions(owner.getKey("d/c"))[0].VersionNumber, uint64(3))
	})
}

func TestSaveFromACommittedFileKeepsTheFormerNameOfADocument(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		owner := f.leeds.as(ownerUID)
		owner.runSteps("mkdir d; write a; commit; write a; commit; write a; commit; mv a d/b; write d/s.tmp; sleep 20ms; mv d/s.tmp d/b; commit")
		require.NotEmpty(t, f.listVersions(owner.getKey("d/s.tmp")))
		versions := f.listVersions(owner.getKey("d/b"))
		require.Len(t, versions, 2)
		require.Equal(t, "a", versions[1].Inode.GetOrigin().GetKey().GetName())
		require.Equal(t, uint64(5), versions[0].VersionNumber)
	})
}

func (f *testCluster) requireMode(expected uint32, path string) {
	f.Helper()
	f.waitUntilConverged()
	for _, o := range []*office{f.leeds, f.perth} {
		require.Equal(f, fmt.Sprintf("%o", expected), fmt.Sprintf("%o", o.as(ownerUID).stat(path).Inode.Mode), "%s in %s", path, o.Name)
	}
}

func TestRestrictionReachesAConflictCopy(t *testing.T) {
	t.Parallel()
	for _, state := range []string{"unchanged", "changed", "open"} {
		for _, finalName := range []string{"plan.dwg", "d/final.dwg"} {
			t.Run(state+" "+finalName, func(t *testing.T) {
				runCluster(t, func(f *testCluster) {
					first, second, conflict := f.makeConflict()
					copyName := conflict.CopyHead.Inode.Name
					var handle filesystem.HandleID
					switch state {
					case "changed":
						first.revise(copyName, "merged")
					case "open":
						handle, _ = first.edit(copyName)
					}
					if second.runSteps("mkdir d; commit"); finalName != "plan.dwg" {
						second.rename("plan.dwg", finalName)
					}
					second.runSteps("commit; restrict " + finalName + "; commit")
					for _, text := range []string{"saved once", "saved twice"} {
						if state == "open" {
							first.writeHandle(handle, text)
							require.NoError(t, first.fs.Fsync(handle))
						}
						f.requireMode(0o600, copyName)
					}
					if state == "open" {
						first.close(handle)
						f.requireTree(map[string]string{finalName: "second", "plan (conflict, leeds, user1": "saved twice"})
					}
					first.changeMode(copyName, 0o644)
					f.requireMode(0o644, copyName)
				})
			})
		}
	}
}

func TestUncontestedRestrictionLeavesLaterChangesOfItsGroup(t *testing.T) {
	t.Parallel()
	for steps, finalName := range map[string]string{"open d/a": "d/a", "mv d/a e/b; open e/b": "e/b", "rm d/a; write d/a; open d/a": "d/a"} {
		t.Run(steps, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				owner := f.leeds.as(ownerUID)
				owner.runSteps("mkdir d; mkdir e; write d/a; commit")
				owner.edit("d/a")
				f.leeds.IsCut = true
				f.world.Sleep(10 * time.Second)
				owner.runSteps("restrict d/a")
				f.leeds.restart() // the next record does not supersede the restriction
				f.world.Sleep(leaseTerm - 5*time.Second)
				f.leeds.as(ownerUID).runSteps(steps)
				f.leeds.IsCut = false
				f.world.Sleep(20 * time.Second)
				f.requireMode(0o755, finalName)
			})
		})
	}
}

func TestCopyFromAnOutageGetsTheRestrictionOfItsRenamedOriginal(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		owner := f.leeds.as(ownerUID)
		owner.runSteps("mkdir e; write a; commit")
		handle, _ := owner.edit("a")
		f.leeds.IsCut = true
		f.world.Sleep(2 * regrantWait)
		f.perth.as(ownerUID).runSteps("mv a e/b; commit; restrict e/b; commit")
		owner.writeHandle(handle, "late")
		owner.close(handle)
		f.leeds.IsCut = false
		f.waitUntilConverged()
		request := &api.HubRequest{Body: &api.HubRequest_ListConflicts{ListConflicts: &api.ListConflictsRequest{}}}
		conflicts := f.CallHub("leeds", request).GetListConflicts().GetConflicts()
		require.Len(t, conflicts, 1)
		f.requireMode(0o600, conflicts[0].CopyHead.Inode.Name)
	})
}

func TestFileBeneathARestrictedDirectoryCommitsAfterTheRestriction(t *testing.T) {
	t.Parallel()
	for _, hasFailover := range []bool{false, true} {
		runCluster(t, func(f *testCluster) {
			owner := f.leeds.as(ownerUID)
			owner.runSteps("mkdir p; mkdir p/d; commit")
			f.leeds.IsCut = true
			owner.runSteps("restrict p; write p/d/a")
			if hasFailover {
				f.leeds.restart()
			}
			f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
				if slices.ContainsFunc(request.GetCommit().GetMutations(), (*api.Mutation).GetIsRestriction) {
					return 3 * time.Second
				}
				return 0
			}
			f.leeds.IsCut = false
			f.waitUntilConverged()
			directory, file := f.listVersions(owner.getKey("p"))[0], f.listVersions(owner.getKey("p/d/a"))[0]
			require.GreaterOrEqual(t, file.CommitTime, directory.CommitTime)
		})
	}
}

func TestFileThatIsRenamedWhileOpenContinuesADeletedDocument(t *testing.T) {
	t.Parallel()
	for steps, isReadable := range map[string]bool{"rm a": false, "mv a a~; rm a~": false, "mv a c": true} {
		t.Run(steps, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				owner := f.leeds.as(ownerUID)
				owner.runSteps("write a; commit")
				version := f.listVersions(owner.getKey("a"))[0]
				owner.runSteps(steps + "; commit; sleep 9s")
				_, created, err := owner.fs.Create(owner.caller, filesystem.RootNode, "a", 0o600, filesystem.OpenFlags{Write: true})
				require.NoError(t, err)
				owner.writeHandle(created.Handle, "new")
				owner.rename("a", "b")
				owner.close(created.Handle)
				f.waitUntilConverged()
				require.Equal(t, isReadable, f.perth.as(outsiderUID).canRead(version))
			})
		})
	}
}
