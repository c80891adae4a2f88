package node

import (
	"hash/crc32"
	"slices"

	"leasefs/api"
	"leasefs/internal/admin/enroll"
	"leasefs/internal/net/transport"
)

// hubDialer opens a filer's connections to the hub, and keeps their addresses current.
type hubDialer struct {
	process             *process
	office              string
	configuredAddresses []string
	hubs                *enroll.Hubs
	path                transport.Path
	conns               []hubConn
}

// dialHub spreads the offices, and one office's connections, over the hub nodes.
func (d *hubDialer) dialHub(purpose string, index int, options transport.DialOptions) *transport.Conn {
	rotation := uint64(crc32.ChecksumIEEE([]byte(d.office))) + uint64(index)
	options.Addresses = rotateAddresses(d.listHubAddresses(d.hubs.List()), rotation)
	options.Peer, options.IsWideArea, options.Path = transport.AnyHub, true, &d.path
	conn := d.process.dial(purpose, options)
	d.conns = append(d.conns, hubConn{conn, rotation})
	return conn
}

type hubConn struct {
	*transport.Conn
	rotation uint64
}

// rotateAddresses also rotates the addresses after the first, so that a failed node's connections spread over all the others.
func rotateAddresses(addresses []string, rotation uint64) []string {
	count := uint64(len(addresses))
	rotated := slices.Concat(addresses[rotation%count:], addresses[:rotation%count])
	secondIndex := 1 + rotation/count%max(1, count-1)
	return slices.Concat(rotated[:1], rotated[secondIndex:], rotated[1:secondIndex])
}

// listHubAddresses adds the addresses of a changed list to the configured ones, which stay because they
// may be the only ones that this office can reach.
func (d *hubDialer) listHubAddresses(list *api.HubList) []string {
	addresses := slices.Clone(d.configuredAddresses)
	for _, name := range listHubNames(list) {
		if address := list.GetAddresses()[name]; !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func (d *hubDialer) followHubs(list *api.HubList) {
	for _, conn := range d.conns {
		conn.SetAddresses(rotateAddresses(d.listHubAddresses(list), conn.rotation))
	}
}
