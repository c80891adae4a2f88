package committer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/oplog"
)

// saveMany appends saveCount records, which adjust changes before the dispatcher sees them.
func (o *office) saveMany(prefix string, saveCount int, adjust func(*oplog.Record)) {
	for index := range saveCount {
		name := fmt.Sprint(prefix, index)
		o.saveFiles(name)
		adjust(o.log.GetLast(namespace.NewKey(namespace.RootID, name)))
	}
}

func setNewBytes(byteCount uint64) func(*oplog.Record) {
	return func(record *oplog.Record) {
		record.Draft = &api.Draft{Size: byteCount, Extents: []*api.Extent{{Length: byteCount, SegmentId: "segment"}}}
	}
}

func addLargeAttribute(record *oplog.Record) {
	setNewBytes(300)(record)
	record.Mutation.Inode.Xattrs = []*api.Xattr{{Value: make([]byte, 128<<10)}}
}

func TestSmallSaveStartsAheadOfLargerOnes(t *testing.T) {
	for _, adjust := range []func(*oplog.Record){setNewBytes(1 << 20), setNewBytes(2 << 30), addLargeAttribute} {
		o := newOffice()
		o.saveMany("large", 2000, adjust)
		startedCount := len(o.advanceTime(time.Second))
		o.saveMany("small", 1, setNewBytes(50_000))
		require.Equal(t, [][]string{{"small0"}}, o.advanceTime(time.Second)[startedCount:])
	}
}

func TestLargeSaveKeepsAShareBesideSmallOnes(t *testing.T) {
	o := newOffice()
	o.saveMany("small", 2000, setNewBytes(4000))
	startedCount := len(o.advanceTime(time.Second))
	o.saveMany("large", 10, setNewBytes(1<<30))
	require.Equal(t, [][]string{{"large0"}}, o.advanceTime(time.Second)[startedCount:])
}

func TestNewDirectoriesCountAgainstTheBudget(t *testing.T) {
	o := newOffice()
	o.saveMany("directory", 15_000, func(record *oplog.Record) { record.Mutation.Inode.Kind = api.Kind_KIND_DIRECTORY })
	require.Len(t, o.advanceTime(time.Second), 768)
}

// The link delivers groupsPerSecond, and the groups in flight are its queue.
func TestAttributesInFlightFollowTheDeliveredBytes(t *testing.T) {
	for groupsPerSecond, expectedCount := range map[int]int{2: 8, 50: 100} {
		o := newOffice()
		o.saveMany("photo", 2000, addLargeAttribute)
		require.Len(t, o.advanceTime(time.Second), 8)
		for range 10 * groupsPerSecond {
			o.finishOldestCommit()
			o.advanceTime(time.Second / time.Duration(groupsPerSecond))
		}
		require.InDelta(t, expectedCount, len(o.started), 1)
	}
}

func TestCommitsWaitForTheFeedToRepeatEarlierOnes(t *testing.T) {
	o := newOffice()
	o.isFeedBehind = true
	o.saveMany("photo", 100, addLargeAttribute)
	for len(o.advanceTime(time.Second)) > 0 {
		o.finishOldestCommit()
	}
	require.Equal(t, 92, o.log.Len())
	o.isFeedBehind = false
	require.NotEmpty(t, o.advanceTime(time.Second))
}

func TestOneGroupAsksForAllThatAnOfficeBlocks(t *testing.T) {
	const saveCount = 10_000
	o := newOffice()
	blockStarted := func() (blockedCount int) {
		for _, group := range o.started {
			o.dispatcher.Block(group, committer.Blocker{Office: "perth", DirectoryID: namespace.RootID}, o.now)
			o.dispatcher.Finish(group)
			require.True(t, o.dispatcher.IsPaused(group))
		}
		blockedCount, o.started = len(o.started), nil
		return blockedCount
	}
	o.saveMany("photo", saveCount, setNewBytes(4000))
	attemptCount := 0
	for range 600 {
		o.advanceTime(100 * time.Millisecond)
		attemptCount += blockStarted()
	}
	require.InDelta(t, saveCount+20, attemptCount, 1)

	o.dispatcher.Prioritize(o.log.GetLast(namespace.NewKey(namespace.RootID, "photo5000")).Group())
	require.Equal(t, [][]string{{"photo5000"}}, o.advanceTime(time.Millisecond))
	o.finishOldestCommit()

	require.Len(t, o.advanceTime(3*time.Second), 1)
	o.finishOldestCommit()
	require.Len(t, o.advanceTime(time.Millisecond), 768)
}
