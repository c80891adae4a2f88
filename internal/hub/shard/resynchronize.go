package shard

// After a restore, a shard waits for each office to reclaim its leases.

import (
	"cmp"

	"leasefs/api"
	"leasefs/internal/hub/state"
)

// listRestoreSessionsLocked returns the sessions that a restored shard waits for before it grants anything.
func (s *sessionTable) listRestoreSessionsLocked() (awaited []*leaseSession) {
	if !s.isRestoreWaitOver {
		for _, session := range s.ordered {
			if session.holder.SessionID == state.RestoreSessionID {
				awaited = append(awaited, session)
			}
		}
		s.isRestoreWaitOver = awaited == nil
	}
	return awaited
}

// getAwaitedOfficeLocked returns "" once the wait has ended.
func (s *sessionTable) getAwaitedOfficeLocked() string {
	awaited := s.listRestoreSessionsLocked()
	if awaited == nil {
		return ""
	}
	return awaited[0].holder.Office
}

func (s *sessionTable) getAwaitedOffice() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getAwaitedOfficeLocked()
}

func (s *sessionTable) checkNoOfficeIsAwaited() *api.HubError {
	if office := s.getAwaitedOffice(); office != "" {
		return state.NewError(api.HubError_UNAVAILABLE, "the hub has been restored and waits for office %q", office)
	}
	return nil
}

// checkRestoreWait refuses the requests whose outcome depends on leases that the shard may still lack.
func (s *sessionTable) checkRestoreWait(c *call, forwarded *api.ForwardRequest) *api.HubError {
	if !s.hasUnsynchronizedOffice {
		return nil
	}
	request := forwarded.GetRequest()
	commit := cmp.Or(request.GetCommit(), forwarded.GetCommit().GetRequest())
	if commit.GetIsStaged() || forwarded.GetPrepare().GetCommit().GetIsStaged() { // its office may never return
		return s.checkNoOfficeIsAwaited()
	}
	isChange := commit != nil || request.GetDecideSave() != nil || request.GetAcquire() != nil || request.GetRemoveDirectory() != nil ||
		request.GetMoveDirectory() != nil || forwarded.GetPrepare() != nil || forwarded.GetFindHeldDirectories() != nil
	// An office keeps its catalog until it can edit again. An export must not precede the commits that the lost hub left unanswered.
	isRead := (request.GetLookup() != nil || request.GetList() != nil || request.GetWatch() != nil) && c.holder.Office != ""
	if !isChange && !isRead {
		return nil
	}
	mustResynchronize := false
	if err := c.readState(func(view state.View) { mustResynchronize = view.Offices().MustResynchronize(c.holder.Office) }); err != nil {
		return err
	}
	if mustResynchronize {
		return state.NewError(api.HubError_UNAVAILABLE, "the hub has been restored, and office %q has yet to reconcile its leases", c.holder.Office)
	}
	return s.checkNoOfficeIsAwaited()
}
