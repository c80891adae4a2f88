package smb

import (
	"bytes"
	_ "embed" // smb.conf.tmpl
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"text/template"
	"unicode/utf16"
	"unicode/utf8"

	"leasefs/internal/core/access/ntacl"
	"leasefs/internal/core/sharerules"

	"golang.org/x/crypto/md4" //nolint:staticcheck // NTLM defines the password hash as MD4
)

const (
	domainSIDFormat = "S-1-5-21-%d-%d-%d"
	// UserGID is the primary group of all local users.
	UserGID = 61000

	keytabMagic = "\x05\x02"

	minUID = 1000
	// firstBuiltinID starts the IDs that an existing state directory can have for BUILTIN groups.
	firstBuiltinID = 990_000
	// idRangeSize IDs belong to the domain's accounts. winbind allocates the following ones to well-known groups.
	idRangeSize  = 1_000_000_000
	idRangeCount = 2
)

// User is a local account. It needs no Unix account, and must have the same UID in every office.
type User struct {
	Name     string
	UID      uint32
	Password string
}

// Domain is an Active Directory domain.
type Domain struct {
	Realm, Workgroup string
	// Groups are the names or SIDs of the groups whose members are admitted.
	Groups []string
	// MachineName is this filer's computer account. Empty selects the host name.
	MachineName string
	// JoinUser and JoinPassword create that account at the first start.
	JoinUser, JoinPassword string
	// Keytab, unless nil, has the only keys with which Samba accepts Kerberos tickets.
	Keytab []byte
}

// Config describes the export of one mount.
type Config struct {
	StateDirectory string
	MountPoint     string
	ShareName      string
	Address        netip.AddrPort
	Users          []User
	Domain         *Domain      // nil for local users only
	Logger         *slog.Logger // nil selects the default

	// New sets the rest.
	healthPassword   string
	minorVersion     int // of Samba 4
	modulesDirectory string
}

// listAccounts returns the local users and the account of the health check.
func (c *Config) listAccounts() []User {
	return append(slices.Clip(c.Users), User{Name: healthUserName, UID: healthUID, Password: c.healthPassword})
}

func (c *Config) allowsCaching() bool { return c.minorVersion <= lastCachingMinorVersion }

// namePattern admits nothing that is syntax in smb.conf, passwd, smbpasswd or a command line.
var namePattern = regexp.MustCompile(`^[\pL\pN_][\pL\pN_.-]*$`)

// maxGroupLength is not part of groupPattern, where it would take 4 MB in every process.
const maxGroupLength = 256

// groupPattern also admits spaces, since a group is quoted.
var groupPattern = regexp.MustCompile(`^[\pL\pN_][\pL\pN_. -]*$`)

func validateName(role, name string) error {
	if !namePattern.MatchString(name) || utf8.RuneCountInString(name) > 64 {
		return fmt.Errorf("SMB %s %q must be 1 to 64 letters, digits, '_', '.' or '-', and not start with '.' or '-'", role, name)
	}
	return nil
}

func (c *Config) validate() error {
	problems := []error{sharerules.ValidateName(c.ShareName)}
	if !c.Address.IsValid() || c.Address.Port() == 0 || c.Address.Addr().Zone() != "" {
		problems = append(problems, fmt.Errorf("SMB address %q needs an IP address and a port", c.Address))
	}
	if c.StateDirectory == "" || c.MountPoint == "" {
		problems = append(problems, errors.New("SMB needs a state directory and a mount point"))
	}
	if len(c.Users) == 0 && c.Domain == nil {
		problems = append(problems, errors.New("SMB needs a local user or a domain, because there is no guest access"))
	}
	takenNames, takenUIDs := map[string]bool{"root": true, "nobody": true, healthUserName: true}, map[uint32]bool{65534: true, 65535: true}
	for _, user := range c.Users {
		problems = append(problems, validateName("user name", user.Name))
		switch name := strings.ToLower(user.Name); {
		case user.UID < minUID || user.UID >= firstBuiltinID:
			problems = append(problems, fmt.Errorf("SMB user %q has UID %d, outside %d to %d", user.Name, user.UID, minUID, firstBuiltinID-1))
		case takenNames[name] || takenUIDs[user.UID]:
			problems = append(problems, fmt.Errorf("SMB user %q with UID %d has a reserved or repeated name or UID", user.Name, user.UID))
		case user.Password == "":
			problems = append(problems, fmt.Errorf("SMB user %q has an empty password", user.Name))
		default:
			takenNames[name], takenUIDs[user.UID] = true, true
		}
	}
	if domain := c.Domain; domain != nil {
		problems = append(problems, validateName("realm", domain.Realm), validateName("workgroup", domain.Workgroup))
		if domain.Keytab != nil && (len(domain.Keytab) <= len(keytabMagic) || !bytes.HasPrefix(domain.Keytab, []byte(keytabMagic))) {
			problems = append(problems, fmt.Errorf("SMB keytab of %d bytes has no keys, or is not a Kerberos keytab", len(domain.Keytab)))
		}
		if len(domain.Groups) == 0 {
			problems = append(problems, errors.New("SMB domain needs a group to admit"))
		}
		for _, group := range domain.Groups {
			if !groupPattern.MatchString(group) || utf8.RuneCountInString(group) > maxGroupLength {
				problems = append(problems, fmt.Errorf("SMB group %q must be a SID, or a name of letters, digits, spaces, '_', '.' or '-'", group))
			}
		}
		for role, name := range map[string]string{"machine name": domain.MachineName, "join user": domain.JoinUser} {
			if name != "" {
				problems = append(problems, validateName(role, name))
			}
		}
	}
	return errors.Join(problems...)
}

//go:embed smb.conf.tmpl
var configText string

var configTemplate = template.Must(template.New("smb.conf").Parse(configText))

// formatValidUsers returns the accounts that a domain member admits, in the syntax of smb.conf.
func formatValidUsers(config *Config) string {
	if config.Domain == nil {
		return ""
	}
	var accounts []string
	for _, group := range config.Domain.Groups {
		if !strings.HasPrefix(group, "S-1-") {
			group = "+" + config.Domain.Workgroup + `\` + group
		}
		accounts = append(accounts, `"`+group+`"`)
	}
	return fmt.Sprintf("S-1-22-2-%d %s", UserGID, strings.Join(accounts, " "))
}

// formatSambaConfig needs a validated config.
func formatSambaConfig(config *Config, sections []section) []byte {
	var text bytes.Buffer
	err := configTemplate.Execute(&text, map[string]any{
		"Config": config, "State": statePath, "Share": sharePath, "Run": runPath, "ValidUsers": formatValidUsers(config),
		"FirstDomainID": ntacl.FirstDomainID, "IDRangeSize": idRangeSize, "LastID": ntacl.FirstDomainID + idRangeCount*idRangeSize - 1,
		"Modules": vfsModules, "MinorVersion": config.minorVersion, "HealthSID": fmt.Sprint("S-1-22-1-", healthUID),
		"AllowsCaching": config.allowsCaching(), "Sections": sections, "Keytab": keytabPath,
	})
	if err != nil {
		panic(fmt.Sprintf("smb.conf template: %v", err))
	}
	return text.Bytes()
}

// formatPasswordFile returns users in the format of smbpasswd(5), without LM hashes.
func formatPasswordFile(users []User) []byte {
	var text []byte
	for _, user := range users {
		hash := md4.New()
		for _, unit := range utf16.Encode([]rune(user.Password)) {
			hash.Write(binary.LittleEndian.AppendUint16(nil, unit))
		}
		text = fmt.Appendf(text, "%s:%d:%s:%X:[UX         ]:LCT-60000000:\n", user.Name, user.UID, strings.Repeat("X", 32), hash.Sum(nil))
	}
	return text
}

// formatEtcFiles returns the files of /etc that Samba sees instead of the host's. Samba resolves hostName for
// each connection, which must not wait for a name server behind the link. Only a domain's controllers need one.
func formatEtcFiles(config *Config, hostName string, hostsFile []byte) map[string]string {
	accounts := "root:x:0:0::/:/bin/false\nnobody:x:65534:65534::/:/bin/false\n"
	for _, user := range config.listAccounts() {
		accounts += fmt.Sprintf("%s:x:%d:%d::/:/bin/false\n", user.Name, user.UID, UserGID)
	}
	accountSources, hostSources := "files", "files"
	if config.Domain != nil {
		accountSources, hostSources = "files winbind", "files dns"
	}
	return map[string]string{
		"passwd":        accounts,
		"group":         fmt.Sprintf("root:x:0:\nnogroup:x:65534:\nleasefs-users:x:%d:\n", UserGID),
		"nsswitch.conf": fmt.Sprintf("passwd: %s %s\ngroup: %[2]s\nhosts: %s\n", formatPreloadServices(), accountSources, hostSources),
		"hosts":         fmt.Sprintf("%s\n127.0.1.1 %s\n", hostsFile, hostName),
	}
}
