package committer

import (
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/oplog"
)

const (
	// The weight limit keeps the link busy with uploads. It is what the link carries in a round trip and commitTime,
	// within two bounds. A group weighs its bytes, also within two bounds.
	minWeightLimit, maxWeightLimit = 96 * maxGroupWeight, maxStartedCommits * maxGroupWeight
	minGroupWeight, maxGroupWeight = 8 << 10, 64 << 10
	// commitTime covers the lease, the announcement and the requests to a slow object store: a pack, its index and the archive.
	commitTime = 2 * time.Second
	// maxStartedCommits is below the number of requests that the hub queues for an office.
	maxStartedCommits = 1536
	// Nothing paces the control connection. Its bytes in flight are therefore limited to those that it has delivered in
	// the last commitTime, which bounds its queues on a link of any rate, and at least to minControlLimit.
	minControlLimit = 1 << 20
	// recordOverheadBytes is what a record's lease and envelopes add to its mutation, in the busier direction.
	recordOverheadBytes = 512

	// Size class 0 has the new directories, for which their contents wait. Class 1 ends at maxGroupWeight, and each later one at
	// sizeClassRatio times the one before.
	sizeClassCount = 7
	sizeClassRatio = 8
)

// commitCost is what started groups use of a commitBudget.
type commitCost struct {
	groupCount, weight, controlBytes int64
}

// startedCommit is the share of one group.
type startedCommit struct {
	commitCost
	sizeClass int
	key       namespace.Key // of its first record
}

type delivery struct {
	time      time.Duration
	byteCount int64
}

// commitBudget bounds the groups in flight. A group competes only with those of its own and of smaller size classes,
// so it never waits for a larger one. Each class may have one group in flight, so none starves.
type commitBudget struct {
	usedByClass [sizeClassCount]commitCost
	weightLimit int64
	// unconfirmed has the finished groups of each shard, oldest first. Their control bytes count until the change feed has repeated them.
	unconfirmed    [][]startedCommit
	deliveries     []delivery // of the last commitTime
	deliveredBytes int64      // their sum
}

// updateLimits precedes the calls of hasRoom at now.
func (b *commitBudget) updateLimits(office Office, now time.Duration) {
	b.weightLimit = int64(min(max(office.EstimateUploadWindow(commitTime), minWeightLimit), maxWeightLimit))
	for shard := range b.unconfirmed {
		for queue := &b.unconfirmed[shard]; len(*queue) > 0 && !office.IsFeedBehind((*queue)[0].key); {
			confirmed := popFront(queue)
			b.usedByClass[confirmed.sizeClass].controlBytes -= confirmed.controlBytes
			b.deliveries, b.deliveredBytes = append(b.deliveries, delivery{now, confirmed.controlBytes}), b.deliveredBytes+confirmed.controlBytes
		}
	}
	for len(b.deliveries) > 0 && now-b.deliveries[0].time > commitTime {
		b.deliveredBytes -= popFront(&b.deliveries).byteCount
	}
}

// hasRoom reports whether a group of sizeClass may start.
func (b *commitBudget) hasRoom(sizeClass int) bool {
	var total commitCost
	for _, used := range b.usedByClass[:sizeClass+1] {
		total.addCost(used, 1)
	}
	return b.usedByClass[sizeClass].groupCount == 0 && b.usedByClass[sizeClass].controlBytes < minControlLimit ||
		total.groupCount < maxStartedCommits && total.weight < b.weightLimit && total.controlBytes < max(minControlLimit, b.deliveredBytes)
}

func (b *commitBudget) reserveShare(started startedCommit) {
	b.usedByClass[started.sizeClass].addCost(started.commitCost, 1)
}

func (b *commitBudget) releaseShare(started startedCommit) {
	b.usedByClass[started.sizeClass].addCost(started.commitCost, -1)
}

// holdUntilConfirmed follows releaseShare for a group that has committed.
func (b *commitBudget) holdUntilConfirmed(finished startedCommit) {
	shard := namespace.SelectShard(finished.key.DirectoryID, uint32(len(b.unconfirmed)))
	b.unconfirmed[shard] = append(b.unconfirmed[shard], finished)
	b.usedByClass[finished.sizeClass].controlBytes += finished.controlBytes
}

func (c *commitCost) addCost(other commitCost, factor int64) {
	c.groupCount, c.weight, c.controlBytes = c.groupCount+factor*other.groupCount, c.weight+factor*other.weight, c.controlBytes+factor*other.controlBytes
}

// measureCommit gives a change without bytes the largest weight, because no upload limits the rate of such groups.
func measureCommit(group *oplog.Group) startedCommit {
	cost, byteCount := commitCost{groupCount: 1, weight: maxGroupWeight}, countBytes(group)
	if byteCount > 0 || group.Records[0].IsNewDirectory() {
		cost.weight = int64(min(max(byteCount, minGroupWeight), maxGroupWeight))
	}
	for _, record := range group.Records {
		cost.controlBytes += int64(proto.Size(record.Mutation)) + recordOverheadBytes
	}
	return startedCommit{cost, selectSizeClass(group), group.Records[0].Key()}
}

func countBytes(group *oplog.Group) (byteCount uint64) {
	for _, record := range group.Records {
		byteCount += record.Draft.GetSize()
	}
	return byteCount
}

// selectSizeClass goes by the changed bytes and the extended attributes that group has to send.
func selectSizeClass(group *oplog.Group) int {
	var byteCount uint64
	for _, record := range group.Records {
		if record.Draft.GetExtentLog() != nil {
			byteCount += record.Draft.GetSize()
		}
		for _, extent := range record.Draft.GetExtents() {
			if extent.GetSegmentId() != "" {
				byteCount += extent.GetLength()
			}
		}
		for _, attribute := range record.Mutation.GetInode().GetXattrs() {
			byteCount += uint64(len(attribute.GetValue()))
		}
	}
	if byteCount <= minGroupWeight && group.Records[0].IsNewDirectory() {
		return 0
	}
	sizeClass := 1
	for limit := uint64(maxGroupWeight); byteCount > limit && sizeClass < sizeClassCount-1; limit *= sizeClassRatio {
		sizeClass++
	}
	return sizeClass
}
