// Package scenario runs data-driven tests on simulated time.
//
// A scenario is a text file of commands, each followed by "----" and its expected output:
//
//	acquire perth plan.dwg wait=5s async=open
//	----
//	started
//
//	await open timed
//	----
//	plan.dwg: fence=2
//	after 200ms
//
// A command without output prints "ok". "go test -rewrite" stores the actual output in the files.
// Besides the commands of its test, every scenario has:
//
//	advance DURATION     lets time pass
//	run                  runs each of the lines below it as a command, which suits a set-up without output
//	COMMAND async=LABEL  starts the command, and runs it until it blocks
//	poll LABEL           prints "pending", or the output of that command
//	await LABEL          waits for that command, and prints its output
//	COMMAND timed        also prints the time that the command took, rounded to 1ms or as in timed=100ms
//
// An unknown command, an argument that no handler reads and a label that is never collected fail the test.
package scenario

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"leasefs/internal/core/sched"
	"leasefs/internal/testing/sim/simsched"
)

// commandTimeout ends a command that never returns while other tasks keep time passing.
const commandTimeout = 24 * time.Hour

// Handlers has the commands of a test by name. A handler runs as a task of the World, so it may block.
type Handlers map[string]func(*Command)

// Run runs each file below directory in a World of its own, with the result of setUp. setUp may block.
func Run(t *testing.T, directory string, setUp func(t *testing.T, world *simsched.World) Handlers) {
	datadriven.Walk(t, directory, func(t *testing.T, path string) {
		r := &runner{world: simsched.NewWorld(1), started: map[string]*Command{}}
		defer r.world.Close()
		r.finished = r.world.Root().NewCond(&r.mutex)
		r.handlers = Handlers{"advance": r.advanceTime, "run": r.runLines, "poll": r.pollCommand, "await": r.awaitCommand}
		r.world.Run(func() { maps.Copy(r.handlers, setUp(t, r.world)) })
		datadriven.RunTest(t, path, r.runDirective)
		if len(r.started) > 0 {
			t.Fatalf("%s: no poll or await has printed the output of %q", path, slices.Sorted(maps.Keys(r.started)))
		}
	})
}

type runner struct {
	world    *simsched.World
	handlers Handlers
	started  map[string]*Command // by label, until the output is printed
	mutex    sync.Mutex          // only for finished: one task runs at a time
	finished sched.Cond          // a command is done
}

func (r *runner) runDirective(t *testing.T, data *datadriven.TestData) string {
	command := newCommand(t, data.Pos, data.Cmd, data.CmdArgs, data.Input)
	label := command.Text("async")
	if label == "" {
		r.world.Run(func() { r.runCommand(command) })
		return command.formatOutput()
	}
	if r.started[label] != nil {
		command.Fatalf("label %q is in use", label)
	}
	r.started[label] = command
	r.world.Root().Go(func() { r.runCommand(command) })
	r.world.Run(func() { r.world.Sleep(time.Nanosecond) })
	return "started"
}

func (r *runner) runCommand(command *Command) {
	handler, startTime, isTimed := r.handlers[command.Name], r.world.Now(), command.Flag("timed")
	resolution := cmp.Or(command.Duration("timed"), time.Millisecond)
	if handler == nil {
		command.Fatalf("unknown command; the commands are %q", slices.Sorted(maps.Keys(r.handlers)))
	}
	r.world.After(commandTimeout, func() {
		if !command.isDone && command.Name != "advance" {
			command.Fatalf("no result within %s", commandTimeout)
		}
	})
	handler(command)
	command.checkArgumentsWereRead()
	if isTimed {
		command.Printf("after %s", (r.world.Now() - startTime).Round(resolution))
	}
	command.isDone = true
	r.finished.Broadcast()
}

func (r *runner) advanceTime(command *Command) {
	r.world.Sleep(command.parseDuration(command.NextWord()))
}

func (r *runner) runLines(command *Command) {
	for _, line := range command.Lines() {
		r.runCommand(line)
	}
}

func (r *runner) findStarted(command *Command) (label string, started *Command) {
	label = command.NextWord()
	if r.started[label] == nil {
		command.Fatalf("no command has the label %q", label)
	}
	return label, r.started[label]
}

func (r *runner) pollCommand(command *Command) {
	label, started := r.findStarted(command)
	if !started.isDone {
		command.Printf("pending")
		return
	}
	delete(r.started, label)
	command.Printf("%s", started.formatOutput())
}

func (r *runner) awaitCommand(command *Command) {
	label, started := r.findStarted(command)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for !started.isDone {
		r.finished.Wait()
	}
	delete(r.started, label)
	command.Printf("%s", started.formatOutput())
}
