package apppolicy

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/oplog"
)

// No call tells where the save of a file set ends, and a program may have no member open between two of its steps. A save therefore
// lasts until its user has saved no member for idletime.SetSaveGap. Until then it does not commit, and does not leave its branch.

const maxSetSaves = 16384

// setSaver is a user who saves a document.
type setSaver struct {
	document filesets.DocumentID
	uid      uint32
}

// setSave is a user's latest save of a document.
type setSave struct {
	timer             idletime.Timer      // runs from the last step until the save ends
	client            filesystem.ClientID // of the last step
	stepTime          time.Duration
	hasSeveralMembers bool
	// members are those saved since the last pause, or since the program last returned to one of them.
	members map[namespace.Key]bool
}

// setSaves has the saves of file sets that may be in progress.
type setSaves struct {
	sets    *filesets.Index
	config  *host.Config
	bySaver *simplelru.LRU[setSaver, *setSave]
	// failures has the documents whose last save is known to be incomplete.
	failures *simplelru.LRU[filesets.DocumentID, *memberFailure]
	// finished has the documents that were restricted or moved since their last step.
	finished *simplelru.LRU[filesets.DocumentID, struct{}]
	// hastenTimes has, by UID, the time up to which saves do not wait for a further member.
	hastenTimes map[uint32]time.Duration
}

func newSetSaves(config *host.Config, hints *idletime.Tracker, monitor *monitor.Monitor, sets *filesets.Index) *setSaves {
	saves := &setSaves{sets: sets, config: config, hastenTimes: map[uint32]time.Duration{}}
	saves.bySaver, _ = simplelru.NewLRU(maxSetSaves, func(_ setSaver, evicted *setSave) { // fails only for a size below 1
		hints.Stop(&evicted.timer, monitor.Now())
	})
	saves.failures, _ = simplelru.NewLRU[filesets.DocumentID, *memberFailure](maxSetSaves, nil)
	saves.finished, _ = simplelru.NewLRU[filesets.DocumentID, struct{}](maxSetSaves, nil)
	return saves
}

// findSetSave returns the save by the user uid of the document that key belongs to, or nil if none is in progress.
func (s *setSaves) findSetSave(key namespace.Key, uid uint32) *setSave {
	if save, _ := s.bySaver.Peek(setSaver{s.sets.FindDocumentID(key), uid}); save != nil && save.timer.IsRunning() {
		return save
	}
	return nil
}

// isSaveStep is false for a journal, which is saved with each transaction and so shows no progress from member to member.
func isSaveStep(record *oplog.Record) bool {
	_, isMember := record.SetID()
	name := record.Key().Name
	return isMember && !record.KeepsContents && record.Mutation.GetSharedSet() == nil && !namespace.IsJournalName(name) && !namespace.HasMutexExtension(name)
}

// hasSetLease reports whether key is a member of a format whose members share one lease, and are valid only together.
func (s *setSaves) hasSetLease(key namespace.Key) bool {
	return s.sets.IsDependentMember(key) || s.config.Patterns.GetSetRules().HasMultiFileSuffix(key.Name)
}

// NoteSetStep precedes the append of record. A change of only named streams, such as a viewer makes, is no step.
// The restriction of a committed member ends the saves of its document, because it commits with them.
func (p *Policy) NoteSetStep(record *oplog.Record) {
	if previous, inode := p.tree.GetView(record.Key()).Inode, record.Mutation.GetInode(); previous == nil || inode == nil || nodes.GetContentID(previous) != nodes.GetContentID(inode) {
		p.addSetStep(record, false)
	} else if key := record.Key(); record.Mutation.GetIsRestriction() && p.setSaves.hasSetLease(key) && p.catalog.Get(key).GetInode() != nil {
		p.setSaves.finishSaves(p.sets.FindDocumentID(key))
	}
}

// finishSaves lets the saves of document so far commit without waiting for a further member.
func (s *setSaves) finishSaves(document filesets.DocumentID) {
	s.finished.Add(document, struct{}{})
	s.failures.Remove(document)
}

// FinishSetSavesBeneath precedes the move of the directory at source, which has directoryID. The move ends the saves beneath it,
// unless it is itself a step in the save of a document directory.
func (p *Policy) FinishSetSavesBeneath(source namespace.Key, directoryID string) {
	if p.log.Len() == 0 || p.sets.FindDocumentRoot(source.DirectoryID) != nil {
		return
	}
	for _, save := range p.setSaves.bySaver.Values() {
		if key := save.timer.Key(); p.log.GetLast(key) != nil && slices.Contains(p.nodes.GetDirectoryByID(key.DirectoryID).ListAncestorIDs(), directoryID) {
			p.setSaves.finishSaves(p.sets.FindDocumentID(key))
		}
	}
}

// RecoverSetSaves lets the saves continue that the end of the previous primary term may have interrupted.
func (p *Policy) RecoverSetSaves() {
	saveTimes := map[setSaver]int64{}
	for record := range p.log.Records {
		saveTime := record.Mutation.GetSaveTime()
		if isSaveStep(record) && (!record.Group().IsSealed || record.Group().IsFull()) && time.Duration(p.monitor.ReadWallTime()-saveTime) < idletime.StalledSaveTimeout {
			saver := setSaver{p.sets.FindDocumentID(record.Key()), record.Mutation.GetUser().GetUid()}
			p.addSetStep(record, time.Duration(saveTime-saveTimes[saver]) > idletime.Linger)
			saveTimes[saver] = saveTime
		}
	}
}

func (p *Policy) addSetStep(record *oplog.Record, followsPause bool) {
	if !isSaveStep(record) {
		return
	}
	key, now := record.Key(), p.monitor.Now()
	if id, _ := record.SetID(); !p.setSaves.hasSetLease(key) && p.fileSets.GetBranch(id) == nil && len(p.fileSets.ListEditedNames(id)) < 2 {
		return
	}
	saver := setSaver{p.sets.FindDocumentID(key), record.Mutation.GetUser().GetUid()}
	save, _ := p.setSaves.bySaver.Get(saver)
	if save == nil || !save.timer.IsRunning() {
		save = &setSave{members: map[namespace.Key]bool{}}
		p.setSaves.bySaver.Add(saver, save)
	} else if key != save.timer.Key() {
		save.hasSeveralMembers = true
	}
	if followsPause || p.hints.MeasureIdleTime(&save.timer, now) > idletime.Linger || key != save.timer.Key() && save.members[key] ||
		len(save.members) >= namespace.MaxSetMembers {
		clear(save.members)
	}
	if record.Draft.GetSize() > 0 { // a member that is emptied or deleted has its contents still to come
		save.members[key] = true
	}
	if failure, _ := p.setSaves.failures.Peek(saver.document); failure != nil && failure.isEndedBy(record, now) {
		p.setSaves.failures.Remove(saver.document)
	} else if failure != nil {
		failure.awaitsStep = false
	}
	p.setSaves.finished.Remove(saver.document)
	p.hints.Stop(&save.timer, now)
	save.timer = idletime.Timer{Purpose: idletime.ForSetSave, DirectoryID: key.DirectoryID, Name: key.Name, UID: saver.uid}
	save.client, save.stepTime = filesystem.ClientID(record.Mutation.GetClient()), now
	p.nameLocks.RestartTimer(&save.timer, idletime.SetSaveGap)
}

// ContinuesSetSave reports whether op changes key as a further step of its user's save of other members. A call that loads
// the member must also come from the same client, and the save must not have reached that member yet. Otherwise it begins a new edit.
func (p *Policy) ContinuesSetSave(op *call.Operation, key namespace.Key) bool {
	save := p.setSaves.findSetSave(key, op.UID)
	return save != nil && (save.hasSeveralMembers || key != save.timer.Key()) && (!op.ReadsContent || save.client == op.Client && !save.members[key])
}

// MaySetSaveContinue reports whether the commit of record waits for a further member of its set.
func (p *Policy) MaySetSaveContinue(record *oplog.Record) bool {
	if _, isMember := record.SetID(); !isMember || !p.setSaves.hasSetLease(record.Key()) {
		return false
	}
	uid := record.Mutation.GetUser().GetUid()
	hastenTime, isHastened := p.setSaves.hastenTimes[uid]
	save := p.setSaves.findSetSave(record.Key(), uid)
	return save != nil && (!isHastened || save.stepTime > hastenTime) && !p.setSaves.finished.Contains(p.sets.FindDocumentID(record.Key()))
}

// HastenSetSaves precedes a wait for record on behalf of a lock that its user has since taken or released, which marks the end of that user's saves.
func (p *Policy) HastenSetSaves(record *oplog.Record) {
	if !record.Group().IsSealed && (p.MaySetSaveContinue(record) || p.AwaitsRepeatedSave(record)) {
		p.setSaves.failures.Remove(p.sets.FindDocumentID(record.Key()))
		p.setSaves.hastenTimes[record.Mutation.GetUser().GetUid()] = p.monitor.Now()
		p.dispatcher.WakeQuietSets()
	}
}
