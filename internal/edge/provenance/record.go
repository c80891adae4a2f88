package provenance

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
)

// MaxClients bounds the clients of a Record. One that is dropped is judged by its user's knowledge.
const MaxClients = 32

// Record is the knowledge of one user under one path. An api.Knowledge in it is replaced and never changed.
type Record struct{ *api.ObservedVersions }

// NewRecord takes over stored, which may be nil.
func NewRecord(stored *api.ObservedVersions) Record {
	switch {
	case stored == nil:
		stored = &api.ObservedVersions{}
	case Record{stored}.IsEmpty(): // format 1
		stored = &api.ObservedVersions{User: &api.Observation{
			ContentId: stored.GetFormat1ContentId(), Source: api.Observation_READ, Own: !stored.GetFormat1OtherAuthor(),
		}}
	}
	return Record{stored}
}

// IsEmpty reports whether the record needs no storage.
func (r Record) IsEmpty() bool {
	return r.GetUser() == nil && len(r.GetFacts()) == 0 && r.GetBranchContentId() == ""
}

// HasClient reports whether client has knowledge of its own.
func (r Record) HasClient(client ClientID) bool { return r.findClient(client) != nil }

func (r Record) findClient(client ClientID) *api.Observation {
	for _, known := range r.GetClients() {
		if known.GetClient() == client {
			return known
		}
	}
	return nil
}

// findLast returns the knowledge of client, or without one that of its user.
func (r Record) findLast(client ClientID) *api.Observation {
	return cmp.Or(r.findClient(client), r.GetUser())
}

// DropClient forgets a client that has ended.
func (r Record) DropClient(client ClientID) {
	r.dropObservedVersions(client)
	r.dropFacts(client)
}

func (r Record) dropObservedVersions(client ClientID) {
	r.Clients = slices.DeleteFunc(slices.Clone(r.Clients), func(known *api.Observation) bool { return known.GetClient() == client })
}

// EndProof leaves client knowing its version as if it had only read it.
func (r Record) EndProof(client ClientID) {
	if own := r.findClient(client); own.GetSource() > api.Observation_READ {
		own = proto.CloneOf(own)
		own.Source, own.Fence = api.Observation_READ, 0
		r.setClient(own)
	}
}

// ReplaceFence makes the reads under the fence former count under fence, which continues the same lease.
func (r Record) ReplaceFence(former, fence uint64) {
	for _, known := range r.GetClients() {
		if known.GetSource() == api.Observation_READ_UNDER_LEASE && known.GetFence() == former {
			known = proto.CloneOf(known)
			known.Fence = fence
			r.setClient(known)
		}
	}
}

// NoteForeignRead records that client has read another user's contents that are no version yet. What it knew before then
// counts as a version by somebody else, and it is no blind writer even if it knew nothing.
func (r Record) NoteForeignRead(client ClientID) {
	r.updateFacts(client, func(facts *api.ClientFacts) { facts.HasLoaded = true })
	if last := r.findLast(client); last != nil {
		last = proto.CloneOf(last)
		last.Client, last.Source, last.Fence, last.Own, last.PlacedContentId = client, api.Observation_READ, 0, false, ""
		r.setClient(last)
	}
}

func (r Record) setClient(known *api.Observation) {
	if known.GetClient() != 0 {
		r.dropObservedVersions(known.GetClient())
		r.Clients = append(r.Clients, known)
		r.Clients = r.Clients[max(len(r.Clients)-MaxClients, 0):]
	}
}

func knowsOther(known *api.Observation, version Version) bool {
	return known != nil && known.GetContentId() != version.ContentID
}

// NoteOpen records a read-only open. The kernel's cache hides reads, so the open counts as one unless the client or its
// user knows another version; it then returns true, and the handle must bypass that cache.
func (r Record) NoteOpen(client ClientID, version Version, mayBeCached bool, now *api.Stamp) (needsDirectIO bool) {
	if knowsOther(r.GetUser(), version) || knowsOther(r.findClient(client), version) {
		return true
	}
	source := api.Observation_OPENED
	if mayBeCached {
		source = api.Observation_READ
		r.noteLoad(client, version)
	}
	r.learnVersion(client, version, source, 0, now)
	return false
}

// WithdrawOpen undoes NoteOpen for a client whose first read of contentID has failed.
func (r Record) WithdrawOpen(client ClientID, contentID string) {
	isPresumed := func(known *api.Observation) bool {
		return known.GetClient() == client && known.GetContentId() == contentID && known.GetSource() == api.Observation_OPENED &&
			!known.GetOwn() && known.GetProven() != nil
	}
	if isPresumed(r.findClient(client)) {
		r.dropObservedVersions(client)
	}
	if isPresumed(r.GetUser()) && len(r.GetClients()) == 0 {
		r.User = nil
	}
}

// NoteEmptyLoad records that client has opened an empty version with read access. It needs no read to load that.
// If isWriter is set, the client may still be a blind writer, which writes through that handle. It then returns true, and
// ConfirmEmptyLoad must follow if the handle is closed without a write.
func (r Record) NoteEmptyLoad(client ClientID, version Version, isWriter bool, now *api.Stamp) (isUnconfirmed bool) {
	own, user := r.findClient(client), r.GetUser()
	if !isWriter {
		r.noteForeignLoad(client, version)
	}
	switch mayBePlot := isWriter && version.IsOwn; {
	case !mayBePlot && !knowsOther(user, version) && !knowsOther(own, version):
		r.learnVersion(client, version, api.Observation_READ, 0, now)
	case own != nil:
	case user.GetContentId() == version.ContentID: // what its user learns later must not count for this client
		inherited := proto.CloneOf(user)
		inherited.Client = client
		r.setClient(inherited)
	default:
		r.setClient(&api.Observation{Client: client, Own: user == nil || user.GetOwn()})
	}
	return isWriter && own.GetContentId() != version.ContentID
}

// ConfirmEmptyLoad records that client has only loaded an empty version, so that it is no blind writer.
func (r Record) ConfirmEmptyLoad(client ClientID) {
	r.updateFacts(client, func(facts *api.ClientFacts) { facts.HasLoaded = true })
}

// NoteRead records that client has read more than half of version through a read-only handle. It counts from the
// handle's first read, because a filter such as sed begins to write before it has read half.
func (r Record) NoteRead(client ClientID, version Version, firstRead *api.Stamp) {
	last := r.findLast(client)
	if knowsOther(last, version) && last.GetContentId() == version.HeadContentID && last.GetSource() == api.Observation_WRITTEN { // a save has overtaken the read
		if last.GetClient() == client {
			return
		}
		// Another client of the user has made it, so only this one holds the older version.
		defer func(user *api.Observation) { r.User = user }(r.GetUser())
	}
	r.noteLoad(client, version)
	// An editor may have been open throughout the outage, and a preview makes the same calls as a reload.
	switch {
	case !version.IsFromOutage || !knowsOther(last, version):
		r.learnVersion(client, version, api.Observation_READ, 0, firstRead)
	case version.IsReadLocally && client != 0 && !r.HasClient(client): // a process that knows no older version cannot be that editor
		user := r.GetUser()
		if r.learnVersion(client, version, api.Observation_READ, 0, firstRead); user.GetOwn() {
			user = &api.Observation{Client: client}
		}
		r.User = user
	case last.GetOwn(): // the buffer may now hold either version
		r.User = &api.Observation{Client: client}
		r.setClient(r.GetUser())
	case !r.HasClient(client): // what its user learns later must not count for this client
		r.setClient(&api.Observation{Client: client})
	}
}

// NoteWriterRead records that client has read more than half of version through write handles. fence may be 0.
func (r Record) NoteWriterRead(client ClientID, version Version, fence uint64, now *api.Stamp) {
	source := api.Observation_READ_UNDER_LEASE
	if fence == 0 {
		source = api.Observation_READ
	}
	r.noteLoad(client, version)
	isReload := knowsOther(r.findClient(client), version)
	if r.learnVersion(client, version, source, fence, now); isReload {
		r.findClient(client).ReloadedByWriter = true // learnVersion has just made it
	}
}

func (r Record) learnVersion(client ClientID, version Version, source api.Observation_Source, fence uint64, now *api.Stamp) {
	advance := func(previous *api.Observation) *api.Observation {
		next := &api.Observation{Client: client, ContentId: version.ContentID, Source: source, Own: version.IsOwn, Fence: fence, Learned: now, Proven: now}
		if knowsOther(previous, version) {
			if next.Predecessor = classifyPredecessor(previous.GetOwn()); previous.GetClient() == client {
				next.PredecessorContentId = previous.GetContentId()
			}
		} else if previous != nil {
			next.Own, next.Learned, next.Predecessor = previous.GetOwn(), previous.GetLearned(), previous.GetPredecessor()
			if previous.GetClient() == client {
				next.ReloadedByWriter, next.PredecessorContentId = previous.GetReloadedByWriter(), previous.GetPredecessorContentId()
			}
		}
		return next
	}
	isWeaker := func(known *api.Observation) bool {
		return known == nil || knowsOther(known, version) || known.GetSource() < source || known.GetSource() == source && known.GetFence() != fence
	}
	if own := r.findClient(client); isWeaker(own) {
		r.setClient(advance(cmp.Or(own, r.GetUser())))
	}
	if isWeaker(r.GetUser()) {
		r.User = advance(r.GetUser())
	}
}

// NoteSave records that client alone has changed the contents previousID into contentID.
func (r Record) NoteSave(client ClientID, evidence Evidence, change Change, previousID, contentID string) {
	r.Removed = nil
	r.advanceFacts(client, evidence, change, previousID, contentID)
	// A patch shows its writer nothing of the rest of the file. That does not matter once the rest is in a visible copy.
	if change == Patch && evidence.Verdict != VisibleCopy {
		if own := r.findClient(client); own != nil && own.GetContentId() == previousID {
			r.setClient(applyPatch(own, contentID))
		}
		if r.GetUser() != nil && r.GetUser().GetContentId() == previousID {
			r.User = applyPatch(r.GetUser(), contentID)
		}
		return
	}
	r.User = &api.Observation{
		Client: client, ContentId: contentID, Source: api.Observation_WRITTEN, Own: !evidence.isBranch,
		SaveStart: evidence.Origin.Start, FirstWrite: evidence.Origin.FirstWrite,
		ReplacedOther: evidence.Verdict != History || evidence.known.GetReplacedOther(),
	}
	// No copy has the head's edits, so a save that began before the client knew them must not replace this version either.
	if known := evidence.known; evidence.Verdict == History {
		r.User.Learned, r.User.Proven, r.User.Predecessor = known.GetLearned(), known.GetProven(), known.GetPredecessor()
		r.User.ReloadedByWriter = known.GetReloadedByWriter()
	}
	r.setClient(r.GetUser())
}

func applyPatch(known *api.Observation, contentID string) *api.Observation {
	known = proto.CloneOf(known)
	known.ContentId, known.Own = contentID, true
	return known
}

// NotePlacement records that client has put contents under the path that it has not written, or not alone.
func (r Record) NotePlacement(client ClientID, contentID string) {
	r.User, r.Removed = &api.Observation{Client: client, ContentId: contentID, Own: true}, nil
	r.setClient(r.GetUser())
}

// NoteOutdatedPlacement follows NoteRename. It records that client and its user know only an older version than contentID.
func (r Record) NoteOutdatedPlacement(client ClientID, contentID string) {
	r.User = &api.Observation{Client: client, PlacedContentId: contentID}
	r.setClient(r.GetUser())
}

// judgeRename is Judge for the rename of moved onto the path. A file that another user has written does not come from
// a buffer of this one, so what this user knew under a former path of the head does not count.
func (r Record) judgeRename(save Save, moved Version) Evidence {
	if placedID := r.findLast(save.Client).GetPlacedContentId(); placedID != "" && !moved.IsOwn {
		r = Record{proto.CloneOf(r.ObservedVersions)}
		r.User = &api.Observation{Client: save.Client, ContentId: placedID, Own: true}
		r.setClient(r.GetUser())
	}
	return r.Judge(save)
}

// NoteAbsence records that client has found no file under a path that has one. That counts as an older version by somebody else.
func (r Record) NoteAbsence(client ClientID) {
	if r.setClient(&api.Observation{Client: client}); r.GetUser() == nil || client == 0 {
		r.User = &api.Observation{Client: client}
	}
}

// IsPlacedBy reports whether client has put head under the path and has not read it there.
func (r Record) IsPlacedBy(client ClientID, head Version) bool {
	own := r.findClient(client)
	return own.GetOwn() && own.GetProven() == nil && !knowsOther(own, head)
}

// NoteRemoval records that the user has deleted head or renamed it away. The user's next save replaces it.
// verdict is that on a replacement now.
func (r Record) NoteRemoval(head Version, verdict Verdict) {
	if r.GetUser() == nil && verdict == VisibleCopy { // a takeover has lost what the user knew
		r.User = &api.Observation{Own: true}
	}
	isOutdated := func(known *api.Observation) bool { return knowsOther(known, head) }
	switch user := r.GetUser(); {
	case user == nil || head.IsSymlink: // the hub lists the head
	case user.GetOwn() && head.IsBlind && user.GetProven() == nil && !user.GetReplacedOther() && !isOutdated(user) &&
		!slices.ContainsFunc(r.GetClients(), isOutdated):
		if !head.IsCommitted { // otherwise another office may save it again under this name
			r.Reset() // a temporary file or a lock file leaves no record
		}
	case head.Size > 0:
		r.Removed = &api.RemovedVersion{VersionId: head.ID, ContentId: head.ContentID, Blind: head.IsBlind}
	}
}

// getRemoved gives the removed head a nominal size, since a save replaces all of it.
func (r Record) getRemoved() Version {
	removed := r.GetRemoved()
	if removed == nil {
		return Version{}
	}
	return Version{ID: removed.GetVersionId(), ContentID: removed.GetContentId(), Size: 1, IsBlind: removed.GetBlind()}
}

// Origin says which client of a user wrote a file, and when it began to. Start is nil if that is unknown.
type Origin struct {
	Client            ClientID
	Start, FirstWrite *api.Stamp
}

// FindOrigin returns the origin of the contents that the path holds.
func (r Record) FindOrigin(contentID string) Origin {
	if user := r.GetUser(); user.GetContentId() == contentID && user.GetSource() == api.Observation_WRITTEN {
		return Origin{Client: user.GetClient(), Start: user.GetSaveStart(), FirstWrite: user.GetFirstWrite()}
	}
	return Origin{}
}

// NoteRename judges and records the rename of moved onto the path by save.Client. The buffer may be in that client or
// in the one that wrote the file, so both need proof. isBlind is the flag of moved under its new name.
func (r Record) NoteRename(save Save, moved Version, origin Origin) (evidence Evidence, isBlind bool) {
	save.Start, save.FirstWrite = origin.Start, origin.FirstWrite
	if removedID := r.GetUnfinishedSaveContentId(); removedID != "" && removedID != moved.ContentID {
		r.NoteLostEdit(removedID)
	}
	evidence = r.judgeRename(save, moved)
	if evidence.Head.ContentID == moved.ContentID { // a failed save puts the document back
		r.Removed, r.UnfinishedSaveContentId, evidence.Verdict = nil, "", History
		return evidence, evidence.Head.IsBlind
	}
	renamer, renamerEvidence := save.Client, evidence
	if origin.Start != nil {
		save.Client = origin.Client
		evidence = r.Judge(save)
		evidence.Verdict = max(evidence.Verdict, renamerEvidence.Verdict)
	}
	r.advanceFacts(renamer, renamerEvidence, Replacement, "", moved.ContentID)
	if r.NotePlacement(renamer, moved.ContentID); origin.Start != nil {
		r.NoteSave(origin.Client, evidence, Replacement, "", moved.ContentID)
	}
	return evidence, evidence.IsBlind(Replacement)
}

// Merge adds what the other machine of a split pair has recorded. Their events are unordered, so a client
// that knows different versions on the two may hold either.
func (r Record) Merge(other Record) {
	r.User, r.Removed = mergeObservedVersions(r.GetUser(), other.GetUser()), cmp.Or(r.GetRemoved(), other.GetRemoved())
	for _, known := range other.GetClients() {
		r.setClient(mergeObservedVersions(r.findClient(known.GetClient()), known))
	}
	r.mergeFacts(other)
	r.mergeDirectories(other)
	r.ServiceHour = max(r.GetServiceHour(), other.GetServiceHour())
}

func mergeObservedVersions(own, other *api.Observation) *api.Observation {
	if own == nil || other == nil || own.GetContentId() == other.GetContentId() {
		return cmp.Or(own, other)
	}
	return &api.Observation{Client: own.GetClient(), Own: own.GetOwn() && other.GetOwn()}
}
