package console

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

const deletedFileCount = 300

// deleteManyFiles returns a time at which the directory job had them.
func deleteManyFiles(t *testing.T, cluster *harness.Cluster) (restoreTime string) {
	require.NoError(t, os.Mkdir(cluster.Path(0, "job"), 0o755))
	for index := range deletedFileCount {
		require.NoError(t, os.WriteFile(cluster.Path(0, "job", fmt.Sprint("sheet", index)), []byte("x"), 0o644))
	}
	cluster.WaitCommitted()
	restoreTime = time.Now().Format(time.RFC3339Nano)
	require.NoError(t, os.RemoveAll(cluster.Path(0, "job")))
	cluster.WaitCommitted()
	return restoreTime
}

// failOverDuringRestore starts to watch the directory job. The channel is closed once the standby serves.
func failOverDuringRestore(t *testing.T, cluster *harness.Cluster) <-chan struct{} {
	office, isServing := cluster.Office(0), make(chan struct{})
	go func() {
		defer close(isServing)
		harness.WaitUntil(t, "a restored file is committed", func() bool {
			entries, _ := os.ReadDir(cluster.Path(1, "job"))
			return len(entries) > 0
		})
		cluster.Kill(office.Primary)
		harness.WaitUntil(t, "the standby serves", func() bool { return cluster.Office(0).Primary == office.Standby })
		cluster.WaitServing(0)
	}()
	return isServing
}

func TestFailoverDuringARestoreIsReportedAsPossiblyPartial(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{RTT: 40 * time.Millisecond})
	restoreTime := deleteManyFiles(t, cluster)
	isServing := failOverDuringRestore(t, cluster)
	// As at a virtual IP, the browser's connection ends without a response once the standby has the address.
	server := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host, _ = strings.Cut(cluster.Office(0).ConsoleURL, "://")
		},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) {
			<-isServing
			panic(http.ErrAbortHandler)
		},
	})
	t.Cleanup(server.Close)
	b := startBrowser(t, server.URL)
	b.logIn(cluster.Status().ConsolePassword)
	b.openPage("/files?path=job")
	require.Contains(t, b.restoreDirectory(restoreTime), "may have taken effect wholly, in part or not at all")
	<-isServing
	entries, err := os.ReadDir(cluster.Path(0, "job"))
	require.NoError(t, err)
	require.NotEmpty(t, entries)
	require.Less(t, len(entries), deletedFileCount)
}

func TestCommandReportsAnInterruptedRestoreAsPossiblyPartial(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{RTT: 40 * time.Millisecond})
	restoreTime := deleteManyFiles(t, cluster)
	isServing := failOverDuringRestore(t, cluster)
	_, err := harness.Run(t, "restore", cluster.Path(0, "job"), "--at", restoreTime)
	<-isServing
	require.ErrorContains(t, err, "restore may have taken effect wholly or in part")
}

func TestSaveWithinTheTermIsExplainedAsArrivingLate(t *testing.T) {
	cluster, b := startLoggedIn(t, harness.Options{LeaseTerm: 6 * time.Second})
	require.NoError(t, os.WriteFile(cluster.Path(0, "plan.dwg"), []byte("first"), 0o644))
	cluster.WaitCommitted()
	file := openFile(t, cluster.Path(0, "plan.dwg"))
	cluster.Cut(0)
	_, err := file.WriteString("saved with the lock")
	require.NoError(t, errors.Join(err, file.Close()))
	harness.WaitUntil(t, "office1 gets the lease", func() bool { return os.WriteFile(cluster.Path(1, "plan.dwg"), []byte("other"), 0o644) == nil })
	cluster.WaitCommitted()
	cluster.Heal(0)
	b.waitForText("/conflicts", "plan.dwg")
	require.Contains(t, b.openPage("/conflicts"), "The save reached the hub after its office had lost the lock")
}
