package grants

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
	"leasefs/internal/net/pki"
	"leasefs/internal/net/transport"
	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/report"
)

// The timing of a filer, apart from releaseInterval, which is minutes there.
const (
	hubCallTimeout    = 15 * time.Second
	hubRetryInterval  = 50 * time.Millisecond
	hubPollWait       = 10 * time.Second
	heartbeatInterval = time.Second
	releaseInterval   = time.Second
)

// grantOffice is the hub's view of a filer: lease sessions, heartbeats, long polls and commits, without file contents.
type grantOffice struct {
	run    *grantRun
	user   *api.User
	conn   *transport.Conn
	caller control.Caller
	shards []officeShard
}

type officeShard struct {
	session *api.OpenSessionResponse

	mutex    sync.Mutex
	releases []*grantFile // idle leases, which are returned in one request
}

func (r *grantRun) newOffice(credentials *pki.Credentials, addresses []string) *grantOffice {
	conn := transport.Dial(transport.DialOptions{Credentials: credentials, Addresses: addresses, Peer: transport.AnyHub, IsWideArea: true, KeepSpare: true})
	return &grantOffice{
		run: r, user: &api.User{Office: credentials.Identity().Office, Uid: 1000, Name: "alice"},
		conn: conn, caller: transport.NewControlCaller(conn), shards: make([]officeShard, r.shardCount),
	}
}

// callHub repeats request while its outcome is unknown, as a filer does, and counts the retries.
func (o *grantOffice) callHub(ctx context.Context, request *api.HubRequest) (*api.HubResponse, error) {
	for deadline := time.Now().Add(2 * hubCallTimeout); ; time.Sleep(hubRetryInterval) {
		response, err := control.Call(o.caller, &api.HubRequest{Epoch: 1, LeaseSessionId: o.run.sessionID, Body: request.Body}, hubCallTimeout)
		if err == nil || control.GetCode(err) != api.HubError_UNAVAILABLE || ctx.Err() != nil || time.Now().After(deadline) {
			return response, err
		}
		if o.run.retryCount.Add(1) <= report.MaxExampleCount {
			o.run.env.LogProgress("retrying %T: %v", request.Body, err)
		}
	}
}

func (o *grantOffice) openSessions(ctx context.Context) error {
	for shard := range o.run.shardCount {
		response, err := o.callHub(ctx, &api.HubRequest{Body: &api.HubRequest_OpenSession{OpenSession: &api.OpenSessionRequest{Shard: shard}}})
		if err != nil {
			return fmt.Errorf("open a lease session in shard %d: %w", shard, err)
		}
		o.shards[shard].session = response.OpenSession
	}
	return nil
}

// createFiles commits the first version of files, which are in one directory, and returns their leases.
func (o *grantOffice) createFiles(ctx context.Context, files []*grantFile) error {
	for group := range slices.Chunk(files, namespace.MaxGroupMutations) {
		for _, step := range []func(context.Context, ...*grantFile) error{o.acquireFiles, o.commitFiles, o.releaseFiles} {
			if err := step(ctx, group...); err != nil {
				return fmt.Errorf("create %s: %w", group[0].key.Name, err)
			}
		}
	}
	return nil
}

func (o *grantOffice) acquireFile(ctx context.Context, file *grantFile) error {
	file.setUser(o)
	return o.acquireFiles(ctx, file)
}

func (o *grantOffice) acquireFiles(ctx context.Context, files ...*grantFile) error {
	request := &api.AcquireRequest{Key: files[0].key, Generation: o.shards[files[0].shard].session.Generation, User: o.user, Wait: int64(hubPollWait)}
	for _, file := range files[1:] {
		request.OptionalNames = append(request.OptionalNames, file.key.Name)
	}
	response, err := o.callHub(ctx, &api.HubRequest{Body: &api.HubRequest_Acquire{Acquire: request}})
	if control.GetCode(err) == api.HubError_BUSY {
		return &report.Violation{Kind: report.ViolationWrongRefusal, Cause: err}
	} else if err != nil {
		return err
	}
	if grantCount := len(response.Acquire.Grants); grantCount != len(files) {
		return fmt.Errorf("%d of %d names were granted within %s", grantCount, len(files), hubPollWait)
	}
	for index, grant := range response.Acquire.Grants {
		err = errors.Join(err, files[index].acceptGrant(o, grant))
	}
	return err
}

// commitFiles commits a manifest of one hole for each file, which needs no pack.
func (o *grantOffice) commitFiles(ctx context.Context, files ...*grantFile) error {
	generateID, now := func() string { return identifier.Generate(&sched.System{}) }, time.Now().UnixNano()
	request := &api.CommitRequest{OperationId: generateID()}
	for _, file := range files {
		mutation := file.startVersion(generateID())
		mutation.EditSessionId, mutation.Sequence, mutation.User, mutation.SaveTime, mutation.IsSave = generateID(), 1, o.user, now, true
		chunk := &api.ChunkRef{Length: bench.ModifiedFileBytes}
		mutation.Inode = &api.Inode{
			Kind: api.Kind_KIND_FILE, Name: file.key.Name, FileId: generateID(), ContentId: generateID(), Mode: 0o644, Author: o.user,
			AccessTime: now, ModifyTime: now, ChangeTime: now, BirthTime: now, Content: &api.Content{Size: bench.ModifiedFileBytes, Chunks: []*api.ChunkRef{chunk}},
		}
		request.Mutations = append(request.Mutations, mutation)
	}
	response, err := o.callHub(ctx, &api.HubRequest{Body: &api.HubRequest_Commit{Commit: request}})
	if response.GetCommit().GetRejected() {
		return &report.Violation{Kind: report.ViolationConflictCopy, Cause: fmt.Errorf("the commit under fence %d was rejected", request.Mutations[0].Fence)}
	}
	return err
}

func (o *grantOffice) releaseFiles(ctx context.Context, files ...*grantFile) error {
	var leases []*api.LeaseRelease
	for _, file := range files {
		leases = append(leases, file.startRelease())
	}
	return o.releaseLeases(ctx, leases...)
}

func (o *grantOffice) releaseLeases(ctx context.Context, leases ...*api.LeaseRelease) (err error) {
	if len(leases) > 0 {
		_, err = o.callHub(ctx, &api.HubRequest{Body: &api.HubRequest_Release{Release: &api.ReleaseRequest{Leases: leases}}})
	}
	return err
}

func (o *grantOffice) queueRelease(file *grantFile) {
	shard := &o.shards[file.shard]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.releases = append(shard.releases, file)
}

func (o *grantOffice) releaseQueued(ctx context.Context, shard *officeShard) error {
	shard.mutex.Lock()
	files := shard.releases
	shard.releases = nil
	shard.mutex.Unlock()
	err := o.releaseFiles(ctx, files...)
	for _, file := range files {
		o.run.idleFiles <- file
	}
	return err
}

// startTask records the error of task, unless the run has ended.
func (o *grantOffice) startTask(ctx context.Context, task func() error) {
	o.run.tasks.Go(func() {
		if err := task(); ctx.Err() == nil {
			o.run.env.RecordError(o.user.Office, err)
		}
	})
}

// startLoop repeats step until it fails or ctx ends. A random first delay keeps the offices out of phase.
func (o *grantOffice) startLoop(ctx context.Context, interval time.Duration, step func() error) {
	o.startTask(ctx, func() (err error) {
		for delay := rand.N(interval + 1); err == nil && ctx.Err() == nil; delay = interval {
			time.Sleep(delay)
			err = step()
		}
		return err
	})
}

func (o *grantOffice) startBackgroundTasks(ctx context.Context) {
	heartbeat := &api.HeartbeatRequest{}
	for index := range o.run.shardCount {
		shard := &o.shards[index]
		heartbeat.Shards = append(heartbeat.Shards, &api.ShardHeartbeat{Shard: index, Generation: shard.session.Generation})
		o.startLoop(ctx, releaseInterval, func() error { return o.releaseQueued(ctx, shard) })
		for range lease.RecallPollCount {
			o.startLoop(ctx, 0, func() error { return o.pollRecalls(ctx, index) })
		}
	}
	o.startTask(ctx, func() error { return o.followFeeds(ctx) })
	o.startLoop(ctx, heartbeatInterval, func() error {
		_, err := o.callHub(ctx, &api.HubRequest{Body: &api.HubRequest_Heartbeat{Heartbeat: heartbeat}})
		return err
	})
}

// followFeeds polls the feeds of all shards together.
func (o *grantOffice) followFeeds(ctx context.Context) error {
	request := &api.FollowRequest{Cursors: make([]uint64, len(o.shards)), Wait: int64(hubPollWait), StreamId: 1}
	watchFeed := func(shard uint32) error {
		watch := &api.WatchRequest{Shard: shard, Cursor: request.Cursors[shard]}
		response, err := o.callHub(ctx, &api.HubRequest{Body: &api.HubRequest_Watch{Watch: watch}})
		request.Cursors[shard] = response.GetWatch().GetCursor()
		return err
	}
	var err error
	for shard := range o.run.shardCount {
		err = errors.Join(err, watchFeed(shard)) // a cursor of 0 skips to the end of the feed
	}
	for err == nil && ctx.Err() == nil {
		var response *api.HubResponse
		response, err = o.callHub(ctx, &api.HubRequest{Body: &api.HubRequest_Follow{Follow: request}})
		for _, changes := range response.GetFollow().GetChanges() {
			request.Cursors[changes.Shard] = changes.Cursor
		}
		for _, shard := range response.GetFollow().GetLaggingShards() {
			err = errors.Join(err, watchFeed(shard))
		}
	}
	return err
}

// pollRecalls releases each recalled name in a request of its own, as a filer does.
func (o *grantOffice) pollRecalls(ctx context.Context, shard uint32) error {
	response, err := o.callHub(ctx, &api.HubRequest{Body: &api.HubRequest_WaitRecalls{WaitRecalls: &api.WaitRecallsRequest{Shard: shard, Wait: int64(hubPollWait)}}})
	for _, recall := range response.GetWaitRecalls().GetRecalls() {
		file := o.run.files[namespace.DecodeKey(recall.Key)]
		if file == nil {
			return fmt.Errorf("the hub recalls %q, which no office has acquired", recall.Key.GetName())
		}
		if file.acceptRecall(o, recall.Fence) {
			o.startTask(ctx, func() error { return o.releaseLeases(ctx, &api.LeaseRelease{Key: recall.Key, Fence: recall.Fence}) })
		}
	}
	return err
}
