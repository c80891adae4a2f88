// Package ahead takes the leases that a client is about to need, while it changes or opens name after name.
//
// They are ordinary, transient leases. A wrong guess costs time, and never a refusal while the link works.
//
// Invariant: a burst has leases on at most aheadFactor existing names for each one that it has used, and on at most maxAheadCount.
// They count as last used at its last step on a new name, so idle.Releaser returns them soon after that.
package ahead

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/leases/idle"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/prefetcher"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/vfs/acquire"
	"leasefs/internal/edge/vfs/hubcall"
	"leasefs/internal/edge/vfs/listing"
)

const (
	maxClientCount  = 1024
	maxDelayedCount = 1 << 14
	refreshInterval = 250 * time.Millisecond
	// repeatDelay follows a request that has not brought a lease, and largeDirectoryDelay the count of a directory that is too large for one.
	repeatDelay         = time.Second
	largeDirectoryDelay = time.Minute
	// For up to maxStepWait, a burst goes on while it waits for the hub.
	maxStepWait = 5 * time.Second
	// maxAheadTime returns the leases that a long burst has passed over.
	maxAheadTime = time.Minute
	// A directory in which other offices have recalled maxRecalledCount leases of a burst gets none ahead for contentionDelay.
	maxRecalledCount = 2
	contentionDelay  = 5 * time.Second
)

// Planner has the bursts of the office's clients.
type Planner struct {
	config     *host.Config
	catalog    *catalog.Catalog
	log        *oplog.Log
	leaseTable *leaseclient.Table
	monitor    *monitor.Monitor
	hub        *hubsession.Sessions
	tree       *tree.Tree
	edits      *edits.Table
	hubCalls   *hubcall.Caller
	leases     *leases.Manager
	sets       *filesets.Index
	listings   *listing.Lister
	acquirer   *acquire.Acquirer

	bursts      *simplelru.LRU[prefetcher.RunKey, *burst]
	isRequested map[namespace.Key]bool
	answered    monitor.Condition
	// delayedUntil has the time from which a lease may be asked for again, and contendedUntil that for all names of a directory.
	delayedUntil   *simplelru.LRU[namespace.Key, time.Duration]
	contendedUntil *simplelru.LRU[string, time.Duration]
}

// New returns a Planner with its collaborators.
func New(
	config *host.Config, catalog *catalog.Catalog, log *oplog.Log, leaseTable *leaseclient.Table, monitor *monitor.Monitor, hub *hubsession.Sessions,
	tree *tree.Tree, edits *edits.Table, hubCalls *hubcall.Caller, leases *leases.Manager, sets *filesets.Index, listings *listing.Lister,
	acquirer *acquire.Acquirer,
) *Planner {
	p := &Planner{
		config: config, catalog: catalog, log: log, leaseTable: leaseTable, monitor: monitor, hub: hub, tree: tree, edits: edits, hubCalls: hubCalls,
		leases: leases, sets: sets, listings: listings, acquirer: acquirer, isRequested: map[namespace.Key]bool{}, answered: monitor.NewCondition(),
	}
	// These fail only for a size below 1.
	p.bursts, _ = simplelru.NewLRU[prefetcher.RunKey, *burst](maxClientCount, nil)
	p.delayedUntil, _ = simplelru.NewLRU[namespace.Key, time.Duration](maxDelayedCount, nil)
	p.contendedUntil, _ = simplelru.NewLRU[string, time.Duration](maxDelayedCount, nil)
	return p
}

func getClient(op *call.Operation) prefetcher.RunKey {
	return prefetcher.NewRunKey(op.UID, op.Client, op.IsRemote)
}

// BeginStep may block. It precedes the locking of name, and waits for a request that is bringing its lease.
func (p *Planner) BeginStep(op *call.Operation, name *call.Name) error {
	key := name.Key
	isMiss := p.leaseTable.Get(key) == nil && (p.leaseTable.GetDirectoryLease(key.DirectoryID) == nil || p.leaseTable.IsExcluded(key))
	if !isMiss && !p.bursts.Contains(getClient(op)) || !p.isDocument(op, key) {
		return nil
	}
	next := step{key: key, path: []namespace.Key{key}}
	inode := p.tree.GetLiveInode(key)
	if inode != nil && !namespace.IsDirectory(inode) {
		next.inodeNumber = computeInodeNumber(inode)
	}
	switch {
	case inode == nil:
		next.kind = stepCreation
	case namespace.IsDirectory(inode) && name.Intent == call.IntentAttributes:
		next.kind, next.path = stepDirectoryChange, []namespace.Key{{DirectoryID: inode.GetFileId()}, key}
	case namespace.IsDirectory(inode):
		return p.awaitRequests(op, key) // BeginRemoval has counted it, and a move says nothing about the names beneath it
	case name.Intent == call.IntentOpen:
		if next.kind = stepOpen; op.ReadsContent {
			next.contentID = nodes.GetContentID(inode)
		}
	}
	if !isMiss {
		p.addStep(op, name, next)
		return nil
	}
	return p.addMiss(op, name, next, key, key.Directory())
}

// BeginRemoval may block. It is BeginStep for the removal of the empty directory at name, which needs its directory lease too.
func (p *Planner) BeginRemoval(op *call.Operation, name *call.Name, directoryID string) error {
	if !p.isDocument(op, name.Key) {
		return nil
	}
	next := step{kind: stepDirectoryRemoval, key: name.Key, path: []namespace.Key{{DirectoryID: directoryID}, name.Key}}
	if p.leases.CoverName(name.Key) != nil && p.leaseTable.GetDirectoryLease(directoryID) != nil {
		p.addStep(op, name, next)
		return nil
	}
	return p.addMiss(op, name, next, next.path...)
}

// EndStep follows the last wait of op for the lease of name.
func (p *Planner) EndStep(op *call.Operation, name *call.Name) {
	if b, isKnown := p.bursts.Peek(getClient(op)); isKnown && b.lastStep.key == name.Key && p.monitor.Now()-b.stepTime < maxStepWait {
		b.endStep(p.monitor.Now())
	}
}

// isDocument is false for the other names that an edit of one document uses, and for those whose leases the hub cannot grant now.
func (p *Planner) isDocument(op *call.Operation, key namespace.Key) bool {
	patterns := p.config.Patterns
	return op.User != nil && !filesystem.IsLockDirectoryID(key.DirectoryID) && p.hub.GetShard(key.DirectoryID).IsConnected() &&
		!p.tree.IsInsideUnsentDirectory(key) && p.edits.GetSession(key) == nil && p.edits.FindDocumentSession(key) == nil &&
		!patterns.IsMutex(key.Name) && !patterns.IsOwnerFile(key.Name) && !patterns.IsTemporary(key.Name) &&
		!p.edits.IsTemporaryName(op.UID, key) && !namespace.IsJournalName(key.Name)
}

// addMiss may block. It adds a step whose lease the office lacks. That is no miss if one of keys has been asked for already.
func (p *Planner) addMiss(op *call.Operation, name *call.Name, next step, keys ...namespace.Key) error {
	keys = slices.DeleteFunc(slices.Clone(keys), func(key namespace.Key) bool { return !p.isRequested[key] })
	next.isMiss = len(keys) == 0
	p.addStep(op, name, next)
	return p.awaitRequests(op, keys...)
}

// awaitRequests blocks while a request for one of keys is in flight.
func (p *Planner) awaitRequests(op *call.Operation, keys ...namespace.Key) error {
	isAnswered := func() bool {
		return !slices.ContainsFunc(keys, func(key namespace.Key) bool { return p.isRequested[key] })
	}
	if isAnswered() {
		return nil
	}
	if err := p.hubCalls.WaitForHandOff(op, p.hub.GetShard(keys[0].DirectoryID), p.answered, isAnswered); !errors.Is(err, filesystem.ErrCutOff) {
		return err
	}
	return nil // the caller applies the rules of an outage
}

// addStep adds next to the burst of op, and makes the requests that follow from it.
func (p *Planner) addStep(op *call.Operation, name *call.Name, next step) {
	client, now := getClient(op), p.monitor.Now()
	next.document = namespace.NewSetID(p.sets.FindLeaseKey(next.key), false)
	for _, ancestor := range name.Directory.ListAncestors() {
		next.path = append(next.path, ancestor.Key())
	}
	b, isKnown := p.bursts.Get(client)
	if isKnown && p.hasSavedOpenedFile(b) {
		b.isActive, isKnown = false, false
	}
	if !isKnown || !b.isContinuedBy(next, now, p.isWaiting(b)) {
		if isKnown && b.isActive {
			return // other work of the same user
		}
		if p.bursts.Remove(client); !next.isMiss {
			return
		}
		b = newBurst(op.User)
		p.bursts.Add(client, b)
	}
	isRepeated := b.isUsed[next.key]
	if b.addStep(next, now); !b.isActive && len(b.missed) >= burstLength {
		b.isActive = true
		p.monitor.Spawn(func() { p.watchBurst(client, b) })
	}
	if !b.isActive {
		return
	}
	if next.isMiss && !isRepeated {
		if p.refreshLeases(b); next.kind == stepCreation {
			p.requestFilledDirectory(b, next.key.Directory())
		} else if !b.restartOrderedWalk() {
			b.restartWalk()
		}
	}
	p.continueWalk(b)
}

// hasSavedOpenedFile reports whether the client of b edits its documents one by one, instead of loading them together.
func (p *Planner) hasSavedOpenedFile(b *burst) bool {
	return slices.ContainsFunc(b.lastOpens, func(opened step) bool {
		inode := p.tree.GetLiveInode(opened.key)
		return nodes.GetContentID(inode) != opened.contentID && (inode == nil || inode.GetAuthor().GetOffice() == p.config.Office)
	})
}

// isWaiting reports whether the last miss of b waits for the hub.
func (p *Planner) isWaiting(b *burst) bool {
	return p.acquirer.IsAcquiring(b.lastMiss.key) || p.acquirer.IsAcquiring(b.lastMiss.path[0])
}

// watchBurst blocks until b has ended, and keeps its leases until then.
func (p *Planner) watchBurst(client prefetcher.RunKey, b *burst) {
	for ; !p.monitor.IsClosed() && b.isActive && p.monitor.Now()-b.progressTime < idle.TransientLeaseIdleTime; p.monitor.Sleep(refreshInterval) {
		if p.monitor.Now()-b.missTime < maxStepWait && p.isWaiting(b) {
			b.progressTime = p.monitor.Now()
		}
		p.refreshLeases(b)
		p.continueWalk(b)
	}
	b.isActive = false
	if current, _ := p.bursts.Peek(client); current == b {
		p.bursts.Remove(client)
	}
}

// refreshLeases counts the last step of b as a use of its leases. It gives up those in the directories where another office works too.
func (p *Planner) refreshLeases(b *burst) {
	now := p.monitor.Now()
	for key, held := range b.held {
		if !p.leaseTable.IsHeld(held.Ref) && now-held.UseTime < idle.TransientLeaseIdleTime {
			if b.recalledCounts[key.DirectoryID]++; key.Name == "" {
				b.recalledCounts[key.DirectoryID] += maxRecalledCount
			}
		}
	}
	for _, directoryID := range slices.Sorted(maps.Keys(b.recalledCounts)) {
		if b.recalledCounts[directoryID] >= maxRecalledCount {
			p.contendedUntil.Add(directoryID, now+contentionDelay)
			delete(b.recalledCounts, directoryID)
		}
	}
	for key, held := range b.held {
		switch {
		case !p.leaseTable.IsHeld(held.Ref), !held.IsTransient, now-held.GrantTime > maxAheadTime && !held.isFilled:
			b.dropLease(key)
		case p.isContended(key.DirectoryID):
			if b.dropLease(key); held.UseTime <= b.progressTime {
				held.UseTime = now - idle.RecentUseTime
			}
		case !held.isFilled:
			held.UseTime = max(held.UseTime, b.progressTime)
		}
	}
}

func (p *Planner) isContended(directoryID string) bool {
	endTime, isKnown := p.contendedUntil.Peek(directoryID)
	return isKnown && p.monitor.Now() < endTime
}

// canRequest reports whether the office lacks the lease on key, has no changes of it, and has not just asked for it.
func (p *Planner) canRequest(key namespace.Key) bool {
	endTime, isDelayed := p.delayedUntil.Peek(key)
	directory := p.leaseTable.GetDirectoryLease(key.DirectoryID)
	return p.leaseTable.Get(key) == nil && (directory == nil || p.leaseTable.IsExcluded(key)) && !p.isRequested[key] && !p.acquirer.IsAcquiring(key) &&
		(!isDelayed || p.monitor.Now() >= endTime) && !p.isContended(key.DirectoryID) && !p.tree.IsInsideUnsentDirectory(key) &&
		p.log.GetLast(key) == nil && p.edits.GetSession(key) == nil
}

// requestFilledDirectory asks for the absent names of a directory in which b creates names.
func (p *Planner) requestFilledDirectory(b *burst, directory namespace.Key) {
	if !p.canRequest(directory) {
		return
	}
	p.isRequested[directory] = true
	p.monitor.Spawn(func() {
		entries, err := p.readPage([]walkPosition{{Key: directory}}, lease.MaxExclusions+1)
		if delete(p.isRequested, directory); len(entries) > lease.MaxExclusions {
			p.delayedUntil.Add(directory, p.monitor.Now()+largeDirectoryDelay)
		} else if err == nil && b.isActive {
			p.startRequest(b, acquire.Batch{DirectoryID: directory.DirectoryID, User: b.user, IncludesDirectory: true}, 0)
		}
		p.answered.Broadcast()
	})
}

// startRequest sends batch in the background. directoryCost is that of its directory lease, if any.
func (p *Planner) startRequest(b *burst, batch acquire.Batch, directoryCost int) {
	var keys []namespace.Key
	for _, name := range batch.Names {
		keys = append(keys, namespace.Key{DirectoryID: batch.DirectoryID, Name: name})
	}
	if batch.IncludesDirectory {
		keys = append(keys, namespace.Key{DirectoryID: batch.DirectoryID})
	}
	for _, key := range keys {
		p.isRequested[key] = true
	}
	cost := len(batch.Names) + directoryCost
	b.requestedCount, b.walk.requestCount = b.requestedCount+cost, b.walk.requestCount+1
	p.monitor.Spawn(func() {
		for _, key := range p.acquirer.AcquireBatch(batch) {
			held := &heldLease{Lease: p.leaseTable.Get(key), cost: 1, isFilled: !batch.RecallsIdle}
			if key.Name == "" {
				held.cost = directoryCost
			}
			if held.Lease != nil && !b.isUsed[key] {
				b.dropLease(key)
				b.held[key], b.heldCount = held, b.heldCount+held.cost
			}
		}
		for _, key := range keys {
			if delete(p.isRequested, key); p.leaseTable.Get(key) == nil {
				p.delayedUntil.Add(key, p.monitor.Now()+repeatDelay)
			}
		}
		b.requestedCount, b.walk.requestCount = b.requestedCount-cost, b.walk.requestCount-1
		p.answered.Broadcast()
		p.continueWalk(b)
	})
}
