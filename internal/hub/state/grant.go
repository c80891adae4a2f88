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
	// maxScannedNames limits the existing and deleted names of a directory whose lease is to cover only the absent ones.
	maxScannedNames = 2 * lease.MaxExclusions
)

func (t *leaseTable) acquireLeases(request *api.AcquireRequest) (err *api.HubError) {
	if t.result.IsBlocked = t.isGrantBlocked(namespace.DecodeKey(request.Key)); !t.result.IsBlocked {
		t.result.Grants, err = t.grantRequest(request)
	}
	return err
}

func (t *leaseTable) isGrantBlocked(key namespace.Key) bool {
	return t.isLocked(key) || t.saves.isLeaseNeeded(key)
}

// grantRequest grants nothing if another unexpired session holds the request's name.
func (t *leaseTable) grantRequest(request *api.AcquireRequest) ([]*api.Grant, *api.HubError) {
	if _, err := t.getActiveSession(request.Generation); err != nil {
		return nil, err
	}
	var grants []*api.Grant
	key := namespace.DecodeKey(request.Key)
	if key.Name != "" {
		fence, granted := lease.Acquire(t, key, t.holder, request.User)
		if !granted {
			return nil, nil
		}
		grants = append(grants, t.describeGrant(key, fence, true))
	}
	for _, name := range request.OptionalNames {
		optional := namespace.Key{DirectoryID: key.DirectoryID, Name: name}
		if optional == key || t.isGrantBlocked(optional) {
			continue
		}
		if fence, granted := lease.AcquireIfFree(t, optional, t.holder, request.User); granted {
			grants = append(grants, t.describeGrant(optional, fence, false))
		}
	}
	if request.IsForSet && key.Name == "" {
		lease.RevokeIfExpired(t, key, t.holder)
	}
	if key.Name == "" && !request.IsAhead || request.DirectoryLease {
		if grant := t.grantDirectory(key.Directory(), request.User, request.IsAhead && !request.RecallsDirectory); grant != nil {
			grants = append(grants, grant)
		}
	}
	return grants, nil
}

func (t *leaseTable) describeGrant(key namespace.Key, fence uint64, announceIfAbsent bool) *api.Grant {
	record := t.getName(key)
	if announceIfAbsent && record.Head.Inode == nil && !record.Head.Announced {
		record = t.names.setAnnounced(key, true)
	}
	otherWriteTime := record.OtherOfficeWriteTime
	if record.Head.GetUser().GetOffice() != t.holder.Office {
		otherWriteTime = record.Head.CommitTime
	}
	return &api.Grant{
		Key:    key.Encode(),
		Fence:  fence,
		Entry:  completeEntry(key, record.Head, t.shard.FeedPosition),
		Shared: otherWriteTime != 0 && time.Duration(t.command.Time-otherWriteTime) < sharedWindow,
	}
}

func (t *leaseTable) grantDirectory(key namespace.Key, user *api.User, excludesExisting bool) *api.Grant {
	_, isHeld := t.GetLease(key)
	if !isHeld && t.Leases().hasMoreLeasesThan(key.DirectoryID, lease.MaxExclusions) {
		return nil
	}
	var existing []namespace.Key
	if scanCount := 0; !isHeld && excludesExisting {
		t.History().scanHeads(key.DirectoryID, func(name namespace.Key, head *api.Entry) bool {
			if scanCount++; head.GetInode() != nil {
				existing = append(existing, name)
			}
			return scanCount <= maxScannedNames
		})
		if scanCount > maxScannedNames || len(existing) > lease.MaxExclusions {
			return nil
		}
	}
	fence, granted := lease.AcquireIfFree(t, key, t.holder, user)
	if !granted {
		return nil
	}
	for _, name := range existing {
		t.AddExclusion(name)
	}
	// This entry changes only names that have their own leases, so the edge need not wait for its position.
	return &api.Grant{
		Key:          key.Encode(),
		Fence:        fence,
		Exclusions:   t.Leases().listExclusions(key.DirectoryID, fence),
		FeedPosition: t.shard.FeedPosition,
	}
}

func (t *leaseTable) releaseLeases(command *api.ReleaseCommand) *api.HubError {
	if err := t.checkEpoch(); err != nil {
		return err
	}
	for _, release := range command.Leases {
		if t.blockIfLocked(namespace.DecodeKey(release.Key)) {
			return nil
		}
	}
	for _, release := range command.Leases {
		if key := namespace.DecodeKey(release.Key); release.IsPartial {
			lease.Keep(t, key, t.holder, release.Fence, release.KeepNames)
		} else if lease.Release(t, key, t.holder, release.Fence, release.KeepNames) {
			t.result.Events = append(t.result.Events, Event{Kind: "release", Key: key, Lease: lease.Lease{Holder: t.holder, Fence: release.Fence}})
		}
	}
	for _, successor := range command.Successors {
		if t.setRequester(successor.Requester); t.isGrantBlocked(namespace.DecodeKey(successor.Request.Key)) {
			continue
		}
		if grants, _ := t.grantRequest(successor.Request); grants != nil {
			t.result.Successors = append(t.result.Successors, GrantedSuccessor{successor, grants})
		}
	}
	for _, key := range t.result.Released {
		if key.Name != "" {
			t.names.clearUnusedAnnouncement(key)
		}
	}
	return nil
}
