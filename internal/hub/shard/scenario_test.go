package shard_test

import (
	"cmp"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub"
	"leasefs/internal/storage/kv/memkv"
	"leasefs/internal/testing/scenario"
	"leasefs/internal/testing/scenario/hubnotation"
	"leasefs/internal/testing/sim/simnet"
	"leasefs/internal/testing/sim/simobjects"
	"leasefs/internal/testing/sim/simsched"
)

const (
	shardCount = 2
	leaseTerm  = 30 * time.Second
	oneWayTime = 50 * time.Millisecond
	hubName    = "hub"
	// startupTime exceeds the time in which every shard gets its leader.
	startupTime = 200 * time.Millisecond
)

// TestScenarios runs the files in testdata against one hub node with two shards, a lease term of 30 s and a disk without latency.
// Its offices are 100 ms of round trip away. Package hubnotation defines PATH and the lines of a commit.
//
// The hub:
//
//	stop                      an orderly shutdown
//	restart                   a power loss, after which each shard has a new leader
//	rebuild                   a restart with an empty disk, from the archive
//	objects fail|work         the object store that has the archive
//	shard DIRECTORY           prints its shard
//	tree | conflicts | locks [idle] | lookup PATH | history PATH
//
// A SESSION is OFFICE or OFFICE.SUFFIX. From its first open on, it sends a heartbeat each second, follows the feed and answers
// recalls. It releases a recalled name unless that is in use.
//
//	open SESSION [epoch=N] [manual]       manual: it does not poll for recalls
//	cut SESSION | heal SESSION
//	feed SESSION pause|resume
//	use SESSION PATH [end]                the name is open: the session refuses recalls, and vetoes moves
//	heartbeat SESSION                     sends one more, and prints the answer of each shard
//	acquire SESSION PATH [wait=5s] [optional=(NAME,...)] [directory] [speculative] [recall] [shared-lock=FILE] [changes]
//	release SESSION PATH [fence=N] [keep=(NAME,...)]
//	recalls SESSION [in=DIRECTORY] [wait=0s]         polls the shard of that directory
//	answer SESSION PATH refuse | uploaded=BYTES remaining=BYTES | notice [refuse]
//	commit SESSION [acquire] [quiet]      a mutation has the fence of the last grant; acquire: asks for each name first
//	move SESSION DIRECTORY PATH | rmdir SESSION DIRECTORY [salvaged base=VERSION]
//	    both take [operation=ID] [deadline=DURATION], and acquire their names unless they have the flag "held"
//	watch SESSION cursor=N [wait=0s]      reads the feed of the root's shard
//	reclaim SESSION PATH | resynchronize SESSION
func TestScenarios(t *testing.T) {
	scenario.Run(t, "testdata", func(t *testing.T, world *simsched.World) scenario.Handlers {
		f := &fixture{
			t: t, world: world, network: simnet.New(world), machine: world.NewMachine(hubName), store: memkv.New(nil),
			objects: simobjects.New(func() { world.Sleep(time.Nanosecond) }), notation: hubnotation.New(shardCount), sessions: map[string]*session{},
		}
		f.administrator = f.newSession("")
		f.startHub()
		handlers := scenario.Handlers{
			"stop": func(*scenario.Command) { f.node.Close() }, "restart": f.restartHub, "rebuild": f.rebuildHub, "objects": f.setObjectStore, "shard": f.printShard, "open": f.openSession,
			"tree": f.printTree, "conflicts": f.printConflicts, "locks": f.printLocks, "lookup": f.printEntry, "history": f.printHistory,
		}
		for name, run := range sessionCommands {
			handlers[name] = func(c *scenario.Command) { run(f.readSession(c), c) }
		}
		return handlers
	})
}

type fixture struct {
	t             *testing.T
	world         *simsched.World
	network       *simnet.Network
	machine       *simsched.Machine
	node          *hub.Node
	store         *memkv.Store
	objects       *simobjects.Store
	notation      *hubnotation.Notation
	sessions      map[string]*session
	administrator *session // has no office, and so only reads
}

func (f *fixture) startHub() {
	process := f.machine.StartProcess()
	var err error
	f.node, err = hub.NewNode(hub.Config{
		Node: hubName, Nodes: []string{hubName}, ShardCount: shardCount, LeaseTerm: leaseTerm,
		Scheduler: process, Store: f.store, Objects: f.objects, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(f.t, err)
	f.network.Attach(hubName, process).Server = f.node
	f.world.Sleep(startupTime)
}

func (f *fixture) restartHub(*scenario.Command) {
	f.store = f.store.CloneAfterCrash(f.world.Random(), nil)
	f.machine.Reboot()
	f.startHub()
}

func (f *fixture) rebuildHub(*scenario.Command) {
	f.store = memkv.New(nil)
	f.machine.Reboot()
	f.startHub()
}

func (f *fixture) setObjectStore(c *scenario.Command) {
	f.objects.OutageCount = map[bool]int{true: 1}[readChoice(c, "fail", "work")]
}

// readChoice reports whether the next word of c is first. It fails the test unless it is one of the two.
func readChoice(c *scenario.Command, first, second string) bool {
	word := c.NextWord()
	if word != first && word != second {
		c.Fatalf("%q is neither %q nor %q", word, first, second)
	}
	return word == first
}

func selectShard(directoryID string) uint32 { return namespace.SelectShard(directoryID, shardCount) }

func (f *fixture) printShard(c *scenario.Command) {
	c.Printf("%d", selectShard(f.notation.ParseDirectory(c, c.NextWord())))
}

func (f *fixture) printTree(c *scenario.Command) {
	f.notation.PrintTree(c, func(directoryID string) (entries []*api.Entry) {
		list := &api.ListRequest{Directories: []*api.Key{{DirectoryId: directoryID}}}
		for _, page := range f.administrator.call(c, &api.HubRequest{Body: &api.HubRequest_List{List: list}}).GetList().GetPages() {
			entries = append(entries, page.Entries...)
		}
		return entries
	})
}

func (f *fixture) printConflicts(c *scenario.Command) {
	request := &api.HubRequest{Body: &api.HubRequest_ListConflicts{ListConflicts: &api.ListConflictsRequest{IncludeResolved: true}}}
	for _, conflict := range f.administrator.call(c, request).GetListConflicts().GetConflicts() {
		c.Printf("%s", hubnotation.FormatConflict(conflict))
	}
}

func (f *fixture) printLocks(c *scenario.Command) {
	request := &api.HubRequest{Body: &api.HubRequest_ListLocks{ListLocks: &api.ListLocksRequest{IncludeIdle: c.Flag("idle")}}}
	for _, lock := range f.administrator.call(c, request).GetListLocks().GetLocks() {
		text := scenario.FormatIf(lock.InUse, " in-use") + scenario.FormatIf(lock.Unreachable, " unreachable")
		for _, waiter := range lock.Waiters {
			text += " waiter=" + waiter.Office
		}
		c.Printf("%s: %s fence=%d%s%s", cmp.Or(lock.Path, "."), lock.User.Office, lock.Fence, text, formatProgress(lock.Progress))
	}
}

func (f *fixture) printEntry(c *scenario.Command) {
	lookup := &api.LookupRequest{Key: f.notation.ReadKey(c).Encode()}
	if response := f.administrator.call(c, &api.HubRequest{Body: &api.HubRequest_Lookup{Lookup: lookup}}); response != nil {
		f.notation.PrintEntries(c, []*api.Entry{response.Lookup.Entry})
	}
}

func (f *fixture) printHistory(c *scenario.Command) {
	history := &api.HistoryRequest{Key: f.notation.ReadKey(c).Encode()}
	f.notation.PrintEntries(c, f.administrator.call(c, &api.HubRequest{Body: &api.HubRequest_History{History: history}}).GetHistory().GetVersions())
}

func (f *fixture) openSession(c *scenario.Command) {
	name := c.NextWord()
	s, isKnown := f.sessions[name]
	if !isKnown {
		s = f.newSession(name)
		f.sessions[name] = s
	}
	if s.openShards(c); !isKnown {
		s.startTasks(c.Flag("manual"))
	}
}

func (f *fixture) readSession(c *scenario.Command) *session {
	name := c.NextWord()
	if f.sessions[name] == nil {
		c.Fatalf("session %q has not been opened", name)
	}
	return f.sessions[name]
}
