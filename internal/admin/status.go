// Package admin is the administrative API that every node serves on a Unix socket: JSON over HTTP.
//
// Invariant: the server takes the caller's identity from the kernel, never from the request.
package admin

import (
	"encoding/json"
	"time"

	"leasefs/internal/net/pki"
)

// The values of EdgeStatus.PairRole.
const (
	PairRolePrimary = "primary" // the machine serves the office
	PairRoleStandby = "standby"
	PairRoleReader  = "reader"  // a lone former standby that serves labeled reads while its partner may be the primary
	PairRoleWaiting = "waiting" // neither serves nor follows its partner
)

// Status describes one node.
type Status struct {
	pki.Identity
	Version               string      `json:"version"`
	ProcessID             int         `json:"process_id"`
	StartTime             time.Time   `json:"start_time"`
	CertificateExpiryTime time.Time   `json:"certificate_expiry_time"`
	Edge                  *EdgeStatus `json:"edge,omitempty"`
	Hub                   *HubStatus  `json:"hub,omitempty"`
}

// EdgeStatus describes a filer. The fields after IsMounted are set only while it is mounted.
type EdgeStatus struct {
	PairRole     string `json:"pair_role"`
	Mode         string `json:"mode,omitempty"` // paired, write-through or alone
	Epoch        uint64 `json:"epoch"`
	Partner      string `json:"partner"`
	PartnerState string `json:"partner_state"`         // unreachable, reachable, catching-up or in-sync
	HubAddress   string `json:"hub_address,omitempty"` // of the control connection; empty if there is none
	MountPoint   string `json:"mount_point"`
	IsMounted    bool   `json:"mounted"`

	IsConnected           bool              `json:"connected"` // every shard has answered recently
	SinceContactSeconds   float64           `json:"since_contact_seconds"`
	AwaitedOffice         string            `json:"awaited_office,omitempty"` // by a restored hub
	LeaseRemainingSeconds float64           `json:"lease_remaining_seconds"`
	LeaseCount            int               `json:"lease_count"`
	OpenFileCount         int               `json:"open_file_count"`
	UncommittedCount      int               `json:"uncommitted_count"`
	UncommittedBytes      uint64            `json:"uncommitted_bytes"`
	OldestUncommittedTime time.Time         `json:"oldest_uncommitted_time,omitzero"`
	Quarantined           []QuarantinedSave `json:"set_aside,omitempty"` // the oldest 100, which also count as uncommitted
	CacheTotalBytes       uint64            `json:"cache_total_bytes"`
	CacheFreeBytes        uint64            `json:"cache_free_bytes"`
	BlockingCallCount     uint64            `json:"blocking_call_count"` // hub requests that file operations have waited for
}

// QuarantinedSave is an acknowledged change that cannot be committed, because its bytes are damaged or the hub refuses it.
type QuarantinedSave struct {
	Path     string    `json:"path"`
	SaveTime time.Time `json:"save_time"`
	Cause    string    `json:"cause"`
}

// MarshalJSON writes null for the office's figures on a filer that is not mounted, and so does not know them.
func (s EdgeStatus) MarshalJSON() ([]byte, error) {
	type fields EdgeStatus
	if s.IsMounted {
		return json.Marshal(fields(s))
	}
	return json.Marshal(struct {
		fields
		SinceContactSeconds   any `json:"since_contact_seconds"`
		LeaseRemainingSeconds any `json:"lease_remaining_seconds"`
		LeaseCount            any `json:"lease_count"`
		OpenFileCount         any `json:"open_file_count"`
		UncommittedCount      any `json:"uncommitted_count"`
		UncommittedBytes      any `json:"uncommitted_bytes"`
	}{fields: fields(s)})
}

// HubStatus describes a hub node.
type HubStatus struct {
	ShardCount         uint32   `json:"shard_count"`
	LedShardCount      int      `json:"led_shard_count"` // shards that this node leads
	IsReady            bool     `json:"ready"`           // this node has caught up and knows a leader of every shard
	Nodes              []string `json:"nodes"`
	LeavingNodes       []string `json:"leaving_nodes,omitempty"`
	UnreachableNodes   []string `json:"unreachable_nodes,omitempty"`
	IsBalanced         bool     `json:"balanced"`                // every replica is on the node where it belongs
	ArchiveError       string   `json:"archive_error,omitempty"` // of a shard that this node leads
	LeaseTermSeconds   float64  `json:"lease_term_seconds"`
	RegrantWaitSeconds float64  `json:"regrant_wait_seconds"`
}
