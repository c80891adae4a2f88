package hub

import (
	"cmp"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/hub/state"
)

const (
	// usageTimeout ends a sum before the filer's call does.
	usageTimeout = 8 * time.Second
	// maxCounterQueries bounds the request to one shard.
	maxCounterQueries = 1024
)

// pendingQuery is a directory whose counters are added to sum.
type pendingQuery struct {
	query *api.CounterQuery
	sum   *api.SpaceUsage
}

// usageSum adds up the counters of a subtree. It reads the deepest directories first, which keeps the stacks short.
type usageSum struct {
	node   *Node
	stacks [][]pendingQuery // by shard
	result *api.SubtreeUsage
}

func (n *Node) newUsageSum() *usageSum {
	return &usageSum{node: n, stacks: make([][]pendingQuery, n.config.ShardCount), result: &api.SubtreeUsage{Total: &api.SpaceUsage{}, Own: &api.SpaceUsage{}}}
}

func (s *usageSum) readAllCounters(requester *api.Requester, timeout time.Duration) *api.HubError {
	deadline := s.node.config.Scheduler.Now() + timeout
	for slices.ContainsFunc(s.stacks, func(stack []pendingQuery) bool { return len(stack) > 0 }) {
		if s.node.config.Scheduler.Now() >= deadline {
			return state.NewError(api.HubError_INVALID, "the hub could not add up its directories within %s; ask for a subdirectory", timeout)
		}
		if err := s.readCounters(requester); err != nil {
			return err
		}
	}
	return nil
}

func (s *usageSum) pushQuery(query *api.CounterQuery, sum *api.SpaceUsage) {
	shard := s.node.selectShard(query.DirectoryId)
	s.stacks[shard] = append(s.stacks[shard], pendingQuery{query, sum})
}

// readCounters sends one request to each shard that has pending queries.
func (s *usageSum) readCounters(requester *api.Requester) *api.HubError {
	var requests []*api.ForwardRequest
	var batches [][]pendingQuery
	for shard, stack := range s.stacks {
		if len(stack) == 0 {
			continue
		}
		start, list := max(0, len(stack)-maxCounterQueries), &api.CounterQueryList{}
		for _, pending := range stack[start:] {
			list.Queries = append(list.Queries, pending.query)
		}
		batches, s.stacks[shard] = append(batches, slices.Clone(stack[start:])), stack[:start]
		requests = append(requests, newForward(uint32(shard), requester, newInspection(&api.InspectRequest{Body: &api.InspectRequest_ReadCounters{ReadCounters: list}})))
	}
	responses, err := s.node.router.CallAll(requests, requestTimeout)
	if err != nil {
		return err
	}
	for index, response := range responses {
		page := response.Response.GetInspect().GetCounters()
		if page == nil || page.IsRebuilding {
			return state.NewError(api.HubError_UNAVAILABLE, "shard %d is still counting its files after an upgrade; try again later", requests[index].Group)
		}
		for _, unanswered := range batches[index][len(page.Directories):] {
			s.pushQuery(unanswered.query, unanswered.sum)
		}
		for queryIndex, counters := range page.Directories {
			s.addCounters(batches[index][queryIndex], counters)
		}
	}
	return nil
}

func (s *usageSum) addCounters(pending pendingQuery, counters *api.DirectoryCounters) {
	query := pending.query
	state.AddUsage(pending.sum, counters.Files, 1)
	state.AddUsage(s.result.Total, counters.Files, 1)
	if len(counters.NextCursor) > 0 {
		s.pushQuery(&api.CounterQuery{DirectoryId: query.DirectoryId, Cursor: counters.NextCursor, IncludesSpellings: query.IncludesSpellings}, pending.sum)
	}
	for _, subdirectory := range counters.Subdirectories {
		next, sum := &api.CounterQuery{DirectoryId: subdirectory.DirectoryId}, pending.sum
		if subdirectory.IsFormer {
			next.FormerParentId = query.DirectoryId
		} else if query.IncludesSpellings {
			sum = &api.SpaceUsage{}
			s.result.Subdirectories = append(s.result.Subdirectories, &api.SubdirectoryUsage{Spelling: subdirectory.Spelling, Total: sum})
		}
		s.pushQuery(next, sum)
	}
}

// sumUsage is no snapshot: a directory that moves meanwhile may count twice or not at all.
func (n *Node) sumUsage(requester *api.Requester, request *api.SubtreeUsageRequest) (*api.HubResponse, *api.HubError) {
	sum := n.newUsageSum()
	result := sum.result
	sum.pushQuery(&api.CounterQuery{DirectoryId: request.DirectoryId, IncludesSpellings: true}, result.Own)
	if err := sum.readAllCounters(requester, usageTimeout); err != nil {
		return nil, err
	}
	slices.SortFunc(result.Subdirectories, func(first, second *api.SubdirectoryUsage) int {
		return cmp.Or(cmp.Compare(second.Total.CurrentBytes+second.Total.HistoricalBytes, first.Total.CurrentBytes+first.Total.HistoricalBytes),
			cmp.Compare(first.Spelling, second.Spelling))
	})
	result.SubdirectoryCount = uint32(len(result.Subdirectories))
	result.Subdirectories = result.Subdirectories[:min(result.SubdirectoryCount, request.Limit)]
	return &api.HubResponse{Inspect: &api.InspectResponse{SubtreeUsage: result}}, nil
}
