package prefetch

import "leasefs/internal/core/namespace"

// While users work, the guessed bytes that nobody has read stay within initialAllowanceBytes, 1/missDivisor of the bytes that
// were read without a guess, and hitFactor times the guessed bytes that were read. See journal/projects.md.
const (
	initialAllowanceBytes = 4 << 20
	missDivisor           = 12
	hitFactor             = 2
	// One file may overdraw the allowance by what reads have earned, up to maxOverdraftBytes. Otherwise small files
	// would take all of it, although users wait longest for the large ones.
	maxOverdraftBytes    = 64 << 20
	maxAllowanceKeyCount = 1 << 16
)

// Allowance limits wrong guesses. A plan of which one byte in 1+hitFactor is read is not limited.
// The zero value is that of an office that has opened nothing.
type Allowance struct {
	hitBytes                  uint64
	balanceBytes, earnedBytes int64
	guessedBytes              map[namespace.Key]uint64 // that are charged and not yet read
	unreadBytes               map[namespace.Key]uint64 // of the opened files
}

// CanAfford reports whether a file of size bytes may be guessed.
func (a *Allowance) CanAfford(size uint64) bool {
	availableBytes := initialAllowanceBytes + a.balanceBytes
	return availableBytes > 0 && size <= uint64(availableBytes+min(a.earnedBytes, maxOverdraftBytes))
}

// StartGuess charges size bytes of the file at key. Its reads count from now on, because they may overtake the fetch.
func (a *Allowance) StartGuess(key namespace.Key, size uint64) {
	a.makeRoom()
	a.guessedBytes[key] += size
	a.balanceBytes -= int64(size)
}

// Refund returns up to byteCount charged bytes of the file at key, such as those that its guess found cached, and reports how many.
func (a *Allowance) Refund(key namespace.Key, byteCount uint64) (refundedBytes uint64) {
	if refundedBytes = min(byteCount, a.guessedBytes[key]); refundedBytes == a.guessedBytes[key] {
		delete(a.guessedBytes, key)
	} else {
		a.guessedBytes[key] -= refundedBytes
	}
	a.balanceBytes += int64(refundedBytes)
	return refundedBytes
}

// NoteOpen follows an open of the file at key, which has size bytes from another office.
func (a *Allowance) NoteOpen(key namespace.Key, size uint64) {
	a.makeRoom()
	if _, isOpened := a.unreadBytes[key]; !isOpened {
		a.unreadBytes[key] = size
	}
}

// NoteRead follows a read of byteCount bytes. Those of a file count once. It returns how many were guessed.
func (a *Allowance) NoteRead(key namespace.Key, byteCount uint64) (hitBytes uint64) {
	if byteCount = min(byteCount, a.unreadBytes[key]); byteCount > 0 {
		a.unreadBytes[key] -= byteCount
		hitBytes = a.Refund(key, byteCount)
		a.hitBytes += hitBytes
		earnedBytes := int64(hitFactor*hitBytes + (byteCount-hitBytes)/missDivisor)
		a.balanceBytes, a.earnedBytes = a.balanceBytes+earnedBytes, a.earnedBytes+earnedBytes
	}
	return hitBytes
}

// HitBytes returns the guessed bytes that have ever been read.
func (a *Allowance) HitBytes() uint64 { return a.hitBytes }

// IsPartlyRead reports whether the readers of the file at key have stopped before its end, as after a preview.
func (a *Allowance) IsPartlyRead(key namespace.Key) bool { return a.unreadBytes[key] > 0 }

// IsRead reports whether the file at key has been read to its end.
func (a *Allowance) IsRead(key namespace.Key) bool {
	unreadBytes, isOpened := a.unreadBytes[key]
	return isOpened && unreadBytes == 0
}

func (a *Allowance) makeRoom() {
	if a.unreadBytes == nil || len(a.unreadBytes)+len(a.guessedBytes) >= maxAllowanceKeyCount {
		a.guessedBytes, a.unreadBytes = map[namespace.Key]uint64{}, map[namespace.Key]uint64{}
	}
}
