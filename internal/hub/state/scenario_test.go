package state

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/storage/kv"
	"leasefs/internal/storage/kv/memkv"
	"leasefs/internal/testing/scenario"
	"leasefs/internal/testing/scenario/hubnotation"
	"leasefs/internal/testing/sim/simsched"
)

var startTime = time.Date(2027, 1, 8, 9, 14, 0, 0, time.UTC)

type memoryStore struct{ *memkv.Store }

func (s memoryStore) Set(key string, value []byte) { s.Apply([]kv.Write{{Key: key, Value: value}}) }
func (s memoryStore) Delete(key string)            { s.Apply([]kv.Write{{Key: key, Delete: true}}) }

// TestScenarios runs the files in testdata against the only shard of a hub. Package hubnotation defines PATH and the
// lines of a commit. A SESSION is OFFICE or OFFICE.SUFFIX.
//
//	revision is=N                          later groups have this Mutation.revision, as in the log of an earlier release
//	open SESSION [epoch=N]                opens or revives the session, and prints its revocations
//	expire SESSION [serial=N]             its catalog stays at the present feed position until the next open
//	acquire SESSION PATH [optional=(NAME,...)] [directory] [generation=N]
//	release SESSION PATH fence=N [keep=(NAME,...)] [partial] [successor=SESSION]
//	commit SESSION [barrier=POSITION] [acquire] [quiet]      acquire: first takes each name from its holder
//	prepare SESSION id=ID                 with the lines of a commit
//	move SESSION DIRECTORY PATH id=ID fence=N destination-fence=N | rmdir SESSION DIRECTORY id=ID fence=N      these only prepare
//	decide id=ID [abort]
//	restore                               the state is loaded from the archive
//	collect                               retires every version that the shortest retention allows
//	list [in=DIRECTORY] | tree | leases | conflicts | listed | history PATH
//
// A command without a barrier is repeated until its announcements have passed.
func TestScenarios(t *testing.T) {
	scenario.Run(t, "testdata", func(t *testing.T, world *simsched.World) scenario.Handlers {
		store := memoryStore{memkv.New(nil)}
		f := &fixture{
			t: t, world: world, store: store, view: NewView(store), notation: hubnotation.New(1),
			epochs: map[string]uint64{}, frozenPositions: map[string]uint64{}, movedDirectories: map[string]*api.Inode{},
		}
		return scenario.Handlers{
			"revision": f.setRevision, "open": f.openSession, "expire": f.expireSession, "acquire": f.acquireLease, "release": f.releaseLease,
			"commit": f.commitGroup, "prepare": f.prepareGroup, "move": f.prepareMove, "rmdir": f.prepareRemoval, "decide": f.decideTransaction,
			"restore": f.restoreArchive, "collect": f.retireVersions, "list": f.printEntries, "tree": f.printTree, "leases": f.printLeases,
			"conflicts": f.printConflicts, "listed": f.printListedCopies, "history": f.printHistory,
		}
	})
}

type fixture struct {
	t                *testing.T
	world            *simsched.World
	store            memoryStore
	view             View
	notation         *hubnotation.Notation
	epochs           map[string]uint64     // by session
	frozenPositions  map[string]uint64     // by expired session
	movedDirectories map[string]*api.Inode // by transaction ID
	restoreCount     uint64
}

func (f *fixture) getTime() time.Time { return startTime.Add(f.world.Now()) }

func (f *fixture) newRequester(session string) *api.Requester {
	office, _, _ := strings.Cut(session, ".")
	requester := &api.Requester{Office: office, LeaseSessionId: session, Epoch: cmp.Or(f.epochs[session], 1)}
	if f.notation.Revision == api.MutationRevision {
		requester.ControlVersion = api.ControlVersion
	}
	return requester
}

func (f *fixture) apply(requester *api.Requester, command *api.ShardCommand) *Result {
	command.Requester, command.Time = requester, f.getTime().UnixNano()
	result := Machine{ShardCount: 1, FeedBytes: DefaultFeedBytes}.Apply(f.store, EncodeCommand(command))
	if f.view.getShard().HasSpaceCounters {
		requireExactCounters(f.t, f.store)
	}
	return result
}

// execute returns nil after it has printed why the command has not taken effect. Like a leader, it then links the directories that need it.
func (f *fixture) execute(c *scenario.Command, requester *api.Requester, command *api.ShardCommand) *Result {
	command.BarrierPosition = c.Number("barrier")
	result := f.apply(requester, command)
	for result.Announced != nil && !c.Flag("barrier") {
		command.BarrierPosition, command.AnnouncedKeys = result.Position, append(command.AnnouncedKeys, result.Announced...)
		result = f.apply(requester, command)
	}
	switch {
	case result.Error != nil:
		c.Printf("%s", result.Error.Code)
	case result.IsBlocked:
		c.Printf("blocked")
	case result.Announced != nil:
		c.Printf("wait for position %d: %s", result.Position, f.notation.FormatKey(result.Announced[0]))
	default:
		for _, directoryID := range result.Restoring {
			if removal := f.view.GetRemoval(directoryID); removal != nil {
				f.execute(c, nil, &api.ShardCommand{Body: &api.ShardCommand_Relink{Relink: removal}})
				f.apply(nil, &api.ShardCommand{Body: &api.ShardCommand_CompleteRestoration{CompleteRestoration: removal}})
			}
		}
		return result
	}
	return nil
}

func (f *fixture) setRevision(c *scenario.Command) { f.notation.Revision = uint32(c.Number("is")) }

func (f *fixture) openSession(c *scenario.Command) {
	session := c.NextWord()
	f.epochs[session] = cmp.Or(c.Number("epoch"), f.epochs[session])
	requester := f.newRequester(session)
	delete(f.frozenPositions, session)
	f.execute(c, requester, &api.ShardCommand{Body: &api.ShardCommand_OpenSession{OpenSession: &api.OpenSessionCommand{RegrantWait: int64(time.Minute)}}})
	for _, revocation := range f.view.Leases().ListRevocations(lease.DecodeHolder(requester), 0) {
		c.Printf("revoked %s fence=%d", f.notation.FormatKey(revocation.Key), revocation.Fence)
	}
}

func (f *fixture) expireSession(c *scenario.Command) {
	holder := lease.DecodeHolder(f.newRequester(c.NextWord()))
	f.frozenPositions[holder.SessionID] = f.view.GetFeedPosition()
	f.execute(c, nil, &api.ShardCommand{Body: &api.ShardCommand_Checkpoint{Checkpoint: &api.CheckpointCommand{
		Sessions: []*api.SessionCheckpoint{{Holder: holder.Encode(), Serial: cmp.Or(c.Number("serial"), f.view.GetSession(holder).Serial)}},
	}}})
}

func (f *fixture) newAcquire(requester *api.Requester, key namespace.Key) *api.AcquireRequest {
	return &api.AcquireRequest{Key: key.Encode(), Generation: f.view.GetSession(lease.DecodeHolder(requester)).GetGeneration()}
}

func (f *fixture) printGrants(c *scenario.Command, grants []*api.Grant) {
	if grants == nil {
		c.Printf("held")
	}
	for _, grant := range grants {
		c.Printf("%s", f.notation.FormatGrant(grant))
	}
}

func (f *fixture) acquireLease(c *scenario.Command) {
	requester := f.newRequester(c.NextWord())
	request := f.newAcquire(requester, f.notation.ReadKey(c))
	request.Generation = cmp.Or(c.Number("generation"), request.Generation)
	request.OptionalNames, request.DirectoryLease = c.List("optional"), c.Flag("directory")
	if result := f.execute(c, requester, &api.ShardCommand{Body: &api.ShardCommand_Acquire{Acquire: request}}); result != nil {
		f.printGrants(c, result.Grants)
	}
}

func newRelease(release *api.LeaseRelease, successors ...*api.Successor) *api.ShardCommand {
	return &api.ShardCommand{Body: &api.ShardCommand_Release{Release: &api.ReleaseCommand{Leases: []*api.LeaseRelease{release}, Successors: successors}}}
}

func (f *fixture) releaseLease(c *scenario.Command) {
	requester, key := f.newRequester(c.NextWord()), f.notation.ReadKey(c)
	var successors []*api.Successor
	for _, session := range c.List("successor") {
		successors = append(successors, &api.Successor{Requester: f.newRequester(session), Request: f.newAcquire(f.newRequester(session), key)})
	}
	release := &api.LeaseRelease{Key: key.Encode(), Fence: c.Number("fence"), KeepNames: c.List("keep"), IsPartial: c.Flag("partial")}
	if result := f.execute(c, requester, newRelease(release, successors...)); result != nil {
		for _, granted := range result.Successors {
			f.printGrants(c, granted.Grants)
		}
	}
}

// takeLease returns the fence of a grant that follows the release by any other unexpired holder.
func (f *fixture) takeLease(requester *api.Requester, key namespace.Key) uint64 {
	if held, isHeld := lease.Find(f.view, key); isHeld && held.Holder != lease.DecodeHolder(requester) && !f.view.IsExpired(held.Holder) {
		f.apply(f.newRequester(held.Holder.SessionID), newRelease(&api.LeaseRelease{Key: key.Encode(), Fence: held.Fence}))
	}
	result := f.apply(requester, &api.ShardCommand{Body: &api.ShardCommand_Acquire{Acquire: f.newAcquire(requester, key)}})
	require.NotEmpty(f.t, result.Grants, "grant of %q: %v", key, result.Error)
	return result.Grants[0].Fence
}

func (f *fixture) parseCommit(c *scenario.Command, requester *api.Requester) *api.CommitRequest {
	position := cmp.Or(f.frozenPositions[requester.LeaseSessionId], f.view.GetFeedPosition())
	sender := hubnotation.Sender{Office: requester.Office, Time: f.getTime(), FeedPositions: []uint64{position}}
	if c.Flag("acquire") {
		sender.FindFence = func(key namespace.Key) uint64 { return f.takeLease(requester, key) }
	}
	return f.notation.ParseCommit(c, sender)
}

func (f *fixture) commitGroup(c *scenario.Command) {
	requester, isQuiet := f.newRequester(c.NextWord()), c.Flag("quiet")
	result := f.execute(c, requester, &api.ShardCommand{Body: &api.ShardCommand_Commit{Commit: &api.CommitCommand{Request: f.parseCommit(c, requester)}}})
	if result == nil {
		return
	}
	if f.notation.ObserveEntries(result.Commit.Entries...); !isQuiet || result.Commit.Rejected {
		f.notation.PrintOutcome(c, result.Commit)
	}
}

func (f *fixture) preparePart(c *scenario.Command, requester *api.Requester, part *api.TransactionPart) {
	part.TransactionId = c.Text("id")
	if result := f.execute(c, requester, &api.ShardCommand{Body: &api.ShardCommand_Prepare{Prepare: part}}); result != nil {
		f.movedDirectories[part.TransactionId] = result.Prepare.Directory
		c.Printf("%s", result.Prepare.Vote)
	}
}

func (f *fixture) prepareGroup(c *scenario.Command) {
	requester := f.newRequester(c.NextWord())
	f.preparePart(c, requester, &api.TransactionPart{Work: &api.TransactionPart_Commit{Commit: f.parseCommit(c, requester)}})
}

// readDirectory returns the directory whose label is the next word of c, and its name with the argument "fence".
func (f *fixture) readDirectory(c *scenario.Command) (directoryID string, name *api.LeaseRef) {
	directoryID = f.notation.ParseDirectory(c, c.NextWord())
	key, _ := f.notation.ParsePath(c, f.notation.FormatDirectoryName(directoryID))
	return directoryID, &api.LeaseRef{Key: key.Encode(), Fence: c.Number("fence")}
}

func (f *fixture) prepareMove(c *scenario.Command) {
	requester, request := f.newRequester(c.NextWord()), &api.MoveDirectoryRequest{OperationId: f.notation.ReadOperationID(c)}
	request.DirectoryId, request.Source = f.readDirectory(c)
	key, spelling := f.notation.ParsePath(c, c.NextWord())
	request.Destination, request.DestinationSpelling = &api.LeaseRef{Key: key.Encode(), Fence: c.Number("destination-fence")}, spelling
	request.User = hubnotation.NewUser(requester.Office, "alice")
	f.preparePart(c, requester, &api.TransactionPart{Work: &api.TransactionPart_MoveDirectory{MoveDirectory: request}})
}

func (f *fixture) prepareRemoval(c *scenario.Command) {
	requester, request := f.newRequester(c.NextWord()), &api.RemoveDirectoryRequest{OperationId: f.notation.ReadOperationID(c)}
	request.DirectoryId, request.Name = f.readDirectory(c)
	request.User = hubnotation.NewUser(requester.Office, "alice")
	f.preparePart(c, requester, &api.TransactionPart{Work: &api.TransactionPart_RemoveDirectory{RemoveDirectory: request}})
}

func (f *fixture) decideTransaction(c *scenario.Command) {
	decision := &api.TransactionDecision{TransactionId: c.Text("id"), Committed: !c.Flag("abort"), Directory: f.movedDirectories[c.Text("id")]}
	if result := f.execute(c, nil, &api.ShardCommand{Body: &api.ShardCommand_Decide{Decide: decision}}); result != nil {
		c.Printf("committed=%t", result.Decision.Committed)
		f.notation.PrintEntries(c, result.Feed.GetEntries())
	}
}

func (f *fixture) restoreArchive(*scenario.Command) {
	f.restoreCount++
	Restore(f.store, &api.Restoration{Generation: f.restoreCount})
}

func (f *fixture) retireVersions(c *scenario.Command) {
	expired, _ := f.view.Retention().FindExpiredVersions(nil, &api.RetentionPolicy{}, f.getTime().UnixNano())
	f.execute(c, nil, &api.ShardCommand{Body: &api.ShardCommand_Collect{Collect: &api.CollectionCommand{Retire: expired}}})
}

func (f *fixture) listEntries(directoryID string) (entries []*api.Entry) {
	f.view.ScanEntries(namespace.Key{DirectoryID: directoryID}, func(entry *api.Entry) bool {
		entries = append(entries, entry)
		return true
	})
	return entries
}

func (f *fixture) printEntries(c *scenario.Command) {
	f.notation.PrintEntries(c, f.listEntries(f.notation.ParseDirectory(c, c.Text("in"))))
}

func (f *fixture) printTree(c *scenario.Command) { f.notation.PrintTree(c, f.listEntries) }

func (f *fixture) printHistory(c *scenario.Command) {
	f.view.ScanVersions(f.notation.ReadKey(c), 0, func(version *api.Entry, wasHead bool) bool {
		c.Printf("#%d %s%s", version.VersionNumber, f.notation.FormatEntry(version), scenario.FormatIf(!wasHead, " never-head"))
		return true
	})
}

func (f *fixture) printLeases(c *scenario.Command) {
	f.view.Leases().ScanLeases("", func(key namespace.Key, held lease.Lease) bool {
		c.Printf("%s: %s fence=%d", f.notation.FormatKey(key.Encode()), held.Holder.SessionID, held.Fence)
		return true
	})
}

func (f *fixture) printListedCopies(c *scenario.Command) {
	f.view.Copies().ScanListedCopies(func(conflict *api.Conflict) bool {
		f.view.ScanVersions(namespace.DecodeKey(conflict.Copy), 0, func(version *api.Entry, _ bool) bool {
			require.NoError(f.t, f.view.Retention().CheckVersion(version, false))
			f.view.Copies().LimitListedCopy(version)
			c.Printf("%s", f.notation.FormatEntry(version))
			return true
		})
		return true
	})
}

func (f *fixture) printConflicts(c *scenario.Command) {
	f.view.Copies().ScanConflicts(func(conflict *api.Conflict) { c.Printf("%s", hubnotation.FormatConflict(conflict)) })
}
