package shard

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
	"leasefs/internal/hub/state"
)

// unreachableTimeout is the silence after which a session counts as cut off.
const unreachableTimeout = 3 * time.Second

// leaseSession is an unexpired lease session.
type leaseSession struct {
	holder      lease.Holder
	record      *api.SessionRecord
	timer       lease.Timer
	contactTime time.Duration
	timeout     lease.AdaptiveTimeout // the larger of the office's and the leader's

	openFiles       map[namespace.Key]*api.OpenFile
	openFilesSerial uint64

	recalls        []*contention
	polls          []*call // the WaitRecalls in progress, oldest first
	recallsChanged sched.Cond
}

func (s *leaseSession) isReachable(now time.Duration) bool {
	return now-s.contactTime < unreachableTimeout+s.timeout.Extra()
}

// maxOpenFiles bounds the list of one lease session.
const maxOpenFiles = 1 << 18

// updateOpenFiles ignores changes that it has applied, or that follow a list which it does not have.
func (s *leaseSession) updateOpenFiles(request *api.ShardHeartbeat) {
	if request.HasOpenFiles {
		s.openFiles = map[namespace.Key]*api.OpenFile{}
	} else if s.openFiles == nil || request.OpenFilesSerial != s.openFilesSerial+1 || len(request.OpenFiles)+len(request.ClosedFiles) == 0 {
		return
	}
	s.openFilesSerial = request.OpenFilesSerial
	for _, closed := range request.ClosedFiles {
		delete(s.openFiles, namespace.DecodeKey(closed))
	}
	for _, open := range request.OpenFiles {
		if len(s.openFiles) < maxOpenFiles {
			s.openFiles[namespace.DecodeKey(open.Key)] = open
		}
	}
}

// describeUnreachable returns the refusal for a name that the session got for user.
func (s *leaseSession) describeUnreachable(now time.Duration, key namespace.Key, user *api.User) *api.Refusal {
	refusal := &api.Refusal{User: user, Unreachable: true, AvailableIn: int64(s.timer.ComputeRemainingWait(now))}
	if open := s.openFiles[key]; open != nil {
		refusal.User, refusal.OpenTime = open.User, open.OpenTime
	}
	if refusal.User == nil {
		refusal.User = &api.User{Office: s.holder.Office}
	}
	return refusal
}

func (l *leader) addSessionLocked(record *api.SessionRecord) {
	now := l.Scheduler.Now()
	added := &leaseSession{
		holder: lease.DecodeHolder(record.Holder), record: record, contactTime: now, recallsChanged: l.newCond(),
		timer: lease.NewTimer(now, record.Serial, time.Duration(record.RemainingWait)),
	}
	l.sessions[added.holder], l.sessionList = added, append(l.sessionList, added)
}

func (l *leader) observeSessionLocked(record *api.SessionRecord, regrantWait time.Duration) {
	now, holder := l.Scheduler.Now(), lease.DecodeHolder(record.Holder)
	recordedWait := time.Duration(record.RemainingWait)
	if l.sessions[holder] == nil {
		l.addSessionLocked(record)
	}
	observed := l.sessions[holder]
	observed.record = record
	if holder.SessionID == state.RestoreSessionID { // a new serial has extended the wait
		regrantWait, l.isRestoreWaitOver = recordedWait, false
	} else if regrantWait > 0 {
		observed.contactTime = now
	}
	observed.timer.ObserveRecord(now, record.Serial, recordedWait, regrantWait)
	if recordedWait == 0 {
		l.Logger.Info("lease session expired", "shard", l.Machine.Shard, "office", holder.Office, "session", holder.SessionID)
		delete(l.sessions, holder)
		l.sessionList = slices.DeleteFunc(l.sessionList, func(other *leaseSession) bool { return other == observed })
		observed.recallsChanged.Broadcast()
		l.wakeContentionsLocked(func(namespace.Key) bool { return true })
	}
}

func (l *leader) startCheckpointsLocked(now time.Duration) (checkpoints []*api.SessionCheckpoint) {
	for _, session := range l.sessionList {
		if serial, remainingWait, isDue := session.timer.StartCheckpoint(now); isDue {
			checkpoints = append(checkpoints, &api.SessionCheckpoint{Holder: session.record.Holder, Serial: serial, RemainingWait: int64(remainingWait)})
		}
	}
	return checkpoints
}

// getSessionLocked returns the requester's session if it is unexpired, whatever its generation.
func (c *call) getSessionLocked() (*leaseSession, *api.HubError) {
	if c.isClosed {
		return nil, errRetry
	}
	if err := state.CheckEpoch(c.requester, c.epochs[c.holder.Office]); err != nil {
		return nil, err
	}
	session := c.sessions[c.holder]
	if session == nil {
		return nil, state.CheckSession(nil, 0)
	}
	return session, nil
}

func (c *call) getGenerationLocked(generation uint64) (*leaseSession, *api.HubError) {
	session, err := c.getSessionLocked()
	if err != nil {
		return nil, err
	}
	return session, state.CheckSession(session.record, generation)
}

// confirmErrorLocked returns err once this leader's memory is known to have been current. Without the
// check, a deposed leader would deny the sessions that were opened after it.
func (c *call) confirmErrorLocked(err *api.HubError) *api.HubError {
	sched.RunUnlocked(&c.mutex, func() {
		if confirmErr := c.confirmLeadership(); confirmErr != nil {
			err = confirmErr
		}
	})
	return err
}

func (c *call) openSession(request *api.OpenSessionRequest) (*api.OpenSessionResponse, *api.HubError) {
	if err := c.awaitUnknownOffices(func(view state.View) []string {
		if request.PreviousGeneration == 0 || request.PreviousGeneration >= view.GetRestorePosition() {
			return nil
		}
		return []string{c.holder.Office} // it had a lease session with the lost hub
	}); err != nil {
		return nil, err
	}
	mustResynchronize := false
	if err := c.readState(func(view state.View) { mustResynchronize = view.MustResynchronize(c.holder.Office) }); err != nil {
		return nil, err
	} else if mustResynchronize && c.requester.ControlVersion < api.ControlVersion {
		return nil, state.NewError(api.HubError_UNAVAILABLE, "the hub has been restored, and serves office %q once its filers have the hub's version", c.holder.Office)
	}
	if err := c.registerOffice(); err != nil {
		return nil, err
	}
	mayHaveExpired := request.MayHaveExpired || request.LastRenewalTime != 0 && c.readClock().WallTime-request.LastRenewalTime >= int64(c.LeaseTerm)
	result, err := c.executeCommand(&api.ShardCommand{
		Body: &api.ShardCommand_OpenSession{OpenSession: &api.OpenSessionCommand{
			RegrantWait: int64(c.regrantWait), MayHaveExpired: mayHaveExpired,
			LastRegrantWait: int64(lease.ComputeRegrantWait(min(max(time.Duration(request.LastLeaseTerm), 0), lease.MaxTerm))),
		}},
	})
	if err != nil {
		return nil, err
	}
	response := &api.OpenSessionResponse{
		Generation: result.Sessions[0].Generation, LeaseTerm: int64(c.LeaseTerm), AwaitedOffice: c.getAwaitedOffice(),
		WasExpired: result.WasExpired, HasUnconfirmedFences: result.Sessions[0].HasUnconfirmedFences, Clock: c.readClock(),
	}
	return response, c.readState(func(view state.View) {
		response.Revocations = view.ListRevocations(c.holder, request.RevocationCursor)
		response.RevocationCursor = view.GetSession(c.holder).RevocationCount
		response.FeedPosition, response.RestorePosition = view.GetFeedPosition(), view.GetRestorePosition()
		response.EpochStart = view.GetEpochStart()
		if response.MustResynchronize = view.MustResynchronize(c.holder.Office); request.ListLeases || response.MustResynchronize {
			response.Leases = view.ListGrants(c.holder)
		}
		response.MayReclaim = view.MayReclaim(c.holder, request.PreviousGeneration)
	})
}
