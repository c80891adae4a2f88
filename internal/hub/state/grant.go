package state

import (
	"time"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
)

const (
	// sharedWindow is how long a write by one office marks a name as shared for the others.
	sharedWindow = 7 * 24 * time.Hour
	// maxExclusions limits the leases in a directory at the time its directory lease is granted.
	maxExclusions = 10000
)

func (c *change) acquireLeases(request *api.AcquireRequest) (err *api.HubError) {
	if !c.blockIfLocked(namespace.DecodeKey(request.Key)) {
		c.result.Grants, err = c.grantRequest(request)
	}
	return err
}

// grantRequest grants nothing if another unexpired session holds the request's name.
func (c *change) grantRequest(request *api.AcquireRequest) ([]*api.Grant, *api.HubError) {
	if _, err := c.getActiveSession(request.Generation); err != nil {
		return nil, err
	}
	var grants []*api.Grant
	key := namespace.DecodeKey(request.Key)
	if key.Name != "" {
		fence, granted := lease.Acquire(c, key, c.holder, request.User)
		if !granted {
			return nil, nil
		}
		grants = append(grants, c.describeGrant(key, fence, true))
	}
	for _, name := range request.OptionalNames {
		optional := namespace.Key{DirectoryID: key.DirectoryID, Name: name}
		if optional == key || c.isLocked(optional) {
			continue
		}
		if fence, granted := lease.AcquireIfFree(c, optional, c.holder, request.User); granted {
			grants = append(grants, c.describeGrant(optional, fence, false))
		}
	}
	if key.Name == "" || request.DirectoryLease {
		if grant := c.grantDirectory(key.Directory(), request.User); grant != nil {
			grants = append(grants, grant)
		}
	}
	return grants, nil
}

func (c *change) describeGrant(key namespace.Key, fence uint64, announceIfAbsent bool) *api.Grant {
	record := c.getName(key)
	if announceIfAbsent && record.Head.Inode == nil && !record.Head.Announced {
		record = c.setAnnounced(key, true)
	}
	otherWriteTime := record.OtherOfficeWriteTime
	if record.Head.GetUser().GetOffice() != c.holder.Office {
		otherWriteTime = record.Head.CommitTime
	}
	return &api.Grant{
		Key:    key.Encode(),
		Fence:  fence,
		Entry:  completeEntry(key, record.Head, c.shard.FeedPosition),
		Shared: otherWriteTime != 0 && time.Duration(c.command.Time-otherWriteTime) < sharedWindow,
	}
}

func (c *change) grantDirectory(key namespace.Key, user *api.User) *api.Grant {
	if _, isHeld := c.GetLease(key); !isHeld && c.hasMoreLeasesThan(key.DirectoryID, maxExclusions) {
		return nil
	}
	fence, granted := lease.AcquireIfFree(c, key, c.holder, user)
	if !granted {
		return nil
	}
	// This entry changes only names that have their own leases, so the edge need not wait for its position.
	return &api.Grant{
		Key:          key.Encode(),
		Fence:        fence,
		Exclusions:   c.listExclusions(key.DirectoryID, fence),
		FeedPosition: c.shard.FeedPosition,
	}
}

func (c *change) releaseLeases(command *api.ReleaseCommand) *api.HubError {
	if err := c.checkEpoch(); err != nil {
		return err
	}
	for _, release := range command.Leases {
		if c.blockIfLocked(namespace.DecodeKey(release.Key)) {
			return nil
		}
	}
	for _, release := range command.Leases {
		if key := namespace.DecodeKey(release.Key); release.IsPartial {
			lease.Keep(c, key, c.holder, release.Fence, release.KeepNames)
		} else if lease.Release(c, key, c.holder, release.Fence, release.KeepNames) {
			c.result.Events = append(c.result.Events, Event{Kind: "release", Key: key, Lease: lease.Lease{Holder: c.holder, Fence: release.Fence}})
		}
	}
	for _, successor := range command.Successors {
		if c.isLocked(namespace.DecodeKey(successor.Request.Key)) {
			continue
		}
		c.setRequester(successor.Requester)
		if grants, _ := c.grantRequest(successor.Request); grants != nil {
			c.result.Successors = append(c.result.Successors, GrantedSuccessor{successor, grants})
		}
	}
	for _, key := range c.result.Released {
		if key.Name != "" {
			c.clearUnusedAnnouncement(key)
		}
	}
	return nil
}
