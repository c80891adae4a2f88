package oplog

import (
	"fmt"
	"time"

	"leasefs/internal/edge/content"
)

const (
	maxRecords = 1_000_000
	// A record takes recordMemoryBytes of the process's memory, with its node, its stored form and the garbage collector's
	// headroom, and attributeMemoryFactor times its extended attributes.
	recordMemoryBytes     = 12_000
	attributeMemoryFactor = 8
	// The log leaves reservedMemoryBytes and an eighth of the memory to the rest of the machine, but may always take minMemoryBytes.
	reservedMemoryBytes, minMemoryBytes = 256 << 20, 64 << 20
	// warningInterval is the least time between two warnings about a full log.
	warningInterval = time.Minute
)

// Usage is what the records of a Log use of its capacity.
type Usage struct {
	recordCount int
	memoryBytes uint64
	warningTime time.Duration // from which the next warning is due
}

func (u *Usage) addRecord(record *Record) {
	record.memoryBytes = recordMemoryBytes
	for _, attribute := range record.Mutation.GetInode().GetXattrs() {
		record.memoryBytes += attributeMemoryFactor * uint64(len(attribute.GetValue()))
	}
	u.recordCount, u.memoryBytes = u.recordCount+1, u.memoryBytes+record.memoryBytes
}

func (u *Usage) removeRecord(record *Record) {
	u.recordCount, u.memoryBytes = u.recordCount-1, u.memoryBytes-record.memoryBytes
}

// CheckCapacity fails with content.ErrNoSpace if the log must not grow in a process with memoryLimit bytes. A memoryLimit of 0 is unlimited.
func (u *Usage) CheckCapacity(memoryLimit uint64) error {
	if u.recordCount >= maxRecords {
		return fmt.Errorf("%w: the office has the maximum of %d uncommitted changes", content.ErrNoSpace, maxRecords)
	}
	if memoryLimit != 0 && u.memoryBytes >= max(memoryLimit/8*7, reservedMemoryBytes+minMemoryBytes)-reservedMemoryBytes {
		return fmt.Errorf("%w: %d uncommitted changes take about %d MiB of the filer's %d MiB of memory", content.ErrNoSpace, u.recordCount, u.memoryBytes>>20, memoryLimit>>20)
	}
	return nil
}

// TakeCapacityWarning reports whether a failure of CheckCapacity at now should be logged.
func (u *Usage) TakeCapacityWarning(now time.Duration) (isDue bool) {
	if isDue = now >= u.warningTime; isDue {
		u.warningTime = now + warningInterval
	}
	return isDue
}
