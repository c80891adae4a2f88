package shard

import (
	"cmp"
	"time"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/sched"
)

// ordinaryConfirmationLatency exceeds the time in which an unloaded quorum confirms its leader.
const ordinaryConfirmationLatency = 100 * time.Millisecond

// renewSessions serves the heartbeats of several offices with one confirmation by the quorum.
func (s *sessionService) renewSessions(c *call, requests []*api.ForwardRequest) (*api.HubResponse, *api.HubError) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	arrivalTime, calls := c.Scheduler.Now(), make([]*call, len(requests))
	for index, request := range requests {
		calls[index] = c.newCall(request.Requester, c.getRemainingTime())
		if session, err := s.sessions.getGenerationLocked(calls[index], getHeartbeat(request).Generation); err == nil {
			session.contactTime = arrivalTime // the office is reachable, however long the quorum takes
			session.timeout.Adopt(arrivalTime, time.Duration(getHeartbeat(request).ExtraTimeout))
		} else if session != nil && request.GetRequest().GetHeartbeat().GetIsFromStandby() {
			session.noteLatePrimary(arrivalTime)
		}
	}
	var err *api.HubError
	if sched.RunUnlocked(&c.mutex, func() { err = c.confirmLeadership() }); err != nil {
		return nil, err
	}
	now := c.Scheduler.Now()
	s.confirmationTimeout.Observe(now, now-arrivalTime-ordinaryConfirmationLatency)

	renewals, loggingCount, logged := make([]*api.ShardRenewal, len(requests)), 0, c.newCond()
	for index, renewing := range calls {
		heartbeat := getHeartbeat(requests[index])
		if session, err := s.sessions.getGenerationLocked(renewing, heartbeat.Generation); err != nil || session.timer.Renew(now, s.regrantWait) {
			renewals[index] = s.finishRenewalLocked(renewing, heartbeat, nil)
			continue
		}
		loggingCount++
		c.Scheduler.Go(func() {
			_, err := s.proposer.executeCommand(renewing, &api.ShardCommand{
				Body: &api.ShardCommand_Renew{Renew: &api.RenewCommand{Generation: heartbeat.Generation, RegrantWait: int64(s.regrantWait)}},
			})
			c.mutex.Lock()
			defer c.mutex.Unlock()
			renewals[index] = s.finishRenewalLocked(renewing, heartbeat, err)
			loggingCount--
			logged.Broadcast()
		})
	}
	for loggingCount > 0 && !c.isClosed { // a node that is closing starts no task
		logged.WaitTimeout(recheckInterval)
	}
	for _, renewal := range renewals {
		if renewal == nil || renewal.Error == errRetry {
			return nil, errRetry
		}
	}
	return &api.HubResponse{Heartbeat: &api.HeartbeatResponse{Shards: renewals}}, nil
}

// noteLatePrimary keeps a session whose heartbeat is overdue reachable for another unreachableTimeout, within lease.MaxExtraTimeout.
// A primary that has too little CPU time even for that heartbeat will either send it or be replaced by the standby.
func (s *leaseSession) noteLatePrimary(now time.Duration) {
	if silence := now - s.contactTime; silence > unreachableTimeout/2 && s.isReachable(now) {
		s.timeout.Adopt(now, max(s.timeout.Extra(), silence))
	}
}

func getHeartbeat(request *api.ForwardRequest) *api.ShardHeartbeat {
	return request.GetRequest().GetHeartbeat().GetShards()[0]
}

// finishRenewalLocked follows the extension of the session's timer. logErr is the error of its log entry, if it needed one.
func (s *sessionService) finishRenewalLocked(c *call, request *api.ShardHeartbeat, logErr *api.HubError) *api.ShardRenewal {
	session, err := s.sessions.getGenerationLocked(c, request.Generation)
	renewal := &api.ShardRenewal{Shard: c.Machine.Shard, Error: cmp.Or(logErr, err)}
	if renewal.Error != nil {
		return renewal
	}
	now, freshnessTerm := c.Scheduler.Now(), min(lease.MaxFreshnessTerm, c.LeaseTerm)
	if renewal.AwaitedOffice = s.sessions.getAwaitedOfficeLocked(); renewal.AwaitedOffice != "" {
		freshnessTerm = 0 // the shard may lack commits, so reads are labeled as possibly stale
	}
	session.contactTime = now
	session.timeout.Adopt(now, max(time.Duration(request.ExtraTimeout), s.confirmationTimeout.Extra()))
	session.updateOpenFiles(request)
	if request.OfficeListHash != nil && request.GetOfficeListHash() != s.officeList.Hash {
		renewal.OfficeList = s.officeList
	}
	s.readers.grantFreshnessLocked(c.requester, now, freshnessTerm)
	renewal.LeaseTerm, renewal.OpenFilesSerial = int64(c.LeaseTerm), session.openFilesSerial
	renewal.FeedPosition, renewal.FreshnessTerm = s.feed.getPositionLocked(), int64(freshnessTerm)
	renewal.Clock = c.readClock()
	return renewal
}
