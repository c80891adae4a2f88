package upload

// A request that depends on an upload need not wait for its acknowledgement: the hub can wait for the packs instead.
// Requests behind it then wait too, so it is timed to arrive when the packs are stored.

import (
	"slices"
	"sync"
	"time"

	"leasefs/api"
	"leasefs/internal/core/channel"
	"leasefs/internal/edge/content"
)

const (
	// maxReportedPackCount bounds the lookups that one upload causes at the hub.
	maxReportedPackCount = 16
	// A save gains one round trip, and each of its steps may wait behind another save's lookup; see journal/pipelined-write-through.md.
	waitingStepCount = 4
)

// packProgress follows one pack to the hub.
type packProgress struct {
	id             string
	sent, finished chan struct{}
	sendOnce       sync.Once
	sendTime       time.Time // valid once sent is closed
	err            error     // valid once finished is closed
}

func newPackProgress(id string) *packProgress {
	return &packProgress{id: id, sent: make(chan struct{}), finished: make(chan struct{})}
}

func (p *packProgress) markSent() {
	p.sendOnce.Do(func() {
		p.sendTime = time.Now()
		close(p.sent)
	})
}

func (p *packProgress) markFinished(err error) {
	p.err = err
	close(p.finished)
}

// storeTime estimates how long the hub takes to store a pack that it has received.
type storeTime struct {
	mutex   sync.Mutex
	samples []time.Duration // the last ones since a pack has failed
}

func (s *storeTime) addSample(stored *packProgress, roundTrip time.Duration, err error) {
	const maxSampleCount = 7
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.samples = nil
	} else if channel.IsClosed(stored.sent) {
		s.samples = append(s.samples[max(len(s.samples)-maxSampleCount+1, 0):], max(time.Since(stored.sendTime)-roundTrip, 0))
	}
}

// computeMedian has no result until a pack is stored, so that an object store that is down delays no other request.
func (s *storeTime) computeMedian() (median time.Duration, isKnown bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.samples) == 0 {
		return 0, false
	}
	return slices.Sorted(slices.Values(s.samples))[(len(s.samples)-1)/2], true
}

// reportSent follows submit, and blocks until it has called onSent, or that would save no time. It reports nothing
// if a pack has failed, because the hub takes each pack that is not named to be durable.
func (u *upload) reportSent(root *api.Content, onSent content.SentFunc) {
	if onSent == nil {
		return
	}
	var packs []*packProgress
	u.mutex.Lock()
	for _, unfinished := range u.unfinished {
		packs = append(packs, unfinished.packs...)
	}
	u.mutex.Unlock()
	for _, next := range packs {
		select {
		case <-next.sent:
		case <-next.finished:
			continue
		case <-u.config.Tasks.Context().Done():
			return
		}
		median, isKnown := u.packer.storeTime.computeMedian()
		if !isKnown || median*waitingStepCount > u.config.EstimateLink().RoundTrip {
			return
		}
		select {
		case <-time.After(time.Until(next.sendTime.Add(median))):
		case <-next.finished:
		}
	}
	var packIDs []string
	for _, next := range packs {
		if isFinished := channel.IsClosed(next.finished); isFinished && next.err != nil {
			return
		} else if !isFinished && !slices.Contains(packIDs, next.id) {
			packIDs = append(packIDs, next.id)
		}
	}
	if len(packIDs) > 0 && len(packIDs) <= maxReportedPackCount {
		onSent(root, packIDs)
	}
}
