package peak

import (
	"context"
	"errors"
	"slices"
	"time"

	"leasefs/internal/dev/devcluster"
	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/report"
	"leasefs/internal/testing/bench/workload"
)

// The values of MorningPeak.Victims.
const (
	VictimFiler  = "filer"
	VictimHub    = "hub"
	VictimRegion = "region"
)

const (
	// For failoverTimeout after a filer is killed, its office's clients retry failed opens, as SMB clients do.
	failoverTimeout = 15 * time.Second
	// A machine that loses power sends no resets, so a victim on a machine of its own is frozen for
	// silentTime before it is killed.
	silentTime = 10 * time.Second
)

// addDisturbance calls disturb at a time in the schedule.
func (r *peakRun) addDisturbance(scheduleTime time.Duration, disturb func(ctx context.Context) error) {
	r.disturbances = append(r.disturbances, func(ctx context.Context) error {
		if err := group.SleepUntil(ctx, r.startTime.Add(scheduleTime)); err != nil {
			return err
		}
		return disturb(ctx)
	})
}

func (r *peakRun) getReconnectionTime() time.Duration { return r.scenario.Duration / 3 }

// prepareReconnection starts the outage of the office with the backlog, if there is one.
func (r *peakRun) prepareReconnection(ctx context.Context) error {
	if r.scenario.Backlog.LeaseCount == 0 {
		return nil
	}
	o := r.cluster.Offices[r.scenario.OfficeCount+1]
	outages, err := r.env.StartOutages(ctx, r.cluster, r.scenario.Backlog, o)
	if err != nil {
		return err
	}
	cutTime := time.Now()
	r.documents = append(r.documents, outages[0].Modified...)
	r.addDisturbance(r.getReconnectionTime(), func(ctx context.Context) error {
		r.env.AddParameter("outage", "%s", time.Since(cutTime).Round(time.Second))
		return r.cluster.SetCut(ctx, false, o)
	})
	return nil
}

func (r *peakRun) prepareDisturbances(ctx context.Context) error {
	if r.scenario.LargeUploadBytes > 0 {
		o := r.offices[1]
		r.env.AddParameter("large uploads", "%d files of %s in %s (%s)", bench.LargeUploadCount, bench.FormatBytes(r.scenario.LargeUploadBytes), o.Name, o.Rtt)
		documents := r.env.NewLargeDocuments(r.scenario.LargeUploadBytes)
		if err := r.env.SeedTree(ctx, r.cluster, map[*workload.Office][]*workload.Document{o: documents}); err != nil {
			return err
		}
		r.documents = append(r.documents, documents...)
		r.addDisturbance(0, func(ctx context.Context) error { return bench.ReplaceDocuments(ctx, o, o.GetClient(0), documents) })
	}
	if r.scenario.Outage <= 0 {
		if err := r.prepareReconnection(ctx); err != nil {
			return err
		}
	}
	for _, victim := range r.scenario.Victims {
		r.env.AddParameter("failure", "a %s, after %s", victim, r.getFailureTime(victim))
		r.addDisturbance(r.getFailureTime(victim), func(ctx context.Context) error {
			if err := r.killVictim(ctx, victim); err != nil || victim != VictimFiler {
				return err
			}
			return r.reconnectHeadUsers(ctx)
		})
	}
	return nil
}

// getFailureTime returns the time in the schedule at which victim fails, or never.
func (r *peakRun) getFailureTime(victim string) time.Duration {
	if index := slices.Index(r.scenario.Victims, victim); index >= 0 {
		return r.scenario.Duration * time.Duration(2+index) / 4
	}
	return group.Never
}

func (r *peakRun) killVictim(ctx context.Context, victim string) error {
	node, isLocal, isSilent := "hub0", r.env.Group.HasLocalNode("hub0"), r.env.Group != nil
	if o := r.offices[0]; victim == VictimFiler {
		if isLocal, isSilent = !o.IsRemote, o.RemoteFilerCount > 0; isLocal {
			statuses, err := r.cluster.ReadStatus(ctx)
			if err != nil {
				return err
			}
			node = statuses[o].Primary
		}
	}
	nodes := []string{node}
	if victim == VictimRegion {
		status, err := r.cluster.ReadMachineStatus(ctx)
		if err != nil {
			return err
		}
		nodes = r.listRegionNodes(status)
	} else if !isLocal {
		return nil
	}
	// A child process would close its copies of the open files, and so wait for the frozen filer.
	sendAction := func(action devcluster.Action) error {
		return bench.RunForEach(ctx, nodes, len(nodes), func(node string) error {
			_, err := devcluster.Send(ctx, r.cluster.Directory, devcluster.Request{Action: action, Target: node})
			return err
		})
	}
	if isSilent || r.scenario.IsFailureSilent {
		if err := errors.Join(sendAction(devcluster.ActionPause), group.SleepUntil(ctx, time.Now().Add(silentTime))); err != nil {
			return err
		}
	}
	return sendAction(devcluster.ActionKill)
}

// isRecovering reports whether victim has failed less than failoverTimeout before a time in the schedule.
func (r *peakRun) isRecovering(victim string, scheduleTime time.Duration) bool {
	elapsed := scheduleTime - r.getFailureTime(victim)
	return elapsed >= 0 && elapsed < failoverTimeout
}

func (r *peakRun) isFailingOver(o *workload.Office, scheduleTime time.Duration) bool {
	return o == r.offices[0] && r.isRecovering(VictimFiler, scheduleTime)
}

// hasClients reports whether o's clients run on this machine at a time in the schedule. They move to the
// standby's machine when the primary's fails.
func (r *peakRun) hasClients(o *workload.Office, scheduleTime time.Duration) bool {
	hasMoved := o == r.offices[0] && o.RemoteFilerCount == 1 && scheduleTime >= r.getFailureTime(VictimFiler)
	return o.IsRemote == hasMoved
}

// openAcrossFailover repeats open while o has no serving filer. The time of the failed attempts counts.
func (r *peakRun) openAcrossFailover(o *workload.Office, open func() (workload.Opening, error)) (workload.Opening, error) {
	for startTime := time.Now(); ; time.Sleep(bench.PollInterval) {
		lostTime := time.Since(startTime)
		result, err := open()
		_, isViolation := errors.AsType[*report.Violation](err)
		isAnswered := err == nil || isViolation || errors.Is(err, workload.ErrInUse) || workload.IsRefusal(err)
		if now := time.Since(r.startTime); isAnswered || !r.isFailingOver(o, now) || !r.hasClients(o, now) {
			result.WaitTime += lostTime
			result.AbsoluteTime += lostTime
			return result, err
		}
	}
}
