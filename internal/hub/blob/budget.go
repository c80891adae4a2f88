package blob

import (
	"errors"
	"fmt"
	"sync"
)

// budgetBytes bounds the payload of all streams. Copies made while a pack is verified and encoded are
// short-lived and not counted.
const budgetBytes = 1 << 30

var errOverBudget = errors.New("the office's share of the hub's transfer memory is in use")

// memoryBudget shares memory between offices by dynamic thresholds: an office may hold no more than
// stays free. Busy offices thus converge to equal shares, and one share remains for an idle office.
type memoryBudget struct {
	mutex       sync.Mutex // guards the fields below and those of every reservation
	freeBytes   int
	officeBytes map[string]int
}

func newMemoryBudget(limitBytes int) *memoryBudget {
	return &memoryBudget{freeBytes: limitBytes, officeBytes: map[string]int{}}
}

// reservation is the reference-counted memory of one stream.
type reservation struct {
	budget         *memoryBudget
	office         string
	byteCount      int
	referenceCount int
}

func (b *memoryBudget) newReservation(office string) *reservation {
	return &reservation{budget: b, office: office, referenceCount: 1}
}

// grow never waits: a stream that waited for memory held by preempted streams could deadlock.
func (r *reservation) grow(byteCount int) error {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if heldBytes := b.officeBytes[r.office]; heldBytes+byteCount > b.freeBytes-byteCount {
		return fmt.Errorf("%w: office %q holds %d bytes and requests %d, with %d free",
			errOverBudget, r.office, heldBytes, byteCount, b.freeBytes)
	}
	b.freeBytes -= byteCount
	b.officeBytes[r.office] += byteCount
	r.byteCount += byteCount
	return nil
}

func (r *reservation) retain() {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.referenceCount++
}

func (r *reservation) release() {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if r.referenceCount--; r.referenceCount > 0 {
		return
	}
	b.freeBytes += r.byteCount
	if b.officeBytes[r.office] -= r.byteCount; b.officeBytes[r.office] == 0 {
		delete(b.officeBytes, r.office)
	}
}
