package edgetest

import (
	"cmp"
	"path"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/hub"
	"leasefs/internal/testing/scenario"
	"leasefs/internal/testing/sim/simsched"
)

// Commands has functions by the names that scenarios use for them.
type Commands map[string]any

// Blocking wraps a function that must run without the mutex.
type Blocking struct{ Function any }

// Command is one line of a scenario, with the office and the caller that it selects.
type Command struct {
	*scenario.Command
	Client Client
	state  *scenarioState
}

type scenarioState struct {
	cluster *Cluster
	labels  map[string]reflect.Value
	aliases map[string]map[string]int // by prefix and value
	// directoryPaths has the last known path of each directory ID, for those that have no node in an office.
	directoryPaths map[string]string
}

// RunScenarios runs each file below testdata with a Cluster of its own.
//
// Besides the commands of commands.go, a scenario can call each of functions under the office's mutex. An element is
// either Commands, or a function or method expression, which keeps its Go name:
//
//	IsLeaseValid site/plan.dwg at=perth
//	----
//	false
//
// The type of each parameter decides where its value comes from (arguments.go): a receiver is found in the office, a Key is
// read as a path, and so on. The results are printed by type (format.go). Each command also accepts:
//
//	at=OFFICE                      leeds by default
//	user=UID client=ID thread=ID   the caller; the user is 1 in leeds and 2 in perth, and the client has the user's number
//	remote                         makes the caller an SMB client
//	as=LABEL                       keeps the first result for later arguments, instead of printing it
//	op=LABEL                       uses one *call.Operation in several commands
func RunScenarios(t *testing.T, functions ...any) {
	scenario.Run(t, "testdata", func(t *testing.T, world *simsched.World) scenario.Handlers {
		state := &scenarioState{
			cluster: StartCluster(t, world, hub.Config{LeaseTerm: LeaseTerm}), labels: map[string]reflect.Value{},
			aliases: map[string]map[string]int{}, directoryPaths: map[string]string{namespace.RootID: ""},
		}
		handlers := scenario.Handlers{}
		for _, function := range append([]any{fileCommands, faultCommands, stateCommands}, functions...) {
			commands, isNamed := function.(Commands)
			if !isNamed {
				commands = Commands{path.Ext(runtime.FuncForPC(reflect.ValueOf(function).Pointer()).Name())[1:]: function}
			}
			for name, function := range commands {
				require.NotContains(t, handlers, name)
				handlers[name] = func(line *scenario.Command) { state.newCommand(line).callFunction(function) }
			}
		}
		return handlers
	})
}

func (s *scenarioState) newCommand(line *scenario.Command) *Command {
	name := cmp.Or(line.Text("at"), "leeds")
	index := slices.IndexFunc(s.cluster.Offices, func(o *Office) bool { return o.Name == name })
	if index < 0 {
		line.Fatalf("unknown office %q", name)
	}
	uid := uint64(index + 1)
	if line.Flag("user") {
		uid = line.Number("user")
	}
	caller := filesystem.Caller{
		UID: uint32(uid), Client: filesystem.ClientID(cmp.Or(line.Number("client"), uid)), ThreadID: uint32(line.Number("thread")), IsRemote: line.Flag("remote"),
	}
	return &Command{Command: line, Client: Client{Office: s.cluster.Offices[index], Caller: caller}, state: s}
}

// RunLocked runs task under the mutex of the command's office. It is for Blocking functions.
func (c *Command) RunLocked(task func()) {
	waitLoop := Find[monitor.Monitor](c.Client.Office)
	waitLoop.Lock()
	defer waitLoop.Unlock()
	task()
}

func (c *Command) callFunction(function any) {
	blocking, isBlocking := function.(Blocking)
	if isBlocking {
		function = blocking.Function
	}
	called := reflect.ValueOf(function)
	if !isBlocking {
		c.RunLocked(func() { c.printResults(called.Call(c.readArguments(called.Type()))) })
		return
	}
	var arguments []reflect.Value
	c.RunLocked(func() { arguments = c.readArguments(called.Type()) })
	results := called.Call(arguments)
	c.RunLocked(func() { c.printResults(results) })
}

// printResults prints only the error if there is one. A list that is the only result gets a line for each element.
func (c *Command) printResults(results []reflect.Value) {
	if last := len(results) - 1; last >= 0 && results[last].Type() == reflect.TypeFor[error]() {
		if !results[last].IsNil() {
			c.Printf("error: %s", c.Format(results[last].Interface()))
			return
		}
		results = results[:last]
	}
	if label := c.Text("as"); label != "" {
		c.state.labels[label], results = results[0], results[1:]
	}
	var texts []string
	separator := " "
	if len(results) == 1 && results[0].Kind() == reflect.Slice && results[0].Len() > 0 {
		texts, separator = c.formatElements(results[0]), "\n"
	} else {
		for _, result := range results {
			texts = append(texts, c.Format(result.Interface()))
		}
	}
	if len(texts) > 0 {
		c.Printf("%s", strings.Join(texts, separator))
	}
}
