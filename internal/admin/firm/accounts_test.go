package firm

import (
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/admin"
)

// fixedDomain has the SIDs of each user. Every password is "secret".
type fixedDomain struct {
	Domain
	sids map[string][]string
}

func (d fixedDomain) LogOn(name, password string) ([]string, error) {
	if password != "secret" {
		return nil, nil
	}
	return d.sids[name], nil
}

func TestDomainUserHasTheHighestRoleOfItsGroups(t *testing.T) {
	service := &Service{config: Config{Domain: fixedDomain{sids: map[string][]string{"carol": {"S-1", "S-2"}, "dave": {"S-2"}, "erin": {"S-3"}}}}}
	service.settings.Store(&api.FirmSettings{Accounts: []*api.ConsoleAccount{
		{Name: "Help Desk", Role: "help-desk", IsDomain: true, Proof: "S-1"}, {Name: "Staff", Role: "viewer", IsDomain: true, Proof: "S-2"},
		{Name: "dave", Role: "administrator", Proof: hashPassword("local")},
	}})
	for credentials, expected := range map[[2]string]admin.Role{
		{"carol", "secret"}: admin.RoleHelpDesk, {"carol", "wrong"}: "", {"erin", "secret"}: "", {"Staff", "S-2"}: "",
		{`FIRM\dave`, "secret"}: admin.RoleViewer, {"dave", "secret"}: "", {"dave", "local"}: admin.RoleAdministrator,
	} {
		login, err := service.LogIn(credentials[0], credentials[1])
		require.NoError(t, err)
		require.Equal(t, expected, service.FindRole(login), credentials)
	}
}
