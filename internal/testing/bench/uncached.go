package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"
)

// Uncached reads and edits files that an office at maxRTT has never seen.
type Uncached struct {
	LargeBytes int64
	WriteCount int // of the scattered edit
}

func (u Uncached) run(ctx context.Context, e *environment) error {
	const repeatCount, writeBytes = 5, 4096
	if u.LargeBytes < 4*writeBytes*int64(u.WriteCount) {
		return fmt.Errorf("--size %d: expected at least %d bytes for each of --writes %d", u.LargeBytes, 4*writeBytes, u.WriteCount)
	}
	e.addParameter("office", "%s, %s; a large file of %s", maxRTT, formatRate(officeBitsPerSecond), formatBytes(u.LargeBytes))
	if err := e.checkFreeSpace(6 * u.LargeBytes); err != nil {
		return err
	}
	c, err := e.startCluster(ctx, []time.Duration{nearbyRTT, maxRTT})
	if err != nil {
		return err
	}
	nearby, o := c.offices[0], c.offices[1]
	large := newDocument(e.Seed, "large/model.rvt", u.LargeBytes)
	var drawings []*document
	for _, size := range []int64{1_000_000, 4_000_000, 16_000_000} {
		drawings = append(drawings, e.newDocuments(fmt.Sprintf("drawings/%d-%%[2]d/sheet.dwg", size), 2*repeatCount, size)...)
	}
	if err := errors.Join(e.seedTree(ctx, c, map[*office][]*document{nearby: append(slices.Clip(drawings), large)}),
		c.setLinkRate(ctx, officeBitsPerSecond, o)); err != nil {
		return err
	}
	for index, d := range drawings {
		name, open := "read-only open", d.read
		if index%2 == 1 {
			name, open = "write-open", d.touch
		}
		result, err := open(o)
		e.recordOperation(d.path, fmt.Sprintf("%s%s of %s", prefixWait, name, formatBytes(d.versions[0].getSize())), result.waitTime, err)
	}
	for _, writeCount := range []int{1, u.WriteCount} {
		name, startTime := fmt.Sprintf("%d writes of 4 kB", writeCount), time.Now()
		e.logProgress("%s", name)
		traffic, err := c.measureTraffic(ctx, func() error {
			before, err := os.Stat(nearby.getPath(large.path))
			openTime := time.Now()
			if err := errors.Join(err, large.editWithoutReading(o, writeCount, writeBytes)); err != nil {
				return err
			}
			err = waitForModification(ctx, nearby.getPath(large.path), before.ModTime())
			e.addDuration(name+": open until an office beside the hub sees the commit", time.Since(openTime))
			return errors.Join(err, c.waitCommitted(ctx))
		})
		if err != nil {
			return err
		}
		e.addDuration(name+": open until wait-committed returns", time.Since(startTime))
		e.addMetric(name+": WAN bytes down", float64(traffic[o].BytesDown)/1e6, "MB")
		e.addMetric(name+": WAN bytes up", float64(traffic[o].BytesUp)/1e6, "MB")
	}
	result, err := large.read(nearby)
	if expected := len(large.versions) - 1; err == nil && result.version != expected {
		err = fmt.Errorf("%s has version %d in %s, expected %d", large.path, result.version, nearby.name, expected)
	}
	return err
}

// waitForModification returns once the file at path has a modification time other than previousTime.
func waitForModification(ctx context.Context, path string, previousTime time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	for sleepUntil(ctx, time.Now().Add(5*time.Millisecond)) == nil {
		if info, err := os.Stat(path); err != nil || !info.ModTime().Equal(previousTime) {
			return err
		}
	}
	return ctx.Err()
}

// editWithoutReading overwrites the header and writeCount scattered ranges of the latest version.
func (d *document) editWithoutReading(o *office, writeCount int, writeBytes int64) error {
	version := len(d.versions)
	content := d.versions[version-1].edit(version, int64(writeCount)*writeBytes, writeCount, false, rand.New(rand.NewPCG(uint64(version), 0)))
	d.versions = append(d.versions, content)
	file, err := o.getClient(0).openFile(d.path, os.O_RDWR)
	if err != nil {
		return err
	}
	session := &editSession{document: d, file: file}
	return errors.Join(session.writeInPlace(content, version), file.Close())
}
