package prefetcher

import (
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/prefetch"
	"leasefs/internal/edge/replica"
)

// Package prefetch plans which files the office should have cached. The tasks here fetch them in idle link time.

const (
	interestPrefix = replica.PrefixUser + "interest/1/" // an api.DirectoryInterest by directory ID
	refillTimeKey  = replica.PrefixUser + "prefetch-refill"
	// usedPrefix has the records that earlier versions kept instead.
	usedPrefix            = replica.PrefixCache + "used/"
	interestWriteInterval = time.Second
	// sweepIdleDelay without an open lets the sweep go on to the unlikely files.
	sweepIdleDelay = 3 * time.Second
	// So does sweepQuietDelay without an open that counts, because a backup or a polling program may run all night.
	// It also lifts the limit of prefetch.Allowance.
	sweepQuietDelay = time.Minute
	// Planning takes at most 1/planPauseFactor of the time.
	planPauseFactor    = 50
	sweepRetryInterval = time.Minute
	sweepWindowBytes   = 16 << 20
	sweepWindowCount   = 128
	// A version that the cache has evicted is fetched again only after refetchInterval and a further open.
	refetchInterval       = 12 * time.Hour
	maxFetchedCount       = 1 << 18
	maxPrefetchListLength = 16384
)

const (
	// ListingLookahead is the number of directories that a background task lists at once.
	ListingLookahead = 16
	batchRecordCount = 256
)

// projectTable is the state of the tasks that keep the office's projects cached.
type projectTable struct {
	interests    *prefetch.Interests
	budget       prefetch.Budget
	allowance    prefetch.Allowance
	listings     listingCache
	directoryIDs map[string]bool   // of the last plan
	due          monitor.Condition // broadcast when interests change, the plan is outdated or a fetch ends
	isOutdated   bool
	isIncomplete bool // a file of the plan has been skipped or has failed
	pendingCount int
	guessedBytes uint64 // that the allowance has paid for
	lastOpenTime time.Duration
	changeTime   time.Duration // of the interests

	fetchedIDs       map[string]bool // content IDs
	fetchedStartTime time.Duration
}

// LoadProjects loads the office's interests, and starts the tasks that fetch their files.
func (p *Prefetcher) LoadProjects() {
	stored := prefetch.Snapshot{}
	replica.ScanPrefix(p.primaryTerm, interestPrefix, func(record replica.Record) {
		stored[strings.TrimPrefix(record.Key, interestPrefix)] = replica.Decode[api.DirectoryInterest](record)
	})
	if len(stored) == 0 {
		p.primaryTerm.Apply(replica.NewPrefixDeletion(usedPrefix))
	}
	p.projects = projectTable{
		interests: prefetch.NewInterests(stored), due: p.monitor.NewCondition(), isOutdated: len(stored) > 0, lastOpenTime: p.monitor.Now(), changeTime: p.monitor.Now(),
		fetchedIDs: map[string]bool{},
		budget:     prefetch.Budget{RefillTime: replica.Load[wrapperspb.Int64Value](p.primaryTerm, refillTimeKey).GetValue()},
	}
	p.monitor.Spawn(p.runInterestWriter)
	p.monitor.Spawn(p.runProjectSweeps)
}

func (p *Prefetcher) noteInterest(open prefetch.Open, listAncestorIDs func() []string) {
	table := &p.projects
	hadChanges := table.interests.HasChanges()
	table.lastOpenTime = open.Time
	table.interests.NoteOpen(open, listAncestorIDs)
	if !hadChanges && table.interests.HasChanges() {
		table.due.Broadcast()
	}
}

// runInterestWriter stores the interests, so that no open waits for that.
func (p *Prefetcher) runInterestWriter() {
	for table := &p.projects; !p.monitor.IsClosed(); {
		if !table.interests.HasChanges() {
			table.due.Wait()
			continue
		}
		var records []replica.Record
		changes := table.interests.TakeChanges()
		for _, directoryID := range slices.Sorted(maps.Keys(changes)) {
			if interest := changes[directoryID]; interest != nil {
				records = append(records, replica.NewRecord(interestPrefix+directoryID, interest))
			} else {
				records = append(records, replica.NewDeletion(interestPrefix+directoryID))
			}
		}
		p.ApplyInBatches(records)
		table.changeTime = p.monitor.Now()
		p.invalidatePlan()
		p.monitor.Sleep(interestWriteInterval)
	}
}

func (p *Prefetcher) invalidatePlan() {
	if !p.projects.isOutdated {
		p.projects.isOutdated = true
		p.projects.due.Broadcast()
	}
}

// CountGuesses returns the bytes that were fetched for projects while users worked, and those of them that were read.
func (p *Prefetcher) CountGuesses() (guessedBytes, readBytes uint64) {
	return p.projects.guessedBytes, p.projects.allowance.HitBytes()
}

// WakePrefetchTasks lets the tasks notice that the file system has closed.
func (p *Prefetcher) WakePrefetchTasks() { p.projects.due.Broadcast() }

// isProjectDirectory reports whether the office has opened files in a directory lately, or is expected to.
func (p *Prefetcher) isProjectDirectory(directoryID string) bool {
	return p.projects.directoryIDs[directoryID] || p.projects.interests.IsUsed(directoryID, p.monitor.ReadWallTime())
}

func (p *Prefetcher) measureTimeUntilIdle() time.Duration {
	return min(p.projects.lastOpenTime+sweepIdleDelay, p.projects.changeTime+sweepQuietDelay) - p.monitor.Now()
}

func (p *Prefetcher) areUsersWorking() bool {
	return p.monitor.Now() < p.projects.changeTime+sweepQuietDelay
}

// runProjectSweeps plans and fetches whenever the office's interests or their files have changed.
func (p *Prefetcher) runProjectSweeps() {
	var nextPlanTime time.Duration
	for table := &p.projects; !p.monitor.IsClosed(); {
		delay := nextPlanTime - p.monitor.Now()
		if !table.isOutdated {
			delay += sweepRetryInterval
		}
		switch isComplete, lifetime := !table.isOutdated && !table.isIncomplete, table.listings.expire(p.monitor.Now()); {
		case isComplete && lifetime > 0:
			table.due.WaitTimeout(lifetime)
		case isComplete:
			table.due.Wait()
		case delay > 0:
			table.due.WaitTimeout(delay)
		default:
			nextPlanTime = p.sweepProjects()
		}
	}
}

// sweepProjects blocks until it has requested the files of a new plan, or that plan is outdated.
func (p *Prefetcher) sweepProjects() (nextPlanTime time.Duration) {
	table, startTime := &p.projects, p.monitor.Now()
	table.isOutdated, table.isIncomplete = false, false
	snapshot, planBytes, wallTime := table.interests.Snapshot(), p.refreshBudget().GetPlanBytes(), p.monitor.ReadWallTime()
	var plan prefetch.Plan
	var unlistedIDs []string
	listings := table.listings.refresh(startTime)
	if planBytes == 0 || p.monitor.RunUnlocked(func() error {
		plan = snapshot.ComputePlan(func(directoryID string) prefetch.Listing {
			if _, isCached := listings[directoryID]; !isCached && p.catalog.IsListed(directoryID) {
				listings[directoryID] = prefetch.NewListing(p.listPrefetchable(directoryID))
			} else if !isCached {
				unlistedIDs = append(unlistedIDs, directoryID)
			}
			return listings[directoryID]
		}, planBytes, wallTime)
		return nil
	}) != nil {
		return startTime
	}
	table.directoryIDs, nextPlanTime = plan.DirectoryIDs, p.monitor.Now()+max(planPauseFactor*(p.monitor.Now()-startTime), interestWriteInterval)
	for _, file := range plan.Files {
		if p.isFetched(file.ContentID) {
			continue
		}
		if !p.waitForSweepTurn(file.IsLikely(), nextPlanTime) {
			return nextPlanTime
		}
		// A file that the office has written or read is no guess. It is likely and cached, so its charge would only displace the others.
		isCharged := p.areUsersWorking() && file.Office != p.config.Office && !table.allowance.IsRead(file.Key)
		if isCharged && (table.allowance.IsPartlyRead(file.Key) || !table.allowance.CanAfford(file.Size)) {
			table.isIncomplete = true
			continue
		}
		if isExcluded, err := p.shares.IsExcluded(file.Key.DirectoryID); isExcluded {
			table.isIncomplete = table.isIncomplete || err != nil
			continue
		}
		if p.hubCalls.PreloadName(file.Key) != nil {
			return nextPlanTime
		}
		p.fetchWhenLinkIsIdle(p.catalog.Get(file.Key), isCharged)
	}
	for batch := range slices.Chunk(unlistedIDs, ListingLookahead) {
		if !p.waitForSweepTurn(false, nextPlanTime) || p.listings.LoadDirectories(batch) != nil {
			table.isIncomplete = true
			break
		}
		table.isOutdated = true
	}
	return nextPlanTime
}

// waitForSweepTurn blocks until the sweep may make its next request. It returns false if a new plan is due.
func (p *Prefetcher) waitForSweepTurn(isLikely bool, nextPlanTime time.Duration) bool {
	for table := &p.projects; !p.monitor.IsClosed() && (!table.isOutdated || p.monitor.Now() < nextPlanTime); {
		switch delay := p.measureTimeUntilIdle(); {
		case !isLikely && delay > 0 && table.isOutdated:
			table.due.WaitTimeout(min(delay, nextPlanTime-p.monitor.Now()))
		case !isLikely && delay > 0:
			table.due.WaitTimeout(delay)
		case table.pendingCount >= sweepWindowCount || table.pendingCount > 1 && table.budget.PendingBytes >= sweepWindowBytes:
			table.due.Wait()
		default:
			return true
		}
	}
	return false
}

// listPrefetchable runs without the mutex.
func (p *Prefetcher) listPrefetchable(directoryID string) []*api.Entry {
	return p.selectPrefetchable(p.catalog.ListEntries(namespace.Key{DirectoryID: directoryID}, maxPrefetchListLength))
}

// selectPrefetchable removes all from entries but directories, and files that have bytes and are no backups.
// It does not need the mutex.
func (p *Prefetcher) selectPrefetchable(entries []*api.Entry) []*api.Entry {
	isBackup := map[string]bool{}
	for _, entry := range entries {
		for _, name := range p.config.Patterns.ListCompanions(entry.GetKey().GetName()) {
			isBackup[name] = true
		}
	}
	return slices.DeleteFunc(entries, func(entry *api.Entry) bool {
		inode, name := entry.GetInode(), entry.GetKey().GetName()
		return entry.GetHidden() || !namespace.IsDirectory(inode) && (inode.GetContent().GetSize() == 0 || isBackup[name] && !p.config.Patterns.IsOwnerFile(name))
	})
}

func (p *Prefetcher) refreshBudget() *prefetch.Budget {
	budget := &p.projects.budget
	budget.CapacityBytes, budget.FreeBytes = p.config.Content.GetCacheSpace()
	return budget
}

func (p *Prefetcher) isFetched(contentID string) bool {
	table := &p.projects
	if len(table.fetchedIDs) >= maxFetchedCount || table.lastOpenTime-table.fetchedStartTime > refetchInterval {
		table.fetchedIDs, table.fetchedStartTime = map[string]bool{}, p.monitor.Now()
	}
	return table.fetchedIDs[contentID]
}

// fetchWhenLinkIsIdle starts to fetch the bytes of entry, if the budget allows it. With isCharged, the allowance pays for them.
func (p *Prefetcher) fetchWhenLinkIsIdle(entry *api.Entry, isCharged bool) {
	table, root, contentID := &p.projects, entry.GetInode().GetContent(), entry.GetInode().GetContentId()
	if root.GetSize() == 0 || p.isFetched(contentID) {
		return
	}
	if !p.hub.GetShard(entry.GetKey().GetDirectoryId()).IsConnected() || !p.refreshBudget().Reserve(root.GetSize(), p.monitor.ReadWallTime()) {
		table.isIncomplete = true
		return
	}
	table.fetchedIDs[contentID] = contentID != ""
	table.pendingCount++
	if isCharged {
		table.allowance.StartGuess(namespace.DecodeKey(entry.GetKey()), root.GetSize())
	}
	fetch := p.config.Content.Prefetch(root, content.UrgencyIdle)
	p.monitor.Spawn(func() { p.awaitIdleFetch(fetch, entry, isCharged) })
}

// awaitIdleFetch blocks until fetch has ended, and returns its bytes to the budget.
func (p *Prefetcher) awaitIdleFetch(fetch content.Fetch, entry *api.Entry, isCharged bool) {
	table, root, contentID := &p.projects, entry.GetInode().GetContent(), entry.GetInode().GetContentId()
	var fetchedBytes uint64
	if p.monitor.RunUnlocked(func() (err error) { fetchedBytes, err = fetch.Wait(); return err }) != nil {
		delete(table.fetchedIDs, contentID)
		table.isIncomplete = true
	}
	if isCharged {
		table.guessedBytes += min(fetchedBytes, root.GetSize())
		table.allowance.Refund(namespace.DecodeKey(entry.GetKey()), root.GetSize()-min(fetchedBytes, root.GetSize()))
	}
	if p.refreshBudget().FinishFetch(root.GetSize(), fetchedBytes, p.monitor.ReadWallTime()) && !p.monitor.IsClosed() {
		p.primaryTerm.Apply(replica.NewRecord(refillTimeKey, wrapperspb.Int64(table.budget.RefillTime)))
	}
	table.pendingCount--
	table.due.Broadcast()
}

// PrefetchChanges fetches other offices' new versions in the directories that this office has used.
// Those in the rest of its projects wait for a sweep.
func (p *Prefetcher) PrefetchChanges(changes []catalog.Change) {
	var entries []*api.Entry
	for _, change := range changes {
		inode, directoryID := change.Entry.GetInode(), change.Entry.GetKey().GetDirectoryId()
		if inode == nil || inode.GetAuthor().GetOffice() == p.config.Office || !p.isProjectDirectory(directoryID) {
			continue
		}
		p.projects.listings.invalidate(directoryID)
		if isExcluded, isKnown := p.shares.FindVerdict(directoryID); isExcluded && isKnown {
			continue
		} else if !isKnown || namespace.IsDirectory(inode) || !p.projects.interests.IsUsed(directoryID, p.monitor.ReadWallTime()) {
			p.invalidatePlan()
		} else if inode.GetContentId() != change.Previous.GetInode().GetContentId() {
			entries = append(entries, change.Entry)
		}
	}
	for _, entry := range p.selectPrefetchable(entries) {
		p.fetchWhenLinkIsIdle(entry, false)
	}
}

// ApplyInBatches stores records in writes of a bounded size.
func (p *Prefetcher) ApplyInBatches(records []replica.Record) {
	for batch := range slices.Chunk(records, batchRecordCount) {
		p.primaryTerm.Apply(batch...)
	}
}
