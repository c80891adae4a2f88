package filestore

import (
	"bytes"
	"flag"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"leasefs/api"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/cache"
)

// TestMain lowers the default of -rapid.checks, because each check chunks megabytes.
func TestMain(m *testing.M) {
	must(0, flag.Set("rapid.checks", "20"))
	m.Run()
}

// fileModel checks one file, its last snapshot and its last upload against byte slices.
type fileModel struct {
	hub              *fakeHub
	primary, standby *machine
	file             content.File
	expected         []byte
	snapshot         *api.Draft
	snapshotBytes    []byte
}

func drawOffset(t *rapid.T, label string) int {
	return rapid.IntRange(0, 80).Draw(t, label) * rapid.SampledFrom([]int{1, 1023, 4092, 20_001}).Draw(t, label+" unit")
}

func (m *fileModel) resize(size int) {
	m.expected = append(m.expected[:min(size, len(m.expected))], make([]byte, max(size-len(m.expected), 0))...)
}

func (m *fileModel) write(t *rapid.T, data []byte, offset int) {
	writeAt(t, m.file, data, offset)
	if len(data) > 0 {
		m.resize(max(len(m.expected), offset+len(data)))
		copy(m.expected[offset:], data)
	}
}

func (m *fileModel) takeSnapshot(t *rapid.T) {
	draft := m.file.Snapshot()
	m.primary.Release(m.snapshot)
	m.snapshot, m.snapshotBytes = &api.Draft{}, bytes.Clone(m.expected)
	require.NoError(t, proto.Unmarshal(must(proto.Marshal(draft)), m.snapshot))
	require.Less(t, proto.Size(draft), 4096)
}

func (m *fileModel) reopen(draft *api.Draft) {
	previous := m.file
	m.file, m.expected = m.primary.Open(draft), bytes.Clone(m.snapshotBytes)
	previous.Close()
}

func (m *fileModel) listActions() map[string]func(*rapid.T) {
	return map[string]func(*rapid.T){
		"write": func(t *rapid.T) {
			m.write(t, generateBytes(rapid.Uint64Range(0, 3).Draw(t, "seed"), drawOffset(t, "length")), drawOffset(t, "offset"))
		},
		"write zeros": func(t *rapid.T) { m.write(t, make([]byte, drawOffset(t, "length")), drawOffset(t, "offset")) },
		"append":      func(t *rapid.T) { m.write(t, generateBytes(4, drawOffset(t, "length")/8), len(m.expected)) },
		"scatter": func(t *rapid.T) {
			offset, stride := drawOffset(t, "offset"), drawOffset(t, "stride")/32
			for index := range rapid.IntRange(1, 40).Draw(t, "count") {
				m.write(t, generateBytes(uint64(index), 100), offset+index*stride)
			}
		},
		"truncate": func(t *rapid.T) {
			m.resize(drawOffset(t, "size"))
			m.file.Truncate(uint64(len(m.expected)))
		},
		"read": func(t *rapid.T) {
			offset, data := drawOffset(t, "offset"), bytes.Repeat([]byte{7}, drawOffset(t, "length"))
			expected := m.expected[min(offset, len(m.expected)):min(offset+len(data), len(m.expected))]
			count, err := m.file.ReadAt(data, int64(offset))
			if len(expected) < len(data) {
				require.Equal(t, io.EOF, err)
			} else {
				require.NoError(t, err)
			}
			requireBytes(t, expected, data[:count])
		},
		"snapshot":      m.takeSnapshot,
		"read snapshot": func(t *rapid.T) { requireDraft(t, m.primary, m.snapshot, m.snapshotBytes) },
		"reopen":        func(*rapid.T) { m.reopen(m.snapshot) },
		"upload": func(t *rapid.T) {
			m.takeSnapshot(t)
			uploaded := content.NewDraft(uploadDraft(t, m.primary, m.snapshot))
			requireDraft(t, newMachine(t, m.hub, cache.MinLimit), uploaded, m.expected)
			if rapid.Bool().Draw(t, "reopens") {
				m.reopen(uploaded)
			}
		},
		"crash both": func(t *rapid.T) {
			require.NoError(t, m.primary.Sync(m.snapshot))
			require.NoError(t, m.primary.Replicate(m.snapshot))
			m.primary, m.standby = m.standby, m.primary
			m.standby.crash(t, rapid.IntRange(0, 100).Draw(t, "unsynced percent"), m.snapshot)
			m.primary.crash(t, 0, m.snapshot)
			m.standby.isReachable.Store(false)
			m.primary.isReachable.Store(false)
			requireDraft(t, m.standby, m.snapshot, m.snapshotBytes)
			requireDraft(t, m.primary, m.snapshot, m.snapshotBytes)
			m.standby.isReachable.Store(true)
			m.primary.isReachable.Store(true)
			m.standby.SetRole(content.RoleStandby)
			m.primary.SetRole(content.RolePrimary)
			m.standby.Release(m.snapshot)
			m.reopen(m.snapshot)
		},
	}
}

func TestFileMatchesModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		model := &fileModel{hub: newFakeHub()}
		model.primary, model.standby = newPair(t, model.hub)
		model.file = model.primary.Open(nil)
		t.Repeat(model.listActions())

		model.takeSnapshot(t)
		requireDraft(t, model.primary, model.snapshot, model.expected)
		model.file.Close()
		model.primary.Release(model.snapshot)
		waitUntil(t, func() bool {
			return len(model.primary.listFiles("segments"))+len(model.standby.listFiles("segments")) == 0
		})
	})
}
