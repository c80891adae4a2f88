package admission

import (
	"errors"
	"fmt"
	"sync"
)

// ErrOverBudget is the error of Reservation.Grow.
var ErrOverBudget = errors.New("the office's share of the hub node's memory is in use")

// Budget shares memory between offices by dynamic thresholds: an office may hold no more than
// stays free. Busy offices thus converge to equal shares, and one share remains for an idle office.
type Budget struct {
	mutex       sync.Mutex // guards the fields below and those of every Reservation
	freeBytes   int
	officeBytes map[string]int
}

// NewBudget returns a Budget of limitBytes for all offices.
func NewBudget(limitBytes int) *Budget {
	return &Budget{freeBytes: limitBytes, officeBytes: map[string]int{}}
}

// Reservation is the reference-counted memory of one request.
type Reservation struct {
	budget         *Budget
	office         string
	byteCount      int
	referenceCount int
}

// NewReservation returns an empty Reservation with one reference.
func (b *Budget) NewReservation(office string) *Reservation {
	return &Reservation{budget: b, office: office, referenceCount: 1}
}

// Grow never waits: a request that waited for memory held by preempted requests could deadlock.
func (r *Reservation) Grow(byteCount int) error {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if heldBytes := b.officeBytes[r.office]; heldBytes+byteCount > b.freeBytes-byteCount {
		return fmt.Errorf("%w: office %q holds %d bytes and requests %d, with %d free",
			ErrOverBudget, r.office, heldBytes, byteCount, b.freeBytes)
	}
	b.freeBytes -= byteCount
	b.officeBytes[r.office] += byteCount
	r.byteCount += byteCount
	return nil
}

// Retain adds a reference.
func (r *Reservation) Retain() {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.referenceCount++
}

// Release frees the memory with the last reference.
func (r *Reservation) Release() {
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
