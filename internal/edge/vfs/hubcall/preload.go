package hubcall

import (
	"time"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/nodes"
)

// The store keeps recently read records in memory. An operation therefore reads its records once with the mutex
// released, so that a slow disk delays only that operation.

// PreloadName may block.
func (c *Caller) PreloadName(key namespace.Key) error {
	if c.catalog.IsInMemory(key) {
		return nil
	}
	var entry *api.Entry
	changeCount := c.catalog.CountChanges()
	defer func() { c.catalog.KeepInMemory(key, entry, changeCount) }()
	return c.monitor.RunUnlocked(func() error {
		c.PreloadDirectory(key.DirectoryID)
		if entry = c.catalog.Preload(key); namespace.IsDirectory(entry.GetInode()) {
			c.PreloadDirectory(entry.GetInode().GetFileId())
		}
		return nil
	})
}

// PreloadNode is PreloadName for the name of a node, which may be nil.
func (c *Caller) PreloadNode(used *nodes.Node) error {
	if used == nil || used.Link() == nodes.LinkHistoric || c.edits.GetSession(used.Key()) != nil {
		return nil
	}
	return c.PreloadName(used.Key())
}

// LoadNode may block. It is GetNode for the first step of a call.
func (c *Caller) LoadNode(id filesystem.NodeID) (*nodes.Node, error) {
	if err := c.PreloadNode(c.nodes.Find(id)); err != nil {
		return nil, err
	}
	return c.nodes.GetNode(id)
}

// PreloadDirectory runs without the mutex.
func (c *Caller) PreloadDirectory(directoryID string) {
	c.catalog.PreloadDirectory(directoryID)
	c.primaryTerm.Get(nodes.DirectoryTimePrefix + directoryID)
}

// callHub runs without the mutex. It sends one request, and preloads the records that the response will replace.
func (c *Caller) callHub(request *api.HubRequest, timeout time.Duration) (*api.HubResponse, error) {
	response, err := control.Call(c.config.Hub, request, timeout)
	isPreloaded := map[string]bool{} // by directory ID
	for _, entry := range listResponseEntries(response) {
		key := namespace.DecodeKey(entry.GetKey())
		if c.catalog.PreloadEntry(key); !isPreloaded[key.DirectoryID] {
			isPreloaded[key.DirectoryID] = true
			c.PreloadDirectory(key.DirectoryID)
		}
		if prefix := c.preloadedPrefix.Load(); prefix != nil {
			c.primaryTerm.Get(*prefix + key.String())
		}
		if namespace.IsDirectory(entry.GetInode()) {
			c.PreloadDirectory(entry.GetInode().GetFileId())
		}
	}
	return response, err
}

// SetPreloadedPrefix makes each response also preload the records of its names below prefix. nil selects none.
func (c *Caller) SetPreloadedPrefix(prefix *string) { c.preloadedPrefix.Store(prefix) }

func listResponseEntries(response *api.HubResponse) (entries []*api.Entry) {
	entries = append(append(entries, response.GetWatch().GetEntries()...), response.GetCommit().GetEntries()...)
	if entry := response.GetLookup().GetEntry(); entry != nil {
		entries = append(entries, entry)
	}
	for _, grant := range response.GetAcquire().GetGrants() {
		if grant.GetEntry() != nil {
			entries = append(entries, grant.GetEntry())
		}
	}
	for _, changes := range response.GetFollow().GetChanges() {
		entries = append(entries, changes.GetEntries()...)
	}
	for _, page := range response.GetList().GetPages() {
		entries = append(entries, page.GetEntries()...)
	}
	return entries
}
