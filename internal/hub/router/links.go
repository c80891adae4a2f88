package router

import (
	"slices"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// Links maps directory IDs to their links.
type Links map[string]*api.DirectoryLink

// FindLinks returns the links of directories and of all their ancestors. A link is stored with its name,
// so each level asks every shard. After an error it returns the links found so far.
func (r *Router) FindLinks(directoryIDs []string, timeout time.Duration) (Links, *api.HubError) {
	return r.findLinks(directoryIDs, false, timeout)
}

// FindLastLinks is FindLinks, with the last links of removed directories.
func (r *Router) FindLastLinks(directoryIDs []string, timeout time.Duration) (Links, *api.HubError) {
	return r.findLinks(directoryIDs, true, timeout)
}

func (r *Router) findLinks(directoryIDs []string, includeRemoved bool, timeout time.Duration) (Links, *api.HubError) {
	links := Links{}
	return links, r.completeLinks(links, directoryIDs, includeRemoved, r.config.Scheduler.Now()+timeout)
}

// completeLinks adds to links those of directoryIDs and their ancestors that it lacks.
func (r *Router) completeLinks(links Links, directoryIDs []string, includeRemoved bool, deadline time.Duration) *api.HubError {
	isRequested := map[string]bool{namespace.RootID: true, namespace.RootKey.DirectoryID: true}
	for {
		request := &api.FindLinksRequest{IncludeRemoved: includeRemoved}
		for _, directoryID := range directoryIDs {
			for count := len(links); links[directoryID] != nil && count > 0; count-- {
				directoryID = links[directoryID].ParentId
			}
			if !isRequested[directoryID] {
				isRequested[directoryID] = true
				request.DirectoryIds = append(request.DirectoryIds, directoryID)
			}
		}
		if len(request.DirectoryIds) == 0 {
			return nil
		}
		found, err := r.readLinks(request, links, deadline)
		directoryIDs = found
		// A move or removal unlinks a directory in one shard and records it in another, and a read can fall between the two.
		missingIDs := slices.DeleteFunc(slices.Clone(request.DirectoryIds), func(directoryID string) bool { return links[directoryID] != nil })
		if err == nil && includeRemoved && len(missingIDs) > 0 {
			found, err = r.readLinks(&api.FindLinksRequest{DirectoryIds: missingIDs, IncludeRemoved: true, AwaitsTransactions: true}, links, deadline)
			directoryIDs = append(directoryIDs, found...)
		}
		if err != nil {
			return err
		}
	}
}

// readLinks adds the answers of all shards to links, and returns their parents.
func (r *Router) readLinks(request *api.FindLinksRequest, links Links, deadline time.Duration) (parentIDs []string, err *api.HubError) {
	responses, err := r.CallShards(&api.ForwardRequest{Body: &api.ForwardRequest_FindLinks{FindLinks: request}}, deadline-r.config.Scheduler.Now())
	return links.addResponses(responses), err
}

// addResponses returns the parents of the added links.
func (l Links) addResponses(responses []*api.ForwardResponse) (parentIDs []string) {
	for _, response := range responses {
		for _, link := range response.Links {
			l[link.DirectoryId] = link
			parentIDs = append(parentIDs, link.ParentId)
		}
	}
	return parentIDs
}

// ListAncestors returns directoryID and its ancestors, up to the root or a directory without a known link.
func (l Links) ListAncestors(directoryID string) []string {
	ancestors := []string{directoryID}
	// Links read during moves can form a cycle that never existed.
	for link := l[directoryID]; link != nil && len(ancestors) <= len(l); link = l[link.ParentId] {
		ancestors = append(ancestors, link.ParentId)
	}
	return ancestors
}

// ListPathKeys returns the names from the root to a directory, or nil if one of their links is unknown.
func (l Links) ListPathKeys(directoryID string) (keys []*api.Key) {
	ancestors := l.ListAncestors(directoryID)
	if ancestors[len(ancestors)-1] != namespace.RootID {
		return nil
	}
	for _, ancestor := range slices.Backward(ancestors[:len(ancestors)-1]) {
		keys = append(keys, namespace.NewKey(l[ancestor].ParentId, l[ancestor].Spelling).Encode())
	}
	return keys
}

// FormatPath returns the path of spelling in a directory, such as "/projects/plan.dwg".
// A directory without a known link appears as its ID in brackets.
func (l Links) FormatPath(directoryID, spelling string) string {
	if directoryID == namespace.RootKey.DirectoryID {
		return "/"
	}
	var path strings.Builder
	for _, ancestor := range slices.Backward(l.ListAncestors(directoryID)) {
		if link := l[ancestor]; link != nil {
			path.WriteString(link.Spelling)
		} else if ancestor != namespace.RootID {
			path.WriteString("[" + ancestor + "]")
		}
		path.WriteString("/")
	}
	return path.String() + spelling
}
