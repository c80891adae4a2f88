package cli

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/admin"
	"leasefs/test/harness"
)

func startCluster(t *testing.T, leaseTerm time.Duration) (*harness.Cluster, shell) {
	t.Parallel()
	return harness.Start(t, harness.Options{LeaseTerm: leaseTerm}), shell{t: t, workingDirectory: "/"}
}

func waitForLock(s shell, path string, isExpected func(admin.Lock) bool) (lock admin.Lock) {
	s.t.Helper()
	harness.WaitUntil(s.t, "the expected lock on "+path, func() bool {
		for _, lock = range runJSON[admin.LocksResponse](s, "locks", path).Locks {
			if isExpected(lock) {
				return true
			}
		}
		return false
	})
	return lock
}

func TestFindingTheFiler(t *testing.T) {
	c, s := startCluster(t, 0)
	writeFile(t, c.Path(0, "Bridge", "Plan.dwg"), "one")
	require.NoError(t, os.Symlink("Bridge", c.Path(0, "current")))
	c.WaitCommitted()
	primary := c.Node(c.Office(1).Primary)
	inside := shell{t: t, workingDirectory: c.Path(1, "Bridge")}

	require.Equal(t, "office1", runJSON[admin.Status](inside, "status").Office)
	require.Equal(t, "office0", runJSON[admin.Status](inside, "status", c.Path(0)).Office)
	require.Equal(t, "office0", runJSON[admin.Status](inside, "status", "--directory", c.Directory).Office)
	require.Equal(t, "office1", runJSON[admin.Status](s, "status", "--directory", c.Directory, "--office", "office1").Office)
	require.Equal(t, "office1", runJSON[admin.Status](s, "status", "--directory", c.Directory, c.Path(1)).Office)
	require.Equal(t, primary.Name, runJSON[admin.Status](s, "status", "--config", primary.Config).Node)
	require.Contains(t, s.run("status", "--config", c.Node("hub0").Config), "every shard has a leader")
	for _, file := range []admin.FileStatus{
		runJSON[admin.FileStatus](inside, "stat", "Plan.dwg"),
		runJSON[admin.FileStatus](inside, "stat", "../current/Plan.dwg"),
		runJSON[admin.FileStatus](s, "stat", c.Path(1, "Bridge", "Plan.dwg")),
		runJSON[admin.FileStatus](s, "stat", "bridge/plan.DWG", "--config", primary.Config),
	} {
		require.Equal(t, []any{"Bridge/Plan.dwg", uint64(3), "office0", false}, []any{file.Path, file.Size, file.Author.Office, file.MayBeStale})
	}
	require.Equal(t, "symlink", runJSON[admin.FileStatus](inside, "stat", "../current").Kind)
	require.Equal(t, "directory", runJSON[admin.FileStatus](inside, "stat", "..").Kind)

	inside.requireFailure(`"/Bridge/absent": no such file`, "stat", "absent")
	inside.requireFailure("now or in any earlier version", "history", "absent")
	inside.requireFailure("not a directory", "history", "Plan.dwg/x")
	s.requireFailure(`no mounted office "office7"`, "status", "--directory", c.Directory, "--office", "office7")
	s.requireFailure("try its partner "+primary.Name, "locks", "--config", c.Node(c.Office(1).Standby).Config)
	s.requireFailure("does not serve list-locks", "locks", "--config", c.Node("hub0").Config)
}

func TestRefusedEngineerLearnsWhoAndUntilWhen(t *testing.T) {
	c, s := startCluster(t, 0)
	const name = "plan\n\x1b[2J.dwg"
	writeFile(t, c.Path(0, name), "one")
	c.WaitCommitted()
	file := openForWriting(t, c.Path(0, name))
	lock := waitForLock(s, c.Path(1), func(lock admin.Lock) bool { return lock.IsInUse })
	require.Equal(t, []any{name, "office0", uint32(os.Geteuid())}, []any{lock.Path, lock.Holder.Office, lock.Holder.UID})
	require.Regexp(t, `^PATH.*\n/plan\\n\\x1b\[2J.dwg  .* in office0  open since .*; locked until it is closed\n$`, s.run("locks", c.Path(1)))

	c.Cut(0)
	saveText(t, file, "two")
	lock = waitForLock(s, c.Path(1, name), func(lock admin.Lock) bool { return lock.IsUnreachable })
	regrantWait := time.Duration(c.Status().RegrantWaitSeconds * float64(time.Second))
	require.WithinRange(t, lock.AvailableTime, time.Now().Add(regrantWait-2*harness.Timeout), time.Now().Add(regrantWait+time.Minute))
	require.Contains(t, s.run("stat", c.Path(1, name)), "office unreachable, locked until")

	harness.WaitUntil(t, "office0 notices the cut", func() bool { return !runJSON[admin.Status](s, "status", c.Path(0)).Edge.IsConnected })
	require.Regexp(t, `cut off for (?s:.*)Uncommitted: +1 `, s.run("status", c.Path(0)))
	require.Regexp(t, `in office0  open since(?s:.*)only what this office knows`, s.run("locks", c.Path(0)))
	require.Regexp(t, `with uncommitted changes(?s:.*)only what this office knows`, s.run("history", c.Path(0, name)))
	s.requireFailure("the hub has been unreachable", "restore", c.Path(0, name), "--version", "1")
}

func TestRestore(t *testing.T) {
	c, s := startCluster(t, 0)
	for _, name := range []string{"changed", "same", "deleted", "in use", "old/deep/deleted"} {
		writeFile(t, c.Path(0, "tree", name), "old "+name)
	}
	require.NoError(t, os.Symlink("same", c.Path(0, "tree", "link")))
	require.NoError(t, os.Chmod(c.Path(0, "tree", "old"), 0o750))
	c.WaitCommitted()
	restoreTime := time.Now().Format(time.RFC3339Nano)
	editFile(t, c.Path(0, "tree", "changed"), "new")
	require.NoError(t, os.Chmod(c.Path(0, "tree", "changed"), 0o600))
	writeFile(t, c.Path(0, "tree", "created"), "new")
	for _, name := range []string{"deleted", "link", "old"} {
		require.NoError(t, os.RemoveAll(c.Path(0, "tree", name)))
	}
	openFile := openForWriting(t, c.Path(0, "tree", "in use"))
	saveText(t, openFile, "new")
	c.WaitCommitted()

	history := runJSON[admin.HistoryResponse](s, "history", c.Path(1, "tree/old/deep/deleted"))
	require.Nil(t, history.Current)
	require.Equal(t, admin.KindDeleted, history.Versions[0].Kind)
	require.EqualValues(t, len("old old/deep/deleted"), history.Versions[1].Size)
	require.Contains(t, s.run("history", c.Path(1, "tree/changed"), "--limit", "1"), "There are older versions")
	s.requireFailure("did not exist at that time", "restore", c.Path(1, "tree/created"), "--at", restoreTime)
	s.requireFailure("did not exist at that time", "restore", c.Path(1, "tree"), "--at", "2h")
	s.requireFailure("has no version 99", "restore", c.Path(1, "tree/created"), "--version", "99")

	output := s.requireFailure("1 names were not restored", "restore", c.Path(1, "tree"), "--at", restoreTime)
	require.Regexp(t, `^4 restored, 1 unchanged, 1 failed.\n"/tree/in use": in use by .* "office0"\n$`, output)
	require.NoError(t, openFile.Close())
	c.WaitCommitted()
	harness.WaitUntil(t, "the closed file is restored", func() bool {
		output, _, _ = s.tryRun("restore", c.Path(1, "tree"), "--at", restoreTime)
		return strings.HasSuffix(output, " 0 failed.\n")
	})
	require.Equal(t, "1 restored, 5 unchanged, 0 failed.\n", output)
	c.WaitCommitted()
	for office := range 2 {
		for _, name := range []string{"changed", "same", "deleted", "in use", "old/deep/deleted"} {
			require.Equal(t, "old "+name, readFile(t, c.Path(office, "tree", name)))
		}
		require.Equal(t, "old same", readFile(t, c.Path(office, "tree", "link")))
		require.Equal(t, "new", readFile(t, c.Path(office, "tree", "created")))
		require.Equal(t, "0750", runJSON[admin.FileStatus](s, "stat", c.Path(office, "tree", "old")).Mode)
		require.Equal(t, "0600", runJSON[admin.FileStatus](s, "stat", c.Path(office, "tree", "changed")).Mode, "permissions are not rolled back")
	}

	// A restore is itself a version, and a single file brings back its removed ancestors.
	history = runJSON[admin.HistoryResponse](s, "history", c.Path(0, "tree/changed"))
	s.run("restore", c.Path(0, "tree/changed"), "--version", strconv.FormatUint(history.Versions[1].Version, 10))
	require.Equal(t, "new", readFile(t, c.Path(0, "tree/changed")))
	require.NoError(t, os.RemoveAll(c.Path(1, "tree", "old")))
	c.WaitCommitted()
	s.run("restore", c.Path(0, "tree/old/deep/deleted"), "--at", restoreTime)
	require.Equal(t, "old old/deep/deleted", readFile(t, c.Path(0, "tree/old/deep/deleted")))

	// A directory that had another name then is restored under its present one.
	c.WaitCommitted()
	harness.WaitUntil(t, "the directory moves", func() bool { return os.Rename(c.Path(0, "tree"), c.Path(0, "renamed")) == nil })
	s.run("restore", c.Path(0, "renamed"), "--at", restoreTime)
	require.Equal(t, "old changed", readFile(t, c.Path(0, "renamed/changed")))
}

func TestResolveConflicts(t *testing.T) {
	c, s := startCluster(t, 6*time.Second)
	sides := []string{admin.KeepOriginal, admin.KeepCopy, admin.KeepBoth}
	var files []*os.File
	for _, side := range sides {
		files = append(files, createOpenFile(t, c.Path(0, "d", side), "base"))
	}
	c.WaitCommitted()
	c.Cut(0)
	for index, side := range sides {
		editFile(t, c.Path(1, "d", side), "theirs")
		saveText(t, files[index], "ours")
	}
	require.Len(t, runJSON[admin.ConflictsResponse](s, "conflicts", "list", c.Path(0)).Branches, len(sides))
	for _, file := range files {
		require.NoError(t, file.Close())
	}
	c.Heal(0)
	c.WaitCommitted()
	copyPaths := map[string]string{}
	for _, conflict := range runJSON[admin.ConflictsResponse](s, "conflicts", "list", c.Path(1)).Conflicts {
		require.Equal(t, []string{"lease-lost", "office0"}, []string{conflict.Cause, conflict.User.Office})
		copyPaths[filepath.Base(conflict.OriginalPath)] = conflict.CopyPath
	}
	require.Len(t, copyPaths, len(sides))
	require.Len(t, runJSON[admin.ConflictsResponse](s, "conflicts", "list", c.Path(1, "d", "both")).Conflicts, 1)

	s.requireFailure(`keep is "mine"`, "conflicts", "resolve", c.Path(1, "d", "both"), "--keep", "mine")
	s.run("conflicts", "resolve", c.Path(1, "d", "original"), "--keep", "original")
	s.run("conflicts", "resolve", c.Path(1, copyPaths["copy"]), "--keep", "copy")
	s.run("conflicts", "resolve", c.Path(0, "d", "both"), "--keep", "both")
	s.requireFailure("no unresolved conflict", "conflicts", "resolve", c.Path(0, "d", "both"), "--keep", "copy")
	c.WaitCommitted()
	require.Equal(t, "No conflicts.\n", s.run("conflicts", "list", c.Path(0)))
	require.Len(t, slices.DeleteFunc(listConflicts(s, c.Path(0), "--all"), func(conflict admin.Conflict) bool { return conflict.IsListed }), len(sides))
	for name, expected := range map[string]string{"d/original": "theirs", "d/copy": "ours", "d/both": "theirs", copyPaths["both"]: "ours"} {
		require.Equal(t, expected, readFile(t, c.Path(0, name)), name)
	}
	require.NoFileExists(t, c.Path(0, copyPaths["original"]))
	require.NoFileExists(t, c.Path(0, copyPaths["copy"]))

	for name, discardedText := range map[string]string{copyPaths["original"]: "ours", "d/copy": "theirs"} {
		history := runJSON[admin.HistoryResponse](s, "history", c.Path(1, name))
		s.run("restore", c.Path(1, name), "--version", strconv.FormatUint(history.Versions[1].Version, 10))
		require.Equal(t, discardedText, readFile(t, c.Path(1, name)))
	}
}

func TestEndSessionAndDrain(t *testing.T) {
	c, s := startCluster(t, 0)
	writeFile(t, c.Path(0, "plan"), "base")
	writeFile(t, c.Path(0, "d", "idle"), "idle")
	abandoned := openForWriting(t, c.Path(0, "plan"))
	saveText(t, abandoned, "before")
	c.WaitCommitted()
	require.Contains(t, s.requireFailure("still in use", "drain", c.Path(0)), "has /plan open")
	s.requireFailure("no edit session", "end-session", c.Path(1, "d", "idle"))
	s.requireFailure(`"/missing": no such file`, "end-session", c.Path(1, "missing"))

	require.Equal(t, "office0", runJSON[admin.Lock](s, "end-session", c.Path(1, "plan")).Holder.Office)
	editFile(t, c.Path(1, "plan"), "theirs")
	saveText(t, abandoned, "after")
	require.NoError(t, abandoned.Close())
	c.WaitCommitted()
	conflicts := runJSON[admin.ConflictsResponse](s, "conflicts", "list", c.Path(1)).Conflicts
	require.Len(t, conflicts, 1)
	require.Equal(t, "after", readFile(t, c.Path(1, conflicts[0].CopyPath)))
	require.Equal(t, "theirs", readFile(t, c.Path(0, "plan")))

	// A drained office blocks nobody when it goes offline, although its lease term is 30 minutes.
	editFile(t, c.Path(0, "d", "idle"), "last save")
	require.Equal(t, "All saves are committed. The office holds 0 leases.\n", s.run("drain", c.Path(0)))
	c.Cut(0)
	require.Equal(t, "last save", readFile(t, openForWriting(t, c.Path(1, "d", "idle")).Name()))
}

func TestOrdinaryUser(t *testing.T) {
	c, root := startCluster(t, 0)
	const aliceUID, teamGID = 61001, 61100
	alice, teamMember := root.asUser(aliceUID), root.asUser(aliceUID, teamGID)
	for _, name := range []string{"public/plan", "public/owned", "team/plan", "team/old/plan"} {
		writeFile(t, c.Path(0, name), "one")
	}
	require.NoError(t, os.Chown(c.Path(0, "public/owned"), aliceUID, aliceUID))
	require.NoError(t, os.Chown(c.Path(0, "team"), 0, teamGID))
	require.NoError(t, os.Chmod(c.Path(0, "team"), 0o750))
	require.NoError(t, os.Chmod(c.Path(0, "team/old"), 0o700))
	c.WaitCommitted()
	restoreTime := time.Now().Format(time.RFC3339Nano)
	require.NoError(t, os.RemoveAll(c.Path(0, "team/old")))
	editFile(t, c.Path(0, "public/owned"), "two")
	for _, name := range []string{"public/plan", "team/plan"} {
		saveText(t, openForWriting(t, c.Path(0, name)), "two")
	}
	c.WaitCommitted()

	require.True(t, runJSON[admin.Status](alice, "status", c.Path(0)).Edge.IsMounted)
	require.Contains(t, alice.run("locks", c.Path(0)), "/public/plan")
	require.NotContains(t, alice.run("locks", c.Path(0), "--all"), "/team/")
	require.Contains(t, teamMember.run("locks", c.Path(0)), "/team/plan")
	for _, command := range []string{"stat", "history", "locks"} {
		alice.run(command, c.Path(0, "public/plan"))
		alice.requireFailure(`"/team": permission denied`, command, c.Path(0, "team/plan"))
		teamMember.run(command, c.Path(0, "team/plan"))
	}
	teamMember.requireFailure(`"/team/old": permission denied`, "history", c.Path(0, "team/old/plan"))
	teamMember.requireFailure("permission denied", "restore", c.Path(0, "team/old/plan"), "--at", restoreTime)
	alice.requireFailure(`"/public/plan": permission denied`, "restore", c.Path(0, "public/plan"), "--at", restoreTime)
	alice.requireFailure("needs root", "end-session", c.Path(0, "public/plan"))
	alice.requireFailure("needs root", "drain", c.Path(0))
	alice.run("restore", c.Path(0, "public/owned"), "--at", restoreTime)
	require.Equal(t, "one", readFile(t, c.Path(0, "public/owned")))
}
