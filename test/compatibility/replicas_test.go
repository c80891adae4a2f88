package compatibility

import (
	"compress/gzip"
	"encoding/gob"
	"flag"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/hub/state"
	"leasefs/internal/storage/kv"
	"leasefs/internal/storage/kv/memkv"
)

var logPattern = flag.String("logs", "testdata/logs/*.gz", "files written by testdata/logs/record.patch")

// shardLog is the log of one shard in a simulation of an earlier version.
type shardLog struct {
	Seed      uint64
	Machine   state.Machine
	Initial   map[string][]byte // the state before the first command, if the hub was restored
	Commands  [][]byte
	Checksums []uint32 // of that version's state after each command
}

// checksummedStore keeps the sum of the checksums of its records.
type checksummedStore struct {
	*memkv.Store
	checksum uint32
}

func (s *checksummedStore) Set(key string, value []byte) {
	s.applyWrite(kv.Write{Key: key, Value: value})
}

func (s *checksummedStore) Delete(key string) { s.applyWrite(kv.Write{Key: key, Delete: true}) }

func (s *checksummedStore) applyWrite(write kv.Write) {
	s.checksum -= s.computeChecksum(write.Key)
	s.Apply([]kv.Write{write})
	s.checksum += s.computeChecksum(write.Key)
}

func (s *checksummedStore) computeChecksum(key string) uint32 {
	if value, found := s.Get(key); found {
		return crc32.ChecksumIEEE(append([]byte(key), value...))
	}
	return 0
}

// During a node-by-node upgrade, replicas of both versions apply one log and exchange snapshots.
func TestLogOfAnEarlierVersionGivesTheSameState(t *testing.T) {
	paths, err := filepath.Glob(*logPattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		for _, log := range readShardLogs(t, path) {
			store := &checksummedStore{Store: memkv.New(nil)}
			for key, value := range log.Initial {
				store.Set(key, value)
			}
			for index, encoded := range log.Commands {
				if log.Machine.Apply(store, encoded); store.checksum != log.Checksums[index] {
					command := &api.ShardCommand{}
					require.NoError(t, proto.Unmarshal(encoded, command))
					t.Errorf("%s, seed %d, shard %d: the state diverges at command %d: %v", path, log.Seed, log.Machine.Shard, index, command)
					break
				}
			}
		}
	}
}

func readShardLogs(t *testing.T, path string) (logs []shardLog) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	reader, err := gzip.NewReader(file)
	require.NoError(t, err)
	require.NoError(t, gob.NewDecoder(reader).Decode(&logs))
	require.NotEmpty(t, logs)
	return logs
}
