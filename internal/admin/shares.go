package admin

import (
	"fmt"
	"strings"
)

// The methods of the firm's shares. Only a mounted filer serves the first two.
var (
	AddShare    = Method[ShareRequest, ShareChange]{"add-share"}
	RemoveShare = Method[ShareRequest, ShareChange]{"remove-share"}
	ListShares  = Method[Empty, SharesResponse]{"list-shares"}
)

// Share exports a directory over SMB.
type Share struct {
	Name       string   `json:"name"`
	Path       string   `json:"path"`
	IsReadOnly bool     `json:"read_only"`
	Offices    []string `json:"offices,omitempty"` // that may serve and cache it; empty for all
}

// FormatAccess returns what clients may do.
func (s Share) FormatAccess() string {
	if s.IsReadOnly {
		return "read-only"
	}
	return "writable"
}

// FormatOffices returns where the share is served.
func (s Share) FormatOffices() string {
	if len(s.Offices) == 0 {
		return "all offices"
	}
	return strings.Join(s.Offices, ", ")
}

// ShareRequest needs only the name to remove a share.
type ShareRequest struct {
	Share
	Replace bool `json:"replace,omitempty"`
}

// ShareChange is a share that has been added or removed.
type ShareChange struct {
	Share
	IsRemoved bool `json:"removed"`
}

func (c ShareChange) String() string {
	if c.IsRemoved {
		return fmt.Sprintf("Removed the share %q. Its files stay in /%s.", c.Name, c.Path)
	}
	return fmt.Sprintf("The share %q exports /%s, %s, in %s.", c.Name, c.Path, c.FormatAccess(), c.FormatOffices())
}

// ListedShare is a share with what this office does with it.
type ListedShare struct {
	Share
	Problem string `json:"problem,omitempty"` // why an office that the share admits does not serve it
}

// SharesResponse lists the shares by name.
type SharesResponse struct {
	Shares []ListedShare `json:"shares"`
	Page
}
