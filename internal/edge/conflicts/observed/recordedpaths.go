package observed

import (
	"bytes"
	"slices"

	"leasefs/api"
	"leasefs/internal/edge/replica"
)

// PrefixRecordedPaths has an api.MovedDirectory for each directory ID.
const PrefixRecordedPaths = replica.PrefixUser + "paths/"

// listRecordedPathWrites returns the writes that must accompany a record under the first of keys.
func (s *Store) listRecordedPathWrites(keys ObservationKeys, serviceHour uint64) []replica.Record {
	storeKey, prefix := PrefixRecordedPaths+keys.DirectoryID, []byte(keys.Prefixes[0])
	stored := replica.Load[api.MovedDirectory](s.primaryTerm, storeKey)
	paths := stored.GetFormerPaths()
	if len(prefix) == 0 || len(paths) > 0 && bytes.Equal(paths[0], prefix) && stored.GetServiceHour() == serviceHour {
		return nil
	}
	paths = slices.DeleteFunc(paths, func(other []byte) bool { return bytes.Equal(other, prefix) })
	paths = slices.Insert(paths[:min(len(paths), maxFormerPaths)], 0, prefix)
	return []replica.Record{replica.NewRecord(storeKey, &api.MovedDirectory{FormerPaths: paths, ServiceHour: serviceHour})}
}

// AddRecordedPaths returns keys with the stored paths of their directory. It does not need the mutex.
func (s *Store) AddRecordedPaths(keys ObservationKeys) ObservationKeys {
	keys.Prefixes = slices.Clone(keys.Prefixes)
	for _, prefix := range replica.Load[api.MovedDirectory](s.primaryTerm, PrefixRecordedPaths+keys.DirectoryID).GetFormerPaths() {
		if !slices.Contains(keys.Prefixes, string(prefix)) {
			keys.Prefixes = append(keys.Prefixes, string(prefix))
		}
	}
	return keys
}
