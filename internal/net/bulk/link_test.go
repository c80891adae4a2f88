package bulk

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/packstore"
	"leasefs/internal/dev/wanem"
	"leasefs/internal/net/transport"
	"leasefs/internal/testing/latency"
)

const (
	warmUpTime      = 8 * time.Second
	measurementTime = 20 * time.Second
	loadBytes       = 32 << 20 // in uploads of 4 MiB or downloads of 1 MiB, as a filer makes them
)

// emulatedFixture connects through real sockets and an emulated link.
type emulatedFixture struct {
	*fixture
	link *wanem.Link
}

func newEmulatedFixture(b *testing.B, conditions wanem.Conditions, usePackets bool) *emulatedFixture {
	link := wanem.NewLink(conditions)
	b.Cleanup(link.Close)
	linkAddress := netip.AddrFrom4([4]byte{127, 254, byte(rand.N(255)), byte(1 + rand.N(254))})
	var ports []uint16
	f := startHubs(b, nil, func() (net.Listener, string) {
		listener, err := transport.Listen("127.0.0.1:0", true)
		require.NoError(b, err)
		target := listener.Addr().(*net.TCPAddr).AddrPort()
		address := netip.AddrPortFrom(linkAddress, target.Port())
		require.NoError(b, link.Forward(address, target))
		ports = append(ports, target.Port())
		return listener, address.String()
	})
	if usePackets {
		require.NoError(b, link.AttachTunnel(linkAddress, netip.MustParseAddr("127.0.0.1"), ports))
	}
	f.startClient(b)
	return &emulatedFixture{f, link}
}

// BenchmarkSaturatedLink keeps one direction of a link busy. It reports the share of the link that is
// used, the growth of round trips on another connection, and the time of an awaited 1 MiB transfer.
func BenchmarkSaturatedLink(b *testing.B) {
	for _, conditions := range []wanem.Conditions{
		{RTT: 30 * time.Millisecond, BitsPerSecond: 50e6},
		{RTT: 250 * time.Millisecond, BitsPerSecond: 50e6},
		{RTT: 100 * time.Millisecond, BitsPerSecond: 10e6},
		{RTT: 100 * time.Millisecond, BitsPerSecond: 1e9},
		{RTT: 250 * time.Millisecond, BitsPerSecond: 50e6, Loss: 0.01},
	} {
		for direction, directionName := range []string{wanem.Up: "up", wanem.Down: "down"} {
			for _, usePackets := range []bool{false, true} {
				if (usePackets && os.Geteuid() != 0) || (!usePackets && conditions.Loss > 0) {
					continue
				}
				name := fmt.Sprintf("%dMbit,%s,loss=%g,%s,packets=%t", conditions.BitsPerSecond/1e6, conditions.RTT, conditions.Loss, directionName, usePackets)
				b.Run(name, func(b *testing.B) {
					measureSaturatedLink(b, newEmulatedFixture(b, conditions, usePackets), wanem.Direction(direction))
				})
			}
		}
	}
}

func measureSaturatedLink(b *testing.B, f *emulatedFixture, direction wanem.Direction) {
	awaited, conditions := newTestPack(16), f.link.Conditions()
	f.StartWarmUps()
	require.NoError(b, f.PutPack(b.Context(), awaited.id, awaited.chunks, ordinaryPriority))
	ordinary, s := awaited, f.downloads
	if direction == wanem.Up {
		ordinary, s = newTestPack(64), f.uploads
	}
	getDeliveredBytes := func() (deliveredBytes int64) {
		s.update(func() { deliveredBytes = s.usage.deliveredBytes })
		return deliveredBytes
	}
	ctx, cancel := context.WithCancel(b.Context())
	var tasks sync.WaitGroup
	var mutex sync.Mutex
	// repeat records the duration of each call of operation that ends after the warm-up.
	measurementStart := time.Now().Add(warmUpTime)
	repeat := func(durations *[]time.Duration, pause time.Duration, operation func() error) {
		tasks.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(pause) {
				startTime := time.Now()
				if err := operation(); err != nil && ctx.Err() == nil {
					b.Error(err)
				} else if err == nil && time.Now().After(measurementStart) {
					mutex.Lock()
					*durations = append(*durations, time.Since(startTime))
					mutex.Unlock()
				}
			}
		})
	}
	newTransfer := func(p *testPack, class packstore.Class) func() error {
		return func() error {
			if direction == wanem.Up {
				return f.PutPack(ctx, p.id, p.chunks, fixPriority(class, 0))
			}
			return f.verifyRead(ctx, p.requests, fixPriority(class, 0), nil)
		}
	}
	var ordinaryTimes, awaitedTimes, roundTrips []time.Duration
	for range loadBytes / (len(ordinary.chunks) * testChunkBytes) {
		repeat(&ordinaryTimes, 0, newTransfer(ordinary, packstore.ClassOrdinary))
	}
	repeat(&awaitedTimes, 2*time.Second, newTransfer(awaited, packstore.ClassAwaited))
	control := api.NewLivenessClient(f.dial(0, false))
	repeat(&roundTrips, 10*time.Millisecond, func() error {
		callCtx, endCall := context.WithCancel(ctx)
		defer endCall()
		stream, err := control.Probe(callCtx)
		if err == nil {
			_, err = stream.Recv()
		}
		return err
	})
	time.Sleep(warmUpTime)
	warmUpBytes := getDeliveredBytes()
	time.Sleep(measurementTime)
	payloadBits := 8 * (getDeliveredBytes() - warmUpBytes)
	cancel()
	tasks.Wait()

	getMilliseconds := func(durations []time.Duration, percent float64) float64 {
		require.NotEmpty(b, durations)
		return latency.ComputePercentile(durations, percent).Seconds() * 1000
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(100*float64(payloadBits)/measurementTime.Seconds()/float64(conditions.BitsPerSecond), "%link")
	b.ReportMetric(getMilliseconds(roundTrips, 50)-conditions.RTT.Seconds()*1000, "growth-p50-ms")
	b.ReportMetric(getMilliseconds(roundTrips, 90)-conditions.RTT.Seconds()*1000, "growth-p90-ms")
	b.ReportMetric(getMilliseconds(roundTrips, 99)-conditions.RTT.Seconds()*1000, "growth-p99-ms")
	b.ReportMetric(getMilliseconds(awaitedTimes, 50), "awaited-p50-ms")
}
