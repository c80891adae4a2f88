package pair

import (
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/edge/replica"
)

var seedCount = flag.Uint64("seed-count", 50, "number of random schedules")

// randomRun checks a random workload under random faults.
type randomRun struct {
	*testOffice
	isStopping bool
	saveCount  int
	// acknowledged maps each acknowledged save to its lease session.
	acknowledged map[string]string
	committed    map[string]bool
	// supersededTimes says when a later primary term first had a quorum.
	supersededTimes     map[*PrimaryTerm]time.Duration
	lastPrimaryTerm     *PrimaryTerm
	lastPrimaryTermTime time.Duration
	// lostDisk is the machine whose disk was replaced since the pair was last in sync.
	lostDisk *testMachine
	// hasRestoredDisk weakens the checks: an old disk that no witness can expose may cost exclusion, but no save.
	hasRestoredDisk bool
	oldDisks        map[*testMachine]testDisk
	heals           []func()
	heldFiles       []*randomHeldFile
}

// randomHeldFile says where the last answered write of a file is.
type randomHeldFile struct {
	*heldFile
	isOnDisk bool
	machines []*testMachine // that have not lost it
	isEnded  bool
}

func TestRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runOffice(t, seed, func(o *testOffice) { runRandomFaults(o, seed%4 == 0) })
		})
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	var digests [2]uint64
	for index := range digests {
		runOffice(t, 1, func(o *testOffice) {
			runRandomFaults(o, true)
			digests[index] = o.world.Digest()
		})
	}
	require.Equal(t, digests[0], digests[1])
}

func runRandomFaults(o *testOffice, restoresDisks bool) {
	r := &randomRun{
		testOffice: o, acknowledged: map[string]string{}, committed: map[string]bool{},
		supersededTimes: map[*PrimaryTerm]time.Duration{}, oldDisks: map[*testMachine]testDisk{},
	}
	o.onPrimaryTerm = r.startWorkload
	o.isDraftSmall = func() bool { return o.world.Random().IntN(2) == 0 }
	links := append(append(o.listLinks("a", "b"), o.listLinks("a", hubName)...), o.listLinks("b", hubName)...)
	for _, link := range links {
		link.DuplicateFraction, link.Jitter = 0.02, link.Delay
	}
	o.a.start()
	o.b.start()
	for range 40 {
		o.sleep(r.drawDuration())
		r.injectFault(restoresDisks)
	}
	for _, heal := range r.heals {
		heal()
	}
	for _, m := range []*testMachine{o.a, o.b} {
		if !m.isRunning() {
			m.start()
		}
	}
	o.sleep(time.Minute)
	require.NoError(o.t, o.waitForAnyPair().trySave("last"))
	r.isStopping = true
	o.waitUntil("the backlog to drain", func() bool {
		return o.a.drafts.CountHeld()+o.b.drafts.CountHeld() == 0 && o.a.salvage.CountRecords()+o.b.salvage.CountRecords() == 0
	})
	o.sleep(time.Second)
	o.requireEqualRecords()
	for name := range r.acknowledged {
		require.True(o.t, r.committed[name] || o.salvaged[name], "acknowledged save %s is lost", name)
	}
	for _, file := range r.heldFiles {
		require.True(o.t, file.isEnded || len(file.machines) == 0 || file.isAmong(r.committed) || file.isAmong(o.salvaged),
			"the answered write %d of %s is lost", file.answeredCount, file.key)
	}
}

// drawDuration is spread over the time scales of an fsync, a round trip and each timeout.
func (r *randomRun) drawDuration() time.Duration {
	limits := []time.Duration{5 * time.Millisecond, 400 * time.Millisecond, 2 * time.Second, 6 * time.Second, 25 * time.Second}
	return time.Duration(r.world.Random().Int64N(int64(limits[r.world.Random().IntN(len(limits))])))
}

func (r *randomRun) injectFault(restoresDisks bool) {
	random := r.world.Random()
	m := []*testMachine{r.a, r.b}[random.IntN(2)]
	if r.isInSync() {
		r.lostDisk = nil
	}
	switch choice := random.IntN(20); {
	case choice < 5 && len(r.heals) > 0:
		index := random.IntN(len(r.heals))
		r.heals[index]()
		r.heals = append(r.heals[:index], r.heals[index+1:]...)
	case choice < 8:
		for _, heal := range r.heals {
			heal()
		}
		r.heals = nil
	case !m.isRunning():
		m.start()
	case choice == 8:
		r.heals = append(r.heals, r.cutLAN())
	case choice == 9:
		r.heals = append(r.heals, r.cutWAN())
	case choice == 10:
		r.heals = append(r.heals, cutLinks(append(r.listLinks(m.name, hubName), r.listLinks("a", "b")...)[random.IntN(4)]))
	case choice == 11:
		m.process.Pause()
		r.heals = append(r.heals, m.process.Resume)
	case choice == 12:
		m.isDiskHung = true
		r.heals = append(r.heals, func() { m.isDiskHung = false })
	case choice == 13:
		m.clock.SetClockRate([]float64{0, 0.9, 1.1}[random.IntN(3)])
		r.heals = append(r.heals, func() { m.clock.SetClockRate(1) })
	case choice == 14:
		r.oldDisks[m] = m.copyDisk()
	case choice == 15 && (r.lostDisk == nil || r.lostDisk == m) && m.salvage.CountRecords() == 0:
		m.crash()
		r.forgetHolds(m, true)
		r.lostDisk = m
		if m.wipeDisk(); restoresDisks && r.oldDisks[m].store != nil {
			m.disk, r.hasRestoredDisk = r.oldDisks[m], true
			m.copyCount += random.IntN(2)
			delete(r.oldDisks, m)
		}
	case choice == 16:
		m.kill()
		r.forgetHolds(m, false)
		m.start()
	default:
		m.crash()
		r.forgetHolds(m, false)
	}
}

func (r *randomRun) forgetHolds(m *testMachine, isDiskLost bool) {
	for _, file := range r.heldFiles {
		if isDiskLost || !file.isOnDisk {
			file.machines = slices.DeleteFunc(file.machines, func(other *testMachine) bool { return other == m })
		}
	}
}

// writeHeldFile blocks to write a new file, and ends its hold unless a write fails.
func (r *randomRun) writeHeldFile(m *testMachine, store *testContent, primaryTerm *PrimaryTerm) {
	file, random := &randomHeldFile{heldFile: newHeldFile(store, primaryTerm, fmt.Sprint(len(r.heldFiles)))}, r.world.Random()
	r.heldFiles = append(r.heldFiles, file)
	for range random.IntN(30) {
		wasOnDisk, partnerProcess := primaryTerm.mode.current == replica.ModeWriteThrough, m.partner.process
		if file.tryWrite() != nil {
			for !primaryTerm.HasEnded() && !r.isStopping {
				store.Scheduler.Sleep(time.Second)
			}
			break
		}
		file.isOnDisk, file.machines = wasOnDisk && primaryTerm.mode.current == replica.ModeWriteThrough, []*testMachine{m}
		if !wasOnDisk && primaryTerm.mode.current == replica.ModePaired && !partnerProcess.IsKilled() {
			file.machines = append(file.machines, m.partner)
		}
		store.Scheduler.Sleep(time.Duration(random.Int64N(int64(300*time.Millisecond))) >> (8 * random.IntN(2)))
	}
	if !primaryTerm.HasEnded() {
		file.isEnded = true
		file.deleteGuard()
	}
}

// checkAdoptedHolds follows the start of a primary term. One with a quorum must not take an outdated hold for complete.
func (r *randomRun) checkAdoptedHolds(primaryTerm *PrimaryTerm) {
	for _, file := range r.heldFiles {
		record, isFound := primaryTerm.Get(file.key)
		if isFound && !r.hasRestoredDisk && !file.hasGuard(primaryTerm) {
			writeCount, _ := strconv.Atoi(string(record.Value))
			require.GreaterOrEqual(r.t, writeCount, file.answeredCount, "%s is adopted without its last write", file.key)
		}
	}
}

// isInSync reports whether every acknowledged save that the hub lacks is on both disks.
func (r *randomRun) isInSync() bool {
	for _, m := range []*testMachine{r.a, r.b} {
		if m.isPairedPrimary() && m.partner.following.StreamID() == m.getSenderLocked().ID() {
			return r.a.salvage.CountRecords()+r.b.salvage.CountRecords() == 0
		}
	}
	return false
}

func (r *randomRun) startWorkload(m *testMachine, primaryTerm *PrimaryTerm) {
	process, store, random := m.process, m.content, r.world.Random()
	repeat := func(maxDelay time.Duration, step func()) {
		process.Go(func() {
			for !primaryTerm.HasEnded() {
				step()
				process.Sleep(time.Duration(random.Int64N(int64(maxDelay))))
			}
		})
	}
	for range 2 {
		repeat(time.Second, func() {
			r.saveCount++
			name, startTime := fmt.Sprint("save", r.saveCount), r.world.Now()
			if !r.isStopping && saveInPrimaryTerm(store, primaryTerm, name) == nil {
				r.checkQuorum(primaryTerm, startTime)
				r.acknowledged[name] = primaryTerm.LeaseSessionID()
			}
		})
	}
	repeat(time.Second, func() {
		if startTime := r.world.Now(); primaryTerm.Confirm(replica.ClockReading{}, 0) == nil {
			r.checkQuorum(primaryTerm, startTime)
		}
	})
	var formerGuards []replica.Record
	replica.ScanPrefix(primaryTerm, replica.PrefixHoldGuard, func(guard replica.Record) { formerGuards = append(formerGuards, replica.NewDeletion(guard.Key)) })
	if primaryTerm.epoch != 0 {
		r.checkAdoptedHolds(primaryTerm)
	}
	primaryTerm.Apply(formerGuards...)
	repeat(time.Second, func() {
		if !r.isStopping {
			r.writeHeldFile(m, store, primaryTerm)
		}
	})
	repeat(time.Second, func() { r.applyUnawaitedBatch(store, primaryTerm) })
	repeat(4*time.Second, func() {
		replica.ScanPrefix(primaryTerm, replica.PrefixSave, func(record replica.Record) {
			if strings.HasPrefix(record.Key, replica.PrefixHoldGuard) {
				return
			}
			store.Retain(record.Draft)
			process.Go(func() {
				defer store.Release(record.Draft)
				if r.uploadRecords(store, []replica.Record{record}, r.committed) == nil {
					primaryTerm.Apply(replica.NewDeletion(record.Key))
				}
			})
		})
	})
}

func (r *randomRun) applyUnawaitedBatch(store *testContent, primaryTerm *PrimaryTerm) {
	random := r.world.Random()
	prefix := []string{replica.PrefixCache, replica.PrefixLease, replica.PrefixUser}[random.IntN(3)]
	switch choice := random.IntN(10); {
	case r.isStopping:
	case choice == 0:
		primaryTerm.Apply(replica.NewPrefixDeletion(prefix))
	case choice == 1:
		draft := store.newDraft("recovery")
		defer store.Release(draft)
		primaryTerm.Apply(replica.Record{Key: fmt.Sprint(replica.PrefixSave, "recovery", random.IntN(2)), Draft: draft})
	default:
		primaryTerm.Apply(replica.Record{Key: fmt.Sprint(prefix, random.IntN(8)), Value: fmt.Append(nil, r.world.Now())})
	}
}

// checkQuorum follows a call that began at startTime and found a second party.
func (r *randomRun) checkQuorum(primaryTerm *PrimaryTerm, startTime time.Duration) {
	if r.hasRestoredDisk || primaryTerm == r.lastPrimaryTerm {
		return
	}
	if supersededTime, isSuperseded := r.supersededTimes[primaryTerm]; isSuperseded {
		require.LessOrEqual(r.t, startTime, supersededTime, "two primary terms had a quorum")
		return
	}
	// A call that overlaps the first quorum of the last primary term may be the late answer to an earlier one.
	if primaryTerm.HasEnded() || startTime < r.lastPrimaryTermTime {
		return
	}
	r.supersededTimes[r.lastPrimaryTerm], r.lastPrimaryTerm, r.lastPrimaryTermTime = r.world.Now(), primaryTerm, r.world.Now()
	for name, leaseSessionID := range r.acknowledged {
		if _, isFound := primaryTerm.Get(replica.PrefixSave + name); leaseSessionID == primaryTerm.LeaseSessionID() {
			require.True(r.t, isFound || r.committed[name], "lease session continues without acknowledged save %s", name)
		}
	}
}
