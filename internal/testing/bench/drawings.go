package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"
)

// Drawings times saves by rename and cached reads of files of several MB, one at a time. The same client code on the
// plain disk gives their floor, which includes the generation and verification of the contents.
type Drawings struct {
	FileBytes int64
	FileCount int
	Pause     time.Duration // after each commit
}

func (s Drawings) run(ctx context.Context, e *environment) error {
	e.addParameter("files", "%d of %s, 1%% changed by each save; a pause of %s after its commit", s.FileCount, formatBytes(s.FileBytes), s.Pause)
	totalBytes := int64(s.FileCount) * s.FileBytes
	if err := e.checkFreeSpace(5 * totalBytes); err != nil {
		return err
	}
	c, err := e.startCluster(ctx, []time.Duration{nearbyRTT, nearbyRTT})
	if err != nil {
		return err
	}
	o, documents := c.offices[1], e.newDocuments("drawings/%d/%d.dwg", s.FileCount, s.FileBytes)
	if err := e.seedTree(ctx, c, map[*office][]*document{o: documents}); err != nil {
		return err
	}
	for _, phase := range []struct {
		name    string
		measure func(*document) (time.Duration, error)
	}{
		{"save", func(d *document) (time.Duration, error) {
			saveTime, err := d.edit(o, saveInserted)
			return saveTime, errors.Join(err, c.waitCommitted(ctx), sleepUntil(ctx, time.Now().Add(s.Pause)))
		}},
		{"write-open and read", func(d *document) (time.Duration, error) {
			result, err := d.touch(o)
			return result.absoluteTime, err
		}},
		{"read-only open and read", func(d *document) (time.Duration, error) {
			result, err := d.read(o)
			return result.absoluteTime, err
		}},
	} {
		e.logProgress("running each %s", phase.name)
		used, err := c.measureUsage(ctx, func() error {
			for _, d := range documents {
				elapsed, err := phase.measure(d)
				e.recordOperation(d.path, phase.name, elapsed, err)
			}
			return ctx.Err()
		})
		if err != nil {
			return err
		}
		for _, role := range []string{rolePrimary, roleStandby} {
			seconds := computeDistribution(used.selectProcesses(role), func(p processUsage) float64 { return p.CPUSeconds }).maximum
			e.addMetric(fmt.Sprintf("%s: %s CPU", phase.name, role), 1e9*seconds/float64(totalBytes), "ms/MB")
		}
	}
	for _, d := range documents {
		if err := e.measurePlainDisk(ctx, d); err != nil {
			return err
		}
	}
	return e.checkSaves(ctx, c, c.offices[0], documents)
}

func (e *environment) measurePlainDisk(ctx context.Context, d *document) error {
	writeTime, err := measureTwoCopies(ctx, e.directory, d, d.versions[0].getSize())
	disk := mountClient(e.directory)
	if err := errors.Join(err, d.writeFile(disk, "copy", d.versions[0], true)); err != nil {
		return err
	}
	startTime := time.Now()
	file, err := disk.openFile("copy", os.O_RDONLY)
	if err != nil {
		return err
	}
	_, err = d.generator.verify(file, d.getVersions)
	e.addSamples("plain disk: read", time.Since(startTime))
	e.addSamples("plain disk: two fsynced copies", writeTime)
	return errors.Join(err, file.Close(), disk.remove("copy"))
}
