package wanem

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// remoteTunnelID is the routing table, the rule priority and the filter priority of a remote tunnel.
const remoteTunnelID = 7446

// AttachRemoteTunnel carries the TCP and UDP packets between this machine and servers on other machines through
// the link. A machine can have one such tunnel, which closes with the link. Open connections to the servers are reset.
//
// Routing rules send outgoing packets to the TUN device, and they leave through a raw socket, which the
// rules do not match. Ingress filters redirect incoming packets to the device, and they return through it.
func (l *Link) AttachRemoteTunnel(servers []netip.AddrPort) error {
	routes, err := netlink.RouteGet(servers[0].Addr().AsSlice())
	if err != nil {
		return fmt.Errorf("find the route to %s: %w", servers[0].Addr(), err)
	}
	device, name, err := createDevice()
	if err != nil {
		return err
	}
	rawSocket, err := unix.Socket(unix.AF_INET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
	if err != nil {
		return errors.Join(fmt.Errorf("open a raw socket: %w", err), device.Close())
	}
	route := routes[0]
	removeDiversion(route) // left by a process that was killed
	if err = divertThroughDevice(name, route, servers); err == nil {
		err = resetConnections(servers)
	}
	if err != nil {
		removeDiversion(route)
		return errors.Join(fmt.Errorf("divert the packets of %v through %s: %w", servers, name, err), device.Close(), unix.Close(rawSocket))
	}
	t := &tunnel{link: l, device: device}
	t.classify = func(packet []byte) (Direction, bool) {
		if !hasPorts(packet) {
			return 0, false
		}
		if route.Src.Equal(packet[12:16]) {
			return Up, true
		}
		return Down, true
	}
	t.send[Down] = device.Write
	t.send[Up] = func(packet []byte) (int, error) {
		return len(packet), unix.Sendto(rawSocket, packet, 0, &unix.SockaddrInet4{Addr: [4]byte(packet[16:20])})
	}
	t.start(func() {
		removeDiversion(route)
		unix.Close(rawSocket)
	})
	return nil
}

// resetConnections ends the connections to servers, whose segment size and round-trip estimate are those of another path.
func resetConnections(servers []netip.AddrPort) error {
	sockets, err := netlink.SocketDiagTCP(unix.AF_INET)
	for _, socket := range sockets {
		local := &net.TCPAddr{IP: socket.ID.Source.To4(), Port: int(socket.ID.SourcePort)}
		remote := &net.TCPAddr{IP: socket.ID.Destination.To4(), Port: int(socket.ID.DestinationPort)}
		if socket.State == netlink.TCP_ESTABLISHED && slices.Contains(servers, remote.AddrPort()) {
			if resetErr := netlink.SocketDestroy(local, remote); !errors.Is(resetErr, unix.ENOENT) {
				err = errors.Join(err, resetErr)
			}
		}
	}
	return err
}

func describeIngressFilter(route netlink.Route) netlink.FilterAttrs {
	return netlink.FilterAttrs{LinkIndex: route.LinkIndex, Parent: netlink.HANDLE_MIN_INGRESS, Priority: remoteTunnelID, Protocol: unix.ETH_P_IP}
}

func newRoutingRule() *netlink.Rule {
	rule := netlink.NewRule()
	rule.Family, rule.Table, rule.Priority = netlink.FAMILY_V4, remoteTunnelID, remoteTunnelID
	return rule
}

// divertThroughDevice installs the rules and filters. route is the machine's own route to servers.
func divertThroughDevice(name string, route netlink.Route, servers []netip.AddrPort) error {
	device, err := enableDevice(name)
	if err != nil {
		return err
	}
	err = netlink.QdiscAdd(&netlink.Clsact{QdiscAttrs: netlink.QdiscAttrs{
		LinkIndex: route.LinkIndex, Handle: netlink.MakeHandle(0xffff, 0), Parent: netlink.HANDLE_CLSACT,
	}})
	if err != nil && !errors.Is(err, os.ErrExist) {
		return fmt.Errorf("add the clsact queueing discipline: %w", err)
	}
	errs := []error{
		// Loose reverse-path filtering admits the servers' packets, but only on a device with an address.
		os.WriteFile("/proc/sys/net/ipv4/conf/"+name+"/rp_filter", []byte("2"), 0),
		netlink.AddrAdd(device, &netlink.Addr{IPNet: netlink.NewIPNet(route.Src)}),
	}
	for _, server := range servers {
		host := netlink.NewIPNet(net.IP(server.Addr().AsSlice()))
		errs = append(errs, netlink.RouteReplace(&netlink.Route{LinkIndex: device.Attrs().Index, Table: remoteTunnelID, Scope: netlink.SCOPE_LINK, Dst: host, Src: route.Src}))
		for _, protocol := range protocols {
			rule := newRoutingRule()
			rule.Dst, rule.IPProto, rule.Dport = host, int(protocol), netlink.NewRulePortRange(server.Port(), server.Port())
			errs = append(errs, netlink.RuleAdd(rule), netlink.FilterAdd(&netlink.U32{
				FilterAttrs: describeIngressFilter(route),
				Sel: &netlink.TcU32Sel{Flags: netlink.TC_U32_TERMINAL, Keys: []netlink.TcU32Key{
					{Off: 8, Mask: 0x00ff0000, Val: uint32(protocol) << 16},
					{Off: 12, Mask: 0xffffffff, Val: binary.BigEndian.Uint32(server.Addr().AsSlice())},
					{Off: 20, Mask: 0xffff0000, Val: uint32(server.Port()) << 16},
				}},
				Actions: []netlink.Action{netlink.NewMirredAction(device.Attrs().Index)},
			}))
		}
	}
	return errors.Join(errs...)
}

func removeDiversion(route netlink.Route) {
	_ = netlink.FilterDel(&netlink.U32{FilterAttrs: describeIngressFilter(route)}) // fails if there is none
	for err := error(nil); err == nil; {
		err = netlink.RuleDel(newRoutingRule())
	}
}
