package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// A burst opens file after file for writing, so that its filer takes leases ahead. Bursts in the directories of the documents put those
// leases under all other rules. Bursts in assemblyDirectory, whose parts nobody changes, show how many are taken and for how long.
const (
	assemblyDirectory = "assembly"
	partCount         = 800
	burstThreshold    = 4   // "A fourth document in a row."
	leasesPerName     = 128 // "Up to 128 unopened files for each name that the burst has used."
)

func getPartPath(index int) string { return fmt.Sprintf("%s/part%d.ipt", assemblyDirectory, index) }

func createAssembly(office string, mount mountShare) error {
	var group errgroup.Group
	group.SetLimit(surveyConcurrency)
	for index := range partCount {
		group.Go(func() error { return os.WriteFile(mount.resolvePath(getPartPath(index)), []byte("part"), initialMode) })
	}
	recordEvent(event{Kind: kindAssembly, Office: office, Path: assemblyDirectory}, nil)
	return group.Wait()
}

// runBurst records calls as one burst in directory. calls returns the number of names that it has used.
func (c *client) runBurst(directory string, calls func(*session) (nameCount int, err error)) {
	if !c.bursting.TryLock() {
		return
	}
	defer c.bursting.Unlock()
	c.runSession(burstUserIndex, directory, func(s *session) (err error) {
		e := s.beginEvent(kindBurst)
		e.Size, err = calls(s)
		recordEvent(e, err)
		return err
	})
}

func (c *client) runAssemblyBurst() {
	c.runBurst(assemblyDirectory, func(s *session) (nameCount int, err error) {
		for _, index := range rand.Perm(partCount)[:burstThreshold+rand.N(4)] {
			nameCount++
			handle, err := s.openFile(getPartPath(index), os.O_RDWR)
			if err != nil {
				return nameCount, err
			}
			defer handle.Close()
		}
		return nameCount, nil
	})
}

// runDocumentBurst opens the documents of one project, and edits the last. It reads none until the burst has begun, because a download takes too long.
func (c *client) runDocumentBurst() {
	project := rand.N(projectCount)
	c.runBurst(path.Dir(getDocumentPath(project)), func(burst *session) (nameCount int, err error) {
		editIndex := burstThreshold + rand.N(5)
		for _, rank := range rand.Perm(documentCount / projectCount) {
			index := project + rank*projectCount
			s := session{share: burst.share, identity: burst.identity}
			s.identity.Session, s.identity.Path = generateID(), getDocumentPath(index)
			if path.Ext(s.identity.Path) == styleNoHandle || !c.ownsName(s.identity.Path) || !c.editing[index].TryLock() {
				continue
			}
			if nameCount++; nameCount > editIndex {
				err = s.editDocument(1, time.Millisecond)
			} else {
				err = s.openForWriting(nameCount > burstThreshold)
				s.closeHandle()
			}
			c.editing[index].Unlock()
			if nameCount > editIndex || err != nil && !isRefusal(getErrorCode(err)) {
				break
			}
		}
		return nameCount, err
	})
}

// mayHoldLeaseAhead reports whether office can still have had a lease on name at time, for one of its bursts.
func (h *history) mayHoldLeaseAhead(office, name string, time time.Duration) bool {
	return slices.ContainsFunc(h.byKind[kindBurst], func(burst event) bool {
		return burst.Office == office && burst.Path == path.Dir(name) && burst.Start <= time && time <= h.faults.getCommitDeadline(burst)
	})
}

// checkLeasesAhead applies the bounds of docs/leases-ahead.md to the hub's log of the parts' leases. Their creator keeps its leases.
func (h *history) checkLeasesAhead(v *verdict) {
	var leases []event
	for _, creation := range h.byKind[kindAssembly] {
		leases = slices.DeleteFunc(h.getEvents(kindLease), func(e event) bool { return path.Dir(e.Path) != assemblyDirectory || e.Office == creation.Office })
	}
	lateLeases := map[string]event{} // One for each office and second, so that a burst has few findings.
	for _, lease := range leases {
		if v.caseCount++; !h.mayHoldLeaseAhead(lease.Office, lease.Path, lease.End) {
			lateLeases[fmt.Sprint(lease.Office, lease.Start/time.Second)] = lease
		}
	}
	for _, lease := range lateLeases {
		v.require(false, "an office kept the lease of an unchanged file after its burst", lease)
	}
	for _, burst := range h.byKind[kindBurst] {
		if burst.Path != assemblyDirectory {
			continue
		}
		nameCount, heldCount := 0, 0
		for _, other := range h.byKind[kindBurst] {
			isContinued := isSameUser(other, burst) && other.overlaps(burst.Start-reopenWindow, burst.End+time.Second) // also in another directory
			isUnreturned := other.Path == burst.Path && other.Start <= burst.End && burst.End <= h.faults.getCommitDeadline(other)
			if other.Office == burst.Office && (isContinued || isUnreturned) {
				nameCount += other.Size
			}
		}
		for _, lease := range leases {
			if lease.Office == burst.Office && lease.Start >= burst.Start && lease.overlaps(burst.End, burst.End+time.Second) {
				heldCount++
			}
		}
		v.require(heldCount <= (leasesPerName+1)*nameCount, fmt.Sprintf("a burst of %d names took %d leases", nameCount, heldCount), burst)
	}
}
