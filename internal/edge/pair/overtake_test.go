package pair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/edge/content"
	"leasefs/internal/edge/replica"
)

// startWait returns a flag that is set when WaitDurable succeeds for position.
func (m *testMachine) startWait(position uint64) (isDurable *bool) {
	isDurable = new(bool)
	m.process.Go(func() { *isDurable = m.primaryTerm.WaitDurable(position) == nil })
	return isDurable
}

func TestSaveInFlightAtTheDeathOfTheStandbyDelaysNoOtherSave(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		large, leaseSessionID := a.delayLargeUploads(), a.primaryTerm.LeaseSessionID()
		largeDraft, smallDraft := a.content.newDraft(large), a.content.newDraft("in flight")
		require.NoError(t, a.primaryTerm.ReplicateDraft(largeDraft))
		require.NoError(t, a.primaryTerm.ReplicateDraft(smallDraft))
		b.kill()
		isLargeDurable := a.startWait(a.putNamedDraft("large", large, largeDraft))
		isSmallDurable := a.startWait(a.putNamedDraft("small", "in flight", smallDraft))
		require.Less(t, o.measure(func() { a.save("later") }), 3*time.Second)
		require.Less(t, o.measure(func() { require.NoError(t, a.primaryTerm.WaitDurable(a.primaryTerm.Apply())) }), time.Second)
		o.sleep(time.Minute)
		require.True(t, *isSmallDurable)
		require.False(t, *isLargeDurable)

		o.sleep(time.Hour)
		require.True(t, *isLargeDurable)
		a.crash()
		b.start()
		b.waitForMode(replica.ModeWriteThrough)
		b.requireSaves(large, "in flight", "later")
		require.Equal(t, leaseSessionID, b.primaryTerm.LeaseSessionID())
	})
}

func TestHubKeepsTheSavesThatAnOvertakenBatchReplaces(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		large := a.delayLargeUploads()
		b.kill()
		a.save("overwritten")
		a.save("deleted")
		first := a.putNamedDraft("first", large, a.content.newDraft(large), replica.NewDeletion(replica.PrefixSave+"deleted"))
		isFirstDurable := a.startWait(first)
		a.putNamedDraft("overwritten", large+"2", a.content.newDraft(large+"2"), replica.NewDeletion(replica.PrefixSave+"first"))
		require.Less(t, o.measure(func() { a.save("later") }), 2*time.Second)
		o.sleep(10 * time.Second)
		require.False(t, *isFirstDurable, "the hub has neither its record nor the successor")

		a.crash()
		a.wipeDisk()
		b.start()
		b.waitForMode(replica.ModeWriteThrough)
		require.True(t, b.Status().MayLackSaves)
		o.waitUntil("the salvage", func() bool { return b.salvage.CountRecords() == 0 })
		require.Equal(t, map[string]bool{"overwritten": true, "deleted": true, "later": true}, o.salvaged)
	})
}

func TestWaitWithoutARecordOvertakesAnUpload(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		large := a.delayLargeUploads()
		b.kill()
		a.waitForMode(replica.ModeWriteThrough)
		isDurable := a.startWait(a.putNamedDraft("recovery", large, a.content.newDraft(large)))
		o.sleep(5 * time.Second)
		require.Less(t, o.measure(func() { require.NoError(t, a.primaryTerm.WaitDurable(a.putRecord(replica.PrefixLease+"x"))) }), time.Second)
		require.False(t, *isDurable)

		b.start()
		o.requireEqualRecords()
		o.sleep(time.Second)
		require.True(t, *isDurable)
	})
}

func TestFullStandbyReleasesItsOldSavesBeforeItGetsNewBytes(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		a.save("committed")
		b.syncError = content.ErrNoSpace
		a.save("pending")
		require.NoError(t, a.primaryTerm.WaitDurable(a.deleteSave("committed")))
		o.waitUntil("the release of the committed save", func() bool { return !b.hasRecord(replica.PrefixSave + "committed") })
		o.sleep(time.Minute)
		require.Equal(t, replica.ModeWriteThrough, a.getStatus().Mode, "the standby counts without the bytes")

		b.syncError = nil
		o.requireEqualRecords()
		require.NotEmpty(t, b.store.Records().GetDraft(replica.PrefixSave+"pending").GetSegments())
		require.Empty(t, o.salvaged)
	})
}

func TestFullStandbyKeepsItsSavesUntilTheHubHasTheirSuccessors(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		large := a.delayLargeUploads()
		a.save(large)
		b.syncError = content.ErrNoSpace
		a.save("pending")
		o.sleep(2 * time.Minute)
		require.NotEmpty(t, b.store.Records().GetDraft(replica.PrefixSave+large).GetSegments())
		require.False(t, b.hasRecord(replica.PrefixSave+"pending"))
	})
}
