package prefetch

import "leasefs/internal/core/namespace"

const (
	// While users work, the fetched bytes that nobody has opened stay within initialAllowanceBytes and 1/allowanceDivisor of those read.
	initialAllowanceBytes = 4 << 20
	allowanceDivisor      = 6
	maxAllowanceKeyCount  = 1 << 16
)

// Allowance limits wrong guesses. A right one refunds its bytes, so the better the plan predicts, the more of it is fetched.
// The zero value is that of an office that has opened nothing.
type Allowance struct {
	balanceBytes  int64
	unopenedBytes map[namespace.Key]uint64 // that were fetched
	unreadBytes   map[namespace.Key]uint64 // of the opened files
}

// GetAvailableBytes returns how much may be fetched.
func (a *Allowance) GetAvailableBytes() uint64 {
	return uint64(max(initialAllowanceBytes+a.balanceBytes, 0))
}

// NoteFetch charges fetchedBytes of the file at key.
func (a *Allowance) NoteFetch(key namespace.Key, fetchedBytes uint64) {
	if fetchedBytes > 0 {
		a.makeRoom()
		a.unopenedBytes[key] += fetchedBytes
		a.balanceBytes -= int64(fetchedBytes)
	}
}

// NoteOpen follows an open of the file at key, which has size bytes from another office.
func (a *Allowance) NoteOpen(key namespace.Key, size uint64) {
	a.makeRoom()
	a.balanceBytes += int64(a.unopenedBytes[key])
	if _, isOpened := a.unreadBytes[key]; !isOpened {
		a.unreadBytes[key] = size
	}
	delete(a.unopenedBytes, key)
}

// NoteRead follows a read of byteCount bytes. Those of a file count once.
func (a *Allowance) NoteRead(key namespace.Key, byteCount uint64) {
	if byteCount = min(byteCount, a.unreadBytes[key]); byteCount > 0 {
		a.unreadBytes[key] -= byteCount
		a.balanceBytes += int64(byteCount / allowanceDivisor)
	}
}

// IsPartlyRead reports whether the readers of the file at key have stopped before its end, as after a preview.
func (a *Allowance) IsPartlyRead(key namespace.Key) bool { return a.unreadBytes[key] > 0 }

func (a *Allowance) makeRoom() {
	if a.unreadBytes == nil || len(a.unreadBytes)+len(a.unopenedBytes) >= maxAllowanceKeyCount {
		a.unopenedBytes, a.unreadBytes = map[namespace.Key]uint64{}, map[namespace.Key]uint64{}
	}
}
