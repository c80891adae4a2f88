package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	defaultMeanBytes = 2_000_000
	// maxTreeBytes lowers the default mean size of a long run, because the disk holds several copies.
	maxTreeBytes = 4_000_000_000
	// drainTimeout bounds the wait for operations in progress at the end of the schedule.
	drainTimeout = 3 * time.Minute
)

// The series of the morning peak.
const (
	seriesWriteOpens = "all write-opens"
	seriesRepeat     = "repeat opens"
	seriesFirst      = "first opens"
	seriesMoves      = "lease moves"
	seriesReads      = "read-only opens"
	seriesSaves      = "save time"
	prefixWait       = "open wait: "
	prefixAbsolute   = "absolute: "
)

// MorningPeak opens, edits and saves files in every office on a fixed schedule.
//
// An additional office beside the hub imports the files that nobody has opened yet, and at the end reads
// every saved file. A write-open is a repeat open if its office was the file's last writer, a first open
// if the importing office was, and otherwise a lease move.
type MorningPeak struct {
	OfficeCount    int
	WriteOpenCount int
	Duration       time.Duration
	MeanBytes      int64    // 0 selects defaultMeanBytes, or less to keep the tree under maxTreeBytes
	UpFlags        []string // further flags of `leasefs dev up`

	// LargeUploadBytes, if not 0, is the size of three files that an office saves at the start.
	LargeUploadBytes int64
	// Backlog, if it has leases, is that of a further office, which reconnects after a third of the schedule.
	Backlog Backlog
	// Victim, if not empty, is the node that is killed halfway: VictimFiler or VictimHub.
	Victim string
}

// peakRun is the state of one run of MorningPeak.
type peakRun struct {
	*environment
	MorningPeak
	cluster   *cluster
	offices   []*office // those with traffic
	importer  *office
	schedule  *schedule
	documents []*document

	disturbances     []func(ctx context.Context, startTime time.Time) error
	killTime         atomic.Pointer[time.Time]
	interruptedCount atomic.Int64
	inUseCount       atomic.Int64
	mutex            sync.Mutex // guards officeWaits
	officeWaits      map[*office][]time.Duration
}

func (p MorningPeak) run(ctx context.Context, e *environment) error {
	r, err := p.prepare(ctx, e)
	if err != nil {
		return err
	}
	traffic, err := r.cluster.measureTraffic(ctx, func() error { return r.driveSchedule(ctx) })
	if err != nil {
		return err
	}
	r.summarize(traffic)
	return e.checkSaves(ctx, r.cluster, r.importer, r.documents)
}

// prepare returns a seeded cluster whose links have the offices' rate.
func (p MorningPeak) prepare(ctx context.Context, e *environment) (*peakRun, error) {
	if p.OfficeCount < 2 || p.Duration <= 0 {
		return nil, fmt.Errorf("--offices %d, --duration %s: expected at least 2 offices and a positive duration", p.OfficeCount, p.Duration)
	}
	if !slices.Contains([]string{"", VictimFiler, VictimHub}, p.Victim) {
		return nil, fmt.Errorf("--victim %q is neither %q nor %q", p.Victim, VictimFiler, VictimHub)
	}
	r := &peakRun{environment: e, MorningPeak: p, officeWaits: map[*office][]time.Duration{}}
	r.schedule = newSchedule(e.Seed, p.OfficeCount, p.WriteOpenCount, p.Duration)
	if p.MeanBytes == 0 {
		p.MeanBytes = max(MinFileBytes, min(defaultMeanBytes, maxTreeBytes/int64(len(r.schedule.files))))
	}
	var sizes []int64
	totalBytes := int64(0)
	for _, file := range r.schedule.files {
		size := file.computeSize(p.MeanBytes)
		file.document = newDocument(e.Seed, file.path, size)
		r.documents, sizes, totalBytes = append(r.documents, file.document), append(sizes, size), totalBytes+size
	}
	slices.Sort(sizes)
	e.addParameter("offices", "%d, %s to %s, %s", p.OfficeCount, minRTT, maxRTT, formatRate(officeBitsPerSecond))
	e.addParameter("opens", "%d write-opens and as many read-only opens in %s; %.0f%% to shared projects, %.0f%% to unseen files",
		p.WriteOpenCount, p.Duration, 100*sharedOpenFraction, 100*archiveOpenFraction)
	e.addParameter("saves", "%.0f%% of write-opens: 1/4 in place (1%% changed), 1/2 by rename with insertions (1%%), 1/4 by rename (every byte)", 100*saveFraction)
	e.addParameter("files", "%d, incompressible, log-normal: minimum %s, median %s, mean %s, maximum %s", len(sizes),
		formatBytes(sizes[0]), formatBytes(sizes[len(sizes)/2]), formatBytes(totalBytes/int64(len(sizes))), formatBytes(sizes[len(sizes)-1]))
	if err := e.checkFreeSpace(5*totalBytes + 4*largeUploadCount*p.LargeUploadBytes); err != nil {
		return nil, err
	}

	rtts := append(spreadRTTs(p.OfficeCount), nearbyRTT)
	if p.Backlog.LeaseCount > 0 {
		rtts = append(rtts, typicalRTT)
	}
	var err error
	if r.cluster, err = e.startCluster(ctx, rtts, p.UpFlags...); err != nil {
		return nil, err
	}
	r.offices, r.importer = r.cluster.offices[:p.OfficeCount], r.cluster.offices[p.OfficeCount]
	documents := map[*office][]*document{}
	for _, file := range r.schedule.files {
		owner := r.importer
		if file.ownerIndex != archiveOwner {
			owner = r.offices[file.ownerIndex]
		}
		documents[owner] = append(documents[owner], file.document)
	}
	if err := e.seedTree(ctx, r.cluster, documents); err != nil {
		return nil, err
	}
	for _, prefix := range []string{prefixWait, prefixAbsolute} {
		for _, name := range []string{seriesWriteOpens, seriesRepeat, seriesFirst, seriesMoves, seriesReads} {
			e.addSamples(prefix + name)
		}
	}
	if err := r.prepareDisturbances(ctx); err != nil {
		return nil, err
	}
	return r, r.cluster.setLinkRate(ctx, officeBitsPerSecond, r.offices...)
}

// driveSchedule starts each open at its time, whatever the state of the earlier ones.
func (r *peakRun) driveSchedule(ctx context.Context) error {
	r.logProgress("running %d opens", len(r.schedule.arrivals))
	var operations sync.WaitGroup
	startTime, maxLag := time.Now(), time.Duration(0)
	for _, disturb := range r.disturbances {
		operations.Go(func() { r.recordError("disturbance", disturb(ctx, startTime)) })
	}
	for _, a := range r.schedule.arrivals {
		if err := sleepUntil(ctx, startTime.Add(a.time)); err != nil {
			return err
		}
		maxLag = max(maxLag, time.Since(startTime)-a.time)
		operations.Go(func() { r.runArrival(a) })
	}
	isDrained := make(chan struct{})
	go func() { operations.Wait(); close(isDrained) }()
	select {
	case <-isDrained:
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(drainTimeout):
		return fmt.Errorf("operations are still in progress %s after the last arrival; the figures omit them", drainTimeout)
	}
	r.addDuration("maximum lag behind the schedule", maxLag)
	return nil
}

func (r *peakRun) summarize(traffic map[*office]officeStatus) {
	var worstWait time.Duration
	var bytesUp, bytesDown int64
	for _, o := range r.offices {
		worstWait = max(worstWait, computePercentile(r.officeWaits[o], 99))
		bytesUp += traffic[o].BytesUp
		bytesDown += traffic[o].BytesDown
	}
	r.addDuration("p99 open wait of the worst office", worstWait)
	r.addMetric("refusals of files open in another office", float64(r.inUseCount.Load()), "")
	r.addMetric("WAN bytes up", float64(bytesUp)/1e6, "MB")
	r.addMetric("WAN bytes down", float64(bytesDown)/1e6, "MB")
	if r.Victim == VictimFiler {
		r.addMetric("edit sessions interrupted by the failover", float64(r.interruptedCount.Load()), "")
	}
}

func (r *peakRun) runArrival(a arrival) {
	o, d := r.offices[a.officeIndex], a.file.document
	label := fmt.Sprintf("%s at %.1fs: %s", o.name, a.time.Seconds(), d.path)
	if d.isAbandoned.Load() {
		return
	}
	if !a.isWrite {
		result, err := r.openAcrossFailover(o, func() (opening, error) { return d.read(o) })
		r.recordOpening(label, o, result, err, seriesReads)
		return
	}
	var session *editSession
	result, err := r.openAcrossFailover(o, func() (result opening, err error) {
		session, result, err = d.openForEditing(o)
		return result, err
	})
	if errors.Is(err, errInUse) {
		r.inUseCount.Add(1)
		return
	}
	series := seriesMoves
	switch result.previousWriter {
	case o:
		series = seriesRepeat
	case r.importer:
		series = seriesFirst
	}
	waitTime := r.recordOpening(label, o, result, err, seriesWriteOpens, series)
	r.mutex.Lock()
	r.officeWaits[o] = append(r.officeWaits[o], waitTime)
	r.mutex.Unlock()
	if err != nil {
		return
	}
	ownerPath := session.getSiblingPath(".dwl")
	err = os.WriteFile(ownerPath, []byte(o.name), 0o644)
	time.Sleep(a.holdTime)
	if a.isSaved && err == nil {
		var saveTime time.Duration
		if saveTime, err = session.save(a.saveKind, saveRegionCount, rand.New(rand.NewPCG(a.seed, 0))); err == nil {
			r.addSamples(seriesSaves, saveTime)
		} else if !r.isFailingOver(o) {
			r.addSamples(seriesSaves, infiniteDuration)
		}
	}
	err = errors.Join(err, os.Remove(ownerPath), session.close())
	if err != nil && r.isFailingOver(o) {
		r.interruptedCount.Add(1)
		d.isAbandoned.Store(true)
	} else {
		r.recordError(label, err)
	}
}

// recordOpening returns the open wait, which is infinite after an error.
func (r *peakRun) recordOpening(label string, o *office, result opening, err error, seriesNames ...string) time.Duration {
	if r.recordError(label, err) {
		result.waitTime, result.absoluteTime = infiniteDuration, infiniteDuration
	}
	for _, name := range seriesNames {
		r.addSamples(prefixWait+name, result.waitTime)
		r.addSamples(prefixAbsolute+name, result.absoluteTime)
	}
	if killTime := r.killTime.Load(); killTime != nil && time.Since(*killTime) < failoverTimeout {
		name := seriesAfterKill
		if r.isFailingOver(o) {
			name = seriesVictimOffice
		}
		r.addSamples(prefixWait+name, result.waitTime)
	}
	r.noteSlowOperation(result.waitTime, fmt.Sprintf("%s (%s, open call %s, absolute %s)",
		label, seriesNames[len(seriesNames)-1], formatDuration(result.openTime), formatDuration(result.absoluteTime)))
	return result.waitTime
}
