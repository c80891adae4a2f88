package shard_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub"
	"leasefs/internal/testing/scenario"
	"leasefs/internal/testing/scenario/hubnotation"
	"leasefs/internal/testing/sim/simnet"
	"leasefs/internal/testing/sim/simsched"
)

const (
	pollWait   = 2 * time.Second
	retryDelay = 100 * time.Millisecond
	// callTimeout exceeds the time in which the hub answers any request.
	callTimeout = 2 * time.Minute
)

// session is the client of one lease session.
type session struct {
	*fixture
	id, office string
	epoch      uint64
	process    *simsched.Process
	host       *simnet.Host

	generations       [shardCount]uint64
	revocationCursors [shardCount]uint64
	feedCursors       [shardCount]uint64
	fences            map[namespace.Key]uint64 // of the last grants
	noticeIDs         map[namespace.Key]uint64
	usedKeys          []namespace.Key
	hubClock          *api.HubClock
	isCut             bool
	isFeedPaused      bool
}

func (f *fixture) newSession(id string) *session {
	s := &session{fixture: f, id: id, epoch: 1, process: f.world.NewMachine(id).StartProcess(), fences: map[namespace.Key]uint64{}, noticeIDs: map[namespace.Key]uint64{}}
	s.office, _, _ = strings.Cut(id, ".")
	if s.host = f.network.Attach(id, s.process); id != "" {
		f.network.Link(id, hubName).Delay, f.network.Link(hubName, id).Delay = oneWayTime, oneWayTime
	}
	return s
}

func (s *session) getUser() *api.User { return hubnotation.NewUser(s.office, "alice") }

// send makes one attempt. While the link is cut, it neither sends a request nor receives a response.
func (s *session) send(request *api.HubRequest, timeout time.Duration) *api.HubResponse {
	request.FormatVersion, request.Epoch, request.LeaseSessionId = api.ControlVersion, s.epoch, s.id
	if !s.isCut {
		response, err := s.host.Call(hubName, timeout, func(server any) any { return server.(*hub.Node).Handle(s.office, request) })
		if err == nil && !s.isCut {
			return response.(*api.HubResponse)
		}
	}
	s.process.Sleep(retryDelay)
	return &api.HubResponse{Error: &api.HubError{Message: "no response"}}
}

// call returns nil after it has printed an error.
func (s *session) call(c *scenario.Command, request *api.HubRequest) *api.HubResponse {
	response := s.send(request, callTimeout)
	if response.Error != nil {
		c.Printf("%s", formatError(response.Error))
		return nil
	}
	return response
}

func formatError(err *api.HubError) string {
	switch refusal := err.Refusal; {
	case refusal.GetUnreachable():
		return fmt.Sprintf("%s: %s is unreachable for at most %s", err.Code, refusal.User.GetOffice(), time.Duration(refusal.AvailableIn).Round(time.Second))
	case refusal != nil:
		return fmt.Sprintf("%s: in use in %s", err.Code, refusal.User.GetOffice())
	case err.Code == api.HubError_UNAVAILABLE: // the code does not tell the cause
		return fmt.Sprintf("%s: %s", err.Code, err.Message)
	}
	return err.Code.String()
}

func (s *session) openShards(c *scenario.Command) {
	s.epoch = cmp.Or(c.Number("epoch"), s.epoch)
	for shard := range uint32(shardCount) {
		request := &api.OpenSessionRequest{Shard: shard, RevocationCursor: s.revocationCursors[shard], PreviousGeneration: s.generations[shard]}
		response := s.call(c, &api.HubRequest{Body: &api.HubRequest_OpenSession{OpenSession: request}}).GetOpenSession()
		if response == nil {
			return
		}
		s.generations[shard], s.revocationCursors[shard] = response.Generation, response.RevocationCursor
		if flags := scenario.FormatIf(response.WasExpired && request.PreviousGeneration != 0, " was-expired") + scenario.FormatIf(response.MustResynchronize, " must-resynchronize") +
			formatAwaited(response.AwaitedOffice); flags != "" {
			c.Printf("shard %d:%s", shard, flags)
		}
		for _, revoked := range response.Revocations {
			c.Printf("revoked %s fence=%d", s.notation.FormatKey(revoked.Key), revoked.Fence)
		}
	}
}

func formatAwaited(office string) string { return scenario.FormatIf(office != "", " awaits="+office) }

// startTasks returns when the session has had its first heartbeat and has the position of each feed.
func (s *session) startTasks(isManual bool) {
	s.process.Go(func() {
		for ; ; s.process.Sleep(time.Second) {
			s.process.Go(func() { s.send(s.newHeartbeat(), time.Second) })
		}
	})
	for shard := range uint32(shardCount) {
		if s.process.Go(func() { s.followFeed(shard) }); !isManual {
			s.process.Go(func() { s.answerRecalls(shard) })
		}
	}
	s.process.Sleep(6 * oneWayTime)
}

func (s *session) newHeartbeat() *api.HubRequest {
	request := &api.HeartbeatRequest{}
	for shard, generation := range s.generations {
		request.Shards = append(request.Shards, &api.ShardHeartbeat{Shard: uint32(shard), Generation: generation, HasOpenFiles: true})
	}
	for _, key := range s.usedKeys {
		heartbeat := request.Shards[selectShard(key.DirectoryID)]
		heartbeat.OpenFiles = append(heartbeat.OpenFiles, &api.OpenFile{Key: key.Encode(), User: s.getUser()})
	}
	return &api.HubRequest{Body: &api.HubRequest_Heartbeat{Heartbeat: request}}
}

// poll repeats a long poll until it is answered.
func (s *session) poll(request *api.HubRequest) *api.HubResponse {
	for ; ; s.process.Sleep(retryDelay) {
		if response := s.send(request, 2*pollWait); response.Error == nil {
			return response
		}
	}
}

func (s *session) followFeed(shard uint32) {
	for vetoes := []*api.MoveVeto(nil); ; {
		request := &api.WatchRequest{Shard: shard, Cursor: s.feedCursors[shard], Wait: int64(pollWait), Vetoes: vetoes}
		response := s.poll(&api.HubRequest{Body: &api.HubRequest_Watch{Watch: request}}).Watch
		for s.isFeedPaused {
			s.process.Sleep(time.Millisecond)
		}
		s.feedCursors[shard], vetoes = response.Cursor, nil
		for _, entry := range response.Entries {
			if entry.Announced && entry.Inode != nil && slices.Contains(s.usedKeys, namespace.DecodeKey(entry.Key)) {
				vetoes = append(vetoes, &api.MoveVeto{Key: entry.Key, Position: entry.Position, Refusal: &api.Refusal{User: s.getUser()}})
			}
		}
	}
}

func newRecallPoll(shard uint32, wait time.Duration) *api.HubRequest {
	return &api.HubRequest{Body: &api.HubRequest_WaitRecalls{WaitRecalls: &api.WaitRecallsRequest{Shard: shard, Wait: int64(wait)}}}
}

func newRelease(release *api.LeaseRelease) *api.HubRequest {
	return &api.HubRequest{Body: &api.HubRequest_Release{Release: &api.ReleaseRequest{Leases: []*api.LeaseRelease{release}}}}
}

func newAnswer(answer *api.AnswerRecallRequest) *api.HubRequest {
	return &api.HubRequest{Body: &api.HubRequest_AnswerRecall{AnswerRecall: answer}}
}

func (s *session) answerRecalls(shard uint32) {
	for {
		for _, recall := range s.poll(newRecallPoll(shard, pollWait)).WaitRecalls.Recalls {
			request := newRelease(&api.LeaseRelease{Key: recall.Key, Fence: recall.Fence})
			if slices.Contains(s.usedKeys, namespace.DecodeKey(recall.Key)) {
				request = newAnswer(&api.AnswerRecallRequest{Lease: recall, Refusal: &api.Refusal{User: s.getUser()}})
			}
			s.process.Go(func() { s.send(request, time.Second) })
		}
	}
}
