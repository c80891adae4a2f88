package leases

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/vfs/hubcall"
)

const (
	maxReleasesPerCall = 1024
	// maxReleaseBytes takes 0.5 s at 2 Mbit/s, and holds fewer names than the hub accepts.
	maxReleaseBytes = 128 << 10
)

// HasReleased reports whether shard has yet to acknowledge a release.
func (m *Manager) HasReleased(shard *hubsession.Shard) bool {
	return m.leaseTable.HasReleased(func(directoryID string) bool { return m.hub.GetShard(directoryID) == shard })
}

// ReleaseLeases gives up fences for good, whether or not the table has them, and releases them in the background.
func (m *Manager) ReleaseLeases(refs ...leaseclient.Ref) {
	for _, ref := range refs {
		if ref.Key.Name == "" && !m.leaseTable.IsReleased(ref) {
			m.coverLocalNames(ref.Key.DirectoryID)
		}
		for key, released := range m.releasedInFlight {
			if key.DirectoryID == ref.Key.DirectoryID {
				m.releasedInFlight[key] = append(released, ref)
			}
		}
	}
	if releases, position := m.leaseTable.Release(refs...); len(releases) > 0 {
		m.startReleases(releases, position)
		m.monitor.Changed().Broadcast()
	}
}

func (m *Manager) startReleases(releases []*api.LeaseRelease, position uint64) {
	byShard := make([][]*api.LeaseRelease, len(m.hub.Shards()))
	for _, release := range releases {
		index := m.hub.GetShard(release.GetKey().GetDirectoryId()).Index()
		byShard[index] = append(byShard[index], release)
	}
	for index, shardReleases := range byShard {
		for batch := range slices.Chunk(shardReleases, maxReleasesPerCall) {
			m.monitor.Spawn(func() { m.sendReleases(m.hub.Shards()[index], batch, position) })
		}
	}
}

// sendReleases blocks until the hub has acknowledged releases, which are stored at position.
func (m *Manager) sendReleases(shard *hubsession.Shard, releases []*api.LeaseRelease, position uint64) {
	for requests := leaseclient.SplitReleases(releases, maxReleaseBytes); len(requests) > 0; {
		err := m.monitor.WaitDurable(position)
		if err == nil {
			_, err = m.hubCalls.Call(&call.Operation{IsPartOfRecovery: true}, shard,
				&api.HubRequest{Body: &api.HubRequest_Release{Release: requests[0]}}, hubcall.CallTimeout)
		}
		if m.monitor.IsClosed() {
			return
		}
		if err == nil {
			requests = requests[1:]
		} else {
			m.monitor.Sleep(hubsession.ReconnectInterval)
		}
	}
	m.leaseTable.AcknowledgeReleases(releases)
	m.monitor.Changed().Broadcast()
}
