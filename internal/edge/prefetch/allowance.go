package prefetch

import "leasefs/internal/core/namespace"

const (
	// While users work, the fetched bytes that nobody has opened stay within initialAllowanceBytes and 1/allowanceDivisor of those opened.
	initialAllowanceBytes = 4 << 20
	allowanceDivisor      = 6
	maxAllowanceKeyCount  = 1 << 16
)

// Allowance limits wrong guesses. A right one refunds its bytes, so the better the plan predicts, the more of it is fetched.
// The zero value is that of an office that has opened nothing.
type Allowance struct {
	balanceBytes int64
	unreadBytes  map[namespace.Key]uint64
	isOpened     map[namespace.Key]bool
}

// GetAvailableBytes returns how much may be fetched.
func (a *Allowance) GetAvailableBytes() uint64 {
	return uint64(max(initialAllowanceBytes+a.balanceBytes, 0))
}

// NoteFetch charges fetchedBytes of the file at key.
func (a *Allowance) NoteFetch(key namespace.Key, fetchedBytes uint64) {
	if fetchedBytes > 0 {
		a.makeRoom()
		a.unreadBytes[key] += fetchedBytes
		a.balanceBytes -= int64(fetchedBytes)
	}
}

// NoteOpen follows an open of the file at key, which has size bytes from another office.
func (a *Allowance) NoteOpen(key namespace.Key, size uint64) {
	a.makeRoom()
	if a.balanceBytes += int64(a.unreadBytes[key]); !a.isOpened[key] {
		a.balanceBytes += int64(size / allowanceDivisor)
	}
	delete(a.unreadBytes, key)
	a.isOpened[key] = true
}

func (a *Allowance) makeRoom() {
	if a.isOpened == nil || len(a.isOpened)+len(a.unreadBytes) >= maxAllowanceKeyCount {
		a.unreadBytes, a.isOpened = map[namespace.Key]uint64{}, map[namespace.Key]bool{}
	}
}
