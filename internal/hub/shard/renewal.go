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
func (c *call) renewSessions(requests []*api.ForwardRequest) (*api.HubResponse, *api.HubError) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	arrivalTime, calls := c.Scheduler.Now(), make([]*call, len(requests))
	for index, request := range requests {
		calls[index] = c.newCall(request.Requester, c.getRemainingTime())
		if session, err := calls[index].getGenerationLocked(getHeartbeat(request).Generation); err == nil {
			session.contactTime = arrivalTime // the office is reachable, however long the quorum takes
		}
	}
	var err *api.HubError
	if sched.RunUnlocked(&c.mutex, func() { err = c.confirmLeadership() }); err != nil {
		return nil, err
	}
	now := c.Scheduler.Now()
	c.confirmationTimeout.Observe(now, now-arrivalTime-ordinaryConfirmationLatency)

	renewals, loggingCount, logged := make([]*api.ShardRenewal, len(requests)), 0, c.newCond()
	for index, renewing := range calls {
		heartbeat := getHeartbeat(requests[index])
		if session, err := renewing.getGenerationLocked(heartbeat.Generation); err != nil || session.timer.Renew(now, c.regrantWait) {
			renewals[index] = renewing.finishRenewalLocked(heartbeat, nil)
			continue
		}
		loggingCount++
		c.Scheduler.Go(func() {
			_, err := renewing.executeCommand(&api.ShardCommand{
				Body: &api.ShardCommand_Renew{Renew: &api.RenewCommand{Generation: heartbeat.Generation, RegrantWait: int64(c.regrantWait)}},
			})
			c.mutex.Lock()
			defer c.mutex.Unlock()
			renewals[index] = renewing.finishRenewalLocked(heartbeat, err)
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

func getHeartbeat(request *api.ForwardRequest) *api.ShardHeartbeat {
	return request.GetRequest().GetHeartbeat().GetShards()[0]
}

// finishRenewalLocked follows the extension of the session's timer. logErr is the error of its log entry, if it needed one.
func (c *call) finishRenewalLocked(request *api.ShardHeartbeat, logErr *api.HubError) *api.ShardRenewal {
	session, err := c.getGenerationLocked(request.Generation)
	renewal := &api.ShardRenewal{Shard: c.Machine.Shard, Error: cmp.Or(logErr, err)}
	if renewal.Error != nil {
		return renewal
	}
	now, freshnessTerm := c.Scheduler.Now(), min(lease.MaxFreshnessTerm, c.LeaseTerm)
	if renewal.AwaitedOffice = c.getAwaitedOfficeLocked(); renewal.AwaitedOffice != "" {
		freshnessTerm = 0 // the shard may lack commits, so reads are labeled as possibly stale
	}
	session.contactTime = now
	session.timeout.Adopt(now, max(time.Duration(request.ExtraTimeout), c.confirmationTimeout.Extra()))
	session.updateOpenFiles(request)
	if request.OfficeListHash != nil && request.GetOfficeListHash() != c.officeList.Hash {
		renewal.OfficeList = c.officeList
	}
	c.getReaderLocked(c.holder.Office, c.requester.Epoch).Grant(now, c.feed.position, freshnessTerm)
	renewal.LeaseTerm, renewal.OpenFilesSerial = int64(c.LeaseTerm), session.openFilesSerial
	renewal.FeedPosition, renewal.FreshnessTerm = c.feed.position, int64(freshnessTerm)
	renewal.Clock = c.readClock()
	return renewal
}

func (l *leader) readClock() *api.HubClock {
	return &api.HubClock{RaftTerm: l.term, Time: int64(l.Scheduler.Now()), WallTime: l.Scheduler.WallTime().UnixNano()}
}
