package admin

import "time"

// The methods that only an administrator may call. A filer serves the last, and a hub node the others.
var (
	CreateToken = Method[TokenRequest, TokenResponse]{"create-token"}
	Revoke      = Method[NodeRequest, RevokeResponse]{"revoke"}
	AddHub      = Method[HubRequest, struct{}]{"add-hub"}
	RemoveHub   = Method[HubRequest, struct{}]{"remove-hub"}
	CloseOffice = Method[CloseOfficeRequest, struct{}]{"close-office"}
	Drain       = Method[DrainRequest, DrainResponse]{"drain"}
)

// NodeRequest names a filer, or a hub node if Office is empty.
type NodeRequest struct {
	Office string `json:"office"`
	Node   string `json:"node"`
}

// CloseOfficeRequest names an office to close. Unless IsForced, it must hold no lease.
type CloseOfficeRequest struct {
	Office   string `json:"office"`
	IsForced bool   `json:"is_forced"`
}

// HubRequest names a hub node to add or remove.
type HubRequest struct {
	Node    string `json:"node"`
	Address string `json:"address"`
}

// TokenRequest asks for a token that enrolls one node.
type TokenRequest struct {
	NodeRequest
	Lifetime time.Duration `json:"lifetime_nanoseconds"`
}

// TokenResponse holds a secret.
type TokenResponse struct {
	Token      string    `json:"token"`
	ExpiryTime time.Time `json:"expiry_time"`
}

// RevokeResponse lists the hub nodes that will learn of the revocation only when they return.
type RevokeResponse struct {
	UnreachableNodes []string `json:"unreachable_nodes"`
}

// DrainRequest asks an office to commit its saves and return its leases.
type DrainRequest struct {
	WaitRequest
	DiscardsQuarantined bool `json:"discard_set_aside,omitempty"` // deletes the saves of EdgeStatus.Quarantined
}

// DrainResponse says what the office still holds after it has committed its saves and returned its idle leases.
type DrainResponse struct {
	LeaseCount int    `json:"lease_count"`
	OpenFiles  []Lock `json:"open_files"`
}
