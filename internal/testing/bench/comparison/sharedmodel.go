package comparison

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/workload"
)

// SharedModel times the work of twelve users in four offices on one workshared model, and the same on a central Samba server.
type SharedModel struct {
	CaseNames  []string
	ModelBytes int64
	RoundCount int
	// Duration and MaxPause apply to the case contended.
	Duration, MaxPause time.Duration
}

// SharedModelCaseNames are the values of SharedModel.CaseNames.
var SharedModelCaseNames = []string{"borrow", "contended", "synchronize"}

const (
	usersPerOffice = 3
	// settleTime lets a synchronization reach the other offices before the next one begins.
	settleTime = 15 * time.Second

	rowLeaseMove       = "lease move of an ordinary file, with its commit"
	rowRemoteBorrow    = "borrow after another office's"
	rowLocalBorrow     = "borrow after the same office's"
	rowContendedBorrow = "borrow, all users at once"
	rowImmediateSync   = "synchronization directly after another office's"
	rowSettledSync     = "synchronization after a pause"
	ordinaryFileName   = "ordinary.txt"
)

var modelRTTs = []time.Duration{bench.MinRTT, 80 * time.Millisecond, 150 * time.Millisecond, bench.MaxRTT}

// Run implements bench.Scenario.
func (s *SharedModel) Run(ctx context.Context, e *bench.Environment) error {
	for _, name := range s.CaseNames {
		if !slices.Contains(SharedModelCaseNames, name) {
			return fmt.Errorf("the case %q is not one of %q", name, SharedModelCaseNames)
		}
	}
	if s.ModelBytes < minModelBytes {
		return fmt.Errorf("the model's size is %d bytes, expected at least %d", s.ModelBytes, minModelBytes)
	}
	e.UsesSMB, e.UserCount = true, usersPerOffice
	e.AddParameter("offices", "%v, %s, %d users each", modelRTTs, bench.FormatRate(bench.OfficeBitsPerSecond), usersPerOffice)
	e.AddParameter("model", "%s; a synchronization changes 5%% in blocks of %s, %d requests at a time",
		bench.FormatBytes(s.ModelBytes), bench.FormatBytes(modelBlockBytes), modelRequestCount)
	c, systems, err := s.startSystems(ctx, e)
	if err != nil {
		return err
	}
	if slices.Contains(s.CaseNames, "borrow") {
		if err := s.measureLeaseMoves(e, c); err != nil {
			return err
		}
	}
	for _, name := range s.CaseNames {
		e.LogProgress("%s", name)
		measure := map[string]func(context.Context, *modelReplay) error{
			"borrow": s.measureBorrows, "contended": s.measureContention, "synchronize": s.measureSynchronizations,
		}[name]
		if err := bench.RunForEach(ctx, systems, len(systems), func(r *modelReplay) error { return measure(ctx, r) }); err != nil {
			return err
		}
	}
	s.reportRatios(e)
	if err := c.WaitCommitted(ctx); err != nil {
		return err
	}
	return errors.Join(systems[0].verifyLog(), systems[1].verifyLog())
}

// startSystems returns leasefs and Samba, with the model in each office's cache and the log open.
func (s *SharedModel) startSystems(ctx context.Context, e *bench.Environment) (*bench.Cluster, []*modelReplay, error) {
	c, err := e.StartCluster(ctx, modelRTTs)
	if err != nil {
		return nil, nil, err
	}
	central, err := startCentralServer(e.NewChild("central"), len(modelRTTs))
	if err != nil {
		return nil, nil, err
	}
	var shares []*workload.SMBServer
	for _, o := range c.Offices {
		shares = append(shares, o.SMB)
	}
	systems := []*modelReplay{newModelReplay(e, "leasefs", s.ModelBytes, shares, false), newModelReplay(e, "samba", s.ModelBytes, central.shares, true)}
	if err := errors.Join(systems[0].createFiles(), systems[1].createFiles(), c.WaitCommitted(ctx)); err != nil {
		return nil, nil, err
	}
	if err := errors.Join(systems[0].joinModel(ctx), systems[1].joinModel(ctx)); err != nil {
		return nil, nil, err
	}
	central.setLinks(modelRTTs, bench.OfficeBitsPerSecond)
	return c, systems, c.SetLinkRate(ctx, bench.OfficeBitsPerSecond, c.Offices...)
}

// listTurns returns office indexes in which each office follows each other one once in a round.
func (s *SharedModel) listTurns() []int {
	return append(slices.Repeat([]int{0, 1, 2, 3, 0, 2, 1, 3, 2, 0, 3, 1}, s.RoundCount), 0)
}

// measureLeaseMoves appends to an ordinary file through the mounts, directly after another office has.
func (s *SharedModel) measureLeaseMoves(e *bench.Environment, c *bench.Cluster) error {
	var expected []byte
	for index, office := range s.listTurns() {
		line, startTime := fmt.Appendf(nil, "%d\n", index), time.Now()
		if err := appendVerified(workload.MountClient(c.Offices[office].Mount), ordinaryFileName, os.O_CREATE, expected, line); err != nil {
			return err
		}
		if expected = append(expected, line...); index > 0 {
			e.AddSamples(rowLeaseMove, time.Since(startTime))
		}
	}
	return nil
}

// measureBorrows leaves no time for a commit between two offices' borrows.
func (s *SharedModel) measureBorrows(_ context.Context, r *modelReplay) error {
	for index, office := range s.listTurns() {
		for userIndex, row := range []string{rowRemoteBorrow, rowLocalBorrow} {
			if index == 0 {
				row = ""
			}
			user := r.users[office*usersPerOffice+userIndex]
			if err := user.runOperation(row, user.borrow); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *SharedModel) measureContention(ctx context.Context, r *modelReplay) error {
	deadline := time.Now().Add(s.Duration)
	return bench.RunForEach(ctx, r.users, len(r.users), func(user *modelUser) (err error) {
		for random := rand.New(rand.NewPCG(r.env.Seed, uint64(user.index))); err == nil; err = user.runOperation(rowContendedBorrow, user.borrow) {
			startTime := time.Now().Add(time.Duration(random.Float64() * float64(s.MaxPause)))
			if startTime.After(deadline) {
				return nil
			}
			if err := group.SleepUntil(ctx, startTime); err != nil {
				return err
			}
		}
		return err
	})
}

// measureSynchronizations has one user in each office, who loads the other three's changes each time. The first round has fewer, and is not timed.
func (s *SharedModel) measureSynchronizations(ctx context.Context, r *modelReplay) error {
	for _, row := range []string{"", rowImmediateSync, rowSettledSync} {
		for office := range modelRTTs {
			if row == rowSettledSync {
				if err := group.SleepUntil(ctx, time.Now().Add(settleTime)); err != nil {
					return err
				}
			}
			user := r.users[office*usersPerOffice]
			if err := user.runOperation(row, user.synchronize); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *SharedModel) reportRatios(e *bench.Environment) {
	addRatio := func(name, numerator, denominator string, percent float64, note string) {
		if divisor := e.ComputeSeriesPercentile(denominator, percent); divisor > 0 {
			e.AddMetric(name, float64(e.ComputeSeriesPercentile(numerator, percent))/float64(divisor), "x", note)
		}
	}
	addRatio(rowRemoteBorrow+" over a lease move, p99", rowRemoteBorrow+": leasefs", rowLeaseMove, 99, "target at most 1.25")
	for _, row := range []string{rowImmediateSync, rowSettledSync} {
		addRatio(row+": samba over leasefs, p50", row+": samba", row+": leasefs", 50, "target at least 3")
	}
}
