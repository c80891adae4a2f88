package peak

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/workload"
)

const firstUID = 20_000

// connectUsers logs each user on to the share, as their computers do before the peak.
func (r *peakRun) connectUsers(ctx context.Context) error {
	var clients []*workload.SMBClient
	for userIndex := range r.scenario.UserCount {
		for _, o := range r.offices {
			if o.SMB != nil && !o.IsRemote {
				clients = append(clients, o.SMB.GetClient(userIndex))
			}
		}
	}
	return bench.RunForEach(ctx, clients, runtime.NumCPU(), func(c *workload.SMBClient) error {
		_, err := c.Connect()
		return err
	})
}

// runAsUser runs a as a user who is drawn uniformly: with that user's SMB connection or file system UID.
func (r *peakRun) runAsUser(a arrival) {
	userIndex := int(a.time % time.Duration(max(1, r.scenario.UserCount)))
	if r.scenario.UserCount > 1 && !r.env.UsesSMB {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		previousUID, _ := unix.SetfsuidRetUid(firstUID + userIndex) // the call reports no errors
		defer func() { _ = unix.Setfsuid(previousUID) }()
	}
	r.runArrival(a, r.offices[a.officeIndex].GetClient(userIndex))
}
