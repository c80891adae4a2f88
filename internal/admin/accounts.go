package admin

import (
	"fmt"
	"slices"
	"strings"
)

// The methods of the console's accounts.
var (
	AddAccount    = Method[AccountRequest, AccountChange]{"add-account"}
	RemoveAccount = Method[AccountRequest, AccountChange]{"remove-account"}
	ListAccounts  = Method[Empty, AccountsResponse]{"list-accounts"}
)

// Role says what a console login may do.
type Role string

// Each role may do all that the one before it may.
const (
	RoleViewer        Role = "viewer"
	RoleHelpDesk      Role = "help-desk"
	RoleAdministrator Role = "administrator"
)

var roles = []Role{RoleViewer, RoleHelpDesk, RoleAdministrator}

// Includes is false for an unknown or empty role.
func (r Role) Includes(other Role) bool {
	return slices.Contains(roles, r) && slices.Index(roles, r) >= slices.Index(roles, other)
}

// Validate fails for an unknown role.
func (r Role) Validate() error {
	if !slices.Contains(roles, r) {
		return fmt.Errorf("role %q is unknown: expected one of %s", r, strings.Trim(fmt.Sprint(roles), "[]"))
	}
	return nil
}

// Account may log in to the console of every office.
type Account struct {
	Name     string `json:"name"`
	Role     Role   `json:"role"`
	IsDomain bool   `json:"domain"` // a user or a group of the directory service
}

// FormatSource returns where the account's password is checked.
func (a Account) FormatSource() string {
	if a.IsDomain {
		return "domain"
	}
	return "local"
}

// AccountRequest needs only the name to remove an account.
type AccountRequest struct {
	Account
	Replace bool `json:"replace,omitempty"`
}

// AccountChange is an account that has been added or removed.
type AccountChange struct {
	Account
	Password  string `json:"password,omitempty"` // of a new local account; it is not stored
	IsRemoved bool   `json:"removed"`
}

func (c AccountChange) String() string {
	switch {
	case c.IsRemoved:
		return fmt.Sprintf("Removed the account %q. Its logins have ended.", c.Name)
	case c.IsDomain:
		return fmt.Sprintf("The domain's user or group %q has the role %s.", c.Name, c.Role)
	}
	return fmt.Sprintf("The account %q has the role %s. Its password is shown only now: %s", c.Name, c.Role, c.Password)
}

// AccountsResponse lists the accounts by name.
type AccountsResponse struct {
	Accounts []Account `json:"accounts"`
	Page
}

// Login is who has logged in to a console.
type Login struct {
	Name string
	// Proofs are the hash of a local account's password, or the SIDs of a domain user and of that user's groups.
	Proofs   []string
	IsDomain bool
}
