package state

import (
	"time"

	"leasefs/api"
	"leasefs/internal/core/lease"
)

// maxActiveSessions limits the unexpired sessions of one office, which occupy the leader's memory.
const maxActiveSessions = 256

// CheckEpoch returns an error unless requester presents the installed epoch of its office.
func CheckEpoch(requester *api.Requester, installed uint64) *api.HubError {
	if requester.GetEpoch() == 0 || requester.GetEpoch() != installed {
		return NewError(api.HubError_STALE_EPOCH, "office %q presents epoch %d, but %d is installed",
			requester.GetOffice(), requester.GetEpoch(), installed)
	}
	return nil
}

// CheckSession returns an error unless session is unexpired and in generation. session may be nil.
func CheckSession(session *api.SessionRecord, generation uint64) *api.HubError {
	if session.GetRemainingWait() == 0 {
		return NewError(api.HubError_SESSION_INACTIVE, "the lease session is unknown or has expired")
	}
	if session.Generation != generation {
		return NewError(api.HubError_SESSION_INACTIVE, "the lease session is in generation %d, not %d", session.Generation, generation)
	}
	return nil
}

func (c *change) checkEpoch() *api.HubError {
	return CheckEpoch(c.requester, c.GetEpoch(c.holder.Office))
}

func (c *change) getActiveSession(generation uint64) (*api.SessionRecord, *api.HubError) {
	if err := c.checkEpoch(); err != nil {
		return nil, err
	}
	session := c.GetSession(c.holder)
	return session, CheckSession(session, generation)
}

// sessionTable writes the records of lease sessions and offices.
type sessionTable struct {
	*change
	leases *leaseTable
}

func (t *sessionTable) openSession(command *api.OpenSessionCommand) *api.HubError {
	if err := CheckEpoch(t.requester, max(t.GetEpoch(t.holder.Office), t.requester.Epoch)); err != nil {
		return err
	}
	session := t.GetSession(t.holder)
	if session.GetRemainingWait() == 0 && t.countActiveSessions() >= maxActiveSessions {
		return NewError(api.HubError_UNAVAILABLE, "office %q already has %d unexpired lease sessions", t.holder.Office, maxActiveSessions)
	}
	t.result.WasExpired = session.GetRemainingWait() == 0
	if session == nil {
		session = &api.SessionRecord{Holder: t.holder.Encode()}
	}
	t.putRecord(joinParts(prefixOffice, t.holder.Office), &api.OfficeRecord{Epoch: t.requester.Epoch})
	session.Generation = max(session.Generation, t.shard.RestoreFence) + 1 // the archive can lack the whole session
	t.confirmFences(session, command.MayHaveExpired)
	t.recordRenewal(session, command.RegrantWait)
	t.extendRestoreWait(command.LastRegrantWait)
	return nil
}

func (t *sessionTable) countActiveSessions() (count int) {
	prefix := joinParts(prefixSession, t.holder.Office)
	scanRecords(t.View, prefix, prefix, func(_ string, session *api.SessionRecord) bool {
		if session.RemainingWait > 0 {
			count++
		}
		return true
	})
	return count
}

func (t *sessionTable) renewSession(command *api.RenewCommand) *api.HubError {
	session, err := t.getActiveSession(command.Generation)
	if err == nil {
		t.recordRenewal(session, command.RegrantWait)
	}
	return err
}

func (t *sessionTable) recordRenewal(session *api.SessionRecord, regrantWait int64) {
	session.Serial++
	session.RemainingWait = max(session.RemainingWait, regrantWait)
	t.result.RegrantWait = time.Duration(regrantWait)
	t.putSession(session)
}

func (t *sessionTable) checkpointSessions(command *api.CheckpointCommand) {
	for _, checkpoint := range command.Sessions {
		session := t.GetSession(lease.DecodeHolder(checkpoint.Holder))
		if session.GetSerial() == checkpoint.Serial && checkpoint.RemainingWait < session.GetRemainingWait() {
			session.RemainingWait = checkpoint.RemainingWait
			t.putSession(session)
		}
	}
}

func (t *sessionTable) putSession(session *api.SessionRecord) {
	t.putRecord(joinHolder(prefixSession, lease.DecodeHolder(session.Holder)), session)
	t.result.Sessions = append(t.result.Sessions, session)
}
