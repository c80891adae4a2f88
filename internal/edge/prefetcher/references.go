package prefetcher

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/prefetch"
	"leasefs/internal/edge/vfs/hubcall"
)

// The hub keeps the list of the files that followed each document's open. No user sees a list: it only fills the
// catalog and the cache, behind the same permission checks as ever.

const (
	maxReferenceBytes = 32 << 20
	// One list fetches at most 1/referenceCacheDivisor of the cache, referenceWindowCount files at a time.
	referenceCacheDivisor = 16
	referenceWindowCount  = 256
	referenceListingCount = 64
)

// lookUpReferences blocks.
func (p *Prefetcher) lookUpReferences(run *clientRun, document *prefetch.Document) {
	response, err := p.hubCalls.CallOnce(p.hub.GetShard(document.Key.DirectoryID),
		&api.HubRequest{Body: &api.HubRequest_ReadReferences{ReadReferences: document.Key.Encode()}}, hubcall.CallTimeout)
	if document.SetStored(response.GetReferences(), err); !p.monitor.IsClosed() && !run.hasEnded {
		p.followAdvice(run)
	}
}

// publishReferences blocks. A list that does not reach the hub is learned again at the document's next open.
func (p *Prefetcher) publishReferences(run *clientRun) {
	for _, list := range run.advisor.TakeLists(run.hasEnded) {
		if shard := p.hub.GetShard(list.GetDocument().GetDirectoryId()); !p.monitor.IsClosed() && shard.IsConnected() {
			if _, err := p.hubCalls.CallOnce(shard, &api.HubRequest{Body: &api.HubRequest_StoreReferences{StoreReferences: list}}, hubcall.CallTimeout); err != nil {
				p.config.Logger.Debug("cannot store a reference list", "error", err)
			}
		}
	}
}

// visitReferences blocks. It visits the entries of the references that are files, in listed directories first,
// until the run ends.
func (p *Prefetcher) visitReferences(run *clientRun, document *prefetch.Document, visit func(namespace.Key, *api.Inode)) {
	remaining := document.ListReferences()
	visitKnown := func() {
		remaining = slices.DeleteFunc(remaining, func(key namespace.Key) bool {
			if p.hubCalls.PreloadName(key) != nil || p.monitor.IsClosed() || run.hasEnded {
				return true
			}
			if isExcluded, _ := p.shares.IsExcluded(key.DirectoryID); isExcluded { // after an error, the reader fetches the file
				return true
			}
			entry := p.catalog.Get(key)
			if inode := entry.GetInode(); inode != nil && inode.GetKind() == api.Kind_KIND_FILE && !entry.GetHidden() {
				visit(key, inode)
			}
			return entry != nil
		})
	}
	var unlistedIDs []string
	if p.monitor.RunUnlocked(func() error {
		unlistedIDs = slices.DeleteFunc(slices.Clone(document.ListDirectoryIDs()), p.catalog.IsListed)
		return nil
	}) != nil {
		return
	}
	visitKnown()
	for batch := range slices.Chunk(unlistedIDs, referenceListingCount) {
		if len(remaining) == 0 || p.listings.LoadDirectories(batch) != nil {
			return
		}
		visitKnown()
	}
	visitKnown()
}

// fetchReferences blocks.
func (p *Prefetcher) fetchReferences(run *clientRun, document *prefetch.Document) {
	remainingBytes := p.refreshBudget().CapacityBytes / referenceCacheDivisor
	var window []content.Fetch
	p.visitReferences(run, document, func(_ namespace.Key, inode *api.Inode) {
		if size := inode.GetContent().GetSize(); size <= min(maxReferenceBytes, remainingBytes) {
			remainingBytes -= size
			window = append(window, p.config.Content.Prefetch(inode.GetContent(), content.UrgencyExpected))
			run.addFetches(window[len(window)-1])
		}
		if len(window) == referenceWindowCount {
			_ = p.monitor.RunUnlocked(func() error { _, err := window[0].Wait(); return err }) // the reader gets the error if it persists
			window = window[1:]
		}
	})
}
