package peak

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/workload"
)

const (
	millisecond = time.Millisecond
	// bytesPerMillisecond is the rate of an office's link.
	bytesPerMillisecond = bench.OfficeBitsPerSecond / 8 / 1000
)

func TestIdealServesTheShortestDownloadFirst(t *testing.T) {
	const meanBytes = workload.MinFileBytes + 1
	newFile := func(ownerIndex int, linkMilliseconds float64) *plannedFile {
		return &plannedFile{projectPath: fmt.Sprint(ownerIndex), ownerIndex: ownerIndex, relativeSize: linkMilliseconds*bytesPerMillisecond - workload.MinFileBytes}
	}
	large, small, shared := newFile(archiveOwner, 1000), newFile(archiveOwner, 200), newFile(1, 10)
	s := &schedule{files: []*plannedFile{large, small, shared}, arrivals: []arrival{
		{time: 0, file: large, isWrite: true},
		{time: 300 * millisecond, file: small},
		{time: 2 * time.Second, file: shared, isWrite: true},
		{time: 3 * time.Second, file: shared, isWrite: true},
		{time: 4 * time.Second, file: shared, isWrite: true, officeIndex: 1},
	}}
	links := []workload.Office{{Rtt: 100 * millisecond, BitsPerSecond: bench.OfficeBitsPerSecond}, {Rtt: 250 * millisecond, BitsPerSecond: bench.OfficeBitsPerSecond}}
	require.Equal(t, []idealOpen{
		{1300 * millisecond, 300 * millisecond}, {300 * millisecond, 100 * millisecond},
		{350 * millisecond, 340 * millisecond}, {0, 0}, {350 * millisecond, 350 * millisecond},
	}, computeIdeal(s, links, meanBytes))

	fastLinks := []workload.Office{{Rtt: 100 * millisecond, BitsPerSecond: 10 * bench.OfficeBitsPerSecond}, links[1]}
	require.Equal(t, idealOpen{200 * millisecond, 100 * millisecond}, computeIdeal(s, fastLinks, meanBytes)[0])

	s.previousDay = []arrival{{file: newFile(1, 10)}}
	require.Equal(t, idealOpen{350 * millisecond, 350 * millisecond}, computeIdeal(s, links, meanBytes)[2], "the project is cached")
}

func TestBreakdownFollowsTheLinkCounter(t *testing.T) {
	history := linkHistory{link: workload.Office{BitsPerSecond: bench.OfficeBitsPerSecond}, samples: []linkSample{
		{0, 0}, {300 * millisecond, 0}, // idle
		{500 * millisecond, 50 * millisecond},   // a quarter of the rate
		{1000 * millisecond, 550 * millisecond}, // the full rate
	}}
	o := outcome{EndTime: time.Second, AbsoluteTime: time.Second, OpenTime: 100 * millisecond, FileBytes: 100 * bytesPerMillisecond}
	require.Equal(t, breakdown{partLease: 100 * millisecond, partDisk: 900 * millisecond}, history.splitOpen(o, 0))
	o.UnseenBytes = o.FileBytes
	require.Equal(t, breakdown{
		partLease: 100 * millisecond, partQueue: 450 * millisecond, partSlowStart: 150 * millisecond,
		partStall: 195 * millisecond, partTransfer: 100 * millisecond, partDisk: 5 * millisecond,
	}, history.splitOpen(o, 5*millisecond))
}

func computeArrivalDigest(s *schedule) string {
	digest := sha256.New()
	for _, a := range s.arrivals {
		fmt.Fprintln(digest, a.time, a.officeIndex, a.file.path, a.file.computeSize(4_000_000)/1000, a.isWrite, a.isSaved, a.saveKind, a.holdTime, a.seed)
	}
	return fmt.Sprintf("%.8x", digest.Sum(nil))
}

// Recorded results are comparable only while the digest stays the same.
func TestPreviousDayLeavesThePeakUnchanged(t *testing.T) {
	const expectedDigest = "a8c39ce5c26fe9e4"
	s := newSchedule(1, 40, 3000, time.Minute)
	require.Equal(t, expectedDigest, computeArrivalDigest(s))
	s.addPreviousDay(1, 1500, 30*time.Second)
	require.Equal(t, expectedDigest, computeArrivalDigest(s))

	isUsed := map[string]bool{}
	for _, a := range s.previousDay {
		isUsed[a.file.projectPath] = true
	}
	for _, a := range s.arrivals {
		if strings.HasPrefix(a.file.path, "archive/") {
			require.False(t, isUsed[a.file.projectPath], a.file.path)
		}
	}
}
