package smb

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

// createLeasedFiles returns files whose leases Alice's office holds, and whose bytes Bob's has.
func createLeasedFiles(t testing.TB, fileCount int) (o offices, paths []string) {
	o = connectOffices(t, startCluster(t, harness.Options{RTT: 200 * time.Millisecond}), "site")
	for index := range fileCount {
		paths = append(paths, fmt.Sprint(o.directory, index, "/Plan.dwg"))
		require.NoError(t, o.alice.Mkdir(fmt.Sprint(o.directory, index), 0o777))
		o.alice.writeText(paths[index], "text")
	}
	o.WaitCommitted()
	for _, path := range paths {
		require.Equal(t, "text", o.bob.readText(path))
	}
	return o, paths
}

// openBesideEchoes opens path for writing while the connection carries other requests, and returns their delays.
func (c *client) openBesideEchoes(path string) (file *smb2.File, delays []time.Duration) {
	opened := make(chan error, 1)
	go func() {
		var err error
		file, err = c.OpenFile(path, os.O_RDWR, 0)
		opened <- err
	}()
	for ; len(opened) == 0; time.Sleep(5 * time.Millisecond) {
		start := time.Now()
		require.NoError(c.t, c.session.Echo())
		delays = append(delays, time.Since(start))
	}
	require.NoError(c.t, <-opened)
	c.files = append(c.files, file)
	return file, delays
}

func TestOtherRequestsOvertakeALeaseMove(t *testing.T) {
	t.Parallel()
	o, paths := createLeasedFiles(t, 2)
	_, delays := o.bob.openBesideEchoes(paths[0])
	require.Greater(t, len(delays), 8)

	// Without a standby each of Samba's retries asks the hub again, and one of them must get its answer.
	o.Kill(o.Office(1).Standby)
	harness.WaitUntil(t, "the office saves without its standby", func() bool { return o.bob.WriteFile(o.directory+"probe", nil, 0o666) == nil })
	_, delays = o.bob.openBesideEchoes(paths[1])
	require.Greater(t, len(delays), 8)
}

// With Samba's own timer, each open on a busy connection would take 0.6 s longer. A slow machine delays both kinds.
func TestOpenOnABusyConnectionIsRepeatedWhenTheLeaseArrives(t *testing.T) {
	t.Parallel()
	o, paths := createLeasedFiles(t, 16)
	for pair := range slices.Chunk(paths, 2) {
		if idleWait, busyWait, _ := o.bob.measureOpens(pair[0], pair[1]); busyWait < idleWait+300*time.Millisecond {
			return
		}
	}
	t.Fatal("each open on a busy connection has waited for Samba's timer")
}

// measureOpens opens idlePath on an idle connection, and then busyPath beside other requests.
func (c *client) measureOpens(idlePath, busyPath string) (idleWait, busyWait, maxDelay time.Duration) {
	startTime := time.Now()
	c.openFile(idlePath, os.O_RDWR)
	idleWait = time.Since(startTime)
	_, delays := c.openBesideEchoes(busyPath)
	return idleWait, time.Since(startTime) - idleWait, slices.Max(delays)
}

// BenchmarkLeaseMove measures an open that moves a lease, on an idle and on a busy connection. Run it with -benchtime 1x -v.
func BenchmarkLeaseMove(b *testing.B) {
	o, paths := createLeasedFiles(b, 2*roundCount)
	for pair := range slices.Chunk(paths, 2) {
		idleWait, busyWait, maxDelay := o.bob.measureOpens(pair[0], pair[1])
		b.Logf("open on an idle connection %s, on a busy one %s, longest other request %s", idleWait, busyWait, maxDelay)
	}
}
