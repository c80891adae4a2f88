package faulttest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"sync"
	"time"

	"leasefs/internal/dev/editor/program"
	"leasefs/internal/testing/history"
)

const (
	// uncooperativeRoot holds the documents of the uncooperative editors, and the file sets.
	uncooperativeRoot             = "fault-test/uncooperative"
	uncooperativeDocumentCount    = 16
	uncooperativeEditorsPerOffice = 6
	// The uncooperative editors of all offices share sharedAccountCount accounts.
	firstSharedUID     = 90_000
	sharedAccountCount = 3
	reconnectTimeout   = 20 * time.Second
)

func formatUncooperativeDocumentName(index int) string {
	return fmt.Sprintf("%s/draft%d.%s", uncooperativeRoot, index, []string{"dwg", "xlsx", "txt", "dwl"}[index%4])
}

// RunUncooperativeClients is RunClients for editors that follow no program's sequence, and for editors of file sets.
func (w Workload) RunUncooperativeClients(ctx context.Context, name string, random *rand.Rand, chooseMachine func(*rand.Rand) Machine) {
	o := &office{Workload: w, name: name}
	var clients sync.WaitGroup
	defer clients.Wait()
	for index := range uncooperativeEditorsPerOffice + len(program.SetFormats) {
		random := rand.New(rand.NewPCG(random.Uint64(), 0))
		clients.Go(func() {
			for sleep(ctx, drawExponential(random, 500*time.Millisecond)) {
				host := &computer{office: o, ctx: ctx, random: random, chooseMachine: chooseMachine}
				host.Office, host.User = name, os.Geteuid()
				if host.User == 0 {
					host.User = firstSharedUID + random.IntN(sharedAccountCount)
				}
				if index < len(program.SetFormats) {
					host.editFileSet(index + len(program.SetFormats)*random.IntN(fileSetCount/len(program.SetFormats)))
					continue
				}
				host.Document = formatUncooperativeDocumentName(random.IntN(uncooperativeDocumentCount))
				program.RunUncooperativeEditor(host, path.Base(host.Document), random)
			}
		})
	}
}

// computer implements program.Host for one run of an uncooperative editor.
type computer struct {
	*office
	history.Client
	ctx            context.Context
	random         *rand.Rand
	chooseMachine  func(*rand.Rand) Machine
	setFormat      *program.SetFormat // of Document, if that is the stem of a file set
	base           string             // the save that the buffer derives from
	saveInProgress string
}

// connection implements program.Connection with a new process for each machine that it reaches.
type connection struct {
	*computer
	current     *processClient // or nil
	machineName string         // of current
}

func (c *connection) recordStep(step history.Step) {
	step.Client, step.Save = c.Client, c.saveInProgress
	step.Machine = c.machineName
	c.Recorder.Record(history.Event{Step: &step})
}

func (h *computer) Connect(bool) program.Connection { return &connection{computer: h} }

func (c *connection) Run(function func(program.Client) error) (err error) {
	if c.current != nil && c.current.isLost {
		c.Close()
	}
	for deadline := time.Now().Add(reconnectTimeout); c.current == nil; {
		machine := c.chooseMachine(c.random)
		c.Machine, c.machineName = machine.Name, machine.Name
		c.current, err = c.Launcher.startClient(filepath.Join(machine.MountPoint, uncooperativeRoot), c.User, c.recordStep)
		if err != nil && (time.Now().After(deadline) || !sleep(c.ctx, 500*time.Millisecond)) {
			return fmt.Errorf("%w: %s", program.ErrDisconnected, err.Error())
		}
	}
	return function(c.current)
}

func (*connection) IsRemote() bool { return false }

func (c *connection) Close() {
	if c.current != nil {
		_ = c.current.exit() // fails only if the process has ended
		c.current = nil
	}
}

// Sleep is as likely to wait for one order of magnitude as for the next two.
func (h *computer) Sleep(limit time.Duration) {
	sleep(h.ctx, drawUniform(h.random, 0, limit)/[]time.Duration{1, 10, 100}[h.random.IntN(3)])
}

func (h *computer) Stall() {
	if h.setFormat == nil {
		h.readCommitted()
	}
	h.Sleep([]time.Duration{time.Second, 3 * time.Second, 3 * time.Second, 4 * h.LeaseTerm}[h.random.IntN(4)])
}

func (h *computer) IsRunning() bool { return h.ctx.Err() == nil }

func (h *computer) RunExclusively(function func()) {
	if modes := h.getShareModes(history.Client{Document: h.Document}); modes.editing.TryLock() {
		defer modes.editing.Unlock()
		function()
	}
}

func (h *computer) Load(data []byte) bool {
	content := history.IdentifyContent(h.Document, data)
	if !content.IsTorn {
		h.base = content.Save
	}
	return !content.IsTorn
}

func (h *computer) Save(write func(data []byte, acknowledge func(known []byte)) error) {
	h.recordSave(&history.Save{ID: generateID(), IsUncooperative: true}, func(save *history.Save, data []byte) error {
		err := write(data, func(known []byte) {
			save.IsAcknowledged = true
			if content := history.IdentifyContent(h.Document, known); !content.IsTorn {
				save.Known = content.Save
			}
		})
		save.MayHaveDeleted = errors.Is(err, program.ErrAfterDeletion)
		return err
	})
}

// readCommitted records a read of the document if it finds a committed version. Other clients of the office may be
// in the middle of a save.
func (h *computer) readCommitted() {
	machine := h.chooseMachine(h.random)
	read := &history.Read{Client: history.Client{Document: h.Document, Office: h.Office, Machine: machine.Name}}
	h.RunExclusively(func() {
		read.Call, _ = recordCall(func() (err error) {
			read.Content, read.Label, err = readDocument(h.Document, filepath.Join(machine.MountPoint, h.Document))
			return err
		})
	})
	if read.Label != nil && !read.Label.IsUncommitted && !read.Label.IsBranch {
		h.Recorder.Record(history.Event{Read: read})
	}
}

// recordSave completes save as the next one of the buffer, and records it before and after write.
func (h *computer) recordSave(save *history.Save, write func(save *history.Save, data []byte) error) {
	save.Document, save.Session, save.Parent, save.Start, h.base = h.Document, save.ID, h.base, history.Now(), save.ID
	h.Recorder.Record(history.Event{Session: &history.Session{Client: h.Client, ID: save.ID, Open: history.Call{Start: save.Start, End: save.Start}}})
	h.Recorder.Record(history.Event{Save: save})
	h.saveInProgress = save.ID
	save.Call, _ = recordCall(func() error { return write(save, history.GenerateContent(h.Document, save.ID, initialContentSize)) })
	h.saveInProgress = ""
	h.Recorder.Record(history.Event{Save: save})
}
