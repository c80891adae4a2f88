package smb

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/dev/devcluster"
	"leasefs/internal/node/config"
	"leasefs/test/harness"
)

const readAndKeepOpen = "exec 3<project/plan.dwg; cat <&3"

// cachingClient is Linux's SMB client in office 0. It keeps a closed handle for an hour unless the filer breaks its lease.
type cachingClient struct {
	*harness.Cluster
	*harness.Guest
	t         testing.TB
	directory string
}

func startCachingClient(t testing.TB) cachingClient {
	cluster := startCluster(t, harness.Options{})
	guest, alice := harness.StartGuest(t), getAccount(cluster, 0, "alice")
	alice.connect(t)
	guest.MountShare("/mnt", alice.port, alice.user, alice.password, "closetimeo=3600", "actimeo=0")
	return cachingClient{Cluster: cluster, Guest: guest, t: t}
}

// enterDirectory commits project/plan.dwg with text from office 1, in a new working directory of the guest.
func (c cachingClient) enterDirectory(t testing.TB, text string) cachingClient {
	c = cachingClient{c.Cluster.ForTest(t), c.Guest.ForTest(t), t, filepath.Base(t.Name())}
	c.createProject(1, text)
	c.WaitCommitted()
	c.RunScript("cd /mnt/" + c.directory)
	return c
}

func (c cachingClient) getDocumentPath(office int) string {
	return c.Path(office, c.directory, "project", "plan.dwg")
}

func (c cachingClient) createProject(office int, text string) {
	project := filepath.Dir(c.getDocumentPath(office))
	require.NoError(c.t, os.MkdirAll(project, 0o777))
	require.NoError(c.t, os.Chmod(project, 0o777))
	c.writeSharedFile(c.getDocumentPath(office), text)
}

func (c cachingClient) writeSharedFile(path, text string) {
	require.NoError(c.t, os.WriteFile(path, []byte(text), 0o666))
	require.NoError(c.t, os.Chmod(path, 0o666))
}

func (c cachingClient) readDocument(office int) string {
	data, err := os.ReadFile(c.getDocumentPath(office))
	require.NoError(c.t, err)
	return string(data)
}

// countRequests returns the number of SMB requests that script causes.
func (c cachingClient) countRequests(script string) int {
	const readCount = "$(awk '/^SMBs:/ { sum += $2 } END { print sum }' /proc/fs/cifs/Stats)"
	count, err := strconv.Atoi(c.RunScript(fmt.Sprintf("before=%s; { %s; } >/dev/null 2>&1 && echo $((%[1]s - before))", readCount, script)))
	require.NoError(c.t, err)
	return count
}

func (c cachingClient) hasDocumentHandle() bool {
	_, hasHandle := c.TryScript("grep -q plan.dwg /proc/fs/cifs/open_files")
	return hasHandle
}

// closeHandles leaves the guest without a handle of the document.
func (c cachingClient) closeHandles() {
	c.RunScript("exec 3<&- 4<&-; rm -f project/plan.dwg")
	harness.WaitUntil(c.t, "the client has closed the document", func() bool { return !c.hasDocumentHandle() })
}

// documentChanges replace the text "old" of the document with expected, or remove the document if that is empty.
var documentChanges = []struct {
	name, expected string
	apply          func(c cachingClient, office int, path string)
}{
	{"overwrite", "new", func(c cachingClient, _ int, path string) { c.writeSharedFile(path, "new") }},
	{"replace", "newer", func(c cachingClient, _ int, path string) {
		c.writeSharedFile(path+".tmp", "newer")
		require.NoError(c.t, os.Rename(path+".tmp", path))
	}},
	{"delete", "", func(c cachingClient, _ int, path string) { require.NoError(c.t, os.Remove(path)) }},
	{"rename", "", func(c cachingClient, _ int, path string) { require.NoError(c.t, os.Rename(path, path+"2")) }},
	{"move-directory", "other", func(c cachingClient, office int, path string) {
		require.NoError(c.t, os.Rename(filepath.Dir(path), filepath.Dir(path)+"2"))
		c.createProject(office, "other")
	}},
}

func TestLinuxClientCaching(t *testing.T) {
	t.Parallel()
	client := startCachingClient(t)
	runCase := func(name, text string, check func(*testing.T, cachingClient)) {
		t.Run(name, func(t *testing.T) {
			c := client.enterDirectory(t, text)
			defer c.closeHandles()
			check(t, c)
		})
	}

	for name, redirection := range map[string]string{"read-only": "<", "read-write": "<>"} {
		runCase("small-reads-"+name, generateContent(name, 20<<20), func(t *testing.T, c cachingClient) {
			requestCount := c.countRequests("dd bs=4k of=/tmp/copy " + redirection + "project/plan.dwg")
			t.Logf("request_count=%d", requestCount)
			require.LessOrEqual(t, requestCount, 30)
			require.Equal(t, strconv.Itoa(20<<20), c.RunScript("wc -c </tmp/copy"))
		})
	}

	for _, change := range documentChanges {
		for name, variant := range map[string]struct {
			firstRead string
			office    int
		}{"after-close": {"cat project/plan.dwg", 1}, "while-open": {readAndKeepOpen, 1}, "by-local-program": {readAndKeepOpen, 0}} {
			runCase(change.name+"-"+name, "old", func(t *testing.T, c cachingClient) {
				require.Equal(t, "old", c.RunScript(variant.firstRead))
				change.apply(c, variant.office, c.getDocumentPath(variant.office))
				c.WaitCommitted()
				// With equal flags the client would share a handle that is open, whether or not it has a lease.
				secondRead := variant.firstRead
				if secondRead == readAndKeepOpen {
					secondRead = "ls project | grep -qx plan.dwg && cat <>project/plan.dwg"
				}
				require.Equal(t, change.expected, c.RunScript(secondRead+" 2>/dev/null; true"))
			})
		}
	}

	// The backup is the file that the client has open, and the document has taken its inode number.
	runCase("saves-with-backup", "version 0", func(t *testing.T, c cachingClient) {
		c.RunScript(readAndKeepOpen)
		path := c.getDocumentPath(1)
		for index, names := range []string{"plan.bak plan.dwg", "plan.dwg plan.bak", "plan.bak plan.dwg"} {
			c.writeSharedFile(path+".tmp", fmt.Sprint("version ", index+1))
			require.NoError(t, os.Rename(path, strings.TrimSuffix(path, "dwg")+"bak"))
			require.NoError(t, os.Rename(path+".tmp", path))
			c.WaitCommitted()
			numbers := strings.Fields(c.RunScript("(cd project; stat -c %i " + names + ")"))
			require.NotEqual(t, numbers[0], numbers[1])
			require.Equal(t, fmt.Sprint("version ", index+1), c.RunScript("cat <>project/plan.dwg"))
			require.Equal(t, fmt.Sprint("version ", index), c.RunScript("cat project/plan.bak"))
		}
	})

	// P3 does not wait for the change feed.
	runCase("write-open-after-save", "version 0", func(t *testing.T, c cachingClient) {
		for version := 1; version <= 4; version++ {
			c.RunScript([]string{"exec 3<&-; cat project/plan.dwg", readAndKeepOpen}[version%2])
			text := fmt.Sprint("version ", version)
			c.writeSharedFile(c.getDocumentPath(1), text)
			require.Equal(t, text, c.RunScript("cat <>project/plan.dwg"))
		}
	})

	// The open is the first request that shows the larger size. Linux 6.12 reads the added bytes only into a new inode.
	runCase("write-open-brings-a-longer-version", "old", func(t *testing.T, c cachingClient) {
		require.Equal(t, "old", c.RunScript("cat project/plan.dwg"))
		harness.WaitUntil(t, "the client has closed the document", func() bool { return !c.hasDocumentHandle() })
		inodeNumber := c.RunScript("stat -c %i project/plan.dwg")
		setRate := func(rate config.Rate) {
			c.Send(devcluster.Request{Action: devcluster.ActionLink, Target: "office1", Link: devcluster.LinkChange{Rate: &rate}})
		}
		setRate(1_000_000)
		defer setRate(1_000_000_000)
		c.writeSharedFile(c.getDocumentPath(1), generateContent("longer", 1<<20)+"end")
		sizeAndEnd := c.RunScript("stat -c %s project/plan.dwg; tail -c 3 <>project/plan.dwg")
		require.True(t, strings.HasSuffix(sizeAndEnd, "\nend"), "%q", sizeAndEnd)
		if strings.HasPrefix(sizeAndEnd, "3\n") { // a slow guest may start after the upload
			require.NotEqual(t, inodeNumber, c.RunScript("stat -c %i project/plan.dwg"))
		}
	})

	// Each file is opened at another time between its save and the commit's arrival, or soon after.
	runCase("commit-races-grant", "", func(t *testing.T, c cachingClient) {
		const fileCount = 30
		for index := range fileCount {
			c.writeSharedFile(c.Path(1, c.directory, fmt.Sprint("sheet", index)), "old")
		}
		c.WaitCommitted()
		for index := range fileCount {
			c.writeSharedFile(c.Path(1, c.directory, fmt.Sprint("sheet", index)), "new")
			time.Sleep(time.Duration(index) * 2 * time.Millisecond)
			c.RunScript(fmt.Sprintf("read -r line <sheet%d; true", index))
		}
		c.WaitCommitted()
		require.Equal(t, strings.Repeat("new", fileCount), c.RunScript("cat sheet*"))
	})

	// No call of the guest follows its close, and it sends no flush.
	for name, script := range map[string]string{
		"in-place":      "printf new 1<>project/plan.dwg",
		"beside-reader": "exec 4<>project/plan.dwg; printf new >&4; dd if=project/plan.dwg iflag=direct; exec 4<&-",
		"by-rename":     "cat project/plan.dwg; printf new >project/sav1.tmp && mv project/sav1.tmp project/plan.dwg",
	} {
		runCase("close-publishes-"+name, "old", func(t *testing.T, c cachingClient) {
			c.RunScript(script)
			harness.WaitUntil(t, "office 1 has the save", func() bool {
				data, _ := os.ReadFile(c.getDocumentPath(1))
				return string(data) == "new"
			})
			c.writeSharedFile(c.getDocumentPath(1), "end")
		})
	}

	runCase("each-write-open-checks-the-lease", "old", func(t *testing.T, c cachingClient) {
		c.RunScript("cat <>project/plan.dwg")
		harness.WaitUntil(t, "the client has closed its write handle", func() bool { return !c.hasDocumentHandle() })
		holder, err := os.OpenFile(c.getDocumentPath(1), os.O_RDWR, 0)
		require.NoError(t, err)
		defer holder.Close()
		output, isOpened := c.TryScript("true <>project/plan.dwg")
		require.False(t, isOpened, output)
	})

	runCase("turns-make-no-visible-copy", "turn 0", func(t *testing.T, c cachingClient) {
		for turn, script := range []string{
			"cat project/plan.dwg; printf 'turn %d' >project/plan.dwg",
			"cat project/plan.dwg; cat <>project/plan.dwg; printf 'turn %d' 1<>project/plan.dwg",
			"cat project/plan.dwg; printf 'turn %d' >project/sav1.tmp; mv project/sav1.tmp project/plan.dwg",
		} {
			c.RunScript(fmt.Sprintf(script+"; cat project/plan.dwg", 2*turn+1))
			harness.WaitUntil(t, "office 1 has the save", func() bool { return c.readDocument(1) == fmt.Sprint("turn ", 2*turn+1) })
			c.writeSharedFile(c.getDocumentPath(1), fmt.Sprint("turn ", 2*turn+2))
			c.WaitCommitted()
		}
		require.Equal(t, "plan.dwg", c.RunScript("ls project"))
	})

	// The program reads one byte, and its client the whole file.
	runCase("read-ahead-is-no-proof", strings.Repeat("o", 1000), func(t *testing.T, c cachingClient) {
		c.RunScript("exec 4<>project/plan.dwg; dd bs=1 count=1 <&4; echo stale | dd of=project/plan.dwg conv=fsync; exec 4<&-")
		c.WaitCommitted()
		output, err := harness.Run(t, "conflicts", "list", "--all", "--json", c.Path(1))
		require.NoError(t, err, output)
		require.Contains(t, output, c.directory+"/project/plan (conflict, ")
	})

	runCase("commit-during-outage", "old", func(t *testing.T, c cachingClient) {
		require.Equal(t, "old", c.RunScript(readAndKeepOpen))
		c.Cut(0)
		healOffice := sync.OnceFunc(func() { c.Heal(0) })
		defer healOffice()
		c.writeSharedFile(c.getDocumentPath(1), "new")
		healOffice()
		c.WaitCommitted()
		require.Equal(t, "new", c.RunScript("cat <>project/plan.dwg"))
	})
}

// The client trusts its cache across a reconnect, so an idle handle must have lost its lease before.
func TestLinuxClientWithIdleHandleAfterFailover(t *testing.T) {
	t.Parallel()
	c := startCachingClient(t).enterDirectory(t, strings.Repeat("o", 1<<14))
	c.RunScript("exec 3<project/plan.dwg; cat project/plan.dwg >/dev/null")
	harness.WaitUntil(t, "the client no longer reads from its cache", func() bool { return c.countRequests("dd bs=1 count=1 <&3") > 0 })
	c.Kill(c.Office(0).Primary)
	c.WaitServing(0)
	c.writeSharedFile(c.getDocumentPath(1), "new")
	harness.WaitUntil(t, "the client has reconnected", func() bool {
		_, isConnected := c.TryScript("stat -f /mnt")
		return isConnected
	})
	require.Equal(t, "new", c.RunScript("dd <>project/plan.dwg 2>/dev/null"))
}
