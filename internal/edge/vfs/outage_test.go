package vfs_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/leases/idle"
)

// BenchmarkOutage compares lease terms, and keeping shared leases against returning them, in virtual time.
// Four offices edit for an hour, and then one is cut off for 20 minutes.
func BenchmarkOutage(b *testing.B) {
	defaultIdleTime := idle.SharedLeaseIdleTime
	defer func() { idle.SharedLeaseIdleTime = defaultIdleTime }()
	for _, term := range []time.Duration{time.Minute, 5 * time.Minute, 30 * time.Minute} {
		for _, idleTime := range []time.Duration{defaultIdleTime, 24 * time.Hour} {
			b.Run(fmt.Sprintf("term=%s/return=%s", term, idleTime), func(b *testing.B) {
				idle.SharedLeaseIdleTime = idleTime
				for b.Loop() {
					runClusterWithTerm(b, term, func(f *testCluster) { measureOutage(b, f) })
				}
			})
		}
	}
}

// measureOutage opens a file every 4 s in each office. A fifth of the opens go to 300 shared files and the
// others to the office's own 1,000, both Zipf-distributed. An edit lasts 90 s on average and ends in a save.
func measureOutage(b *testing.B, f *testCluster) {
	const ownCount, sharedCount, warmUp, outage = 1000, 300, time.Hour, 20 * time.Minute
	offices := []*office{f.leeds, f.perth, f.newOffice("quito"), f.newOffice("riga")}
	f.world.Sleep(2 * time.Second)
	for index, o := range append(offices, f.perth) {
		directory := o.Name
		if index == len(offices) {
			directory = "shared"
		}
		o.as(0).mkdir(directory)
		for number := range ownCount {
			o.as(0).write(fmt.Sprintf("%s/%d", directory, number), "base")
		}
	}
	f.world.Sleep(time.Minute)

	random := rand.New(rand.NewPCG(1, 2))
	own, shared := rand.NewZipf(random, 1.1, 50, ownCount-1), rand.NewZipf(random, 1.1, 50, sharedCount-1)
	counts, isOpen := map[string]float64{}, map[string]bool{}
	var sharedWait time.Duration
	for step := 0; time.Duration(step)*time.Second < warmUp+outage; step++ {
		f.leeds.IsCut = time.Duration(step)*time.Second >= warmUp
		engineer, editTime := offices[step%len(offices)].as(uint32(step+1)), time.Duration(random.ExpFloat64()*float64(90*time.Second))
		path, isShared := fmt.Sprintf("%s/%d", engineer.Name, own.Uint64()), random.IntN(5) == 0
		if isShared {
			path = fmt.Sprint("shared/", shared.Uint64())
		}
		if f.world.Sleep(time.Second); isOpen[engineer.Name+path] { // Samba would refuse a second editor in one office
			continue
		}
		isOpen[engineer.Name+path] = true
		f.world.Root().Go(func() {
			defer delete(isOpen, engineer.Name+path)
			start, isOutage := f.world.Now(), f.leeds.IsCut
			handle, err := engineer.tryOpen(path, forWriting)
			busy, isBusy := errors.AsType[*filesystem.BusyError](err)
			switch {
			case isBusy && busy.Refusal.GetUnreachable():
				counts["refused-elsewhere"]++
			case errors.Is(err, filesystem.ErrCutOff):
				counts["refused-in-office"]++
			case err == nil && isShared && !isOutage:
				counts["shared-opens"]++
				sharedWait += f.world.Now() - start
			}
			if err == nil {
				f.world.Sleep(editTime)
				engineer.writeHandle(handle, fmt.Sprint("edit ", step))
				engineer.close(handle)
			}
		})
	}
	f.leeds.IsCut = false
	f.world.Sleep(20 * time.Minute)
	for path := range f.perth.as(0).readTree("shared/") {
		if strings.Contains(path, "(conflict") {
			counts["conflict-copies"]++
		}
	}
	for _, unit := range []string{"refused-in-office", "refused-elsewhere", "conflict-copies"} {
		b.ReportMetric(counts[unit], unit)
	}
	b.ReportMetric(float64(sharedWait.Milliseconds())/counts["shared-opens"], "ms/shared-open")
}

func TestNewNameWaitsForTheDirectoryLeaseOfAnUnreachableOffice(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.perth.as(2).mkdir("site")
		f.world.Sleep(time.Second)
		f.leeds.as(1).readTree("")
		f.leeds.IsCut, f.perth.IsCut = true, true
		f.world.Sleep(10 * time.Second)
		f.leeds.as(1).write("site/plan.dwg", "plan")
		f.leeds.as(1).mkdir("site/drafts")
		f.leeds.as(1).write("site/drafts/draft.dwg", "draft")
		f.leeds.IsCut = false
		f.world.Sleep(regrantWait)
		f.requireTree(map[string]string{"site/plan.dwg": "plan", "site/drafts/draft.dwg": "draft"})
	})
}
