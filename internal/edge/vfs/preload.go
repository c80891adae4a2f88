package vfs

import (
	"time"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// The store keeps recently read records in memory. An operation therefore reads its records once with the mutex
// released, so that a slow disk delays only that operation.

// preloadName may block.
func (fs *FileSystem) preloadName(key namespace.Key) error {
	if fs.catalog.IsInMemory(key) {
		return nil
	}
	var entry *api.Entry
	changeCount := fs.catalog.CountChanges()
	defer func() { fs.catalog.KeepInMemory(key, entry, changeCount) }()
	return fs.runUnlocked(func() error {
		fs.preloadDirectory(key.DirectoryID)
		if entry = fs.catalog.Preload(key); isDirectory(entry.GetInode()) {
			fs.preloadDirectory(entry.GetInode().GetFileId())
		}
		return nil
	})
}

// preloadNode is preloadName for the name of a node, which may be nil.
func (fs *FileSystem) preloadNode(used *node) error {
	if used == nil || used.link == linkHistoric || fs.getSession(used.key) != nil {
		return nil
	}
	return fs.preloadName(used.key)
}

// loadNode may block. It is getNode for the first step of a call.
func (fs *FileSystem) loadNode(id filesystem.NodeID) (*node, error) {
	if err := fs.preloadNode(fs.nodes[id]); err != nil {
		return nil, err
	}
	return fs.getNode(id)
}

// preloadDirectory runs without the mutex.
func (fs *FileSystem) preloadDirectory(directoryID string) {
	fs.catalog.PreloadDirectory(directoryID)
	fs.primaryTerm.Get(directoryTimePrefix + directoryID)
}

// callHub runs without the mutex. It sends one request, and preloads the records that the response will replace.
func (fs *FileSystem) callHub(request *api.HubRequest, timeout time.Duration) (*api.HubResponse, error) {
	response, err := control.Call(fs.config.Hub, request, timeout)
	previousDirectoryID := ""
	for _, entry := range listResponseEntries(response) {
		key := namespace.DecodeKey(entry.GetKey())
		if fs.catalog.Preload(key); key.DirectoryID != previousDirectoryID {
			fs.preloadDirectory(key.DirectoryID)
		}
		if fs.cachePins.hasDirectories.Load() {
			fs.primaryTerm.Get(formatPinnedFileKey(key))
		}
		if previousDirectoryID = key.DirectoryID; isDirectory(entry.GetInode()) {
			fs.preloadDirectory(entry.GetInode().GetFileId())
		}
	}
	return response, err
}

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
