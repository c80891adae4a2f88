package cli

import (
	"encoding/csv"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/admin"
	"leasefs/test/harness"
)

const (
	aliceUID = 3001
	bobUID   = 3002
)

func newUserScript(t *testing.T, uid uint32, directory, script string) *exec.Cmd {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	command := exec.CommandContext(t.Context(), "sh", "-ec", `umask 0; cd "$0"; `+script, directory)
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid}}
	return command
}

// commitScript runs each script as a user in the directory job, and waits for its commits.
func commitScript(t *testing.T, c *harness.Cluster, office int, uid uint32, scripts ...string) {
	t.Helper()
	for _, script := range scripts {
		output, err := newUserScript(t, uid, c.Path(office, "job"), script).CombinedOutput()
		require.NoError(t, err, "%s: %s", script, output)
		c.WaitCommitted()
	}
}

func startWithJob(t *testing.T) (*harness.Cluster, shell) {
	c, s := startCluster(t, 0)
	require.NoError(t, os.Mkdir(c.Path(0, "job"), 0o777))
	require.NoError(t, os.Chmod(c.Path(0, "job"), 0o777))
	c.WaitCommitted()
	return c, s
}

// listChanges returns the rows, oldest first.
func listChanges(s shell, arguments ...string) (rows []string) {
	for after, isLast := "", false; !isLast; {
		page := runJSON[admin.ActivityResponse](s, append([]string{"activity", "--limit=3", "--after=" + after}, arguments...)...)
		for _, change := range page.Changes {
			rows = append(rows, strings.TrimSpace(fmt.Sprintln(change.User, change.Action, change.Path, change.Destination)))
		}
		after, isLast = page.Next, page.Next == ""
	}
	slices.Reverse(rows)
	return rows
}

func TestActivityListsWhoDidWhat(t *testing.T) {
	c, s := startWithJob(t)
	commitScript(t, c, 0, aliceUID, "echo 1 > a.txt", "mkdir -m 700 private", "echo 1 > private/pay.txt", "mkdir open")
	since := time.Now().Format(time.RFC3339Nano)
	commitScript(t, c, 1, bobUID, "echo 2 >> a.txt", "mv a.txt open/b.txt", "mv open moved", "echo 1 > =c.txt", "chmod 600 =c.txt", "rm =c.txt")
	commitScript(t, c, 0, aliceUID, "mv moved/b.txt private/b.txt", "rm -r private", "mkdir private")

	require.Equal(t, []string{
		"3002 in office1 save job/a.txt", "3002 in office1 rename job/a.txt job/moved/b.txt", "3002 in office1 rename job/open job/moved",
		"3002 in office1 create job/=c.txt", "3002 in office1 permissions job/=c.txt", "3002 in office1 delete job/=c.txt",
	}, listChanges(s, c.Path(0, "job"), "--user=3002"))
	require.Equal(t, []string{"3002 in office1 save job/a.txt", "3002 in office1 rename job/a.txt job/moved/b.txt"}, listChanges(s, c.Path(1, "job/a.txt"), "--since", since))
	require.Contains(t, listChanges(s.asUser(aliceUID), c.Path(1, "job")), "3001 in office0 create job/private/pay.txt")
	visible := listChanges(s.asUser(bobUID), c.Path(1, "job"))
	require.Contains(t, visible, "3001 in office0 delete job/moved/b.txt")
	require.NotContains(t, strings.Join(visible, "\n"), "private/")
	require.Empty(t, listChanges(s.asUser(bobUID), c.Path(1, "job"), "--filter=private/b"))

	require.Equal(t, []string{"3001 in office0 delete job/private/pay.txt"}, listChanges(s, c.Path(1), "--action=delete", "--filter=PAY"))
	s.requireFailure(`action is "erase"`, "activity", c.Path(0), "--action=erase")

	rows, err := csv.NewReader(strings.NewReader(s.run("activity", c.Path(0), "--user=3002", "--since=1d", "--csv"))).ReadAll()
	require.NoError(t, err)
	require.Len(t, rows, 7)
	require.Equal(t, []string{"3002", "3002", "office1", "delete", "file", "/job/=c.txt", "", "3"}, rows[1][1:])

	s.requireFailure(`"/job/typo"`, "activity", c.Path(0, "job/typo"))
	s.requireFailure(`user "nobdy"`, "activity", c.Path(0), "--user=nobdy")
	s.requireFailure(`--since: "soon"`, "activity", c.Path(0), "--since=soon")
}

// describeTree returns the mode, owner and text of each name beneath root.
func describeTree(t *testing.T, root string) map[string]string {
	tree := map[string]string{}
	require.NoError(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			name := strings.TrimPrefix(path, root)
			if tree[name] = fmt.Sprint(info.Mode(), " ", info.Sys().(*syscall.Stat_t).Uid, " "); info.Mode().IsRegular() {
				tree[name] += readFile(t, path)
			}
		}
		return err
	}))
	return tree
}

func TestRevertUndoesOneUserAndKeepsTheOthers(t *testing.T) {
	c, s := startWithJob(t)
	commitScript(t, c, 0, aliceUID, `mkdir -p gone/deep gone/empty moved
		for name in saved renamed deleted later replaced roads.shp roads.dbf gone/deep/a moved/b; do echo $name > $name; done`)
	commitScript(t, c, 1, bobUID, "mkdir own; echo own > own/file")
	expected, since := describeTree(t, c.Path(0, "job")), time.Now().Format(time.RFC3339Nano)
	commitScript(t, c, 1, bobUID,
		"for name in saved renamed later roads.shp roads.dbf moved/b; do echo encrypted > $name; done", "echo again >> saved",
		"mv renamed renamed.locked; mv replaced replaced.locked; rm -r deleted gone; mv moved hidden; chmod 700 own; chmod 600 own/file",
		"mkdir -p new/deep; echo pay > new/deep/ransom.txt; echo pay > ransom.txt")
	commitScript(t, c, 0, aliceUID, "echo alice | tee -a later roads.dbf replaced > added")
	attacked := describeTree(t, c.Path(0, "job"))
	for _, name := range []string{"/later", "/roads.dbf", "/roads.shp", "/added", "/replaced", "/replaced.locked"} {
		expected[name] = attacked[name]
	}
	arguments := []string{"revert", c.Path(0, "job"), "--user=3002", "--since", since}

	s.asUser(aliceUID).requireFailure("needs root", arguments...)
	s.requireFailure(`user "nobdy"`, "revert", c.Path(0, "job"), "--user=nobdy", "--since=1h")
	dryRun := runJSON[admin.RevertResponse](s, append(arguments, "--dry-run")...)
	require.Contains(t, dryRun.Planned, admin.RevertStep{Action: "remove", Path: "job/renamed.locked"})
	require.Equal(t, attacked, describeTree(t, c.Path(0, "job")))

	first := runJSON[admin.RevertResponse](s, arguments...)
	c.WaitCommitted()
	require.Equal(t, expected, describeTree(t, c.Path(1, "job")))
	var keptPaths []string
	for _, kept := range first.Kept {
		keptPaths = append(keptPaths, kept.Path)
	}
	require.ElementsMatch(t, []string{"job/later", "job/roads.dbf", "job/roads.shp", "job/replaced", "job/replaced.locked"}, keptPaths)
	require.Equal(t, [2]int{dryRun.RestoredCount, dryRun.RemovedCount}, [2]int{first.RestoredCount, first.RemovedCount})
	require.Empty(t, listConflicts(s, c.Path(0)))

	second := runJSON[admin.RevertResponse](s, arguments...)
	require.Equal(t, [3]int{0, 0, first.KeptCount}, [3]int{second.RestoredCount, second.RemovedCount, second.KeptCount}, "%+v", second)

	s.run("revert", c.Path(0, "job"), "--user", first.User, "--since", first.StartTime.Format(time.RFC3339Nano))
	c.WaitCommitted()
	require.Equal(t, attacked, describeTree(t, c.Path(1, "job")))
}

func TestBlockStopsOpenFilesAndOutlastsAnOutage(t *testing.T) {
	c, s := startWithJob(t)
	commitScript(t, c, 1, bobUID, "echo complete > plan.txt")
	writer := newUserScript(t, bobUID, c.Path(1, "job"), `exec dd of=plan.txt conv=notrunc bs=4`)
	input, err := writer.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, writer.Start())
	_, err = input.Write([]byte("half"))
	require.NoError(t, err)
	harness.WaitUntil(t, "the first write arrives", func() bool { return strings.HasPrefix(readFile(t, c.Path(1, "job/plan.txt")), "half") })
	canWrite := func(uid uint32) bool {
		return newUserScript(t, uid, c.Path(1, "job"), fmt.Sprint("echo 1 > ", uid)).Run() == nil
	}

	office := "--config=" + c.Node(c.Office(0).Primary).Config
	s.asUser(aliceUID).requireFailure("", "user", "block", "3002", office)
	s.requireFailure(`user "nobdy"`, "user", "block", "nobdy", office)
	s.requireFailure("root cannot be blocked", "user", "block", "root", office)
	s.run("user", "block", "3002", office)
	harness.WaitUntil(t, "the block arrives", func() bool { return !canWrite(bobUID) })
	_, err = input.Write([]byte("rest"))
	require.NoError(t, err)
	require.NoError(t, input.Close())
	require.Error(t, writer.Wait())
	c.WaitCommitted()
	require.Equal(t, "complete\n", readFile(t, c.Path(0, "job/plan.txt")))
	for _, script := range []string{"rm plan.txt", "mv plan.txt other", "chmod 600 plan.txt", "mkdir new", "ln -s plan.txt link", "touch plan.txt"} {
		require.Error(t, newUserScript(t, bobUID, c.Path(1, "job"), script).Run(), script)
	}
	commitScript(t, c, 1, bobUID, "cat plan.txt")
	s.asUser(bobUID).requireFailure("has blocked", "restore", c.Path(1, "job/plan.txt"), "--version=1")

	standby := c.Office(1).Standby
	require.Len(t, runJSON[admin.UsersResponse](s, "user", "list", "--config", c.Node(standby).Config).Blocked, 1)
	c.Cut(1)
	for _, node := range []string{standby, c.Office(1).Primary} {
		c.Kill(node)
		c.StartNode(node)
		c.WaitPaired(1)
	}
	c.WaitServing(1)
	harness.WaitUntil(t, "other users can write", func() bool { return canWrite(aliceUID) })
	require.False(t, canWrite(bobUID))
	c.Heal(1)
	s.run("user", "unblock", "3002", office)
	harness.WaitUntil(t, "the block ends", func() bool { return canWrite(bobUID) })
}

func TestOnlyMassRewritesRaiseAnAlert(t *testing.T) {
	c, s := startWithJob(t)
	commitScript(t, c, 0, aliceUID, "mkdir old; for index in $(seq 120); do echo 1 > old/$index.txt; done", "cp -r old copy", "rm -r copy")
	commitScript(t, c, 0, bobUID, "for name in old/*; do echo encrypted > $name; mv $name $name.locked; done")
	var alerts []admin.RateAlert
	harness.WaitUntil(t, "an alert fires", func() bool {
		alerts = runJSON[admin.UsersResponse](s, "user", "list", "--config", c.Node(c.Office(1).Primary).Config).Alerts
		return len(alerts) > 0
	})
	require.Len(t, alerts, 1)
	require.Equal(t, admin.User{Office: "office0", Name: "3002", UID: bobUID}, alerts[0].User)
}

func TestRevertRestoresFilesWhoseNamesADirectoryHasTaken(t *testing.T) {
	c, s := startWithJob(t)
	commitScript(t, c, 0, aliceUID, "mkdir site old; for name in deleted renamed blocked site/displaced; do echo $name > $name; done")
	expected, since := describeTree(t, c.Path(0, "job")), time.Now().Format(time.RFC3339Nano)
	commitScript(t, c, 1, bobUID, "rm deleted blocked site/displaced; mv renamed renamed.locked",
		"mkdir -p deleted/deep renamed blocked; echo pay > deleted/ransom.txt; mv old site/displaced; mv site hidden")
	commitScript(t, c, 0, aliceUID, "echo alice > blocked/notes.txt")
	arguments := []string{"revert", c.Path(0, "job"), "--user=3002", "--since", since}

	output := s.run(arguments...)
	require.Contains(t, output, "is not empty")
	require.Contains(t, output, "a directory still has the name")
	require.Equal(t, "alice\n", readFile(t, c.Path(0, "job/blocked/notes.txt")))
	commitScript(t, c, 0, aliceUID, "rm -r blocked")
	s.run(arguments...)
	require.Equal(t, expected, describeTree(t, c.Path(0, "job")))
}

func TestRevertRestoresDirectoriesWhoseNamesTheUserHasReused(t *testing.T) {
	c, s := startWithJob(t)
	commitScript(t, c, 0, aliceUID, "for name in copied recreated zipped replaced moved emptied; do mkdir -p $name/deep; echo $name | tee $name/a > $name/deep/b; done")
	commitScript(t, c, 1, bobUID, "mkdir -m 700 private; echo secret > private/a")
	expected, since := describeTree(t, c.Path(0, "job")), time.Now().Format(time.RFC3339Nano)
	commitScript(t, c, 1, bobUID, "cp -r copied new; echo encrypted > new/a; mv emptied/deep outside", "rm -r copied recreated zipped replaced emptied private",
		"mv new copied; mv moved replaced; mkdir recreated private; echo encrypted | tee recreated/a > zipped")
	arguments := []string{"revert", c.Path(0, "job"), "--user=3002", "--since", since}

	require.Empty(t, runJSON[admin.RevertResponse](s, arguments...).Kept)
	require.Equal(t, expected, describeTree(t, c.Path(0, "job")))
	second := runJSON[admin.RevertResponse](s, arguments...)
	require.Zero(t, second.RestoredCount+second.RemovedCount+second.KeptCount, "%+v", second)
}

func TestRevertKeepsASetWithALaterChangeOfAnyMember(t *testing.T) {
	c, s := startWithJob(t)
	commitScript(t, c, 0, aliceUID, "mkdir -p x.gdb/deep; echo base | tee roads.shp roads.dbf rivers.shp rivers.dbf x.gdb/a x.gdb/deep/b")
	since := time.Now().Format(time.RFC3339Nano)
	commitScript(t, c, 0, aliceUID, "echo earlier >> rivers.dbf")
	commitScript(t, c, 1, bobUID, "echo bob | tee -a roads.shp rivers.shp x.gdb/a x.gdb/deep/b")
	commitScript(t, c, 0, aliceUID, "echo later | tee -a roads.dbf x.gdb/a")
	expected := describeTree(t, c.Path(0, "job"))
	expected["/rivers.shp"] = strings.TrimSuffix(expected["/rivers.shp"], "bob\n")

	require.Contains(t, s.run("revert", c.Path(0, "job"), "--user=3002", "--since", since), `belongs with "roads.dbf"`)
	require.Equal(t, expected, describeTree(t, c.Path(0, "job")))
}

func TestRevertKeepsAnotherUsersSavesOfTheSameCommit(t *testing.T) {
	c, s := startWithJob(t)
	commitScript(t, c, 0, aliceUID, "echo base | tee saved renamed deleted")
	since := time.Now().Format(time.RFC3339Nano)
	c.Cut(0)
	harness.WaitUntil(t, "the office notices the cut", func() bool { return !c.Office(0).IsConnected })
	require.NoError(t, newUserScript(t, aliceUID, c.Path(0, "job"), "echo alice | tee -a saved renamed deleted new-saved new-renamed new-deleted").Run())
	expected := describeTree(t, c.Path(0, "job"))
	require.NoError(t, newUserScript(t, bobUID, c.Path(0, "job"), `for prefix in "" new-; do
		echo encrypted > ${prefix}saved; mv ${prefix}renamed ${prefix}locked; rm ${prefix}deleted; done`).Run())
	c.Heal(0)
	c.WaitCommitted()

	require.Len(t, listChanges(s, c.Path(0, "job"), "--user=3001", "--since", since), 6)
	require.Len(t, listChanges(s, c.Path(0, "job"), "--user=3002", "--since", since), 6)
	s.run("revert", c.Path(0, "job"), "--user=3002", "--since", since)
	require.Equal(t, expected, describeTree(t, c.Path(0, "job")))
}

func TestRevertKeepsAConflictCopyOfEarlierWork(t *testing.T) {
	c, s := startWithJob(t)
	commitScript(t, c, 0, aliceUID, "echo base > plan.txt")
	commitScript(t, c, 1, bobUID, "echo bob >> plan.txt")
	since := time.Now().Format(time.RFC3339Nano)
	commitScript(t, c, 0, aliceUID, "echo outdated > plan.txt")
	expected := describeTree(t, c.Path(0, "job"))
	require.Len(t, expected, 3)

	require.Contains(t, s.run("revert", c.Path(0, "job"), "--user=3002", "--since", since), "is a conflict copy")
	require.Equal(t, expected, describeTree(t, c.Path(0, "job")))
}
