package opens

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/workload"
)

// ImportLoad times first write-opens of cached files in three offices, before and during an import of small files.
// It then cuts one office off and counts the imported names that it can list. On several machines, the first must serve office1.
type ImportLoad struct {
	FileCount int
	OpenCount int // per office, before the import; at most as many during it
}

const (
	importOpenInterval      = 40 * time.Millisecond
	importFilesPerDirectory = 30
	importSubdirectoryCount = 40
)

// AllowSeveralMachines lets bench.Run accept a list of machines.
func (ImportLoad) AllowSeveralMachines() {}

// firstOpenLoad is three offices, each with two sets of files that it has never write-opened.
type firstOpenLoad struct {
	env              *bench.Environment
	cluster          *bench.Cluster
	documents        map[*workload.Office][]*workload.Document
	openCount        int    // in each set
	archiveDirectory string // has the files to import
}

func (s ImportLoad) prepare(ctx context.Context, e *bench.Environment) (*firstOpenLoad, error) {
	c, err := e.StartCluster(ctx, []time.Duration{bench.MinRTT, bench.TypicalRTT, bench.MaxRTT})
	if err != nil {
		return nil, err
	}
	e.AddParameter("import", "%d files of 1 kB; links of %s", s.FileCount, bench.FormatRate(bench.OfficeBitsPerSecond))
	l := &firstOpenLoad{e, c, map[*workload.Office][]*workload.Document{}, s.OpenCount, filepath.Join(e.Directory, "archive")}
	// Imported files have no lease holder, and with one in each directory no open takes the lease of another.
	working := &workload.Office{Mount: filepath.Join(e.Directory, "working")}
	for _, o := range c.Offices {
		l.documents[o] = e.NewDocuments(o.Name+"/%[1]d/%[2]d/plan.dwg", 2*s.OpenCount, 4000)
		if err := bench.RunForEach(ctx, l.documents[o], bench.TreeConcurrency, func(d *workload.Document) error { return d.Create(working) }); err != nil {
			return nil, err
		}
	}
	return l, errors.Join(s.writeArchive(e.Seed, l.archiveDirectory), importTree(ctx, c, working.Mount), c.WaitCommitted(ctx),
		l.cacheDocuments(ctx), c.SetLinkRate(ctx, bench.OfficeBitsPerSecond, c.Offices...))
}

func (l *firstOpenLoad) cacheDocuments(ctx context.Context) error {
	return bench.RunForEach(ctx, l.cluster.Offices, len(l.cluster.Offices), func(o *workload.Office) error { return bench.CacheDocuments(ctx, o, l.documents[o]) })
}

// timeOpens opens the files of set 0 or 1, until ctx ends.
func (l *firstOpenLoad) timeOpens(ctx context.Context, phase string, setIndex int) {
	var opens sync.WaitGroup
	for index := 0; index < l.openCount && group.SleepUntil(ctx, time.Now().Add(importOpenInterval)) == nil; index++ {
		for _, o := range l.cluster.Offices {
			if d := l.documents[o][setIndex*l.openCount+index]; !o.IsRemote {
				opens.Go(func() {
					result, err := d.Touch(o)
					l.env.RecordOperation(d.Path, fmt.Sprintf("open at %s, %s", o.Rtt, phase), result.AbsoluteTime, err)
				})
			}
		}
	}
	opens.Wait()
}

// Run implements bench.Scenario.
func (s ImportLoad) Run(ctx context.Context, e *bench.Environment) error {
	load, err := s.prepare(ctx, e)
	if err != nil {
		return err
	}
	c := load.cluster
	load.timeOpens(ctx, "before the import", 0)
	if err := c.Group.WaitForAll("time the opens before the import"); err != nil {
		return err
	}
	var importTime time.Duration
	traffic, err := c.MeasureTraffic(ctx, func() error {
		importing, cancel := context.WithCancel(ctx)
		var task errgroup.Group
		task.Go(func() error {
			defer cancel()
			startTime := time.Now()
			err := importTree(ctx, c, load.archiveDirectory)
			importTime = time.Since(startTime)
			return err
		})
		load.timeOpens(importing, "during the import", 1)
		return task.Wait()
	})
	if err != nil {
		return err
	}
	o := c.Offices[1]
	if err := errors.Join(c.WaitCommitted(ctx), c.SetCut(ctx, true, o)); err != nil || o.IsRemote {
		return err
	}
	e.AddMetric("import rate", float64(s.FileCount)/importTime.Seconds(), "files/s")
	e.AddMetric("WAN bytes down per imported file", float64(traffic[o].BytesDown)/float64(s.FileCount), "B")
	listed, err := filepath.Glob(o.GetPath("archive/*/*/*.dwg")) // skips the directories that cannot be read
	e.AddMetric("imported names listed in an outage", 100*float64(len(listed))/float64(s.FileCount), "%")
	return err
}

func formatArchivePath(fileIndex int) string {
	directoryIndex := fileIndex / importFilesPerDirectory
	return fmt.Sprintf("archive/%d/%d/S-%06d plan.dwg", directoryIndex/importSubdirectoryCount, directoryIndex, fileIndex)
}

func (s ImportLoad) writeArchive(seed uint64, directory string) error {
	random, data := rand.New(rand.NewPCG(seed, 0)), make([]byte, 1000)
	for index := range s.FileCount {
		for offset := range data {
			data[offset] = byte(random.Uint32())
		}
		path := filepath.Join(directory, formatArchivePath(index))
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o777), os.WriteFile(path, data, 0o666)); err != nil {
			return err
		}
	}
	return nil
}

// importTree runs `leasefs import` on the machine of hub0. The other machines wait for it.
func importTree(ctx context.Context, c *bench.Cluster, sourceDirectory string) error {
	status, err := c.ReadMachineStatus(ctx)
	if err != nil {
		return err
	}
	for _, node := range status.Nodes {
		if node.Name == "hub0" && c.Group.HasLocalNode(node.Name) {
			_, err = bench.RunCommand(ctx, c.Executable, "import", sourceDirectory, "--config", node.ConfigPath)
		}
	}
	return errors.Join(err, c.Group.WaitForAll("import"))
}
