package bulk

import (
	"cmp"
	"math"
	"slices"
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

	// targetQueue keeps the link busy despite errors in the estimate. A queue below emptyQueue is noise.
	targetQueue = 10 * time.Millisecond
	emptyQueue  = 4 * time.Millisecond
	longQueue   = 60 * time.Millisecond
	// correctionTime is the time constant with which the queue approaches its target.
	correctionTime = 200 * time.Millisecond
	// The queue is emptied for drainTime in every drainPeriod, so that the base delay is measured again
	// before it expires. The expiry follows clock drift and route changes.
	drainPeriod  = 3 * time.Second
	drainTime    = 150 * time.Millisecond
	baseLifetime = 8 * time.Second

	// filterTime is the span of a minimum filter, which discards probes delayed by a retransmission or a busy CPU.
	filterTime = 70 * time.Millisecond
	// The capacity is measured over estimationTime of the link's time, if that covers minEstimationBytes.
	estimationTime     = 300 * time.Millisecond
	minEstimationBytes = 16 << 10
	// averagingTime spans the stalls and bursts of TCP's loss recovery.
	averagingTime = 1500 * time.Millisecond
	// While the queue is empty the rate grows by initialGrowth per feedback delay, and the growth itself
	// doubles per feedback delay up to maxGrowth.
	initialGrowth = 0.03
	maxGrowth     = 0.6

	// The window covers retransmissions and the hub's object store. It binds only when the link stalls.
	windowRoundTrips = 3
	windowSlack      = 200 * time.Millisecond
	minWindowBytes   = 512 << 10
	maxWindowBytes   = 128 << 20
)

// delaySample is one probe's view of one direction.
type delaySample struct {
	sendTime, replyTime time.Duration
	delay               time.Duration // one way, plus the unknown offset between two clocks
	grantedBytes        int64         // cumulative, at sendTime
}

// linkUsage is what the scheduler did since the previous update.
type linkUsage struct {
	time                           time.Duration
	grantedBytes, deliveredBytes   int64 // cumulative
	isRateLimited, isWindowLimited bool
}

// pacer chooses the rate of one direction from the queueing delay of probes. It reads no clock.
//
// While the queue is not empty, the link transmits the bytes granted between two probes in the time
// between those probes' arrivals, which gives its capacity. The rate is that capacity, corrected to move
// the queue toward targetQueue. While the queue is empty, the capacity is unknown and the estimate grows.
type pacer struct {
	rate      float64
	capacity  float64
	peakRate  float64
	growth    float64
	roundTrip time.Duration

	minima     []delaySample // ascending in time and delay; the first is the base delay
	recent     []delaySample // those that arrived within filterTime
	busyPeriod []delaySample // filtered; the queue was not empty at any but the first

	history []linkUsage // of the updates within averagingTime, and one before
}

func newPacer() *pacer {
	return &pacer{rate: initialRate, capacity: initialRate, growth: maxGrowth, roundTrip: 250 * time.Millisecond, history: []linkUsage{{}}}
}

func (p *pacer) computeWindow() int {
	return int(min(maxWindowBytes, max(minWindowBytes, p.capacity*(windowRoundTrips*p.roundTrip+windowSlack).Seconds())))
}

// resetDelays discards the samples, because the next ones have another clock offset.
func (p *pacer) resetDelays() { p.minima, p.recent, p.busyPeriod = nil, nil, nil }

func (p *pacer) addSample(sample delaySample) {
	p.minima = append(slices.DeleteFunc(p.minima, func(older delaySample) bool {
		return older.delay >= sample.delay || sample.replyTime-older.replyTime > baseLifetime
	}), sample)
	p.recent = append(p.recent, sample)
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
	averageRate := float64(min(usage.grantedBytes-oldest.grantedBytes, usage.deliveredBytes-oldest.deliveredBytes)) /
		max(averagingTime, now-oldest.time).Seconds()
	p.recent = slices.DeleteFunc(p.recent, func(sample delaySample) bool { return now-sample.replyTime > filterTime })
	if len(p.recent) == 0 {
		return
	}
	sample := slices.MinFunc(p.recent, func(a, b delaySample) int { return cmp.Compare(a.delay, b.delay) })
	queue := sample.delay - p.minima[0].delay
	if queue >= emptyQueue {
		p.estimateCapacity(sample, queue, averageRate, usage.isWindowLimited)
	} else {
		p.peakRate = max(p.peakRate, averageRate)
		p.busyPeriod = append(p.busyPeriod[:0], sample)
		if usage.isRateLimited && !p.isDeliveryLate() {
			feedbackCount := elapsed.Seconds() / (p.roundTrip + filterTime).Seconds()
			p.capacity *= math.Pow(1+p.growth, feedbackCount)
			p.growth = min(maxGrowth, p.growth*math.Exp2(feedbackCount))
		}
	}
	floor := max(minRate, minPeakShare*p.peakRate)
	p.capacity = min(maxRate, max(floor, p.capacity))

	// The sample is a round trip old, so the grants made since then are added to it.
	expectedQueue := max(0, queue.Seconds()+float64(usage.grantedBytes-sample.grantedBytes)/p.capacity-(now-sample.sendTime).Seconds())
	target := targetQueue
	if now%drainPeriod < drainTime {
		target = -targetQueue
	}
	p.rate = max(floor, p.capacity*max(0.25, 1+(target.Seconds()-expectedQueue)/correctionTime.Seconds()))
}

// isDeliveryLate reports whether TCP or the hub, not the rate, limits the transfers. A higher rate would
// only pile up bytes that later leave as a burst.
func (p *pacer) isDeliveryLate() bool {
	latest := p.history[len(p.history)-1]
	return slices.ContainsFunc(p.history, func(usage linkUsage) bool {
		return latest.time-usage.time > 2*p.roundTrip+windowSlack && usage.grantedBytes > latest.deliveredBytes
	})
}

func (p *pacer) estimateCapacity(sample delaySample, queue time.Duration, averageRate float64, isWindowLimited bool) {
	if count := len(p.busyPeriod); count > 0 && p.busyPeriod[count-1].sendTime >= sample.sendTime {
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
	if byteCount < minEstimationBytes || linkTime < filterTime || (sendRate < p.capacity/2 && queue < longQueue) {
		return
	}
	// A burst of bytes that TCP held back makes a queue that the recent grants do not explain, so the
	// estimate can be far too low. The link has certainly carried averageRate.
	estimate := byteCount / linkTime.Seconds()
	p.capacity, p.growth = max(estimate, averageRate), initialGrowth
	// The peak is obsolete if the link cannot carry even the share of it.
	if floor := minPeakShare * p.peakRate; queue >= longQueue && estimate < 0.8*floor && (sendRate > 0.8*floor || isWindowLimited) {
		p.peakRate = estimate
	}
}
