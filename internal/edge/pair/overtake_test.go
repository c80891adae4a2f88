package pair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/edge/replica"
)

func TestDeletionDoesNotOvertakeARecordThatAwaitsItsUpload(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		large, leaseSessionID := a.delayLargeUploads(), a.primaryTerm.LeaseSessionID()
		b.kill()
		a.save("checkpoint")
		a.putNamedDraft("recovery", large, a.content.newDraft(large))
		a.deleteSave("checkpoint")
		o.sleep(10 * time.Second)

		a.crash()
		b.start()
		b.waitForMode(replica.ModeWriteThrough)
		b.requireSaves("checkpoint")
		require.Equal(t, leaseSessionID, b.primaryTerm.LeaseSessionID())
	})
}
