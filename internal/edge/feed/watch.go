package feed

import (
	"slices"

	"leasefs/api"
)

// Restart starts a new watch of a shard. The previous one ends after its call.
func (f *Follower) Restart(index uint32) {
	shard := &f.shards[index]
	shard.watchSerial++
	shard.watchTime, shard.isStreamed = f.scheduler.Now(), false
	serial := shard.watchSerial
	f.spawn(func() {
		for !f.isClosed && serial == shard.watchSerial && f.office.IsConnected(index) {
			if f.watchShard(index) && serial == shard.watchSerial && len(shard.vetoes) == 0 {
				shard.isStreamed = true
				f.restartStream(streamStartDelay)
				return
			}
		}
	})
}

// watchShard blocks on one request, and reports whether the hub has answered it.
func (f *Follower) watchShard(index uint32) bool {
	f.waitForDurableMoves()
	shard := &f.shards[index]
	request := &api.WatchRequest{Shard: index, Cursor: shard.Cursor, Vetoes: slices.Clone(shard.vetoes)}
	sendTime := f.scheduler.Now()
	shard.sendTime = sendTime
	response, err := f.office.Watch(request, pollTimeout)
	if err != nil {
		f.sleep(retryInterval)
		return false
	}
	f.silenceStartTime, f.answeredSendTime = f.scheduler.Now(), max(f.answeredSendTime, sendTime)
	shard.vetoes = slices.DeleteFunc(shard.vetoes, func(veto *api.MoveVeto) bool { return slices.Contains(request.GetVetoes(), veto) })
	f.applyChanges(index, request.GetCursor(), response)
	return true
}
