package state

import (
	"crypto/sha256"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

const (
	// UsageShard holds the machines' usage reports, and retains the contents of the registry's records.
	UsageShard = 0

	maxMachinesPerOffice = 64
)

// ListContents returns the manifests in request that refer to chunks.
func ListContents(request *api.CommitRequest) (contents []*api.Content) {
	for _, mutation := range request.GetMutations() {
		contents = AppendContent(contents, mutation.Inode.GetContent())
	}
	return contents
}

// AppendContent appends content if it refers to chunks.
func AppendContent(contents []*api.Content, content *api.Content) []*api.Content {
	if len(content.GetChunks()) == 0 {
		return contents
	}
	return append(contents, content)
}

// collector retires versions, and records which contents are still needed.
type collector struct {
	*change
	names *nameTable
}

// checkGeneration returns an error if packs may have been condemned since generation.
func (c *change) checkGeneration(generation uint64) *api.HubError {
	if generation >= c.shard.CollectionGeneration {
		return nil
	}
	err := NewError(api.HubError_UNAVAILABLE, "garbage collection has advanced from generation %d to %d", generation, c.shard.CollectionGeneration)
	err.CollectionGeneration = c.shard.CollectionGeneration
	return err
}

func (c *collector) checkVerified(request *api.CommitRequest) *api.HubError {
	if ListContents(request) == nil || request.IsStaged {
		return nil
	}
	return c.checkGeneration(c.requester.CollectionGeneration)
}

func (c *collector) runCollection(command *api.CollectionCommand) *api.HubError {
	if err := c.checkGeneration(command.Generation); err != nil {
		return err
	}
	if command.RaisesGeneration {
		// The scan of the new generation must find the contents of a decided save, which are not verified again.
		if c.result.IsBlocked = c.shard.StagedSaveCount > 0 && c.Saves().ListDecided() != nil; c.result.IsBlocked {
			return nil
		}
		c.shard.CollectionGeneration = command.Generation
	}
	for _, ref := range command.Retire {
		key := formatVersionKey(namespace.DecodeKey(ref.Key), ref.VersionNumber)
		if version := getRecord[api.VersionRecord](c.View, key).GetVersion(); version != nil {
			c.deleteKey(key)
			if isListedCopy(version) {
				c.deleteKey(formatListedKey(namespace.DecodeKey(ref.Key), version))
			}
			if ref.LeavesRecord {
				c.putExpired(namespace.DecodeKey(ref.Key), version)
			}
			c.retainContent(version.Inode.GetContent(), version.CommitTime, c.command.Time)
		}
	}
	for _, move := range command.RecordMoves {
		c.names.recordHistoricalMove(move)
	}
	for _, seen := range command.Release {
		key := formatRetainedKey(seen.Content)
		switch record := getRecord[api.RetainedRecord](c.View, key); {
		case record == nil || record.RetireTime != seen.RetireTime:
		case record.RetireTime == 0:
			record.RetireTime = c.command.Time
			c.putRecord(key, record)
		default:
			c.deleteKey(key)
		}
	}
	for _, content := range command.Retain {
		c.retainContent(content, c.command.Time, 0)
	}
	return nil
}

func formatRetainedKey(content *api.Content) string {
	digest := sha256.New()
	for _, ref := range content.Chunks {
		digest.Write(ref.Hash)
		digest.Write([]byte(ref.PackId))
	}
	return prefixRetained + string(digest.Sum(nil))
}

func (c *collector) retainContent(content *api.Content, commitTime, retireTime int64) {
	if len(content.GetChunks()) == 0 {
		return
	}
	key := formatRetainedKey(content)
	if earlier := getRecord[api.RetainedRecord](c.View, key); earlier != nil {
		commitTime = min(commitTime, earlier.CommitTime)
		if earlier.RetireTime == 0 {
			retireTime = 0
		}
	}
	c.putRecord(key, &api.RetainedRecord{Content: content, CommitTime: commitTime, RetireTime: retireTime})
}

// recordUsage ignores the bases of a report that is older than the recorded one.
func (c *collector) recordUsage(request *api.ReportUsageRequest) *api.HubError {
	key := joinParts(prefixUsage, c.holder.Office, request.Machine)
	record := getRecord[api.UsageRecord](c.View, key)
	if record == nil {
		machineCount := 0
		c.scanKeys(joinParts(prefixUsage, c.holder.Office), func(string) bool {
			machineCount++
			return true
		})
		if machineCount >= maxMachinesPerOffice {
			return NewError(api.HubError_INVALID, "office %q already has the usage reports of %d machines", c.holder.Office, machineCount)
		}
		record = &api.UsageRecord{Horizon: &api.UsageHorizon{Machine: c.holder.Office + "/" + request.Machine}}
	}
	record.Horizon.ContactTime = max(record.Horizon.ContactTime, c.command.Time)
	if listingTime := min(request.PreviousTime, c.command.Time); request.HasBases && listingTime > record.ListingTime {
		record.ListingTime, record.Bases = listingTime, request.Bases
		if request.IsCurrent {
			record.Horizon.CurrentTime = listingTime
		}
	}
	c.putRecord(key, record)
	return nil
}

// ListHorizons returns the horizon of each machine. An office with an unexpired session that has not
// reported yet may use anything.
func (v RetentionView) ListHorizons(now int64) (horizons []*api.UsageHorizon) {
	scanRecords(v.View, prefixUsage, prefixUsage, func(_ string, record *api.UsageRecord) bool {
		horizons = append(horizons, record.Horizon)
		return true
	})
	for _, session := range v.ListSessions() {
		isKnown := session.RemainingWait == 0
		v.scanKeys(joinParts(prefixUsage, session.Holder.Office), func(string) bool {
			isKnown = true
			return false
		})
		if !isKnown {
			horizons = append(horizons, &api.UsageHorizon{Machine: session.Holder.Office, ContactTime: now})
		}
	}
	return horizons
}

func isReleasable(record *api.RetainedRecord, usage *api.UsageHorizons, now int64) bool {
	return record.RetireTime+usage.Grace < now && !mayBeInUse(usage, record.CommitTime, record.RetireTime)
}

// mayBeInUse reports whether a machine may still use a version that it could read between startTime and endTime.
func mayBeInUse(usage *api.UsageHorizons, startTime, endTime int64) bool {
	return slices.ContainsFunc(usage.GetHorizons(), func(horizon *api.UsageHorizon) bool {
		return endTime+usage.Grace >= horizon.CurrentTime && startTime <= horizon.ContactTime+usage.Grace
	})
}
