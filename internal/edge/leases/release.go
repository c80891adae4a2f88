package leases

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/vfs/hubcall"
)

const (
	maxReleasesPerCall = 1024
	// maxReleaseBytes takes 0.5 s at 2 Mbit/s, and holds fewer names than the hub accepts.
	maxReleaseBytes = 128 << 10
)

// HasReleased reports whether shard has yet to acknowledge a release that follows no commit.
func (m *Manager) HasReleased(shard *hubsession.Shard) bool {
	return m.ListReleased(shard, false) != nil
}

// ListReleased returns the releases that shard has yet to acknowledge: those that follow a commit, or else the others.
func (m *Manager) ListReleased(shard *hubsession.Shard, followsCommit bool) []leaseclient.Ref {
	return m.leaseTable.SelectReleased(followsCommit, func(directoryID string) bool { return m.hub.GetShard(directoryID) == shard })
}

// ReleaseLeases gives up fences for good, whether or not the table has them, and releases them in the background.
func (m *Manager) ReleaseLeases(refs ...leaseclient.Ref) { m.ReleaseAfter(nil, refs...) }

// CanReleaseAfter reports whether the leases of group can be released before its outcome is known.
func CanReleaseAfter(group *oplog.Group) bool {
	return group.IsSent && !slices.ContainsFunc(group.Records, func(record *oplog.Record) bool { return record.Mutation.GetMode() != api.Mutation_NORMAL })
}

// IsReleaseWaiting reports whether the hub keeps the lease on key only for this office's commits.
func (m *Manager) IsReleaseWaiting(key namespace.Key) bool {
	fence := m.leaseTable.GetWaitingFence(key)
	return fence != 0 && m.leaseTable.CanCommitWith(leaseclient.Ref{Key: key, Fence: fence})
}

// ReleaseAfter is ReleaseLeases for names whose last records are in groups, which satisfy CanReleaseAfter. The hub applies the
// release after their commits, which saves the next holder a round trip of this office.
func (m *Manager) ReleaseAfter(groups []*oplog.Group, refs ...leaseclient.Ref) {
	var commits []*api.CommitRef
	for _, group := range groups {
		commits = append(commits, &api.CommitRef{OperationId: group.OperationID, Key: group.Records[0].Mutation.GetKey()})
	}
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
	if releases, position := m.leaseTable.ReleaseAfter(commits, refs...); len(releases) > 0 {
		m.startReleases(releases, position)
		m.monitor.Changed().Broadcast()
	}
}

func (m *Manager) startReleases(releases []*api.LeaseRelease, position uint64) {
	type destination struct {
		shard       *hubsession.Shard
		operationID string // a release that waits for a commit delays no other
	}
	var destinations []destination
	batches := map[destination][]*api.LeaseRelease{}
	for _, release := range releases {
		to := destination{shard: m.hub.GetShard(release.GetKey().GetDirectoryId())}
		if len(release.GetAfter()) > 0 {
			to.operationID = release.GetAfter()[0].GetOperationId()
		}
		if batches[to] = append(batches[to], release); len(batches[to]) == 1 {
			destinations = append(destinations, to)
		}
	}
	for _, to := range destinations {
		for batch := range slices.Chunk(batches[to], maxReleasesPerCall) {
			m.monitor.Spawn(func() { m.sendReleases(to.shard, batch, position) })
		}
	}
}

// dropEndedCommits returns request without the commits that have left the log. One that was set aside gets no outcome.
func (m *Manager) dropEndedCommits(request *api.ReleaseRequest) *api.ReleaseRequest {
	if !slices.ContainsFunc(request.GetLeases(), func(release *api.LeaseRelease) bool { return len(release.GetAfter()) > 0 }) {
		return request
	}
	request = proto.CloneOf(request)
	for _, release := range request.GetLeases() {
		release.After = slices.DeleteFunc(release.After, func(commit *api.CommitRef) bool { return !m.isInLog(commit) })
	}
	return request
}

func (m *Manager) isInLog(commit *api.CommitRef) bool {
	queue := m.log.GetQueue(namespace.DecodeKey(commit.GetKey()))
	return len(queue) > 0 && queue[0].Group().OperationID == commit.GetOperationId()
}

// sendReleases blocks until the hub has acknowledged releases, which are stored at position.
func (m *Manager) sendReleases(shard *hubsession.Shard, releases []*api.LeaseRelease, position uint64) {
	for requests := leaseclient.SplitReleases(releases, maxReleaseBytes); len(requests) > 0; {
		err := m.monitor.WaitDurable(position)
		if err == nil {
			_, err = m.hubCalls.Call(&call.Operation{IsPartOfRecovery: true}, shard,
				&api.HubRequest{Body: &api.HubRequest_Release{Release: m.dropEndedCommits(requests[0])}}, hubcall.CallTimeout)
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
	resetCount := m.hub.ResetCount()
	for slices.ContainsFunc(releases[0].GetAfter(), m.isInLog) { // its records would count as changes under a lost lease
		if m.monitor.Changed().WaitTimeout(monitor.PollInterval); m.monitor.IsClosed() {
			return
		}
	}
	if resetCount != m.hub.ResetCount() { // a restored hub has been told to keep the leases for that commit
		m.sendReleases(shard, releases, position)
		return
	}
	m.leaseTable.AcknowledgeReleases(releases)
	m.monitor.Changed().Broadcast()
}
