package handoff

import (
	"time"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/nodes"
)

// An office takes a lease back from one that has only viewed the file, so that it can still edit the file in an outage.

// maxFormerLeases bounds Server.handedOver.
const maxFormerLeases = 1 << 14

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

// takeLeaseBack blocks. The lease then returns to the hub when it would have without the view.
func (s *Server) takeLeaseBack(key namespace.Key) {
	former, isKnown := s.handedOver.Peek(key)
	if s.handedOver.Remove(key); !isKnown || !s.acquirer.AcquireAgain(key) || s.hubCalls.PreloadName(key) != nil {
		return
	}
	held := s.leaseTable.Get(key)
	if held == nil || s.edits.GetSession(key) != nil || s.log.GetLast(key) != nil {
		return
	}
	held.IsShared, held.UseTime = former.isShared, former.useTime
	held.IsTransient = nodes.GetContentID(s.tree.GetLiveInode(key)) != former.contentID // another office's edit has overtaken the request
	s.leaseTable.AddNameLease(held)
	s.monitor.WorkDue().Broadcast()
}
