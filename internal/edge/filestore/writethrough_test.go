package filestore

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/packstore"
	"leasefs/internal/edge/content"
)

// slowLink carries packs one after another, and the hub then takes storeTime for each.
type slowLink struct {
	packstore.Client
	bytesPerSecond int
	storeTime      time.Duration

	mutex    sync.Mutex
	freeTime time.Time
}

func (l *slowLink) computeLinkTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / time.Duration(l.bytesPerSecond)
}

func (l *slowLink) PutPack(ctx context.Context, packID string, chunks []*api.EncodedChunk, getPriority packstore.PriorityFunc) error {
	byteCount := 0
	for _, next := range chunks {
		byteCount += len(next.Data)
	}
	l.mutex.Lock()
	delay := max(time.Until(l.freeTime), 0) + l.computeLinkTime(byteCount)
	l.freeTime = time.Now().Add(delay)
	l.mutex.Unlock()
	time.Sleep(delay)
	packstore.RunSendHook(ctx)
	time.Sleep(roundTripTime + l.storeTime)
	return l.Client.PutPack(ctx, packID, chunks, getPriority)
}

func TestWriterWithoutAStandbyKeepsTheLinkBusyAndTheBacklogShort(t *testing.T) {
	const fileBytes, writeBytes = 20 << 20, 1 << 20
	for name, getIndex := range map[string]func(int) int{
		"sequential": func(index int) int { return index },
		"scattered":  func(index int) int { return index * 7 % (fileBytes / writeBytes) },
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
				link, data := &slowLink{Client: hub, bytesPerSecond: 1 << 20}, generateBytes(1, fileBytes)
				store := openBehind(t, link)
				target, startTime := store.Open(nil), time.Now()
				defer target.Close()
				for index := range fileBytes / writeBytes {
					offset := getIndex(index) * writeBytes
					writeAt(t, target, data[offset:offset+writeBytes], offset)
				}
				closeTime := time.Now()
				root := uploadDraft(t, store, target.Snapshot())
				require.Less(t, time.Since(closeTime), link.computeLinkTime(minBacklogBytes+3*writeBytes))
				if name == "sequential" {
					require.Less(t, time.Since(startTime), link.computeLinkTime(fileBytes)+2*roundTripTime)
				}
				requireDraft(t, newMachine(t, hub, 0), content.NewDraft(root), data)
			})
		})
	}
}

func TestUploadReportsItsManifestOneRoundTripBeforeItEnds(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		link := &slowLink{Client: hub, bytesPerSecond: 1 << 20, storeTime: 30 * time.Millisecond}
		store := openBehind(t, link)
		measureLead := func(seed uint64, size int) (lead time.Duration) {
			var reported *api.Content
			var reportTime time.Time
			root, err := store.UploadPipelined(stageBytes(t, store, generateBytes(seed, size)), nil, func(root *api.Content, packIDs []string) {
				require.NotEmpty(t, packIDs)
				reported, reportTime = root, time.Now()
			})
			if reported == nil {
				return 0
			}
			require.NoError(t, err)
			require.Same(t, root, reported)
			return time.Since(reportTime)
		}
		require.Zero(t, measureLead(1, 50_000), "the hub has stored no pack yet")
		require.Equal(t, roundTripTime, measureLead(2, 50_000))
		require.Equal(t, roundTripTime, measureLead(3, 5<<20))
		link.storeTime = 200 * time.Millisecond
		measureLead(4, 8<<20)
		require.Zero(t, measureLead(5, 50_000), "the lookup at the hub would cost more")
	})
}

func openBehind(t *testing.T, link *slowLink) *machine {
	m := newMachine(t, nil, 0)
	m.config.Packs, m.config.EstimateLink = link, func() packstore.LinkEstimate {
		return packstore.LinkEstimate{UploadRate: float64(link.bytesPerSecond), RoundTrip: roundTripTime}
	}
	m.crash(t, 0)
	return m
}

func TestWriterWithoutAStandbyStaysBehindTheLinkAfterADisturbance(t *testing.T) {
	const fileBytes = 24 << 20
	for name, disturb := range map[string]func(*fakeHub, *machine, content.File){
		"stall": func(hub *fakeHub, _ *machine, _ content.File) {
			endTime := time.Now().Add(4 * time.Second)
			hub.intercept(func(context.Context, packstore.PriorityFunc) error {
				if time.Now().After(endTime) {
					return nil
				}
				time.Sleep(time.Until(endTime))
				return packstore.ErrUnavailable
			})
		},
		"upload of a checkpoint": func(_ *fakeHub, m *machine, target content.File) {
			draft := target.Snapshot()
			go func() { must(m.Upload(draft, nil)) }()
			synctest.Wait()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
				m, data := openBehind(t, &slowLink{Client: hub, bytesPerSecond: 1 << 20}), generateBytes(1, fileBytes)
				target := m.Open(nil)
				defer target.Close()
				writeAt(t, target, data[:100_000], 0)
				disturb(hub, m, target)
				writeAt(t, target, data[100_000:], 100_000)
				require.Greater(t, hub.bytesUp.Load(), int64(fileBytes-2*minBacklogBytes))
				requireDraft(t, newMachine(t, hub, 0), content.NewDraft(uploadDraft(t, m, target.Snapshot())), data)
			})
		})
	}
}

func TestNoWriterWithoutAStandbyWaitsForAWholeOutageOfTheStore(t *testing.T) {
	const fileBytes, writeBytes, failureDelay = 30 << 20, 1 << 20, 6 * time.Second
	const writeCount = fileBytes / writeBytes
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		store := newMachine(t, hub, 0)
		hub.intercept(func(context.Context, packstore.PriorityFunc) error {
			time.Sleep(failureDelay)
			return packstore.ErrUnavailable
		})
		var writers sync.WaitGroup
		durations, startTime := make([]time.Duration, 12), time.Now()
		for writerIndex := range durations {
			data, stride := generateBytes(uint64(writerIndex), 2*writeBytes), []int{1, 7, writeCount - 1}[writerIndex%3]
			writers.Go(func() {
				target := store.Open(nil)
				defer target.Close()
				for index := range writeCount {
					writeAt(t, target, data[index:index+writeBytes], (index+1)*stride%writeCount*writeBytes)
				}
				durations[writerIndex] = time.Since(startTime)
			})
		}
		writers.Wait()
		require.Less(t, slices.Max(durations), maxPassFailureCount*failureDelay+time.Second, durations)
	})
}
