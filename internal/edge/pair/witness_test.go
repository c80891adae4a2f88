package pair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

// testWitness stores nothing while it is nil.
type testWitness map[uint64]*api.PairStamp

func (w testWitness) LoadStamp(diskID uint64) *api.PairStamp { return w[diskID] }

func (w testWitness) StoreStamp(diskID uint64, stamp *api.PairStamp) {
	if w != nil {
		w[diskID] = stamp
	}
}

func TestRestartedProcessesConfirmATermOnlyOnTheWitnessedDisk(t *testing.T) {
	for _, isDiskRestored := range []bool{false, true} {
		runPair(t, func(o *testOffice, a, b *testMachine) {
			a.witness = testWitness{}
			b.kill()
			a.save("x")
			o.sleep(time.Second)
			oldDisk := a.copyDisk()
			a.save("y")
			heal := o.cutWAN()
			if a.kill(); isDiskRestored {
				a.disk = oldDisk
			}
			for range 2 {
				a.start()
				b.start()
				o.sleep(20 * time.Second)
				require.Equal(t, !isDiskRestored, a.primaryTerm != nil && a.primaryTerm.Confirm(a.primaryTerm.ReadStandbyClock(), time.Hour) == nil)
				a.kill()
				b.kill()
			}
			heal()
			a.start()
			b.start()
			o.waitForPair(a)
			a.requireSaves("x", "y")
		})
	}
}
