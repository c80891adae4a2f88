package hub

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/storage/kv/memkv"
	"leasefs/internal/testing/sim/simsched"
)

const (
	keyText  = `key: {directory_id: "root" name: "a"}`
	fileText = keyText + ` version_id: "v" inode: {kind: KIND_FILE name: "A" file_id: "f"}`
)

var validRequests = []string{
	`read_references: {directory_id: "root" name: "a"}`,
	`store_references: {format_version: 1 document: {directory_id: "root" name: "a"} directory_ids: "d" references: {name: "b"}}`,
	`describe: {}`,
	`inspect: {locate_directory_id: "root"}`,
	`inspect: {snapshots_directory_id: "root"}`,
	`inspect: {browse: {start: {directory_id: "root" name: "a"} text: "b" only_deleted: true limit: 1}}`,
	`list_locks: {include_idle: true limit: 1 filter: {within: "a" text: "b" after: "c"}}`,
	`heartbeat: {shards: {shard: 1 generation: 1 closed_files: {directory_id: "root" name: "a"}}}`,
	`commit: {operation_id: "o" mutations: {` + keyText + ` resolution: {conflict_id: "c" original_version_id: ""}}}`,
	`commit: {operation_id: "o" mutations: {` + fileText + ` is_save: true replaced: {version_id: "u" visible: true} flush_session_id: "e" changes_permissions: true}}`,
	`commit: {operation_id: "o" mutations: {` + fileText + ` is_save: true} file_sets: {directory_id: "root" stem: "a" branch_id: "b" kept: true members: {name: "a.shp" version_id: "u"}}}`,
	`open_session: {shard: 1 list_leases: true revocation_cursor: 18446744073709551615}`,
	`heartbeat: {shards: {shard: 1 generation: 1 has_open_files: true open_files: {` + keyText + `}}}`,
	`acquire: {` + keyText + ` generation: 1 optional_names: "b" optional_names: "b" directory_lease: true}`,
	`release: {leases: {key: {directory_id: "root"} fence: 1 keep_names: "a"}}`,
	`wait_recalls: {}`,
	`answer_recall: {lease: {` + keyText + `} refusal: {}}`,
	`commit: {operation_id: "o" mutations: {` + fileText + ` is_save: true preserve_version_id: "v"}}`,
	`commit: {operation_id: "o" mutations: {key: {directory_id: "superblock" name: "root"} version_id: "v" inode: {kind: KIND_DIRECTORY file_id: "root"}}}`,
	`commit: {operation_id: "o" salvaged: true mutations: {` + fileText + ` is_save: true edit_session_id: "e" salvaged_session_id: "s"}}`,
	`commit: {operation_id: "o" mutations: {` + fileText + ` revision: 1} file_sets: {directory_id: "root" stem: "a" branch_id: "b" if_stale: true revocation_cursor: 1}}`,
	`commit: {operation_id: "o" mutations: {` + fileText + `} part: {save_id: "s" lease: {` + keyText + ` fence: 1}}}`,
	`decide_save: {save_id: "s" lease: {` + keyText + ` fence: 1} part_count: 1` + strings.Repeat(` revocation_cursors: 0`, testShardCount) + `}`,
	`confirm_archive: {shard: 1 resynchronized_generation: 1}`,
	formatReclaim(`fence: 1 head_version_id: ""`),
	`watch: {cursor: 1 vetoes: {` + keyText + ` position: 1 refusal: {}}}`,
	`follow: {cursors: 1 cursors: 18446744073709551615}`,
	`lookup: {` + keyText + `}`,
	`list: {directories: {directory_id: "root"} descend: true entry_limit: 4294967295}`,
	`remove_directory: {operation_id: "o" name: {` + keyText + `} directory_id: "d"}`,
	`move_directory: {operation_id: "o" source: {` + keyText + `} destination: {` + keyText + `} destination_spelling: "A" directory_id: "d"}`,
	`history: {key: {directory_id: "root"} at_time: 1}`,
	`list_locks: {` + keyText + `}`,
	`list_conflicts: {include_resolved: true}`,
	`resolve_conflict: {directory_id: "root" id: "c"}`,
	`report_usage: {machine: "a" has_bases: true previous_time: 1 bases: {chunks: {}}}`,
}

func formatReclaim(leaseFields string) string {
	return fmt.Sprintf(`reclaim: {shard: %d generation: 1 leases: {%s %s}}`, namespace.SelectShard(namespace.RootID, testShardCount), keyText, leaseFields)
}

func parseRequest(t testing.TB, text string) *api.HubRequest {
	request := &api.HubRequest{}
	require.NoError(t, prototext.Unmarshal([]byte(text), request))
	request.LeaseSessionId = "leeds-session"
	return request
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	formatCommit := func(mutations ...string) string {
		return `commit: {operation_id: "o" mutations: {` + strings.Join(mutations, `} mutations: {`) + `}}`
	}
	formatDeletion := func(shard uint32) string {
		return `key: {directory_id: "` + namespace.DeriveDirectoryID(findDirectoryKey("d", shard), 0) + `" name: "a"}`
	}
	longText := strings.Repeat("a", maxFilterBytes+1)
	for _, test := range []struct{ text, expected string }{
		{`list_locks: {filter: {text: "` + longText + `"}}`, "the filter's size"},
		{`list_conflicts: {filter: {within: "` + longText + `"}}`, "the filter's size"},
		{`inspect: {browse: {start: {directory_id: "d"} limit: 1 text: "` + longText + `"}}`, "the filter's size"},
		{`report_usage: {machine: "a"` + strings.Repeat(" bases: {}", maxListItems+1) + `}`, "number of bases"},
		{formatCommit(fileText + ` flush_session_id: "a\000b"`), "without NUL"},
		{formatCommit(keyText + ` resolution: {conflict_id: "a\000b"}`), "without NUL"},
		{formatCommit(keyText + ` renamed_to: {}`), "renamed_to"},
		{formatCommit(keyText + ` revision: 1000`), "revision"},
		{formatCommit(keyText + `} mutations: {` + keyText + ` revision: 1`), "differ in revision"},
		{formatCommit(keyText + ` cached_commit_position: 1`), "cached_commit_position is set"},
		{`commit: {operation_id: "o" resent: true mutations: {` + fileText + `}}`, "resent or outcome is set"},
		{`commit: {operation_id: "o" mutations: {` + fileText + `} file_sets: {directory_id: "d" stem: "a" branch_id: "b" members: {name: "a" version_id: "a\000b"}}}`, "without NUL"},
		{``, "no known body"},
		{`inspect: {scan_changes: {}}`, "no body that an office may send"},
		{`inspect: {locate_directory_id: ""}`, "locate_directory_id"},
		{`inspect: {browse: {start: {directory_id: "d"}}}`, "limit is 0"},
		{`format_version: 8 describe: {}`, "format_version is 8"},
		{`open_session: {shard: 4}`, "shard is 4"},
		{`acquire: {}`, "directory_id"},
		{`read_references: {directory_id: "d"}`, "key.name is empty"},
		{`store_references: {format_version: 2 document: {directory_id: "d" name: "a"}}`, "format_version 2"},
		{`store_references: {format_version: 1 document: {directory_id: "d" name: "a"} references: {name: "b"}}`, "directory_index 0"},
		{`store_references: {format_version: 1 document: {directory_id: "d" name: "a"}` + strings.Repeat(` directory_ids: "d"`, 30_000) + `}`, "exceeds the limit"},
		{`acquire: {key: {directory_id: "root" name: "A"}}`, "not a folded name"},
		{`acquire: {key: {directory_id: "a\000b" name: "a"}}`, "without NUL"},
		{`acquire: {` + keyText + ` optional_names: ""}`, "key.name is empty"},
		{`acquire: {` + keyText + ` wait: -1}`, "wait is -1ns"},
		{`acquire: {` + keyText + ` user: {office: "perth"}}`, `names a user of office "perth"`},
		{`release: {}`, "number of leases is 0"},
		{`release: {leases: {` + formatDeletion(0) + `} leases: {` + formatDeletion(1) + `}}`, "more than one shard"},
		{`watch: {vetoes: {` + keyText + `}}`, "lacks its refusal"},
		{`follow: {cursors: [1, 1, 1, 1, 1]}`, "number of cursors is 5"},
		{`list: {}`, "number of directories is 0"},
		{`commit: {mutations: {` + fileText + `}}`, "operation_id"},
		{formatCommit(strings.Split(strings.Repeat(keyText+"|", 128)+keyText, "|")...), "number of mutations is 129"},
		{formatCommit(formatDeletion(0), formatDeletion(1), formatDeletion(2)), "shards in the group is 3"},
		{formatCommit(fileText + ` user: {office: "perth"}`), `names a user of office "perth"`},
		{formatCommit(fileText + ` salvaged_session_id: "a\000b"`), "without NUL"},
		{formatReclaim(`head_version_id: "` + strings.Repeat("v", 1000) + `"`), "head_version_id"},
		{formatCommit(keyText + ` version_id: "v"`), "only one of inode and version_id"},
		{formatCommit(strings.Replace(fileText, `"A"`, `"B"`, 1)), "does not fold"},
		{formatCommit(strings.Replace(fileText, `KIND_FILE`, `KIND_DIRECTORY`, 1)), "is not derived"},
		{formatCommit(strings.Replace(fileText, `KIND_FILE`, `KIND_FILE mode: 32768`, 1)), "more than permission bits"},
		{formatCommit(strings.Replace(fileText, `"root"`, `"superblock"`, 1)), "only the root's attributes"},
		{`remove_directory: {operation_id: "o" name: {key: {directory_id: "superblock" name: "root"}} directory_id: "root"}`, "the root cannot"},
	} {
		_, err := prepareRequest("leeds", parseRequest(t, test.text), testShardCount)
		require.Contains(t, err.GetMessage(), test.expected, test.text)
	}
}

func TestInvalidPartsOfASaveAreRefused(t *testing.T) {
	const commitText = `operation_id: "o" mutations: {` + fileText + `}`
	for text, expected := range map[string]string{
		`commit: {` + commitText + ` part: {lease: {` + keyText + `}}}`:                             "save_id",
		`commit: {` + commitText + ` part: {save_id: "s" lease: {key: {directory_id: "root"}}}}`:    "key.name is empty",
		`commit: {` + commitText + ` salvaged: true part: {save_id: "s" lease: {` + keyText + `}}}`: "a salvaged group",
		`commit: {` + commitText + ` is_staged: true}`:                                              "only the hub",
		`commit: {` + commitText + ` must_take_effect: true}`:                                       "only the hub",
		`commit: {` + commitText + ` commit_time: 1}`:                                               "only the hub",
		`decide_save: {save_id: "s" lease: {` + keyText + `} part_count: 1}`:                        "number of revocation_cursors is 0",
	} {
		_, err := prepareRequest("leeds", parseRequest(t, text), testShardCount)
		require.Contains(t, err.GetMessage(), expected, text)
	}
}

func TestRequestsActAsTheAuthenticatedOffice(t *testing.T) {
	for _, text := range validRequests {
		original := parseRequest(t, text)
		prepared, err := prepareRequest("leeds", original, testShardCount)
		require.Nil(t, err, text)
		for _, user := range listUsers(prepared) {
			require.Equal(t, "leeds", (*user).Office)
		}
		require.True(t, proto.Equal(parseRequest(t, text), original), "the caller's message is immutable")
		_, err = prepareRequest("", original, testShardCount)
		require.Equal(t, isRead(original), err == nil, text)
	}
}

func TestShardCountCannotChange(t *testing.T) {
	store := memkv.New(nil)
	require.NoError(t, recordShardCount(store, 16))
	require.NoError(t, recordShardCount(store, 16))
	require.ErrorContains(t, recordShardCount(store, 8), "the stored data has 16 shards")
}

// A panic in the state machine would recur on every replica at every start.
func FuzzHandleAnswersAnyRequest(f *testing.F) {
	for _, text := range validRequests {
		encoded, err := proto.Marshal(parseRequest(f, text))
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		request := &api.HubRequest{}
		if proto.Unmarshal(encoded, request) != nil {
			return
		}
		request.Epoch, request.LeaseSessionId = 1, "session"
		world := simsched.NewWorld(1)
		defer world.Close()
		world.Run(func() {
			node, err := NewNode(Config{
				Node: "hub0", Nodes: []string{"hub0"}, ShardCount: testShardCount, LeaseTerm: time.Hour, Scheduler: world.Root(), Store: memkv.New(nil), Logger: discardLogger,
			})
			require.NoError(t, err)
			for shard := range uint32(testShardCount) {
				require.Nil(t, node.Handle("leeds", &api.HubRequest{
					Epoch: 1, LeaseSessionId: "session", Body: &api.HubRequest_OpenSession{OpenSession: &api.OpenSessionRequest{Shard: shard}},
				}).Error)
			}
			_, err = proto.Marshal(node.Handle("leeds", request))
			require.NoError(t, err)
		})
	})
}
