package smb

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

func TestFailedFlushReturnsAnError(t *testing.T) {
	t.Parallel()
	o := connectOffices(t, startCluster(t, harness.Options{}), "site")
	file := o.alice.openFile(o.directory+"save.tmp", os.O_RDWR|os.O_CREATE)
	_, err := file.WriteString(generateContent("alice", 60_000))
	require.NoError(t, err)
	o.Kill(o.Office(0).Standby)
	o.Cut(0)
	result := make(chan error, 1)
	go func() { result <- file.Sync() }()
	harness.WaitUntil(t, "the flush returns", func() bool { return len(result) > 0 })
	require.Error(t, <-result)
}
