package program

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"time"
)

// ErrAfterDeletion marks the failure of a save that may have deleted the document. The file system cannot tell that
// from a deliberate deletion, so it need not keep the versions that the buffer derives from.
var ErrAfterDeletion = errors.New("after deleting the document")

// Host is the computer of an uncooperative editor, and records what the editor's buffer derives from.
type Host interface {
	// Connect returns a new connection of the editor's user. One in the background is in the editor's office.
	Connect(isBackground bool) Connection
	// Sleep waits for at most limit, and Stall for as long as the host chooses.
	Sleep(limit time.Duration)
	Stall()
	IsRunning() bool
	// RunExclusively calls function unless another client of the editor's office is loading or saving the document.
	RunExclusively(function func())
	// Load replaces the buffer with data, and reports false if data is not a whole save.
	Load(data []byte) bool
	// Save changes the buffer, and passes its bytes to write. The argument known has the bytes that the client had
	// last written or read as a whole when the save began, or is nil if that is uncertain.
	Save(write func(data []byte, acknowledge func(known []byte)) error)
}

// uncooperativeEditor makes random calls that follow no program's sequence.
//
// It keeps one assumption of the file system: a client whose buffer has never held a version of the file, and that reads
// most of it through a write handle, loads it.
type uncooperativeEditor struct {
	Document
	host       Host
	connection *reconnectingClient
	known      observedVersions
	loader     Client // has loaded or saved the buffer
	reader     File   // a read-only handle that stays open, or nil
}

// observedVersions is the version that a client last wrote or read as a whole.
type observedVersions struct {
	client Client
	data   []byte
}

// RunUncooperativeEditor edits the document name with one private buffer, in a random sequence of calls.
func RunUncooperativeEditor(host Host, name string, random *rand.Rand) {
	e := &uncooperativeEditor{Document: Document{Name: name, Style: pick(random, InPlace, Handleless), Random: random, Sleep: host.Sleep}, host: host}
	e.connect()
	e.betweenSteps = func() {
		if random.IntN(8) == 0 {
			pick(random, e.preview, e.previewInBackground, host.Stall)()
		}
	}
	if random.IntN(8) > 0 { // otherwise the buffer is new, like the source of a copy
		e.load()
	}
	for range 3 + random.IntN(12) {
		if !host.IsRunning() {
			break
		}
		host.Sleep(time.Second)
		pick(random, e.save, e.save, e.save, e.save, host.Stall, host.Stall, e.load, e.preview, e.previewInBackground, e.reopen, e.closeFiles, e.reconnect)()
	}
	e.connection.Close()
}

func (e *uncooperativeEditor) connect() {
	e.connection = &reconnectingClient{Connection: e.host.Connect(false)}
	e.Client = e.connection
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (e *uncooperativeEditor) closeFiles() {
	_ = e.CloseFile() // the editor ignores a failure outside a save
	if e.reader != nil {
		_ = e.reader.Close()
		e.reader = nil
	}
}

// reconnect keeps the buffer under a new client.
func (e *uncooperativeEditor) reconnect() {
	e.closeFiles()
	e.connection.Close()
	e.connect()
}

func (e *uncooperativeEditor) load() {
	e.closeFiles()
	e.host.RunExclusively(func() {
		flags := OpenFlags{Write: e.Style.HoldsHandle() || e.Random.IntN(4) == 0}
		file, err := e.Client.Open(e.Name, flags)
		if err != nil {
			return
		}
		if flags.Write {
			e.File = file
		} else {
			e.reader = file
		}
		data, err := file.Read(WholeFile)
		if err != nil || !e.host.Load(data) {
			e.reconnect() // this client may have read a version that is not in the buffer
			return
		}
		e.known, e.loader = observedVersions{e.connection.current, data}, e.connection.current
		if !e.Style.HoldsHandle() && e.Random.IntN(4) > 0 {
			e.closeFiles()
		}
	})
}

// reopen gets a new write handle without loading the document.
func (e *uncooperativeEditor) reopen() {
	if e.closeFiles(); e.Random.IntN(2) == 0 {
		e.host.Stall()
	}
	if e.openWith(writeFlags) != nil || e.Random.IntN(2) == 0 {
		return
	}
	limit := 1 // as a check of the file's type does
	if e.loader == e.connection.current && e.Random.IntN(2) == 0 {
		limit, e.known = WholeFile, observedVersions{} // as a save that reopens its document does
	}
	client := e.connection.current
	if _, _ = e.File.Read(limit); limit == WholeFile && e.connection.current != client {
		e.reconnect() // the new client has read a version that is not in the buffer
	}
}

// preview opens the document and reads nothing, one byte or all of it, which leaves the buffer as it is.
func (e *uncooperativeEditor) preview() {
	limit := pick(e.Random, 0, 1, WholeFile)
	if limit != WholeFile {
		_, _ = ReadFile(e.Client, e.Name, OpenFlags{}, limit)
		return
	}
	e.known = observedVersions{}
	if file, err := e.Client.Open(e.Name, OpenFlags{}); err == nil {
		data, _ := file.Read(WholeFile)
		e.known = observedVersions{e.connection.current, data} // before the close, which may reconnect
		_ = file.Close()
	}
}

// previewInBackground reads as an indexer or a virus scanner of the same user does.
func (e *uncooperativeEditor) previewInBackground() {
	client := &reconnectingClient{Connection: e.host.Connect(true)}
	_, _ = ReadFile(client, e.Name, OpenFlags{Write: e.Random.IntN(4) == 0}, pick(e.Random, 0, 1, WholeFile))
	client.Close()
}

func (e *uncooperativeEditor) save() {
	e.host.RunExclusively(func() {
		e.host.Save(func(data []byte, acknowledge func([]byte)) error {
			var knownAtStart observedVersions
			e.connection.removedNames = nil
			e.connection.beforeWrite = func() { knownAtStart, e.connection.beforeWrite = e.known, nil }
			err := e.runPlan(e.drawPlan(data), func() {
				if e.known = (observedVersions{e.connection.current, data}); knownAtStart.client != e.known.client {
					knownAtStart.data = nil
				}
				e.connection.removedNames, e.loader = nil, e.connection.current
				acknowledge(knownAtStart.data)
			})
			if err != nil {
				e.known = observedVersions{} // the file system may or may not count the save as written
			}
			if err != nil || !e.Style.HoldsHandle() {
				_ = e.CloseFile() // after a failure the handle may belong to a file that the save has renamed
			}
			if err != nil && slices.Contains(e.connection.removedNames, e.Name) {
				return fmt.Errorf("%w: %w", ErrAfterDeletion, err)
			}
			return err
		})
	})
}

func (e *uncooperativeEditor) drawTemporaryName() string {
	return e.formatSibling(pick(e.Random, excelTemporary, wordTemporary, "{name}.{random}", "{stem}.{random}", ".goutputstream-{random}", "new {random}.dat"))
}

func (e *uncooperativeEditor) drawPlan(data []byte) savePlan {
	temporary, previous := e.drawTemporaryName(), e.drawTemporaryName()
	var plan savePlan
	switch e.Random.IntN(12) {
	case 0:
		return e.planBackup(temporary, data)
	case 1:
		return e.planTwoRenames(temporary, previous, data)
	case 2:
		return e.planDeleteAndRename(temporary, data)
	case 3: // the document moves into a temporary directory, as on macOS
		plan = e.planTwoRenames(temporary, path.Join(previous, path.Base(e.Name)), data)
		plan.cleanupSteps = append(plan.cleanupSteps, func() error { return e.Client.RemoveDirectory(previous) })
		return plan.prependStep(func() error { return e.Client.MakeDirectory(previous) })
	case 4:
		plan = e.planRenameOver(temporary, data)
	case 5:
		plan = e.planRenameAndCreate(previous, data)
	case 6:
		plan = e.planTruncatingOpen(data).prependStep(func() error { return e.removeIfPresent(e.Name) })
	case 7:
		plan = e.planTruncatingOpen(data)
	default:
		return pick(e.Random, e.planOverwrite, e.planRewrite, e.planCloseOnly)(data).prependStep(func() error {
			if e.File != nil {
				return nil
			}
			return e.openWith(createFlags)
		})
	}
	plan.cleanupSteps = append(plan.cleanupSteps, e.Open)
	return plan
}
