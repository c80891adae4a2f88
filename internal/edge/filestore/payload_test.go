package filestore

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/edge/content"
	"leasefs/internal/storage/kv"
	"leasefs/internal/storage/kv/memkv"
)

func newLoggingPair(t *testing.T, hub *fakeHub) (primary, standby *machine) {
	primary, standby = newPair(t, hub)
	for m, role := range map[*machine]content.Role{primary: content.RolePrimary, standby: content.RoleStandby} {
		m.config.Records = memkv.New(nil)
		m.crash(t, 0)
		m.SetRole(role)
	}
	return primary, standby
}

// losePower restarts the machine without its unsynced writes and without its partner.
func (m *machine) losePower(t *testing.T, drafts ...*api.Draft) {
	m.config.Records, m.config.Peer = m.config.Records.(*memkv.Store).CloneAfterCrash(nil, nil), nil
	m.crash(t, 0, drafts...)
}

func (m *machine) getPayload(draft *api.Draft) []byte {
	payload, _ := m.config.Records.Get(kv.PayloadPrefix + draft.Segments[0].Id)
	return bytes.Clone(payload)
}

func (m *machine) flipPayloadBit(draft *api.Draft, offset int) {
	payload := m.getPayload(draft)
	payload[offset] ^= 1
	m.config.Records.Apply([]kv.Write{{Key: kv.PayloadPrefix + draft.Segments[0].Id, Value: payload}})
	m.config.Records.Sync()
}

// saveDraft makes draft durable on both machines as the pair does, and reports whether it was logged.
func saveDraft(t *testing.T, primary, standby *machine, draft *api.Draft) (isLogged bool) {
	if !primary.Log(draft) {
		require.NoError(t, primary.Sync(draft))
		require.NoError(t, primary.Replicate(draft))
		return false
	}
	require.NoError(t, standby.StorePayloads(must(primary.ReadPayloads(draft))))
	require.True(t, standby.Log(draft))
	primary.config.Records.Sync()
	standby.config.Records.Sync()
	return true
}

func TestSmallSaveCreatesNoFileAndSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 4092, 50_000, 250_000} {
		primary, standby := newLoggingPair(t, newFakeHub())
		data := generateBytes(1, size)
		draft := stageBytes(t, primary, data)
		require.True(t, saveDraft(t, primary, standby, draft))
		for _, m := range []*machine{primary, standby} {
			m.losePower(t, draft)
			require.NoError(t, m.Sync(draft))
			require.Empty(t, m.listFiles("segments"))
			requireDraft(t, m, content.NewDraft(uploadDraft(t, m, draft)), data)
		}
	}
}

func TestFileOutgrowsTheLog(t *testing.T) {
	t.Parallel()
	primary, standby := newLoggingPair(t, newFakeHub())
	data, target := generateBytes(1, 700_000), primary.Open(nil)
	var drafts []*api.Draft
	for part := range slices.Chunk(data, 70_000) {
		writeAt(t, target, part, int(target.Size()))
		drafts = append(drafts, target.Snapshot())
		require.Equal(t, len(drafts) <= 3, saveDraft(t, primary, standby, drafts[len(drafts)-1]))
	}
	target.Close()
	for _, m := range []*machine{primary, standby} {
		m.losePower(t, drafts...)
		for _, draft := range drafts {
			requireDraft(t, m, draft, data[:draft.Size])
		}
	}
}

func TestSyncAndReplicateMakeLoggedBytesDurable(t *testing.T) {
	t.Parallel()
	primary, standby := newLoggingPair(t, newFakeHub())
	data := generateBytes(1, 50_000)
	draft := stageBytes(t, primary, data)
	require.True(t, primary.Log(draft))
	require.NoError(t, primary.Sync(draft))
	require.NoError(t, primary.Replicate(draft))
	for _, m := range []*machine{primary, standby} {
		m.losePower(t, draft)
		requireDraft(t, m, draft, data)
	}
}

func TestReleasedPayloadIsDeletedOnBothMachines(t *testing.T) {
	t.Parallel()
	primary, standby := newLoggingPair(t, newFakeHub())
	draft := stageBytes(t, primary, generateBytes(1, 50_000))
	saveDraft(t, primary, standby, draft)
	primary.Release(draft)
	waitUntil(t, func() bool { return primary.getPayload(draft) == nil && standby.getPayload(draft) == nil })
}

func TestFlippedBitInAPayload(t *testing.T) {
	t.Parallel()
	hub, data := newFakeHub(), generateBytes(1, 50_000)
	primary, standby := newLoggingPair(t, hub)
	draft := stageBytes(t, primary, data)
	saveDraft(t, primary, standby, draft)
	primary.flipPayloadBit(draft, 10_000)
	standby.flipPayloadBit(draft, 20_000)
	_, err := primary.ReadPayloads(draft)
	require.Error(t, err)
	requireDraft(t, primary, draft, data)
	requireDraft(t, standby, draft, data)
	primary.losePower(t, draft)
	requireDraft(t, primary, draft, data)

	primary.flipPayloadBit(draft, 0)
	_, err = primary.Upload(draft, nil)
	require.ErrorIs(t, err, content.ErrCorrupt)
	require.Zero(t, hub.putCount.Load())
}

func TestStandbyRefusesPayloadThatIsDamagedOrDoesNotFit(t *testing.T) {
	t.Parallel()
	primary, standby := newLoggingPair(t, newFakeHub())
	draft := stageBytes(t, primary, generateBytes(1, 50_000))
	require.True(t, primary.Log(draft))
	damaged := primary.getPayload(draft)
	damaged[5000] ^= 1
	require.ErrorContains(t, standby.StorePayloads([]*api.SegmentWrite{{SegmentId: draft.Segments[0].Id, Blocks: damaged}}), "checksum")
	standby.disk.capacity.Store(10_000)
	require.ErrorIs(t, standby.StorePayloads(must(primary.ReadPayloads(draft))), content.ErrNoSpace)
	require.False(t, standby.Log(draft))
}

func TestPayloadIsLoggedWithoutItsPadding(t *testing.T) {
	t.Parallel()
	for _, data := range [][]byte{{1}, make([]byte, 5000), generateBytes(1, 4091), generateBytes(2, 4092), generateBytes(3, 4096)} {
		primary, standby := newLoggingPair(t, newFakeHub())
		draft := stageBytes(t, primary, data)
		require.True(t, saveDraft(t, primary, standby, draft))
		for _, m := range []*machine{primary, standby} {
			require.LessOrEqual(t, len(m.getPayload(draft)), len(data)+8)
			m.losePower(t, draft)
			requireDraft(t, m, draft, data)
		}
	}
}
