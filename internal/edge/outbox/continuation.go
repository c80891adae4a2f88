package outbox

// A save of a document directory can exceed one group. Its groups then reach the hub in one request, after all their contents,
// so that the hub commits the rest even if the link fails after the first.

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/oplog"
)

// prepareContinuations blocks. It claims the groups that continue first, and adds them to its request, as far as they are ready
// and fit. The caller calls release also after an error, which returns those without an outcome to the dispatcher.
func (c *Committer) prepareContinuations(first *preparedCommit) (continuations []*preparedCommit, release func(), err error) {
	groups := []*oplog.Group{first.group}
	release = func() {
		for _, group := range groups[1:] {
			if c.ordering.EndLeaseWait(group); len(group.Records) > 0 {
				c.log.Unclaim(group)
			}
		}
	}
	if first.group.Records[0].Group() != first.group { // a prefix
		return nil, release, nil
	}
	byteCount := proto.Size(first.request)
	for _, group := range c.log.ListContinuations(first.group) {
		if group.IsClaimed() || group.HasTentativeRecord() || slices.ContainsFunc(c.log.ListPredecessors(group), func(predecessor *oplog.Group) bool {
			return !slices.Contains(groups, predecessor)
		}) {
			break
		}
		c.log.Claim(group)
		groups = append(groups, group)
		next, err := c.prepareContinuation(group)
		if err != nil {
			return nil, release, err
		} else if next == nil {
			break
		}
		if byteCount += proto.Size(next.request); byteCount > committer.MaxContinuedBytes {
			break
		}
		continuations, first.request.Continuations = append(continuations, next), append(first.request.Continuations, next.request)
	}
	return continuations, release, nil
}

// prepareContinuation blocks. It returns nil if group needs a commit of its own, because it is too large or fails for another
// cause than an unavailable hub.
func (c *Committer) prepareContinuation(group *oplog.Group) (*preparedCommit, error) {
	c.ordering.BeginLeaseWait(group)
	next, err := c.prepareCommit(group)
	if err == nil {
		next.request.FileSets, err = c.prepareFileSets(next.group, next.request.GetMutations())
	}
	switch {
	case err != nil && control.GetCode(err) == api.HubError_UNAVAILABLE && !committer.IsPersistent(err):
		return nil, err
	case err == nil && next.group == group:
		return next, nil
	}
	return nil, nil
}
