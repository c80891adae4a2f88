package state

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/storage/kv"
	"leasefs/internal/storage/kv/memkv"
)

type memoryStore struct{ *memkv.Store }

func (s memoryStore) Set(key string, value []byte) { s.Apply([]kv.Write{{Key: key, Value: value}}) }
func (s memoryStore) Delete(key string)            { s.Apply([]kv.Write{{Key: key, Delete: true}}) }

// scenario runs the files in testdata against one shard. All names are in the root, and a session is
// written OFFICE or OFFICE.SESSION. The commands:
//
//	open SESSION                 opens or revives the session, and prints its revocations
//	expire SESSION
//	acquire SESSION NAME [optional=(NAME,...)] [directory]    the NAME "." is the directory lease alone
//	release SESSION NAME fence=N [keep=(NAME,...)]
//	commit SESSION [operation=ID] [salvaged] [barrier=POSITION]   with one mutation on each input line:
//	    put|mkdir|delete NAME [version=] [base=] [fence=] [edit=] [sequence=] [mode=] [preserve=]
//	        [file=] [permissions=] [generation=] [target=] [companion] [nosave]
//	advance DURATION
//	list | leases | conflicts | history NAME
//
// A commit without a barrier is repeated until its announcements have passed.
type scenario struct {
	t              *testing.T
	store          memoryStore
	view           View
	now            time.Time
	operationCount int
}

func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		store := memoryStore{memkv.New(nil)}
		s := &scenario{t: t, store: store, view: NewView(store), now: time.Date(2027, 1, 8, 9, 14, 0, 0, time.UTC)}
		datadriven.RunTest(t, path, func(_ *testing.T, data *datadriven.TestData) string {
			return cmp.Or(strings.Join(s.runCommand(data), "\n"), "ok")
		})
	})
}

type arguments []datadriven.CmdArg

func (a arguments) getValues(key string) []string {
	for _, argument := range a {
		if argument.Key == key {
			return append([]string{}, argument.Vals...)
		}
	}
	return nil
}

func (a arguments) hasFlag(key string) bool   { return a.getValues(key) != nil }
func (a arguments) getText(key string) string { return strings.Join(a.getValues(key), "") }

func (a arguments) getNumber(key string) uint64 {
	number, _ := strconv.ParseUint(a.getText(key), 0, 64)
	return number
}

// parseSpelling reads "+" as a space and ";" as a comma, which datadriven would split at.
func parseSpelling(text string) string { return strings.NewReplacer("+", " ", ";", ",").Replace(text) }

func parseKey(text string) namespace.Key {
	if text == "." {
		return namespace.Key{DirectoryID: namespace.RootID}
	}
	return namespace.NewKey(namespace.RootID, parseSpelling(text))
}

func parseRequester(text string) *api.Requester {
	office, _, _ := strings.Cut(text, ".")
	return &api.Requester{Office: office, LeaseSessionId: text, Epoch: 1}
}

func (s *scenario) apply(requester *api.Requester, command *api.ShardCommand) *Result {
	command.Requester, command.Time = requester, s.now.UnixNano()
	return Machine{ShardCount: 1, FeedBytes: DefaultFeedBytes}.Apply(s.store, EncodeCommand(command))
}

func (s *scenario) runCommand(data *datadriven.TestData) (lines []string) {
	args := arguments(data.CmdArgs)
	switch data.Cmd {
	case "advance":
		duration, err := time.ParseDuration(args[0].Key)
		require.NoError(s.t, err)
		s.now = s.now.Add(duration)
	case "list":
		s.view.ScanEntries(parseKey("."), func(entry *api.Entry) bool {
			lines = append(lines, formatEntry(entry))
			return true
		})
	case "history":
		s.view.ScanVersions(parseKey(args[0].Key), 0, func(version *api.Entry, wasHead bool) bool {
			lines = append(lines, fmt.Sprintf("#%d %s%s", version.VersionNumber, formatEntry(version), formatFlag(" never-head", !wasHead)))
			return true
		})
	case "leases":
		s.view.ScanLeases("", func(key namespace.Key, held lease.Lease) bool {
			lines = append(lines, fmt.Sprintf("%s: %s fence=%d", cmp.Or(key.Name, "."), held.Holder.SessionID, held.Fence))
			return true
		})
	case "listed":
		s.view.ScanListedCopies(func(conflict *api.Conflict) bool {
			s.view.ScanVersions(namespace.DecodeKey(conflict.Copy), 0, func(version *api.Entry, _ bool) bool {
				require.NoError(s.t, s.view.CheckVersion(version, false))
				s.view.LimitListedCopy(version)
				lines = append(lines, formatEntry(version))
				return true
			})
			return true
		})
	case "collect":
		expired, _ := s.view.FindExpiredVersions(nil, &api.RetentionPolicy{}, s.now.UnixNano())
		s.apply(nil, &api.ShardCommand{Body: &api.ShardCommand_Collect{Collect: &api.CollectionCommand{Retire: expired}}})
	case "conflicts":
		s.view.ScanConflicts(func(conflict *api.Conflict) {
			lines = append(lines, fmt.Sprintf("%s: %s%s%s", conflict.CopyPath, conflict.Cause,
				formatFlag(" applied", conflict.Applied), formatFlag(" resolved", conflict.Resolved)))
		})
	default:
		return s.runSessionCommand(data, parseRequester(args[0].Key), args[1:])
	}
	return lines
}

func (s *scenario) runSessionCommand(data *datadriven.TestData, requester *api.Requester, args arguments) (lines []string) {
	holder := lease.DecodeHolder(requester)
	var result *Result
	switch data.Cmd {
	case "open":
		result = s.apply(requester, &api.ShardCommand{Body: &api.ShardCommand_OpenSession{OpenSession: &api.OpenSessionCommand{RegrantWait: 1}}})
		for _, revocation := range s.view.ListRevocations(holder, 0) {
			lines = append(lines, fmt.Sprintf("revoked %s fence=%d", revocation.Key.Name, revocation.Fence))
		}
	case "expire":
		result = s.apply(nil, &api.ShardCommand{Body: &api.ShardCommand_Checkpoint{Checkpoint: &api.CheckpointCommand{
			Sessions: []*api.SessionCheckpoint{{Holder: holder.Encode(), Serial: s.view.GetSession(holder).Serial}},
		}}})
	case "acquire":
		result = s.apply(requester, &api.ShardCommand{Body: &api.ShardCommand_Acquire{Acquire: &api.AcquireRequest{
			Key: parseKey(args[0].Key).Encode(), Generation: s.view.GetSession(holder).GetGeneration(),
			OptionalNames: args.getValues("optional"), DirectoryLease: args[1:].hasFlag("directory"),
		}}})
		for _, grant := range result.Grants {
			lines = append(lines, fmt.Sprintf("%s: fence=%d%s%s%s", cmp.Or(grant.Key.Name, "."), grant.Fence,
				formatFlag(" announced", grant.Entry.GetAnnounced()), formatFlag(" shared", grant.Shared),
				formatFlag(fmt.Sprint(" exclusions=", grant.Exclusions), grant.Exclusions != nil)))
		}
		if lines == nil {
			lines = []string{"held"}
		}
	case "release":
		result = s.apply(requester, &api.ShardCommand{Body: &api.ShardCommand_Release{Release: &api.ReleaseCommand{
			Leases: []*api.LeaseRelease{{Key: parseKey(args[0].Key).Encode(), Fence: args.getNumber("fence"), KeepNames: args.getValues("keep")}},
		}}})
	case "commit":
		return s.commitGroup(requester, args, data.Input)
	default:
		s.t.Fatalf("unknown command %q", data.Cmd)
	}
	if result.Error != nil {
		return []string{result.Error.Code.String()}
	}
	return lines
}

func (s *scenario) commitGroup(requester *api.Requester, args arguments, input string) []string {
	s.operationCount++
	request := &api.CommitRequest{OperationId: cmp.Or(args.getText("operation"), strconv.Itoa(s.operationCount)), Salvaged: args.hasFlag("salvaged")}
	for line := range strings.Lines(input) {
		request.Mutations = append(request.Mutations, s.parseMutation(requester.Office, line))
	}
	for barrier := args.getNumber("barrier"); ; {
		result := s.apply(requester, &api.ShardCommand{BarrierPosition: barrier, Body: &api.ShardCommand_Commit{Commit: &api.CommitCommand{Request: request}}})
		require.Nil(s.t, result.Error)
		if result.Announced == nil {
			lines := []string{map[bool]string{false: "accepted", true: "rejected"}[result.Commit.Rejected]}
			for _, entry := range result.Commit.Entries {
				lines = append(lines, formatEntry(entry))
			}
			return lines
		}
		if barrier = result.Position; args.hasFlag("barrier") {
			return []string{fmt.Sprintf("wait for position %d: %s", barrier, result.Announced[0].Name)}
		}
	}
}

func (s *scenario) parseMutation(office, line string) *api.Mutation {
	verb, parsed, err := datadriven.ParseLine(line)
	require.NoError(s.t, err)
	args, key := arguments(parsed[1:]), parseKey(parsed[0].Key)
	mutation := &api.Mutation{
		Key: key.Encode(), Fence: args.getNumber("fence"), BaseVersionId: args.getText("base"), VersionId: args.getText("version"),
		EditSessionId: args.getText("edit"), Sequence: args.getNumber("sequence"), PreserveVersionId: args.getText("preserve"),
		Mode: api.Mutation_Mode(api.Mutation_Mode_value[args.getText("mode")]), Companion: args.hasFlag("companion"),
		User: &api.User{Office: office, Name: "alice"}, SaveTime: s.now.UnixNano(), DirectoryGeneration: args.getNumber("generation"),
	}
	if verb != "delete" {
		mutation.IsSave = verb == "put" && !args.hasFlag("nosave")
		mutation.Inode = &api.Inode{
			Kind: api.Kind_KIND_FILE, Name: parseSpelling(parsed[0].Key), FileId: cmp.Or(args.getText("file"), "file"), Mode: uint32(args.getNumber("permissions")),
		}
	}
	if args.hasFlag("replaced") {
		mutation.Replaced = &api.ReplacedVersion{VersionId: args.getText("replaced"), Visible: args.hasFlag("visible")}
	}
	if text := args.getText("bytes"); text != "" {
		hash := sha256.Sum256([]byte(text))
		ref := &api.ChunkRef{Hash: hash[:], Length: uint64(len(text)), PackId: identifier.Derive(mutation.VersionId)}
		mutation.Inode.Content = &api.Content{Size: ref.Length, Chunks: []*api.ChunkRef{ref}}
	}
	if args.hasFlag("target") {
		mutation.Inode.Kind, mutation.Inode.SymlinkTarget = api.Kind_KIND_SYMLINK, []byte(args.getText("target"))
	}
	if verb == "mkdir" {
		mutation.Inode.Kind, mutation.Inode.FileId = api.Kind_KIND_DIRECTORY, namespace.DeriveDirectoryID(key, mutation.DirectoryGeneration)
	}
	require.NoError(s.t, namespace.ValidateMutation(mutation))
	return mutation
}

func formatFlag(text string, isSet bool) string {
	if isSet {
		return text
	}
	return ""
}

func formatEntry(entry *api.Entry) string {
	text := entry.Key.Name + ": absent"
	if inode := entry.Inode; inode != nil {
		text = fmt.Sprintf("%s%s: %s fence=%d", inode.Name, formatFlag("/", namespace.IsDirectory(inode)), entry.VersionId, entry.Fence) +
			formatFlag(fmt.Sprintf(" permissions=%#o", inode.Mode), inode.Mode != 0)
	}
	return text + formatFlag(" announced", entry.Announced) + formatFlag(" hidden", entry.Hidden) +
		formatFlag(fmt.Sprint(" generation=", entry.DirectoryGeneration), entry.DirectoryGeneration != 0)
}
