package prefetch

import "time"

// Once the cache is full, unread fetches displace at most 1/displacementDivisor of it in each displacementPeriod. That is
// half of the least that it keeps for chunks that were used once, so they do not reach those that were used twice.
const (
	displacementDivisor = 8
	displacementPeriod  = 24 * time.Hour
)

// Budget limits what is fetched in idle link time.
type Budget struct {
	CapacityBytes, FreeBytes uint64 // of the cache, without its pins
	PendingBytes             uint64 // the sizes of the files being fetched
	// RefillTime is the time, in Unix nanoseconds, at which the whole allowance for displacement is available again.
	RefillTime int64
}

// GetPlanBytes returns the total size of the files to keep cached.
func (b *Budget) GetPlanBytes() uint64 { return b.CapacityBytes / 2 }

// measureDebt returns the used allowance, in periods. It is bounded because the wall clock may have stepped back.
func (b *Budget) measureDebt(wallTime int64) float64 {
	b.RefillTime = min(b.RefillTime, wallTime+int64(displacementDivisor*displacementPeriod))
	return float64(max(b.RefillTime-wallTime, 0)) / float64(displacementPeriod)
}

// Reserve reports whether a file of size bytes may be fetched. The caller then calls FinishFetch.
// The last file may overdraw the allowance, because most of a new version is usually cached.
func (b *Budget) Reserve(size uint64, wallTime int64) bool {
	allowanceBytes := uint64(max(1-b.measureDebt(wallTime), 0) * float64(b.CapacityBytes/displacementDivisor))
	if b.PendingBytes+size > b.FreeBytes && (b.PendingBytes >= b.FreeBytes+allowanceBytes || size > b.FreeBytes+2*allowanceBytes) {
		return false
	}
	b.PendingBytes += size
	return true
}

// FinishFetch ends the fetch of a file of size bytes, which has added fetchedBytes to the cache.
// It reports whether RefillTime has changed.
func (b *Budget) FinishFetch(size, fetchedBytes uint64, wallTime int64) bool {
	if b.PendingBytes -= size; b.FreeBytes > 0 || fetchedBytes == 0 {
		return false
	}
	b.addDebt(float64(fetchedBytes), wallTime)
	return true
}

// NoteHit refunds fetched bytes that have been read, because the reader would have displaced as much.
func (b *Budget) NoteHit(byteCount uint64, wallTime int64) { b.addDebt(-float64(byteCount), wallTime) }

func (b *Budget) addDebt(byteCount float64, wallTime int64) {
	cost := displacementDivisor * min(byteCount/float64(max(b.CapacityBytes, 1)), 1)
	b.RefillTime = wallTime + int64(max(b.measureDebt(wallTime)+cost, 0)*float64(displacementPeriod))
}
