package overlay

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

const (
	historyTimeout = 5 * time.Second
	pageLength     = 1000
	// maxQueryVersions bounds one listing or one name's history.
	maxQueryVersions = 200_000
	// Samba resolves a path many times for one open, and Windows probes every snapshot for a file.
	cacheLifetime    = 10 * time.Second
	maxCachedQueries = 64
	// maxConcurrentRequests bounds the responses, of up to 1 MiB each, that the link has to carry at a time.
	maxConcurrentRequests = 8
	// maxFileTimes and the times of a directory stay below the 512 snapshots that Windows shows.
	maxFileTimes = 100
)

// query selects a name's versions, newest first, or with an empty name a directory's heads at a second.
type query struct {
	key    namespace.Key
	second int64
}

type queryResult struct {
	versions  []*api.Entry
	fetchTime time.Time
}

// history reads earlier versions from the hub.
type history struct {
	hub          control.Caller
	cache        *lru.Cache[query, queryResult]
	limits       *lru.Cache[versionKey, cachedLimits]
	queries      singleflight.Group
	slots        chan struct{} // see runLimited
	successCount atomic.Uint64 // of the requests in runLimited
	// lastNames has the file that each user looked up last, by UID modulo its length. Samba asks a
	// directory for the snapshots of a file right after it has looked that file up.
	lastNames [256]atomic.Pointer[string]
}

func newHistory(hub control.Caller) *history {
	cache, _ := lru.New[query, queryResult](maxCachedQueries) // fails only for a size below 1
	limits, _ := lru.New[versionKey, cachedLimits](maxCachedLimits)
	return &history{hub: hub, cache: cache, limits: limits, slots: make(chan struct{}, maxConcurrentRequests)}
}

func toSecond(nanoseconds int64) int64 { return nanoseconds / int64(time.Second) }

func (h *history) recordLookup(uid uint32, name string) {
	h.lastNames[uid%uint32(len(h.lastNames))].Store(&name)
}

// getCached returns the result of selection if it is recent, and has all the commits up to the end of second.
func (h *history) getCached(selection query, second int64) ([]*api.Entry, bool) {
	result, _ := h.cache.Get(selection)
	age := time.Since(result.fetchTime)
	return result.versions, age < cacheLifetime && (result.fetchTime.Unix() > second || age < filesystem.CacheLifetime)
}

// fetchVersions returns the result of selection, with at least the commits up to the end of second.
func (h *history) fetchVersions(selection query, second int64) ([]*api.Entry, error) {
	if versions, isCached := h.getCached(selection, second); isCached {
		return versions, nil
	}
	for startTime := time.Now(); ; { // a query that was already running may have missed a commit
		shared, err, _ := h.queries.Do(fmt.Sprint(selection), func() (any, error) { return h.runQuery(selection) })
		if result := shared.(queryResult); err != nil || result.fetchTime.Unix() > second || !result.fetchTime.Before(startTime) {
			return result.versions, err
		}
	}
}

// runLimited runs request, which makes one request to the hub, once fewer than maxConcurrentRequests are in progress.
// It waits as long as other requests succeed.
func (h *history) runLimited(request func() error) error {
	for {
		successCount := h.successCount.Load()
		select {
		case h.slots <- struct{}{}:
			defer func() { <-h.slots }()
			err := request()
			if err == nil {
				h.successCount.Add(1)
			}
			return err
		case <-time.After(historyTimeout):
			if h.successCount.Load() == successCount {
				return fmt.Errorf("%d requests for earlier versions have been in progress for %s: %w", maxConcurrentRequests, historyTimeout, filesystem.ErrUnavailable)
			}
		}
	}
}

func (h *history) callHub(request *api.HubRequest) (response *api.HubResponse, err error) {
	err = h.runLimited(func() error {
		response, err = control.Call(h.hub, request, historyTimeout)
		return err
	})
	return response, err
}

func (h *history) runQuery(selection query) (queryResult, error) {
	request := &api.HistoryRequest{Key: selection.key.Encode(), Limit: pageLength, IncludeExpired: selection.key.Name != ""}
	if selection.second != 0 {
		request.AtTime = (selection.second+1)*int64(time.Second) - 1
	}
	result := queryResult{fetchTime: time.Now()}
	for {
		response, err := h.callHub(&api.HubRequest{Body: &api.HubRequest_History{History: request}})
		if err != nil {
			return queryResult{}, fmt.Errorf("read history of %s: %w: %w", selection.key, filesystem.ErrUnavailable, err)
		}
		page := response.GetHistory()
		result.versions = append(result.versions, page.GetVersions()...)
		if !page.GetMore() || len(page.GetVersions()) == 0 {
			h.cache.Add(selection, result)
			return result, nil
		}
		if len(result.versions) >= maxQueryVersions {
			return queryResult{}, fmt.Errorf("history of %s has over %d versions: %w", selection.key, maxQueryVersions, filesystem.ErrTooLarge)
		}
		if last := result.versions[len(result.versions)-1]; selection.key.Name == "" {
			request.AfterName = last.GetKey().GetName()
		} else {
			request.BeforeVersionNumber = last.GetVersionNumber()
		}
	}
}

// listVersions returns the heads of a directory at second, sorted by folded name.
func (h *history) listVersions(directoryID string, second int64) ([]*api.Entry, error) {
	return h.fetchVersions(query{namespace.Key{DirectoryID: directoryID}, second}, second)
}

// findVersion returns the head of key at second.
func (h *history) findVersion(key namespace.Key, second int64) (*api.Entry, error) {
	listing, isCached := h.getCached(query{namespace.Key{DirectoryID: key.DirectoryID}, second}, second)
	if index, isFound := slices.BinarySearchFunc(listing, key.Name, compareName); isCached && isFound {
		return listing[index], nil
	}
	versions, err := h.fetchVersions(query{key: key}, second)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(versions, func(version *api.Entry) bool { return toSecond(version.GetCommitTime()) <= second })
	if index < 0 || versions[index].GetInode() == nil || versions[index].GetExpired() {
		return nil, filesystem.ErrNotFound
	}
	return versions[index], nil
}

// hasOtherDirectoryAt reports whether the present path of a directory led to another directory at second. A name that did
// not exist then stands for the directory that has it now. path has the directories below the root, outermost first.
func (h *history) hasOtherDirectoryAt(path []*api.Inode, second int64) (bool, error) {
	presentID, historicalID := namespace.RootID, namespace.RootID
	for _, directory := range path {
		version, err := h.findVersion(namespace.NewKey(historicalID, directory.GetName()), second)
		if err != nil && !errors.Is(err, filesystem.ErrNotFound) {
			return false, err
		}
		if presentID, historicalID = directory.GetFileId(), directory.GetFileId(); namespace.IsDirectory(version.GetInode()) {
			historicalID = version.GetInode().GetFileId()
		}
	}
	return historicalID != presentID, nil
}

func (h *history) resolveListedName(key namespace.Key) (namespace.Key, error) {
	resolved, err := control.ResolveListedName(key, h.callHub)
	if err != nil {
		return key, fmt.Errorf("find the listed copy %s: %w: %w", key, filesystem.ErrUnavailable, err)
	}
	return resolved, nil
}

// listChangeSeconds returns the seconds, in ascending order, that are worth offering as snapshots: those of
// the changes in the whole subtree, and of the versions of the file that the user looked up last.
func (h *history) listChangeSeconds(directoryID string, uid uint32) ([]int64, error) {
	for _, selection := range h.cache.Keys() {
		if selection.key.DirectoryID == directoryID {
			h.cache.Remove(selection)
		}
	}
	var (
		group        errgroup.Group
		seconds      []int64
		fileVersions []*api.Entry
	)
	group.Go(func() error {
		request := &api.InspectRequest{Body: &api.InspectRequest_SnapshotsDirectoryId{SnapshotsDirectoryId: directoryID}}
		response, err := h.callHub(&api.HubRequest{Body: &api.HubRequest_Inspect{Inspect: request}})
		if err != nil {
			return fmt.Errorf("list the snapshots of directory %s: %w: %w", directoryID, filesystem.ErrUnavailable, err)
		}
		seconds = response.GetInspect().GetSeconds()
		return nil
	})
	if name := h.lastNames[uid%uint32(len(h.lastNames))].Load(); name != nil {
		group.Go(func() (err error) {
			fileVersions, err = h.fetchVersions(query{key: namespace.NewKey(directoryID, *name)}, 0)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	seconds = slices.Concat(seconds, selectSeconds(fileVersions, maxFileTimes))
	slices.Sort(seconds)
	return slices.Compact(seconds), nil
}

// selectSeconds returns the latest limit seconds that show one of versions, or the file that it deleted.
func selectSeconds(versions []*api.Entry, limit int) []int64 {
	var seconds []int64
	for _, version := range versions {
		second := toSecond(version.GetCommitTime())
		if version.GetExpired() {
			continue
		}
		if version.GetInode() == nil {
			second--
		}
		seconds = append(seconds, second)
	}
	slices.Sort(seconds)
	seconds = slices.Compact(seconds)
	return seconds[max(0, len(seconds)-limit):]
}
