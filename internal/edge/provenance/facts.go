package provenance

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
)

// This file keeps the api.ClientFacts of a Record. They are replaced and never changed.

func (r Record) findFacts(client ClientID) *api.ClientFacts {
	for _, facts := range r.GetFacts() {
		if facts.GetClient() == client {
			return facts
		}
	}
	return nil
}

func (r Record) dropFacts(client ClientID) {
	r.Facts = slices.DeleteFunc(slices.Clone(r.Facts), func(facts *api.ClientFacts) bool { return facts.GetClient() == client })
}

// updateFacts stores what update leaves of the facts of client. Past MaxClients it drops the oldest that has no branch.
func (r Record) updateFacts(client ClientID, update func(*api.ClientFacts)) {
	empty, previous := &api.ClientFacts{Client: client}, r.findFacts(client)
	if previous == nil {
		previous = empty
	}
	next := proto.CloneOf(previous)
	if update(next); client == 0 || proto.Equal(next, previous) {
		return
	}
	if r.dropFacts(client); proto.Equal(next, empty) {
		return
	}
	if len(r.Facts) >= MaxClients {
		index := max(slices.IndexFunc(r.Facts, func(facts *api.ClientFacts) bool { return facts.GetBranchContentId() == "" }), 0)
		r.Facts = slices.Delete(r.Facts, index, index+1)
	}
	r.Facts = append(r.Facts, next)
}

// noteLoad precedes the record that client has read most of version.
func (r Record) noteLoad(client ClientID, version Version) {
	if version.Size > 0 { // otherwise a save may have just truncated it
		r.noteForeignLoad(client, version)
	}
}

// noteForeignLoad records that client is no blind writer, unless it has written version.
func (r Record) noteForeignLoad(client ClientID, version Version) {
	own := r.findClient(client)
	isWrittenByClient := own.GetContentId() == version.ContentID && own.GetOwn() && (own.GetSource() == api.Observation_WRITTEN || own.GetProven() == nil)
	if !isWrittenByClient {
		r.updateFacts(client, func(facts *api.ClientFacts) { facts.HasLoaded = true })
	}
}

// NoteSample records that client has read some bytes of version. Only a client that knows another version needs that.
func (r Record) NoteSample(client ClientID, version Version) {
	if knowsOther(r.findLast(client), version) {
		r.updateFacts(client, func(facts *api.ClientFacts) { facts.SampledContentId = version.ContentID })
	}
}

// NoteBranch records that client was editing contentID when it lost the lease. Its buffer may then lack the edits of any
// other version, whatever it reads: a save that reopens its document makes the calls of a reload.
func (r Record) NoteBranch(client ClientID, isRemote bool, contentID string) {
	r.updateFacts(client, func(facts *api.ClientFacts) { facts.BranchContentId = contentID })
	if isRemote {
		r.BranchContentId = contentID
	}
}

// AdvanceBranch records that another client has changed previousID into contentID, if that was the branch of client.
func (r Record) AdvanceBranch(client ClientID, previousID, contentID string) {
	if r.findFacts(client).GetBranchContentId() == previousID {
		r.NoteBranch(client, r.GetBranchContentId() == previousID, contentID)
	}
}

// NoteLostEdit is NoteBranch for each client that knows contentID, and for the remote clients that replace them.
func (r Record) NoteLostEdit(contentID string) {
	for _, known := range r.GetClients() {
		if known.GetContentId() == contentID {
			r.NoteBranch(known.GetClient(), true, contentID)
		}
	}
}

// NoteUnfinishedSave records that a save by rename has removed contentID, and has stalled until the office gave up the name.
// If the user's next save is a rename, it resumes or repeats that one, and counts as a lost edit.
func (r Record) NoteUnfinishedSave(contentID string) { r.UnfinishedSaveContentId = contentID }

// EndBranch records that contentID is the head under a valid lease, so that the clients who were editing it have missed nothing.
func (r Record) EndBranch(contentID string) {
	for _, facts := range r.GetFacts() {
		if facts.GetBranchContentId() == contentID {
			r.updateFacts(facts.GetClient(), func(facts *api.ClientFacts) { facts.BranchContentId = "" })
		}
	}
	if r.GetBranchContentId() == contentID {
		r.BranchContentId = ""
	}
}

// isDiverged reports whether save replaces a head other than the contents of its client's branch.
func (r Record) isDiverged(save Save, facts *api.ClientFacts) bool {
	branchID := facts.GetBranchContentId()
	if branchID == "" && save.IsRemote {
		branchID = r.GetBranchContentId()
	}
	return branchID != "" && branchID != save.Head.ContentID
}

// advanceFacts follows a save of client that has changed the contents previousID into contentID.
func (r Record) advanceFacts(client ClientID, evidence Evidence, change Change, previousID, contentID string) {
	r.UnfinishedSaveContentId = ""
	r.updateFacts(client, func(facts *api.ClientFacts) {
		isSampled := facts.GetSampledContentId() == previousID
		if facts.SampledContentId, facts.PatchedContentId = "", ""; change == Patch && isSampled {
			facts.SampledContentId = contentID
		}
		if change == Patch && (evidence.isKept || evidence.Verdict != History) {
			facts.PatchedContentId = contentID
		}
	})
	switch {
	case evidence.isBranch:
		r.NoteBranch(client, evidence.isRemote, contentID)
	case change == Replacement || evidence.Verdict == VisibleCopy:
		r.updateFacts(client, func(facts *api.ClientFacts) { facts.BranchContentId = "" })
		if evidence.isRemote {
			r.BranchContentId = ""
		}
	default:
		r.EndBranch(evidence.Head.ContentID)
	}
}

// mergeFacts adds the facts that the other machine of a split pair has recorded.
func (r Record) mergeFacts(other Record) {
	for _, added := range other.GetFacts() {
		r.updateFacts(added.GetClient(), func(facts *api.ClientFacts) {
			facts.HasLoaded, facts.BranchContentId = facts.GetHasLoaded() || added.GetHasLoaded(), max(facts.GetBranchContentId(), added.GetBranchContentId())
		})
	}
	r.BranchContentId = max(r.GetBranchContentId(), other.GetBranchContentId())
	r.UnfinishedSaveContentId = max(r.GetUnfinishedSaveContentId(), other.GetUnfinishedSaveContentId())
	r.RemoteLoadExpiryHour = max(r.GetRemoteLoadExpiryHour(), other.GetRemoteLoadExpiryHour())
	r.RemoteEditExpiryHour = max(r.GetRemoteEditExpiryHour(), other.GetRemoteEditExpiryHour())
}
