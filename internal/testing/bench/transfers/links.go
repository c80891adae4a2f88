package transfers

import (
	"context"
	"errors"
	"fmt"
	"time"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/workload"
)

// measureTransfers saves a file that takes linkTime in writer and waits for its commit. It then reads the
// file in reader, whose link is like writer's. The shares include every round trip of both operations.
func measureTransfers(ctx context.Context, e *bench.Environment, c *bench.Cluster, name string, writer, reader *workload.Office, linkTime time.Duration) error {
	e.LogProgress("%s", name)
	d := workload.NewDocument(e.Seed, fmt.Sprintf("%s/model.rvt", name), int64(linkTime.Seconds()*float64(writer.BitsPerSecond)/8))
	size := d.Versions[0].GetSize()
	if err := e.CheckFreeSpace(5 * size); err != nil {
		return err
	}
	startTime := time.Now()
	if err := errors.Join(d.Create(writer), c.WaitCommitted(ctx)); err != nil {
		return err
	}
	e.AddLinkShare(name+": save and commit of "+bench.FormatBytes(size), writer, size, time.Since(startTime), "target 80")
	var result workload.Opening
	traffic, err := c.MeasureTraffic(ctx, func() (err error) {
		result, err = d.Read(reader)
		return err
	})
	if err == nil {
		// Bytes that were prefetched before the open do not count.
		e.AddLinkShare(name+": read", reader, min(size, traffic[reader].BytesDown), result.AbsoluteTime, "target 80")
	}
	return err
}

// LossyLink transfers a file over real TCP connections that lose packets. With a short term, the writer
// meanwhile write-opens a file whose lease it holds, which fails if the lease ever expires.
type LossyLink struct{}

// Run implements bench.Scenario.
func (LossyLink) Run(ctx context.Context, e *bench.Environment) error {
	const leaseTerm, linkTime = 10 * time.Second, 40 * time.Second
	e.AddParameter("links", "%s, %s, 1%% loss each way, MTU 1500; lease term %s", bench.MaxRTT, bench.FormatRate(bench.OfficeBitsPerSecond), leaseTerm)
	// The links have their delay from the start, because BBR would keep a shorter round trip for 10 s.
	c, err := e.StartCluster(ctx, []time.Duration{bench.MaxRTT, bench.MaxRTT}, "--rtt", bench.MaxRTT.String(), "--loss", "1%", "--lease-term", leaseTerm.String())
	if err != nil {
		return err
	}
	writer, held := c.Offices[0], workload.NewDocument(e.Seed, "held/sheet.dwg", workload.MinFileBytes)
	if err := errors.Join(c.SetLinkRate(ctx, bench.OfficeBitsPerSecond, c.Offices...), e.SeedTree(ctx, c, map[*workload.Office][]*workload.Document{writer: {held}})); err != nil {
		return err
	}
	result := make(chan error)
	go func() { result <- measureTransfers(ctx, e, c, "lossy", writer, c.Offices[1], linkTime) }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(bench.PollInterval):
			opened, err := held.Touch(writer)
			e.RecordOperation(held.Path, "repeat open during the transfers", opened.AbsoluteTime, err)
		}
	}
}

// LinkRates transfers files over links of several rates, with the same configuration.
type LinkRates struct{}

// Run implements bench.Scenario.
func (LinkRates) Run(ctx context.Context, e *bench.Environment) error {
	const linkTime = 20 * time.Second
	e.AddParameter("links", "%s; the rate changes under running filers", bench.TypicalRTT)
	c, err := e.StartCluster(ctx, []time.Duration{bench.TypicalRTT, bench.TypicalRTT})
	if err != nil {
		return err
	}
	for _, link := range []struct {
		name                              string
		bitsPerSecond, otherBitsPerSecond int64
	}{
		{"10Mbit", 10 * bench.Megabit, 0},
		{"free half of 50Mbit", bench.OfficeBitsPerSecond, bench.OfficeBitsPerSecond / 2},
		{"1000Mbit", 1000 * bench.Megabit, 0},
	} {
		if err := c.SetLinkRate(ctx, link.bitsPerSecond, c.Offices...); err != nil {
			return err
		}
		for _, o := range c.Offices {
			if err := c.RunDev(ctx, "link", o.Name, "--other-traffic", bench.FormatRate(link.otherBitsPerSecond)); err != nil {
				return err
			}
			o.BitsPerSecond -= link.otherBitsPerSecond
		}
		if err := measureTransfers(ctx, e, c, link.name, c.Offices[0], c.Offices[1], linkTime); err != nil {
			return err
		}
	}
	return nil
}
