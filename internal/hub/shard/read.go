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
	recalls      *recallTable
	transactions *transactionTable
}

func (s *queryService) lookUpName(c *call, request *api.LookupRequest) (*api.LookupResponse, *api.HubError) {
	response := &api.LookupResponse{}
	return response, s.transactions.readUnlocked(c, []*api.Key{request.Key}, func(view state.View) {
		response.Entry = view.GetEntry(namespace.DecodeKey(request.Key))
	})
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
func listDirectories(c *call, request *api.ListRequest) (*api.ListResponse, *api.HubError) {
	response := &api.ListResponse{}
	return response, c.readConfirmed(func(view state.View) {
		budget, position := Budget{EntryCount: int(request.EntryLimit)}, view.GetFeedPosition()
		for _, start := range request.Directories {
			if budget.IsExhausted() {
				return
			}
			page := &api.ListPage{Start: start, Last: true, FeedPosition: position}
			view.ScanEntries(namespace.DecodeKey(start), func(entry *api.Entry) bool {
				if entry.Inode == nil && !entry.Announced && entry.DirectoryGeneration == 0 && entry.RemovedPermissions == nil {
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
	return response, read(func(view state.View) {
		switch {
		case key.Name == "":
			view.ScanEntries(namespace.Key{DirectoryID: key.DirectoryID, Name: request.AfterName}, func(head *api.Entry) bool {
				version := view.History().FindHeadAt(namespace.DecodeKey(head.Key), request.AtTime)
				return version.GetInode() == nil || addVersion(version)
			})
		case request.AtTime != 0:
			if version := view.History().FindHeadAt(key, request.AtTime); version != nil {
				addVersion(version)
			}
		default:
			view.History().ScanWithExpired(key, request.BeforeVersionNumber, func(version *api.Entry, _ bool) bool {
				view.Copies().LimitListedCopy(version)
				return addVersion(version)
			})
		}
	})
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
