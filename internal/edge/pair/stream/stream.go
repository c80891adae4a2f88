// Package stream replicates the primary's batches to the standby. A Sender and a Receiver are the two ends of one
// uninterrupted period of replication. It follows the locking rule of package monitor.
//
// Invariants:
//   - The standby applies batches in order, and a record only when it has the bytes of its draft or is told that they are lost.
//   - A call that fails ends the stream, and a stream that has ended confirms nothing.
package stream

import (
	"time"

	"leasefs/internal/edge/content"
	"leasefs/internal/edge/pair/drafttable"
	"leasefs/internal/edge/pair/holds"
	"leasefs/internal/edge/pair/localstore"
	"leasefs/internal/edge/pair/monitor"
	"leasefs/internal/edge/pair/partnerlink"
	"leasefs/internal/edge/pair/salvage"
)

// When the LAN is cut, the primary notices within HeartbeatInterval and the timeout of a call, and so reaches the registry
// before the standby, which needs SilenceTimeout - HeartbeatInterval + ProbeMargin and that timeout, or more.
const (
	HeartbeatInterval = 100 * time.Millisecond
	// After SilenceTimeout the standby asks the primary whether it still sends. That is harmless, and finds a closed port early.
	SilenceTimeout = 150 * time.Millisecond
	ProbeMargin    = 150 * time.Millisecond

	// These replace the first two after IdleDelay without a write-open or a save; see journal/idle-filer.md.
	IdleHeartbeatInterval = 480 * time.Millisecond
	idleSilenceTimeout    = 910 * time.Millisecond
	IdleDelay             = 30 * time.Second

	// standbySyncTimeout is the longest that saves wait for a slow standby before the hub replaces it.
	standbySyncTimeout = 5 * time.Second
)

// Config holds the dependencies of both ends.
type Config struct {
	Monitor *monitor.Monitor
	Store   *localstore.Store
	Drafts  *drafttable.Table
	Partner *partnerlink.Link
	Salvage *salvage.Queue
	Holds   *holds.Table
	Content content.Staging
}
