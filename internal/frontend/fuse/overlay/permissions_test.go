package overlay

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// renamingHub has one file, which was renamed from "0" to "1" and so on, and made private under its last name.
type renamingHub struct{ renameCount int }

func (h renamingHub) getVersion(index int) *api.Entry {
	inode := &api.Inode{Kind: api.Kind_KIND_FILE, FileId: "file", Uid: 1, Mode: 0o644}
	if index == h.renameCount {
		inode.Mode = 0o600
	}
	return &api.Entry{Key: namespace.NewKey(namespace.RootID, strconv.Itoa(index)).Encode(), Inode: inode}
}

func (h renamingHub) Call(request *api.HubRequest, _ time.Duration) (*api.HubResponse, error) {
	index, err := strconv.Atoi(request.GetHistory().GetKey().GetName())
	history := &api.HistoryResponse{}
	if index < h.renameCount {
		history.Versions = []*api.Entry{{RenamedTo: h.getVersion(index + 1).GetKey()}}
	}
	history.Versions = append(history.Versions, h.getVersion(index))
	return &api.HubResponse{History: history}, err
}

func TestRestrictionAfterAnyNumberOfRenamesLimitsAnEarlierVersion(t *testing.T) {
	for renameCount := 1; renameCount <= 2*maxFollowedRenames; renameCount++ {
		hub := renamingHub{renameCount}
		limited, err := newHistory(hub).limitVersion(hub.getVersion(0), hub.getVersion(0))
		require.NoError(t, err)
		require.EqualValues(t, 0o600, limited.GetMode(), "after %d renames", renameCount)
	}
}
