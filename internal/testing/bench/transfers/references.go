package transfers

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/report"
	"leasefs/internal/testing/bench/workload"
)

// References opens a document and then its references, one after another and in a new random order each time,
// in offices at MaxRTT that have cached none of them. The references lie among decoys of the same type and sizes.
type References struct {
	ReferenceCount, DecoyCount, DirectoryCount int
	MeanBytes                                  int64
	ParseTime                                  time.Duration // between two opens
	HolderRTT                                  time.Duration // of the office that has written the files
	IsCached                                   bool          // the offices have read all files before
}

// Run implements bench.Scenario.
func (r References) Run(ctx context.Context, e *bench.Environment) error {
	e.AddParameter("offices", "%s, %s", bench.MaxRTT, bench.FormatRate(bench.OfficeBitsPerSecond))
	e.AddParameter("files", "%d references and %d decoys of %s on average in %d directories; %s between two opens",
		r.ReferenceCount, r.DecoyCount, bench.FormatBytes(r.MeanBytes), r.DirectoryCount, r.ParseTime)
	c, err := e.StartCluster(ctx, []time.Duration{r.HolderRTT, bench.MaxRTT, bench.MaxRTT})
	if err != nil {
		return err
	}
	random := rand.New(rand.NewPCG(e.Seed, 0))
	drawing, assembly := r.planProject(e, "drawing", random), r.planProject(e, "assembly", random)
	if err := errors.Join(e.SeedTree(ctx, c, map[*workload.Office][]*workload.Document{c.Offices[0]: slices.Concat(drawing, assembly)}),
		c.SetLinkRate(ctx, bench.OfficeBitsPerSecond, c.Offices[1:]...)); err != nil {
		return err
	}
	if r.IsCached {
		if err := errors.Join(bench.CacheDocuments(ctx, c.Offices[1], assembly), bench.CacheDocuments(ctx, c.Offices[2], assembly)); err != nil {
			return err
		}
		drawing = nil
	}
	if err := group.SleepUntil(ctx, time.Now().Add(bench.WarmUpTime)); err != nil { // the files then count as unused
		return err
	}
	for projectIndex, project := range [][]*workload.Document{drawing, assembly} {
		for officeIndex, o := range c.Offices[1:] {
			if project == nil {
				continue
			}
			opened := project[:1+r.ReferenceCount]
			random.Shuffle(r.ReferenceCount, func(a, b int) { opened[1+a], opened[1+b] = opened[1+b], opened[1+a] })
			name := []string{"read-only", "write-open"}[projectIndex] + ", " + []string{"first office", "second office"}[officeIndex]
			if err := r.measureOpens(ctx, e, c, o, name, opened, projectIndex == 1); err != nil {
				return err
			}
		}
	}
	return nil
}

// planProject returns the document, its references and the decoys, in that order.
func (r References) planProject(e *bench.Environment, name string, random *rand.Rand) []*workload.Document {
	documents := []*workload.Document{workload.NewDocument(e.Seed, name+"/sheets/main.dwg", r.MeanBytes)}
	for _, number := range random.Perm(r.ReferenceCount + r.DecoyCount) {
		path := fmt.Sprintf("%s/discipline%d/current/part%d.dwg", name, number%r.DirectoryCount, number)
		documents = append(documents, workload.NewDocument(e.Seed, path, r.MeanBytes/2+random.Int64N(r.MeanBytes+1)))
	}
	return documents
}

func (r References) measureOpens(ctx context.Context, e *bench.Environment, c *bench.Cluster, o *workload.Office, name string, opened []*workload.Document, isWrite bool) error {
	e.LogProgress("%s", name)
	if _, err := o.GetClient(0).Stat(opened[0].Path); err != nil { // connects
		return err
	}
	var neededBytes int64
	var elapsed time.Duration
	traffic, err := c.MeasureTraffic(ctx, func() error {
		var sessions []*workload.EditSession
		startTime := time.Now()
		for _, d := range opened {
			var session *workload.EditSession
			var result workload.Opening
			var err error
			if !isWrite {
				result, err = d.Read(o)
			} else if session, result, err = d.OpenForEditing(o); err == nil {
				sessions = append(sessions, session)
			}
			e.RecordOperation(d.Path, name+", each file", result.AbsoluteTime, err)
			if neededBytes += result.FileBytes; group.SleepUntil(ctx, time.Now().Add(r.ParseTime)) != nil {
				break
			}
		}
		elapsed = time.Since(startTime)
		for _, session := range sessions {
			e.RecordError(session.Path, session.Close())
		}
		return group.SleepUntil(ctx, time.Now().Add(bench.QuietTime)) // counts the fetches that outlast the opens
	})
	if err != nil {
		return err
	}
	floor := max(o.ComputeLinkTime(neededBytes), time.Duration(len(opened))*r.ParseTime)
	e.AddDuration(name, elapsed, fmt.Sprintf("%.2f times the floor", elapsed.Seconds()/floor.Seconds()), report.FormatFloor(floor))
	e.AddMetric(name+": wasted WAN bytes down", float64(traffic[o].BytesDown-neededBytes)/1e6, "MB",
		"unused prefetch and protocol overhead", "the opens needed "+bench.FormatBytes(neededBytes))
	return nil
}
