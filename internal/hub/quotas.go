package hub

import (
	"strings"
	"sync"
	"time"

	"leasefs/api"
	"leasefs/internal/hub/state"
)

const (
	// A node reuses the sums of the quotas for minQuotaSumPause, or for quotaSumPauseFactor times as long as they took.
	minQuotaSumPause    = time.Second
	quotaSumPauseFactor = 20
	quotaSumTimeout     = 30 * time.Minute
)

// quotaSumCache has the last sums that this node has read.
type quotaSumCache struct {
	mutex               sync.Mutex
	isReading           bool
	quotas              []*api.Quota
	settingsRevision    int64
	currentBytes        []int64
	startTime, nextTime time.Duration
}

// readQuotaSums renews the sums when they are due. Concurrent requests get the previous ones.
func (n *Node) readQuotaSums(requester *api.Requester, request *api.QuotaSumsRequest) (*api.HubResponse, *api.HubError) {
	cache := &n.quotaSums
	cache.mutex.Lock()
	isQuick := cache.nextTime-cache.startTime < quotaSumPauseFactor*time.Second // a person's request then gets new sums
	isDue := !cache.isReading && (request.SettingsRevision > cache.settingsRevision || request.IncludesDirectories && isQuick || n.config.Scheduler.Now() >= cache.nextTime)
	cache.isReading = cache.isReading || isDue
	cache.mutex.Unlock()
	if isDue {
		if err := n.renewQuotaSums(requester); err != nil {
			return nil, err
		}
	}
	cache.mutex.Lock()
	quotas := cache.quotas
	sums := &api.QuotaSums{SettingsRevision: cache.settingsRevision, CurrentBytes: cache.currentBytes, Age: int64(n.config.Scheduler.Now() - cache.startTime)}
	cache.mutex.Unlock()
	return &api.HubResponse{Inspect: &api.InspectResponse{QuotaSums: sums}}, n.describeQuotas(request, quotas, sums)
}

func (n *Node) renewQuotaSums(requester *api.Requester) *api.HubError {
	startTime := n.config.Scheduler.Now()
	settings, err := n.readSettings(requester)
	sum, usages := n.newUsageSum(), make([]*api.SpaceUsage, len(settings.GetQuotas()))
	for index, quota := range settings.GetQuotas() {
		usages[index] = &api.SpaceUsage{}
		sum.pushQuery(&api.CounterQuery{DirectoryId: quota.DirectoryId}, usages[index])
	}
	if err == nil {
		err = sum.readAllCounters(requester, quotaSumTimeout)
	}
	cache, now := &n.quotaSums, n.config.Scheduler.Now()
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.isReading = false; err != nil {
		return err
	}
	cache.quotas, cache.settingsRevision, cache.currentBytes = settings.GetQuotas(), settings.GetRevision(), make([]int64, len(usages))
	cache.startTime, cache.nextTime = startTime, now+max(minQuotaSumPause, quotaSumPauseFactor*(now-startTime))
	for index, usage := range usages {
		cache.currentBytes[index] = usage.CurrentBytes
	}
	return nil
}

// describeQuotas adds the present paths of quotas to sums, if request asks for them.
func (n *Node) describeQuotas(request *api.QuotaSumsRequest, quotas []*api.Quota, sums *api.QuotaSums) *api.HubError {
	if !request.IncludesDirectories {
		return nil
	}
	var directoryIDs []string
	for _, quota := range quotas {
		directoryIDs = append(directoryIDs, quota.DirectoryId)
	}
	links, err := n.router.FindLastLinks(directoryIDs, pathTimeout)
	for _, directoryID := range directoryIDs {
		sums.Directories = append(sums.Directories, &api.LocatedDirectory{
			DirectoryId: directoryID, Path: strings.Trim(links.FormatPath(directoryID, ""), "/"), IsRemoved: links[directoryID].GetRemovedDirectory() != nil,
		})
	}
	return err
}

func (n *Node) readSettings(requester *api.Requester) (*api.FirmSettings, *api.HubError) {
	request := newInspection(&api.InspectRequest{Body: &api.InspectRequest_SettingsUnlessRevision{}})
	response, err := n.router.Call(newForward(state.SettingsShard, requester, request), pathTimeout)
	return response.GetResponse().GetInspect().GetSettings(), err
}
