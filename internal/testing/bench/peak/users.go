package peak

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/workload"
)

const (
	firstUID = 20_000
	// After a failover a client tries to log on in each logonRetryInterval, for at most returnTimeout.
	logonRetryInterval = 250 * time.Millisecond
	returnTimeout      = 3 * time.Minute
)

func (p MorningPeak) countUsers(officeIndex int) int {
	if officeIndex == 0 && p.HeadUserCount > 0 {
		return int(p.HeadUserCount)
	}
	return max(1, p.UserCount)
}

// connectUsers logs each user on to the share, as their computers do before the peak.
func (r *peakRun) connectUsers(ctx context.Context) error {
	var clients []*workload.SMBClient
	for userIndex := range r.env.UserCount {
		for officeIndex, o := range r.offices {
			if o.SMB != nil && !o.IsRemote && userIndex < r.scenario.countUsers(officeIndex) {
				clients = append(clients, o.SMB.GetClient(userIndex))
			}
		}
	}
	return bench.RunForEach(ctx, clients, runtime.NumCPU(), func(c *workload.SMBClient) error {
		_, err := c.Connect()
		return err
	})
}

// reconnectHeadUsers reports the time from the failure of the first office's filer until each user has had a request answered.
func (r *peakRun) reconnectHeadUsers(ctx context.Context) error {
	o, userCount, failureTime := r.offices[0], int(r.scenario.HeadUserCount), r.getFailureTime(VictimFiler)
	if o.SMB == nil || !r.hasClients(o, failureTime) {
		return nil
	}
	return bench.RunForIndexes(ctx, userCount, userCount, func(userIndex int) error {
		for {
			_, err := o.GetClient(userIndex).Stat("projects")
			if elapsed := time.Since(r.startTime) - failureTime; err == nil || elapsed > returnTimeout {
				r.env.RecordOperation("reconnect to "+o.Name, "return of a connection after the failover", elapsed, err)
				return nil
			}
			if err := group.SleepUntil(ctx, time.Now().Add(logonRetryInterval)); err != nil {
				return err
			}
		}
	})
}

// runAsUser runs a as a user who is drawn uniformly: with that user's SMB connection or file system UID.
func (r *peakRun) runAsUser(a arrival) {
	userCount := r.scenario.countUsers(a.officeIndex)
	userIndex := int(a.time % time.Duration(userCount))
	if userCount > 1 && !r.env.UsesSMB {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		previousUID, _ := unix.SetfsuidRetUid(firstUID + userIndex) // the call reports no errors
		defer func() { _ = unix.Setfsuid(previousUID) }()
	}
	r.runArrival(a, r.offices[a.officeIndex].GetClient(userIndex))
}
