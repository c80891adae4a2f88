package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/dev/devcluster"
	"leasefs/test/harness"
)

func TestExportWaitsForARestoredHub(t *testing.T) {
	f := startCluster(t, harness.Options{})
	f.createDocument("plan.dwg")
	f.writeFile(0, "last.dwg", 1000)
	f.WaitCommitted()
	destroyHub := f.freezeArchive()
	f.Cut(0)
	destroyHub()
	f.startNodes(hubNames...)
	healErrors := make(chan error)
	time.AfterFunc(5*time.Second, func() {
		_, err := f.Try(devcluster.Request{Action: devcluster.ActionHeal, Target: devcluster.FormatOfficeName(0), Cut: devcluster.CutAll})
		healErrors <- err
	})
	exported := f.hashExport("/")
	require.NoError(t, <-healErrors)
	require.Contains(t, exported, "/last.dwg")
}
