package router

import (
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
)

const (
	// pathRoundInterval bounds the node's requests for links, whatever the number of offices.
	pathRoundInterval = 200 * time.Millisecond
	// Rounds without a delay save up to maxPathRoundBurst intervals, so that occasional requests never wait.
	maxPathRoundBurst = 8
	maxParentHints    = 1 << 17
	pathRoundTimeout  = 5 * time.Second
)

// PathFinder finds the paths of directories in rounds. Every office asks for the path of each changed directory that it has
// not used, so the requests grow with offices times commits, and FindLinks would ask every shard at each level.
//
// Invariant: each link of a result was read from its shard's leader after the call began.
type PathFinder struct {
	router *Router

	mutex         sync.Mutex // guards the fields below, and each pathRound
	openRound     *pathRound // nil, or the round that new requests join
	nextRoundTime time.Duration
	parentHints   *simplelru.LRU[string, string] // by directory ID; may be outdated
}

type pathRound struct {
	directoryIDs []string
	links        Links // nil until the round has ended
	err          *api.HubError
	ended        sched.Cond
}

// NewPathFinder returns a PathFinder that knows no directory.
func NewPathFinder(router *Router) *PathFinder {
	parentHints, _ := simplelru.NewLRU[string, string](maxParentHints, nil) // fails only for a size below one
	return &PathFinder{router: router, parentHints: parentHints}
}

// FindPathKeys blocks, and returns Links.ListPathKeys. The first caller of a round runs it.
func (p *PathFinder) FindPathKeys(directoryID string) ([]*api.Key, *api.HubError) {
	scheduler := p.router.config.Scheduler
	p.mutex.Lock()
	defer p.mutex.Unlock()
	round := p.openRound
	if round != nil {
		round.directoryIDs = append(round.directoryIDs, directoryID)
		for round.links == nil {
			round.ended.Wait()
		}
	} else {
		round = &pathRound{directoryIDs: []string{directoryID}, ended: scheduler.NewCond(&p.mutex)}
		p.runRoundLocked(round)
	}
	if keys := round.links.ListPathKeys(directoryID); keys != nil {
		return keys, nil
	}
	return nil, round.err
}

func (p *PathFinder) runRoundLocked(round *pathRound) {
	scheduler := p.router.config.Scheduler
	now := scheduler.Now()
	delay := max(p.nextRoundTime-now, -maxPathRoundBurst*pathRoundInterval)
	if p.nextRoundTime = now + delay + pathRoundInterval; delay > 0 {
		p.openRound = round
		sched.RunUnlocked(&p.mutex, func() { scheduler.Sleep(delay) })
		p.openRound = nil
	}
	requests, links := p.listHintedRequestsLocked(round.directoryIDs), Links{}
	var err *api.HubError
	sched.RunUnlocked(&p.mutex, func() {
		deadline := scheduler.Now() + pathRoundTimeout
		responses, _ := p.router.CallAll(requests, pathRoundTimeout) // a link that is still missing is requested again
		links.addResponses(responses)
		err = p.router.completeLinks(links, round.directoryIDs, false, deadline)
	})
	for _, directoryID := range round.directoryIDs {
		for _, ancestorID := range links.ListAncestors(directoryID) {
			if link := links[ancestorID]; link != nil {
				p.parentHints.Add(ancestorID, link.ParentId)
			}
		}
	}
	round.links, round.err = links, err
	round.ended.Broadcast()
}

// listHintedRequestsLocked asks each shard for the links of directoryIDs and their ancestors that it had when they were last read.
func (p *PathFinder) listHintedRequestsLocked(directoryIDs []string) []*api.ForwardRequest {
	requests, isRequested := make([]*api.ForwardRequest, p.router.config.ShardCount), map[string]bool{}
	for _, directoryID := range directoryIDs {
		for parentID, isKnown := p.parentHints.Get(directoryID); isKnown && !isRequested[directoryID]; parentID, isKnown = p.parentHints.Get(directoryID) {
			shard := namespace.SelectShard(parentID, p.router.config.ShardCount)
			if requests[shard] == nil {
				requests[shard] = &api.ForwardRequest{Group: shard, Body: &api.ForwardRequest_FindLinks{FindLinks: &api.FindLinksRequest{}}}
			}
			request := requests[shard].GetFindLinks()
			request.DirectoryIds, isRequested[directoryID] = append(request.DirectoryIds, directoryID), true
			directoryID = parentID
		}
	}
	return slices.DeleteFunc(requests, func(request *api.ForwardRequest) bool { return request == nil })
}
