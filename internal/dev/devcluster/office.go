package devcluster

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"leasefs/internal/admin"
	"leasefs/internal/dev/wanem"
	"leasefs/internal/edge/replica"
	"leasefs/internal/net/pki"
	"leasefs/internal/node/config"
)

// office is a pair of filers with its links.
type office struct {
	cluster  *Cluster
	name     string
	index    int
	machines [2]*node
	wan      *wanem.Link
	lan      *wanem.Link
	// smb stands in for the virtual IP address: it leads from smbPort to the serving machine.
	smb          *wanem.Link
	smbPort      uint16
	primaryIndex atomic.Int32 // of the machine that serves, or served last

	// Cluster.mutex guards the fields below.
	isServing   bool
	usesPackets bool
	// isBypassed is set while the filers reach a remote hub directly, which lasts from `up --packets --rtt 0` until the link changes.
	isBypassed bool
}

func (c *Cluster) addOffice(index int) error {
	o := &office{
		cluster: c, name: FormatOfficeName(index), index: index,
		wan: wanem.NewLink(wanem.Conditions{
			RTT:           c.options.RTT.interpolate(index, c.options.OfficeCount),
			BitsPerSecond: int64(c.options.LinkRate),
			Loss:          c.options.Loss,
		}),
		lan: wanem.NewLink(wanem.Conditions{}),
		smb: wanem.NewLink(wanem.Conditions{}),
	}
	c.offices = append(c.offices, o)
	o.wan.SetDetours(c.computeDetours(index))
	var errs []error
	for machineIndex, suffix := range filerSuffixes {
		machine := c.addNode(o.name+suffix, pki.RoleEdge)
		machine.office, machine.mountPoint = o, c.layout.join("mounts", machine.name)
		o.machines[machineIndex] = machine
		errs = append(errs, o.lan.Forward(o.getAddress(offsetLAN+machineIndex, 0), o.getAddress(offsetMachine+machineIndex, 0)))
	}
	for hubIndex := range c.options.HubCount {
		errs = append(errs, o.wan.Forward(o.getAddress(offsetWAN, hubIndex), c.getHubAddress(hubIndex)))
	}
	if c.options.UsePackets || c.options.Loss > 0 {
		if c.options.Placement != nil {
			errs = append(errs, o.useRemotePackets())
		} else {
			errs = append(errs, o.usePacketsLocked())
		}
	}
	if c.options.SMB {
		address, err := o.smb.ForwardToCurrent(netip.MustParseAddrPort("127.0.0.1:0"), func() netip.AddrPort {
			return o.getSMBAddress(int(o.primaryIndex.Load()))
		})
		o.smbPort, errs = address.Port(), append(errs, err)
	}
	if err := errors.Join(append(errs, o.setSymlink(c.layout.unavailablePath()))...); err != nil {
		return fmt.Errorf("set up %s: %w", o.name, err)
	}
	return nil
}

func (o *office) getAddress(offset, portIndex int) netip.AddrPort {
	return o.cluster.addresses.getOfficeAddress(o.index, offset, portIndex)
}

func (o *office) getSMBAddress(machineIndex int) netip.AddrPort {
	return o.getAddress(offsetMachine+machineIndex, 1)
}

func (o *office) getConsoleAddress(machineIndex int) netip.AddrPort {
	return o.getAddress(offsetMachine+machineIndex, 2)
}

func (o *office) getPath() string { return o.cluster.layout.join("offices", o.name) }

func (o *office) getPrimary() *node { return o.machines[o.primaryIndex.Load()] }

func (o *office) getStandby() *node { return o.machines[1-o.primaryIndex.Load()] }

func (o *office) isCut() bool { return o.wan.Conditions().IsCut != [2]bool{} }

func (o *office) usePacketsLocked() error {
	if o.usesPackets {
		return nil
	}
	if o.cluster.options.Placement != nil {
		return errors.New("a cluster on several machines has packet loss only after 'up --packets' or 'up --loss'")
	}
	var ports []uint16
	for hubIndex := range o.cluster.options.HubCount {
		ports = append(ports, o.cluster.addresses.getHubAddress(hubIndex).Port())
	}
	err := o.wan.AttachTunnel(o.getAddress(offsetWAN, 0).Addr(), o.cluster.addresses.getHubAddress(0).Addr(), ports)
	o.usesPackets = err == nil
	return err
}

func (o *office) useRemotePackets() error {
	p := o.cluster.options.Placement
	if machine := p.Machines[p.MachineIndex]; machine.CountFilers(o.index) != len(machine.Nodes) || machine.Address.Addr().IsLoopback() {
		return fmt.Errorf("packet emulation needs a separate machine for each office, but %s has the roles %v", machine.Address, machine.Nodes)
	}
	if o.usesPackets, o.isBypassed = true, true; o.wan.Conditions().RTT == 0 {
		return nil
	}
	return o.setWANConditions(o.wan.Conditions())
}

func (o *office) setWANConditions(conditions wanem.Conditions) error {
	if o.wan.SetConditions(conditions); !o.isBypassed {
		return nil
	}
	var servers []netip.AddrPort
	for hubIndex := range o.cluster.options.Placement.HubCount {
		servers = append(servers, o.cluster.getHubAddress(hubIndex))
	}
	err := o.wan.AttachRemoteTunnel(servers)
	o.isBypassed = err != nil
	return err
}

// getHubAddress returns the address at which the office's filers dial a hub node.
func (o *office) getHubAddress(hubIndex int) netip.AddrPort {
	if o.cluster.options.Placement != nil && o.usesPackets {
		return o.cluster.getHubAddress(hubIndex)
	}
	return o.getAddress(offsetWAN, hubIndex)
}

// getFilerAddresses returns where a filer listens, and where its partner dials it.
func (o *office) getFilerAddresses(machineIndex int) (listenAddress, dialAddress netip.AddrPort) {
	if o.isSplit() {
		address := o.cluster.options.Placement.getNodeAddress(o.machines[machineIndex].name)
		return address, address
	}
	return o.getAddress(offsetMachine+machineIndex, 0), o.getAddress(offsetLAN+machineIndex, 0)
}

// isSplit reports whether one of the filers runs on another machine.
func (o *office) isSplit() bool { return o.machines[0].isRemote || o.machines[1].isRemote }

// isServedRemotelyLocked reports whether this machine has only the office's standby.
func (o *office) isServedRemotelyLocked() bool {
	return o.isSplit() && slices.ContainsFunc(o.machines[:], func(machine *node) bool {
		report := machine.getFreshReportLocked()
		return report != nil && report.Edge != nil && report.Edge.PairRole == admin.PairRoleStandby
	})
}

// setSymlink replaces the office's symlink atomically.
func (o *office) setSymlink(target string) error {
	relativeTarget, err := filepath.Rel(filepath.Dir(o.getPath()), target)
	if err != nil {
		return err
	}
	temporaryPath := o.cluster.layout.join("run", o.name+".link")
	_ = os.Remove(temporaryPath) // left by a killed supervisor
	if err := os.Symlink(relativeTarget, temporaryPath); err != nil {
		return err
	}
	return os.Rename(temporaryPath, o.getPath())
}

func (o *office) markChangedLocked() {
	for _, machine := range o.machines {
		machine.markChangedLocked()
	}
}

// getServingReportLocked returns the report of a filer that has a mount, or nil.
func (n *node) getServingReportLocked() *admin.EdgeStatus {
	if n.report == nil || n.report.Edge == nil || !n.report.Edge.IsMounted {
		return nil
	}
	return n.report.Edge
}

// choosePrimaryLocked points the office's path at the machine that serves. Both have a mount while a
// deposed primary has not noticed, or while each is alone; then a quorum wins, and then the newer epoch.
func (o *office) choosePrimaryLocked() {
	current, other := o.getPrimary().getServingReportLocked(), o.getStandby().getServingReportLocked()
	alone := replica.ModeAlone.String()
	isFailover := other != nil && (current == nil || other.Mode != alone && (current.Mode == alone || other.Epoch > current.Epoch))
	isServing := current != nil || other != nil
	if !isFailover && isServing == o.isServing {
		return
	}
	if isFailover {
		o.primaryIndex.Store(1 - o.primaryIndex.Load())
		o.smb.CloseConnections()
	}
	o.isServing = isServing
	target := o.cluster.layout.unavailablePath()
	if isServing {
		target = o.getPrimary().mountPoint
	}
	if err := o.setSymlink(target); err != nil {
		slog.Error("update the office's symlink", "office", o.name, "error", err)
	}
	slog.Info("office changed", "office", o.name, "serving", isServing, "primary", o.getPrimary().name)
}

func (o *office) isPairedLocked() bool {
	if o.isServedRemotelyLocked() {
		return true
	}
	report := o.getPrimary().getServingReportLocked()
	return report != nil && report.Mode == replica.ModePaired.String() &&
		o.getPrimary().getFreshReportLocked() != nil && (o.getStandby().isRemote || o.getStandby().isReadyLocked())
}

// hasRecoveredLocked reports whether the office has recovered as far as the remaining faults allow.
func (o *office) hasRecoveredLocked() bool {
	runningCount := 0
	for _, machine := range o.machines {
		if machine.state == NodeRunning {
			runningCount++
			if machine.getFreshReportLocked() == nil {
				return false
			}
		}
	}
	canPair := runningCount == 2 && o.lan.Conditions().IsCut == [2]bool{}
	canConnect := runningCount > 0 && !o.isCut() && o.cluster.hasHubQuorumLocked()
	if canPair && !o.isPairedLocked() {
		return false
	}
	return !canConnect || o.isServedRemotelyLocked() || o.isServing && o.getPrimary().isReadyLocked()
}

// Cut selects what a cut affects.
type Cut string

// The kinds of cut.
const (
	CutWAN  Cut = "wan"
	CutUp   Cut = "up"   // only from the office to the hub
	CutDown Cut = "down" // only from the hub to the office
	CutLAN  Cut = "lan"  // between the two filers
	CutAll  Cut = "all"
)

func (o *office) setCutLocked(cut Cut, isCut bool) error {
	wan, lan := o.wan.Conditions(), o.lan.Conditions()
	switch cut {
	case CutWAN:
		wan.IsCut = [2]bool{isCut, isCut}
	case CutUp:
		wan.IsCut[wanem.Up] = isCut
	case CutDown:
		wan.IsCut[wanem.Down] = isCut
	case CutLAN:
		lan.IsCut = [2]bool{isCut, isCut}
	case CutAll:
		wan.IsCut = [2]bool{isCut, isCut}
		lan.IsCut = wan.IsCut
	default:
		return fmt.Errorf("cut %q is none of wan, up, down, lan and all", cut)
	}
	if o.isSplit() && lan.IsCut != [2]bool{} {
		return fmt.Errorf("the filers of %s are on two machines, so their LAN is not emulated", o.name)
	}
	o.lan.SetConditions(lan)
	defer o.markChangedLocked()
	return o.setWANConditions(wan)
}

// LinkChange holds the conditions to change.
type LinkChange struct {
	RTT          *time.Duration
	Rate         *config.Rate
	Loss         *float64
	OtherTraffic *config.Rate
}

func (o *office) changeLinkLocked(change LinkChange) error {
	conditions := o.wan.Conditions()
	if change.RTT != nil {
		conditions.RTT = *change.RTT
	}
	if change.Rate != nil {
		if err := checkLinkRate(*change.Rate); err != nil {
			return err
		}
		conditions.BitsPerSecond = int64(*change.Rate)
	}
	if change.OtherTraffic != nil {
		conditions.OtherBitsPerSecond = int64(min(*change.OtherTraffic, math.MaxInt64))
	}
	if change.Loss != nil {
		conditions.Loss = *change.Loss
	}
	if err := conditions.Validate(); err != nil {
		return err
	}
	if conditions.Loss > 0 {
		if err := o.usePacketsLocked(); err != nil {
			return err
		}
	}
	defer o.markChangedLocked()
	return o.setWANConditions(conditions)
}
