package smb

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/frontend/fuse/overlay"
	"leasefs/test/harness"
)

// listSnapshots returns what Previous Versions offers for path, newest first.
func (a account) listSnapshots(t *testing.T, path string) []string {
	return slices.Compact(regexp.MustCompile(`(?m)^@GMT-[0-9.-]+$`).FindAllString(a.runSmbclient(t, `allinfo "`+path+`"`), -1))
}

// readVersion returns the bytes of path in a snapshot, or the status with which that fails.
// Unlike go-smb2, smbclient sends the snapshot's time as Windows does.
func (a account) readVersion(t *testing.T, snapshot, path string) string {
	localPath := t.TempDir() + "/version"
	if status := regexp.MustCompile(`NT_STATUS_\w+`).FindString(a.runSmbclient(t, `get "`+snapshot+"/"+path+`" `+localPath)); status != "" {
		return status
	}
	data, err := os.ReadFile(localPath)
	require.NoError(t, err)
	return string(data)
}

// readVersions returns the distinct earlier contents of path, newest first.
func (a account) readVersions(t *testing.T, path string) (contents []string) {
	for _, snapshot := range a.listSnapshots(t, path) {
		if content := a.readVersion(t, snapshot, path); content != "NT_STATUS_OBJECT_NAME_NOT_FOUND" {
			contents = append(contents, content)
		}
	}
	return slices.Compact(contents)
}

// commitInOwnSecond makes the saves so far a snapshot of their own.
func (o offices) commitInOwnSecond() {
	o.WaitCommitted()
	harness.WaitForNextSecond()
}

func testPreviousVersions(t *testing.T, o offices) {
	path, deleted, bob := o.directory+"Plan.dwg", o.directory+"old/deleted.txt", getAccount(o.Cluster, 1, "bob")
	require.NoError(t, o.alice.Mkdir(o.directory+"old", 0o777))
	require.NoError(t, o.alice.Mkdir(o.directory+"old/sub", 0o777))
	o.alice.writeText(deleted, "deleted")
	o.alice.writeText(o.directory+"old/sub/nested.txt", "nested")
	for _, text := range []string{"first", "second", "third"} {
		o.alice.writeText(path, text)
		o.commitInOwnSecond()
	}
	removalSnapshot := time.Now().UTC().Format(overlay.SnapshotLayout)
	require.NoError(t, o.alice.RemoveAll(o.directory+"old"))
	o.WaitCommitted()

	require.Equal(t, []string{"third", "second", "first"}, bob.readVersions(t, strings.ToUpper(path)))
	// A removal that spans several seconds adds snapshots of the partly removed tree.
	snapshot := slices.DeleteFunc(bob.listSnapshots(t, path), func(name string) bool { return name >= removalSnapshot })[0]
	require.Equal(t, []string{"Plan.dwg"}, o.bob.listNames(o.directory))
	require.Regexp(t, `(?s)old +D.*Plan.dwg +A +5 `, bob.runSmbclient(t, "ls "+snapshot+"/"+o.directory+"*"))
	require.Contains(t, bob.runSmbclient(t, "ls "+snapshot+"/"+o.directory+"old/*"), "deleted.txt")
	require.Contains(t, bob.runSmbclient(t, "put /etc/hostname "+snapshot+"/"+path), "NT_STATUS_")

	require.Equal(t, "deleted", bob.readVersion(t, snapshot, deleted))
	require.Equal(t, "nested", bob.readVersion(t, snapshot, o.directory+"OLD/sub/nested.txt"))
	for _, command := range []string{"get %s -", "put /etc/hostname %s", "mkdir %s", "rename " + path + " %s"} {
		for _, missing := range []string{deleted, deleted + ":stream", o.directory + "old/sub/nested.txt", o.directory + "old/" + strings.Repeat("n", 250)} {
			require.Contains(t, bob.runSmbclient(t, fmt.Sprintf(command, missing)), "NT_STATUS_OBJECT_PATH_NOT_FOUND", command)
		}
	}

	// Explorer restores by copying.
	require.NoError(t, o.bob.Mkdir(o.directory+"old", 0o777))
	o.bob.writeText(deleted, bob.readVersion(t, snapshot, deleted))
	o.WaitCommitted()
	require.Equal(t, "deleted", o.alice.readText(deleted))
	require.Equal(t, "deleted", bob.readVersion(t, snapshot, deleted), "the directory of that time is found beside its successor")
	require.Equal(t, "third", o.alice.readText(path))
}

func testOldVersionPermissions(t *testing.T, o offices) {
	closed, opened, shared := o.directory+"closed.txt", o.directory+"opened.txt", o.directory+"shared.txt"
	for _, path := range []string{closed, opened, shared} {
		o.alice.writeText(path, "old")
	}
	deleted := o.directory + "old/private.txt"
	require.NoError(t, o.alice.Mkdir(o.directory+"old", 0o777))
	o.alice.writeText(deleted, "old")
	o.alice.admitOnly(deleted, aliceSID)
	o.alice.admitOnly(opened, aliceSID)
	o.alice.admitOnly(shared, "WD")
	o.commitInOwnSecond()
	snapshot := getAccount(o.Cluster, 0, "alice").listSnapshots(t, closed)[0]
	require.NoError(t, o.alice.RemoveAll(o.directory+"old"))
	o.alice.admitOnly(closed, aliceSID)
	o.alice.writeText(opened, "new")
	o.alice.admitOnly(opened, aliceSID, bobSID)
	o.alice.admitOnly(shared, aliceSID, bobSID)
	o.WaitCommitted()

	alice, bob := getAccount(o.Cluster, 1, "alice"), getAccount(o.Cluster, 1, "bob")
	for _, path := range []string{closed, opened, deleted} {
		require.Equal(t, "old", alice.readVersion(t, snapshot, path))
		require.Equal(t, "NT_STATUS_ACCESS_DENIED", bob.readVersion(t, snapshot, path))
		_, err := o.bob.ReadFile(overlay.SnapshotsName + "/" + snapshot + "/" + path)
		require.ErrorIs(t, err, os.ErrPermission)
	}
	require.Equal(t, "old", bob.readVersion(t, snapshot, shared))
}
