package metrics

import (
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

func TestOnlyPermissionChangesWithoutEffectAreCounted(t *testing.T) {
	t.Parallel()
	change := &api.CommitRequest{Mutations: []*api.Mutation{{ChangesPermissions: true}}}
	directoryCopy := &api.Entry{ConflictId: "conflict", Inode: &api.Inode{Kind: api.Kind_KIND_DIRECTORY}}
	require.True(t, hasRejectedPermissions(change, &api.CommitResponse{Rejected: true}))
	require.True(t, hasRejectedPermissions(change, &api.CommitResponse{Entries: []*api.Entry{directoryCopy}}))
	require.False(t, hasRejectedPermissions(change, &api.CommitResponse{Rejected: true, AppliedWhole: true}))
	require.False(t, hasRejectedPermissions(change, nil))
	require.False(t, hasRejectedPermissions(&api.CommitRequest{Mutations: []*api.Mutation{{}}}, &api.CommitResponse{Rejected: true}))
}
