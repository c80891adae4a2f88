package hub

import (
	"slices"
	"time"

	"leasefs/api"
)

const (
	// maxSnapshotVersions bounds the versions that one list of snapshots reads.
	maxSnapshotVersions = 100_000
	// maxSnapshotLevels bounds its rounds of requests.
	maxSnapshotLevels = 64
	// maxSnapshots leaves room for a file's own versions below the 512 snapshots that Windows shows.
	maxSnapshots = 400
	// maxNamedSnapshots take the place of the oldest changes of the first tier.
	maxNamedSnapshots = 150
)

// snapshotTiers share maxSnapshots. From the newest change back, each tier keeps the last change of count intervals.
var snapshotTiers = []struct {
	interval time.Duration
	count    int
}{{time.Second, 200}, {time.Hour, 72}, {24 * time.Hour, 90}, {7 * 24 * time.Hour, 38}}

// listSnapshots reads a subtree level by level. If it is too large for that, regular times stand for the unread changes.
func (n *Node) listSnapshots(requester *api.Requester, directoryID string) (*api.HubResponse, *api.HubError) {
	var seconds []int64
	level, isVisited := []string{directoryID}, map[string]bool{directoryID: true}
	remainingCount, isIncomplete := maxSnapshotVersions, false
	for depth := 0; len(level) > 0 && depth < maxSnapshotLevels && remainingCount > 0; depth++ {
		responses, err := n.router.CallAll(n.splitChangeScan(requester, level, remainingCount), pathTimeout)
		if err != nil {
			return nil, err
		}
		level = nil
		for _, response := range responses {
			scanned := response.Response.Inspect
			seconds, isIncomplete = append(seconds, scanned.Seconds...), isIncomplete || scanned.More
			remainingCount -= int(scanned.VersionCount)
			for _, subdirectoryID := range scanned.SubdirectoryIds {
				if !isVisited[subdirectoryID] {
					level, isVisited[subdirectoryID] = append(level, subdirectoryID), true
				}
			}
		}
	}
	if isIncomplete || len(level) > 0 {
		seconds = append(seconds, listRegularSeconds(n.config.Scheduler.WallTime())...)
	}
	namedSeconds, err := n.listNamedSeconds(requester, directoryID)
	return &api.HubResponse{Inspect: &api.InspectResponse{Seconds: addNamedSeconds(thinSeconds(seconds), namedSeconds)}}, err
}

// listNamedSeconds returns the times of the newest named snapshots of a directory and of its ancestors, and then of its subdirectories.
func (n *Node) listNamedSeconds(requester *api.Requester, directoryID string) (seconds []int64, err *api.HubError) {
	settings, err := n.readSettings(requester)
	snapshots := settings.GetSnapshots()
	if err != nil || len(snapshots) == 0 {
		return nil, err
	}
	directoryIDs := []string{directoryID}
	for _, snapshot := range snapshots {
		directoryIDs = append(directoryIDs, snapshot.DirectoryId)
	}
	links, err := n.router.FindLastLinks(directoryIDs, pathTimeout)
	ancestorIDs := links.ListAncestors(directoryID)
	var innerSeconds []int64
	for _, snapshot := range slices.Backward(snapshots) {
		if second := snapshot.Time / int64(time.Second); slices.Contains(ancestorIDs, snapshot.DirectoryId) {
			seconds = append(seconds, second)
		} else if slices.Contains(links.ListAncestors(snapshot.DirectoryId), directoryID) {
			innerSeconds = append(innerSeconds, second)
		}
	}
	seconds = append(seconds, innerSeconds...)
	return seconds[:min(len(seconds), maxNamedSnapshots)], err
}

// addNamedSeconds returns at most maxSnapshots seconds in ascending order, with all of namedSeconds.
func addNamedSeconds(thinned, namedSeconds []int64) []int64 {
	if surplusCount := len(thinned) + len(namedSeconds) - maxSnapshots; surplusCount > 0 {
		start := len(thinned) - snapshotTiers[0].count
		thinned = slices.Delete(thinned, start, start+surplusCount)
	}
	seconds := slices.Concat(thinned, namedSeconds)
	slices.Sort(seconds)
	return slices.Compact(seconds)
}

// splitChangeScan gives each shard of directoryIDs an equal share of versionLimit.
func (n *Node) splitChangeScan(requester *api.Requester, directoryIDs []string, versionLimit int) (parts []*api.ForwardRequest) {
	scans := map[uint32]*api.ScanChangesRequest{}
	for _, directoryID := range directoryIDs {
		group := n.selectShard(directoryID)
		if scans[group] == nil {
			scans[group] = &api.ScanChangesRequest{}
			parts = append(parts, newForward(group, requester, newInspection(&api.InspectRequest{Body: &api.InspectRequest_ScanChanges{ScanChanges: scans[group]}})))
		}
		scans[group].DirectoryIds = append(scans[group].DirectoryIds, directoryID)
	}
	for _, scan := range scans {
		scan.VersionLimit = uint32(versionLimit/len(parts) + 1)
	}
	return parts
}

// listRegularSeconds returns the last second of each past interval of the tiers after the first.
func listRegularSeconds(now time.Time) (seconds []int64) {
	for _, tier := range snapshotTiers[1:] {
		for index := range tier.count {
			seconds = append(seconds, now.Truncate(tier.interval).Add(-time.Duration(index)*tier.interval).Unix()-1)
		}
	}
	return seconds
}

// thinSeconds returns at most maxSnapshots of seconds, in ascending order.
func thinSeconds(seconds []int64) []int64 {
	slices.Sort(seconds)
	if seconds = slices.Compact(seconds); len(seconds) <= maxSnapshots {
		return seconds
	}
	var kept []int64
	for _, tier := range snapshotTiers {
		for count := 0; count < tier.count && len(seconds) > 0; count++ {
			newest := seconds[len(seconds)-1]
			intervalStart, _ := slices.BinarySearch(seconds, time.Unix(newest, 0).Truncate(tier.interval).Unix())
			kept, seconds = append(kept, newest), seconds[:intervalStart]
		}
	}
	slices.Reverse(kept)
	return kept
}
