package vfs

import (
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/prefetch"
	"leasefs/internal/edge/replica"
)

// Package prefetch plans which files the office should have cached. The tasks here fetch them in idle link time.

const (
	interestPrefix = replica.PrefixUser + "interest/1/" // an api.DirectoryInterest by directory ID
	refillTimeKey  = replica.PrefixUser + "prefetch-refill"
	// usedPrefix has the records that earlier versions kept instead.
	usedPrefix = replica.PrefixCache + "used/"

	interestWriteInterval = time.Second
	// sweepIdleDelay without an open lets the sweep go on to the unlikely files.
	sweepIdleDelay = 3 * time.Second
	// So does sweepQuietDelay without an open that counts, because a backup or a polling program may run all night.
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

// projectTable is the state of the tasks that keep the office's projects cached.
type projectTable struct {
	interests    *prefetch.Interests
	budget       prefetch.Budget
	directoryIDs map[string]bool // of the last plan
	due          sched.Cond      // broadcast when interests change, the plan is outdated or a fetch ends
	isOutdated   bool
	isIncomplete bool // a file of the plan has been skipped or has failed
	pendingCount int
	lastOpenTime time.Duration
	changeTime   time.Duration // of the interests

	fetchedIDs       map[string]bool // content IDs
	fetchedStartTime time.Duration
}

func (fs *FileSystem) loadProjects() {
	stored := prefetch.Snapshot{}
	replica.ScanPrefix(fs.primaryTerm, interestPrefix, func(record replica.Record) {
		stored[strings.TrimPrefix(record.Key, interestPrefix)] = replica.Decode[api.DirectoryInterest](record)
	})
	if len(stored) == 0 {
		fs.primaryTerm.Apply(replica.NewPrefixDeletion(usedPrefix))
	}
	fs.projects = projectTable{
		interests: prefetch.NewInterests(stored), due: fs.newCond(), isOutdated: len(stored) > 0, lastOpenTime: fs.now(), fetchedIDs: map[string]bool{},
		budget: prefetch.Budget{RefillTime: replica.Load[wrapperspb.Int64Value](fs.primaryTerm, refillTimeKey).GetValue()},
	}
	fs.spawn(fs.runInterestWriter)
	fs.spawn(fs.runProjectSweeps)
}

func (fs *FileSystem) noteInterest(open prefetch.Open, listAncestorIDs func() []string) {
	table := &fs.projects
	hadChanges := table.interests.HasChanges()
	table.lastOpenTime = open.Time
	table.interests.NoteOpen(open, listAncestorIDs)
	if !hadChanges && table.interests.HasChanges() {
		table.due.Broadcast()
	}
}

// runInterestWriter stores the interests, so that no open waits for that.
func (fs *FileSystem) runInterestWriter() {
	for table := &fs.projects; !fs.isClosed; {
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
		fs.applyInBatches(records)
		table.changeTime = fs.now()
		fs.invalidatePlan()
		fs.sleep(interestWriteInterval)
	}
}

func (fs *FileSystem) invalidatePlan() {
	if !fs.projects.isOutdated {
		fs.projects.isOutdated = true
		fs.projects.due.Broadcast()
	}
}

// isProjectDirectory reports whether the office has opened files in a directory lately, or is expected to.
func (fs *FileSystem) isProjectDirectory(directoryID string) bool {
	return fs.projects.directoryIDs[directoryID] || fs.projects.interests.IsUsed(directoryID, fs.readWallTime())
}

func (fs *FileSystem) measureTimeUntilIdle() time.Duration {
	return min(fs.projects.lastOpenTime+sweepIdleDelay, fs.projects.changeTime+sweepQuietDelay) - fs.now()
}

// runProjectSweeps plans and fetches whenever the office's interests or their files have changed.
func (fs *FileSystem) runProjectSweeps() {
	var nextPlanTime time.Duration
	for table := &fs.projects; !fs.isClosed; {
		delay := nextPlanTime - fs.now()
		if !table.isOutdated {
			delay += sweepRetryInterval
		}
		switch {
		case !table.isOutdated && !table.isIncomplete:
			table.due.Wait()
		case delay > 0:
			table.due.WaitTimeout(delay)
		default:
			nextPlanTime = fs.sweepProjects()
		}
	}
}

// sweepProjects blocks until it has requested the files of a new plan, or that plan is outdated.
func (fs *FileSystem) sweepProjects() (nextPlanTime time.Duration) {
	table, startTime := &fs.projects, fs.now()
	table.isOutdated, table.isIncomplete = false, false
	snapshot, planBytes, wallTime := table.interests.Snapshot(), fs.refreshBudget().GetPlanBytes(), fs.readWallTime()
	var plan prefetch.Plan
	var unlistedIDs []string
	if planBytes == 0 || fs.runUnlocked(func() error {
		plan = snapshot.ComputePlan(func(directoryID string) []*api.Entry {
			if !fs.catalog.IsListed(directoryID) {
				unlistedIDs = append(unlistedIDs, directoryID)
				return nil
			}
			return fs.listPrefetchable(directoryID)
		}, planBytes, wallTime)
		return nil
	}) != nil {
		return startTime
	}
	table.directoryIDs, nextPlanTime = plan.DirectoryIDs, fs.now()+max(planPauseFactor*(fs.now()-startTime), interestWriteInterval)
	for _, file := range plan.Files {
		if fs.isFetched(file.ContentID) {
			continue
		}
		if !fs.waitForSweepTurn(file.IsLikely(), nextPlanTime) || fs.preloadName(file.Key) != nil {
			return nextPlanTime
		}
		fs.fetchWhenLinkIsIdle(fs.catalog.Get(file.Key))
	}
	for batch := range slices.Chunk(unlistedIDs, listingLookahead) {
		if !fs.waitForSweepTurn(false, nextPlanTime) || fs.loadDirectories(batch) != nil {
			table.isIncomplete = true
			break
		}
		table.isOutdated = true
	}
	return nextPlanTime
}

// waitForSweepTurn blocks until the sweep may make its next request. It returns false if a new plan is due.
func (fs *FileSystem) waitForSweepTurn(isLikely bool, nextPlanTime time.Duration) bool {
	for table := &fs.projects; !fs.isClosed && (!table.isOutdated || fs.now() < nextPlanTime); {
		switch delay := fs.measureTimeUntilIdle(); {
		case !isLikely && delay > 0 && table.isOutdated:
			table.due.WaitTimeout(min(delay, nextPlanTime-fs.now()))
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

// loadDirectories blocks while it lists directories concurrently.
func (fs *FileSystem) loadDirectories(directoryIDs []string) error {
	for _, directoryID := range directoryIDs {
		fs.startListing(directoryID)
	}
	for _, directoryID := range directoryIDs {
		if err := fs.loadDirectory(&operation{}, directoryID); err != nil {
			return err
		}
	}
	return nil
}

// listPrefetchable runs without the mutex.
func (fs *FileSystem) listPrefetchable(directoryID string) []*api.Entry {
	return fs.selectPrefetchable(fs.catalog.ListEntries(namespace.Key{DirectoryID: directoryID}, maxPrefetchListLength))
}

// selectPrefetchable removes all from entries but directories, and files that have bytes and are no backups.
// It does not need the mutex.
func (fs *FileSystem) selectPrefetchable(entries []*api.Entry) []*api.Entry {
	isBackup := map[string]bool{}
	for _, entry := range entries {
		for _, name := range fs.config.Patterns.ListCompanions(entry.GetKey().GetName()) {
			isBackup[name] = true
		}
	}
	return slices.DeleteFunc(entries, func(entry *api.Entry) bool {
		inode, name := entry.GetInode(), entry.GetKey().GetName()
		return entry.GetHidden() || !isDirectory(inode) && (inode.GetContent().GetSize() == 0 || isBackup[name] && !fs.config.Patterns.IsOwnerFile(name))
	})
}

func (fs *FileSystem) refreshBudget() *prefetch.Budget {
	budget := &fs.projects.budget
	budget.CapacityBytes, budget.FreeBytes = fs.config.Content.GetCacheSpace()
	return budget
}

func (fs *FileSystem) isFetched(contentID string) bool {
	table := &fs.projects
	if len(table.fetchedIDs) >= maxFetchedCount || table.lastOpenTime-table.fetchedStartTime > refetchInterval {
		table.fetchedIDs, table.fetchedStartTime = map[string]bool{}, fs.now()
	}
	return table.fetchedIDs[contentID]
}

// fetchWhenLinkIsIdle starts to fetch the bytes of entry, if the budget allows it.
func (fs *FileSystem) fetchWhenLinkIsIdle(entry *api.Entry) {
	table, root, contentID := &fs.projects, entry.GetInode().GetContent(), entry.GetInode().GetContentId()
	if root.GetSize() == 0 || fs.isFetched(contentID) {
		return
	}
	if !fs.isConnected(fs.getShard(entry.GetKey().GetDirectoryId())) || !fs.refreshBudget().Reserve(root.GetSize(), fs.readWallTime()) {
		table.isIncomplete = true
		return
	}
	table.fetchedIDs[contentID] = contentID != ""
	table.pendingCount++
	fetch := fs.config.Content.Prefetch(root, content.UrgencyIdle)
	fs.spawn(func() {
		var fetchedBytes uint64
		if fs.runUnlocked(func() (err error) { fetchedBytes, err = fetch.Wait(); return err }) != nil {
			delete(table.fetchedIDs, contentID)
			table.isIncomplete = true
		}
		if fs.refreshBudget().FinishFetch(root.GetSize(), fetchedBytes, fs.readWallTime()) && !fs.isClosed {
			fs.primaryTerm.Apply(replica.NewRecord(refillTimeKey, wrapperspb.Int64(table.budget.RefillTime)))
		}
		table.pendingCount--
		table.due.Broadcast()
	})
}

// prefetchChanges fetches other offices' new versions in the directories that this office has used.
// Those in the rest of its projects wait for a sweep.
func (fs *FileSystem) prefetchChanges(changes []catalog.Change) {
	var entries []*api.Entry
	for _, change := range changes {
		inode, directoryID := change.Entry.GetInode(), change.Entry.GetKey().GetDirectoryId()
		if inode == nil || inode.GetAuthor().GetOffice() == fs.config.Office || !fs.isProjectDirectory(directoryID) {
			continue
		}
		if isDirectory(inode) || !fs.projects.interests.IsUsed(directoryID, fs.readWallTime()) {
			fs.invalidatePlan()
		} else if inode.GetContentId() != change.Previous.GetInode().GetContentId() {
			entries = append(entries, change.Entry)
		}
	}
	for _, entry := range fs.selectPrefetchable(entries) {
		fs.fetchWhenLinkIsIdle(entry)
	}
}
