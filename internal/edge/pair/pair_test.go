package pair

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/pair/localstore"
	"leasefs/internal/edge/pair/recordset"
	"leasefs/internal/edge/pair/stream"
	"leasefs/internal/edge/replica"
	"leasefs/internal/net/wire"
	"leasefs/internal/storage/kv"
)

// Durations in these tests are simulated, so they do not depend on the speed of the machine.

func TestNewPairWaitsForFirstMachine(t *testing.T) {
	runOffice(t, 1, func(o *testOffice) {
		o.b.start()
		o.sleep(firstStartDelay)
		require.Equal(t, RoleWaiting, o.b.getStatus().Role)
		o.a.start()
		require.Less(t, o.measure(func() { o.waitForPair(o.a) }), time.Second)
	})
}

func TestFirstMachineStartsWithoutPartner(t *testing.T) {
	runOffice(t, 1, func(o *testOffice) {
		o.a.start()
		o.a.waitForMode(replica.ModeWriteThrough)
		require.Equal(t, PartnerUnreachable, o.a.getStatus().Partner)
		o.a.save("x")
	})
}

func TestNewRejectsInvalidInput(t *testing.T) {
	runOffice(t, 1, func(o *testOffice) {
		config := Config{Machine: "a", Partner: "a", Scheduler: o.world.Root(), Store: o.a.disk.store}
		_, err := New(config)
		require.ErrorContains(t, err, "two distinct machine names")
		config.Partner = "b"
		config.Store.Apply([]kv.Write{{Key: localstore.StateKey, Value: wire.MustMarshal(&api.PairState{FormatVersion: localstore.StateVersion + 1})}})
		_, err = New(config)
		require.ErrorContains(t, err, fmt.Sprint("format version ", localstore.StateVersion+1))
	})
}

func TestCostOfPairedOperations(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		const maxRoundTrip = 4 * lanDelay
		require.LessOrEqual(t, o.measure(func() { require.NoError(t, a.primaryTerm.WaitDurable(a.putRecord("s/x"))) }), maxRoundTrip+syncLatency)

		a.putRecord("s/session")
		require.LessOrEqual(t, o.measure(func() { require.NoError(t, a.primaryTerm.Confirm(replica.ClockReading{}, 0)) }), maxRoundTrip)
		require.True(t, b.hasRecord("s/session"))

		require.LessOrEqual(t, o.measure(func() {
			var position uint64
			for index := range 1000 {
				position = a.putRecord(fmt.Sprint("s/", index))
			}
			require.NoError(t, a.primaryTerm.WaitDurable(position))
		}), 2*(maxRoundTrip+syncLatency))
	})
}

func TestPowerLossKeepsAcknowledgedSave(t *testing.T) {
	for survivorIndex := range 2 {
		runPair(t, func(o *testOffice, a, b *testMachine) {
			leaseSessionID := a.primaryTerm.LeaseSessionID()
			o.sleep(time.Duration(o.world.Random().Int64N(int64(time.Second))))
			a.save("x")
			a.crash()
			b.crash()
			survivor := []*testMachine{a, b}[survivorIndex]
			survivor.start()
			survivor.waitForMode(replica.ModeWriteThrough)
			survivor.requireSaves("x")
			require.Equal(t, leaseSessionID, survivor.primaryTerm.LeaseSessionID())
		})
	}
}

func TestStandbyConfirmsByItsOwnClock(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		const term = time.Minute
		renewal := a.primaryTerm.ReadStandbyClock()
		require.NoError(t, a.primaryTerm.Confirm(renewal, term))
		a.clock.SetClockRate(0)
		o.sleep(term)
		require.ErrorIs(t, a.primaryTerm.Confirm(renewal, term), replica.ErrTermExpired)
		a.clock.SetClockRate(1)

		renewal = a.primaryTerm.ReadStandbyClock()
		require.NoError(t, a.primaryTerm.Confirm(renewal, term))
		b.crash()
		b.start()
		o.sleep(time.Second)
		o.waitForPair(a)
		require.ErrorIs(t, a.primaryTerm.Confirm(renewal, term), replica.ErrTermExpired)
		require.NoError(t, a.primaryTerm.Confirm(a.primaryTerm.ReadStandbyClock(), term))
	})
}

func TestOldStandbyClockIsWithheld(t *testing.T) {
	runPair(t, func(o *testOffice, a, _ *testMachine) {
		require.NotZero(t, a.primaryTerm.ReadStandbyClock())
		o.cutLAN()
		o.sleep(2 * time.Second)
		require.Zero(t, a.primaryTerm.ReadStandbyClock())
	})
}

func TestAcknowledgementWaitsForBothDisks(t *testing.T) {
	for slowIndex := range 2 {
		runPair(t, func(o *testOffice, a, b *testMachine) {
			slow := []*testMachine{a, b}[slowIndex]
			slow.isDiskHung = true
			o.world.After(time.Second, func() { slow.isDiskHung = false })
			require.GreaterOrEqual(t, o.measure(func() { require.NoError(t, a.primaryTerm.WaitDurable(a.putRecord("s/x"))) }), time.Second)
		})
	}
}

func TestRecordsReadLikeTheyWereApplied(t *testing.T) {
	runPair(t, func(o *testOffice, a, _ *testMachine) {
		for _, key := range []string{"c/1", "c/2", "c/\xff", "l/1"} {
			a.putRecord(key)
		}
		a.primaryTerm.Apply(replica.Record{Key: "c/1", End: "c/2", Delete: true}, replica.NewDeletion("l/1"))
		var keys []string
		a.primaryTerm.Scan("c/", "m", func(record replica.Record) bool {
			found, _ := a.primaryTerm.Get(record.Key)
			require.Equal(t, record, found)
			keys = append(keys, record.Key)
			return true
		})
		require.Equal(t, []string{"c/2", "c/\xff"}, keys)
		o.requireEqualRecords()
	})
}

func TestEndedPrimaryTermIsHarmless(t *testing.T) {
	runPair(t, func(_ *testOffice, a, _ *testMachine) {
		primaryTerm := a.primaryTerm
		a.Close()
		require.Nil(t, a.WaitForPrimaryTerm())
		require.NoError(t, a.Err())
		require.ErrorIs(t, primaryTerm.WaitDurable(primaryTerm.Apply(replica.Record{Key: "s/x"})), replica.ErrNoQuorum)
		require.False(t, a.hasRecord("s/x"))
		require.ErrorIs(t, saveInPrimaryTerm(a.content, primaryTerm, "y"), replica.ErrNoQuorum)
		require.ErrorIs(t, primaryTerm.Confirm(replica.ClockReading{}, 0), replica.ErrNoQuorum)
		require.Equal(t, replica.State{}, primaryTerm.State())
	})
}

func TestCatchUpDoesNotStallSaves(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		b.kill()
		b.wipeDisk()
		a.waitForMode(replica.ModeWriteThrough)
		for index := range 100 {
			a.primaryTerm.Apply(replica.Record{Key: fmt.Sprint("c/", index), Value: make([]byte, recordset.MaxPageBytes/4)})
		}
		for _, link := range o.listLinks("a", "b") {
			link.Delay = 80 * time.Millisecond
		}
		b.start()
		saveCount := 0
		for ; !a.isPairedPrimary(); saveCount++ {
			require.Less(t, o.measure(func() { a.save(fmt.Sprint(saveCount)) }), 7*wanDelay)
		}
		require.Greater(t, saveCount, 4)
		o.requireEqualRecords()
	})
}

func TestStandbyJoinsAlthoughLogOverflowsDuringCopyOfCatalog(t *testing.T) {
	const recordCount = 40
	runPair(t, func(o *testOffice, a, b *testMachine) {
		b.kill()
		b.wipeDisk()
		a.waitForMode(replica.ModeWriteThrough)
		putRecord := func(index int) {
			a.primaryTerm.Apply(replica.Record{Key: fmt.Sprint("c/", index%recordCount), Value: make([]byte, recordset.MaxPageBytes)})
		}
		for index := range recordCount {
			putRecord(index)
		}
		for _, link := range o.listLinks("a", "b") {
			link.Delay = 50 * time.Millisecond
		}
		b.start()
		o.waitUntil("a partial snapshot", b.hasPartialSnapshot)
		firstStream, changeCount := a.getSenderLocked(), 0
		for ; b.hasPartialSnapshot(); changeCount++ {
			putRecord(changeCount)
			a.putRecord(fmt.Sprint("c/+", changeCount+1))
			a.primaryTerm.Apply(replica.NewDeletion(fmt.Sprint("c/+", changeCount)))
			o.sleep(50 * time.Millisecond)
		}
		require.Greater(t, changeCount*recordset.MaxPageBytes, maxLogBytes)
		o.requireEqualRecords()
		require.True(t, firstStream == a.getSenderLocked(), "the copy was repeated")
	})
}

func TestInterruptedCatchUpKeepsOldRecords(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		o.cutWAN()
		a.save("x")
		b.kill()
		for index := range 2 * maxLogBytes / recordset.MaxPageBytes {
			a.primaryTerm.Apply(replica.Record{Key: fmt.Sprint("c/", index%8), Value: make([]byte, recordset.MaxPageBytes)})
		}
		require.LessOrEqual(t, a.primaryTerm.log.ByteCount(), maxLogBytes)
		for _, link := range o.listLinks("a", "b") {
			link.Delay = 50 * time.Millisecond
		}
		b.start()
		o.waitUntil("a partial snapshot", b.hasPartialSnapshot)
		a.crash()
		b.waitForMode(replica.ModeAlone)
		b.requireSaves("x")
	})
}

func TestBacklogDoesNotDelayNewSaves(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		large := strings.Repeat("x", 100)
		a.uploadDelay = func(draft *api.Draft) time.Duration { return time.Duration(draft.GetSize()-1) * time.Second }
		a.save(large)
		b.kill()
		require.Less(t, o.measure(func() { a.save("y") }), 2*time.Second)
		leaseSessionID := a.primaryTerm.LeaseSessionID()

		o.sleep(2 * time.Minute)
		a.crash()
		b.start()
		b.waitForMode(replica.ModeWriteThrough)
		b.requireSaves(large, "y")
		require.Equal(t, leaseSessionID, b.primaryTerm.LeaseSessionID())
	})
}

func TestStandbyCountsOnlyAfterCatchingUp(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		b.kill()
		a.save("x")
		for _, link := range o.listLinks("a", "b") {
			link.Delay = stream.CaughtUpRoundDuration
		}
		b.start()
		oldRank := b.store.State().GetRank()
		o.waitUntil("the save on the standby", func() bool { return b.hasRecord("s/x") })
		require.Zero(t, oldRank.Compare(b.store.State().GetRank()))
		require.Equal(t, PartnerCatchingUp, b.getStatus().Partner)
		o.waitForPair(a)
	})
}

func TestWriteThroughStoresManyPages(t *testing.T) {
	runPair(t, func(_ *testOffice, a, b *testMachine) {
		b.kill()
		a.waitForMode(replica.ModeWriteThrough)
		var position uint64
		for index := range 12 {
			position = a.primaryTerm.Apply(replica.Record{Key: fmt.Sprintf("s/%02d", index), Value: make([]byte, recordset.MaxPageBytes/2)})
		}
		require.NoError(t, a.primaryTerm.WaitDurable(position))
		require.NoError(t, a.primaryTerm.WaitDurable(a.primaryTerm.Apply(replica.NewPrefixDeletion("s/1"))))
		a.crash()
		b.start()
		b.waitForMode(replica.ModeWriteThrough)
		require.Len(t, b.store.Records().ListSaveRecords(), 10)
	})
}

func TestWriteThroughUploadsCondemnedPackAgain(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		b.kill()
		o.isPackCondemned = true
		a.save("x")
		require.False(t, o.isPackCondemned)
		a.crash()
		b.start()
		b.waitForMode(replica.ModeWriteThrough)
		b.requireSaves("x")
	})
}

func TestFullDiskRefusesSaves(t *testing.T) {
	runPair(t, func(o *testOffice, a, _ *testMachine) {
		a.syncError = content.ErrNoSpace
		require.ErrorIs(t, a.trySave("x"), content.ErrNoSpace)
		a.syncError = nil
		o.waitForPair(a)
		a.save("y")
	})
}

func TestFullStandbyIsTheCauseOfARefusedSave(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		o.cutWAN()
		o.sleep(10 * time.Second)
		b.syncError = content.ErrNoSpace
		require.ErrorIs(t, a.trySave("x"), content.ErrNoSpace)
		b.kill()
		o.sleep(10 * time.Second)
		err := a.trySave("y")
		require.ErrorIs(t, err, replica.ErrNoQuorum)
		require.NotErrorIs(t, err, content.ErrNoSpace)
	})
}

func TestMissingBytesAreRestoredFromPrimary(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		a.save("x")
		b.kill()
		store := b.disk.store
		b.wipeDisk()
		b.disk.store = store
		b.start()
		o.waitForPair(a)
		a.crash()
		b.waitForMode(replica.ModeWriteThrough)
		b.requireSaves("x")
	})
}

// FuzzHandle sends a standby one arbitrary request of its stream.
func FuzzHandle(f *testing.F) {
	history := &api.PairHistory{Stamps: []*api.PairStamp{{Writer: 1, Position: 1000}}}
	records := []*api.PairRecord{{Key: []byte("s/x"), Value: []byte("x")}, {Key: []byte("s/y"), End: []byte("s/z")}}
	f.Add(wire.MustMarshal(&api.PairRequest{Body: &api.PairRequest_Append{Append: &api.PairAppend{History: history, Records: records, WaitForSync: true}}}))
	f.Add(wire.MustMarshal(&api.PairRequest{Body: &api.PairRequest_Copy{Copy: &api.PairCopy{History: history, Records: records}}}))
	f.Add(wire.MustMarshal(&api.PairRequest{Body: &api.PairRequest_Collect{Collect: &api.PairCollect{StartKey: []byte("z")}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		request := &api.PairRequest{}
		if proto.Unmarshal(encoded, request) != nil {
			return
		}
		for _, record := range append(request.GetAppend().GetRecords(), request.GetCopy().GetRecords()...) {
			record.Draft = nil // the simulated content store panics on an unknown segment
		}
		runOffice(t, 1, func(o *testOffice) {
			o.b.start()
			o.a.start()
			o.waitForPair(o.a)
			request.StreamId = o.a.getSenderLocked().ID()
			response := o.b.Handle(request)
			require.NotEqual(t, response.GetError() == "", response.GetMember() == nil)
			require.NotPanics(t, func() { o.b.store.Records().ReadPage("", recordset.KeyLimit) })
		})
	})
}
