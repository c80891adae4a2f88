package collector

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/blob"
)

func TestVersionsLeaveHistoryThenBucket(t *testing.T) {
	f := newFixture(t)
	first, deleted := f.writeFile("plan", f.uploadFile()), f.writeFile("deleted", f.uploadFile())
	f.advance(2 * testRetention) // the age of a version counts from its replacement
	head := f.writeFile("plan", f.uploadFile())
	f.writeFile("deleted", nil)
	f.advance(testRetention - time.Hour)
	report, err := f.newCollector(nil).RunRound(t.Context())
	require.NoError(t, err)
	require.Zero(t, report)

	require.Equal(t, Report{RetiredVersionCount: 2}, f.collectLater())
	require.Equal(t, 1, f.countVersions("plan"))
	require.True(t, f.isReadable(first), "a reader may have opened it just before")

	require.Positive(t, f.collectLater().FreedBytes)
	require.False(t, f.isReadable(first))
	require.False(t, f.isReadable(deleted))
	require.True(t, f.isReadable(head))
	require.Equal(t, 1+len(head.Chunks), f.countObjects(blob.PackKeyPrefix))
}

func TestMinVersionsOutliveRetentionUnlessFileIsDeleted(t *testing.T) {
	f := newFixture(t)
	for range 200 { // more than a page
		f.writeFile("plan", &api.Content{})
		f.writeFile("deleted", &api.Content{})
	}
	f.writeFile("deleted", nil)
	f.advance(2 * testRetention)
	f.reportUsage("a")
	collector := f.newCollector(nil)
	collector.config.MinVersions = 3
	_, err := collector.RunRound(t.Context())
	require.NoError(t, err)
	require.Equal(t, 4, f.countVersions("plan"))
	require.Equal(t, 1, f.countVersions("deleted"))
}

func TestCompactionKeepsManifestsReadable(t *testing.T) {
	f := newFixture(t)
	sparse, dense := f.uploadChunks(10), f.uploadChunks(10)
	live := f.writeFile("plan", f.newManifest(slices.Concat(sparse[6:], dense[2:])...))
	require.Equal(t, 1, f.collectLater().CompactedPackCount)
	require.True(t, f.isReadable(live))
	require.False(t, f.isReadable(f.newManifest(sparse[0])))
	require.True(t, f.isReadable(f.newManifest(dense[0])), "a pack with little dead space is not rewritten")
	require.Zero(t, f.collectLater())
}

func TestYoungPacksAreNotCondemned(t *testing.T) {
	f := newFixture(t)
	uploaded := f.uploadFile()
	_, err := f.newCollector(nil).RunRound(t.Context())
	require.NoError(t, err)
	require.True(t, f.isReadable(uploaded))
}

func TestCollectionSparesConflictCopiesAndOpenReaders(t *testing.T) {
	f := newFixture(t)
	opened := f.writeFile("plan", f.uploadFile())
	rejected := f.newMutation(namespace.RootID, "plan", f.uploadFile())
	f.writeFile("plan", f.uploadFile())
	require.Nil(t, f.commit(rejected))
	f.usedBases = []*api.Content{opened, {Depth: 1, Size: 1, Chunks: []*api.ChunkRef{{Hash: make([]byte, 32), Length: 1, PackId: "missing"}}}}
	f.collectAll()
	require.True(t, f.isReadable(rejected.Inode.Content))
	require.True(t, f.isReadable(opened))

	f.usedBases = nil
	f.collectLater()
	require.False(t, f.isReadable(opened))
}

func TestSilentMachineKeepsAllThatItCouldKnow(t *testing.T) {
	f := newFixture(t)
	f.reportUsage("b")
	known := f.writeFile("plan", f.uploadFile()) // committed after its last report, but before it was cut off
	f.advance(2 * testGrace)
	unknown := f.writeFile("plan", f.uploadFile())
	f.writeFile("plan", f.uploadFile())
	f.collectAll()
	require.True(t, f.isReadable(known))
	require.False(t, f.isReadable(unknown))

	// Its pending save reuses the old version, and commits when it returns.
	f.writeFile("returned", known)
	f.writeFile("returned", nil)
	f.collectLater()
	f.advance(2 * testGrace)
	f.reportUsage("b")
	require.Equal(t, 1, f.collectLater().RetiredVersionCount)
	f.advance(2 * testGrace)
	f.reportUsage("b")
	f.collectLater()
	require.False(t, f.isReadable(known))
}

func TestDelayedReportReleasesNothing(t *testing.T) {
	f := newFixture(t)
	delayed := &api.ReportUsageRequest{Machine: "b", PreviousTime: f.clock.WallTime().UnixNano(), HasBases: true, IsCurrent: true}
	opened := f.uploadFile()
	f.reportUsage("b", opened)
	f.mustCall(&api.HubRequest{Body: &api.HubRequest_ReportUsage{ReportUsage: delayed}})
	f.collectAll()
	require.True(t, f.isReadable(opened))
}

func TestOfficeThatHasNotReportedKeepsEverything(t *testing.T) {
	f := newFixture(t)
	first := f.writeFile("plan", f.uploadFile())
	f.writeFile("plan", f.uploadFile())
	require.Nil(t, f.node.Handle("perth", &api.HubRequest{
		Epoch: 1, LeaseSessionId: "session", Body: &api.HubRequest_OpenSession{OpenSession: &api.OpenSessionRequest{}},
	}).Error)
	f.collectAll()
	require.True(t, f.isReadable(first))
}

func TestRegistryRecordsAreKeptAndVerified(t *testing.T) {
	f := newFixture(t)
	newRequest := func(request *api.RegistryRequest) *api.HubRequest {
		return &api.HubRequest{Body: &api.HubRequest_Registry{Registry: request}}
	}
	f.mustCall(newRequest(&api.RegistryRequest{Body: &api.RegistryRequest_Claim{Claim: &api.RegistryClaim{Machine: "a", ClaimId: 1}}}))
	newUpdate := func(sequence uint64, base *api.Content) *api.HubRequest {
		record := &api.PairRecord{Key: []byte("save"), Draft: &api.Draft{Size: base.GetSize(), Base: base}, Delete: base == nil}
		return newRequest(&api.RegistryRequest{Body: &api.RegistryRequest_Update{Update: &api.RegistryUpdate{
			Epoch: 1, Sequence: sequence, Floor: &api.PairRank{Epoch: 1}, Records: []*api.PairRecord{record},
		}}})
	}
	saved, collected := f.uploadFile(), f.uploadFile()
	absent := &api.Content{Size: 1, Chunks: []*api.ChunkRef{{Hash: saved.Chunks[0].Hash, Length: 1, PackId: identifier.Generate(rand.NewPCG(1, 0))}}}
	require.Equal(t, api.HubError_UPLOAD_AGAIN, f.call(newUpdate(1, absent)).Error.GetCode(), "before the first collection")
	require.True(t, f.mustCall(newUpdate(1, saved)).Registry.IsAccepted)
	f.collectAll()
	require.True(t, f.isReadable(saved))
	require.Equal(t, api.HubError_UPLOAD_AGAIN, f.call(newUpdate(2, collected)).Error.GetCode())

	f.mustCall(newUpdate(2, nil))
	f.collectLater()
	require.True(t, f.isReadable(saved), "a machine that has loaded the record may not have reported yet")
	f.collectLater()
	require.False(t, f.isReadable(saved))
}

func TestCommitOfCollectedChunkMustUploadAgain(t *testing.T) {
	f := newFixture(t)
	deleted, compacted := f.uploadChunks(1), f.uploadChunks(2)
	f.writeFile("other", f.newManifest(compacted[1]))
	f.collectLater()
	for _, ref := range []*api.ChunkRef{deleted[0], compacted[0]} {
		// The reference is beneath an index chunk, where no shard can see it.
		content := f.newManifest(append(f.uploadChunks(40), ref)...)
		require.Equal(t, api.HubError_UPLOAD_AGAIN, f.commit(f.newMutation(namespace.RootID, "plan", content)).GetCode())
		require.Zero(t, f.countVersions("plan"))
	}
	require.True(t, f.isReadable(f.writeFile("plan", f.newManifest(compacted[1]))))
}

func TestCommitAtEachStepOfSweepIsKeptOrRefused(t *testing.T) {
	f := newFixture(t)
	shared := f.uploadChunks(10)
	head := f.writeFile("edited", f.newManifest(shared[:2]...))
	reused := map[string]*api.Content{suffixCondemned: f.uploadFile(), suffixPlan: f.uploadFile(), suffixDone: f.uploadFile()}
	outcomes := map[string]*api.HubError{}
	f.advance(2 * testGrace)
	_, err := f.newCollector(func(key string) error {
		if _, step, _ := strings.Cut(key, "."); reused[step] != nil {
			outcomes[step] = f.commit(f.newMutation(namespace.RootID, step, reused[step]))
			// An edit and a rename to another shard keep the chunks of a head, although their pack is condemned.
			f.writeFile("edited", head)
			require.Nil(t, f.commit(f.newMutation(namespace.RootID, "edited", head), f.newMutation(findOtherShardDirectory(), step, head)))
		}
		return nil
	}).RunRound(t.Context())
	require.NoError(t, err)
	require.Nil(t, outcomes[suffixCondemned])
	require.True(t, f.isReadable(reused[suffixCondemned]), "the second mark finds a commit that follows the first")
	require.Equal(t, api.HubError_UPLOAD_AGAIN, outcomes[suffixPlan].GetCode())
	require.Equal(t, api.HubError_UPLOAD_AGAIN, outcomes[suffixDone].GetCode())
	require.True(t, f.isReadable(head))
}

func findOtherShardDirectory() string {
	for index := 0; ; index++ {
		if id := fmt.Sprint("directory", index); namespace.SelectShard(id, testShardCount) != namespace.SelectShard(namespace.RootID, testShardCount) {
			return id
		}
	}
}

func TestRoundInterruptedAtEachWriteIsCompleted(t *testing.T) {
	errInjected := errors.New("injected failure")
	f := newFixture(t)
	for step, isInterrupted := int64(0), true; isInterrupted; step++ {
		dead, partial := f.uploadFile(), f.uploadChunks(2)
		live := f.writeFile(fmt.Sprint("plan", step), f.newManifest(partial[0]))
		f.advance(2 * testGrace)
		var writeCount atomic.Int64
		_, err := f.newCollector(func(string) error {
			if writeCount.Add(1) > step {
				return errInjected
			}
			return nil
		}).RunRound(t.Context())
		isInterrupted = errors.Is(err, errInjected)
		f.collectLater()
		require.True(t, f.isReadable(live))
		require.False(t, f.isReadable(dead))
		require.False(t, f.isReadable(f.newManifest(partial[1])))
	}
	require.LessOrEqual(t, f.countObjects(ledgerPrefix), 4, "the objects of earlier rounds are deleted")
}

func TestPausedCollectorDeletesNothingThatLaterRoundsKept(t *testing.T) {
	for _, pausedKey := range []string{suffixCondemned, suffixPlan, blob.PackKeyPrefix} {
		t.Run(pausedKey, func(t *testing.T) {
			f := newFixture(t)
			refs := f.uploadChunks(3)
			f.writeFile("plan", f.newManifest(refs[0]))
			f.advance(2 * testGrace)
			var accepted []*api.Content
			var pause sync.Once
			_, _ = f.newCollector(func(key string) error {
				if strings.Contains(key, pausedKey) {
					pause.Do(func() {
						// A used base that the paused collector has not seen makes its successor plan differently.
						f.usedBases = []*api.Content{f.newManifest(refs[1])}
						for range 3 {
							f.uploadFile()
							f.collectLater()
						}
						for index, ref := range refs {
							if content := f.newManifest(ref); f.commit(f.newMutation(namespace.RootID, fmt.Sprint("late", index), content)) == nil {
								accepted = append(accepted, content)
							}
						}
					})
				}
				return nil
			}).RunRound(t.Context())
			require.NotEmpty(t, accepted)
			for _, content := range accepted {
				require.True(t, f.isReadable(content))
			}
		})
	}
}

func TestNoHeadLosesAChunkWhileWritersReuseAnyOldChunk(t *testing.T) {
	f := newFixture(t)
	var writers sync.WaitGroup
	var runningCount, refusedCount atomic.Int64
	for writer := range uint64(4) {
		runningCount.Add(1)
		writers.Go(func() {
			defer runningCount.Add(-1)
			random, cached := rand.New(rand.NewPCG(writer, 0)), f.uploadChunks(4)
			var head *api.Content
			for range 25 {
				// Eleven copies of two chunks need an index chunk.
				refs := slices.Repeat([]*api.ChunkRef{cached[random.IntN(len(cached))], cached[len(cached)-1]}, 1+10*random.IntN(2))
				content := f.newManifest(refs...)
				if err := f.commit(f.newMutation(fmt.Sprint("directory", writer), "plan", content)); err == nil {
					head = content
				} else {
					assert.Equal(t, api.HubError_UPLOAD_AGAIN, err.Code, err.Message)
					refusedCount.Add(1)
				}
				assert.True(t, head == nil || f.isReadable(head))
				cached = append(cached[max(0, len(cached)-12):], f.uploadChunks(2)...)
			}
		})
	}
	for runningCount.Load() > 0 {
		f.collectLater()
	}
	writers.Wait()
	t.Logf("%d of 100 commits were refused", refusedCount.Load())
}

func TestDamagedManifestStopsCollection(t *testing.T) {
	f := newFixture(t)
	refs := f.uploadChunks(40)
	damaged := f.writeFile("plan", f.newManifest(refs...))
	require.NoError(t, f.store.Delete(t.Context(), blob.GetPackKey(damaged.Chunks[0].PackId)))
	f.advance(2 * testGrace)
	_, err := f.newCollector(nil).RunRound(t.Context())
	require.ErrorContains(t, err, damaged.Chunks[0].PackId)
	require.True(t, f.isReadable(f.newManifest(refs[0])))
}

func TestVerificationOfEditReadsOnlyWhatChanged(t *testing.T) {
	f := newFixture(t)
	var refs []*api.ChunkRef
	for range 40 {
		refs = append(refs, f.uploadChunks(100)...)
	}
	known := map[string]*api.ChunkRef{}
	original := f.writeFile("plan", f.buildManifest(refs, known))
	f.uploadFile()
	f.collectLater()
	f.verified.readCount.Store(0)
	f.writeFile("plan", original)
	require.Zero(t, f.verified.readCount.Load(), "an unchanged manifest needs no read")

	refs[2000] = f.uploadChunks(1)[0]
	f.writeFile("plan", f.buildManifest(refs, known))
	editReadCount := f.verified.readCount.Swap(0)
	f.writeFile("copy", original)
	t.Logf("reads for an edit: %d; for a copy: %d", editReadCount, f.verified.readCount.Load())
	require.Less(t, 2*editReadCount, f.verified.readCount.Load())
}

func TestRunIfDueWaitsForInterval(t *testing.T) {
	f := newFixture(t)
	collector := f.newCollector(nil)
	require.NoError(t, collector.RunIfDue(t.Context(), 4*testGrace))
	dead := f.uploadFile()
	for _, isDue := range []bool{false, true} {
		f.advance(3 * testGrace)
		require.NoError(t, collector.RunIfDue(t.Context(), 4*testGrace))
		require.Equal(t, isDue, !f.isReadable(dead))
	}
}

func TestLiveSetAboveItsLimitSweepsOnlyDeadPacksOfRemainingParts(t *testing.T) {
	const byteLimit = 2 << 20
	f := newFixture(t)
	marks := newMarker(f.newCollector(nil))
	marks.live = newLiveSet(byteLimit)
	var livePackIDs, deadPackIDs []string
	for index := range 200 {
		ref := f.putPack(fmt.Append(nil, index))[0]
		marks.markRefs(&api.Content{Chunks: []*api.ChunkRef{ref}})
		require.LessOrEqual(t, marks.live.byteCount, byteLimit)
		livePackIDs, deadPackIDs = append(livePackIDs, ref.PackId), append(deadPackIDs, fmt.Sprint("dead", index))
	}
	plan, err := marks.planPacks(t.Context(), append(livePackIDs, deadPackIDs...))
	require.NoError(t, err)
	require.NotEmpty(t, plan)
	require.Less(t, len(plan), len(deadPackIDs))
	for _, sweep := range plan {
		require.Contains(t, deadPackIDs, sweep.PackId)
	}
}

func TestFilterHasNoFalseNegativesAcrossLayers(t *testing.T) {
	t.Parallel()
	const keyCount = firstLayerCapacity + 100000
	live := newFilter()
	for index := range uint64(keyCount) {
		live.add(filterKey{"pack", index})
	}
	require.Len(t, live.layers, 2)
	falseCount := 0
	for index := uint64(0); index < keyCount; index += 10 {
		require.True(t, live.contains(filterKey{"pack", index}))
		if live.contains(filterKey{"other", index}) {
			falseCount++
		}
	}
	require.Less(t, falseCount, keyCount/10/100)
}

func TestRoundWaitsForTheArchiveBeforeItMarksAndBeforeItDeletes(t *testing.T) {
	f := newFixture(t)
	unreferenced := f.uploadFile()
	f.advance(2 * testRetention)
	for allowedCount := range 2 {
		collector, callCount := f.newCollector(nil), 0
		collector.config.AwaitArchive = func(context.Context) error {
			if callCount++; callCount > allowedCount {
				return context.DeadlineExceeded
			}
			return nil
		}
		_, err := collector.RunRound(t.Context())
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, allowedCount, f.countObjects("gc/"), "the list of condemned packs")
		require.True(t, f.isReadable(unreferenced))
	}
}

func TestHeadOfASilentMachineStaysInTheHistory(t *testing.T) {
	f := newFixture(t)
	f.writeFile("roads.dbf", f.uploadFile())
	f.reportUsage("b")
	f.advance(2 * testGrace)
	f.writeFile("roads.dbf", f.uploadFile())
	f.writeFile("roads.dbf", f.uploadFile())
	require.Equal(t, 1, f.collectLater().RetiredVersionCount, "only the version that the machine cannot know")
	require.Zero(t, f.collectLater().RetiredVersionCount)
	f.reportUsage("b")
	require.Equal(t, 1, f.collectLater().RetiredVersionCount)
}
