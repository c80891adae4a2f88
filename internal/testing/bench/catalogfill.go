package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// CatalogFill times the opens of ImportLoad with complete catalogs, and again while all offices fill those of new
// filers. It then times opens in directories that the fill has not reached.
type CatalogFill ImportLoad

// unlistedOpenCount files are opened, each in a directory of its own.
const unlistedOpenCount = 20

func (s CatalogFill) run(ctx context.Context, e *environment) error {
	load, err := ImportLoad(s).prepare(ctx, e)
	if err != nil {
		return err
	}
	c := load.cluster
	load.timeOpens(ctx, "before the fill", 0)
	runOnFilers := func(command string) error {
		return runForEach(ctx, c.offices, len(c.offices), func(o *office) error {
			return runForEach(ctx, []string{"-a", "-b"}, 2, func(suffix string) error { return c.runDev(ctx, command, o.name+suffix) })
		})
	}
	e.logProgress("importing the tree while the filers are stopped")
	if err := errors.Join(runOnFilers("wipe"), c.importTree(ctx, load.archiveDirectory), runOnFilers("start"),
		c.waitCommitted(ctx), load.cacheDocuments(ctx)); err != nil {
		return err
	}
	startTime := time.Now()
	traffic, err := c.measureTraffic(ctx, func() error { load.timeOpens(ctx, "during the fill", 1); return nil })
	if err != nil {
		return err
	}
	for _, o := range c.offices {
		e.addMetric(fmt.Sprintf("downlink at %s during the fill", o.rtt), float64(traffic[o].BytesDown)*8/megabit/time.Since(startTime).Seconds(), "Mbit/s")
	}
	if err := errors.Join(runForEach(ctx, c.offices, len(c.offices), func(o *office) error { return s.timeUnlistedOpens(e, c, o) }),
		c.setCut(ctx, true, c.offices...)); err != nil {
		return err
	}
	for _, o := range c.offices {
		listed, _ := filepath.Glob(o.getPath("archive/*/*/*.dwg")) // the pattern is valid
		e.addMetric(fmt.Sprintf("names in the catalog at %s afterwards", o.rtt), 100*float64(len(listed))/float64(s.FileCount), "%")
	}
	return nil
}

func (s CatalogFill) timeUnlistedOpens(e *environment, c *cluster, o *office) error {
	for index := range unlistedOpenCount * len(c.offices) {
		// The fill is in the order of names, in which the directories from 90 to 99 are last.
		fileIndex := min(s.FileCount, 100*importSubdirectoryCount*importFilesPerDirectory) - 1 - index*9*importFilesPerDirectory
		if fileIndex < 0 || c.offices[index%len(c.offices)] != o {
			continue
		}
		startTime := time.Now()
		file, err := os.OpenFile(o.getPath(formatArchivePath(fileIndex)), os.O_RDWR, 0)
		if err != nil {
			return err
		}
		e.addSamples(fmt.Sprintf("open at %s, ahead of the fill", o.rtt), time.Since(startTime))
		if err := file.Close(); err != nil {
			return err
		}
	}
	return nil
}
