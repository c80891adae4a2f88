package pair

import (
	"log/slog"
	"time"

	"leasefs/internal/core/control"
	"leasefs/internal/core/sched"
	"leasefs/internal/edge/pair/drafttable"
	"leasefs/internal/edge/pair/localstore"
	"leasefs/internal/edge/pair/partnerlink"
	"leasefs/internal/edge/replica"
	"leasefs/internal/storage/kv"
)

// Config describes one machine of a pair.
type Config struct {
	// Machine and Partner are distinct node names. The lower name is the first primary of a new pair.
	Machine, Partner string
	Scheduler        sched.Scheduler
	Store            kv.Store // owned entirely by the Machine; a method Fingerprint() string, if any, exposes copies
	Content          drafttable.Content
	Peer             partnerlink.Peer
	Hub              control.Caller
	// Salvage commits replica.PrefixSave records that the partner may lack. It may block, must be
	// idempotent, and is retried until it returns nil. If records are the last state of a lease session that
	// the office has left, abandonedSessionID is that lease session. Otherwise it is "", and they may have gaps.
	Salvage func(records []replica.Record, abandonedSessionID string) error
	// GetSalvageUnit, if set, names the unit of a record, or returns "". If one record of a unit is salvaged, all are.
	GetSalvageUnit func(record replica.Record) string
	// GetSaveID, if set, returns what the records of one save share under any key, or "". A save that the partner has is not salvaged.
	GetSaveID func(record replica.Record) string
	Witness   localstore.Witness // may be nil
	CPU       CPUMeter           // if nil, the process counts as using no CPU time, and as able to get a whole core
	Logger    *slog.Logger
}

// CPUMeter measures the CPU time of this process.
type CPUMeter interface {
	// ReadCPUTime returns what all threads have used.
	ReadCPUTime() time.Duration
	// MeasureCPUShare blocks. It computes on one thread for duration, and returns the cores that the process has got on average.
	MeasureCPUShare(duration time.Duration) float64
}

// Role says what a machine does for its office.
type Role string

// The roles of a machine.
const (
	RoleWaiting Role = "waiting" // no PrimaryTerm and no primary to follow
	RolePrimary Role = "primary" // has the PrimaryTerm that clients should use
	RoleStandby Role = "standby" // follows the partner
	RoleReader  Role = "reader"  // has a PrimaryTerm in ModeAlone, while the partner may be the primary
)

// PartnerState is what a machine knows of the other one.
type PartnerState string

// The states of a partner.
const (
	PartnerUnreachable PartnerState = "unreachable"
	PartnerReachable   PartnerState = "reachable"   // answers, but nothing is replicated
	PartnerCatchingUp  PartnerState = "catching-up" // the standby, whichever machine that is, is not yet in sync, or a save is on one disk only
	PartnerInSync      PartnerState = "in-sync"
)

// Status describes a machine for operators.
type Status struct {
	Role    Role
	Mode    replica.Mode // of the PrimaryTerm; on a standby, ModePaired once it is in sync
	Epoch   uint64
	Partner PartnerState
	// SalvageCount is the number of records that await salvage, on this machine and, at the last contact, on its partner.
	SalvageCount int
	// MayLackSaves is set from a takeover without some acknowledged saves until the partner has rejoined.
	MayLackSaves bool
}
