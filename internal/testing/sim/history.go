package sim

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/dev/editor/program"
)

const saveBytes = 14

// history is what clients did and saw, and what the hub answered. The checkers read only this and the final tree.
type history struct {
	documents          []*document // of real programs
	uncooperativePaths []string
	isPathInUse        map[officePath]bool             // by an uncooperative editor that loads or saves
	fileSet            *fileSet                        // or nil
	model              *sharedModel                    // or nil
	saves              []*save                         // by ID
	useEndTimes        map[userDirectory]time.Duration // in the future during an activity
	deleted            []*save                         // contents that a user read and then deleted
	opens              []*openObservation
	reads              map[userPath][]observedRead
	abandonedWrites    []userPath
	removals           map[officePath]time.Duration // the first attempt to delete, move or replace a name

	writeOpens       map[officePath]writeOpen
	exclusiveCreates map[string]exclusiveCreate // the first that succeeded

	keysByPath         map[string]namespace.Key  // for paths in the fixed directories
	moves              map[string]*directoryMove // the last request for each directory ID
	heads              map[namespace.Key][]observedHead
	isSavedVersion     map[string]bool          // by version ID; its mutation was marked as a save
	isCompanionVersion map[string]bool          // likewise, as a companion
	isNewName          map[string]bool          // by version ID; the hub accepted it, not resent, while its name was absent
	operations         map[string]time.Duration // when each commit or move first reached the hub

	leases   leaseHistory
	recovery restoreHistory
}

// leaseHistory is what the hub's API has shown of leases and their sessions.
type leaseHistory struct {
	recallTimes map[namespace.Key]time.Duration
	epochs      map[officeShard]installedEpoch
	grants      map[namespace.Key][]grant
	releases    map[fencedKey]bool
	renewals    map[renewalKey]time.Duration // when the last request that the hub accepted was sent
	revivals    map[renewalKey]time.Duration // when the hub last accepted one after a whole term without any
}

func newHistory() history {
	return history{
		keysByPath: map[string]namespace.Key{}, heads: map[namespace.Key][]observedHead{},
		operations: map[string]time.Duration{}, removals: map[officePath]time.Duration{}, moves: map[string]*directoryMove{},
		writeOpens: map[officePath]writeOpen{}, exclusiveCreates: map[string]exclusiveCreate{}, isSavedVersion: map[string]bool{},
		isCompanionVersion: map[string]bool{},
		isPathInUse:        map[officePath]bool{}, isNewName: map[string]bool{}, useEndTimes: map[userDirectory]time.Duration{},
		reads: map[userPath][]observedRead{},
		leases: leaseHistory{
			recallTimes: map[namespace.Key]time.Duration{},
			epochs:      map[officeShard]installedEpoch{},
			grants:      map[namespace.Key][]grant{},
			releases:    map[fencedKey]bool{},
			renewals:    map[renewalKey]time.Duration{},
			revivals:    map[renewalKey]time.Duration{},
		},
		recovery: restoreHistory{
			archiveTimes:   map[uint32]time.Duration{},
			openedSessions: map[renewalKey]*api.OpenSessionResponse{},
		},
	}
}

// listDocumentPaths returns the files that exist from the start, without the members of the file set.
func (h *history) listDocumentPaths() (paths []string) {
	for _, listed := range h.documents {
		paths = append(paths, listed.path)
	}
	return append(paths, h.uncooperativePaths...)
}

// save is one attempt to store new bytes. It contains the work of its ancestors.
type save struct {
	id     int
	parent *save
	office *office
	uid    uint32
	author string
	path   string
	// openTime is when its edit began.
	openTime, startTime, acknowledgeTime time.Duration
	// isBlind: it was written without a lock since its parent was read, so it may replace a version that it lacks.
	isBlind bool
	// isBranch: its edit session had lost the lease before it began.
	isBranch         bool
	hasFailed        bool
	refusedBy        *edge // the machine on which a write, an fsync or a close of its bytes has failed, or nil
	refusalTime      time.Duration
	readsNothing     bool     // see application
	known            *save    // what an uncooperative editor's client had last written or read as a whole; nil if uncertain
	isContinued      bool     // at once by an acknowledged save of another member, in one save of the file set
	movedTo          []string // the destination of each move of its file
	isNewJournal     bool
	hasTemporaryName bool // it has created its file, which a profile took for a temporary one
	// collisionTime is when its creation of the file failed because the name exists, or 0.
	collisionTime time.Duration
	// missingTime is when its removal of the document may be committed by itself, or 0 if it has removed nothing.
	missingTime time.Duration
	setState    setState // of the file set, with this save of a member
}

func (s *save) String() string {
	if s == nil {
		return "no save"
	}
	return fmt.Sprintf("save %d (%s, %s, %.4f)", s.id, s.path, s.author, s.startTime.Seconds())
}

func (s *save) formatData() string { return fmt.Sprintf("%06d;%06d;", s.id, s.id) }

// findAncestor returns the nearest save in s's lineage, including s, for which isMatch is true.
func (s *save) findAncestor(isMatch func(*save) bool) *save {
	for s != nil && !isMatch(s) {
		s = s.parent
	}
	return s
}

// findCreation returns the oldest save in s's lineage.
func (s *save) findCreation() *save {
	return s.findAncestor(func(ancestor *save) bool { return ancestor.parent == nil })
}

func (s *save) contains(other *save) bool {
	return s.findAncestor(func(ancestor *save) bool { return ancestor == other }) != nil
}

// parseSave returns nil unless data is a whole save.
func (h *history) parseSave(data string) *save {
	id, err := strconv.Atoi(data[:min(len(data), saveBytes/2-1)])
	if err != nil || id < 0 || id >= len(h.saves) || h.saves[id].formatData() != data {
		return nil
	}
	return h.saves[id]
}

func (s *simulation) findSave(entry *api.Entry) *save {
	return s.history.parseSave(string(s.universe.GetBytes(entry.GetInode().GetContent())))
}

func (c *client) beginSave(name string, parent *save) *save {
	return c.simulation.addSave(&save{parent: parent, office: c.office, uid: c.caller.UID, author: c.String(), path: name})
}

// addSave gives a save its ID and its start time.
func (s *simulation) addSave(begun *save) *save {
	begun.id, begun.openTime, begun.startTime = len(s.history.saves), s.world.Now(), s.world.Now()
	s.history.saves = append(s.history.saves, begun)
	return begun
}

// markBlind returns a descendant of base that is never written, and makes the saves after it blind.
func (c *client) markBlind(name string, base *save) *save {
	marker := c.beginSave(name, base)
	marker.isBlind = true
	return marker
}

func (s *simulation) acknowledgeSave(saved *save) {
	saved.acknowledgeTime, saved.refusedBy = s.world.Now(), nil // an SMB client repeats a refused call after a reconnect
	s.counts["saves"]++
	s.faults.triggerFault(saved.office)
	s.tracef(saved.author, "ACKNOWLEDGED %s, parent: %s", saved, saved.parent)
}

func (e *editor) beginDocumentSave() {
	e.current = e.beginSave(e.document.path, e.base)
	e.current.openTime, e.current.isBlind, e.base = e.openTime, !e.document.application.HoldsHandle(), e.current
	e.current.readsNothing = e.document.application.readsNothing
	e.document.unfinishedSaves = append(e.document.unfinishedSaves, e.current)
	if e.document.application.IsInPlace() {
		label, err := e.mount.fs.GetLabel(e.getFile().node)
		e.current.isBranch = err == nil && label.IsBranch
	}
}

func (e *editor) acknowledgeDocumentSave() {
	e.simulation.acknowledgeSave(e.current)
	if e.current.acknowledgeTime-e.current.startTime < maxSaveDuration {
		e.document.unfinishedSaves = slices.DeleteFunc(e.document.unfinishedSaves, func(other *save) bool { return other == e.current })
	}
	if e.office.frozenEdge == nil && e.document.application.IsInPlace() { // a frozen clock delays the loss of a session, and the commit's fence decides
		e.checkLockIsExclusive("save", e.getFile(), e.current.startTime)
	}
}

type userPath struct {
	uid  uint32
	path string
}

// observedRead is a read of a whole save, or without content a rename onto the path.
type observedRead struct {
	content *save
	time    time.Duration
}

type userDirectory userPath

type officePath struct {
	office *office
	path   string
}

func (c *client) noteRemoval(name string) {
	if _, isFound := c.simulation.history.removals[officePath{c.office, name}]; !isFound {
		c.simulation.history.removals[officePath{c.office, name}] = c.simulation.world.Now()
	}
}

// openObservation is the first open of an edit or a view.
type openObservation struct {
	client    string
	office    *office
	document  *document
	isWriter  bool
	startTime time.Duration
	key       namespace.Key
	heads     []observedHead // those that the hub had reported when the open began
	label     filesystem.Label
	content   *save // nil if the document was missing
}

func (c *client) beginOpen(opened *document, isWriter bool) *openObservation {
	key := c.simulation.history.keysByPath[opened.path]
	return &openObservation{
		client: c.String(), office: c.office, document: opened, isWriter: isWriter, startTime: c.simulation.world.Now(), key: key, heads: c.simulation.history.heads[key],
	}
}

func (c *client) observeOpen(observation *openObservation, file *openFile) (err error) {
	if observation.label, err = c.mount.fs.GetLabel(file.node); err != nil {
		return err
	}
	if key, err := c.mount.fs.GetKey(file.node); err == nil && len(splitPath(file.path)) == 2 {
		c.simulation.history.keysByPath[file.path] = namespace.DecodeKey(key)
	}
	if observation.isWriter {
		c.simulation.counts["write-opens"]++
		c.simulation.faults.triggerFault(c.office)
		c.checkPathIsCurrent(observation)
		c.checkLockIsExclusive("write-open", file, observation.startTime)
		if observation.document.isPermanent && !observation.label.MayBeStale {
			c.checkIsNotOpenElsewhere(file, observation.startTime)
		}
	}
	contents, err := file.Read(program.WholeFile)
	if err != nil {
		return err
	}
	data := string(contents)
	c.simulation.tracef(c.String(), "label %+v", observation.label)
	if observation.document.isConflictCopy && c.simulation.history.parseSave(data) == nil {
		return filesystem.ErrInvalid
	}
	observation.content = c.checkIsWhole(file.path, data)
	c.simulation.history.opens = append(c.simulation.history.opens, observation)
	return nil
}
