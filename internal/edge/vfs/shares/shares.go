// Package shares applies the firm's shares to an office: their directories keep their paths, and the office neither opens
// nor fetches the files of a share that excludes it.
//
// Invariant: in an office that no share excludes, no check walks a path or asks the hub.
package shares

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sharerules"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/vfs/hubcall"
)

const (
	// verdictLifetime bounds how long the office prefetches in a directory that has been moved into an excluded one.
	verdictLifetime = 10 * time.Minute
	maxVerdicts     = 1 << 16
)

// Table has the directories of the shares.
type Table struct {
	config   *host.Config
	monitor  *monitor.Monitor
	nodes    *nodes.Table
	hub      *hubsession.Sessions
	hubCalls *hubcall.Caller

	fixedNames    map[string]string // a share's name, by the IDs of the directories on its path
	excludedNames map[string]string // by the ID of the share's own directory
	verdicts      map[string]bool   // by directory ID: whether the hub has found it at or beneath an excluded one
	verdictsTime  time.Duration
}

// New returns a Table with the shares of config.
func New(config *host.Config, monitor *monitor.Monitor, nodes *nodes.Table, hub *hubsession.Sessions, hubCalls *hubcall.Caller) *Table {
	table := &Table{config: config, monitor: monitor, nodes: nodes, hub: hub, hubCalls: hubCalls}
	table.SetShares(config.Shares)
	return table
}

// SetShares reports whether the excluded directories have changed.
func (t *Table) SetShares(shares []*api.Share) (hasChanged bool) {
	fixedNames, excludedNames := map[string]string{}, map[string]string{}
	for _, share := range shares {
		for index, directoryID := range share.DirectoryIds {
			if fixedNames[directoryID] = share.Name; index == len(share.DirectoryIds)-1 && !sharerules.AdmitsOffice(share, t.config.Office) {
				excludedNames[directoryID] = share.Name
			}
		}
	}
	if hasChanged = !maps.Equal(excludedNames, t.excludedNames); hasChanged {
		t.verdicts = nil
	}
	t.fixedNames, t.excludedNames = fixedNames, excludedNames
	return hasChanged
}

// CheckRemoval refuses to move, replace or remove a directory on the path of a share. inode may be nil.
func (t *Table) CheckRemoval(inode *api.Inode) error {
	if name, isFixed := t.fixedNames[inode.GetFileId()]; isFixed {
		return fmt.Errorf("%w: %q is on the path of the share %q", filesystem.ErrPermission, inode.GetName(), name)
	}
	return nil
}

// HasExclusions reports whether any share excludes the office.
func (t *Table) HasExclusions() bool { return len(t.excludedNames) > 0 }

// CheckDirectory refuses the own directory of a share that excludes the office.
func (t *Table) CheckDirectory(directoryID string) error {
	if name, isExcluded := t.excludedNames[directoryID]; isExcluded {
		return fmt.Errorf("%w: the share %q excludes the office %q", filesystem.ErrPermission, name, t.config.Office)
	}
	return nil
}

// LimitVersion adds an exclusion to limits if one of the directories above their version or its document is excluded.
func (t *Table) LimitVersion(limits *api.VersionLimits) {
	for _, key := range limits.GetPresentKeys() {
		if name, isExcluded := t.excludedNames[key.GetDirectoryId()]; isExcluded {
			access.AddExclusion(limits, name)
			return
		}
	}
}

// CheckAccess refuses a directory that is at or beneath an excluded one, by the parents of its node.
func (t *Table) CheckAccess(id filesystem.NodeID) error {
	if !t.HasExclusions() {
		return nil
	}
	for _, ancestor := range t.nodes.Find(id).ListAncestors() {
		if err := t.CheckDirectory(ancestor.Inode().GetFileId()); err != nil {
			return err
		}
	}
	return nil
}

// IsExcludedRoot reports whether a share that excludes the office has exactly this directory.
func (t *Table) IsExcludedRoot(directoryID string) bool { return t.excludedNames[directoryID] != "" }

// FindVerdict is IsExcluded as far as the office knows it without the hub.
func (t *Table) FindVerdict(directoryID string) (isExcluded, isKnown bool) {
	if len(t.excludedNames) == 0 || directoryID == namespace.RootID || t.IsExcludedRoot(directoryID) {
		return t.IsExcludedRoot(directoryID), true
	} else if directory := t.nodes.GetDirectoryByID(directoryID); directory != nil && directory.Link() == nodes.LinkCurrent {
		return t.CheckAccess(directory.ID()) != nil, true
	}
	isExcluded, isKnown = t.verdicts[directoryID]
	return isExcluded, isKnown && t.monitor.Now()-t.verdictsTime < verdictLifetime
}

// IsExcluded may block. It reports whether a directory is at or beneath an excluded one, and true with an error.
func (t *Table) IsExcluded(directoryID string) (bool, error) {
	if isExcluded, isKnown := t.FindVerdict(directoryID); isKnown {
		return isExcluded, nil
	}
	request := &api.InspectRequest{Body: &api.InspectRequest_LocateDirectoryId{LocateDirectoryId: directoryID}}
	response, err := t.hubCalls.CallOnce(t.hub.GetShard(directoryID), &api.HubRequest{Body: &api.HubRequest_Inspect{Inspect: request}}, hubcall.CallTimeout)
	if err != nil {
		return true, err
	}
	if t.verdicts == nil || len(t.verdicts) >= maxVerdicts || t.monitor.Now()-t.verdictsTime >= verdictLifetime {
		t.verdicts, t.verdictsTime = map[string]bool{}, t.monitor.Now()
	}
	t.verdicts[directoryID] = slices.ContainsFunc(response.GetInspect().GetAncestors(), func(ancestor *api.Ancestor) bool {
		return t.IsExcludedRoot(ancestor.DirectoryId)
	})
	return t.verdicts[directoryID], nil
}
