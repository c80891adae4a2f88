package smb

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/admin"
	"leasefs/test/harness"
)

func TestChangeThatWaitsForAnUploadLeavesItsDirectoriesUnlocked(t *testing.T) {
	t.Parallel()
	o := connectOffices(t, startCluster(t, harness.Options{}), "site")
	setLinkRate := func(rate string) {
		_, err := harness.Run(t, "dev", "link", "office0", "--link-rate", rate, "--directory", o.Directory)
		require.NoError(t, err)
	}
	getPath := func(name string) string { return o.Path(1, o.directory, name) }
	changes := []struct {
		name string
		run  func() error
	}{
		{"replaced", func() error { return os.Rename(getPath("sub/local"), getPath("replaced")) }},
		{"removed", func() error { return os.Remove(getPath("removed")) }},
		{"renamed", func() error { return o.bob.Rename(o.directory+"renamed", o.directory+"sub/renamed") }},
	}
	o.WaitCommitted()
	require.NoError(t, os.Mkdir(getPath("sub"), 0o777))
	require.NoError(t, os.Chmod(getPath("sub"), 0o777))
	require.NoError(t, os.WriteFile(getPath("sub/local"), []byte("local"), 0o666))
	for _, change := range changes {
		o.alice.writeText(o.directory+change.name, "text")
	}
	o.WaitCommitted()
	setLinkRate("1Mbit")
	for _, change := range changes {
		o.alice.writeText(o.directory+change.name, generateContent(change.name, 16<<20))
	}

	otherUser, results := getAccount(o.Cluster, 1, "alice").connect(t), make(chan error, len(changes))
	for _, change := range changes {
		go func() {
			// The name is refused just after its save, and Samba's wait is limited.
			err := change.run()
			for err != nil && t.Context().Err() == nil {
				err = change.run()
			}
			results <- err
		}()
		harness.WaitUntil(t, "the change waits for the lease", func() bool {
			var response admin.LocksResponse
			harness.RunJSON(t, &response, "locks", o.Path(0, o.directory, change.name))
			return slices.ContainsFunc(response.Locks, func(lock admin.Lock) bool { return len(lock.Waiters) > 0 && lock.RemainingBytes > 0 })
		})
	}
	for index := range 30 { // longer than the uploads if each waited for one of Samba's attempts
		name := fmt.Sprint("note", index)
		otherUser.writeText(o.directory+"sub/"+name, "text")
		require.NoError(t, otherUser.Rename(o.directory+"sub/"+name, o.directory+name))
		require.Contains(t, otherUser.listNames(o.directory), name)
		require.Empty(t, results)
	}
	setLinkRate("1Gbit")
	for range changes {
		require.NoError(t, <-results)
	}
	o.WaitCommitted()
	require.Equal(t, "local", o.alice.readText(o.directory+"replaced"))
	require.NotContains(t, o.alice.listNames(o.directory), "removed")
	require.Equal(t, []string{"renamed"}, o.alice.listNames(o.directory+"sub"))
}
