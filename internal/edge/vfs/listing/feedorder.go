package listing

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
)

// Only the change feed and a grant deliver all entries of a commit. Any other response can have some members of a file set
// without the rest, so it is stored only once the feed has reached its position. Other files do not wait, because the feed
// can be far behind after an outage.

// WaitForMemberCommits may block until the catalog has the commits that have changed the set members among entries.
// isCurrent is false if a catalog reset has voided the entries.
func (l *Lister) WaitForMemberCommits(op *call.Operation, entries ...*api.Entry) (isCurrent bool, err error) {
	resetCount := l.hub.ResetCount()
	for _, entry := range entries {
		if l.entryWriter.IsAheadOfSet(entry) {
			if err := l.waitForPosition(op, entry.GetKey().GetDirectoryId(), entry.GetPosition(), resetCount); err != nil {
				return false, err
			}
		}
	}
	return resetCount == l.hub.ResetCount(), nil
}

// waitForPosition may block until the feed of a directory's shard has reached position, or the catalog has been reset since resetCount.
func (l *Lister) waitForPosition(op *call.Operation, directoryID string, position, resetCount uint64) error {
	shard := l.hub.GetShard(directoryID)
	return l.hubCalls.WaitUntil(op, shard, l.monitor.Changed(), func() bool { return shard.Cursor() >= position || resetCount != l.hub.ResetCount() })
}

// CallList blocks on a List request. It returns the pages that can be stored before the mutex is released, and
// always that of the request's first directory.
func (l *Lister) CallList(request *api.ListRequest) ([]*api.ListPage, error) {
	for {
		pages, err := l.requestPages(request)
		if err != nil {
			return nil, err
		}
		resetCount, memberPages := l.hub.ResetCount(), l.findMemberPages(pages)
		for index, page := range pages {
			// Nobody has asked for the pages of subdirectories.
			if memberPages[page] && (index == 0 || !request.GetDescend()) {
				if err := l.waitForPosition(&call.Operation{}, page.GetStart().GetDirectoryId(), page.GetFeedPosition(), resetCount); err != nil {
					return nil, err
				}
			}
		}
		if resetCount != l.hub.ResetCount() {
			continue
		}
		pages = slices.DeleteFunc(slices.Clone(pages), func(page *api.ListPage) bool {
			return memberPages[page] && l.hub.GetShard(page.GetStart().GetDirectoryId()).Cursor() < page.GetFeedPosition()
		})
		for _, page := range pages {
			l.nodes.NoteCommittedLinks(page.GetEntries(), nil)
		}
		return pages, nil
	}
}

// findMemberPages returns the pages that may have or omit a set member. In pages, a directory follows its parent.
func (l *Lister) findMemberPages(pages []*api.ListPage) map[*api.ListPage]bool {
	memberPages, isOutsideDocument := map[*api.ListPage]bool{}, map[string]bool{namespace.RootKey.DirectoryID: true}
	rules := l.config.Patterns.GetSetRules()
	for _, page := range pages {
		directoryID := page.GetStart().GetDirectoryId()
		if directory := l.nodes.GetDirectoryByID(directoryID); directory != nil {
			isOutsideDocument[directoryID] = directory.FindDocumentRoot() == nil
		}
		memberPages[page] = !isOutsideDocument[directoryID]
		for _, entry := range page.GetEntries() {
			if name := entry.GetKey().GetName(); namespace.IsDirectory(entry.GetInode()) {
				isOutsideDocument[entry.GetInode().GetFileId()] = isOutsideDocument[directoryID] && !namespace.IsDocumentDirectory(name)
			} else if rules.HasMultiFileSuffix(name) {
				memberPages[page] = true
			}
		}
	}
	return memberPages
}
