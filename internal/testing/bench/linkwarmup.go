package bench

import (
	"context"
	"fmt"
)

// warmUpBytes take four seconds at officeBitsPerSecond.
const warmUpBytes = 25_000_000

// warmUpLinks transfers warmUpBytes each way on each office's link. The tree is seeded at setupBitsPerSecond, so
// the filers would otherwise start the peak with measurements of a link that no office has. The schedule opens
// none of these files.
func (r *peakRun) warmUpLinks(ctx context.Context) error {
	size := min(warmUpBytes, 8*r.MeanBytes)
	r.addParameter("warm-up", "%s each way on each link, in files that the peak does not open", formatBytes(size))
	downloaded := newDocument(r.Seed, "warm-up/download/data.bin", size)
	documents := map[*office][]*document{r.importer: {downloaded}}
	// Each upload has its own directory, because a filer prefetches new files in directories that it has used.
	for _, o := range r.offices {
		documents[o] = []*document{newDocument(r.Seed, fmt.Sprintf("warm-up/upload-%s/data.bin", o.name), size)}
	}
	if err := r.seedTree(ctx, r.cluster, documents); err != nil {
		return err
	}
	// The uploads are deleted before the first read, so that no filer can prefetch them.
	if err := r.runInLocalOffices(ctx, func(o *office) error { return mountClient(o.mount).remove(documents[o][0].path) }); err != nil {
		return err
	}
	if err := r.cluster.waitCommitted(ctx); err != nil {
		return err
	}
	return r.runInLocalOffices(ctx, func(o *office) error {
		_, err := downloaded.readWith(o, mountClient(o.mount))
		return err
	})
}

func (r *peakRun) runInLocalOffices(ctx context.Context, work func(*office) error) error {
	return runForEach(ctx, r.offices, len(r.offices), func(o *office) error {
		if o.isRemote {
			return nil
		}
		return work(o)
	})
}
