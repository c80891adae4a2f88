package bulk

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

// Rates are in bytes per second.
const (
	initialRate = 4e6
	minRate     = 64e3
	maxRate     = 2e9
	// minPeakShare of the highest recent delivery rate is used whatever the queue, so that traffic that
	// fills the queue on purpose cannot starve the file system.
	minPeakShare = 0.2

	// minTargetQueue keeps the link busy despite errors in the estimate. A queue below emptyQueueShare of
	// the target counts as empty.
	minTargetQueue  = 10 * time.Millisecond
	emptyQueueShare = 0.4
	longQueue       = 60 * time.Millisecond
	// A delivery that is later than ordinaryStall has waited in TCP.
	ordinaryStall = 80 * time.Millisecond
	// The target grows with the jitter beyond ordinaryJitter, because a shorter queue cannot be told from it.
	ordinaryJitter = 7 * time.Millisecond
	jitterWeight   = 3
	maxTargetQueue = 150 * time.Millisecond
	// correctionTime is the time constant with which the queue approaches its target.
	correctionTime   = 200 * time.Millisecond
	minGain, maxGain = 0.25, 1.5
	// The base delay expires, to follow clock drift and route changes. A rise above maxBaseRise may instead
	// be this filer's own standing queue, so the rate is lowered until such a queue would be gone.
	baseLifetime = 8 * time.Second
	maxBaseRise  = 3 * time.Millisecond
	minDrainTime = probeInterval
	maxDrainTime = time.Second

	// filterTime is the span of a minimum filter, which discards probes delayed by a retransmission or a busy CPU.
	filterTime = 70 * time.Millisecond
	// The capacity is measured over estimationTime of the link's time, if that covers minEstimationBytes.
	estimationTime     = 300 * time.Millisecond
	minEstimationBytes = 16 << 10
	// The capacity is selected from maxEstimateCount estimates, because one is wrong by whatever TCP held back or
	// released meanwhile. They are obsolete once the link is faster by obsoleteRatio, or slower by burstErrorRatio.
	maxEstimateCount = 64
	obsoleteRatio    = 1.25
	burstErrorRatio  = 1.7
	// While deliveries are late, the capacity grows only to maxLateRatio of a rate that the link has shown.
	maxLateRatio = 1.08
	// A link with a long queue that delivers less than the capacity divided by fallRatio has become slower.
	fallRatio = 2.5
	// averagingTime spans the stalls and bursts of TCP's loss recovery.
	averagingTime = 1500 * time.Millisecond
	// While the queue is empty the rate grows by initialGrowth per feedback delay, and the growth itself
	// doubles per feedback delay up to maxGrowth.
	initialGrowth = 0.03
	busyShare     = 0.75 // of the capacity; an empty queue at a lower rate proves nothing
	maxGrowth     = 0.6
	// Until the link has once had a long queue, a rate that leaves the queue empty is multiplied by startupGain.
	// That growth would be too slow for a first transfer, and this one queues up to 1.5 round trips, but only once.
	startupGain = 2.5

	// The window covers retransmissions and the hub's object store. It binds only when the link stalls.
	windowRoundTrips = 3
	windowSlack      = 200 * time.Millisecond
	congestedSlack   = 150 * time.Millisecond // with one round trip, while the link is congested
	minWindowBytes   = 256 << 10
	maxWindowBytes   = 128 << 20
	// The link may have become slower while it was idle, so the window exceeds idleWindowBytes only by twice the recent deliveries.
	idleWindowBytes = 16 << 20
)

// delaySample is one probe's view of one direction.
type delaySample struct {
	sendTime, replyTime time.Duration
	delay               time.Duration // one way, plus the unknown offset between two clocks
	grantedBytes        int64         // cumulative, at sendTime
}

// linkUsage is what the scheduler did since the previous update.
type linkUsage struct {
	time                         time.Duration
	grantedBytes, deliveredBytes int64 // cumulative
	isWindowLimited              bool
}

// pacer chooses the rate of one direction from the queueing delay of probes. It reads no clock.
//
// While the queue is not empty, the link transmits the bytes granted between two probes in the time
// between those probes' arrivals, which estimates its capacity. The rate is the capacity, corrected to move
// the queue toward a target. While the queue is empty, the capacity is unknown and the estimate grows.
type pacer struct {
	rate        float64
	capacity    float64
	peakRate    float64
	averageRate float64       // that the link has carried in the last averagingTime
	jitter      time.Duration // average second difference of the delay, which a steadily changing queue does not raise
	growth      float64
	roundTrip   time.Duration

	isCongested    bool // the queue is long, or the probes have stopped returning
	isDeliveryLate bool
	hasBeenFull    bool          // an estimate has been made with a long queue
	isBacklogged   bool          // bytes wait in TCP because the router's queue is full
	confirmedBase  time.Duration // the base delay after the last drain, or a lower one since
	shortQueueTime time.Duration // the last time without a long queue, or without bytes in flight
	restartTime    time.Duration // earlier grants do not measure the link
	restartBytes   int64         // granted at the last restart
	drainTime      time.Duration // remaining

	minima     []delaySample // ascending in time and delay; the first is the base delay
	recent     []delaySample // those that arrived within filterTime
	lastDelays []time.Duration
	busyPeriod []delaySample // filtered; the queue was not empty at any
	estimates  []float64     // of the capacity; oldest first

	history []linkUsage // of the updates within averagingTime, and one before
}

func newPacer() *pacer {
	return &pacer{rate: initialRate, capacity: initialRate, peakRate: initialRate, growth: maxGrowth, roundTrip: 250 * time.Millisecond, history: []linkUsage{{}}}
}

func (p *pacer) computeWindowTime() time.Duration { return windowRoundTrips*p.roundTrip + windowSlack }

func (p *pacer) computeWindow() int {
	windowTime := p.computeWindowTime()
	if p.isCongested {
		windowTime = min(windowTime, p.roundTrip+congestedSlack+p.computeTargetQueue())
	}
	recentBytes := p.history[len(p.history)-1].deliveredBytes - p.history[0].deliveredBytes
	return int(min(maxWindowBytes, float64(idleWindowBytes+2*recentBytes), max(minWindowBytes, p.capacity*windowTime.Seconds())))
}

func (p *pacer) computeTargetQueue() time.Duration {
	return min(maxTargetQueue, minTargetQueue+jitterWeight*max(0, p.jitter-ordinaryJitter))
}

// resetDelays discards the samples, because the next ones have another clock offset.
func (p *pacer) resetDelays() {
	p.minima, p.recent, p.lastDelays, p.busyPeriod, p.drainTime = nil, nil, nil, nil, 0
}

func (p *pacer) addSample(sample delaySample) {
	if len(p.minima) == 0 || sample.delay < p.confirmedBase {
		p.confirmedBase = sample.delay
	}
	p.minima = append(slices.DeleteFunc(p.minima, func(older delaySample) bool {
		return older.delay >= sample.delay || (sample.replyTime-older.replyTime > baseLifetime && !p.isBacklogged)
	}), sample)
	p.recent = append(p.recent, sample)
	if p.lastDelays = append(p.lastDelays, sample.delay); len(p.lastDelays) == 3 {
		jitter := (p.lastDelays[2] - 2*p.lastDelays[1] + p.lastDelays[0]).Abs()
		p.jitter += (min(jitter, maxTargetQueue) - p.jitter) / (averagingTime / probeInterval)
		p.lastDelays = p.lastDelays[1:]
	}
	p.roundTrip = p.minima[0].replyTime - p.minima[0].sendTime
}

// update is called once per probe.
func (p *pacer) update(usage linkUsage) {
	now, elapsed := usage.time, min(usage.time-p.history[len(p.history)-1].time, filterTime)
	for p.history = append(p.history, usage); now-p.history[1].time >= averagingTime; {
		p.history = p.history[1:]
	}
	// Grants overstate the rate when TCP holds bytes back, and deliveries when it releases them.
	oldest := p.history[0]
	span := max(averagingTime, now-oldest.time).Seconds()
	deliveryRate := float64(usage.deliveredBytes-oldest.deliveredBytes) / span
	p.averageRate = min(deliveryRate, float64(usage.grantedBytes-oldest.grantedBytes)/span)
	p.recent = slices.DeleteFunc(p.recent, func(sample delaySample) bool { return now-sample.replyTime > filterTime })
	if len(p.recent) == 0 {
		p.isCongested = p.isCongested || len(p.minima) > 0 && now-p.minima[len(p.minima)-1].replyTime > congestedSlack
		return
	}
	sample := slices.MinFunc(p.recent, func(a, b delaySample) int { return cmp.Compare(a.delay, b.delay) })
	queue := sample.delay - p.minima[0].delay
	deliveryTime := p.measureDeliveryTime()
	stall := deliveryTime - p.roundTrip - queue
	p.isDeliveryLate = stall > ordinaryStall
	p.isBacklogged = queue > maxTargetQueue+longQueue && p.isDeliveryLate
	target := p.computeTargetQueue()
	p.isCongested = queue >= longQueue+target
	if rise := p.minima[0].delay - p.confirmedBase; rise > maxBaseRise {
		p.confirmedBase, p.drainTime = p.minima[0].delay, max(p.drainTime, min(maxDrainTime, minDrainTime+4*rise))
	}
	p.restartAfterFall(usage, queue)
	// Until the grants of an obsolete capacity are delivered, TCP decides what the link carries.
	isRestarting := usage.deliveredBytes < min(p.restartBytes, usage.grantedBytes)
	switch {
	case isRestarting:
		p.restartTime = now
	case queue.Seconds() >= emptyQueueShare*target.Seconds():
		p.estimateCapacity(sample, queue)
	default:
		p.peakRate, p.busyPeriod = max(p.peakRate, p.averageRate), p.busyPeriod[:0]
		// While TCP or the hub limits the transfers, a higher rate would only pile up bytes for a burst.
		grantRate := p.measureGrantRate(sample)
		if !p.hasBeenFull && len(p.estimates) == 0 && !p.isDeliveryLate {
			p.capacity = max(p.capacity, startupGain*min(grantRate, p.capacity))
		} else if grantRate > busyShare*p.capacity && stall < p.roundTrip+windowSlack {
			p.raiseCapacity(elapsed)
		}
	}
	// A router whose queue overflows shows no further delay, but the backlog fills the window.
	if usage.isWindowLimited && !isRestarting && (p.isBacklogged || deliveryTime >= min(averagingTime, p.computeWindowTime()*3/2)) {
		if p.isBacklogged && deliveryRate*burstErrorRatio < p.capacity {
			p.estimates = nil
		}
		p.capacity, p.peakRate = min(p.capacity, deliveryRate), min(p.peakRate, deliveryRate)
	}
	floor := max(minRate, minPeakShare*p.peakRate)
	p.capacity = min(maxRate, max(floor, p.capacity))

	// The sample is a round trip old, so the grants made since then are added to it.
	expectedQueue := max(0, queue.Seconds()+float64(usage.grantedBytes-sample.grantedBytes)/p.capacity-(now-sample.sendTime).Seconds())
	p.rate = max(floor, p.capacity*min(maxGain, max(minGain, 1+(target.Seconds()-expectedQueue)/correctionTime.Seconds())))
	if p.drainTime > 0 {
		p.rate = floor
		// The router's queue shrinks only once TCP holds nothing back. A shorter stall may be a retransmission.
		if stall < p.roundTrip+windowSlack {
			p.drainTime -= elapsed
		}
	}
}

// getUsage returns the last usage at or before usageTime, or else the oldest.
func (p *pacer) getUsage(usageTime time.Duration) linkUsage {
	return p.history[max(0, sort.Search(len(p.history), func(index int) bool { return p.history[index].time > usageTime })-1)]
}

// measureGrantRate returns the rate of the grants just before sample's probe.
func (p *pacer) measureGrantRate(sample delaySample) float64 {
	earlier := p.getUsage(sample.sendTime - filterTime)
	return float64(sample.grantedBytes-earlier.grantedBytes) / max(filterTime, sample.sendTime-earlier.time).Seconds()
}

// restartAfterFall handles a capacity that is far too high. Whole transfers are then granted at once, so that only the
// deliveries measure the link. They understate it during loss recovery, so the result is at least initialRate.
func (p *pacer) restartAfterFall(usage linkUsage, queue time.Duration) {
	if queue < longQueue || usage.deliveredBytes >= usage.grantedBytes {
		p.shortQueueTime = usage.time
	}
	if usage.time-p.shortQueueTime < estimationTime/2 {
		return
	}
	earlier := p.getUsage(p.shortQueueTime)
	if rate := max(initialRate, float64(usage.deliveredBytes-earlier.deliveredBytes)/(usage.time-earlier.time).Seconds()); fallRatio*rate < p.capacity {
		p.capacity, p.peakRate, p.growth, p.estimates, p.busyPeriod = rate, rate, maxGrowth, nil, nil
		p.restartTime, p.restartBytes, p.hasBeenFull = usage.time, usage.grantedBytes, true
	}
}

func (p *pacer) raiseCapacity(elapsed time.Duration) {
	feedbackCount := elapsed.Seconds() / (p.roundTrip + filterTime).Seconds()
	previous := p.capacity
	p.capacity *= math.Pow(1+p.growth, feedbackCount)
	p.growth = min(maxGrowth, p.growth*math.Exp2(feedbackCount))
	if len(p.estimates) == 0 {
		return
	}
	// While deliveries are late, the queue may be empty because TCP or the hub holds bytes back.
	if measured := p.selectEstimate(); p.isDeliveryLate {
		p.capacity = min(p.capacity, max(previous, maxLateRatio*max(measured, p.averageRate)))
	} else if p.capacity > obsoleteRatio*measured {
		p.estimates = nil
	} else {
		p.capacity = max(p.capacity, measured) // a stall of TCP or the hub has ended
	}
}

// selectEstimate returns the median estimate. With jitter or late deliveries it returns the upper quartile, because a
// delay that recent grants did not cause makes an estimate confirm any rate, however low.
func (p *pacer) selectEstimate() float64 {
	index := len(p.estimates) / 2
	if p.jitter > ordinaryJitter || p.isDeliveryLate {
		index = len(p.estimates) * 3 / 4
	}
	return slices.Sorted(slices.Values(p.estimates))[index]
}

// measureDeliveryTime returns the age of the oldest undelivered grant, as if grants were delivered in order.
func (p *pacer) measureDeliveryTime() time.Duration {
	latest := p.history[len(p.history)-1]
	for _, usage := range p.history {
		if usage.grantedBytes > latest.deliveredBytes {
			return latest.time - usage.time
		}
	}
	return 0
}

func (p *pacer) estimateCapacity(sample delaySample, queue time.Duration) {
	if count := len(p.busyPeriod); sample.sendTime < p.restartTime || count > 0 && p.busyPeriod[count-1].sendTime >= sample.sendTime {
		return
	}
	p.busyPeriod = append(p.busyPeriod, sample)
	// One delayed sample may be the first of a burst that a retransmission released.
	if len(p.busyPeriod) < 3 {
		return
	}
	measureLinkTime := func(first delaySample) time.Duration {
		return sample.sendTime + sample.delay - first.sendTime - first.delay
	}
	for len(p.busyPeriod) > 3 && measureLinkTime(p.busyPeriod[1]) >= estimationTime {
		p.busyPeriod = p.busyPeriod[1:]
	}
	first := p.busyPeriod[0]
	byteCount, linkTime := float64(sample.grantedBytes-first.grantedBytes), measureLinkTime(first)
	sendRate := byteCount / (sample.sendTime - first.sendTime).Seconds()
	// A short queue while this filer sends little is caused by other traffic or a busy CPU.
	if byteCount < minEstimationBytes || linkTime < filterTime || (sendRate < p.capacity/2 && queue < longQueue+2*p.jitter) {
		return
	}
	estimate, keptCount := byteCount/linkTime.Seconds(), min(len(p.estimates), maxEstimateCount-1)
	if queue >= longQueue && linkTime >= estimationTime && estimate*burstErrorRatio < p.capacity {
		keptCount = keptCount * 3 / 4
	}
	p.estimates, p.hasBeenFull = append(p.estimates[len(p.estimates)-keptCount:], estimate), p.hasBeenFull || queue >= longQueue
	// The link has certainly carried averageRate.
	p.capacity, p.growth = max(p.selectEstimate(), p.averageRate), initialGrowth
	// The peak is obsolete if the link cannot carry even the share of it. Noise can look the same, so only
	// a backlog takes the peak below its initial value.
	if floor := minPeakShare * p.peakRate; queue >= longQueue && estimate < 0.8*floor && sendRate > 0.8*floor {
		p.peakRate = max(estimate, min(p.peakRate, initialRate))
	}
}
