package peak

import (
	"context"
	"fmt"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/workload"
)

// warmUpBytes take four seconds at OfficeBitsPerSecond.
const warmUpBytes = 25_000_000

// warmUpLinks transfers warmUpBytes each way on each office's link. The tree is seeded at SetupBitsPerSecond, so
// the filers would otherwise start the peak with measurements of a link that no office has. The schedule opens
// none of these files.
func (r *peakRun) warmUpLinks(ctx context.Context) error {
	size := min(warmUpBytes, 8*r.scenario.MeanBytes)
	r.env.AddParameter("warm-up", "%s each way on each link, in files that the peak does not open", bench.FormatBytes(size))
	downloaded := workload.NewDocument(r.env.Seed, "warm-up/download/data.bin", size)
	documents := map[*workload.Office][]*workload.Document{r.importers[0]: {downloaded}}
	// Each upload has its own directory, because a filer prefetches new files in directories that it has used.
	for _, o := range r.offices {
		documents[o] = []*workload.Document{workload.NewDocument(r.env.Seed, fmt.Sprintf("warm-up/upload-%s/data.bin", o.Name), size)}
	}
	if err := r.env.SeedTree(ctx, r.cluster, documents); err != nil {
		return err
	}
	// The uploads are deleted before the first read, so that no filer can prefetch them.
	if err := r.runInLocalOffices(ctx, func(o *workload.Office) error { return workload.MountClient(o.Mount).Remove(documents[o][0].Path) }); err != nil {
		return err
	}
	if err := r.cluster.WaitCommitted(ctx); err != nil {
		return err
	}
	return r.runInLocalOffices(ctx, func(o *workload.Office) error {
		_, err := downloaded.ReadWith(o, workload.MountClient(o.Mount))
		return err
	})
}

func (r *peakRun) runInLocalOffices(ctx context.Context, work func(*workload.Office) error) error {
	return bench.RunForEach(ctx, r.offices, len(r.offices), func(o *workload.Office) error {
		if o.IsRemote {
			return nil
		}
		return work(o)
	})
}
