package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/net/pki"
	"leasefs/internal/net/transport"
	"leasefs/internal/node/config"
	"leasefs/test/harness"
)

// capMemory lets a process map only extraBytes of further data.
func capMemory(t *testing.T, processID int, extraBytes uint64) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	require.NoError(t, err)
	_, field, _ := strings.Cut(string(status), "VmData:")
	var kibibytes uint64
	_, err = fmt.Sscan(field, &kibibytes)
	require.NoError(t, err)
	if os.Getenv("LEASEFS_TEST_RACE") != "" {
		extraBytes *= 4 // the detector's shadow memory
	}
	limit := kibibytes<<10 + extraBytes
	require.NoError(t, unix.Prlimit(processID, unix.RLIMIT_DATA, &unix.Rlimit{Cur: limit, Max: limit}, nil))
}

func encodeField(number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
}

func newRawMessage(encoded []byte) proto.Message {
	message := &emptypb.Empty{}
	message.ProtoReflect().SetUnknown(encoded)
	return message
}

func newCommitRequest(inode *api.Inode) proto.Message {
	inode.Kind, inode.FileId = api.Kind_KIND_FILE, "file"
	mutation := &api.Mutation{Key: &api.Key{DirectoryId: namespace.RootID, Name: inode.GetName()}, VersionId: "version", Inode: inode}
	return &api.HubRequest{Body: &api.HubRequest_Commit{Commit: &api.CommitRequest{OperationId: "operation", Mutations: []*api.Mutation{mutation}}}}
}

func TestOversizedInputIsRefusedUnderAMemoryCap(t *testing.T) {
	const commitField, mutationsField, chunksField = 17, 2, 1
	f := startCluster(t, harness.Options{Hubs: 1})
	primary := f.Node(f.Office(0).Primary)
	capMemory(t, f.Node("hub0").ProcessID, 768<<20)
	capMemory(t, primary.ProcessID, 768<<20)
	edge, err := config.LoadEdge(primary.Config)
	require.NoError(t, err)
	credentials, err := pki.LoadCredentials(edge.CredentialsDirectory)
	require.NoError(t, err)
	conn := transport.Dial(transport.DialOptions{Credentials: credentials, Addresses: edge.HubAddresses, Peer: transport.AnyHub})
	defer conn.Close()
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	require.NoError(t, conn.WaitConnected(ctx))

	chunks := slices.Repeat([]*api.ChunkRef{{Hash: make([]byte, 32), Length: 1}}, 100_000)
	for expected, request := range map[string]proto.Message{
		"larger than max":         newRawMessage(encodeField(commitField, make([]byte, transport.MaxMessageBytes))),
		"exceeds the limit of 33": &api.HubRequest{LeaseSessionId: strings.Repeat("a", 80<<20)},
		"bytes of memory":         newRawMessage(encodeField(commitField, bytes.Repeat(encodeField(mutationsField, nil), 15<<20))),
		"folded bytes exceed":     newCommitRequest(&api.Inode{Name: strings.Repeat("a", 8<<20)}),
		"extended attribute":      newCommitRequest(&api.Inode{Name: "a", Xattrs: []*api.Xattr{{Name: "user.a", Value: make([]byte, 16<<20)}}}),
		"inode of":                newCommitRequest(&api.Inode{Name: "a", Content: &api.Content{Chunks: chunks}}),
	} {
		response := &api.HubResponse{}
		err := conn.Invoke(ctx, api.Control_Call_FullMethodName, request, response, grpc.MaxCallSendMsgSize(1<<30))
		refusal := fmt.Sprint(err, response.GetError().GetMessage())
		require.Less(t, len(refusal), 300, expected)
		require.Contains(t, refusal, expected)
	}

	pack := bytes.Repeat(encodeField(chunksField, nil), 8<<20)
	stream, err := api.NewBlobClient(conn).PutPack(ctx)
	require.NoError(t, err)
	err = stream.Send(&api.PutPackRequest{FormatVersion: 1, PackId: strings.Repeat("a", 26), TotalBytes: uint32(len(pack)), Frame: pack})
	for err == nil {
		_, err = stream.Recv()
	}
	require.ErrorContains(t, err, "more than 1024 chunks")

	content, path := f.writeFile(0, "plan", 1000), f.Path(0, "plan")
	require.ErrorIs(t, os.WriteFile(f.Path(0, strings.Repeat("a", 1000)), nil, 0o666), unix.ENAMETOOLONG)
	require.ErrorIs(t, os.Truncate(path, namespace.MaxFileBytes+1), unix.EFBIG)
	require.ErrorIs(t, unix.Setxattr(path, "user.a", make([]byte, namespace.MaxXattrValueBytes+1), 0), unix.E2BIG)
	for index, expected := range []error{nil, nil, nil, unix.ENOSPC} {
		require.Equal(t, expected, unix.Setxattr(path, fmt.Sprint("user.", index), make([]byte, namespace.MaxXattrValueBytes), 0))
	}
	f.requireConverged("plan", content)
}
