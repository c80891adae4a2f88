// Package peak holds the morning peak, in which every office works on a fixed schedule, and its disturbances.
package peak

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"time"

	"leasefs/internal/dev/devcluster"
	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/report"
	"leasefs/internal/testing/bench/workload"
)

const (
	defaultMeanBytes = 2_000_000
	// maxTreeBytes lowers the default mean size of a long run, because the disk holds several copies.
	maxTreeBytes = 4_000_000_000
	// Operations in progress at the end of the schedule have minDrainTimeout and the link time of LargestBytes.
	minDrainTimeout = 3 * time.Minute
)

// The series of the morning peak.
const (
	seriesWriteOpens = "all write-opens"
	seriesRepeat     = "repeat opens"
	seriesFirst      = "first opens"
	seriesMoves      = "lease moves"
	seriesReads      = "read-only opens"
	seriesSaves      = "save time"
	prefixAbsolute   = "absolute: "
	prefixIdeal      = "ideal "
)

// MorningPeak opens, edits and saves files in every office on a fixed schedule.
//
// An additional office beside the hub imports the files that nobody has opened yet. At the end each saved file
// is read in an office that has never used its project. A write-open is a repeat open if its office was the file's last writer, a first open
// if the importing office was, and otherwise a lease move.
type MorningPeak struct {
	OfficeCount    int
	WriteOpenCount int
	Duration       time.Duration
	UserCount      int // per office; above 1 it needs root
	// HeadUserCount and HeadMegabits, if not 0, are the users and the link rate in Mbit/s of the first office. If its
	// filer fails, each of those users then reconnects at once.
	HeadUserCount, HeadMegabits uint
	MeanBytes                   int64 // 0 selects defaultMeanBytes, or less to keep the tree under maxTreeBytes
	// LargestBytes, if not 0, is the size of one unseen file that is write-opened in the first third of the schedule.
	LargestBytes int64
	// UnopenedCount files lie beside each file of the shared projects and the archives. A prefetch of them is wasted.
	UnopenedCount uint
	// ImporterCount offices share the import of the archives. All but the first follow the other offices.
	ImporterCount int

	// PreviousDay, if not 0, is how long the offices work before an idle night, which ends when the links are quiet.
	PreviousDay time.Duration
	// NightMegabits is the rate of the links during that night, in Mbit/s.
	NightMegabits int
	// TracePath, if not empty, is a CSV file that gets a row for each open.
	TracePath string

	// LargeUploadBytes, if not 0, is the size of three files that an office saves at the start.
	LargeUploadBytes int64
	// Backlog, if it has leases, is that of a further office, which reconnects after a third of the schedule.
	Backlog bench.Backlog
	// Outage, if not 0, is the minimum length of that office's outage, which then starts before the tree is seeded.
	Outage time.Duration
	// Victims are the nodes that fail, VictimFiler, VictimHub or VictimRegion: the first halfway, the second after three quarters.
	Victims []string
	// HubRTT, if not zero, puts the hub nodes into regions with these round trips.
	HubRTT devcluster.RTTRange
	// StoreOutage, if not 0, is how long the object store is cut off in the middle of the schedule.
	StoreOutage time.Duration
	// IsFailureSilent freezes the victims before it kills them, so that they send no resets, as after a power loss.
	IsFailureSilent bool
	// IdleTime, if not 0, is how long the idle cluster is measured at the end. A further office then opens
	// nothing, so that its link carries only heartbeats and the change feed.
	IdleTime time.Duration
}

// AllowSeveralMachines lets bench.Run accept a list of machines.
func (MorningPeak) AllowSeveralMachines() {}

// peakRun is the state of one run of MorningPeak.
type peakRun struct {
	env       *bench.Environment
	scenario  MorningPeak
	cluster   *bench.Cluster
	offices   []*workload.Office // those with traffic
	importers []*workload.Office
	schedule  *schedule
	arrivals  []arrival // of all machines
	documents []*workload.Document

	storeOutage  *storeOutage // nil without one
	disturbances []func(ctx context.Context) error
	startTime    time.Time
	mutex        sync.Mutex // guards record
	record       peakRecord
}

// peakRecord is what one machine has measured.
type peakRecord struct {
	Outcomes         []outcome
	ArrivalCount     int
	InterruptedCount int
	MaxLag           time.Duration
	PreviousDay      dayRecord
}

// outcome is the result of one open.
type outcome struct {
	ArrivalIndex, OfficeIndex        int
	Path                             string
	ArrivalTime, EndTime             time.Duration // since the start of the schedule
	OpenTime, AbsoluteTime, WaitTime time.Duration
	FileBytes, UnseenBytes, NewBytes int64
	Parts                            breakdown
	SaveTime                         time.Duration // 0 without a save
	SaveStartTime, SaveEndTime       time.Duration
	SaveParts                        saveBreakdown
	IsFailed                         bool
	Session                          *workload.SessionRecord // nil for a read-only open
}

func (o outcome) formatLabel() string {
	return fmt.Sprintf("office%d at %.1fs: %s", o.OfficeIndex, o.ArrivalTime.Seconds(), o.Path)
}

// Run implements bench.Scenario.
func (p MorningPeak) Run(ctx context.Context, e *bench.Environment) error {
	r, err := p.prepare(ctx, e)
	if err != nil {
		return err
	}
	if r.startTime, err = e.Group.AgreeOnStartTime("start the schedule"); err != nil {
		return err
	}
	var used bench.Usage
	err = e.MeasurePhase("peak", func(phase *bench.Phase) (err error) {
		used, err = r.cluster.MeasureUsage(ctx, func() error { return r.measureSchedule(ctx, phase) })
		return err
	})
	if err != nil {
		return err
	}
	if err := r.summarize(used); err != nil {
		return err
	}
	if err := e.PublishInterimReport(); err != nil {
		return err
	}
	if err := e.CheckSaves(ctx, r.cluster, r.importers[0], r.documents); err != nil || p.IdleTime == 0 {
		return err
	}
	return e.MeasureIdleCluster(ctx, r.cluster, p.IdleTime)
}

// prepare returns a seeded cluster whose links have the offices' rate.
func (p MorningPeak) prepare(ctx context.Context, e *bench.Environment) (*peakRun, error) {
	if p.OfficeCount < 2 || p.Duration <= 0 || p.IdleTime < 0 || p.PreviousDay < 0 {
		return nil, fmt.Errorf("--offices %d, --duration %s, --idle %s, --previous-day %s: expected at least 2 offices and positive durations",
			p.OfficeCount, p.Duration, p.IdleTime, p.PreviousDay)
	}
	for index, victim := range p.Victims {
		if !slices.Contains([]string{VictimFiler, VictimHub, VictimRegion}, victim) || slices.Index(p.Victims, victim) != index || index > 1 {
			return nil, fmt.Errorf("--victim %q: expected one or two of %q, %q and %q", p.Victims, VictimFiler, VictimHub, VictimRegion)
		}
	}
	r := &peakRun{env: e, scenario: p, schedule: newSchedule(e.Seed, p.OfficeCount, p.WriteOpenCount, p.Duration)}
	if p.MeanBytes == 0 {
		r.scenario.MeanBytes = max(workload.MinFileBytes, min(defaultMeanBytes, maxTreeBytes/int64(len(r.schedule.files))))
	}
	if p.PreviousDay > 0 {
		r.schedule.addPreviousDay(e.Seed, int(float64(p.WriteOpenCount)*p.PreviousDay.Seconds()/p.Duration.Seconds()), p.PreviousDay)
	}
	r.schedule.resizeLargestFile(p.LargestBytes, r.scenario.MeanBytes, p.Duration/3)
	r.arrivals = r.schedule.arrivals
	if p.UnopenedCount > 0 {
		e.AddParameter("unopened files", "%d beside each file of the shared and unseen projects", p.UnopenedCount)
		r.schedule.addUnopenedFiles(e.Seed, p.UnopenedCount)
	}
	if err := e.CheckFreeSpace(5*r.describeWorkload() + 4*bench.LargeUploadCount*p.LargeUploadBytes); err != nil {
		return nil, err
	}

	if e.UserCount = p.UserCount; e.Group.CountLocalFilers(0) > 0 {
		e.UserCount = max(p.UserCount, p.countUsers(0))
	}
	if p.HeadUserCount > 0 || p.HeadMegabits > 0 {
		e.AddParameter("head office", "%d users, %s", p.countUsers(0), bench.FormatRate(p.getLinkRate(0)))
	}
	if e.UserCount > 1 {
		e.AddParameter("users", "%d per office", p.UserCount)
		if err := e.AdmitUsers(); err != nil {
			return nil, err
		}
	}
	rtts := append(bench.SpreadRTTs(p.OfficeCount), bench.NearbyRTT)
	if p.Backlog.LeaseCount > 0 {
		rtts = append(rtts, bench.TypicalRTT)
	}
	if p.IdleTime > 0 {
		rtts = append(rtts, bench.TypicalRTT)
	}
	firstExtraIndex := len(rtts)
	for range p.ImporterCount - 1 {
		rtts = append(rtts, bench.NearbyRTT)
	}
	r.prepareRegions()
	err := r.prepareStoreOutage()
	if err != nil {
		return nil, err
	}
	if r.cluster, err = e.StartCluster(ctx, rtts); err != nil {
		return nil, err
	}
	r.offices = r.cluster.Offices[:p.OfficeCount]
	r.importers = append([]*workload.Office{r.cluster.Offices[p.OfficeCount]}, r.cluster.Offices[firstExtraIndex:]...)
	if p.Outage > 0 {
		if err := r.prepareReconnection(ctx); err != nil {
			return nil, err
		}
	}
	earliestStartTime := time.Now().Add(p.Outage - r.getReconnectionTime())
	if err := e.SeedTree(ctx, r.cluster, r.planDocuments()); err != nil {
		return nil, err
	}
	for _, prefix := range []string{report.PrefixWait, prefixAbsolute} {
		for _, name := range []string{seriesWriteOpens, seriesRepeat, seriesFirst, seriesMoves, seriesReads} {
			e.AddSamples(prefix + name)
		}
	}
	if err := r.prepareDisturbances(ctx); err != nil {
		return nil, err
	}
	if err := errors.Join(r.setLinkRates(ctx), r.connectUsers(ctx)); err != nil {
		return nil, err
	}
	if err := r.warmUpLinks(ctx); err != nil {
		return nil, err
	}
	if p.PreviousDay > 0 {
		if err := r.runPreviousDay(ctx); err != nil {
			return nil, err
		}
	}
	return r, group.SleepUntil(ctx, earliestStartTime)
}

// getLinkRate returns an office's rate during the peak, in bit/s.
func (p MorningPeak) getLinkRate(officeIndex int) int64 {
	if officeIndex == 0 && p.HeadMegabits > 0 {
		return int64(p.HeadMegabits) * bench.Megabit
	}
	return bench.OfficeBitsPerSecond
}

func (r *peakRun) setLinkRates(ctx context.Context) error {
	return errors.Join(r.cluster.SetLinkRate(ctx, r.scenario.getLinkRate(0), r.offices[0]), r.cluster.SetLinkRate(ctx, bench.OfficeBitsPerSecond, r.offices[1:]...))
}

// describeWorkload adds the parameters to the report and returns the size of the tree.
func (r *peakRun) describeWorkload() (totalBytes int64) {
	var sizes []int64
	for _, file := range r.schedule.files {
		size := file.computeSize(r.scenario.MeanBytes)
		sizes, totalBytes = append(sizes, size), totalBytes+size
	}
	slices.Sort(sizes)
	delay := fmt.Sprintf("%s to %s", bench.MinRTT, bench.MaxRTT)
	if r.env.HasNetworkDelay {
		delay = "the network's own delay"
	}
	r.env.AddParameter("offices", "%d, %s, %s", r.scenario.OfficeCount, delay, bench.FormatRate(bench.OfficeBitsPerSecond))
	r.env.AddParameter("opens", "%d write-opens and as many read-only opens in %s; %.0f%% to shared projects, %.0f%% to unseen files",
		r.scenario.WriteOpenCount, r.scenario.Duration, 100*sharedOpenFraction, 100*archiveOpenFraction)
	r.env.AddParameter("saves", "%.0f%% of write-opens: 1/4 in place (1%% changed), 1/2 by rename with insertions (1%%), 1/4 by rename (every byte)", 100*saveFraction)
	r.env.AddParameter("files", "%d, incompressible, log-normal: minimum %s, median %s, mean %s, maximum %s", len(sizes),
		bench.FormatBytes(sizes[0]), bench.FormatBytes(sizes[len(sizes)/2]), bench.FormatBytes(totalBytes/int64(len(sizes))), bench.FormatBytes(sizes[len(sizes)-1]))
	return totalBytes
}

// planDocuments creates the documents that this machine needs, with every version that the schedule saves,
// and returns them by owner.
func (r *peakRun) planDocuments() map[*workload.Office][]*workload.Document {
	isOpenedHere, checkers := map[*plannedFile]bool{}, r.selectCheckers()
	for _, a := range slices.Concat(r.schedule.previousDay, r.schedule.arrivals) {
		if r.offices[a.officeIndex].HasLocalFiler() || a.isSaved && !checkers[a.file].IsRemote {
			isOpenedHere[a.file] = true
		}
	}
	documents, importers := map[*workload.Office][]*workload.Document{}, r.selectImporters()
	for _, file := range r.schedule.files {
		owner := importers[file.projectPath]
		if file.ownerIndex != archiveOwner {
			owner = r.offices[file.ownerIndex]
		}
		if r.env.Group.IsFirst() || !owner.IsRemote || isOpenedHere[file] {
			file.document = workload.NewDocument(r.env.Seed, file.path, file.computeSize(r.scenario.MeanBytes))
			file.document.Checker = checkers[file]
			r.documents, documents[owner] = append(r.documents, file.document), append(documents[owner], file.document)
		}
	}
	for _, arrivals := range [][]arrival{r.schedule.previousDay, r.schedule.arrivals} {
		for index, a := range arrivals {
			if d := a.file.document; d != nil && a.isSaved {
				arrivals[index].version = d.PlanVersion(len(d.Versions)-1, a.saveKind, workload.SaveRegionCount, rand.New(rand.NewPCG(a.seed, 0)))
			}
		}
	}
	return documents
}

// selectImporters returns the importer of each archive by its path. The largest archives are assigned first.
func (r *peakRun) selectImporters() map[string]*workload.Office {
	archiveBytes, assignedBytes, importers := map[string]int64{}, make([]int64, len(r.importers)), map[string]*workload.Office{}
	for _, file := range r.schedule.files {
		if file.ownerIndex == archiveOwner {
			archiveBytes[file.projectPath] += file.computeSize(r.scenario.MeanBytes)
		}
	}
	for _, archive := range slices.SortedFunc(maps.Keys(archiveBytes), func(a, b string) int {
		return cmp.Or(cmp.Compare(archiveBytes[b], archiveBytes[a]), cmp.Compare(a, b))
	}) {
		index := slices.Index(assignedBytes, slices.Min(assignedBytes))
		importers[archive] = r.importers[index]
		assignedBytes[index] += archiveBytes[archive]
	}
	return importers
}

// selectCheckers spreads the final reads of the saved files over the offices. Each gets whole directories of projects that it
// has never used, so it must download them. The first office gets none, since its clients may move to another machine.
func (r *peakRun) selectCheckers() map[*plannedFile]*workload.Office {
	arrivals, users := slices.Concat(r.schedule.previousDay, r.schedule.arrivals), map[string][]bool{}
	for _, a := range arrivals {
		if users[a.file.projectPath] == nil {
			users[a.file.projectPath] = make([]bool, len(r.offices))
		}
		users[a.file.projectPath][a.officeIndex] = true
	}
	checkers, byDirectory, assignedBytes := map[*plannedFile]*workload.Office{}, map[string]*workload.Office{}, map[*workload.Office]int64{}
	for _, a := range arrivals {
		if !a.isSaved || checkers[a.file] != nil {
			continue
		}
		directory := path.Dir(a.file.path)
		if byDirectory[directory] == nil {
			byDirectory[directory] = r.importers[0]
			for index, o := range r.offices {
				if index != 0 && index != a.file.ownerIndex && !users[a.file.projectPath][index] && assignedBytes[o] < assignedBytes[byDirectory[directory]] {
					byDirectory[directory] = o
				}
			}
		}
		checkers[a.file] = byDirectory[directory]
		assignedBytes[checkers[a.file]] += a.file.computeSize(r.scenario.MeanBytes)
	}
	return checkers
}

func (r *peakRun) updateRecord(update func(*peakRecord)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.record)
}

// measureSchedule is driveSchedule, and splits the time of each open into its parts.
func (r *peakRun) measureSchedule(ctx context.Context, phase *bench.Phase) error {
	samplingContext, stopSampling := context.WithCancel(ctx)
	histories := make(chan map[string]linkHistory)
	go func() { histories <- r.sampleLinks(samplingContext) }()
	err := r.driveSchedule(ctx)
	time.AfterFunc(2*linkSampleInterval, stopSampling)
	sampled := <-histories
	r.updateRecord(func(record *peakRecord) {
		r.splitOpens(record.Outcomes, sampled)
		lastOutcomes := map[int]outcome{} // by office
		for _, o := range record.Outcomes {
			if last := lastOutcomes[o.OfficeIndex]; max(o.EndTime, o.SaveEndTime) > max(last.EndTime, last.SaveEndTime) {
				lastOutcomes[o.OfficeIndex] = o
			}
		}
		for _, o := range lastOutcomes {
			phase.FinishAfter(max(o.EndTime, o.SaveEndTime), "%s, %s", o.formatLabel(), bench.FormatBytes(o.FileBytes))
		}
	})
	return err
}

// driveSchedule starts each open at its time, whatever the state of the earlier ones.
func (r *peakRun) driveSchedule(ctx context.Context) error {
	r.env.LogProgress("running %d opens", len(r.arrivals))
	var operations sync.WaitGroup
	for _, disturb := range r.disturbances {
		operations.Go(func() { r.env.RecordError("disturbance", disturb(ctx)) })
	}
	for _, a := range r.arrivals {
		if !r.hasClients(r.offices[a.officeIndex], a.time) {
			continue
		}
		if err := group.SleepUntil(ctx, r.startTime.Add(a.time)); err != nil {
			return err
		}
		r.updateRecord(func(record *peakRecord) {
			record.ArrivalCount++
			record.MaxLag = max(record.MaxLag, time.Since(r.startTime)-a.time)
		})
		operations.Go(func() { r.runAsUser(a) })
	}
	isDrained, drainTimeout := make(chan struct{}), minDrainTimeout+r.offices[1].ComputeLinkTime(r.scenario.LargestBytes)
	go func() { operations.Wait(); close(isDrained) }()
	select {
	case <-isDrained:
	case <-ctx.Done():
	case <-time.After(time.Until(r.startTime.Add(r.scenario.Duration + drainTimeout))):
		r.env.RecordError("drain", fmt.Errorf("operations are still in progress %s after the last arrival; the figures omit them", drainTimeout))
	}
	return group.SleepUntil(ctx, r.startTime.Add(r.scenario.Duration))
}

func (r *peakRun) runArrival(a arrival, c workload.Client) {
	o, d := r.offices[a.officeIndex], a.file.document
	if d.IsAbandoned.Load() {
		return
	}
	var session *workload.EditSession
	result, err := r.openAcrossFailover(o, func() (result workload.Opening, err error) {
		if !a.isWrite {
			return d.ReadWith(o, c)
		}
		session, result, err = d.OpenForEditingWith(o, c)
		return result, err
	})
	opened := outcome{
		ArrivalIndex: a.index, OfficeIndex: a.officeIndex, Path: d.Path, ArrivalTime: a.time, EndTime: time.Since(r.startTime),
		OpenTime: result.OpenTime, AbsoluteTime: result.AbsoluteTime, WaitTime: result.WaitTime, IsFailed: err != nil,
		FileBytes: result.FileBytes, UnseenBytes: result.UnseenBytes, NewBytes: result.NewBytes,
	}
	// The clients of a failed machine end with it.
	isInterrupted := err != nil && !r.hasClients(o, opened.EndTime)
	if a.isWrite {
		opened.Session = new(*session.Record)
	}
	isCounted := !isInterrupted
	if a.isWrite && err == nil {
		err = r.editAndClose(session, a, &opened)
		isInterrupted = err != nil && r.isFailingOver(o, time.Since(r.startTime))
	}
	if isCounted {
		r.updateRecord(func(record *peakRecord) { record.Outcomes = append(record.Outcomes, opened) })
	}
	switch _, isViolation := errors.AsType[*report.Violation](err); {
	case isInterrupted:
		r.updateRecord(func(record *peakRecord) { record.InterruptedCount++ })
		if a.isWrite {
			session.Abandon()
		}
	case r.storeOutage.mayFail(opened) && !isViolation:
	case !a.isWrite || !opened.Session.IsRefused: // summarize judges refusals
		r.env.RecordError(opened.formatLabel(), err)
	}
}

// editAndClose sets the fields of the save in result. SaveTime stays 0 without a save, or if a failover has interrupted it.
func (r *peakRun) editAndClose(session *workload.EditSession, a arrival, result *outcome) error {
	err := session.CreateOwnerFile()
	time.Sleep(a.holdTime)
	if a.isSaved && err == nil {
		parts := timeCalls(session)
		result.SaveTime, err = session.SaveVersion(a.version, a.saveKind)
		result.SaveParts, result.SaveEndTime = *parts, time.Since(r.startTime)
		if result.SaveStartTime = result.SaveEndTime - result.SaveTime; err != nil {
			if result.SaveTime = report.InfiniteDuration; r.isFailingOver(session.Office, result.SaveEndTime) {
				result.SaveTime = 0
			}
		}
	}
	return errors.Join(err, session.RemoveOwnerFile(), session.Close())
}
