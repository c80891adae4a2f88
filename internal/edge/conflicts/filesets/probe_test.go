package filesets_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/edge/replica"
	"leasefs/internal/hub"
	"leasefs/internal/testing/edgetest"
	"leasefs/internal/testing/sim/simsched"
)

// journalReadRecorder records, for each read of the entry of an owner file's journal, whether the mutex was held.
type journalReadRecorder struct {
	*edgetest.Office
	wasLocked []bool
}

func (r *journalReadRecorder) Get(key string) (replica.Record, bool) {
	if strings.HasSuffix(key, "plan.dwl-journal") {
		r.wasLocked = append(r.wasLocked, r.IsLocked())
	}
	return r.Office.Get(key)
}

func TestMemberProbeLooksForJournalsUnderTheMutex(t *testing.T) {
	world := simsched.NewWorld(1)
	defer world.Close()
	world.Run(func() {
		cluster := edgetest.StartCluster(t, world, hub.Config{LeaseTerm: edgetest.LeaseTerm})
		client := edgetest.Client{Office: cluster.Offices[0]}
		require.NoError(t, client.WriteFile("plan.xlsx", "first"))
		require.NoError(t, client.WriteFile("plan.dwl", "owner"))
		world.Sleep(time.Minute)
		recorder := &journalReadRecorder{Office: client.Office}
		client.Office.Restart(recorder)
		world.Sleep(5 * time.Second)
		require.NoError(t, client.WriteFile("plan.xlsx", "second"))
		world.Sleep(time.Second)
		require.NotEmpty(t, recorder.wasLocked)
		require.NotContains(t, recorder.wasLocked, false)
	})
}
