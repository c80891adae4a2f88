package vfs

import (
	"time"

	"leasefs/api"
	"leasefs/internal/control"
)

const (
	// followInterval is the least time between two polls. It bounds the fsyncs of a filer near the hub.
	followInterval = 50 * time.Millisecond
	// followRetryInterval applies after a hub node of an older version has refused the poll.
	followRetryInterval = 10 * time.Minute
)

// follower is the one long poll for the feeds of all shards that need no watch of their own.
type follower struct {
	followSerial    uint64
	nextFollowTime  time.Duration
	followRetryTime time.Duration
}

func (fs *FileSystem) canFollow() bool { return fs.now() >= fs.followRetryTime }

// restartFollowing starts a new series of polls. The previous one ends after its call.
func (fs *FileSystem) restartFollowing() {
	fs.followSerial++
	serial := fs.followSerial
	fs.spawn(func() {
		for !fs.isClosed && serial == fs.followSerial {
			if delay := fs.nextFollowTime - fs.now(); delay > 0 {
				fs.sleep(delay)
			} else if !fs.followFeeds() {
				return
			}
		}
	})
}

// followFeeds blocks on one long poll. It returns false if there is no shard to follow.
func (fs *FileSystem) followFeeds() (hasShards bool) {
	cursors := make([]uint64, len(fs.shards))
	for index, shard := range fs.shards {
		if shard.isFollowed && fs.isConnected(shard) {
			cursors[index], hasShards = shard.cursor, true
		}
	}
	if !hasShards {
		return false
	}
	fs.nextFollowTime = fs.now() + followInterval
	request := &api.HubRequest{
		Epoch: fs.tenure.State().Epoch, LeaseSessionId: fs.tenure.LeaseSessionID(),
		Body: &api.HubRequest_Follow{Follow: &api.FollowRequest{Cursors: cursors, Wait: int64(longPollWait)}},
	}
	var response *api.HubResponse
	err := fs.runUnlocked(func() (err error) {
		response, err = control.Call(fs.config.Hub, request, longPollWait+callTimeout)
		return err
	})
	switch {
	case err == nil:
		fs.applyFollowResponse(cursors, response.GetFollow())
	case control.GetCode(err) == api.HubError_INVALID:
		fs.followRetryTime = fs.now() + followRetryInterval
		for index := range fs.shards {
			fs.stopFollowing(uint32(index))
		}
	default:
		fs.sleep(reconnectInterval)
	}
	return true
}

func (fs *FileSystem) applyFollowResponse(cursors []uint64, response *api.FollowResponse) {
	for _, changes := range response.GetChanges() {
		if index := int(changes.GetShard()); index < len(cursors) && cursors[index] != 0 {
			fs.applyFeedChanges(fs.shards[index], cursors[index], &api.WatchResponse{Entries: changes.GetEntries(), Cursor: changes.GetCursor()})
		}
	}
	for _, index := range response.GetLaggingShards() {
		fs.stopFollowing(index)
	}
}

// stopFollowing gives a followed shard a watch of its own.
func (fs *FileSystem) stopFollowing(index uint32) {
	if int(index) < len(fs.shards) && fs.shards[index].isFollowed {
		fs.restartWatch(fs.shards[index])
	}
}
