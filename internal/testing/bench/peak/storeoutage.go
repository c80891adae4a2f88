package peak

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"leasefs/internal/admin"
	"leasefs/internal/dev/devcluster"
	"leasefs/internal/dev/wanem"
	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/report"
	"leasefs/internal/testing/bench/workload"
)

const (
	objectStoreFlag = "--object-store="
	// Opens that arrive within recoveryPeriod of the object store's return compete with the backlog.
	recoveryPeriod = 30 * time.Second
	// An open that has arrived storeReturnTimeout after the object store's return must succeed.
	storeReturnTimeout = 5 * time.Second
)

// storeOutage cuts this machine's hub nodes from the object store for a part of the schedule.
type storeOutage struct {
	link               *wanem.Link
	isRefusing         atomic.Bool
	startTime, endTime time.Duration
	// isCached is indexed by arrival: the office has created the file, and no other office has write-opened it since.
	isCached []bool
}

// prepareStoreOutage puts a link before the endpoint of the object store. The outage lies in the middle of the schedule.
func (r *peakRun) prepareStoreOutage() error {
	length := r.scenario.StoreOutage
	if length == 0 {
		return nil
	} else if length < 0 || length >= r.scenario.Duration {
		return fmt.Errorf("--store-outage %s is not between 0 and --duration %s", length, r.scenario.Duration)
	}
	flagIndex := slices.IndexFunc(r.env.UpFlags, func(flag string) bool { return strings.HasPrefix(flag, objectStoreFlag+"s3://") })
	if flagIndex < 0 {
		return errors.New("--store-outage needs --up-flag=--object-store=s3://BUCKET/PREFIX?endpoint=http://HOST:PORT")
	}
	s := &storeOutage{link: wanem.NewLink(wanem.Conditions{}), startTime: (r.scenario.Duration - length) / 2, endTime: (r.scenario.Duration + length) / 2}
	r.env.AddCleanup(func() error { s.link.Close(); return nil })
	location, err := s.forwardEndpoint(strings.TrimPrefix(r.env.UpFlags[flagIndex], objectStoreFlag))
	if err != nil {
		return fmt.Errorf("--store-outage: %w", err)
	}
	r.storeOutage, r.env.UpFlags = s, slices.Clone(r.env.UpFlags)
	r.env.UpFlags[flagIndex] = objectStoreFlag + location
	isShared := map[*plannedFile]bool{}
	for _, a := range slices.Concat(r.schedule.previousDay, r.schedule.arrivals) {
		isShared[a.file] = isShared[a.file] || a.isWrite && a.officeIndex != a.file.ownerIndex
		s.isCached = append(s.isCached, a.officeIndex == a.file.ownerIndex && !isShared[a.file])
	}
	s.isCached = s.isCached[len(r.schedule.previousDay):]
	r.env.AddParameter("failure", "the object store, from %s to %s; the other series omit the opens in that time", s.startTime, s.endTime)
	r.addDisturbance(s.startTime, r.runStoreOutage)
	return nil
}

// forwardEndpoint returns location with the link's address as its endpoint.
func (s *storeOutage) forwardEndpoint(location string) (string, error) {
	parsed, err := url.Parse(location)
	if err != nil {
		return "", err
	}
	query := parsed.Query()
	host, isHTTP := strings.CutPrefix(query.Get("endpoint"), "http://")
	target, err := net.ResolveTCPAddr("tcp4", host)
	if !isHTTP || err != nil {
		return "", fmt.Errorf("the endpoint %q is not http://HOST:PORT", query.Get("endpoint"))
	}
	address, err := s.link.ForwardToCurrent(netip.MustParseAddrPort("127.0.0.1:0"), func() netip.AddrPort {
		if s.isRefusing.Load() {
			return netip.AddrPort{} // the link then closes the connection
		}
		return target.AddrPort()
	})
	query.Set("endpoint", "http://"+address.String())
	parsed.RawQuery = query.Encode()
	return parsed.String(), err
}

func (s *storeOutage) setCut(isCut, isSilent bool) {
	if isSilent {
		s.link.SetConditions(wanem.Conditions{IsCut: [2]bool{isCut, isCut}})
	} else if s.isRefusing.Store(isCut); isCut {
		s.link.CloseConnections()
	}
}

// runStoreOutage returns when each office on this machine has committed the saves from before the object store's return.
func (r *peakRun) runStoreOutage(ctx context.Context) error {
	r.storeOutage.setCut(true, r.scenario.IsFailureSilent)
	err := group.SleepUntil(ctx, r.startTime.Add(r.storeOutage.endTime))
	r.storeOutage.setCut(false, r.scenario.IsFailureSilent)
	if err != nil {
		return err
	}
	returnTime := time.Now()
	offices := slices.DeleteFunc(slices.Clone(r.offices), func(o *workload.Office) bool { return o.IsRemote })
	return bench.RunForEach(ctx, offices, len(offices), func(o *workload.Office) error { return r.measureDrain(ctx, o, returnTime) })
}

func (r *peakRun) measureDrain(ctx context.Context, o *workload.Office, returnTime time.Time) error {
	before, socketPath, err := r.findOfficeStatus(ctx, o)
	for isDrained := false; err == nil && !isDrained; {
		var status *admin.Status
		if status, err = admin.NewClient(socketPath).GetStatus(ctx); err == nil {
			isDrained = status.Edge.OldestUncommittedTime.IsZero() || status.Edge.OldestUncommittedTime.After(returnTime)
			err = group.SleepUntil(ctx, time.Now().Add(2*bench.PollInterval))
		}
	}
	if err != nil {
		return err
	}
	drainTime := time.Since(returnTime)
	after, _, err := r.findOfficeStatus(ctx, o)
	linkTime := o.ComputeLinkTime(int64(after.WANBytesUp - before.WANBytesUp))
	r.env.AddSamples("store returned: an office's backlog", drainTime)
	r.env.AddSamples("store returned: an office's backlog, less link time", max(0, drainTime-linkTime))
	return err
}

// mayFail reports whether the outage excuses the failure of an open. s may be nil.
func (s *storeOutage) mayFail(o outcome) bool {
	return s != nil && o.IsFailed && o.EndTime >= s.startTime && o.ArrivalTime < s.endTime+storeReturnTimeout && !s.isCached[o.ArrivalIndex]
}

// addStoreOutageSamples reports whether o belongs to the outage, and to no other series.
func (r *peakRun) addStoreOutageSamples(o outcome) bool {
	s := r.storeOutage
	if s == nil || o.EndTime < s.startTime || o.ArrivalTime >= s.endTime+recoveryPeriod {
		return false
	}
	period, kind := "store down: ", "other opens"
	if o.ArrivalTime >= s.endTime {
		period = "store returned: "
	}
	if s.isCached[o.ArrivalIndex] {
		kind = "cached opens"
	}
	if s.mayFail(o) {
		r.env.AddSamples(period+"other opens that fail", o.EndTime-o.ArrivalTime)
		return true
	} else if o.IsFailed {
		return false
	}
	if r.env.AddSamples(period+report.PrefixWait+kind, o.WaitTime); o.SaveTime != 0 {
		r.env.AddSamples(period+seriesSaves, o.SaveTime)
	}
	return o.ArrivalTime < s.endTime
}

// findOfficeStatus also returns the admin socket of the office's primary. It starts no child process, whose exit would flush the open files.
func (r *peakRun) findOfficeStatus(ctx context.Context, o *workload.Office) (office devcluster.OfficeStatus, socketPath string, err error) {
	response, err := devcluster.Send(ctx, r.cluster.Directory, devcluster.Request{Action: devcluster.ActionStatus})
	if err != nil {
		return office, "", err
	}
	for _, office = range response.Status.Offices {
		if index := slices.IndexFunc(response.Status.Nodes, func(n devcluster.NodeStatus) bool { return n.Name == office.Primary }); office.Name == o.Name && index >= 0 {
			return office, response.Status.Nodes[index].AdminSocket, nil
		}
	}
	return office, "", fmt.Errorf("the cluster's status lacks the primary of %s", o.Name)
}
