package pair

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/edge/replica"
)

// delayLargeUploads keeps saves of more than 50 bytes in the backlog.
func (m *testMachine) delayLargeUploads() (large string) {
	m.uploadDelay = func(draft *api.Draft) time.Duration {
		if draft.GetSize() > 50 {
			return time.Hour
		}
		return 0
	}
	return strings.Repeat("x", 100)
}

// putSaveRecords applies one batch of records without drafts, and waits until it is durable.
func (m *testMachine) putSaveRecords(recordCount, valueBytes int) {
	records := make([]replica.Record, recordCount)
	for index := range records {
		records[index] = replica.Record{Key: fmt.Sprint(replica.PrefixSave, "record", index), Value: make([]byte, valueBytes)}
	}
	isDone := false
	m.process.Go(func() { isDone = m.primaryTerm.WaitDurable(m.primaryTerm.Apply(records...)) == nil })
	m.office.waitUntil("durable records", func() bool { return isDone })
}

func (m *testMachine) deleteSave(name string) uint64 {
	return m.primaryTerm.Apply(replica.NewDeletion(replica.PrefixSave + name))
}

func TestSurvivorContinuesFromItsDiskAndTheHub(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		large := a.delayLargeUploads()
		for _, name := range []string{large, "kept", "deleted in flight", "deleted later", "saved again"} {
			a.save(name)
		}
		leaseSessionID := a.primaryTerm.LeaseSessionID()
		b.crash()
		a.deleteSave("deleted in flight")
		a.save("new")
		a.save("temporary")
		for _, name := range []string{"deleted later", "temporary", "saved again"} {
			require.NoError(t, a.primaryTerm.WaitDurable(a.deleteSave(name)))
		}
		a.save("saved again")
		record, _ := a.primaryTerm.Get(replica.PrefixSave + large)
		record.Key = replica.PrefixSave + "moved"
		require.NoError(t, a.primaryTerm.WaitDurable(a.primaryTerm.Apply(record, replica.NewDeletion(replica.PrefixSave+large))))
		a.crash()

		b.start()
		b.waitForMode(replica.ModeWriteThrough)
		require.Equal(t, leaseSessionID, b.primaryTerm.LeaseSessionID())
		b.requireSaves(large, "kept", "new", "saved again")
		require.True(t, b.hasRecord(record.Key))
		require.False(t, b.Status().MayLackSaves)
		a.start()
		o.requireEqualRecords()
		o.sleep(5 * time.Second)
		require.Zero(t, b.Status().SalvageCount)
		require.Empty(t, o.salvaged)
	})
}

func TestSurvivorContinuesFromSeveralSets(t *testing.T) {
	runPair(t, func(_ *testOffice, a, b *testMachine) {
		a.save(a.delayLargeUploads())
		leaseSessionID := a.primaryTerm.LeaseSessionID()
		b.crash()
		a.save("first")
		a.kill()
		a.start()
		a.waitForMode(replica.ModeWriteThrough)
		a.save("second")
		a.crash()
		b.start()
		b.waitForMode(replica.ModeWriteThrough)
		require.Equal(t, leaseSessionID, b.primaryTerm.LeaseSessionID())
		b.requireSaves(a.delayLargeUploads(), "first", "second")
	})
}

func TestSurvivorDoesNotContinueWithoutADeletion(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		a.save(a.delayLargeUploads())
		a.save("deleted")
		leaseSessionID := a.primaryTerm.LeaseSessionID()
		b.crash()
		a.save("first")
		heal := o.cutWAN()
		a.deleteSave("deleted")
		o.sleep(10 * time.Second)
		a.kill()
		heal()
		a.start()
		a.waitForMode(replica.ModeWriteThrough)
		a.save("second")
		a.crash()
		b.start()
		b.waitForMode(replica.ModeWriteThrough)
		require.NotEqual(t, leaseSessionID, b.primaryTerm.LeaseSessionID())
	})
}

func TestFormerPrimaryContinuesFromItsDiskAndTheHub(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		large := a.delayLargeUploads()
		b.delayLargeUploads()
		a.save(large)
		a.save("deleted")
		leaseSessionID := a.primaryTerm.LeaseSessionID()
		a.putRecord(replica.PrefixSave + "unacknowledged")
		a.kill()
		b.waitForMode(replica.ModeWriteThrough)
		b.deleteSave("deleted")
		b.save("new")
		b.crash()
		a.start()
		a.waitForMode(replica.ModeWriteThrough)
		require.Equal(t, leaseSessionID, a.primaryTerm.LeaseSessionID())
		a.requireSaves(large, "new")
		require.False(t, a.hasRecord(replica.PrefixSave+"unacknowledged"))
		b.start()
		o.requireEqualRecords()
	})
}

func TestStatusCountsSavesThatAwaitSalvage(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		a.save(a.delayLargeUploads())
		o.sleep(2 * time.Second)
		a.crash()
		b.crash()
		b.wipeDisk()
		b.start()
		b.waitForMode(replica.ModeWriteThrough)
		require.True(t, b.Status().MayLackSaves)

		a.start()
		o.waitForPair(b)
		for _, m := range []*testMachine{a, b} {
			require.Equal(t, PartnerCatchingUp, m.Status().Partner)
			require.Equal(t, 1, m.Status().SalvageCount)
			require.False(t, m.Status().MayLackSaves)
		}
		a.crash()
		o.sleep(time.Second)
		b.crash()
		b.start()
		require.ErrorContains(t, b.WaitSalvaged(time.Minute), "1 on a await salvage")

		a.uploadDelay = nil
		a.start()
		require.NoError(t, b.WaitSalvaged(time.Minute))
		require.Len(t, o.salvaged, 1)
		o.waitUntil("a pair in sync", func() bool { return a.Status().Partner == PartnerInSync && b.Status().Partner == PartnerInSync })
	})
}

func TestPrimaryRepairsDamageFoundAtItsStart(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		o.cutWAN()
		a.save("x")
		b.kill()
		a.kill()
		a.isDamaged, a.repairFailureCount = true, 2
		a.start()
		o.sleep(time.Second)
		b.start()
		o.waitForPair(a)
		require.Equal(t, PartnerCatchingUp, a.Status().Partner)
		require.Equal(t, PartnerCatchingUp, b.Status().Partner)
		o.waitUntil("a pair in sync", func() bool { return a.Status().Partner == PartnerInSync && b.Status().Partner == PartnerInSync })
		require.False(t, a.isDamaged)
	})
}

func TestBacklogOfRecordsDoesNotDelayNewSaves(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		o.hubByteRate = 125_000
		a.putSaveRecords(5000, 400)
		b.kill()
		require.Less(t, o.measure(func() { a.save("x") }), 3*time.Second)
		o.waitUntil("a drained set", func() bool { return a.primaryTerm.writeThrough.IsDrained() })
	})
}

func TestWriteThroughAndTakeoverProgressOnASlowLink(t *testing.T) {
	for _, valueBytes := range []int{1000, 300_000} {
		runPair(t, func(o *testOffice, a, b *testMachine) {
			o.hubByteRate = 30_000
			b.kill()
			a.waitForMode(replica.ModeWriteThrough)
			a.primaryTerm.Apply(replica.Record{Key: replica.PrefixSave + "large", Value: make([]byte, valueBytes)})
			for index := range 400 {
				a.primaryTerm.Apply(replica.Record{Key: fmt.Sprint(replica.PrefixSave, index), Value: make([]byte, 1000)})
			}
			position := a.putRecord(replica.PrefixSave + "last")
			o.waitUntil("durable records", func() bool { return a.primaryTerm.positions.durable >= position })
			a.crash()
			b.start()
			b.waitForMode(replica.ModeWriteThrough)
			require.True(t, b.hasRecord(replica.PrefixSave+"last"))
		})
	}
}
