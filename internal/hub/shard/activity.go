package shard

import (
	"time"

	"leasefs/api"
	"leasefs/internal/hub/state"
)

// officeActivityTerm is how long an office counts as active after it has requested a lease or a commit.
const officeActivityTerm = 30 * time.Second

// trackOfficeActivity records an office's request. For a request of an import it reports whether an office is active.
func (l *leader) trackOfficeActivity(c *call, request *api.HubRequest) (hasActiveOffice bool) {
	now := c.Scheduler.Now()
	if c.holder.Office == state.ImportOffice {
		return int64(now) < l.officeActiveUntil.Load()
	}
	if request.GetAcquire() != nil || request.GetCommit() != nil {
		l.officeActiveUntil.Store(int64(now + officeActivityTerm))
	}
	return false
}
