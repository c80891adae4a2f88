package handoff

import (
	"maps"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/vfs/acquire"
)

// An office takes a lease back from one that has only viewed the file, so that it can still edit the file in an outage.

const (
	// maxFormerLeases bounds Server.handedOver.
	maxFormerLeases     = 1 << 14
	takeBackBatchLength = 256
)

// formerLease is the state of a lease when it was handed over.
type formerLease struct {
	contentID string
	isShared  bool
	useTime   time.Duration
}

// noteHandOver precedes the release of held to another office.
func (s *Server) noteHandOver(held *leaseclient.Lease) {
	if !held.IsTransient {
		s.handedOver.Add(held.Key, formerLease{nodes.GetContentID(s.tree.GetLiveInode(held.Key)), held.IsShared, held.UseTime})
	}
}

// takeLeasesBack asks for those of keys that the office has handed over, with one request for each directory.
func (s *Server) takeLeasesBack(keys []*api.Key) {
	formers, names := map[namespace.Key]formerLease{}, map[string][]string{}
	for _, encoded := range keys {
		key := namespace.DecodeKey(encoded)
		if former, isKnown := s.handedOver.Peek(key); s.handedOver.Remove(key) && isKnown && s.leaseTable.Get(key) == nil {
			formers[key], names[key.DirectoryID] = former, append(names[key.DirectoryID], key.Name)
		}
	}
	for _, directoryID := range slices.Sorted(maps.Keys(names)) {
		s.monitor.Spawn(func() {
			for batch := range slices.Chunk(names[directoryID], takeBackBatchLength) {
				for _, key := range s.acquirer.AcquireBatch(acquire.Batch{DirectoryID: directoryID, Names: batch, IncludesCompanions: true}) {
					s.restoreLease(key, formers[key])
				}
			}
		})
	}
}

// restoreLease makes the lease on key return to the hub when it would have without the view, unless a call needs it.
func (s *Server) restoreLease(key namespace.Key, former formerLease) {
	held := s.leaseTable.Get(key)
	if held == nil || s.edits.GetSession(key) != nil || s.log.GetLast(key) != nil || s.acquirer.IsAcquiring(key) {
		return
	}
	held.IsShared, held.UseTime = former.isShared, former.useTime
	held.IsTransient = nodes.GetContentID(s.tree.GetLiveInode(key)) != former.contentID // another office's edit has overtaken the request
	s.leaseTable.AddNameLease(held)
	s.monitor.WorkDue().Broadcast()
}
