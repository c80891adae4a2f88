package config

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
)

// Console describes a filer's web console.
type Console struct {
	Listen          string `toml:"listen"`                  // IP:PORT
	PasswordFile    string `toml:"password_file,omitempty"` // default: "console-password" beside the file
	CertificateFile string `toml:"certificate_file,omitempty"`
	KeyFile         string `toml:"key_file,omitempty"`
}

func (c *Console) complete(source *source) {
	c.PasswordFile = cmp.Or(c.PasswordFile, "console-password")
	source.resolvePath("console.password_file", &c.PasswordFile)
	address, err := netip.ParseAddrPort(c.Listen)
	switch {
	case err != nil || address.Port() == 0:
		source.Check("console.listen", fmt.Errorf("%q is not IP:PORT with a port from 1 to 65535", c.Listen))
	case c.CertificateFile != "" || c.KeyFile != "":
		source.resolvePath("console.certificate_file", &c.CertificateFile)
		source.resolvePath("console.key_file", &c.KeyFile)
	case !address.Addr().IsLoopback():
		source.Check("console.listen", errors.New("needs certificate_file and key_file unless it is a loopback address, or the password would travel unencrypted"))
	}
}
