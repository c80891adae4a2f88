package firm

import (
	"crypto/rand"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"
	"unicode"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/core/namespace"
)

const (
	maxSnapshotNameBytes = 100
	// maxSnapshotsBytes leaves half of the hub's limit on the settings for blocks and profiles.
	maxSnapshotsBytes = 256 << 10
)

func cleanPath(sharePath string) string { return path.Clean("/" + sharePath)[1:] }

func isSamePath(first, second string) bool {
	return namespace.IsWithin(first, second) && namespace.IsWithin(second, first)
}

func convertSnapshot(snapshot *api.NamedSnapshot) admin.Snapshot {
	return admin.Snapshot{Path: snapshot.Path, Name: snapshot.Name, Time: time.Unix(0, snapshot.Time).Truncate(time.Second)}
}

func findSnapshot(settings *api.FirmSettings, sharePath, name string) (index int) {
	return slices.IndexFunc(settings.Snapshots, func(snapshot *api.NamedSnapshot) bool {
		return strings.EqualFold(snapshot.Name, name) && isSamePath(snapshot.Path, sharePath)
	})
}

func checkSnapshotName(name string) error {
	if name == "" || len(name) > maxSnapshotNameBytes || name != strings.ToValidUTF8(strings.TrimSpace(name), "") || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("snapshot name %q is invalid: expected 1 to %d bytes of UTF-8, without control characters or outer spaces", name, maxSnapshotNameBytes)
	}
	return nil
}

// CreateSnapshot implements admin.CreateSnapshot.
func (s *Service) CreateSnapshot(request admin.SnapshotRequest, locateDirectory DirectoryLocator) (change admin.SnapshotChange, err error) {
	if err := checkSnapshotName(request.Name); err != nil {
		return change, err
	}
	created := &api.NamedSnapshot{Id: rand.Text(), Name: request.Name}
	if created.Path, created.DirectoryId, err = locateDirectory(request.Path); err != nil {
		return change, err
	}
	err = s.updateSettings(func(settings *api.FirmSettings) (hasChanged bool, err error) {
		if index := findSnapshot(settings, created.Path, created.Name); index >= 0 {
			if change.Snapshot = convertSnapshot(settings.Snapshots[index]); settings.Snapshots[index].Id != created.Id {
				return false, fmt.Errorf("%q already has the snapshot %q, of %s", "/"+change.Path, change.Name, admin.FormatTime(change.Time))
			}
			return false, nil
		}
		if settings.Snapshots = append(settings.Snapshots, created); proto.Size(&api.FirmSettings{Snapshots: settings.Snapshots}) > maxSnapshotsBytes {
			return false, fmt.Errorf("the list of %d snapshots has reached its limit of %d bytes; delete some first", len(settings.Snapshots)-1, maxSnapshotsBytes)
		}
		return true, nil
	})
	if err == nil {
		time.Sleep(time.Second) // the snapshot includes the rest of its second, which must not have the caller's next save
	}
	return change, err
}

// DeleteSnapshot implements admin.DeleteSnapshot.
func (s *Service) DeleteSnapshot(request admin.SnapshotRequest) (admin.SnapshotChange, error) {
	var deleted *api.NamedSnapshot
	err := s.updateSettings(func(settings *api.FirmSettings) (hasChanged bool, err error) {
		index := findSnapshot(settings, cleanPath(request.Path), request.Name)
		if deleted == nil && index < 0 {
			return false, fmt.Errorf("%q has no snapshot named %q; see 'leasefs snapshot list'", "/"+cleanPath(request.Path), request.Name)
		}
		if index < 0 || deleted != nil && settings.Snapshots[index].Id != deleted.Id {
			return false, nil
		}
		deleted = settings.Snapshots[index]
		settings.Snapshots = slices.Delete(settings.Snapshots, index, index+1)
		return true, nil
	})
	if err != nil {
		return admin.SnapshotChange{}, err
	}
	return admin.SnapshotChange{Snapshot: convertSnapshot(deleted), IsDeleted: true}, nil
}

// ListSnapshots implements admin.ListSnapshots.
func (s *Service) ListSnapshots(request admin.SnapshotsRequest) admin.SnapshotsResponse {
	response, sharePath := admin.SnapshotsResponse{Snapshots: []admin.Snapshot{}}, cleanPath(request.Path)
	if err := s.Refresh(); err != nil {
		response.HubError = err.Error()
	}
	for _, snapshot := range slices.Backward(s.settings.Load().Snapshots) {
		if namespace.IsWithin(snapshot.Path, sharePath) || namespace.IsWithin(sharePath, snapshot.Path) {
			response.Snapshots = append(response.Snapshots, convertSnapshot(snapshot))
		}
	}
	return response
}
