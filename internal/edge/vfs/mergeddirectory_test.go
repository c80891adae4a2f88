package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
)

func TestExclusiveCreateAfterAnOutageFindsTheFileOfAMergingDirectory(t *testing.T) {
	t.Parallel()
	for _, directory := range []string{"site", "site/drafts"} {
		runCluster(t, func(f *testCluster) {
			alice, bob := f.leeds.as(1), f.perth.as(2)
			alice.readTree("")
			f.leeds.IsCut = true
			f.world.Sleep(10 * time.Second)
			for _, maker := range []user{alice, bob} {
				maker.mkdir("site")
				maker.mkdir("site/drafts")
			}
			f.world.Sleep(5 * time.Second)
			f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
				if request.GetAcquire().GetKey().GetName() == "site" { // like a backlog, it keeps the mkdir unsent
					return 4 * time.Second
				}
				return 0
			}
			f.leeds.IsCut = false
			f.world.Sleep(3 * time.Second)
			require.True(t, f.leeds.fs.GetStatus().IsConnected)
			handle, err := alice.tryCreateExclusively(directory + "/plan.dwg")
			require.NoError(t, err)
			_, err = bob.tryCreateExclusively(directory + "/plan.dwg")
			require.Error(t, err)
			require.NotErrorIs(t, err, filesystem.ErrCutOff)
			alice.close(handle)
			f.leeds.DelayRequest = nil
			f.world.Sleep(20 * time.Second)
			require.Equal(t, map[string]string{directory + "/plan.dwg": ""}, bob.readTree(""))
		})
	}
}
