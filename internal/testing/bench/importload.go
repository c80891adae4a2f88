package bench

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

func (ImportLoad) allowSeveralMachines() {}

// firstOpenLoad is three offices, each with two sets of files that it has never write-opened.
type firstOpenLoad struct {
	*environment
	cluster          *cluster
	documents        map[*office][]*document
	openCount        int    // in each set
	archiveDirectory string // has the files to import
}

func (s ImportLoad) prepare(ctx context.Context, e *environment) (*firstOpenLoad, error) {
	c, err := e.startCluster(ctx, []time.Duration{minRTT, typicalRTT, maxRTT})
	if err != nil {
		return nil, err
	}
	e.addParameter("import", "%d files of 1 kB; links of %s", s.FileCount, formatRate(officeBitsPerSecond))
	l := &firstOpenLoad{e, c, map[*office][]*document{}, s.OpenCount, filepath.Join(e.directory, "archive")}
	// Imported files have no lease holder, and with one in each directory no open takes the lease of another.
	working := &office{mount: filepath.Join(e.directory, "working")}
	for _, o := range c.offices {
		l.documents[o] = e.newDocuments(o.name+"/%[1]d/%[2]d/plan.dwg", 2*s.OpenCount, 4000)
		if err := runForEach(ctx, l.documents[o], treeConcurrency, func(d *document) error { return d.create(working) }); err != nil {
			return nil, err
		}
	}
	return l, errors.Join(s.writeArchive(e.Seed, l.archiveDirectory), c.importTree(ctx, working.mount), c.waitCommitted(ctx),
		l.cacheDocuments(ctx), c.setLinkRate(ctx, officeBitsPerSecond, c.offices...))
}

func (l *firstOpenLoad) cacheDocuments(ctx context.Context) error {
	return runForEach(ctx, l.cluster.offices, len(l.cluster.offices), func(o *office) error { return cacheDocuments(ctx, o, l.documents[o]) })
}

// timeOpens opens the files of set 0 or 1, until ctx ends.
func (l *firstOpenLoad) timeOpens(ctx context.Context, phase string, setIndex int) {
	var opens sync.WaitGroup
	for index := 0; index < l.openCount && sleepUntil(ctx, time.Now().Add(importOpenInterval)) == nil; index++ {
		for _, o := range l.cluster.offices {
			if d := l.documents[o][setIndex*l.openCount+index]; !o.isRemote {
				opens.Go(func() {
					result, err := d.touch(o)
					l.recordOperation(d.path, fmt.Sprintf("open at %s, %s", o.rtt, phase), result.absoluteTime, err)
				})
			}
		}
	}
	opens.Wait()
}

func (s ImportLoad) run(ctx context.Context, e *environment) error {
	load, err := s.prepare(ctx, e)
	if err != nil {
		return err
	}
	c := load.cluster
	load.timeOpens(ctx, "before the import", 0)
	if err := c.group.waitForAll("time the opens before the import"); err != nil {
		return err
	}
	var importTime time.Duration
	traffic, err := c.measureTraffic(ctx, func() error {
		importing, cancel := context.WithCancel(ctx)
		var task errgroup.Group
		task.Go(func() error {
			defer cancel()
			startTime := time.Now()
			err := c.importTree(ctx, load.archiveDirectory)
			importTime = time.Since(startTime)
			return err
		})
		load.timeOpens(importing, "during the import", 1)
		return task.Wait()
	})
	if err != nil {
		return err
	}
	o := c.offices[1]
	if err := errors.Join(c.waitCommitted(ctx), c.setCut(ctx, true, o)); err != nil || o.isRemote {
		return err
	}
	e.addMetric("import rate", float64(s.FileCount)/importTime.Seconds(), "files/s")
	e.addMetric("WAN bytes down per imported file", float64(traffic[o].BytesDown)/float64(s.FileCount), "B")
	listed, err := filepath.Glob(o.getPath("archive/*/*/*.dwg")) // skips the directories that cannot be read
	e.addMetric("imported names listed in an outage", 100*float64(len(listed))/float64(s.FileCount), "%")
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
func (c *cluster) importTree(ctx context.Context, sourceDirectory string) error {
	status, err := c.readMachineStatus(ctx)
	if err != nil {
		return err
	}
	for _, node := range status.Nodes {
		if node.Name == "hub0" && c.group.hasLocalNode(node.Name) {
			_, err = runCommand(ctx, c.executable, "import", sourceDirectory, "--config", node.ConfigPath)
		}
	}
	return errors.Join(err, c.group.waitForAll("import"))
}
