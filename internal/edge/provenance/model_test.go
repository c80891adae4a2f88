package provenance

import (
	"flag"
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

var modelDepth = flag.Int("depth", 4, "the number of steps up to which TestModel visits every state")

const (
	modelClientCount = 3
	modelFileSize    = 6
)

// modelClient is a client of one of two users. Each user has an office.
type modelClient struct {
	user    int
	id      ClientID
	isLocal bool
}

// modelContent is a file or a buffer. The model follows one edit at a time, chosen among all saves.
type modelContent struct {
	id             string // "" if there is none
	writer, author int    // the clients that wrote it and that gave it the name
	hasEdit        bool
	isBlind        bool
	isFromOutage   bool
}

type modelClientState struct {
	buffer, temporary modelContent // buffer.id is the buffer's true base
	origin            Origin       // of temporary
	isTransparent     bool         // the client's last read was a load, and its record is intact
}

// modelState is copied at each step. The records are replaced and never changed.
type modelState struct {
	cast           *[modelClientCount]modelClient
	clients        [modelClientCount]modelClientState
	head, unproven modelContent // unproven is the deleted head that the hub lists at the next save
	records        [2]*api.ObservedVersions
	holder         int
	fence, term    uint64
	counter        uint64
	editAuthor     int // -1 while no edit is followed
	hasReader      bool
	violation      string
	parent         *modelState
	step           modelStep
}

type modelStep struct {
	client       int
	name         string
	isUnrecorded bool
}

func (s *modelState) newStamp() *api.Stamp {
	s.counter++
	return &api.Stamp{Term: s.term, Sequence: s.counter}
}

func (s *modelState) newContent(index int, hasEdit bool) modelContent {
	s.counter++
	return modelContent{id: strconv.FormatUint(s.counter, 10), writer: index, author: index, hasEdit: hasEdit}
}

// editRecord returns a copy of the record of the client's user, which replaces it.
func (s *modelState) editRecord(index int) Record {
	stored := &s.records[s.cast[index].user]
	*stored = &api.ObservedVersions{User: (*stored).GetUser(), Clients: (*stored).GetClients(), Removed: (*stored).GetRemoved(), Facts: (*stored).GetFacts()}
	return Record{*stored}
}

func (s *modelState) describe(index int, content modelContent) Version {
	if content.id == "" {
		return Version{}
	}
	isOwn := s.cast[content.author].user == s.cast[index].user
	return Version{ID: content.id, ContentID: content.id, Size: modelFileSize, IsBlind: content.isBlind, IsOwn: isOwn, IsFromOutage: content.isFromOutage && !isOwn,
		IsReadLocally: s.cast[index].isLocal}
}

// acquireLease also describes a save of the client that has begun at start.
func (s *modelState) acquireLease(index int, start *api.Stamp) Save {
	if user := s.cast[index].user; s.holder != user {
		s.holder = user
		s.fence++
	}
	return Save{Client: s.cast[index].id, Head: s.describe(index, s.head), Start: start, Term: s.term, Fence: s.fence}
}

func (s *modelState) forgetEdit() {
	s.editAuthor, s.head.hasEdit, s.unproven.hasEdit = -1, false, false
	for index := range s.clients {
		s.clients[index].buffer.hasEdit, s.clients[index].temporary.hasEdit = false, false
	}
}

// commit does what the hub does, and checks that no other client's edit is lost.
func (s *modelState) commit(saved modelContent, evidence Evidence) {
	replaced, isCopied := s.head, evidence.Verdict != History && evidence.Head.ID == s.head.id
	if replaced.id == "" {
		replaced, isCopied = s.unproven, true
	}
	s.head, s.unproven = saved, modelContent{}
	switch {
	case evidence.Verdict == VisibleCopy && !s.hasReader:
		s.violation = "a visible copy among clients that only overwrite"
	case replaced.hasEdit && (isCopied || !saved.hasEdit && (saved.author == s.editAuthor || saved.writer == s.editAuthor)):
		s.forgetEdit()
	case replaced.hasEdit && !saved.hasEdit:
		s.violation = "an edit is in neither the head nor a copy"
	}
}

// readHead opens the head read-only. Only a handle that bypasses the kernel's cache shows its reads.
func (s *modelState) readHead(index int, readsAll, isLoad bool) bool {
	record, id, version := s.editRecord(index), s.cast[index].id, s.describe(index, s.head)
	if record.NoteOpen(id, version, readsAll, s.newStamp()) && readsAll {
		record.NoteRead(id, version, s.newStamp())
	}
	client := &s.clients[index]
	if s.hasReader = true; readsAll {
		client.isTransparent = isLoad && !version.IsFromOutage && id != 0
	}
	if isLoad {
		client.buffer = s.head
	}
	return s.head.id != ""
}

// rereadForWriting reads the head through a write handle, and keeps a buffer of which the record knows.
func (s *modelState) rereadForWriting(index int) bool {
	client := &s.clients[index]
	if !client.isTransparent {
		return false
	}
	save := s.acquireLease(index, nil)
	s.editRecord(index).NoteWriterRead(save.Client, save.Head, save.Fence, s.newStamp())
	client.isTransparent, s.hasReader = false, true
	return s.head.id != ""
}

// loadForWriting embodies the rule's one assumption: a client that knows no other version, and reads most of a file through
// a write handle, loads it.
func (s *modelState) loadForWriting(index int) bool {
	save := s.acquireLease(index, nil)
	s.editRecord(index).NoteWriterRead(save.Client, save.Head, save.Fence, s.newStamp())
	s.clients[index].buffer, s.clients[index].isTransparent, s.hasReader = s.head, save.Client != 0, true
	return s.head.id != ""
}

// writeInPlace reads one byte, then saves each of the ranges between bounds. They overwrite any edit that the buffer lacks.
func (s *modelState) writeInPlace(index int, bounds ...uint64) bool {
	client, access, current := &s.clients[index], &Access{}, s.head
	isWhole := bounds[len(bounds)-1] == modelFileSize
	var worst Evidence
	hasLoaded := Record{s.records[s.cast[index].user]}.findFacts(s.cast[index].id).GetHasLoaded()
	access.NoteRead(current.id, modelFileSize, 0, 1, false, nil)
	for part := range len(bounds) - 1 {
		save, record := s.acquireLease(index, s.newStamp()), s.editRecord(index)
		save.Head = s.describe(index, current)
		access.Begin(current.id, record.Judge(save))
		access.NoteWrite(bounds[part], bounds[part+1], save.Start)
		if s.head.id == "" {
			access.read = rangeSet{}
			access.NoteTruncation(0)
		}
		saved := s.newContent(index, client.buffer.hasEdit && (isWhole || s.head.hasEdit))
		evidence, change := access.Finish(saved.id)
		record.NoteSave(save.Client, evidence, change, current.id, saved.id)
		if saved.isBlind = evidence.IsBlind(change); evidence.Verdict > worst.Verdict {
			worst = evidence
		}
		current = saved
	}
	if !isWhole {
		if s.hasReader = true; client.buffer.id == s.head.id || worst.Verdict == VisibleCopy {
			client.buffer.id, client.buffer.author = current.id, index
		}
		isPresent := s.head.id != ""
		s.commit(current, worst)
		return isPresent
	}
	if isStale := client.buffer.id != s.head.id; client.isTransparent && s.head.id != "" {
		isForeign := s.cast[client.buffer.author].user != s.cast[index].user
		if expectsVisible := isStale && (isForeign || !s.head.isBlind || hasLoaded); expectsVisible != (worst.Verdict == VisibleCopy) {
			s.violation = fmt.Sprintf("verdict %q, although isStale is %t", worst.Verdict, isStale)
		}
	}
	client.buffer, client.isTransparent = current, s.cast[index].id != 0
	s.commit(current, worst)
	return true
}

func (s *modelState) createTemporary(index int) bool {
	s.clients[index].temporary, s.clients[index].origin = modelContent{}, Origin{Client: s.cast[index].id, Start: s.newStamp()}
	return true
}

func (s *modelState) writeTemporary(index int) bool {
	client := &s.clients[index]
	if client.temporary.id != "" || client.origin.Start == nil {
		s.createTemporary(index)
	}
	client.temporary, client.origin.FirstWrite = s.newContent(index, client.buffer.hasEdit), s.newStamp()
	return true
}

// renameTemporary lets a client rename the temporary file of writerIndex, whose record may have been lost.
func (s *modelState) renameTemporary(index, writerIndex int, isOriginKnown bool) bool {
	writer := &s.clients[writerIndex]
	moved, origin := writer.temporary, Origin{}
	if moved.id == "" || isOriginKnown && s.cast[index].user != s.cast[writerIndex].user {
		return false
	}
	if isOriginKnown {
		origin = writer.origin
	}
	evidence, isBlind := s.editRecord(index).NoteRename(s.acquireLease(index, nil), s.describe(index, moved), origin)
	writer.temporary, writer.origin, writer.isTransparent, s.clients[index].isTransparent = modelContent{}, Origin{}, false, false
	moved.author, moved.isBlind = index, isBlind
	s.commit(moved, evidence)
	return true
}

func (s *modelState) removeHead(index int) bool {
	save, record := s.acquireLease(index, s.newStamp()), s.editRecord(index)
	if s.head.id == "" {
		return false
	}
	switch {
	case record.Judge(save).Verdict != History:
		s.unproven = s.head
	case s.head.hasEdit && !s.clients[index].buffer.hasEdit && index != s.editAuthor:
		s.violation = "a deletion has proof, although its client lacks an edit"
	case s.head.hasEdit:
		s.forgetEdit()
	}
	record.NoteRemoval(save.Head, record.Judge(save).Verdict)
	s.head = modelContent{}
	if record.IsEmpty() {
		s.obscureClients(index)
	}
	return true
}

func (s *modelState) obscureClients(index int) {
	for other := range s.clients {
		if s.cast[other].user == s.cast[index].user {
			s.clients[other].isTransparent = false
		}
	}
}

var modelSteps = []struct {
	name  string
	apply func(s *modelState, index int) (isPossible bool)
}{
	{"loads", func(s *modelState, index int) bool { return s.readHead(index, true, true) }},
	{"previews", func(s *modelState, index int) bool { return s.readHead(index, true, false) }},
	{"opens without reading", func(s *modelState, index int) bool { return s.readHead(index, false, false) }},
	{"loads for writing", (*modelState).loadForWriting},
	{"rereads for writing", (*modelState).rereadForWriting},
	{"overwrites", func(s *modelState, index int) bool { return s.writeInPlace(index, 0, modelFileSize) }},
	{"overwrites in three saves", func(s *modelState, index int) bool { return s.writeInPlace(index, 0, 2, 4, modelFileSize) }},
	{"patches", func(s *modelState, index int) bool { return s.writeInPlace(index, 0, 3) }},
	{"creates an empty temporary file", (*modelState).createTemporary},
	{"writes a temporary file", (*modelState).writeTemporary},
	{"renames it", func(s *modelState, index int) bool { return s.renameTemporary(index, index, true) }},
	{"renames it without its record", func(s *modelState, index int) bool { return s.renameTemporary(index, index, false) }},
	{"renames that of client 0", func(s *modelState, index int) bool { return s.renameTemporary(index, 0, index == 1) }},
	{"deletes", (*modelState).removeHead},
	{"loses its user's record", func(s *modelState, index int) bool {
		s.records[s.cast[index].user] = nil
		s.obscureClients(index)
		return true
	}},
	{"sees a failover", func(s *modelState, _ int) bool {
		s.term++
		return true
	}},
}

// visitSuccessors visits each step, also with its change of the record lost, and also with its save as the followed edit.
// visit must copy a state that it keeps.
func (s *modelState) visitSuccessors(visit func(*modelState)) {
	var next, variant modelState
	for index := range modelClientCount {
		for _, step := range modelSteps {
			next = *s
			if next.parent, next.step = s, (modelStep{client: index, name: step.name}); !step.apply(&next, index) {
				continue
			}
			for _, isUnrecorded := range []bool{false, true} {
				if variant = next; isUnrecorded {
					variant.records, variant.step.isUnrecorded = s.records, true
					variant.obscureClients(index)
				}
				if visit(&variant); s.editAuthor < 0 && next.head.id != s.head.id && next.head.id != "" {
					variant.editAuthor, variant.head.hasEdit, variant.clients[next.head.writer].buffer.hasEdit = next.head.writer, true, true
					visit(&variant)
					variant.head.isFromOutage = true
					visit(&variant)
				}
			}
		}
	}
}

// stateEncoder gives equal encodings to states that differ only in their content IDs and the values of their stamps.
type stateEncoder struct {
	encoded    []byte
	contentIDs []string
	stamps     []*api.Stamp
}

func (e *stateEncoder) addFlags(flags ...bool) {
	var bits byte
	for index, isSet := range flags {
		if isSet {
			bits |= 1 << index
		}
	}
	e.encoded = append(e.encoded, bits)
}

// addContentID does not tell apart the contents that can never be the head again.
func (e *stateEncoder) addContentID(id string) {
	e.encoded = append(e.encoded, byte(slices.Index(e.contentIDs, id)))
}

func (e *stateEncoder) addContent(content modelContent) {
	e.addContentID(content.id)
	e.encoded = append(e.encoded, byte(content.author))
	e.addFlags(content.hasEdit, content.isBlind, content.isFromOutage)
}

func (e *stateEncoder) encode(s *modelState) []byte {
	e.encoded, e.stamps = e.encoded[:0], e.stamps[:0]
	e.contentIDs = append(e.contentIDs[:0], "", s.head.id, s.records[0].GetRemoved().GetContentId(), s.records[1].GetRemoved().GetContentId())
	e.encoded = append(e.encoded, byte(s.holder), byte(s.editAuthor))
	e.addFlags(s.hasReader, s.unproven.hasEdit)
	e.addContent(s.head)
	for _, client := range s.clients {
		e.addContentID(client.buffer.id)
		e.addFlags(client.buffer.hasEdit, s.cast[client.buffer.author].user == 0, client.temporary.hasEdit, client.isTransparent)
		e.stamps = append(e.stamps, client.origin.Start, client.origin.FirstWrite)
	}
	addObservedVersions := func(known *api.Observation) {
		e.addContentID(known.GetContentId())
		e.encoded = append(e.encoded, byte(known.GetSource()), byte(known.GetPredecessor()))
		e.addFlags(known == nil, known.GetOwn(), known.GetFence() == s.fence)
		for _, start := range e.stamps { // a stamp is compared only with the start of a save
			if e.addFlags(start == nil); start == nil {
				continue
			}
			save := Save{Term: s.term}
			e.addFlags(start.GetTerm() == s.term, save.isBefore(known.GetLearned(), start), save.isBefore(known.GetProven(), start))
			e.addFlags(start.GetTerm() == known.GetLearned().GetTerm(), start.GetTerm() == known.GetProven().GetTerm())
		}
		e.addFlags(known.GetLearned().GetTerm() == s.term, known.GetProven().GetTerm() == s.term, known.GetLearned() == nil, known.GetProven() == nil)
	}
	for _, record := range s.records {
		addObservedVersions(record.GetUser())
		e.addContent(modelContent{id: record.GetRemoved().GetContentId(), isBlind: record.GetRemoved().GetBlind()})
	}
	for _, client := range s.cast {
		record := Record{s.records[client.user]}
		addObservedVersions(record.findClient(client.id))
		e.addFlags(record.findFacts(client.id).GetHasLoaded(), record.findClient(client.id).GetReloadedByWriter())
		e.addContentID(record.findFacts(client.id).GetPatchedContentId())
	}
	return e.encoded
}

func (s *modelState) listSteps() (steps []string) {
	for ; s.parent != nil; s = s.parent {
		steps = append(steps, fmt.Sprintf("%+v, head %+v", s.step, s.head))
	}
	slices.Reverse(steps)
	return steps
}

func TestModel(t *testing.T) {
	for name, cast := range map[string]*[modelClientCount]modelClient{
		"one account on two computers": {{0, 1, false}, {0, 2, false}, {1, 1, false}},
		"local processes":              {{0, 1, true}, {0, 2, false}, {1, 1, true}},
		"unknown processes":            {{0, 0, true}, {0, 0, false}, {1, 1, false}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var encoder stateEncoder
			isVisited := map[string]bool{}
			frontier := []*modelState{{cast: cast, fence: 1, term: 1, editAuthor: -1}}
			for author := range modelClientCount {
				head := modelContent{id: "initial", author: author, hasEdit: true, isBlind: true}
				frontier = append(frontier, &modelState{cast: cast, fence: 1, term: 1, editAuthor: author, head: head})
			}
			for depth := 1; depth <= *modelDepth; depth++ {
				var successors []*modelState
				for _, state := range frontier {
					state.visitSuccessors(func(next *modelState) {
						if next.violation != "" {
							require.FailNow(t, next.violation, "steps: %q", next.listSteps())
						}
						if encoded := encoder.encode(next); !isVisited[string(encoded)] {
							if isVisited[string(encoded)] = true; depth < *modelDepth {
								successors = append(successors, new(*next))
							}
						}
					})
				}
				frontier = successors
			}
			t.Logf("%d states within %d steps", len(isVisited), *modelDepth)
		})
	}
}
