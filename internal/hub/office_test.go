package hub

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/testing/sim/simnet"
	"leasefs/internal/testing/sim/simsched"
)

// testOffice is the least client that follows the protocol: it renews, watches and answers recalls.
type testOffice struct {
	cluster   *testCluster
	name      string
	sessionID string
	epoch     uint64
	machine   *simsched.Machine
	process   *simsched.Process
	host      *simnet.Host
	nodeIndex int

	generations [testShardCount]uint64
	validUntil  [testShardCount]time.Duration // on its own clock
	catalog     map[namespace.Key]*api.Entry
	inUse       map[namespace.Key]bool // refuses recalls, and vetoes moves
	uploading   map[namespace.Key]bool // answers recalls with progress
	recalls     []*api.LeaseRef
	bursts      []string
	progress    *api.RecallProgress
	ignoresFeed bool
}

func (c *testCluster) addOffice(name string) *testOffice {
	return c.addSession(name, name+"-session", 1)
}

// addSession opens a lease session in every shard, and starts its loops.
func (c *testCluster) addSession(name, sessionID string, epoch uint64) *testOffice {
	o := &testOffice{
		cluster: c, name: name, sessionID: sessionID, epoch: epoch, machine: c.world.NewMachine(sessionID), nodeIndex: len(c.offices),
		catalog: map[namespace.Key]*api.Entry{}, inUse: map[namespace.Key]bool{}, uploading: map[namespace.Key]bool{},
	}
	c.offices = append(c.offices, o)
	o.process = o.machine.StartProcess()
	o.host = c.network.Attach(sessionID, o.process)
	o.updateLinks(func(link *simnet.Link) { link.Delay = testOneWay })
	for shard := range uint32(testShardCount) {
		o.openSession(shard, 0)
	}
	o.process.Go(func() {
		for ; ; o.process.Sleep(time.Second) {
			o.process.Go(func() { o.sendHeartbeat() })
		}
	})
	for shard := range uint32(testShardCount) {
		o.process.Go(func() { o.watchFeed(shard) })
		o.process.Go(func() { o.answerRecalls(shard) })
	}
	c.world.Sleep(500 * time.Millisecond)
	return o
}

func (o *testOffice) updateLinks(update func(*simnet.Link)) {
	for _, node := range o.cluster.nodes {
		update(o.cluster.network.Link(o.sessionID, node.name))
		update(o.cluster.network.Link(node.name, o.sessionID))
	}
}

func (o *testOffice) cut()  { o.updateLinks(func(link *simnet.Link) { link.CutCount++ }) }
func (o *testOffice) heal() { o.updateLinks(func(link *simnet.Link) { link.CutCount-- }) }

func (o *testOffice) getUser() *api.User { return &api.User{Office: o.name, Name: "alice"} }

// sendTo makes one attempt. A transport error becomes UNAVAILABLE.
func (o *testOffice) sendTo(node *testNode, request *api.HubRequest, timeout time.Duration) *api.HubResponse {
	stamped := &api.HubRequest{FormatVersion: max(request.FormatVersion, api.FormatVersion), Epoch: o.epoch, LeaseSessionId: o.sessionID, Body: request.Body}
	if o.cluster.config.Objects != nil { // a restored hub serves no earlier filer
		stamped.FormatVersion = api.ControlVersion
	}
	response, err := o.host.Call(node.name, timeout, func(server any) any { return server.(*Node).Handle(o.name, stamped) })
	if err != nil {
		return &api.HubResponse{Error: &api.HubError{Message: err.Error()}}
	}
	return response.(*api.HubResponse)
}

func isUnavailable(response *api.HubResponse) bool {
	return response.Error != nil && response.Error.Code == api.HubError_UNAVAILABLE
}

// send makes one attempt, and chooses another node if it fails.
func (o *testOffice) send(request *api.HubRequest, timeout time.Duration) *api.HubResponse {
	nodeIndex := o.nodeIndex
	response := o.sendTo(o.cluster.nodes[nodeIndex%len(o.cluster.nodes)], request, timeout)
	if isUnavailable(response) {
		o.nodeIndex = max(o.nodeIndex, nodeIndex+1)
		o.cluster.world.Sleep(100 * time.Millisecond)
	}
	return response
}

// call retries until the outcome is known.
func (o *testOffice) call(request *api.HubRequest) (response *api.HubResponse) {
	timeout := 15*time.Second + time.Duration(request.GetAcquire().GetWait())
	o.cluster.waitUntil(10*time.Minute, "a response", func() bool {
		response = o.send(request, timeout)
		return !isUnavailable(response)
	})
	return response
}

func (o *testOffice) mustCall(request *api.HubRequest) *api.HubResponse {
	o.cluster.t.Helper()
	response := o.call(request)
	require.Nil(o.cluster.t, response.Error)
	return response
}

func (o *testOffice) openSession(shard uint32, revocationCursor uint64) *api.OpenSessionResponse {
	response := o.mustCall(&api.HubRequest{Body: &api.HubRequest_OpenSession{
		OpenSession: &api.OpenSessionRequest{Shard: shard, RevocationCursor: revocationCursor, ListLeases: true},
	}}).OpenSession
	o.generations[shard] = response.Generation
	return response
}

func (o *testOffice) newHeartbeat() *api.HubRequest {
	request := &api.HeartbeatRequest{}
	for shard, generation := range o.generations {
		heartbeat := &api.ShardHeartbeat{Shard: uint32(shard), Generation: generation, HasOpenFiles: true}
		for key := range o.inUse {
			if selectTestShard(key.DirectoryID) == heartbeat.Shard {
				heartbeat.OpenFiles = append(heartbeat.OpenFiles, &api.OpenFile{Key: key.Encode(), User: o.getUser(), OpenTime: 7})
			}
		}
		request.Shards = append(request.Shards, heartbeat)
	}
	return &api.HubRequest{Body: &api.HubRequest_Heartbeat{Heartbeat: request}}
}

func (o *testOffice) sendHeartbeat() []*api.ShardRenewal {
	sendTime := o.process.Now()
	renewals := o.send(o.newHeartbeat(), 2*time.Second).GetHeartbeat().GetShards()
	renewals = slices.SortedFunc(slices.Values(renewals), func(a, b *api.ShardRenewal) int { return int(a.Shard) - int(b.Shard) })
	for _, renewal := range renewals {
		if renewal.Error == nil {
			o.validUntil[renewal.Shard] = max(o.validUntil[renewal.Shard], sendTime+time.Duration(renewal.LeaseTerm))
		}
	}
	return renewals
}

func (o *testOffice) isLeaseValid(key namespace.Key) bool {
	return o.process.Now() < o.validUntil[selectTestShard(key.DirectoryID)]
}

func newWatch(request *api.WatchRequest) *api.HubRequest {
	return &api.HubRequest{Body: &api.HubRequest_Watch{Watch: request}}
}

func (o *testOffice) watchFeed(shard uint32) {
	for request := (&api.WatchRequest{Shard: shard}); ; {
		response := o.send(newWatch(request), 6*time.Second).GetWatch()
		for o.ignoresFeed {
			o.process.Sleep(100 * time.Millisecond)
		}
		if response == nil {
			continue
		}
		request = &api.WatchRequest{Shard: shard, Cursor: response.Cursor, Wait: int64(5 * time.Second)}
		for _, entry := range response.Entries {
			key := namespace.DecodeKey(entry.Key)
			if o.catalog[key] = entry; entry.Announced && entry.Inode != nil && o.inUse[key] {
				request.Vetoes = append(request.Vetoes, &api.MoveVeto{Key: entry.Key, Position: entry.Position, Refusal: &api.Refusal{User: o.getUser()}})
			}
		}
	}
}

func (o *testOffice) answerRecalls(shard uint32) {
	for {
		response := o.send(&api.HubRequest{Body: &api.HubRequest_WaitRecalls{
			WaitRecalls: &api.WaitRecallsRequest{Shard: shard, Wait: int64(5 * time.Second)},
		}}, 6*time.Second)
		o.bursts = append(o.bursts, response.GetWaitRecalls().GetBurstDirectoryIds()...)
		for _, recall := range response.GetWaitRecalls().GetRecalls() {
			o.recalls = append(o.recalls, recall)
			o.process.Go(func() { o.answerRecall(recall) })
		}
	}
}

func (o *testOffice) answerRecall(recall *api.LeaseRef) {
	answer := &api.AnswerRecallRequest{Lease: recall}
	request := &api.HubRequest{Body: &api.HubRequest_AnswerRecall{AnswerRecall: answer}}
	switch key := namespace.DecodeKey(recall.Key); {
	case o.inUse[key]:
		answer.Refusal = &api.Refusal{User: o.getUser(), OpenTime: 7}
	case o.uploading[key]:
		answer.Progress = o.progress
	default:
		request = newRelease(&api.LeaseRelease{Key: recall.Key, Fence: recall.Fence})
	}
	o.send(request, 2*time.Second)
}

func newRelease(leases ...*api.LeaseRelease) *api.HubRequest {
	return &api.HubRequest{Body: &api.HubRequest_Release{Release: &api.ReleaseRequest{Leases: leases}}}
}

func (o *testOffice) newAcquire(key namespace.Key, wait time.Duration, optionalNames ...string) *api.HubRequest {
	return &api.HubRequest{Body: &api.HubRequest_Acquire{Acquire: &api.AcquireRequest{
		Key: key.Encode(), Generation: o.generations[selectTestShard(key.DirectoryID)], User: o.getUser(), Wait: int64(wait), OptionalNames: optionalNames,
	}}}
}

// acquire fails the test unless key is granted within one request.
func (o *testOffice) acquire(key namespace.Key) *api.Grant {
	o.cluster.t.Helper()
	grants := o.mustCall(o.newAcquire(key, 5*time.Second)).Acquire.Grants
	require.Len(o.cluster.t, grants, 1)
	return grants[0]
}

// acquireWithRetries repeats the request through refusals.
func (o *testOffice) acquireWithRetries(key namespace.Key) (grant *api.Grant) {
	o.cluster.waitUntil(time.Hour, "a grant", func() bool {
		if grants := o.call(o.newAcquire(key, time.Second)).GetAcquire().GetGrants(); grants != nil {
			grant = grants[0]
		}
		return grant != nil
	})
	return grant
}

// newSave returns a put of a file on top of the grant's head, in an edit session of its own.
func (o *testOffice) newSave(grant *api.Grant) *api.Mutation {
	versionID := o.cluster.newID("version")
	return &api.Mutation{
		Key: grant.Key, Fence: grant.Fence, BaseVersionId: grant.GetEntry().GetVersionId(), VersionId: versionID,
		Inode:         &api.Inode{Kind: api.Kind_KIND_FILE, Name: grant.Key.Name, FileId: "file-" + versionID, Mode: 0o640},
		EditSessionId: "edit-" + versionID, Sequence: 1, User: o.getUser(), IsSave: true,
		SaveTime: time.Date(2027, 1, 8, 9, 14, 0, 0, time.UTC).UnixNano(),
	}
}

func (o *testOffice) newDeletion(grant *api.Grant) *api.Mutation {
	return &api.Mutation{Key: grant.Key, Fence: grant.Fence, BaseVersionId: grant.Entry.VersionId}
}

func (o *testOffice) newCommit(mutations ...*api.Mutation) *api.HubRequest {
	return &api.HubRequest{Body: &api.HubRequest_Commit{Commit: &api.CommitRequest{OperationId: o.cluster.newID("operation"), Mutations: mutations}}}
}

func (o *testOffice) commit(mutations ...*api.Mutation) *api.CommitResponse {
	o.cluster.t.Helper()
	return o.mustCall(o.newCommit(mutations...)).Commit
}

// writeFile acquires key and commits a version. The returned grant has the new head.
func (o *testOffice) writeFile(key namespace.Key) *api.Grant {
	o.cluster.t.Helper()
	grant := o.acquire(key)
	response := o.commit(o.newSave(grant))
	require.False(o.cluster.t, response.Rejected)
	return &api.Grant{Key: grant.Key, Fence: grant.Fence, Entry: response.Entries[0]}
}

// makeDirectory returns the ID of a new directory.
func (o *testOffice) makeDirectory(key namespace.Key) string {
	o.cluster.t.Helper()
	grant := o.acquire(key)
	mutation := o.newSave(grant)
	mutation.DirectoryGeneration = grant.Entry.DirectoryGeneration
	mutation.Inode.Kind, mutation.Inode.FileId = api.Kind_KIND_DIRECTORY, namespace.DeriveDirectoryID(key, mutation.DirectoryGeneration)
	require.False(o.cluster.t, o.commit(mutation).Rejected)
	return mutation.Inode.FileId
}

func (o *testOffice) newRemoval(key namespace.Key) *api.HubRequest {
	grant := o.acquire(key)
	return &api.HubRequest{Body: &api.HubRequest_RemoveDirectory{RemoveDirectory: &api.RemoveDirectoryRequest{
		OperationId: o.cluster.newID("operation"), Name: &api.LeaseRef{Key: grant.Key, Fence: grant.Fence}, DirectoryId: grant.Entry.Inode.FileId,
	}}}
}

func (o *testOffice) newMove(source, destination namespace.Key) *api.HubRequest {
	from, to := o.acquire(source), o.acquire(destination)
	return &api.HubRequest{Body: &api.HubRequest_MoveDirectory{MoveDirectory: &api.MoveDirectoryRequest{
		OperationId: o.cluster.newID("operation"), DirectoryId: from.Entry.Inode.FileId, DestinationSpelling: destination.Name,
		Source: &api.LeaseRef{Key: from.Key, Fence: from.Fence}, Destination: &api.LeaseRef{Key: to.Key, Fence: to.Fence},
	}}}
}

func (o *testOffice) lookUp(key namespace.Key) *api.Entry {
	o.cluster.t.Helper()
	return o.mustCall(&api.HubRequest{Body: &api.HubRequest_Lookup{Lookup: &api.LookupRequest{Key: key.Encode()}}}).Lookup.Entry
}

func (o *testOffice) list(request *api.ListRequest) []*api.ListPage {
	return o.mustCall(&api.HubRequest{Body: &api.HubRequest_List{List: request}}).List.Pages
}

// listNames returns the spellings that a user sees in a directory.
func (o *testOffice) listNames(directoryID string) (names []string) {
	for _, entry := range o.list(&api.ListRequest{Directories: []*api.Key{{DirectoryId: directoryID}}})[0].Entries {
		if entry.Inode != nil && !entry.Hidden {
			names = append(names, entry.Inode.Name)
		}
	}
	return names
}

func (o *testOffice) listHistory(request *api.HistoryRequest) *api.HistoryResponse {
	return o.mustCall(&api.HubRequest{Body: &api.HubRequest_History{History: request}}).History
}

func (o *testOffice) listConflicts() []*api.Conflict {
	return o.mustCall(&api.HubRequest{Body: &api.HubRequest_ListConflicts{ListConflicts: &api.ListConflictsRequest{}}}).ListConflicts.Conflicts
}

func (o *testOffice) requireError(expected api.HubError_Code, request *api.HubRequest) *api.HubError {
	o.cluster.t.Helper()
	err := o.call(request).Error
	require.NotNil(o.cluster.t, err)
	require.Equal(o.cluster.t, expected, err.Code, err.Message)
	return err
}
