package handoff

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/leases/idle"
)

// maxKeptNames keeps an answer below the hub's limit on its size.
const maxKeptNames = 512

// serveIdleRecalls blocks. It releases those of recalled that are unused in one request, and tells the hub of the others.
func (s *Server) serveIdleRecalls(recalled []*api.LeaseRef) {
	for _, ref := range recalled {
		if s.hubCalls.PreloadName(namespace.DecodeKey(ref.GetKey())) != nil {
			return
		}
	}
	var released, kept []leaseclient.Ref
	isSetUnused := map[namespace.Key]bool{} // by lease key; the members of a large set examine it once
	for _, encoded := range recalled {
		ref := leaseclient.DecodeRef(encoded)
		held, leaseKey := s.leaseTable.Get(ref.Key), s.sets.FindLeaseKey(ref.Key)
		if _, isKnown := isSetUnused[leaseKey]; !isKnown {
			isSetUnused[leaseKey] = s.isSetUnused(leaseKey)
		}
		switch {
		case s.leaseTable.IsReleased(ref):
		case held != nil && held.Fence == ref.Fence && isSetUnused[leaseKey] && s.isNameUnused(ref.Key) && (held.SetKey.Name == "" || s.isSetUnused(held.SetKey)):
			s.noteHandOver(held)
			released = append(released, s.idleLeases.ListSetLeases(held)...)
		default:
			kept = append(kept, ref)
		}
	}
	s.leases.ReleaseLeases(released...)
	for len(kept) > 0 {
		answer, first := &api.AnswerRecallRequest{}, kept[0]
		for ; len(kept) > 0 && kept[0].Key.DirectoryID == first.Key.DirectoryID && len(answer.KeptNames) < maxKeptNames; kept = kept[1:] {
			answer.KeptNames = append(answer.KeptNames, kept[0].Key.Name)
		}
		s.hubCalls.AnswerRecall(first, answer)
	}
}

// isSetUnused is isNameUnused for all members of a set. The lease of a shared set moves only on request.
func (s *Server) isSetUnused(leaseKey namespace.Key) bool {
	return !s.participants.IsInUse(leaseKey) && !slices.ContainsFunc(s.sets.ListSetKeys(leaseKey), func(member namespace.Key) bool { return !s.isNameUnused(member) })
}

// isNameUnused reports whether a recall of key would wait for nothing, and nobody has had it open within idle.RecentUseTime.
func (s *Server) isNameUnused(key namespace.Key) bool {
	if held := s.leaseTable.Get(key); held != nil && (held.IsMutex || s.monitor.Now() < max(held.UseTime+idle.RecentUseTime, held.ReservedUntil)) {
		return false
	}
	return s.idleLeases.IsClosed(key) && s.leases.GetRecall(key) == nil && s.leases.DrainRemoval(key.DirectoryID) &&
		s.fileLocks.FindUnorderedUser(s.tree.GetLiveInode(key).GetFileId()) == nil &&
		!slices.ContainsFunc(s.edits.ListCompanionKeys(key), func(companion namespace.Key) bool { return s.log.GetLast(companion) != nil })
}
