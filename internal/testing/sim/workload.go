package sim

import (
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/dev/editor/program"
)

const (
	// clientTimeout is how long a user waits for an activity before using the other machine.
	clientTimeout   = 3 * time.Minute
	readerUID       = 900
	creatorUID      = 10_000
	fileSetActivity = "file-set"
)

// document is a path that users edit with one application.
type document struct {
	path        string
	application *application
	// isPermanent: nobody deletes or moves it, so it is missing only in the middle of a save.
	isPermanent bool
	// isConflictCopy: it may be a recovery copy, which holds part of a save.
	isConflictCopy bool
	// unfinishedSaves have begun and were not acknowledged.
	unfinishedSaves []*save
}

// editState is what an application has in memory. It outlives a failover.
type editState struct {
	document *document
	base     *save // what the application last read or tried to save
	current  *save // the save in progress
	openTime time.Duration
	isOpen   bool
}

var fixedDirectories = []string{"a", "b", "c"}

// activities are what a user does between two pauses.
var activities = map[string]func(c *client, state *editState){
	"edit": func(c *client, state *editState) {
		c.editDocument(state, pick(c.simulation.random, c.simulation.history.documents...))
	},
	"read": func(c *client, _ *editState) {
		c.readDocument(pick(c.simulation.random, c.simulation.history.documents...))
	},
	"scratch": func(c *client, _ *editState) {
		c.changeScratchFile(c.drawScratchPath(pick(c.simulation.random, fixedDirectories...)))
	},
	"burst":     func(c *client, _ *editState) { c.openManyFiles() },
	"directory": func(c *client, _ *editState) { c.changeDirectory() },
	"conflict-copy": func(c *client, _ *editState) {
		c.editConflictCopy(pick(c.simulation.random, c.simulation.history.documents...))
	},
	"disconnect": func(c *client, _ *editState) {
		c.disconnectInMidWrite(pick(c.simulation.random, c.simulation.history.documents...))
	},
	"exclusive-create": func(c *client, _ *editState) { c.createExclusively() },
	fileSetActivity: func(c *client, _ *editState) {
		if set := c.simulation.history.fileSet; set != nil {
			c.runExclusively(func() { _ = c.editFileSet(set) }, set.stem)
		}
	},
}

func (s *simulation) createDocuments() {
	for index, name := range s.scenario.Applications {
		application := applications[name]
		name := fmt.Sprintf("%s/Doc%d%s", pick(s.random, fixedDirectories...), index, application.extension)
		s.history.documents = append(s.history.documents, &document{path: name, application: application, isPermanent: true})
	}
	for index := range s.scenario.UncooperativeEditorsPerOffice {
		name := fmt.Sprintf("%s/Draft%d%s", pick(s.random, fixedDirectories...), index, pick(s.random, ".dwg", ".xlsx", ".txt", ".dwl"))
		if s.scenario.HasAuxiliaryNames {
			name = fmt.Sprintf(pick(s.random, "%s/~$Draft%d.xlsx", "%s/Draft%d.tmp"), path.Dir(name), index)
		}
		s.history.uncooperativePaths = append(s.history.uncooperativePaths, name)
	}
	if s.scenario.HasFileSet {
		s.history.fileSet = &fileSet{pick(s.random, program.SetFormats...), path.Join(pick(s.random, fixedDirectories...), fileSetStem)}
	}
	s.runOnHealthyOffice(s.offices[0], "creating the documents", func(c *client) (err error) {
		for _, name := range fixedDirectories {
			err = errors.Join(err, c.MakeDirectory(name))
		}
		for _, name := range s.history.listDocumentPaths() {
			err = errors.Join(err, c.createFile(name))
		}
		if s.scenario.HasFileSet {
			err = errors.Join(err, c.createFileSet(s.history.fileSet))
		}
		if s.scenario.HasSharedModel {
			s.history.model = &sharedModel{simulation: s}
			err = errors.Join(err, c.createSharedModel())
		}
		return errors.Join(err, c.mount.fs.WaitCommitted(time.Minute))
	})
	for _, o := range s.offices {
		s.runOnHealthyOffice(o, "the first catalog update", func(c *client) error { return c.mount.fs.WaitCurrent(time.Minute) })
	}
}

func (s *simulation) runLoadAndFaults() {
	s.isLoadRunning = true
	userCount := 0
	startUser := func(run func()) {
		userCount++
		s.world.Root().Go(func() {
			run()
			userCount--
		})
	}
	for officeIndex, o := range s.offices {
		o.resetDisruptions()
		for userIndex := range s.scenario.UsersPerOffice {
			startUser(func() { s.runUser(o, uint32(1000+10*officeIndex+userIndex)) })
		}
		for range s.scenario.UncooperativeEditorsPerOffice {
			startUser(func() { s.runUncooperativeEditors(o) })
		}
	}
	s.world.Root().Go(s.faults.runFaults)
	s.world.Sleep(s.scenario.LoadDuration)
	s.isLoadRunning = false
	s.waitUntil(time.Hour, func() bool { return s.faults.activeCount == 0 })
	s.tracef("sim", "all faults have ended")
	s.waitUntil(time.Hour+s.scenario.MaxStall, func() bool { return userCount == 0 })
}

func (s *simulation) runUser(o *office, uid uint32) {
	state := &editState{}
	for ; s.isLoadRunning; s.world.Sleep(s.drawDuration(s.scenario.ThinkTime)) {
		m := o.selectMount()
		if m == nil {
			continue
		}
		name := pick(s.random, s.scenario.Activities...)
		activity := activities[name]
		if name == sharedModelActivity { // no other range draws it
			activity = func(c *client, _ *editState) { c.workOnSharedModel() }
		}
		if state.isOpen && s.isOneIn(2) {
			name, activity = "resume", (*client).resumeEdit
			state = &editState{document: state.document, base: state.base, openTime: state.openTime}
		} else {
			state = &editState{}
		}
		s.counts["activity "+name]++
		if !s.runClient(m, uid, clientTimeout, func(c *client) { activity(c, state) }) && !m.process.IsKilled() {
			s.fail("progress", "%s by user%d on %s did not end within %s", name, uid, m.edge.name, clientTimeout)
		}
	}
}

// runExclusively runs activity unless another user of this mount has one of the paths.
func (c *client) runExclusively(activity func(), paths ...string) {
	for _, name := range paths {
		if c.mount.isPathInUse[name] {
			return
		}
	}
	for _, name := range paths {
		c.mount.isPathInUse[name] = true
		defer delete(c.mount.isPathInUse, name)
		use := userDirectory{c.caller.UID, path.Dir(name)}
		c.simulation.history.useEndTimes[use] = math.MaxInt64
		defer func() { c.simulation.history.useEndTimes[use] = c.simulation.world.Now() }()
	}
	activity()
}

func (c *client) createFile(name string) error {
	created := c.beginSave(name, nil)
	created.hasTemporaryName = c.simulation.scenario.Policy == RandomPolicy && c.mount.patterns.IsTemporary(strings.ToLower(path.Base(name)))
	err := c.writeNewFile(name, []byte(created.formatData()))
	if err == nil {
		c.simulation.acknowledgeSave(created)
	} else if errors.Is(err, filesystem.ErrExists) {
		created.collisionTime = c.simulation.world.Now()
	}
	return err
}

// openAndRead opens a document as the first step of an edit or a view, and checks what the user gets.
func (c *client) openAndRead(opened *document, isWriter bool) (*openFile, *save, error) {
	observation := c.beginOpen(opened, isWriter)
	file, err := c.open(opened.path, program.OpenFlags{Write: isWriter})
	if err != nil {
		c.observeOpenFailure(observation, err)
		return nil, nil, err
	}
	if err := c.observeOpen(observation, file); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, observation.content, nil
}

func (c *client) readDocument(opened *document) {
	c.caller.UID = readerUID
	c.runExclusively(func() { _, _, _ = c.openAndRead(opened, false) }, opened.path)
}

func (c *client) editDocument(state *editState, edited *document) {
	c.runExclusively(func() { _ = c.runEdit(state, edited, 1+c.simulation.random.IntN(3)) }, edited.path)
}

func (c *client) runEdit(state *editState, edited *document, saveCount int) error {
	state.document, state.openTime = edited, c.simulation.world.Now()
	e := c.newEditor(state)
	if edited.application.readsNothing {
		return e.runSaves(saveCount)
	}
	file, content, err := c.openAndRead(edited, edited.application.HoldsHandle())
	if errors.Is(err, filesystem.ErrNotFound) && !edited.isConflictCopy {
		return c.createFile(edited.path)
	} else if err != nil {
		return err
	}
	if e.program.File, state.base = file, content; !edited.application.HoldsHandle() {
		if err := e.program.CloseFile(); err != nil {
			return err
		}
	}
	return e.runSaves(saveCount)
}

// resumeEdit is an application that reconnects after a failure, and saves without reading the document again.
func (c *client) resumeEdit(state *editState) {
	e := c.newEditor(state)
	c.runExclusively(func() {
		if state.isOpen = true; e.program.Open() == nil {
			state.base = c.markBlind(state.document.path, state.base)
			_ = e.runSaves(1)
		}
	}, state.document.path)
}

func (e *editor) runSaves(saveCount int) error {
	e.isOpen = true
	e.program.CreateOwnerFiles()
	for range saveCount {
		if e.think(); e.isDisconnected {
			return nil
		}
		e.beginDocumentSave()
		if err := e.program.Save([]byte(e.current.formatData()), e.acknowledgeDocumentSave); err != nil {
			e.observeSaveFailure(err)
			return errors.Join(err, e.program.CloseFile())
		}
	}
	if e.simulation.isOneIn(2) {
		e.think()
	}
	err := e.program.Close()
	e.isOpen = false
	return err
}

// disconnectInMidWrite leaves half a save, which must never become the head.
func (c *client) disconnectInMidWrite(edited *document) {
	if edited.application.readsNothing {
		return // its users must not read it
	}
	c.runExclusively(func() {
		if file, _, err := c.openAndRead(edited, true); err == nil {
			_ = file.Write([]byte("torn"), 0)
			file.abandon()
		}
	}, edited.path)
}

// editConflictCopy edits a copy beside a document, which its author's edit session may still be extending.
func (c *client) editConflictCopy(original *document) {
	directory, err := c.lookUp(path.Dir(original.path))
	if err != nil {
		return
	}
	entries, _ := c.mount.fs.ReadDirectory(c.caller, directory.Node)
	entries = slices.DeleteFunc(entries, func(entry filesystem.DirectoryEntry) bool {
		return !strings.Contains(entry.Name, "(conflict") || strings.HasPrefix(entry.Name, fileSetStem)
	})
	if len(entries) == 0 {
		return
	}
	name := path.Join(path.Dir(original.path), pick(c.simulation.random, entries...).Name)
	c.editDocument(&editState{}, &document{path: name, application: applications["microstation"], isConflictCopy: true})
}

func (c *client) drawScratchPath(directory string) string {
	return fmt.Sprintf("%s/part%d.dgn", directory, c.simulation.random.IntN(3))
}

// changeScratchFile creates, edits, moves or deletes a file that is not permanent.
func (c *client) changeScratchFile(name string) {
	destination := c.drawScratchPath(pick(c.simulation.random, fixedDirectories...))
	scratch := &document{path: name, application: applications["microstation"]}
	c.runExclusively(func() {
		if c.simulation.isOneIn(2) {
			_ = c.runEdit(&editState{}, scratch, 1)
			return
		}
		file, content, err := c.openAndRead(scratch, true)
		if c.pause(); err != nil {
			return
		}
		if c.noteRemoval(name); c.simulation.isOneIn(3) {
			c.simulation.history.deleted = append(c.simulation.history.deleted, content)
			_ = c.Remove(name)
		} else {
			c.noteRemoval(destination)
			moveIndex := len(content.movedTo)
			content.movedTo = append(content.movedTo, destination)
			err := c.rename(name, destination, true)
			if _, isBusy := errors.AsType[*filesystem.BusyError](err); isBusy || errors.Is(err, filesystem.ErrExists) || errors.Is(err, filesystem.ErrCutOff) {
				content.movedTo[moveIndex] = ""
			}
		}
		_ = file.Close()
	}, name, destination)
}

// openManyFiles works through a directory as an assembly does.
func (c *client) openManyFiles() {
	directory := pick(c.simulation.random, fixedDirectories...)
	for index := range 3 + c.simulation.random.IntN(3) {
		part := &document{path: fmt.Sprintf("%s/part%d.dgn", directory, index), application: applications["microstation"]}
		c.runExclusively(func() {
			if file, _, err := c.openAndRead(part, true); errors.Is(err, filesystem.ErrNotFound) {
				_ = c.createFile(part.path)
			} else {
				_ = file.Close()
			}
		}, part.path)
	}
}

// changeDirectory creates, fills, moves and removes directories, which can end up inside each other.
func (c *client) changeDirectory() {
	drawPath := func() string {
		name := path.Join(pick(c.simulation.random, fixedDirectories[:2]...), pick(c.simulation.random, "x", "y"))
		if c.simulation.isOneIn(5) {
			name = path.Join(name, pick(c.simulation.random, "x", "y"))
		}
		return name
	}
	// Paths beneath these directories change, so the users of one office take turns.
	c.runExclusively(func() {
		switch name := drawPath(); c.simulation.random.IntN(6) {
		case 0:
			_ = c.RemoveDirectory(name)
		case 1, 2:
			_ = c.rename(name, drawPath(), true)
		default:
			if _ = c.MakeDirectory(name); !c.simulation.isOneIn(3) {
				c.changeScratchFile(c.drawScratchPath(name))
			}
		}
	}, "directories")
}
