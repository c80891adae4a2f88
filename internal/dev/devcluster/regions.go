package devcluster

import (
	"errors"
	"net/netip"

	"leasefs/internal/dev/wanem"
)

// Hub node N is in region N modulo regionCount. The regions A and B share the link with index A+B-1.
const regionCount = 3

// connectRegions starts the links between the regions, unless the hub nodes have no delay between them.
func (c *Cluster) connectRegions() error {
	if c.options.HubRTT.Max == 0 {
		return nil
	}
	var errs []error
	for linkIndex := range regionCount {
		link := wanem.NewLink(wanem.Conditions{RTT: c.options.HubRTT.interpolate(linkIndex, regionCount)})
		c.regionLinks = append(c.regionLinks, link)
		for hubIndex := range c.options.HubCount {
			errs = append(errs, link.Forward(c.addresses.getRegionAddress(linkIndex, hubIndex), c.getHubAddress(hubIndex)))
		}
	}
	return errors.Join(errs...)
}

// getPeerAddress returns the address at which the hub node with callerIndex dials the one with hubIndex.
func (c *Cluster) getPeerAddress(callerIndex, hubIndex int) netip.AddrPort {
	if callerRegion, region := callerIndex%regionCount, hubIndex%regionCount; c.regionLinks != nil && callerRegion != region {
		return c.addresses.getRegionAddress(callerRegion+region-1, hubIndex)
	}
	return c.getHubAddress(hubIndex)
}

func (b *addressBlock) getRegionAddress(linkIndex, hubIndex int) netip.AddrPort {
	return b.getAddress(2+linkIndex, hubIndex)
}
