package hub

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/hub/state"
)

// A filer times a request to arrive with its packs, which another node may receive. So the first query usually finds them.
const (
	packTimeout                              = 3 * time.Second
	minPackPollInterval, maxPackPollInterval = 2 * time.Millisecond, 100 * time.Millisecond
	maxAwaitedPackCount                      = 4096
)

func listAwaitedPacks(request *api.HubRequest) []string {
	return slices.Concat(request.GetRegistry().GetUpdate().GetAwaitedPackIds(), request.GetCommit().GetAwaitedPackIds())
}

// awaitPacks blocks until the object store has all of packIDs.
func (n *Node) awaitPacks(packIDs []string) *api.HubError {
	if len(packIDs) > 0 && n.config.HasPack == nil {
		return state.NewError(api.HubError_INVALID, "this hub node has no object store")
	}
	deadline := n.tasks.Now() + packTimeout
	for _, packID := range packIDs {
		for interval := minPackPollInterval; ; interval = min(interval*3/2, maxPackPollInterval) {
			isStored, err := n.config.HasPack(packID)
			if err != nil {
				return state.NewError(api.HubError_UNAVAILABLE, "look up pack %s: %v", packID, err)
			}
			if isStored {
				break
			}
			if n.tasks.Now() >= deadline {
				return state.NewError(api.HubError_UNAVAILABLE, "pack %s has not arrived within %s", packID, packTimeout)
			}
			n.tasks.Sleep(interval)
		}
	}
	return nil
}
