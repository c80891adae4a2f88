package node

import (
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"leasefs/internal/net/pki"
	"leasefs/internal/net/transport"
)

const (
	// partnerAddressesFile has one address on each line: those that partner_address last resolved to, and then partner_address.
	partnerAddressesFile  = "partner-addresses"
	partnerLookupInterval = 10 * time.Second
)

// dialPartner also dials the stored IP addresses of the partner, because the name server may be behind a link that is down.
// An outdated one is harmless: the partner's certificate is checked, and its name is dialed in turn.
func (e *edge) dialPartner() (*transport.Partner, error) {
	path := filepath.Join(e.config.CredentialsDirectory, partnerAddressesFile)
	stored, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	addresses := strings.Fields(string(stored))
	if !slices.Contains(addresses, e.config.PartnerAddress) {
		addresses = []string{e.config.PartnerAddress}
	}
	dial := func(purpose string, isDirect bool) *transport.Conn {
		return e.dial(purpose, transport.DialOptions{Addresses: addresses, Peer: e.config.PartnerIdentity(), IsDirect: isDirect})
	}
	pairConn, catchUpConn, segmentConn := dial("pair", true), dial("catch-up", false), dial("segments", true)
	e.runPeriodically(0, partnerLookupInterval, func() {
		resolved, err := e.resolvePartner()
		if err != nil || slices.Equal(resolved, addresses) {
			return // a dial of the name logs the error
		}
		for _, conn := range []*transport.Conn{pairConn, catchUpConn, segmentConn} {
			conn.SetAddresses(resolved)
		}
		if err := pki.WritePrivateFile(path, []byte(strings.Join(resolved, "\n")+"\n")); err != nil {
			e.logger.Warn("cannot store the partner's IP addresses", "path", path, "error", err)
			return
		}
		addresses = resolved
	})
	return transport.NewPartner(pairConn, catchUpConn, segmentConn), nil
}

// resolvePartner returns the lines of partnerAddressesFile.
func (e *edge) resolvePartner() (addresses []string, err error) {
	host, port, _ := net.SplitHostPort(e.config.PartnerAddress) // the configuration has been checked
	ips, err := net.DefaultResolver.LookupHost(e.ctx, host)
	for _, ip := range slices.Sorted(slices.Values(ips)) {
		addresses = append(addresses, net.JoinHostPort(ip, port))
	}
	return slices.Compact(append(addresses, e.config.PartnerAddress)), err
}
