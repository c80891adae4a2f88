package upload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/packstore"
	"leasefs/internal/edge/filestore/task"
)

// A step fails only when its last pack has finished, so the upload has no error yet.
func TestUploadIsNotReportedWhileAStepHasAFailedPack(t *testing.T) {
	listReportedPacks := func(sharedError error) (reported []string) {
		config := Config{Tasks: task.NewGroup(), EstimateLink: func() packstore.LinkEstimate { return packstore.LinkEstimate{RoundTrip: time.Second} }}
		defer config.Tasks.Close()
		shared, own := newPackProgress("shared"), newPackProgress("own")
		shared.markFinished(sharedError)
		own.markSent()
		u := &upload{config: config, packer: newPacker(config), unfinished: []*step{{packs: []*packProgress{shared, own}}}}
		u.packer.storeTime.addSample(own, time.Hour, nil)
		u.reportSent(&api.Content{}, func(_ *api.Content, packIDs []string) { reported = packIDs })
		return reported
	}
	require.Equal(t, []string{"own"}, listReportedPacks(nil))
	require.Empty(t, listReportedPacks(packstore.ErrUnavailable))
}
