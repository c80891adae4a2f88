package devcluster

import (
	"errors"
	"net/netip"
	"strconv"
	"time"

	"leasefs/internal/dev/wanem"
)

// RegionCount regions hold the hub nodes. Hub node N is in region N modulo RegionCount, and office N reaches the other
// regions through that one.
const RegionCount = 3

// ComputeRegionRTT returns the round trip between two regions, for the value of --hub-rtt.
func (r RTTRange) ComputeRegionRTT(region, otherRegion int) time.Duration {
	if region == otherRegion {
		return 0
	}
	return r.interpolate(computeLinkIndex(region, otherRegion), RegionCount)
}

func computeLinkIndex(region, otherRegion int) int { return region + otherRegion - 1 }

// formatRegion returns the region setting of a hub node.
func (c *Cluster) formatRegion(hubIndex int) string {
	if c.options.HubRTT.Max == 0 {
		return ""
	}
	return "region" + strconv.Itoa(hubIndex%RegionCount)
}

// computeDetours returns how much farther than its own region each hub node is from an office.
func (c *Cluster) computeDetours(officeIndex int) map[netip.AddrPort]time.Duration {
	detours := map[netip.AddrPort]time.Duration{}
	for hubIndex := range c.options.HubCount {
		if detour := c.options.HubRTT.ComputeRegionRTT(officeIndex%RegionCount, hubIndex%RegionCount); detour > 0 {
			detours[c.getHubAddress(hubIndex)] = detour
		}
	}
	return detours
}

// connectRegions starts the links between the regions, unless the hub nodes have no delay between them.
func (c *Cluster) connectRegions() error {
	if c.options.HubRTT.Max == 0 {
		return nil
	}
	var errs []error
	for linkIndex := range RegionCount {
		link := wanem.NewLink(wanem.Conditions{RTT: c.options.HubRTT.interpolate(linkIndex, RegionCount)})
		c.regionLinks = append(c.regionLinks, link)
		for hubIndex := range c.options.HubCount {
			errs = append(errs, link.Forward(c.addresses.getRegionAddress(linkIndex, hubIndex), c.getHubAddress(hubIndex)))
		}
	}
	return errors.Join(errs...)
}

// getPeerAddress returns the address at which the hub node with callerIndex dials the one with hubIndex.
func (c *Cluster) getPeerAddress(callerIndex, hubIndex int) netip.AddrPort {
	if callerRegion, region := callerIndex%RegionCount, hubIndex%RegionCount; c.regionLinks != nil && callerRegion != region {
		return c.addresses.getRegionAddress(computeLinkIndex(callerRegion, region), hubIndex)
	}
	return c.getHubAddress(hubIndex)
}

func (b *addressBlock) getRegionAddress(linkIndex, hubIndex int) netip.AddrPort {
	return b.getAddress(2+linkIndex, hubIndex)
}
