package pair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/edge/replica"
)

func TestNewLeaseSessionGetsTheWriteMarkersOfTheHubAndThePartner(t *testing.T) {
	for _, isAtHub := range []bool{false, true} {
		runPair(t, func(o *testOffice, a, b *testMachine) {
			const marker = replica.PrefixWriteMarker + "plan"
			leaseSessionID := a.primaryTerm.LeaseSessionID()
			a.putRecord(marker)
			a.save("y")
			b.crash()
			b.wipeDisk()
			if isAtHub {
				a.save("z")
			}
			a.crash()
			b.start()
			b.waitForMode(replica.ModeWriteThrough)
			require.NotEqual(t, leaseSessionID, b.primaryTerm.LeaseSessionID())
			require.Equal(t, isAtHub, b.hasRecord(marker))
			a.start()
			o.waitForPair(b)
			require.True(t, b.hasRecord(marker))
		})
	}
}
