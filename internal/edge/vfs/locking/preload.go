package locking

import (
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/provenance"
)

// preloadObservedVersions blocks to bring the caller's records of a name into memory, and to drop its ended clients.
func (r *Resolver) preloadObservedVersions(op *call.Operation, directory *nodes.Node, name string) error {
	keys, changeKeys := observed.ListObservationKeys(op.UID, directory, name), []string{observed.FormatDeletedPathKey(directory.JoinPath(name))}
	formerNames := r.observed.FindDocument(keys).GetFormerNames()
	logKey := namespace.GetWriteAheadLogKey(namespace.Key{DirectoryID: directory.Inode().GetFileId(), Name: name})
	var ended []provenance.ClientID
	for _, ancestor := range directory.ListAncestors() {
		changeKeys = append(changeKeys, observed.PrefixMovedDirectory+ancestor.Inode().GetFileId())
	}
	err := r.monitor.RunUnlocked(func() error {
		if op.User != nil {
			for _, key := range changeKeys {
				r.primaryTerm.Get(key)
			}
			r.catalog.Preload(logKey) // for findOutdatedLogID
		}
		keys := r.observed.AddRecordedPaths(keys)
		_, record := r.observed.LoadObservedVersions(keys.FormatKey(0))
		for index := 1; index < len(keys.Prefixes) && record.IsEmpty(); index++ {
			r.primaryTerm.Get(keys.FormatKey(index))
		}
		for index := 0; index < len(formerNames) && record.IsEmpty(); index++ {
			r.observed.LoadFormerObservedVersions(op.UID, formerNames[index])
		}
		if len(record.GetClients()) < observed.MinPrunedClients || r.config.IsClientRunning == nil || record.HasClient(uint64(op.Client)) {
			return nil
		}
		for _, known := range record.GetClients() {
			if !r.config.IsClientRunning(filesystem.ClientID(known.GetClient())) {
				ended = append(ended, known.GetClient())
			}
		}
		return nil
	})
	if err == nil && len(ended) > 0 {
		r.observed.UpdateObservedVersions(op.UID, directory, name, func(record provenance.Record) {
			for _, client := range ended {
				record.DropClient(client)
			}
		})
	}
	return err
}

// PreloadNodeObservedVersions is PreloadNode, and preloadObservedVersions for the name of a file.
func (r *Resolver) PreloadNodeObservedVersions(op *call.Operation, id filesystem.NodeID) error {
	if err := r.hubCalls.PreloadNode(r.nodes.Find(id)); err != nil {
		return err
	}
	if opened := r.nodes.Find(id); opened != nil && opened.Link() != nodes.LinkHistoric && !namespace.IsDirectory(opened.Inode()) {
		return r.preloadObservedVersions(op, opened.Parent(), opened.Key().Name)
	}
	return nil
}
