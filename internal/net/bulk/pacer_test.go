package bulk

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const megabit = 1e6 / 8

// linkState describes a fluid model of one direction of a link at one time.
type linkState struct {
	capacity, otherRate float64
	roundTrip           time.Duration
	otherQueue          time.Duration // kept in the router by traffic that fills the queue on purpose
	clockOffset         time.Duration
}

// simulatePacer runs an unlimited sender for 60 s, and returns its mean rate and its 95th percentile of
// the queue in the last 30 s.
func simulatePacer(getState func(now time.Duration) linkState) (float64, time.Duration) {
	const step, duration, maxQueue = time.Millisecond, time.Minute, 0.25
	type feedback struct {
		delaySample
		isProbe        bool
		deliveredBytes int64
	}
	p := newPacer()
	var usage linkUsage
	var inFlight []feedback
	var queues []time.Duration
	var queue, heldBytes float64 // seconds in the router; bytes in TCP's buffers
	var halfwayBytes int64
	for now := step; now <= duration; now += step {
		state := getState(now)
		for ; len(inFlight) > 0 && inFlight[0].replyTime <= now; inFlight = inFlight[1:] {
			if usage.deliveredBytes = inFlight[0].deliveredBytes; inFlight[0].isProbe {
				p.addSample(inFlight[0].delaySample)
			}
		}
		isProbe := now%probeInterval == step
		if isProbe {
			usage.time = now
			p.update(usage)
		}
		usage.isWindowLimited = usage.grantedBytes-usage.deliveredBytes >= int64(p.computeWindow())
		if !usage.isWindowLimited {
			byteCount := int64(p.rate * step.Seconds())
			usage.grantedBytes += byteCount
			heldBytes += float64(byteCount)
		}
		queue += (state.otherRate/state.capacity - 1) * step.Seconds()
		acceptedBytes := min(heldBytes, (maxQueue-queue)*state.capacity)
		queue, heldBytes = max(0, queue+acceptedBytes/state.capacity), heldBytes-acceptedBytes
		ownQueue := time.Duration(queue * float64(time.Second))
		delay := ownQueue + state.otherQueue
		inFlight = append(inFlight, feedback{
			delaySample{now, now + state.roundTrip + delay, state.roundTrip/2 + delay + state.clockOffset, usage.grantedBytes},
			isProbe, usage.grantedBytes - int64(heldBytes),
		})
		if now <= duration/2 {
			halfwayBytes = usage.deliveredBytes
		} else {
			queues = append(queues, ownQueue)
		}
	}
	slices.Sort(queues)
	return float64(usage.deliveredBytes-halfwayBytes) / (duration / 2).Seconds(), queues[len(queues)*95/100]
}

func TestPacerFillsTheFreeCapacityWithAShortQueue(t *testing.T) {
	const changeTime = 18 * time.Second
	for name, change := range map[string]func(state *linkState, now time.Duration){
		"steady":         func(*linkState, time.Duration) {},
		"shared":         func(state *linkState, _ time.Duration) { state.otherRate = 0.6 * state.capacity },
		"fast hub clock": func(state *linkState, now time.Duration) { state.clockOffset = time.Hour + now/2000 },
		"slow hub clock": func(state *linkState, now time.Duration) { state.clockOffset = -time.Hour - now/2000 },
		"capacity falls": func(state *linkState, now time.Duration) {
			if now < changeTime {
				state.capacity *= 10
			}
		},
		"capacity rises": func(state *linkState, now time.Duration) {
			if now < changeTime {
				state.capacity /= 5
			}
		},
		"other traffic starts": func(state *linkState, now time.Duration) {
			if now > changeTime {
				state.otherRate = state.capacity / 2
			}
		},
		"route lengthens": func(state *linkState, now time.Duration) {
			if now > changeTime {
				state.roundTrip += 100 * time.Millisecond
			}
		},
	} {
		for _, capacity := range []float64{10 * megabit, 50 * megabit, 1000 * megabit} {
			for _, roundTrip := range []time.Duration{30 * time.Millisecond, 250 * time.Millisecond} {
				var state linkState
				rate, queue := simulatePacer(func(now time.Duration) linkState {
					state = linkState{capacity: capacity, roundTrip: roundTrip}
					change(&state, now)
					return state
				})
				share := rate / (state.capacity - state.otherRate)
				t.Logf("%s, %.0f Mbit/s, %s: share %.2f, queue %s", name, capacity/megabit, roundTrip, share, queue)
				require.Greater(t, share, 0.9)
				require.Less(t, queue, 30*time.Millisecond)
			}
		}
	}
}

func TestPacerIsNotStarvedByTrafficThatFillsTheQueue(t *testing.T) {
	rate, _ := simulatePacer(func(now time.Duration) linkState {
		state := linkState{capacity: 50 * megabit, roundTrip: 100 * time.Millisecond}
		if now > 10*time.Second {
			state.otherQueue = 50*time.Millisecond + now%(10*time.Second)/50
		}
		return state
	})
	require.Greater(t, rate, 0.15*50*megabit)
}

func TestPacerToleratesDelaysThatItDoesNotCause(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var level float64
	rate, _ := simulatePacer(func(now time.Duration) linkState {
		if now%(200*time.Millisecond) == 0 {
			level = random.ExpFloat64()
		}
		// Each process on the path of a probe waits for an overloaded CPU.
		noise := level * (random.ExpFloat64() + random.ExpFloat64() + random.ExpFloat64()) * float64(15*time.Millisecond)
		return linkState{capacity: 50 * megabit, roundTrip: 100 * time.Millisecond, otherQueue: time.Duration(noise)}
	})
	t.Logf("%.1f Mbit/s", rate/megabit)
	require.Greater(t, rate, 0.7*50*megabit)
}

// feedPacer updates p for duration on a link with a round trip of 100 ms, at fixed rates and a fixed queue.
func feedPacer(p *pacer, duration time.Duration, grantRate, deliveryRate float64, queue time.Duration) {
	const roundTrip = 100 * time.Millisecond
	usage := p.history[len(p.history)-1]
	for range duration / probeInterval {
		usage.time += probeInterval
		usage.grantedBytes += int64(grantRate * probeInterval.Seconds())
		usage.deliveredBytes += int64(deliveryRate * probeInterval.Seconds())
		usage.isWindowLimited = usage.grantedBytes-usage.deliveredBytes >= int64(p.computeWindow())
		sent := p.getUsage(usage.time - roundTrip)
		p.addSample(delaySample{sent.time, usage.time, roundTrip/2 + queue, sent.grantedBytes})
		p.update(usage)
	}
}

func TestCapacitySurvivesIdleTimeAndShortDisturbances(t *testing.T) {
	const capacity = 50 * megabit
	p := newPacer()
	feedPacer(p, time.Second, 0, 0, 0)
	feedPacer(p, 2*time.Second, capacity, capacity, minTargetQueue)
	require.InEpsilon(t, capacity, p.capacity, 0.01)
	feedPacer(p, 140*time.Millisecond, 0, 0, minTargetQueue) // the last busy probes return
	feedPacer(p, 2*time.Second, capacity/10, capacity/10, 0)
	require.InEpsilon(t, capacity, p.capacity, 0.01, "an empty queue at a low rate")
	feedPacer(p, 300*time.Millisecond, 0.7*capacity, 0.7*capacity, 3*minTargetQueue)
	require.InEpsilon(t, capacity, p.capacity, 0.01, "a queue that the grants do not explain")
}

func TestPacerRestartsWhenOneBurstOverflowsTheQueue(t *testing.T) {
	p := newPacer()
	feedPacer(p, time.Second, 0, 0, 0)
	p.capacity, p.peakRate = 1000*megabit, 1000*megabit
	feedPacer(p, 100*time.Millisecond, p.capacity, 0, 0)
	// Lost packets hold back most of what the link carries.
	feedPacer(p, 2*time.Second, 0, 10*megabit, 250*time.Millisecond)
	require.InEpsilon(t, initialRate, p.capacity, 0.01)
}

func TestPacerGrowsFastOnlyUntilTheLinkHasBeenFull(t *testing.T) {
	raiseCapacity := func(p *pacer) (factor float64) {
		previous := p.capacity
		for range 30 {
			feedPacer(p, probeInterval, p.rate, p.rate, 0)
		}
		return p.capacity / previous
	}
	p := newPacer()
	feedPacer(p, time.Second, 0, 0, 0)
	require.Greater(t, raiseCapacity(p), 6.0)
	feedPacer(p, 2*time.Second, 50*megabit, 50*megabit, 2*longQueue)
	p.estimates = nil
	require.Less(t, raiseCapacity(p), 3.0)
}

func TestWindowAfterIdleTimeDoesNotRelyOnTheCapacity(t *testing.T) {
	p := newPacer()
	feedPacer(p, time.Second, 0, 0, 0)
	feedPacer(p, 2*time.Second, 1000*megabit, 1000*megabit, minTargetQueue)
	require.Greater(t, p.computeWindow(), 2*idleWindowBytes)
	feedPacer(p, 2*time.Second, 0, 0, 0)
	require.Equal(t, idleWindowBytes, p.computeWindow())
}
