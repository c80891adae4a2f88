package opens

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/workload"
)

// ForeignTree runs chmod -R, rm -r and a restore at MaxRTT, each on a tree whose leases another office holds.
type ForeignTree struct {
	FileCount, DirectoryCount int
}

// generateTree attaches each directory to a random earlier one, and gives the first directories the most files.
func (s ForeignTree) generateTree(seed uint64, root string) (documents []*workload.Document) {
	random, directories := rand.New(rand.NewPCG(seed, 0)), []string{root}
	for index := range s.DirectoryCount - 1 {
		directories = append(directories, fmt.Sprintf("%s/d%d", directories[random.IntN(len(directories))/3], index))
	}
	popularity := rand.NewZipf(random, 1.1, 20, uint64(len(directories)-1))
	for index := range s.FileCount {
		directory := directories[popularity.Uint64()]
		if index < len(directories) {
			directory = directories[index]
		}
		documents = append(documents, workload.NewDocument(seed, fmt.Sprintf("%s/%x-%d.dwg", directory, random.Uint32(), index), 4000))
	}
	return documents
}

// Run implements bench.Scenario.
func (s ForeignTree) Run(ctx context.Context, e *bench.Environment) error {
	e.AddParameter("trees", "%d files in %d directories; holder at %s, user at %s", s.FileCount, s.DirectoryCount, bench.TypicalRTT, bench.MaxRTT)
	c, err := e.StartCluster(ctx, []time.Duration{bench.TypicalRTT, bench.MaxRTT})
	if err != nil {
		return err
	}
	holder, o := c.Offices[0], c.Offices[1]
	changed, removed, overwritten := s.generateTree(e.Seed, "changed"), s.generateTree(e.Seed, "removed"), s.generateTree(e.Seed, "overwritten")
	if err := e.SeedTree(ctx, c, map[*workload.Office][]*workload.Document{holder: slices.Concat(changed, removed, overwritten)}); err != nil {
		return err
	}
	restoreTime := time.Now().Add(time.Second).Truncate(time.Second)
	if err := errors.Join(group.SleepUntil(ctx, restoreTime.Add(time.Second)),
		bench.RunForEach(ctx, overwritten, bench.TreeConcurrency, func(d *workload.Document) error { return os.WriteFile(holder.GetPath(d.Path), make([]byte, 4000), 0) }),
		c.WaitCommitted(ctx), c.SetLinkRate(ctx, bench.OfficeBitsPerSecond, holder, o)); err != nil {
		return err
	}
	for _, step := range []struct {
		name    string
		command []string
	}{
		{"chmod -R", []string{"chmod", "-R", "o-r", o.GetPath("changed")}},
		{"rm -r", []string{"rm", "-r", o.GetPath("removed")}},
		{"restore the removed tree", []string{c.Executable, "restore", o.GetPath("removed"), "--at", restoreTime.Format(time.RFC3339)}},
		{"restore the overwritten tree", []string{c.Executable, "restore", o.GetPath("overwritten"), "--at", restoreTime.Format(time.RFC3339)}},
	} {
		e.LogProgress("%s", step.name)
		startTime := time.Now()
		if _, err := bench.RunCommand(ctx, step.command[0], step.command[1:]...); err != nil {
			return err
		}
		e.AddDuration(step.name, time.Since(startTime))
		if err := c.WaitCommitted(ctx); err != nil {
			return err
		}
		e.AddDuration(step.name+", until committed", time.Since(startTime))
		if _, err := os.Stat(holder.GetPath("removed")); step.name == "rm -r" && !errors.Is(err, fs.ErrNotExist) {
			return errors.New("the other office still has the removed tree")
		}
	}
	for _, d := range changed {
		if info, err := os.Stat(holder.GetPath(d.Path)); err != nil || info.Mode()&0o004 != 0 {
			return errors.Join(fmt.Errorf("%s lacks its new mode in the other office", d.Path), err)
		}
	}
	return bench.CacheDocuments(ctx, holder, slices.Concat(removed, overwritten))
}

// Turns passes one file of 50 kB between offices at different round trips, one open at a time.
type Turns struct {
	OfficeCount, TurnCount int
}

// Run implements bench.Scenario.
func (s Turns) Run(ctx context.Context, e *bench.Environment) error {
	const pause = 2 * time.Second
	e.AddParameter("samples", "time of the open call beyond the round trips of the two offices; %d offices", s.OfficeCount)
	c, err := e.StartCluster(ctx, bench.SpreadRTTs(max(s.OfficeCount, 2)))
	if err != nil {
		return err
	}
	d, index, random := workload.NewDocument(e.Seed, "shared/plan.dwg", workload.MinFileBytes), 0, rand.New(rand.NewPCG(e.Seed, 0))
	if err := errors.Join(e.SeedTree(ctx, c, map[*workload.Office][]*workload.Document{c.Offices[0]: {d}}), c.SetLinkRate(ctx, bench.OfficeBitsPerSecond, c.Offices...)); err != nil {
		return err
	}
	for _, mode := range []struct {
		name  string
		kinds []workload.SaveKind
		pause time.Duration
	}{
		{"directly after a close", nil, 0},
		{"directly after a save in place", []workload.SaveKind{workload.SaveInPlace}, 0},
		{"directly after a save by rename", []workload.SaveKind{workload.SaveInserted}, 0},
		{"2 s after a save", []workload.SaveKind{workload.SaveInserted}, pause},
	} {
		for turn := 0; turn <= s.TurnCount && ctx.Err() == nil; turn++ {
			holder := c.Offices[index]
			index = (index + 1 + random.IntN(len(c.Offices)-1)) % len(c.Offices)
			session, result, err := d.OpenForEditing(c.Offices[index])
			if err != nil {
				return err
			}
			if turn > 0 { // the first open follows the previous mode
				e.AddSamples(mode.name, max(result.OpenTime-holder.Rtt-c.Offices[index].Rtt, 0))
				e.AddSamples(mode.name+", whole open", result.AbsoluteTime)
			}
			for _, kind := range mode.kinds {
				_, err = session.Save(kind, 1, random)
			}
			if err := errors.Join(err, session.Close(), group.SleepUntil(ctx, time.Now().Add(mode.pause))); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}
