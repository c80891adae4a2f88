package firm

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/admin"
)

const (
	maxAccountCount     = 200
	maxAccountNameBytes = 64
)

var (
	accountNamePattern = regexp.MustCompile(`^[\pL\pN_]( ?[\pL\pN_.-])*$`)
	// domainNamePattern excludes only what Active Directory does in a sAMAccountName.
	domainNamePattern = regexp.MustCompile(`^[^\pC"/\\\[\]:;|=,+*?<>]{1,256}$`)
)

// Domain is the directory service.
type Domain interface {
	// FindSID returns the SID of a user or a group.
	FindSID(name string) (string, error)
	// LogOn returns the SIDs of a user and of that user's groups, or none if the domain refuses the password.
	LogOn(name, password string) (sids []string, err error)
}

// hashPassword needs neither a salt nor rounds, because every password has 128 random bits.
func hashPassword(password string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(password))) }

func convertAccount(account *api.ConsoleAccount) admin.Account {
	return admin.Account{Name: account.Name, Role: admin.Role(account.Role), IsDomain: account.IsDomain}
}

func findAccount(settings *api.FirmSettings, name string) (index int) {
	return slices.IndexFunc(settings.Accounts, func(account *api.ConsoleAccount) bool { return strings.EqualFold(account.Name, name) })
}

func checkAccountName(name string, isDomain bool) error {
	if isDomain && !domainNamePattern.MatchString(name) {
		return fmt.Errorf("%q is no valid name of a domain's user or group; give it without the domain", name)
	} else if !isDomain && (len(name) > maxAccountNameBytes || !accountNamePattern.MatchString(name)) {
		return fmt.Errorf("account name %q is invalid: expected 1 to %d bytes of letters, digits, '_', '.', '-' and single inner spaces, without a domain", name, maxAccountNameBytes)
	}
	return nil
}

// AddAccount implements admin.AddAccount.
func (s *Service) AddAccount(request admin.AccountRequest) (change admin.AccountChange, err error) {
	if err := cmp.Or(checkAccountName(request.Name, request.IsDomain), request.Role.Validate()); err != nil {
		return change, err
	}
	change.Account = request.Account
	added := &api.ConsoleAccount{Name: request.Name, Role: string(request.Role), IsDomain: request.IsDomain}
	if !request.IsDomain {
		change.Password = rand.Text()
		added.Proof = hashPassword(change.Password)
	} else if s.config.Domain == nil {
		return change, errors.New("this filer has no smb.domain, so it knows no domain account")
	} else if added.Proof, err = s.config.Domain.FindSID(request.Name); err != nil {
		return change, err
	}
	return change, s.updateSettings(func(settings *api.FirmSettings) (hasChanged bool, err error) {
		switch index := findAccount(settings, added.Name); {
		case index < 0 && len(settings.Accounts) >= maxAccountCount:
			return false, fmt.Errorf("there are %d accounts, which is the limit; remove one, or add a group of the domain instead", len(settings.Accounts))
		case index < 0:
			settings.Accounts = append(settings.Accounts, added)
		case settings.Accounts[index].Proof == added.Proof && settings.Accounts[index].Role == added.Role:
			return false, nil
		case !request.Replace:
			return false, fmt.Errorf("the account %q exists; choose another name, or give --replace", settings.Accounts[index].Name)
		default:
			settings.Accounts[index] = added
		}
		return true, nil
	})
}

// RemoveAccount implements admin.RemoveAccount.
func (s *Service) RemoveAccount(request admin.AccountRequest) (change admin.AccountChange, err error) {
	err = s.updateSettings(func(settings *api.FirmSettings) (hasChanged bool, err error) {
		index := findAccount(settings, request.Name)
		if index >= 0 {
			change = admin.AccountChange{Account: convertAccount(settings.Accounts[index]), IsRemoved: true}
			settings.Accounts = slices.Delete(settings.Accounts, index, index+1)
		} else if !change.IsRemoved {
			return false, fmt.Errorf("there is no account named %q; see 'leasefs account list'", request.Name)
		}
		return index >= 0, nil
	})
	return change, err
}

// ListAccounts implements admin.ListAccounts.
func (s *Service) ListAccounts() admin.AccountsResponse {
	response := admin.AccountsResponse{Accounts: []admin.Account{}}
	if err := s.Refresh(); err != nil {
		response.HubError = err.Error()
	}
	for _, account := range s.Settings().Accounts {
		response.Accounts = append(response.Accounts, convertAccount(account))
	}
	slices.SortFunc(response.Accounts, func(first, second admin.Account) int {
		return cmp.Compare(strings.ToLower(first.Name), strings.ToLower(second.Name))
	})
	return response
}

// LogIn needs no hub. It returns an error only if it cannot ask the domain: a wrong name or password gives a login without a role.
// A name with a backslash is always a domain user's.
func (s *Service) LogIn(name, password string) (login admin.Login, err error) {
	settings := s.Settings()
	if index := findAccount(settings, name); index >= 0 && !settings.Accounts[index].IsDomain {
		account := settings.Accounts[index]
		if login.Name = account.Name; subtle.ConstantTimeCompare([]byte(hashPassword(password)), []byte(account.Proof)) == 1 {
			login.Proofs = []string{account.Proof}
		}
		return login, nil
	}
	name = name[strings.IndexByte(name, '\\')+1:]
	if s.config.Domain == nil || password == "" || checkAccountName(name, true) != nil || !slices.ContainsFunc(settings.Accounts, (*api.ConsoleAccount).GetIsDomain) {
		return login, nil //nolint:nilerr // no account has that name
	}
	login.Name, login.IsDomain = name, true
	login.Proofs, err = s.config.Domain.LogOn(name, password)
	return login, err
}

// FindRole returns the highest role that the accounts in force give to login, or "". It does not block.
func (s *Service) FindRole(login admin.Login) (role admin.Role) {
	for _, account := range s.Settings().Accounts {
		if slices.Contains(login.Proofs, account.Proof) && admin.Role(account.Role).Includes(role) {
			role = admin.Role(account.Role)
		}
	}
	return role
}
