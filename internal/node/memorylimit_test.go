package node

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestMemoryLimitIsThatOfTheStrictestControlGroup(t *testing.T) {
	for expected, files := range map[uint64]map[string]string{
		9000: {},
		2000: {"proc/self/cgroup": "0::/a/b\n", "sys/fs/cgroup/a/b/memory.max": "max\n", "sys/fs/cgroup/a/memory.max": "2000\n"},
		3000: {"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/memory.max": "3000\n"},
		4000: {"proc/self/cgroup": "5:cpu:/a\n4:memory:/docker/a\n", "sys/fs/cgroup/memory/memory.limit_in_bytes": "4000\n"},
	} {
		root := fstest.MapFS{}
		for name, text := range files {
			root[name] = &fstest.MapFile{Data: []byte(text)}
		}
		require.Equal(t, expected, readGroupMemoryLimit(root, 9000))
	}
}
