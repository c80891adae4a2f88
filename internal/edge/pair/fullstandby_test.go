package pair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/edge/content"
	"leasefs/internal/edge/replica"
)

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
