// Package prefetcher downloads the files that package prefetch expects to be opened. No call waits for it.
//
// Invariant: it takes no lease, and changes nothing but the cache, the catalog and its own records.
package prefetcher

import (
	"time"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/prefetch"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/vfs/hubcall"
	"leasefs/internal/edge/vfs/listing"
	"leasefs/internal/edge/vfs/shares"
)

// This file passes opens and reads to package prefetch, and follows its advice for each client.

const (
	runPollInterval  = 250 * time.Millisecond
	maxRunCount      = 1024
	maxRunFetchCount = 4096
)

// Prefetcher has each client's run of opens, and the office's projects.
type Prefetcher struct {
	config      *host.Config
	primaryTerm replica.PrimaryTerm
	catalog     *catalog.Catalog
	leaseTable  *leaseclient.Table
	monitor     *monitor.Monitor
	hub         *hubsession.Sessions
	hubCalls    *hubcall.Caller
	listings    *listing.Lister
	shares      *shares.Table

	runs     map[RunKey]*clientRun
	projects projectTable
}

// New returns a Prefetcher with its collaborators.
func New(
	config *host.Config, primaryTerm replica.PrimaryTerm, catalog *catalog.Catalog, leaseTable *leaseclient.Table, monitor *monitor.Monitor,
	hub *hubsession.Sessions, hubCalls *hubcall.Caller, listings *listing.Lister, shares *shares.Table,
) *Prefetcher {
	return &Prefetcher{
		config: config, primaryTerm: primaryTerm, catalog: catalog, leaseTable: leaseTable, monitor: monitor, hub: hub, hubCalls: hubCalls,
		listings: listings, runs: map[RunKey]*clientRun{}, shares: shares,
	}
}

// RunKey has no client for local processes, because a script starts one for each file.
type RunKey struct {
	UID    uint32
	Client filesystem.ClientID
}

// NewRunKey returns the key of the run that the opens of a client belong to.
func NewRunKey(uid uint32, client filesystem.ClientID, isRemote bool) RunKey {
	if isRemote {
		return RunKey{uid, client}
	}
	return RunKey{UID: uid}
}

// clientRun is a prefetch.Run with the work that it has started.
type clientRun struct {
	advisor  prefetch.Run
	fetches  []content.Fetch
	hasEnded bool
}

// addFetches cancels the oldest fetches beyond maxRunFetchCount, and all if the run has ended.
func (r *clientRun) addFetches(added ...content.Fetch) {
	for r.fetches = append(r.fetches, added...); len(r.fetches) > maxRunFetchCount || r.hasEnded && len(r.fetches) > 0; r.fetches = r.fetches[1:] {
		r.fetches[0].Cancel()
	}
}

func (p *Prefetcher) describeOpen(op *call.Operation, opened *nodes.Node) (open prefetch.Open, listAncestorIDs func() []string) {
	open = prefetch.Open{
		Key: opened.Key(), UID: op.UID, IsWrite: op.User != nil, IsWriteOnly: op.User != nil && !op.ReadsContent,
		IsDirectoryUnused: !p.projects.interests.IsUsed(opened.Key().DirectoryID, p.monitor.ReadWallTime()),
		NeedsLease:        op.User != nil && p.leaseTable.Get(opened.Key()) == nil,
		StartTime:         op.Start, Time: p.monitor.Now(), WallTime: p.monitor.ReadWallTime(),
	}
	return open, func() []string { return append(opened.Parent().ListAncestorIDs(), namespace.RootID)[1:] }
}

// NoteOpenStart precedes the wait for a lease. It ignores opens that read nothing, and the steps of a save.
func (p *Prefetcher) NoteOpenStart(op *call.Operation, opened *nodes.Node) {
	name, key := opened.Key().Name, NewRunKey(op.UID, op.Client, op.IsRemote)
	if opened.Link() == nodes.LinkHistoric || namespace.IsDirectory(opened.Inode()) || op.User != nil && !op.ReadsContent ||
		p.config.Patterns.IsOwnerFile(name) || p.config.Patterns.IsTemporary(name) {
		return
	}
	run := p.runs[key]
	if run == nil || run.advisor.HasEnded(op.Start) {
		if run == nil && len(p.runs) == maxRunCount {
			return
		}
		run = &clientRun{}
		p.runs[key] = run
		p.monitor.Spawn(func() { p.watchRun(key, run) })
	}
	run.advisor.NoteOpen(p.describeOpen(op, opened))
	p.followAdvice(run)
}

// NoteOpen follows an open that has succeeded.
func (p *Prefetcher) NoteOpen(op *call.Operation, opened *nodes.Node) {
	if opened.Link() != nodes.LinkHistoric {
		p.noteInterest(p.describeOpen(op, opened))
		if inode := opened.Inode(); inode.GetAuthor().GetOffice() != p.config.Office {
			p.projects.allowance.NoteOpen(opened.Key(), inode.GetContent().GetSize())
		}
		p.noteActivity(NewRunKey(op.UID, op.Client, op.IsRemote), opened.Key())
	}
}

// NoteReadEnd follows a read of byteCount bytes.
func (p *Prefetcher) NoteReadEnd(reader *opens.Handle, byteCount int) {
	if hitBytes := p.projects.allowance.NoteRead(reader.Node().Key(), uint64(byteCount)); hitBytes > 0 {
		p.projects.budget.NoteHit(hitBytes, p.monitor.ReadWallTime())
	}
	p.noteActivity(NewRunKey(reader.UID(), reader.Client(), reader.IsRemote()), reader.Node().Key())
}

// NoteActivity marks a moment after which a program would open its next file.
func (p *Prefetcher) noteActivity(client RunKey, key namespace.Key) {
	now := p.monitor.Now()
	p.projects.interests.NoteActivity(client.UID, now)
	if run := p.runs[client]; run != nil {
		run.advisor.NoteActivity(key, now)
	}
}

// NoteRunSave follows a save of key in place, or a rename onto it.
func (p *Prefetcher) NoteRunSave(client RunKey, key namespace.Key) {
	if run := p.runs[client]; run != nil {
		run.advisor.NoteSave(key)
	}
}

func (p *Prefetcher) followAdvice(run *clientRun) {
	advice := run.advisor.Advise()
	for _, document := range advice.Lookups {
		p.monitor.Spawn(func() { p.lookUpReferences(run, document) })
	}
	for _, document := range advice.Fetches {
		p.monitor.Spawn(func() { p.fetchReferences(run, document) })
	}
	for _, key := range advice.Guesses {
		p.monitor.Spawn(func() { p.fetchSiblings(run, key) })
	}
}

// watchRun blocks until run has ended. It publishes what the run has learned at each pause.
func (p *Prefetcher) watchRun(key RunKey, run *clientRun) {
	for !run.hasEnded {
		p.monitor.Sleep(runPollInterval)
		if run.hasEnded = p.monitor.IsClosed() || run.advisor.HasEnded(p.monitor.Now()); run.hasEnded {
			if run.addFetches(); p.runs[key] == run {
				delete(p.runs, key)
			}
		}
		if p.monitor.Now()-run.advisor.GetActivityTime() >= runPollInterval {
			p.publishReferences(run)
		}
	}
}

// fetchSiblings blocks while it reads the directory of key.
func (p *Prefetcher) fetchSiblings(run *clientRun, key namespace.Key) {
	var fetches []content.Fetch
	cacheBytes := p.refreshBudget().CapacityBytes
	p.monitor.ReleaseMutexDuring(func() {
		likely, possible := prefetch.SelectSiblings(p.catalog.ListEntries(key.Directory(), maxRunFetchCount), key.Name, cacheBytes)
		for _, root := range likely {
			fetches = append(fetches, p.config.Content.Prefetch(root, content.UrgencyExpected))
		}
		for _, root := range possible {
			fetches = append(fetches, p.config.Content.Prefetch(root, content.UrgencyIdle))
		}
	})
	run.addFetches(fetches...)
}
