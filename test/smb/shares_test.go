package smb

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/admin"
	"leasefs/test/harness"
)

func getShareAccount(cluster *harness.Cluster, office int, user, share string) account {
	selected := getAccount(cluster, office, user)
	selected.share = share
	return selected
}

func TestSeveralShares(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	o := connectOffices(t, cluster, "firm")
	for _, directory := range []string{"firm/R&D; [jobs]", "firm/standards", "firm/hr", "firm/hr/pay"} {
		require.NoError(t, o.alice.Mkdir(directory, 0o777))
		o.alice.writeText(directory+"/text", "first")
	}
	cluster.WaitCommitted()
	snapshotName := time.Now().UTC().Format("@GMT-2006.01.02-15.04.05")
	harness.WaitForNextSecond()
	runShareCommand := func(arguments ...string) (string, error) {
		return harness.Run(t, slices.Concat([]string{"share"}, arguments, []string{"--directory", cluster.Directory, "--office", "office0"})...)
	}
	changeShares := func(arguments ...string) {
		output, err := runShareCommand(arguments...)
		require.NoError(t, err, output)
	}
	changeShares("add", "firm/r&d; [jobs]", "All Jobs")
	changeShares("add", "firm/hr", "HR", "--offices", "office0")
	changeShares("add", "firm/standards", "Standards", "--read-only")
	standards := getShareAccount(cluster, 1, "bob", "standards").connect(t)
	require.Equal(t, "first", standards.readText("text"))
	require.ErrorIs(t, standards.WriteFile("text", []byte("second"), 0o666), os.ErrPermission)
	harness.WaitUntil(t, "an earlier connection lists the shares", func() bool {
		names, err := o.bob.session.ListSharenames()
		return err == nil && slices.Equal(slices.Sorted(slices.Values(names)), []string{"All Jobs", "IPC$", "Standards", shareName})
	})

	require.Equal(t, "first", getShareAccount(cluster, 0, "alice", "HR").connect(t).readText("pay/text"))
	requireExclusion := func() {
		_, err := getShareAccount(cluster, 1, "bob", "HR").dial(t)
		require.Error(t, err)
		for _, path := range []string{"firm/hr/pay/text", ".snapshots/" + snapshotName + "/firm/hr/text"} {
			_, err = os.ReadFile(cluster.Path(1, path))
			require.ErrorIs(t, err, os.ErrPermission, path)
		}
	}
	requireExclusion()
	_, err := o.bob.ReadFile("firm/hr/text")
	require.ErrorIs(t, err, os.ErrPermission)
	require.ErrorIs(t, o.bob.Rename("firm/standards", "firm/old"), os.ErrPermission)

	jobs := offices{cluster, getShareAccount(cluster, 0, "alice", "all jobs").connect(t), getShareAccount(cluster, 1, "bob", "all jobs").connect(t), "work/"}
	require.NoError(t, jobs.alice.Mkdir("work", 0o777))
	jobs.alice.writeText("work/plan.dwg", "text")
	cluster.WaitCommitted()
	file := jobs.alice.openFile("work/plan.dwg", os.O_RDWR)
	_, err = o.bob.OpenFile("firm/R&D; [jobs]/work/plan.dwg", os.O_RDWR, 0)
	requireSharingViolation(t, err)
	require.NoError(t, file.Close())
	jobs.alice.writeText("text", "second")
	cluster.WaitCommitted()
	restoredPath := filepath.Join(t.TempDir(), "restored")
	output := getShareAccount(cluster, 1, "bob", "all jobs").runSmbclient(t, "get "+snapshotName+"/text "+restoredPath)
	restored, err := os.ReadFile(restoredPath)
	require.NoError(t, err, output)
	require.Equal(t, "first", string(restored))

	interruptWrite(t, jobs, func(string) { changeShares("add", "firm/R&D; [jobs]", "All Jobs", "--replace", "--offices", "office1") })
	_, err = jobs.alice.session.Mount("All Jobs")
	require.Error(t, err, "the connection that had the share cannot use it again")

	cluster.Cut(1)
	cluster.Kill(cluster.Office(1).Primary)
	require.Equal(t, "first", getShareAccount(cluster, 1, "bob", "standards").connect(t).readText("text"))
	_, err = os.ReadFile(cluster.Path(1, "firm/hr/text"))
	require.ErrorIs(t, err, os.ErrPermission)

	for expected, arguments := range map[string][]string{
		`"/missing"`: {"add", "missing", "New"}, `"a]" is invalid`: {"add", "firm", "a]"}, `"HR" exists`: {"add", "firm", "h r"},
		`office "perth" is unknown`: {"add", "firm", "New", "--offices", "perth"}, "smb.share": {"add", "firm", shareName},
		`share of "/"`: {"add", cluster.Path(0), "New", "--offices", "office0"}, `no share named "New"`: {"remove", "New"},
	} {
		output, err := runShareCommand(arguments...)
		require.Error(t, err, expected)
		require.Contains(t, output+err.Error(), expected)
	}
	changeShares("remove", "all jobs")
	changeShares("add", "firm/standards", shareName, "--replace")
	var listed admin.SharesResponse
	harness.RunJSON(t, &listed, "share", "list", "--directory", cluster.Directory, "--office", "office0")
	require.Equal(t, []admin.ListedShare{
		{Share: admin.Share{Name: "HR", Path: "firm/hr", Offices: []string{"office0"}}}, {Share: admin.Share{Name: shareName, Path: "firm/standards"}},
		{Share: admin.Share{Name: "Standards", Path: "firm/standards", IsReadOnly: true}},
	}, listed.Shares)
	waitForRootName := func(name string) {
		harness.WaitUntil(t, "the root of the configured share has "+name, func() bool {
			_, err := getAccount(cluster, 0, "alice").connect(t).Stat(name)
			return err == nil
		})
	}
	waitForRootName("text")
	changeShares("remove", shareName)
	waitForRootName("firm")
}
