package wanem

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// MTU is the size of the largest packet in a tunnel.
	MTU = 1500
	// maxPacketsInFlight is half a second of full packets at 1 Gbit/s.
	maxPacketsInFlight = 1 << 16
)

// tunnel carries a link as IP packets through a TUN device, which exists only while the link is open.
//
// Clients dial a loopback address of the link, at the server's port. A host route sends their packets
// to the device, and the tunnel returns each with its source and destination addresses exchanged, which
// leaves the checksums valid. The server thus sees a client at the link's address, and its replies take
// the same path back. Both endpoints run their own congestion control against the link's real queue.
type tunnel struct {
	link   *Link
	device *os.File
	// classify returns the direction of a packet read from the device, and may rewrite it.
	classify func(packet []byte) (direction Direction, ok bool)
	send     [2]func(packet []byte) (int, error)
	// serverAddress is valid if the packets have another address in its place.
	serverAddress netip.Addr
	inFlight      [2]map[time.Duration]chan segment // by detour, so that each is in order of delivery
}

// AttachTunnel switches the link from proxied streams to packets. Open connections are closed.
// From then on, a connection to address at one of serverPorts reaches serverAddress at that port.
// The tunnel closes with the link.
func (l *Link) AttachTunnel(address, serverAddress netip.Addr, serverPorts []uint16) error {
	device, name, err := createDevice()
	if err != nil {
		return err
	}
	// The proxy closes first, while its resets can still reach the clients.
	l.closeProxy()
	l.goroutines.Wait()
	if err := routeThroughDevice(name, address, serverAddress); err != nil {
		device.Close()
		return fmt.Errorf("route %s through %s: %w", address, name, err)
	}
	t := &tunnel{link: l, device: device, serverAddress: serverAddress, send: [2]func([]byte) (int, error){device.Write, device.Write}}
	t.classify = func(packet []byte) (Direction, bool) {
		port, ok := reflectPacket(packet)
		if slices.Contains(serverPorts, port) {
			return Up, ok
		}
		return Down, ok
	}
	t.start(func() {})
	return nil
}

// start carries packets until the link closes, and then calls cleanUp.
func (t *tunnel) start(cleanUp func()) {
	var goroutines sync.WaitGroup
	for direction := range t.inFlight {
		t.inFlight[direction] = map[time.Duration]chan segment{}
		for _, detour := range append(slices.Collect(maps.Values(t.link.detours)), 0) {
			if t.inFlight[direction][detour] == nil {
				packets := make(chan segment, maxPacketsInFlight)
				t.inFlight[direction][detour] = packets
				goroutines.Go(func() { t.deliverPackets(Direction(direction), packets) })
			}
		}
	}
	goroutines.Go(t.readPackets)
	t.link.goroutines.Go(func() {
		<-t.link.ctx.Done()
		t.device.Close()
		goroutines.Wait()
		cleanUp()
	})
}

func createDevice() (device *os.File, name string, err error) {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, "", fmt.Errorf("open /dev/net/tun (packet loss needs root): %w", err)
	}
	request, err := unix.NewIfreq("leasefs%d")
	if err == nil {
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		err = unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
	}
	if err != nil {
		return nil, "", errors.Join(fmt.Errorf("create a TUN device (packet loss needs root): %w", err), unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), "/dev/net/tun"), request.Name(), nil
}

func enableDevice(name string) (netlink.Link, error) {
	device, err := netlink.LinkByName(name)
	if err != nil {
		return nil, err
	}
	return device, errors.Join(netlink.LinkSetMTU(device, MTU), netlink.LinkSetTxQLen(device, 10_000), netlink.LinkSetUp(device))
}

func routeThroughDevice(name string, address, serverAddress netip.Addr) error {
	device, err := enableDevice(name)
	if err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile("/proc/sys/net/ipv4/conf/"+name+"/route_localnet", []byte("1"), 0),
		// Only a route in the local table is more specific than the one for 127.0.0.0/8.
		netlink.RouteAdd(&netlink.Route{
			LinkIndex: device.Attrs().Index,
			Table:     unix.RT_TABLE_LOCAL,
			Scope:     netlink.SCOPE_LINK,
			Dst:       &net.IPNet{IP: address.AsSlice(), Mask: net.CIDRMask(32, 32)},
			Src:       serverAddress.AsSlice(),
		}),
	)
}

// protocols are those that a tunnel carries. Their headers start with the two ports.
var protocols = []byte{unix.IPPROTO_TCP, unix.IPPROTO_UDP}

func hasPorts(packet []byte) bool {
	return len(packet) >= 20 && packet[0]>>4 == 4 && slices.Contains(protocols, packet[9])
}

// reflectPacket exchanges the addresses of an IPv4 TCP or UDP packet and returns its destination port.
func reflectPacket(packet []byte) (destinationPort uint16, ok bool) {
	if !hasPorts(packet) {
		return 0, false
	}
	headerSize := int(packet[0]&0x0f) * 4
	if len(packet) < headerSize+4 {
		return 0, false
	}
	source, destination := (*[4]byte)(packet[12:]), (*[4]byte)(packet[16:])
	*source, *destination = *destination, *source
	return binary.BigEndian.Uint16(packet[headerSize+2:]), true
}

func (t *tunnel) readPackets() {
	buffer := make([]byte, MTU)
	for {
		size, err := t.device.Read(buffer)
		if err != nil {
			return
		}
		direction, ok := t.classify(buffer[:size])
		if !ok {
			continue
		}
		conditions := t.link.Conditions()
		if conditions.IsCut[direction] || rand.Float64() < conditions.Loss {
			continue
		}
		departureTime, ok := t.link.queues[direction].reserve(conditions, size, QueueDelay)
		if !ok {
			continue
		}
		detour := t.findDetour(buffer[:size], direction)
		select {
		case t.inFlight[direction][detour] <- segment{append([]byte(nil), buffer[:size]...), departureTime.Add((conditions.RTT + detour) / 2)}:
		default:
		}
	}
}

// findDetour returns the detour to the server of an IPv4 TCP or UDP packet.
func (t *tunnel) findDetour(packet []byte, direction Direction) time.Duration {
	addressOffset, portOffset := 12, int(packet[0]&0x0f)*4
	if direction == Up {
		addressOffset, portOffset = addressOffset+4, portOffset+2
	}
	if len(t.link.detours) == 0 || len(packet) < portOffset+2 {
		return 0
	}
	address := cmp.Or(t.serverAddress, netip.AddrFrom4([4]byte(packet[addressOffset:])))
	return t.link.detours[netip.AddrPortFrom(address, binary.BigEndian.Uint16(packet[portOffset:]))]
}

func (t *tunnel) deliverPackets(direction Direction, packets <-chan segment) {
	for {
		select {
		case packet := <-packets:
			if !sleepUntil(t.link.ctx, packet.deliveryTime) {
				return
			}
			if t.link.Conditions().IsCut[direction] {
				continue
			}
			// A packet that the kernel refuses is one more lost packet.
			size, _ := t.send[direction](packet.data)
			t.link.queues[direction].deliveredBytes.Add(uint64(max(size, 0)))
		case <-t.link.ctx.Done():
			return
		}
	}
}
