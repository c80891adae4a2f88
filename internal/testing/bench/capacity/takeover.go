package capacity

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"time"

	"leasefs/internal/dev/devcluster"
	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/workload"
)

// Takeover measures how long an office at TypicalRTT cannot edit its leased files after its primary has failed.
type Takeover struct {
	LeaseCount, RoundCount int
}

// Run implements bench.Scenario.
func (s Takeover) Run(ctx context.Context, e *bench.Environment) error {
	c, err := e.StartCluster(ctx, []time.Duration{bench.TypicalRTT})
	if err != nil {
		return err
	}
	e.AddParameter("office", "%d leases, %s, %s", s.LeaseCount, bench.TypicalRTT, bench.FormatRate(bench.OfficeBitsPerSecond))
	o, documents := c.Offices[0], e.NewDocuments("probes/%[2]d/plan.dwg", 2*s.RoundCount, workload.MinFileBytes)
	if err := errors.Join(IdleLeases{LeaseCount: s.LeaseCount}.createDrawings(ctx, e, c), e.SeedTree(ctx, c, map[*workload.Office][]*workload.Document{o: documents}),
		c.SetLinkRate(ctx, bench.OfficeBitsPerSecond, o)); err != nil {
		return err
	}
	for index, d := range documents {
		if err := measureTakeover(ctx, e, c, d, []devcluster.Action{devcluster.ActionKill, devcluster.ActionPause}[index%2]); err != nil {
			return err
		}
	}
	return e.CheckSaves(ctx, c, o, documents)
}

// measureTakeover applies action to the primary, edits d, and starts that machine again.
func measureTakeover(ctx context.Context, e *bench.Environment, c *bench.Cluster, d *workload.Document, action devcluster.Action) error {
	const idleTime, retryInterval = 5 * time.Second, 5 * time.Millisecond
	o := c.Offices[0]
	if _, err := d.Edit(o, workload.SaveInPlace); err != nil {
		return err
	}
	statuses, err := c.ReadStatus(ctx)
	if err := errors.Join(err, c.WaitCommitted(ctx), group.SleepUntil(ctx, time.Now().Add(idleTime))); err != nil {
		return err
	}
	// The standby is addressed directly, since the move of a virtual IP address is not measured.
	standby := &workload.Office{Name: o.Name, Mount: filepath.Join(c.Directory, "mounts", statuses[o].Standby)}
	failureTime := time.Now()
	if _, err := devcluster.Send(ctx, c.Directory, devcluster.Request{Action: action, Target: statuses[o].Primary, NoWait: true}); err != nil {
		return err
	}
	session, _, err := d.OpenForEditing(standby)
	for ; err != nil; session, _, err = d.OpenForEditing(standby) {
		if time.Since(failureTime) > time.Minute || group.SleepUntil(ctx, time.Now().Add(retryInterval)) != nil {
			return fmt.Errorf("no write-open has succeeded after %s of the primary: %w", action, err)
		}
	}
	e.AddSamples(fmt.Sprintf("%s to a write-open", action), time.Since(failureTime))
	_, err = session.Save(workload.SaveInPlace, 1, rand.New(rand.NewPCG(e.Seed, 0)))
	e.AddSamples(fmt.Sprintf("%s to a save", action), time.Since(failureTime))
	if err := errors.Join(err, session.Close()); err != nil {
		return err
	}
	if action == devcluster.ActionPause {
		err = c.RunDev(ctx, "kill", statuses[o].Primary)
	}
	return errors.Join(err, c.RunDev(ctx, "start", statuses[o].Primary))
}
