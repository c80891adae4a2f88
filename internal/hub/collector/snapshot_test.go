package collector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

func (f *fixture) makeDirectory(parentID, name string) (directoryID string) {
	mutation := f.newMutation(parentID, name, &api.Content{})
	directoryID = namespace.DeriveDirectoryID(namespace.NewKey(parentID, name), 0)
	mutation.Inode = &api.Inode{Kind: api.Kind_KIND_DIRECTORY, Name: name, FileId: directoryID, Mode: 0o755}
	require.Nil(f.t, f.commit(mutation))
	return directoryID
}

func (f *fixture) moveDirectory(directoryID, sourceID, destinationID, name string) {
	source, destination := f.newMutation(sourceID, name, nil), f.newMutation(destinationID, name, nil)
	f.mustCall(&api.HubRequest{FormatVersion: api.ControlVersion, Body: &api.HubRequest_MoveDirectory{MoveDirectory: &api.MoveDirectoryRequest{
		OperationId: identifier.Generate(f.clock), DirectoryId: directoryID, DestinationSpelling: name,
		Source: &api.LeaseRef{Key: source.Key, Fence: source.Fence}, Destination: &api.LeaseRef{Key: destination.Key, Fence: destination.Fence},
	}}})
}

func (f *fixture) storeSnapshots(snapshots ...*api.NamedSnapshot) {
	inspection := &api.InspectRequest{Body: &api.InspectRequest_SettingsUnlessRevision{}}
	revision := f.mustCall(&api.HubRequest{Body: &api.HubRequest_Inspect{Inspect: inspection}}).Inspect.GetSettings().GetRevision()
	f.mustCall(&api.HubRequest{Body: &api.HubRequest_StoreSettings{StoreSettings: &api.FirmSettings{Revision: revision, Snapshots: snapshots}}})
}

func TestSnapshotHoldsTheFilesThatWereBeneathItsDirectory(t *testing.T) {
	f := newFixture(t)
	writeFile := func(directoryID string) *api.Content {
		content := f.newManifest(f.uploadChunks(1)...)
		require.Nil(t, f.commit(f.newMutation(directoryID, "plan", content)))
		f.advance(time.Minute)
		return content
	}
	jobID := f.makeDirectory(namespace.RootID, "job")
	leavingID, leftID, arrivingID := f.makeDirectory(jobID, "leaving"), f.makeDirectory(jobID, "left"), f.makeDirectory(namespace.RootID, "arriving")
	innerID := f.makeDirectory(leavingID, "inner")
	f.moveDirectory(leftID, jobID, namespace.RootID, "left")
	expired := []*api.Content{writeFile(jobID), writeFile(namespace.RootID), writeFile(leftID), writeFile(arrivingID)}
	held := []*api.Content{writeFile(jobID), writeFile(innerID)}
	f.storeSnapshots(&api.NamedSnapshot{Id: "id", Name: "issued", DirectoryId: jobID})
	f.advance(time.Minute)

	f.moveDirectory(leavingID, jobID, namespace.RootID, "leaving")
	f.moveDirectory(arrivingID, namespace.RootID, jobID, "arriving")
	for _, directoryID := range []string{namespace.RootID, jobID, leftID, arrivingID, innerID} {
		expired = append(expired, writeFile(directoryID))
		require.Nil(t, f.commit(f.newMutation(directoryID, "plan", nil)))
	}
	f.collectAll()
	for index, content := range held {
		require.True(t, f.isReadable(content), index)
	}
	for index, content := range expired {
		require.False(t, f.isReadable(content), index)
	}

	f.storeSnapshots()
	f.collectAll()
	for index, content := range held {
		require.False(t, f.isReadable(content), index)
	}
}
