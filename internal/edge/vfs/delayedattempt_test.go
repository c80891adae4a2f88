package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

func TestMoveThatADelayedAttemptHasAppliedIsNotRefused(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		mover, editor := f.leeds.as(1), f.perth.as(2)
		mover.mkdir("site")
		f.waitUntilConverged()
		editor.write("site/notes", "notes")
		f.waitUntilConverged()
		handle, _ := editor.edit("site/notes")
		var firstMove *api.HubRequest
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			if request.GetMoveDirectory() != nil && firstMove == nil {
				firstMove = request
			}
			return 0
		}
		f.leeds.IsResponseLost = func(response *api.HubResponse) bool {
			if response.GetError().GetCode() != api.HubError_BUSY {
				return false
			}
			f.leeds.IsResponseLost = nil
			f.world.Root().Go(func() { // the request arrives once more, after its repetition has been refused
				f.world.Sleep(800 * time.Millisecond)
				editor.close(handle)
				f.world.Sleep(1200 * time.Millisecond)
				_, err := f.leeds.Call(firstMove, time.Second)
				require.NoError(t, err)
			})
			return true
		}
		mover.rename("site", "bridge")
		f.requireTree(map[string]string{"bridge/notes": "notes"})
	})
}
