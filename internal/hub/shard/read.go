package shard

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/state"
)

// queryService serves the reads that depend on the leader's memory.
type queryService struct {
	*term
	sessions     *sessionTable
	withheld     *withheldFeed
	recalls      *recallTable
	transactions *transactionTable
}

func (s *queryService) lookUpName(c *call, request *api.LookupRequest) (*api.LookupResponse, *api.HubError) {
	response := &api.LookupResponse{}
	keys := []*api.Key{request.Key}
	readUnlocked := func(read func(state.View)) *api.HubError { return s.transactions.readUnlocked(c, keys, read) }
	var awaitedPosition uint64
	err := s.readArchived(c, readUnlocked, keys, func(view state.View, archived archivedView) {
		// The previous head of a moved directory would admit a write-open beneath it, which can no longer veto the move.
		if key := namespace.DecodeKey(request.Key); archived.isMoveWithheld(key) {
			response.Entry, awaitedPosition = view.GetEntry(key), view.GetFeedPosition()
		} else {
			response.Entry = archived.getEntry(view, key)
		}
	})
	if err != nil || awaitedPosition == 0 {
		return response, err
	}
	return response, s.withheld.awaitEntries(c, awaitedPosition, []*api.Entry{response.Entry})
}

// readArchived calls read with a state from readState, and the archivedView of the directories of keys.
func (s *queryService) readArchived(c *call, readState func(func(state.View)) *api.HubError, keys []*api.Key, read func(state.View, archivedView)) *api.HubError {
	var viewErr *api.HubError
	err := readState(func(view state.View) {
		var archived archivedView
		if archived, viewErr = s.withheld.getView(c, view, keys...); viewErr == nil {
			read(view, archived)
		}
	})
	return cmp.Or(err, viewErr)
}

// Budget limits the entries and bytes of a response. It is not exhausted before its first entry.
type Budget struct {
	EntryCount int
	byteCount  int
}

// IsExhausted reports whether the response is full.
func (b *Budget) IsExhausted() bool { return b.EntryCount <= 0 || b.byteCount >= MaxResponseBytes }

// Spend counts entry, unless the response is full.
func (b *Budget) Spend(entry *api.Entry) bool {
	if b.IsExhausted() {
		return false
	}
	b.EntryCount--
	b.byteCount += proto.Size(entry)
	return true
}

// listDirectories returns pages for a prefix of the request's directories. An empty page counts as an entry.
func (s *queryService) listDirectories(c *call, request *api.ListRequest) (*api.ListResponse, *api.HubError) {
	response := &api.ListResponse{}
	return response, s.readArchived(c, c.readConfirmed, request.Directories, func(view state.View, archived archivedView) {
		budget := Budget{EntryCount: int(request.EntryLimit)}
		for _, start := range request.Directories {
			if budget.IsExhausted() {
				return
			}
			page := &api.ListPage{Start: start, Last: true, FeedPosition: archived.position}
			view.ScanEntries(namespace.DecodeKey(start), func(entry *api.Entry) bool {
				if entry = archived.selectArchived(entry); entry.Inode == nil && !entry.Announced && entry.DirectoryGeneration == 0 && entry.RemovedPermissions == nil {
					return true
				}
				if page.Last = budget.Spend(entry); page.Last {
					page.Entries = append(page.Entries, entry)
				}
				return page.Last
			})
			if len(page.Entries) == 0 {
				budget.Spend(nil)
			}
			response.Pages = append(response.Pages, page)
		}
	})
}

func (s *queryService) listHistory(c *call, request *api.HistoryRequest) (*api.HistoryResponse, *api.HubError) {
	response, budget := &api.HistoryResponse{}, Budget{EntryCount: int(request.Limit)}
	addVersion := func(version *api.Entry) bool {
		if version.Recovered || version.Expired && !request.IncludeExpired {
			return true
		}
		if request.OmitChunks {
			omitChunks(version)
		}
		if response.More = !budget.Spend(version); !response.More {
			response.Versions = append(response.Versions, version)
		}
		return !response.More
	}
	key := namespace.DecodeKey(request.Key)
	read := c.readConfirmed
	if request.AtTime != 0 {
		if err := s.transactions.awaitPreparedChanges(c, key.DirectoryID); err != nil {
			return nil, err
		}
		read = c.readState // that has confirmed the leadership
	}
	// The state at a past time must not change later, so that read waits for a withheld version.
	var awaited []*api.Entry
	var position uint64
	err := s.readArchived(c, read, []*api.Key{request.Key}, func(view state.View, archived archivedView) {
		findHead := func(key namespace.Key) *api.Entry {
			version := view.History().FindHeadAt(key, request.AtTime)
			if archived.isWithheld(version) {
				awaited, position = append(awaited, version), view.GetFeedPosition()
			}
			return version
		}
		switch {
		case key.Name == "":
			view.ScanEntries(namespace.Key{DirectoryID: key.DirectoryID, Name: request.AfterName}, func(head *api.Entry) bool {
				version := findHead(namespace.DecodeKey(head.Key))
				return version.GetInode() == nil || addVersion(version)
			})
		case request.AtTime != 0:
			if version := findHead(key); version != nil {
				addVersion(version)
			}
		default:
			view.History().ScanWithExpired(key, request.BeforeVersionNumber, func(version *api.Entry, _ bool) bool {
				selected := archived.selectArchived(version)
				view.Copies().LimitListedCopy(selected)
				return selected.VersionNumber != version.VersionNumber || addVersion(selected) // a commit can change a version in place
			})
		}
	})
	if err != nil || awaited == nil {
		return response, err
	}
	return response, s.withheld.awaitEntries(c, position, awaited)
}

func (s *queryService) findLinks(c *call, request *api.FindLinksRequest) (links []*api.DirectoryLink, err *api.HubError) {
	getLink := state.View.GetLink
	if request.IncludeRemoved {
		getLink = findLastLink
	}
	if request.AwaitsTransactions {
		if err := s.transactions.awaitDirectoryTransactions(c, request.DirectoryIds); err != nil {
			return nil, err
		}
	}
	var unsettledErr *api.HubError
	err = c.readConfirmed(func(view state.View) {
		if request.MustBeSettled {
			unsettledErr = checkLinksSettled(view, request.DirectoryIds)
		}
		for _, directoryID := range request.DirectoryIds {
			if link := getLink(view, directoryID); link != nil {
				links = append(links, link)
			}
		}
	})
	return links, cmp.Or(err, unsettledErr)
}
