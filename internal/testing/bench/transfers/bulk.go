package transfers

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"time"

	"leasefs/internal/admin"
	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/workload"
)

var totalAllocationPattern = regexp.MustCompile(`(?m)^# TotalAlloc = (\d+)$`)

// Bulk commits files in one office and reads them in another. It reports the share of the link, and what each byte costs the nodes.
type Bulk struct {
	FileCount, Megabits int
	FileBytes           int64
	RTT                 time.Duration
	// IsBacklog saves the files in an outage, so that the rate of the saves does not limit that of the commits.
	IsBacklog bool
	// WarmUpBytes are transferred first, untimed, so that the filers know the rate of their links.
	WarmUpBytes int64
}

// Run implements bench.Scenario.
func (b *Bulk) Run(ctx context.Context, e *bench.Environment) error {
	bitsPerSecond, totalBytes := int64(b.Megabits)*bench.Megabit, int64(b.FileCount)*b.FileBytes
	e.AddParameter("links", "%s, %s", b.RTT, bench.FormatRate(bitsPerSecond))
	e.AddParameter("files", "%d of %s", b.FileCount, bench.FormatBytes(b.FileBytes))
	if err := e.CheckFreeSpace(7 * (totalBytes + b.WarmUpBytes)); err != nil {
		return err
	}
	c, err := e.StartCluster(ctx, []time.Duration{b.RTT, b.RTT}, "--rtt", b.RTT.String(), "--link-rate", bench.FormatRate(bitsPerSecond))
	if err != nil {
		return err
	}
	if err := c.SetLinkRate(ctx, bitsPerSecond, c.Offices...); err != nil {
		return err
	}
	writer, reader, documents := c.Offices[0], c.Offices[1], e.NewDocuments("bulk/%d/%d.dwg", b.FileCount, b.FileBytes)
	if b.WarmUpBytes > 0 {
		e.AddParameter("warm-up", "%s", bench.FormatBytes(b.WarmUpBytes))
		warmUp := e.NewDocuments("warm-up/%d/%d.dwg", 1, b.WarmUpBytes) // in another project, so that the reader prefetches nothing
		if err := errors.Join(warmUp[0].Create(writer), c.WaitCommitted(ctx), bench.CacheDocuments(ctx, reader, warmUp)); err != nil {
			return err
		}
	}
	save := func() error {
		return bench.RunForEach(ctx, documents, bench.TreeConcurrency, func(d *workload.Document) error { return d.Create(writer) })
	}
	if b.IsBacklog {
		if err := saveInOutage(ctx, c, writer, save); err != nil {
			return err
		}
		save = func() error { return nil }
	}
	if err := measureCosts(ctx, e, c, "upload", writer, totalBytes, func() error { return errors.Join(save(), waitUntilUploaded(ctx, c, writer)) }); err != nil {
		return err
	}
	if err := c.WaitCommitted(ctx); err != nil {
		return err
	}
	return measureCosts(ctx, e, c, "download", reader, totalBytes, func() error { return bench.CacheDocuments(ctx, reader, documents) })
}

// saveInOutage returns when the office has reconnected.
func saveInOutage(ctx context.Context, c *bench.Cluster, o *workload.Office, save func() error) error {
	if err := errors.Join(c.WaitCommitted(ctx), c.SetCut(ctx, true, o)); err != nil {
		return err
	}
	return errors.Join(save(), c.RunDev(ctx, "heal", o.Name))
}

// waitUntilUploaded is Cluster.WaitCommitted without the wait for the other offices.
func waitUntilUploaded(ctx context.Context, c *bench.Cluster, o *workload.Office) error {
	statuses, officeErr := c.ReadStatus(ctx)
	status, err := c.ReadMachineStatus(ctx)
	for _, node := range status.Nodes {
		if node.Name == statuses[o].Primary {
			return admin.NewClient(node.AdminSocket).WaitCommitted(ctx, bench.CommitTimeout)
		}
	}
	return errors.Join(fmt.Errorf("%s has no primary", o.Name), officeErr, err)
}

// measureCosts reports a transfer of byteCount bytes over the link of o.
func measureCosts(ctx context.Context, e *bench.Environment, c *bench.Cluster, name string, o *workload.Office, byteCount int64, transfer func() error) error {
	e.LogProgress("%s", name)
	statuses, statusErr := c.ReadStatus(ctx)
	before, err := readAllocations(ctx, c)
	if err := errors.Join(statusErr, err); err != nil {
		return err
	}
	var elapsed time.Duration
	usage, err := c.MeasureUsage(ctx, func() error {
		defer func(startTime time.Time) { elapsed = time.Since(startTime) }(time.Now())
		return transfer()
	})
	if err != nil {
		return err
	}
	after, err := readAllocations(ctx, c)
	e.AddLinkShare(name, o, byteCount, elapsed, elapsed.Round(time.Millisecond).String())
	nodesByRole := map[string][]string{bench.RolePrimary: {statuses[o].Primary}, bench.RoleStandby: {statuses[o].Standby}}
	for node := range usage.SelectProcesses(bench.RoleHub) {
		nodesByRole["hub"] = append(nodesByRole["hub"], node)
	}
	for _, role := range []string{bench.RolePrimary, bench.RoleStandby, "hub"} {
		var cpuSeconds, allocatedBytes, privateBytes float64
		for _, node := range nodesByRole[role] {
			cpuSeconds, allocatedBytes = cpuSeconds+usage.Processes[node].CPUSeconds, allocatedBytes+after[node]-before[node]
			privateBytes = max(privateBytes, float64(usage.Processes[node].PrivateBytes))
		}
		e.AddMetric(name+": "+role+" CPU", cpuSeconds*1e9/float64(byteCount), "s/GB")
		e.AddMetric(name+": "+role+" allocation", allocatedBytes/float64(byteCount), "GB/GB", fmt.Sprintf("%.0f MB private at the end", privateBytes/1e6))
	}
	return err
}

// readAllocations returns the bytes that each node has allocated since its start.
func readAllocations(ctx context.Context, c *bench.Cluster) (map[string]float64, error) {
	status, err := c.ReadMachineStatus(ctx)
	allocations := map[string]float64{}
	for index := 0; index < len(status.Nodes) && err == nil; index++ {
		allocations[status.Nodes[index].Name], err = readAllocation(ctx, status.Nodes[index].AdminSocket)
	}
	return allocations, err
}

func readAllocation(ctx context.Context, adminSocket string) (float64, error) {
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", adminSocket)
	}}}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://node/debug/pprof/heap?debug=1", nil)
	if err != nil {
		return 0, err
	}
	response, err := client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	match := totalAllocationPattern.FindSubmatch(profile)
	if match == nil {
		return 0, errors.Join(fmt.Errorf("the heap profile of %s has no TotalAlloc", adminSocket), err)
	}
	return strconv.ParseFloat(string(match[1]), 64)
}
