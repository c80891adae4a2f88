package shard

import (
	"iter"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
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

	abandonedCount uint64 // the highest api.AcquireRequest.abandoned_count of this generation

	openFiles       map[namespace.Key]*api.OpenFile
	openFilesSerial uint64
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

// sessionTable has the unexpired lease sessions and the epoch of each office.
type sessionTable struct {
	*term
	hasUnsynchronizedOffice bool // at the start of the term

	epochs            map[string]uint64 // by office
	byHolder          map[lease.Holder]*leaseSession
	ordered           []*leaseSession // the same sessions, in a reproducible order
	isRestoreWaitOver bool
}

func newSessionTable(t *term, view state.View) *sessionTable {
	s := &sessionTable{term: t, epochs: map[string]uint64{}, byHolder: map[lease.Holder]*leaseSession{}}
	for _, record := range view.ListSessions() {
		s.epochs[record.Holder.Office] = view.GetEpoch(record.Holder.Office)
		s.hasUnsynchronizedOffice = s.hasUnsynchronizedOffice || record.Holder.LeaseSessionId == state.RestoreSessionID
		if record.RemainingWait > 0 {
			s.addSessionLocked(record)
		}
	}
	return s
}

func (s *sessionTable) getEpochLocked(office string) uint64 { return s.epochs[office] }

// findSessionLocked returns nil if holder has no unexpired session.
func (s *sessionTable) findSessionLocked(holder lease.Holder) *leaseSession {
	return s.byHolder[holder]
}

// iterateSessionsLocked has a reproducible order.
func (s *sessionTable) iterateSessionsLocked() iter.Seq[*leaseSession] {
	return slices.Values(s.ordered)
}

func (s *sessionTable) addSessionLocked(record *api.SessionRecord) {
	now := s.Scheduler.Now()
	added := &leaseSession{
		holder: lease.DecodeHolder(record.Holder), record: record, contactTime: now,
		timer: lease.NewTimer(now, record.Serial, time.Duration(record.RemainingWait)),
	}
	s.byHolder[added.holder], s.ordered = added, append(s.ordered, added)
}

// observeResultLocked returns the sessions that result has expired.
func (s *sessionTable) observeResultLocked(result *state.Result) (expired []lease.Holder) {
	if result.RegrantWait > 0 {
		s.epochs[result.Requester.Office] = result.Requester.Epoch
	}
	for _, record := range result.Sessions {
		if s.observeRecordLocked(record, result.RegrantWait); record.RemainingWait == 0 {
			expired = append(expired, lease.DecodeHolder(record.Holder))
		}
	}
	return expired
}

func (s *sessionTable) observeRecordLocked(record *api.SessionRecord, regrantWait time.Duration) {
	now, holder := s.Scheduler.Now(), lease.DecodeHolder(record.Holder)
	recordedWait := time.Duration(record.RemainingWait)
	if s.byHolder[holder] == nil {
		s.addSessionLocked(record)
	}
	observed := s.byHolder[holder]
	if record.Generation != observed.record.Generation {
		observed.abandonedCount = 0
	}
	observed.record = record
	if holder.SessionID == state.RestoreSessionID { // a new serial has extended the wait
		regrantWait, s.isRestoreWaitOver = recordedWait, false
	} else if regrantWait > 0 {
		observed.contactTime = now
	}
	observed.timer.ObserveRecord(now, record.Serial, recordedWait, regrantWait)
	if recordedWait == 0 {
		s.Logger.Info("lease session expired", "shard", s.Machine.Shard, "office", holder.Office, "session", holder.SessionID)
		delete(s.byHolder, holder)
		s.ordered = slices.DeleteFunc(s.ordered, func(other *leaseSession) bool { return other == observed })
	}
}

func (s *sessionTable) startCheckpointsLocked(now time.Duration) (checkpoints []*api.SessionCheckpoint) {
	for _, session := range s.ordered {
		if serial, remainingWait, isDue := session.timer.StartCheckpoint(now); isDue {
			checkpoints = append(checkpoints, &api.SessionCheckpoint{Holder: session.record.Holder, Serial: serial, RemainingWait: int64(remainingWait)})
		}
	}
	return checkpoints
}

// getSessionLocked returns the requester's session if it is unexpired, whatever its generation.
func (s *sessionTable) getSessionLocked(c *call) (*leaseSession, *api.HubError) {
	if c.isClosed {
		return nil, errRetry
	}
	if err := state.CheckEpoch(c.requester, s.epochs[c.holder.Office]); err != nil {
		return nil, err
	}
	session := s.byHolder[c.holder]
	if session == nil {
		return nil, state.CheckSession(nil, 0)
	}
	return session, nil
}

func (s *sessionTable) getGenerationLocked(c *call, generation uint64) (*leaseSession, *api.HubError) {
	session, err := s.getSessionLocked(c)
	if err != nil {
		return nil, err
	}
	return session, state.CheckSession(session.record, generation)
}

// checkNotAbandoned refuses a request that a link has delayed past its repetition. The office would never learn of its grants.
func (s *sessionTable) checkNotAbandoned(c *call, request *api.AcquireRequest) *api.HubError {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	session, err := s.getGenerationLocked(c, request.Generation)
	if err != nil {
		return nil // the grant has its own check
	}
	if request.AbandonedCount < session.abandonedCount {
		return state.NewError(api.HubError_UNAVAILABLE, "a request with abandoned_count %d has arrived after one with %d", request.AbandonedCount, session.abandonedCount)
	}
	session.abandonedCount = request.AbandonedCount
	return nil
}

// checkDeadline is the last step before a decision. It fails if the user's call may have returned an error. deadline may be nil.
func (s *sessionTable) checkDeadline(c *call, deadline *api.HubClock) *api.HubError {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.readClock()
	if deadline != nil && (now.RaftTerm != deadline.RaftTerm || now.Time > deadline.Time || s.epochs[c.holder.Office] > c.requester.Epoch) {
		return state.NewError(api.HubError_UNAVAILABLE, "the deadline of a directory operation of office %q has passed in shard %d", c.holder.Office, c.Machine.Shard)
	}
	return nil
}

// listUnreachableHolders returns the unexpired lease sessions that cannot answer a recall, so that all their leases refuse other offices.
func (s *sessionTable) listUnreachableHolders() (holders []lease.Holder) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, session := range s.ordered {
		if !session.isReachable(s.Scheduler.Now()) {
			holders = append(holders, session.holder)
		}
	}
	return holders
}
