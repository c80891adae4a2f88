package pair

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/edge/pair/partnerlink"
	"leasefs/internal/edge/pair/recordset"
	"leasefs/internal/edge/pair/registryclient"
	"leasefs/internal/edge/pair/stream"
	"leasefs/internal/edge/provenance"
	"leasefs/internal/edge/replica"
)

func TestSavesResumeAfterLossOfEitherMachine(t *testing.T) {
	faults := map[string]func(*testMachine){
		"kill": (*testMachine).kill, "power loss": (*testMachine).crash, "pause": func(m *testMachine) { m.process.Pause() },
	}
	for name, fault := range faults {
		for lostIndex := range 2 {
			runPair(t, func(o *testOffice, a, b *testMachine) {
				a.save("x")
				leaseSessionID, lost := a.primaryTerm.LeaseSessionID(), []*testMachine{a, b}[lostIndex]
				fault(lost)
				elapsed := o.measure(func() { o.waitUntil("a save", func() bool { return lost.partner.trySave("y") == nil }) })
				t.Logf("%s of %s: %s", name, lost.name, elapsed)
				require.Less(t, elapsed, 900*time.Millisecond+8*wanDelay, name)
				lost.partner.requireSaves("x", "y")
				require.Equal(t, leaseSessionID, lost.partner.primaryTerm.LeaseSessionID())
				require.ErrorIs(t, lost.partner.primaryTerm.Confirm(replica.ClockReading{}, 0), replica.ErrNotPaired)
			})
		}
	}
}

func TestFrozenStandbyEndsTheWaitOfAWriteOpen(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		b.process.Pause()
		a.primaryTerm.Apply(replica.Record{Key: replica.PrefixUser + "x", Value: []byte("x")}) // so the confirmation has the timeout of an fsync
		require.Less(t, o.measure(func() {
			require.ErrorIs(t, a.primaryTerm.Confirm(replica.ClockReading{}, 0), replica.ErrNotPaired)
		}), 900*time.Millisecond+4*wanDelay)
	})
}

func TestShortStallsCauseNoFailover(t *testing.T) {
	runPair(t, func(o *testOffice, a, _ *testMachine) {
		primaryTerm := a.primaryTerm
		for index := range 50 {
			a.process.Pause()
			o.sleep(stream.SilenceTimeout - stream.HeartbeatInterval + stream.ProbeMargin + partnerlink.CallTimeout - 50*time.Millisecond)
			if index > 0 { // the first stall has announced the others
				o.sleep(partnerlink.OverloadGrace)
			}
			a.process.Resume()
			o.sleep(time.Duration(o.world.Random().Int64N(int64(time.Second))) + time.Millisecond)
		}
		require.False(t, primaryTerm.HasEnded())
	})
}

func TestPausedPrimaryAcknowledgesNothing(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		primaryTerm, store := a.primaryTerm, a.content
		a.process.Pause()
		b.waitForMode(replica.ModeWriteThrough)
		b.save("new")
		a.process.Resume()
		position := primaryTerm.Apply(replica.Record{Key: "s/late", Draft: store.newDraft("late")})
		require.ErrorIs(t, primaryTerm.Confirm(replica.ClockReading{}, 0), replica.ErrNoQuorum)
		require.ErrorIs(t, primaryTerm.WaitDurable(position), replica.ErrNoQuorum)
		o.waitForPair(b)
		b.requireSaves("new")
		o.waitUntil("salvage", func() bool { return o.salvaged["late"] })
		require.Empty(t, o.abandonedSessionID, "the lease session continues")
	})
}

func TestUnmatchedRecordIsSalvagedWithItsUnit(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		primaryTerm, store := a.primaryTerm, a.content
		for _, key := range []string{"s/set/early", "s/other"} {
			draft := store.newDraft(key)
			require.NoError(t, primaryTerm.ReplicateDraft(draft))
			require.NoError(t, primaryTerm.WaitDurable(primaryTerm.Apply(replica.Record{Key: key, Draft: draft})))
		}
		a.process.Pause()
		b.waitForMode(replica.ModeWriteThrough)
		a.process.Resume()
		primaryTerm.Apply(replica.Record{Key: "s/set/late", Draft: store.newDraft("s/set/late")})
		o.waitUntil("salvage", func() bool { return o.salvaged["s/set/late"] })
		require.Equal(t, map[string]bool{"s/set/early": true, "s/set/late": true}, o.salvaged)
	})
}

func TestSplitPairKeepsItsPrimary(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		primaryTerm := a.primaryTerm
		heal := o.cutLAN()
		for range 60 {
			a.save("x")
			o.sleep(time.Second)
			require.Nil(t, b.primaryTerm)
		}
		// An outage of the hub is no evidence that the holder of the epoch is dead.
		healWAN := o.cutWAN()
		o.sleep(time.Minute)
		healWAN()
		o.sleep(time.Minute)
		require.Nil(t, b.primaryTerm)
		heal()
		o.waitForPair(a)
		require.False(t, primaryTerm.HasEnded())
		require.Empty(t, o.salvaged)
	})
}

func TestSplitDuringOutageHasNoPrimary(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		healWAN := o.cutWAN()
		a.save("x")
		o.cutLAN()
		for _, m := range []*testMachine{a, b} {
			m.waitForMode(replica.ModeAlone)
			m.requireSaves("x")
			require.ErrorIs(t, m.trySave("refused"), replica.ErrNoQuorum)
			require.ErrorIs(t, m.primaryTerm.Confirm(replica.ClockReading{}, 0), replica.ErrNoQuorum)
		}
		require.Equal(t, RoleReader, b.getStatus().Role)
		healWAN()
		o.sleep(time.Minute)
		require.NotEqual(t, a.trySave("y") == nil, b.trySave("z") == nil)
	})
}

func TestBriefLANFailureDuringOutage(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		primaryTerm := a.primaryTerm
		healWAN, healLAN := o.cutWAN(), o.cutLAN()
		o.world.After(3*time.Second, healLAN)
		o.sleep(1500 * time.Millisecond)
		a.save("x")
		require.NoError(t, primaryTerm.Confirm(replica.ClockReading{}, 0))
		healWAN()
		o.sleep(time.Minute)
		require.False(t, primaryTerm.HasEnded())
		a.crash()
		b.waitForMode(replica.ModeWriteThrough)
		b.requireSaves("x")
	})
}

func TestRecordedTakeoverIsVoidAfterResumption(t *testing.T) {
	for lostIndex := range 2 {
		runPair(t, func(o *testOffice, a, b *testMachine) {
			leaseSessionID, epoch := a.primaryTerm.LeaseSessionID(), a.primaryTerm.State().Epoch
			// The standby's claim reaches the registry, and no answer returns.
			healReplies := cutLinks(append(o.listLinks("a", hubName), o.network.Link(hubName, "b"))...)
			healLAN := o.cutLAN()
			b.waitForMode(replica.ModeAlone)
			healLAN()
			o.waitForPair(a)
			a.save("x")
			lost := []*testMachine{a, b}[lostIndex]
			lost.crash()
			healReplies()
			lost.partner.waitForMode(replica.ModeWriteThrough)
			lost.partner.requireSaves("x")
			require.Equal(t, leaseSessionID, lost.partner.primaryTerm.LeaseSessionID())
			require.Equal(t, epoch+2, lost.partner.primaryTerm.State().Epoch)
		})
	}
}

func TestLateAnswerToAbandonedClaimIsIgnored(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		epoch := a.primaryTerm.State().Epoch
		cutLinks(o.listLinks("a", hubName)...)
		o.network.Link(hubName, "b").Delay = registryclient.CallTimeout - 2*wanDelay
		healLAN := o.cutLAN()
		o.waitUntil("a claim", func() bool { return b.claim.id != 0 })
		healLAN()
		o.waitForPair(a)
		a.kill()
		b.waitForMode(replica.ModeWriteThrough)
		require.Equal(t, epoch+2, b.primaryTerm.State().Epoch)
	})
}

func TestBothRestartDuringOutage(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		leaseSessionID, epoch := a.primaryTerm.LeaseSessionID(), a.primaryTerm.State().Epoch
		heal := o.cutWAN()
		a.save("x")
		require.NoError(t, a.primaryTerm.WaitDurable(a.putRecord("l/surrendered")))
		b.crash()
		o.sleep(5 * time.Second)
		a.crash()
		b.start()
		a.start()
		primary := o.waitForAnyPair()
		require.NoError(t, primary.primaryTerm.Confirm(primary.primaryTerm.ReadStandbyClock(), time.Hour))
		primary.save("y")
		primary.requireSaves("x", "y")
		require.True(t, primary.hasRecord("l/surrendered"))
		require.Equal(t, replica.State{Mode: replica.ModePaired}, primary.primaryTerm.State())
		heal()
		o.waitUntil("a new epoch", func() bool { return primary.primaryTerm.State().Epoch > epoch })
		require.Equal(t, leaseSessionID, primary.primaryTerm.LeaseSessionID())
	})
}

func TestWritesOfLoneMachineDoNotRaiseItsRank(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		heal := o.cutWAN()
		oldDisk := a.copyDisk()
		a.save("x")
		a.crash()
		b.crash()
		a.disk = oldDisk
		a.start()
		a.waitForMode(replica.ModeAlone)
		for range 100 {
			a.putRecord("c/entry")
		}
		a.primaryTerm.Apply(replica.Record{Key: "s/failed", Draft: a.content.newDraft("failed")})
		b.start()
		o.waitUntil("the old disk to yield", func() bool { return a.primaryTerm == nil })
		heal()
		o.waitForPair(b)
		b.requireSaves("x")
		o.waitUntil("salvage", func() bool { return o.salvaged["failed"] })
	})
}

func TestReaderYieldsToReturningPrimary(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		o.cutWAN()
		a.save("x")
		a.crash()
		b.waitForMode(replica.ModeAlone)
		reader := b.primaryTerm
		b.putRecord("c/entry")
		for index := range 3 {
			b.primaryTerm.Apply(replica.Record{Key: fmt.Sprint("u/seen", index), Value: make([]byte, recordset.MaxPageBytes)})
		}
		a.start()
		o.waitForPair(a)
		require.True(t, reader.HasEnded())
		require.Equal(t, []bool{false, true, true}, []bool{b.hasRecord("c/entry"), a.hasRecord("u/seen0"), a.hasRecord("u/seen2")})
		o.requireEqualRecords()
	})
}

func TestRemovedStandbyContinuesFromDrainedHub(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		leaseSessionID := a.primaryTerm.LeaseSessionID()
		a.save("committed")
		a.putRecord("u/seen")
		a.putRecord("c/entry")
		require.NoError(t, a.primaryTerm.WaitDurable(a.putRecord("l/lease")))
		b.crash()
		a.primaryTerm.Apply(replica.NewDeletion("s/committed"))
		a.save("x")
		o.sleep(time.Second)
		a.crash()
		b.start()
		b.waitForMode(replica.ModeWriteThrough)
		b.requireSaves("x")
		require.Equal(t, leaseSessionID, b.primaryTerm.LeaseSessionID())
		require.Equal(t, []bool{true, false, false}, []bool{b.hasRecord("u/seen"), b.hasRecord("c/entry"), b.hasRecord("l/lease")})
		a.start()
		o.requireEqualRecords()
		o.sleep(5 * time.Second)
		require.Empty(t, o.salvaged)
	})
}

func TestSurvivorWithoutSavesStartsNewLeaseSession(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		leaseSessionID := a.primaryTerm.LeaseSessionID()
		a.uploadDelay = func(draft *api.Draft) time.Duration { return time.Duration(draft.GetSize()-1) * time.Hour }
		a.save("backlog")
		b.crash()
		b.wipeDisk()
		a.save("x")
		a.crash()
		b.start()
		require.Greater(t, o.measure(func() { b.waitForMode(replica.ModeWriteThrough) }), newSessionTimeout)
		require.NotEqual(t, leaseSessionID, b.primaryTerm.LeaseSessionID())
		b.requireSaves()
		o.waitUntil("salvage from the hub", func() bool { return o.salvaged["x"] })
		require.False(t, o.salvaged["backlog"])
		require.Empty(t, o.abandonedSessionID, "the hub's records have gaps")

		// The saves stay queued for salvage across a crash.
		a.uploadDelay = nil
		heal := cutLinks(o.listLinks("a", hubName)...)
		a.start()
		o.waitForPair(b)
		o.sleep(time.Second)
		a.crash()
		a.start()
		heal()
		o.waitUntil("salvage from the old primary", func() bool { return o.salvaged["backlog"] })
		require.Equal(t, leaseSessionID, o.abandonedSessionID)
	})
}

func TestLostDiskDoesNotCountDuringOutage(t *testing.T) {
	for variant := range 4 {
		runPair(t, func(o *testOffice, a, b *testMachine) {
			lost := []*testMachine{a, b}[variant%2]
			oldDisk := lost.copyDisk()
			heal := o.cutWAN()
			a.save("x")
			a.save("y")
			lost.crash()
			if lost.wipeDisk(); variant >= 2 {
				lost.disk = oldDisk
			}
			lost.start()
			o.sleep(time.Minute)
			lost.partner.requireSaves("x", "y")
			require.ErrorIs(t, lost.partner.trySave("z"), replica.ErrNoQuorum)
			require.Nil(t, lost.primaryTerm)
			heal()
			o.waitForPair(lost.partner)
			o.requireEqualRecords()
		})
	}
}

func TestOldDiskIsNotPromotedAsInSync(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		leaseSessionID, oldDisk := a.primaryTerm.LeaseSessionID(), b.copyDisk()
		a.save("x")
		o.sleep(2 * floorReportInterval)
		a.crash()
		b.crash()
		b.disk = oldDisk
		b.start()
		b.waitForMode(replica.ModeWriteThrough)
		require.NotEqual(t, leaseSessionID, b.primaryTerm.LeaseSessionID())
		a.start()
		o.waitUntil("salvage", func() bool { return o.salvaged["x"] })
	})
}

func TestWipedTakeoverIsNotForgotten(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		oldPrimaryTerm := a.primaryTerm
		a.process.Pause()
		b.waitForMode(replica.ModeWriteThrough)
		b.save("x")
		b.crash()
		b.wipeDisk()
		b.start()
		a.process.Resume()
		require.ErrorIs(t, oldPrimaryTerm.Confirm(replica.ClockReading{}, 0), replica.ErrNoQuorum)
		o.waitForPair(a)
		a.requireSaves("x")
	})
}

func TestHungDiskLeavesThePair(t *testing.T) {
	for hungIndex := range 2 {
		runPair(t, func(o *testOffice, a, b *testMachine) {
			a.save("x")
			hung := []*testMachine{a, b}[hungIndex]
			hung.isDiskHung = true
			hung.partner.waitForMode(replica.ModeWriteThrough)
			hung.partner.save("y")
			require.Zero(t, hung.getStatus().Epoch)
			hung.isDiskHung = false
			o.waitForPair(hung.partner)
			hung.partner.requireSaves("x", "y")
		})
	}
}

func TestFailedFsyncClosesTheMachine(t *testing.T) {
	runPair(t, func(_ *testOffice, a, b *testMachine) {
		a.syncError = syscall.EIO
		require.ErrorIs(t, a.trySave("x"), syscall.EIO)
		require.ErrorIs(t, a.Err(), syscall.EIO)
		b.waitForMode(replica.ModeWriteThrough)
	})
}

func TestHubReplacesStandbyThatCannotStore(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		b.syncError = syscall.ENOSPC
		for range 20 {
			a.save("x")
			o.sleep(time.Second)
		}
		b.syncError = nil
		o.requireEqualRecords()
	})
}

func TestResumptionDoesNotHideOldDisk(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		b.crash()
		a.save("x")
		o.sleep(time.Second)
		oldDisk := a.copyDisk()
		a.save("y")
		heal := o.cutWAN()
		a.crash()
		a.disk = oldDisk
		a.start()
		b.start()
		o.waitForPair(a)
		a.save("z")
		require.ErrorIs(t, a.primaryTerm.Confirm(a.primaryTerm.ReadStandbyClock(), time.Hour), replica.ErrTermExpired)
		heal()
		o.waitUntil("salvage", func() bool { return o.salvaged["z"] })
		o.waitForPair(a)
		require.NoError(t, a.primaryTerm.Confirm(a.primaryTerm.ReadStandbyClock(), time.Hour))
		a.requireSaves("x", "y")
	})
}

func TestCopiedDiskDoesNotTakeOverAsInSync(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		leaseSessionID, oldDisk := a.primaryTerm.LeaseSessionID(), b.copyDisk()
		heal := o.cutWAN()
		a.save("x")
		a.crash()
		b.crash()
		b.disk = oldDisk
		b.copyCount++
		b.start()
		o.sleep(time.Second)
		b.crash()
		b.start()
		heal()
		b.waitForMode(replica.ModeWriteThrough)
		require.NotEqual(t, leaseSessionID, b.primaryTerm.LeaseSessionID())
	})
}

func TestPairOnCopiedDisksContinuesOnceTheHubAnswers(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		leaseSessionID := a.primaryTerm.LeaseSessionID()
		a.putRecord(replica.PrefixLease + "x")
		a.save("x")
		heal := o.cutWAN()
		for _, m := range []*testMachine{a, b} {
			m.crash()
			m.copyCount++
			m.start()
		}
		o.sleep(time.Minute)
		require.ErrorIs(t, a.trySave("y"), replica.ErrNoQuorum)
		heal()
		o.waitForPair(a)
		a.requireSaves("x")
		require.True(t, a.hasRecord(replica.PrefixLease+"x"), "a lease that a restored hub may confirm")
		require.Equal(t, leaseSessionID, a.primaryTerm.LeaseSessionID())
	})
}

func TestSplitPairMergesWhatItsClientsKnow(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		const key = replica.PrefixObservedVersions + "x"
		head := provenance.Version{ContentID: "head", Size: 1}
		healWAN, healLAN := o.cutWAN(), o.cutLAN()
		for index, m := range []*testMachine{a, b} {
			m.waitForMode(replica.ModeAlone)
			record := provenance.NewRecord(nil)
			record.NoteRead(uint64(index+1), []provenance.Version{head, {ContentID: "older"}}[index], nil)
			m.primaryTerm.Apply(replica.NewRecord(key, record.ObservedVersions))
		}
		healLAN()
		healWAN()
		merged := provenance.NewRecord(replica.Load[api.ObservedVersions](o.waitForAnyPair().primaryTerm, key))
		for client, expected := range []provenance.Verdict{provenance.VisibleCopy, provenance.ListedCopy, provenance.VisibleCopy} {
			require.Equal(t, expected, merged.Judge(provenance.Save{Client: uint64(client), Head: head}).Verdict, "client %d", client)
		}
	})
}

func TestSplitPairMergesARecordWithAKeptStampOnlyAfterAnotherChange(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		const unchangedKey, changedKey = replica.PrefixObservedVersions + "unchanged", replica.PrefixObservedVersions + "changed"
		putRead := func(m *testMachine, key string, client uint64, keepsStamp bool) {
			record := provenance.NewRecord(nil)
			record.NoteRead(client, provenance.Version{ContentID: "head", Size: 1}, nil)
			stored := replica.NewRecord(key, record.ObservedVersions)
			stored.KeepsStamp = keepsStamp
			m.primaryTerm.Apply(stored)
		}
		putRead(a, unchangedKey, 9, false)
		putRead(a, changedKey, 9, false)
		a.save("x")
		healWAN, healLAN := o.cutWAN(), o.cutLAN()
		for index, m := range []*testMachine{a, b} {
			m.waitForMode(replica.ModeAlone)
			putRead(m, unchangedKey, uint64(index+1), true)
			putRead(m, changedKey, uint64(index+1), false)
			putRead(m, changedKey, uint64(index+1), true)
		}
		healLAN()
		healWAN()
		term := o.waitForAnyPair().primaryTerm
		require.Len(t, replica.Load[api.ObservedVersions](term, unchangedKey).GetClients(), 1)
		require.Len(t, replica.Load[api.ObservedVersions](term, changedKey).GetClients(), 2)
	})
}

func TestMachineAloneSyncsItsOwnDiskBeforeItFails(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		o.cutWAN()
		b.crash()
		o.sleep(time.Minute)
		require.ErrorIs(t, a.primaryTerm.WaitDurable(a.putRecord(replica.PrefixUser+"x")), replica.ErrNoQuorum)
		syncedStore := a.disk.store.CloneAfterCrash(nil, a.waitForDisk)
		a.crash()
		a.disk.store = syncedStore
		a.start()
		o.sleep(time.Minute)
		require.True(t, a.hasRecord(replica.PrefixUser+"x"))
	})
}
