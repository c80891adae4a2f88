package relay

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/sched"
)

func newFileEntry(position uint64) *api.Entry {
	user, now := &api.User{Office: "office12", Name: "user1120"}, time.Now().UnixNano()
	return &api.Entry{
		Key: &api.Key{DirectoryId: rand.Text(), Name: "s-000123 plan.dwg"}, Position: position, VersionId: rand.Text(), User: user, CommitTime: now, SaveTime: now,
		Inode: &api.Inode{
			Kind: api.Kind_KIND_FILE, Name: "S-000123 plan.dwg", FileId: rand.Text(), ContentId: rand.Text(), Author: user, ModifyTime: now, ChangeTime: now,
			Content: &api.Content{Size: 80_000, Chunks: []*api.ChunkRef{{Hash: make([]byte, 32), PackId: rand.Text()}}},
		},
	}
}

// BenchmarkFanOut serves one responseInterval of ten times the morning peak to 400 offices, with the encoding of the responses.
func BenchmarkFanOut(b *testing.B) {
	const officeCount, shardCount, entriesPerShard = 400, 16, 8
	scheduler, err := sched.NewSystem()
	require.NoError(b, err)
	r, cursors := New(scheduler, nil, shardCount, nil), make([]uint64, shardCount)
	var requesters []*api.Requester
	for index := range officeCount {
		requesters = append(requesters, &api.Requester{Office: fmt.Sprint("office", index), Epoch: 1})
	}
	for _, f := range r.feeds {
		f.appendChanges(&api.WatchResponse{Cursor: 1, ResetCatalog: true})
	}
	for b.Loop() {
		for shard, f := range r.feeds {
			watch := &api.WatchResponse{Cursor: f.position + 1}
			for range entriesPerShard {
				watch.Entries = append(watch.Entries, newFileEntry(watch.Cursor))
			}
			cursors[shard] = f.position
			f.appendChanges(watch)
		}
		for _, requester := range requesters {
			for shard, f := range r.feeds {
				f.recordCursor(requester, cursors[shard], 0)
			}
			encoded, err := proto.Marshal(r.readChangesLocked(requester.Office, r.getStreamLocked(requester.Office, &api.FollowRequest{Cursors: cursors}), cursors))
			require.NoError(b, err)
			require.Greater(b, len(encoded), shardCount*entriesPerShard*200)
		}
	}
}
