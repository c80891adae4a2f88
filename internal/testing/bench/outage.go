package bench

import (
	"context"
	"fmt"
	"slices"

	"leasefs/internal/testing/bench/workload"
)

// Backlog is what an office brings back from an outage.
type Backlog struct {
	LeaseCount    int // including those of the modified files
	ModifiedCount int
}

// Outage is the state of a cut-off office.
type Outage struct {
	Office               *workload.Office
	Modified, Unmodified []*workload.Document
}

// StartOutages gives each office its leases, cuts its link, and modifies its files.
func (e *Environment) StartOutages(ctx context.Context, c *Cluster, backlog Backlog, offices ...*workload.Office) ([]Outage, error) {
	if backlog.ModifiedCount >= backlog.LeaseCount {
		return nil, fmt.Errorf("--modified %d is not below --leases %d", backlog.ModifiedCount, backlog.LeaseCount)
	}
	e.AddParameter("backlog", "%d offices, each with %d leases and %d modified files of %s",
		len(offices), backlog.LeaseCount, backlog.ModifiedCount, FormatBytes(ModifiedFileBytes))
	var outages []Outage
	documents := map[*workload.Office][]*workload.Document{}
	for _, o := range offices {
		modified := e.NewDocuments("backlog/"+o.Name+"/modified/%d/%d.dwg", backlog.ModifiedCount, LeasedFileBytes)
		for _, d := range modified {
			d.ReplacementBytes = ModifiedFileBytes
		}
		unmodified := e.NewDocuments("backlog/"+o.Name+"/unmodified/%d/%d.dwg", backlog.LeaseCount-backlog.ModifiedCount, LeasedFileBytes)
		outages, documents[o] = append(outages, Outage{o, modified, unmodified}), slices.Concat(modified, unmodified)
	}
	if err := e.SeedTree(ctx, c, documents); err != nil {
		return nil, err
	}
	if err := c.SetLinkRate(ctx, OfficeBitsPerSecond, offices...); err != nil {
		return nil, err
	}
	if err := c.SetCut(ctx, true, offices...); err != nil {
		return nil, err
	}
	e.LogProgress("saving during the outage")
	return outages, RunForEach(ctx, outages, len(outages), func(u Outage) error {
		return ReplaceDocuments(ctx, u.Office, workload.MountClient(u.Office.Mount), u.Modified) // these saves are not timed
	})
}

// ModifiedFileBytes is the size of a file that is saved during an outage.
const ModifiedFileBytes = 100_000

// LeasedFileBytes is the size of a file of which only the lease matters.
const LeasedFileBytes = 1000
