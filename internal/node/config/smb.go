package config

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// The defaults of the [smb] table.
const (
	DefaultSMBListen = "0.0.0.0:445"
	DefaultShareName = "projects"
)

// SMB describes the export of a filer's mount through Samba.
type SMB struct {
	Listen string     `toml:"listen,omitempty"` // IP:PORT
	Share  string     `toml:"share,omitempty"`
	Users  []SMBUser  `toml:"users,omitempty"`
	Domain *SMBDomain `toml:"domain,omitempty"`
	// AdmitUnixAccounts opens the mount to every account of this machine. It is off because the files of
	// SMB users have mode 0666; turn it on for local programs that cannot run as root. See journal/safe-defaults.md.
	AdmitUnixAccounts bool `toml:"admit_unix_accounts,omitempty"`
}

// SMBUser is a local account, which must have the same UID in every office.
type SMBUser struct {
	Name         string `toml:"name"`
	UID          uint32 `toml:"uid"`
	PasswordFile string `toml:"password_file"`
}

// SMBDomain is the Active Directory domain of the filer.
type SMBDomain struct {
	Realm       string   `toml:"realm"`
	Workgroup   string   `toml:"workgroup"`
	Groups      []string `toml:"groups"`                 // names or SIDs; only their members are admitted
	MachineName string   `toml:"machine_name,omitempty"` // default: the host name
	// JoinUser creates the computer account at the first start.
	JoinUser         string `toml:"join_user,omitempty"`
	JoinPasswordFile string `toml:"join_password_file,omitempty"`
	// KeytabFile has the Kerberos keys for the name of the virtual IP, which both filers share.
	KeytabFile string `toml:"keytab_file,omitempty"`
}

// Address returns Listen, which has been validated.
func (s *SMB) Address() netip.AddrPort { return netip.MustParseAddrPort(s.Listen) }

// AdmitsUnixAccount reports whether the programs of an ordinary account may use the mount and the commands that read it.
func (e *Edge) AdmitsUnixAccount(uid uint32) bool {
	return e.SMB == nil || e.SMB.AdmitUnixAccounts || slices.ContainsFunc(e.SMB.Users, func(user SMBUser) bool { return user.UID == uid })
}

func (s *SMB) complete(source *source) {
	s.Listen, s.Share = cmp.Or(s.Listen, DefaultSMBListen), cmp.Or(s.Share, DefaultShareName)
	if address, err := netip.ParseAddrPort(s.Listen); err != nil || address.Port() == 0 {
		source.Check("smb.listen", fmt.Errorf("%q is not IP:PORT with a port from 1 to 65535", s.Listen))
	}
	if len(s.Users) == 0 && s.Domain == nil {
		source.Check("smb", errors.New("nobody could log in without [[smb.users]] or [smb.domain]"))
	}
	if s.Domain != nil && (s.Domain.Realm == "" || s.Domain.Workgroup == "") {
		source.Check("smb.domain", errors.New("needs both realm and workgroup"))
	}
	if s.Domain != nil && len(s.Domain.Groups) == 0 {
		source.Check("smb.domain", errors.New(`needs groups, whose members may use the share; groups = ["Domain Users"] admits every user`))
	}
	if s.Domain != nil && s.Domain.JoinUser != "" {
		source.resolvePath("smb.domain.join_password_file", &s.Domain.JoinPasswordFile)
	}
	if s.Domain != nil && s.Domain.KeytabFile != "" {
		source.resolvePath("smb.domain.keytab_file", &s.Domain.KeytabFile)
	}
	names, uids := map[string]bool{}, map[uint32]bool{}
	for index := range s.Users {
		user, table := &s.Users[index], fmt.Sprintf("smb.users[%d].", index)
		if user.Name == "" || names[strings.ToLower(user.Name)] {
			source.Check(table+"name", fmt.Errorf("%q is empty or the name of an earlier user", user.Name))
		}
		if user.UID == 0 || uids[user.UID] {
			source.Check(table+"uid", fmt.Errorf("%d is the UID of root or of an earlier user", user.UID))
		}
		names[strings.ToLower(user.Name)], uids[user.UID] = true, true
		source.resolvePath(table+"password_file", &user.PasswordFile)
	}
}
