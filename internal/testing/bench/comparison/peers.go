package comparison

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/workload"
)

const (
	peerUploadBytes  = 300_000_000
	peerHandOffBytes = 200_000_000
	// staleTimeout bounds the wait for a system without locks to show another office's save.
	staleTimeout = 5 * time.Minute
	// cyclePause exceeds the 5 s after which rclone starts to upload a save.
	cyclePause = 7 * time.Second
	// The assembly's directories have as many files that it does not use.
	assemblyPartCount, assemblyDirectoryCount, assemblyPartBytes = 200, 10, 100_000
	// A save starts outageLeadTime after the link is cut, and the link returns outageRemainingTime later.
	outageLeadTime, outageRemainingTime = 10 * time.Second, 20 * time.Second
)

// The rows of the comparison.
const (
	rowRepeatOpen  = "repeat write-open"
	rowMovedOpen   = "write-open after the other office's edit"
	rowMovedRead   = "write-open and read of 1 MB after the other office's edit"
	rowSmallCycle  = "edit cycle, 1 MB"
	rowLargeCycle  = "edit cycle, 20 MB"
	rowLoadedCycle = "edit cycle, 1 MB, during an upload"
	rowSpacedCycle = "edit cycle, 1 MB, during an upload, after a pause"
	rowHandOff     = "hand-off, 200 MB, 1% changed"
	rowAssembly    = "write-open and read of 200 parts from the other office"
	rowOutage      = "save, 1 MB, 20 s before the end of an outage"
)

// peerSystem is one product as two offices see it.
type peerSystem struct {
	name          string
	first, second workload.Client
	uploader      workload.Client // another user of the first office
	hasLocks      bool
	setLinkRate   func(bitsPerSecond int64) error
	setCut        func(isCut bool) error // of the first office's link
	waitUploaded  func() error
}

// Peers runs the same edits on leasefs, a central Samba server and rclone mount, each on links of its own.
type Peers struct {
	RoundCount int
}

// Run implements bench.Scenario.
func (p Peers) Run(ctx context.Context, e *bench.Environment) error {
	e.AddParameter("offices", "two for each system, at %s, %s; incompressible files", bench.TypicalRTT, bench.FormatRate(bench.OfficeBitsPerSecond))
	var systems []*peerSystem
	for _, start := range []func(context.Context, *bench.Environment) ([]*peerSystem, error){startLeasefsPeers, startCentralSamba, startRclone} {
		started, err := start(ctx, e)
		if err != nil {
			return err
		}
		systems = append(systems, started...)
	}
	var runs []*peerRun
	for _, system := range systems {
		runs = append(runs, &peerRun{env: e, peerSystem: system, roundCount: p.RoundCount, random: rand.NewChaCha8([32]byte{byte(e.Seed)}), contents: map[string][]byte{}})
	}
	// Rows of milliseconds run alone, because they would otherwise time another system's use of the cores.
	for _, phase := range []struct {
		concurrency int
		run         func(*peerRun) error
	}{{len(runs), (*peerRun).seed}, {1, (*peerRun).measureShortRows}, {len(runs), (*peerRun).measureLongRows}} {
		if err := bench.RunForEach(ctx, runs, phase.concurrency, func(r *peerRun) error {
			if err := phase.run(r); err != nil {
				return fmt.Errorf("%s: %w", r.name, err)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	for _, row := range []string{rowRepeatOpen, rowMovedOpen, rowMovedRead, rowSmallCycle, rowLargeCycle, rowLoadedCycle, rowSpacedCycle, rowHandOff, rowAssembly, rowOutage} {
		for _, own := range systems[:2] {
			for _, peer := range systems[2:] {
				ratio := float64(e.ComputeSeriesPercentile(row+": "+peer.name, 50)) / float64(e.ComputeSeriesPercentile(row+": "+own.name, 50))
				e.AddMetric(fmt.Sprintf("%s: %s over %s", row, peer.name, own.name), ratio, "x")
			}
		}
	}
	return nil
}

// peerRun measures one system. It keeps the expected bytes of each file.
type peerRun struct {
	env *bench.Environment
	*peerSystem
	roundCount int
	random     *rand.ChaCha8
	contents   map[string][]byte
}

func (r *peerRun) generate(size int) []byte {
	data := make([]byte, size)
	_, _ = r.random.Read(data) // never fails
	return data
}

// getPath keeps the files of systems that share a tree apart.
func (r *peerRun) getPath(stem, extension string) string { return r.name + "-" + stem + extension }

func (r *peerRun) measureShortRows() error {
	for _, row := range []struct {
		name    string
		measure func() (time.Duration, error)
	}{
		{rowRepeatOpen, func() (time.Duration, error) { return r.touch(r.first, "small") }},
		{rowSmallCycle, func() (time.Duration, error) { return r.cycle(r.first, "small", r.generate(bench.SmallFileBytes)) }},
		{rowMovedOpen, r.measureMovedOpen},
		{rowLargeCycle, func() (time.Duration, error) { return r.cycle(r.first, "large", r.generate(20*bench.SmallFileBytes)) }},
	} {
		if err := r.measureRow(row.name, row.measure); err != nil {
			return err
		}
	}
	return nil
}

func (r *peerRun) measureLongRows() error {
	if err := r.measureRow(rowHandOff, r.measureHandOff); err != nil {
		return err
	}
	if err := r.measureRow(rowOutage, r.measureSaveInOutage); err != nil {
		return err
	}
	if err := r.measureAssembly(); err != nil {
		return fmt.Errorf("%s: %w", rowAssembly, err)
	}
	return r.measureLoadedCycles()
}

func (r *peerRun) measureRow(row string, measure func() (time.Duration, error)) error {
	r.env.LogProgress("%s: %s", r.name, row)
	for range r.roundCount {
		elapsed, err := measure()
		if err = errors.Join(err, r.waitUploaded()); err != nil {
			return fmt.Errorf("%s: %w", row, err)
		}
		r.env.AddSamples(row+": "+r.name, elapsed)
	}
	return nil
}

func (r *peerRun) seed() error {
	for stem, size := range map[string]int{"small": bench.SmallFileBytes, "moved": bench.SmallFileBytes, "large": 20 * bench.SmallFileBytes, "model": peerHandOffBytes} {
		r.contents[stem] = r.generate(size)
		if err := writePeerFile(r.first, r.getPath(stem, ".dwg"), r.contents[stem]); err != nil {
			return err
		}
	}
	if err := r.waitUploaded(); err != nil {
		return err
	}
	for _, stem := range []string{"moved", "model"} {
		for _, user := range []workload.Client{r.second, r.first} {
			if _, err := r.touchCurrent(user, stem); err != nil {
				return err
			}
		}
	}
	return r.setLinkRate(bench.OfficeBitsPerSecond)
}

func writePeerFile(user workload.Client, name string, data []byte) error {
	file, err := user.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

// open write-opens and verifies a file, and returns the time of the open call.
func (r *peerRun) open(user workload.Client, stem string) (workload.ClientFile, time.Duration, error) {
	startTime := time.Now()
	file, err := user.OpenFile(r.getPath(stem, ".dwg"), os.O_RDWR)
	openTime := time.Since(startTime)
	if err != nil {
		return nil, 0, err
	}
	data := make([]byte, len(r.contents[stem]))
	if _, err = io.ReadFull(file, data); err == nil && !bytes.Equal(data, r.contents[stem]) {
		err = workload.ErrMismatch
	}
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, openTime, nil
}

func (r *peerRun) touch(user workload.Client, stem string) (time.Duration, error) {
	file, openTime, err := r.open(user, stem)
	if err != nil {
		return 0, err
	}
	return openTime, file.Close()
}

// touchCurrent is touch, repeated until a system without locks shows the last save.
func (r *peerRun) touchCurrent(user workload.Client, stem string) (time.Duration, error) {
	for startTime := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		attemptTime := time.Now()
		openTime, err := r.touch(user, stem)
		if err == nil || r.hasLocks || time.Since(startTime) > staleTimeout {
			return attemptTime.Sub(startTime) + openTime, err
		}
	}
}

// save follows AutoCAD's sequence and then deletes the backup. An SMB handle must close before the rename.
func (r *peerRun) save(user workload.Client, stem string, open workload.ClientFile, data []byte) error {
	document, temporary, backup := r.getPath(stem, ".dwg"), r.getPath(stem, ".tmp"), r.getPath(stem, ".bak")
	r.contents[stem] = data
	return errors.Join(writePeerFile(user, temporary, data), open.Close(),
		user.Rename(document, backup), user.Rename(temporary, document), user.Remove(backup))
}

func (r *peerRun) cycle(user workload.Client, stem string, data []byte) (time.Duration, error) {
	startTime := time.Now()
	file, _, err := r.open(user, stem)
	if err == nil {
		err = r.save(user, stem, file, data)
	}
	return time.Since(startTime), err
}

// measureMovedOpen includes, for a system without locks, the time until an open shows the right bytes.
func (r *peerRun) measureMovedOpen() (time.Duration, error) {
	if _, err := r.cycle(r.first, "moved", r.generate(bench.SmallFileBytes)); err != nil {
		return 0, err
	}
	if err := r.waitUploaded(); err != nil {
		return 0, err
	}
	startTime := time.Now()
	openTime, err := r.touchCurrent(r.second, "moved")
	r.env.AddSamples(rowMovedRead+": "+r.name, time.Since(startTime))
	return openTime, err
}

// measureHandOff changes twenty regions, half of them by insertions.
func (r *peerRun) measureHandOff() (time.Duration, error) {
	previous := r.contents["model"]
	var changed []byte
	for index, part := range slices.Collect(slices.Chunk(previous, len(previous)/workload.LargeSaveRegionCount+1)) {
		region := r.generate(len(part) / 100)
		changed = append(append(changed, region...), part[index%2*len(region):]...)
	}
	file, _, err := r.open(r.first, "model")
	if err != nil {
		return 0, err
	}
	startTime := time.Now()
	if err := r.save(r.first, "model", file, changed); err != nil {
		return 0, err
	}
	_, err = r.touchCurrent(r.second, "model")
	return time.Since(startTime), err
}

// measureSaveInOutage saves a file that was open before the outage, and then verifies it in the other office.
func (r *peerRun) measureSaveInOutage() (time.Duration, error) {
	file, _, err := r.open(r.first, "moved")
	if err != nil {
		return 0, err
	}
	if err := r.setCut(true); err != nil {
		return 0, err
	}
	time.Sleep(outageLeadTime)
	var healing errgroup.Group
	healing.Go(func() error { time.Sleep(outageRemainingTime); return r.setCut(false) })
	data, startTime := r.generate(bench.SmallFileBytes), time.Now()
	err = r.save(r.first, "moved", file, data)
	saveTime := time.Since(startTime)
	if err := errors.Join(err, healing.Wait(), r.waitUploaded()); err != nil {
		return 0, err
	}
	_, err = r.touchCurrent(r.second, "moved")
	return saveTime, err
}

// measureAssembly opens the parts one after another, and keeps them open. It takes one sample, because
// a filer would prefetch further assemblies before their opens.
func (r *peerRun) measureAssembly() error {
	r.env.LogProgress("%s: %s", r.name, rowAssembly)
	var stems []string
	for _, number := range rand.New(r.random).Perm(2 * assemblyPartCount) {
		stem := fmt.Sprintf("assembly/%d/part%d", number%assemblyDirectoryCount, number)
		stems, r.contents[stem] = append(stems, stem), r.generate(assemblyPartBytes)
		if number < assemblyDirectoryCount {
			if err := r.first.MakeDirectories(path.Dir(r.getPath(stem, ""))); err != nil {
				return err
			}
		}
	}
	err := bench.RunForEach(context.Background(), stems, bench.TreeConcurrency, func(stem string) error {
		return writePeerFile(r.first, r.getPath(stem, ".dwg"), r.contents[stem])
	})
	if err := errors.Join(err, r.waitUploaded()); err != nil {
		return err
	}
	time.Sleep(bench.WarmUpTime) // the files then count as unused
	var files []workload.ClientFile
	startTime := time.Now()
	for _, stem := range stems[:assemblyPartCount] {
		file, _, err := r.open(r.second, stem)
		if err != nil {
			return err
		}
		files = append(files, file)
	}
	r.env.AddSamples(rowAssembly+": "+r.name, time.Since(startTime))
	return bench.RunForEach(context.Background(), files, bench.TreeConcurrency, workload.ClientFile.Close)
}

func (r *peerRun) measureLoadedCycles() error {
	r.env.LogProgress("%s: %s", r.name, rowLoadedCycle)
	var upload errgroup.Group
	data, startTime := r.generate(peerUploadBytes), time.Now()
	upload.Go(func() error { return writePeerFile(r.uploader, r.getPath("upload", ".rvt"), data) })
	time.Sleep(2 * bench.WarmUpTime)
	var err error
	linkTime := (&workload.Office{BitsPerSecond: bench.OfficeBitsPerSecond}).ComputeLinkTime(peerUploadBytes)
	measureRow := func(row string, pause time.Duration) {
		for round := 0; round < r.roundCount && err == nil && time.Since(startTime)+pause < linkTime; round++ {
			time.Sleep(pause)
			var elapsed time.Duration
			elapsed, err = r.cycle(r.first, "small", r.generate(bench.SmallFileBytes))
			r.env.AddSamples(row+": "+r.name, elapsed)
		}
	}
	measureRow(rowLoadedCycle, 0)
	measureRow(rowSpacedCycle, cyclePause)
	return errors.Join(err, r.setLinkRate(bench.SetupBitsPerSecond), upload.Wait(), r.waitUploaded())
}
