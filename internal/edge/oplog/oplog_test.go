package oplog

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/replica/replicatest"
)

// fixture is a log in front of a model of the hub's heads.
type fixture struct {
	store replicatest.Store
	log   *Log
	heads map[namespace.Key]string
}

func newFixture() *fixture {
	created := &fixture{heads: map[namespace.Key]string{}}
	created.log = Load(&created.store, 0)
	return created
}

func parseKey(path string) namespace.Key {
	if directoryID, name, hasDirectory := strings.Cut(path, "/"); hasDirectory {
		return namespace.Key{DirectoryID: directoryID, Name: name}
	}
	return namespace.Key{DirectoryID: namespace.RootID, Name: path}
}

func (f *fixture) getVersion(key namespace.Key) string {
	if last := f.log.GetLast(key); last != nil {
		return last.Mutation.GetVersionId()
	}
	return f.heads[key]
}

// newRecord returns a put of version, or a deletion if version is empty.
func (f *fixture) newRecord(path, version, session string) *Record {
	key := parseKey(path)
	mutation := &api.Mutation{Key: key.Encode(), BaseVersionId: f.getVersion(key), VersionId: version, EditSessionId: session}
	if version != "" {
		mutation.Inode, mutation.IsSave = &api.Inode{Kind: api.Kind_KIND_FILE}, true
	}
	return &Record{Mutation: mutation}
}

func (f *fixture) listReadyGroups() []*Group {
	return slices.DeleteFunc(slices.Collect(f.log.Waiting), func(group *Group) bool { return len(f.log.ListPredecessors(group)) > 0 })
}

func (f *fixture) commit(t require.TestingT, group *Group) {
	f.log.Claim(group)
	for _, record := range group.Records {
		require.Equal(t, f.heads[record.Key()], record.Mutation.GetBaseVersionId(), "base of %s", record.Key())
		f.heads[record.Key()] = record.Mutation.GetVersionId()
	}
	f.log.Remove(group)
}

func formatLog(log *Log) string {
	var lines []string
	for group := range log.Waiting {
		var records []string
		for _, record := range group.Records {
			records = append(records, fmt.Sprintf("%s:%s>%s", record.Key().Name, record.Mutation.GetBaseVersionId(), record.Mutation.GetVersionId()))
		}
		if group.IsSealed {
			records = append(records, "(sealed)")
		}
		if len(log.ListPredecessors(group)) > 0 {
			records = append(records, "(waits)")
		}
		lines = append(lines, strings.Join(records, " ")+"\n")
	}
	return strings.Join(lines, "")
}

// TestScenarios runs operations, one per line, and prints each group as name:base>version.
func TestScenarios(t *testing.T) {
	datadriven.RunTest(t, "testdata/groups", func(t *testing.T, data *datadriven.TestData) string {
		f := newFixture()
		for line := range strings.Lines(data.Input) {
			words := strings.Fields(line)
			session := "s1"
			if slices.Contains(words, "other-session") {
				session = "s2"
			}
			var records []*Record
			switch words[0] {
			case "head":
				f.heads[parseKey(words[1])] = words[2]
				continue
			case "put":
				records = []*Record{f.newRecord(words[1], words[2], session)}
			case "delete":
				records = []*Record{f.newRecord(words[1], "", session)}
			case "rename":
				records = []*Record{f.newRecord(words[1], "", session), f.newRecord(words[2], words[3], session)}
			case "mkdir":
				records = []*Record{f.newRecord(words[1], words[2], session)}
				records[0].Mutation.Inode = &api.Inode{Kind: api.Kind_KIND_DIRECTORY, FileId: words[1]}
			}
			records[0].DiscardsPrevious = slices.Contains(words, "discard")
			if slices.Contains(words, "recovery") {
				records[0].Mutation.Mode = api.Mutation_RECOVERY
			}
			f.log.Append(records, slices.Contains(words, "end-group"))
		}
		require.Equal(t, formatLog(f.log), formatLog(Load(&f.store, 0)), "the log after a restart")
		return formatLog(f.log)
	})
}

// Any series of operations and restarts drains with each base equal to its head, and ends in the last state.
func TestLogDrainsToTheLastState(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture()
		expected := map[namespace.Key]string{}
		paths := rapid.SampledFrom([]string{"a", "b", "c", "d", "a.dbf", "a-wal", "b.dbf"})
		versionCount := 0
		change := func(t *rapid.T, removed, put string) {
			session := rapid.SampledFrom([]string{"s1", "s2"}).Draw(t, "session")
			var records []*Record
			if removed != "" {
				if expected[parseKey(removed)] == "" || removed == put {
					t.Skip("nothing to remove")
				}
				records = append(records, f.newRecord(removed, "", session))
				records[0].DiscardsPrevious = rapid.Bool().Draw(t, "discards")
			}
			if versionCount++; put != "" {
				records = append(records, f.newRecord(put, fmt.Sprint("v", versionCount), session))
			}
			for _, record := range records {
				expected[record.Key()] = record.Mutation.GetVersionId()
			}
			f.log.Append(records, rapid.IntRange(0, 9).Draw(t, "endsGroup") == 0)
		}
		t.Repeat(map[string]func(*rapid.T){
			"put":     func(t *rapid.T) { change(t, "", paths.Draw(t, "path")) },
			"delete":  func(t *rapid.T) { change(t, paths.Draw(t, "path"), "") },
			"rename":  func(t *rapid.T) { change(t, paths.Draw(t, "source"), paths.Draw(t, "destination")) },
			"restart": func(*rapid.T) { f.log = Load(&f.store, 0) },
			"seal set": func(t *rapid.T) {
				if open := f.log.ListOpenGroups(namespace.NewSetID(parseKey(paths.Draw(t, "path")), false)); len(open) > 0 {
					f.log.SealTogether(open)
				}
			},
			"commit": func(t *rapid.T) {
				if ready := f.listReadyGroups(); len(ready) > 0 {
					f.commit(t, ready[rapid.IntRange(0, len(ready)-1).Draw(t, "group")])
				}
			},
		})
		for f.log.Len() > 0 {
			ready := f.listReadyGroups()
			require.NotEmpty(t, ready, "deadlock in\n%s", formatLog(f.log))
			f.commit(t, ready[0])
		}
		for key, version := range expected {
			require.Equal(t, version, f.heads[key], key)
		}
		require.Zero(t, f.store.Len())
		require.Empty(t, f.log.ListSets())
	})
}

func TestGroupSizeIsBounded(t *testing.T) {
	f := newFixture()
	f.heads[parseKey("0")] = "v0"
	for index := range 3 * namespace.MaxGroupMutations {
		f.log.Append([]*Record{f.newRecord(fmt.Sprint(index), "", "s1"), f.newRecord(fmt.Sprint(index+1), fmt.Sprint("v", index+1), "s1")}, false)
	}
	for group := range f.log.Waiting {
		require.LessOrEqual(t, len(group.Records), namespace.MaxGroupMutations)
	}
	require.Equal(t, 6*namespace.MaxGroupMutations, f.log.Len())
}

// Format 6 has let a record join a group that an rmdir waits for, although the record waits for that rmdir.
func TestStoredCycleThroughARemovalDrains(t *testing.T) {
	f := newFixture()
	f.heads[parseKey("project")], f.heads[parseKey("old/plan")] = "d1", "v1"
	store := func(record *Record, sequence, groupID uint64) {
		record.Mutation.Sequence, record.group = sequence, &Group{id: groupID, sealOrder: sequence}
		f.store.Apply(record.Encode(record.formatStoreKey()), encodeSeal(record.group))
	}
	removal, creation := f.newRecord("project", "", ""), f.newRecord("project", "d2", "")
	removal.RemovedDirectoryID = "old"
	creation.Mutation.BaseVersionId, creation.Mutation.Inode = "", &api.Inode{Kind: api.Kind_KIND_DIRECTORY, FileId: "new"}
	store(f.newRecord("old/plan", "", ""), 1, 1)
	store(removal, 2, 2)
	store(creation, 3, 3)
	store(f.newRecord("new/plan", "v2", ""), 4, 1)
	for f.log = Load(&f.store, 0); f.log.Len() > 0; {
		ready := f.listReadyGroups()
		require.Len(t, ready, 1, formatLog(f.log))
		f.commit(t, ready[0])
	}
	require.Equal(t, "v2", f.heads[parseKey("new/plan")])
}
