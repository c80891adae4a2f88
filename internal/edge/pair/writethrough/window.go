package writethrough

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/edge/pair/batchlog"
	"leasefs/internal/edge/pair/recordset"
	"leasefs/internal/edge/pair/registryclient"
)

const (
	// maxUpdateCount bounds the updates in flight. They are spread over a round trip, so a batch waits for at most this part of one.
	maxUpdateCount = 32
	// The bytes in flight follow the link, so that an update takes less than slowUpdateDuration.
	minWindowBytes, initialWindowBytes = 8 << 10, 128 << 10
	slowUpdateDuration                 = registryclient.HolderTimeout / 2
)

// sentUpdate is an update whose outcome is not known.
type sentUpdate struct {
	update         *api.RegistryUpdate
	page           []*api.PairRecord // its save records
	byteCount      int               // of page
	completesBatch bool
	takeCount      int            // pendingKeys.takeCount when page was taken
	head           *api.PairStamp // fsynced on this machine before sendTime
	sendTime       time.Duration
	isFull         bool // the window was well used at sendTime
}

// window holds the updates in flight, and adapts their size and their timeout. No method blocks.
type window struct {
	updates      []*sentUpdate // in the order of their sequences
	byteCount    int
	maxBytes     int
	failureCount int           // of updates with records, since the last one that was not slow
	sendTime     time.Duration // of the last update
	roundTrip    time.Duration // the duration of the last update that was accepted
}

func newWindow(sendTime time.Duration) window {
	return window{maxBytes: initialWindowBytes, sendTime: sendTime}
}

func sumSizes(records []*api.PairRecord) (byteCount int) {
	for _, record := range records {
		byteCount += batchlog.EstimateSize(record)
	}
	return byteCount
}

func (w *window) hasRoom(byteCount int) bool {
	return len(w.updates) == 0 || len(w.updates) < maxUpdateCount && w.byteCount+byteCount <= w.maxBytes
}

// computeNextSendTime keeps a burst from filling the window for a whole round trip.
func (w *window) computeNextSendTime() time.Duration { return w.sendTime + w.roundTrip/maxUpdateCount }

// add returns the failure count that sets the timeout of sent.
func (w *window) add(sent *sentUpdate, now time.Duration) (failureCount int) {
	sent.update.IsPipelined = len(w.updates) > 0
	w.updates, w.byteCount = append(w.updates, sent), w.byteCount+sent.byteCount
	w.sendTime, sent.sendTime, sent.isFull = now, now, w.byteCount > w.maxBytes/4
	if w.byteCount == 0 {
		return 0
	}
	return w.failureCount
}

// removeAccepted removes and returns the updates up to sent.
func (w *window) removeAccepted(sent *sentUpdate, now time.Duration) (accepted []*sentUpdate) {
	count := slices.Index(w.updates, sent) + 1
	accepted, w.updates = w.updates[:count], slices.Clone(w.updates[count:])
	for _, removed := range accepted {
		w.byteCount -= removed.byteCount
	}
	switch w.roundTrip = now - sent.sendTime; {
	case sent.byteCount == 0:
	case w.roundTrip >= slowUpdateDuration:
		w.maxBytes = max(w.maxBytes/2, minWindowBytes)
	default:
		if w.failureCount = 0; sent.isFull && w.roundTrip < slowUpdateDuration/3 {
			w.maxBytes = min(2*w.maxBytes, recordset.MaxPageBytes)
		}
	}
	return accepted
}

// removeAll follows a failure, which the size of the updates may have caused if mayBeTimeout is set.
func (w *window) removeAll(now time.Duration, mayBeTimeout bool) (abandoned []*sentUpdate) {
	if mayBeTimeout && w.byteCount > 0 && now-w.updates[0].sendTime >= slowUpdateDuration {
		w.maxBytes = max(w.maxBytes/2, minWindowBytes)
		w.failureCount++
	}
	abandoned, w.updates, w.byteCount = w.updates, nil, 0
	return abandoned
}
